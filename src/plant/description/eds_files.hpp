// The EDS files that a description names become a part of its text as it is read. So whatever holds
// or compares that text, such as a revision, a backup or the cache, has them too.
#pragma once

#include <filesystem>

#include "base/level.hpp"
#include "plant/description/table.hpp"
#include "plant/eds/sheet.hpp"

namespace vplc::plant {

/// Appends an [[eds_file]] for each that has none yet, and a [[gsdml_file]] likewise. Throws
/// InputError.
void append_eds_files(const std::filesystem::path& file, std::string& text);

/// By the name under which the description has it.
using EdsFiles = std::map<std::string, eds::Sheet>;

EdsFiles read_eds_files(const Table& description, Level rules);

/// A copy has a character for each byte of its file.
std::string bytes_of_copy(std::string_view utf8);

}  // namespace vplc::plant
