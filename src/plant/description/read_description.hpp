// From a description's text to a Plant that is checked and has seats, but no phases yet.
#pragma once

#include "plant/plant.hpp"

namespace vplc::plant {

class Value;

/// The value as a Structured Text initial value. Text is taken to be one already.
std::string to_literal(const Value& value);

/// `file` is the path as the user gave it. Throws InputError naming file, line and cause.
Plant read_description(const std::filesystem::path& file, std::string_view text,
                       const Resolver& resolve, Level rules = kNewestLevel);

/// The cache folder, from the lines before the first table alone. It can be wrong where a line in
/// a text value looks like a table.
std::filesystem::path guess_cache_folder(const std::filesystem::path& file, std::string_view text);

/// Plant::file, for a description at this path.
std::filesystem::path full_path(const std::filesystem::path& file);

}  // namespace vplc::plant
