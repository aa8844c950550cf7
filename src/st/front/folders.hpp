#pragma once

#include <filesystem>
#include <vector>

#include "base/level.hpp"

namespace vplc::st {

/// A program file that vplc cannot read.
struct ForeignFile {
  std::filesystem::path path;
  std::string_view language;
};

/// Replaces each folder with the program files in it and below it, in order of their names.
/// Throws InputError, also for a file that vplc cannot read unless `foreign` is there to take it.
std::vector<std::filesystem::path> expand_folders(const std::vector<std::filesystem::path>& paths,
                                                  Level rules = kNewestLevel);
std::vector<std::filesystem::path> expand_folders(const std::vector<std::filesystem::path>& paths,
                                                  std::vector<ForeignFile>* foreign);

/// Each .plcproj in the folder and below it. Throws InputError.
std::vector<std::filesystem::path> twincat_projects_in(const std::filesystem::path& folder);

/// A folder in which a host keeps its copy of one deployed file, under the user's name for it.
bool is_deployed_copy(const std::filesystem::path& folder);

bool is_twincat_file(const std::filesystem::path& file);
/// A .ld or .fbd, and the project.json, of version 4 of OpenPLC's editor.
bool is_openplc_unit(const std::filesystem::path& file);
bool is_openplc_project(const std::filesystem::path& file);

}  // namespace vplc::st
