#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace vplc {

/// The whole of a file that the user named. Throws InputError if it is unreadable or too large.
std::string read_file(const std::filesystem::path& path, std::size_t max_bytes);

/// The text of a user's file without its byte-order mark. Throws InputError if it is UTF-16.
std::string_view plain_text(std::string_view content, std::string_view file_name);

/// Creates or replaces a file. Throws std::system_error.
void write_file(const std::filesystem::path& path, std::string_view content);

}  // namespace vplc
