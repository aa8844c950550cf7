// Where a revision's programs lie among the user's files, and their copy in a whole plant's backup.
// Where a revision does not list a folder, this machine's files stand in for that list.
#pragma once

#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

/// For what the description keeps outside its own folder, or what cannot be put back in its place.
constexpr std::string_view kOtherPrograms = "other-programs";

/// Relative to the description's folder. Empty if it is not within that.
std::filesystem::path within_plant(const plant::Plant& plant, const std::filesystem::path& path);

/// Relative to the description's folder, also if it lies outside, as a revision spells it.
std::string path_in(const plant::Plant& plant, const std::filesystem::path& path);
/// The files and folders that the description names as programs.
std::set<std::filesystem::path> entries_of(const plant::Plant& plant);
/// Gives the revision the `folders` and `projects` that are there now. Throws InputError.
void note_folders(const plant::Plant& plant, Revision& revision);

/// The digest of each file, by its path.
using Digests = std::map<std::filesystem::path, std::string>;
/// `plant` has the revision's description. A file whose folder cannot be told is left out.
Digests lay_out(const plant::Plant& plant, const Revision& revision);

/// Writes the revision's programs into `folder`. Gives, by controller, the `program` that has
/// exactly its files there, in their order.
std::map<std::string, std::vector<std::filesystem::path>> copy_programs(
    const plant::Plant& plant, const Revision& revision, const std::filesystem::path& folder);

}  // namespace vplc::deploy
