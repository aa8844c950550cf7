// This machine's description, which is edited in place while the plant runs. A mistake in it must
// not keep a host from restarting or an operator from stopping a line, so a deploy keeps a copy.
#pragma once

#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

struct OwnDescription {
  std::string text;
  plant::Plant plant;
  /// A drill runs a copy of the plant, whose revisions are nothing to this folder.
  bool is_rehearsal = false;
};

/// The file as it is, by any rules that take it. Throws InputError.
OwnDescription read_edited(const std::filesystem::path& file, const plant::Wanted& wanted);

/// The file, or if it has a mistake and the plant runs from revisions, the file as it was when it
/// was last deployed from this machine. The mistake then goes to standard error.
OwnDescription read_own(const std::filesystem::path& file, const plant::Wanted& wanted);

/// Throws InputError if the file is a copy that was given other addresses, as for a trial of a
/// backup, and still has the original's revisions.
void require_described(const Revision& revision, const plant::Plant& local);

void keep_deployed(const OwnDescription& own);

/// The `data` that the revision gives that host, if this machine's file gives it none. Else empty.
std::string unheeded_data_folder(const Revision& revision, const plant::Plant& local,
                                 const std::string& host);

/// These are for a plant with no revision yet. Throws InputError if etcd cannot keep it apart.
void require_plain_name(const plant::Plant& local);
/// Also throws if etcd has this plant's revisions under the name that it had before.
void require_fit_name(const plant::Plant& local);

}  // namespace vplc::deploy
