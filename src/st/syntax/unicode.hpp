#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace vplc::st {

/// UTF-8 to the bytes of UTF-16LE. Nothing if the text is not valid.
std::optional<std::string> to_utf16(std::string_view utf8);

struct Converted {
  std::string bytes;
  /// The input from the first character that could not be converted.
  std::string_view rest;
};

Converted to_windows_1252(std::string_view utf8);
/// As in Windows, each of the five bytes that have no character gives the control of its number.
std::string windows_1252_as_utf8(std::string_view bytes);
/// The text must be UTF-8, and not empty.
std::string_view first_character(std::string_view utf8);

}  // namespace vplc::st
