#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

namespace vplc {

/// The whole of a file that the user named. Throws InputError if it is unreadable or too large.
std::string read_file(const std::filesystem::path& path, std::size_t max_bytes);

/// The text of a user's file without its byte-order mark. Throws InputError if it is UTF-16.
std::string_view plain_text(std::string_view content, std::string_view file_name);

/// Creates or replaces a file. Throws std::system_error.
void write_file(const std::filesystem::path& path, std::string_view content);

/// The same, but through a draft beside it, so that the file is always whole: after a failure it is
/// as it was. `finish` is given the draft just before that takes its place.
void replace_file(const std::filesystem::path& path, std::string_view content,
                  const std::function<void(const std::filesystem::path&)>& finish = {});

}  // namespace vplc
