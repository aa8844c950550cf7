// The base of a folder is the revision that its files were last deployed as, or pulled from. What
// differs from the base in the folder is an edit, and what differs in a later revision is news.
// It is noted beside the description, so that it goes with any copy of the files.
#pragma once

#include "deploy/folder/snapshot.hpp"

namespace vplc::deploy {

struct Base : Snapshot {
  /// A rollback from this folder leaves the files as they were. This has the digests of those.
  Snapshot withdrawn;
  /// The folder has none noted for this plant, so each file's base is the newest text whose changes
  /// it shows.
  bool is_guessed = false;
  /// The revisions have gone back to before it.
  bool is_lost = false;
};

/// A file in the cache that is about this folder alone.
std::filesystem::path in_cache(const plant::Plant& local, std::string_view what);
/// Whether the folder has ever been deployed from, pulled into, or made by a backup.
bool has_a_base(const plant::Plant& local);
/// Whether the folder has noted that revision, so that there is no news.
bool is_based_on(const plant::Plant& local, const Revision& revision);
/// `own` has the folder's files. The newest revision must have a description.
Base base_of(const Past& past, const Snapshot& own);

/// The files of the base that both the plant and the folder lack, if either has a new one which may
/// be the same under another name.
std::set<std::string> maybe_renamed(const Base& base, const Snapshot& running, const Snapshot& own);

/// The base that the folder has once `wanted` is recorded. Whoever rolls back from `running` knows
/// of that change, but of no other news, and the result is nothing if there are some.
std::optional<Base> base_after_rollback(const Past& past, const Snapshot& running, Snapshot wanted);

// These throw std::system_error.
/// With no base it leaves the note as it is.
void note_base(const plant::Plant& local, const std::optional<Base>& base);
/// For a command that may die, or get no answer, as it records a revision. If that revision turns
/// up with these files, it is the base.
void note_attempt(const plant::Plant& local, const Base& base);
/// For a pull that leaves files to the user, who settles them against that revision and no later.
/// `settled` has the other files, as the pull has left them.
void note_shown(const plant::Plant& local, const Snapshot& running,
                std::map<std::string, Text> settled);
std::optional<Base> last_shown(const Past& past);
/// The folder that records what the hosts started with counts as based on that, whatever it has
/// edited since. Any other must show it. Never throws.
void note_first_base(const plant::Plant& local, const plant::Plant& running, const Revision& first);

}  // namespace vplc::deploy
