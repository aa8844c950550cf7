#pragma once

#include <filesystem>
#include <vector>

namespace vplc::st {

/// Replaces each folder with the program files in it and below it, in order of their names.
/// Throws InputError.
std::vector<std::filesystem::path> expand_folders(const std::vector<std::filesystem::path>& paths);

/// Each .plcproj in the folder and below it. Throws InputError.
std::vector<std::filesystem::path> twincat_projects_in(const std::filesystem::path& folder);

/// A folder in which a host keeps its copy of one deployed file, under the user's name for it.
bool is_deployed_copy(const std::filesystem::path& folder);

bool is_twincat_file(const std::filesystem::path& file);
/// A .ld or .fbd, and the project.json, of version 4 of OpenPLC's editor.
bool is_openplc_unit(const std::filesystem::path& file);
bool is_openplc_project(const std::filesystem::path& file);

}  // namespace vplc::st
