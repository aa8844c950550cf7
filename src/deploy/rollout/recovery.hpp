// A plant has one line of revisions. If the archive has lost the end of that line, a deploy goes on
// from the latest copy that this machine has, so that no number is given out twice and nothing that
// a revision remembers is forgotten.
#pragma once

#include "deploy/archive/archive.hpp"

namespace vplc::deploy {

struct Recovery {
  /// As it was found.
  Revision copy;
  std::filesystem::path file;
  /// It is from a host's data folder.
  bool is_a_hosts = false;
  /// The hosts' disks may be new, so the seats are worked out afresh.
  bool is_rebuild = false;
  /// What the deploy builds on in place of the archive's newest.
  Revision base;

  /// A line for the plan.
  [[nodiscard]] std::string text() const;
  /// Stores the copy in the archive, where hosts and a rollback can use it.
  void put_back(Archive& archive) const;
};

/// Nothing if this machine has no copy that came after `archived`, which is the archive's newest.
/// It asks no host. `local` has all of each controller.
std::optional<Recovery> find_recovery(const plant::Plant& local, const Revision& archived);

/// For a plant whose archive is empty, and of whose revisions there is no copy. If it has had some,
/// these are the lines of its programs that may have meant something else under their rules.
std::set<std::string> lines_under_unknown_rules(const plant::Plant& local);

/// A whole backup of a plant with etcd has its newest revision there, beside the description.
std::filesystem::path backup_copy_beside(const std::filesystem::path& plant_file);

}  // namespace vplc::deploy
