#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace vplc::st {

/// UTF-8 to the bytes of UTF-16LE. Nothing if the text is not valid.
std::optional<std::string> to_utf16(std::string_view utf8);
/// Takes what `to_utf16` gives. A unit that has no byte there becomes '?'.
std::string to_windows_1252(std::string_view utf16);
std::string windows_1252_as_utf8(char byte);

}  // namespace vplc::st
