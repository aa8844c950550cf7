#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace vplc::st {

/// UTF-8 to the bytes of UTF-16LE. Nothing if the text is not valid.
std::optional<std::string> to_utf16(std::string_view utf8);

/// The text of a user's file without its byte-order mark. Throws InputError if it is UTF-16.
std::string_view plain_text(std::string_view content, std::string_view file_name);

}  // namespace vplc::st
