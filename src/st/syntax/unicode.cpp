#include "st/syntax/unicode.hpp"

#include <iconv.h>

#include <algorithm>
#include <bit>

namespace vplc::st {
namespace {

Converted convert(std::string_view text, const char* from_code, const char* to_code) {
  std::string input(text);
  std::string output(3 * input.size(), '\0');
  char* from = input.data();
  char* to = output.data();
  std::size_t unread = input.size();
  std::size_t room = output.size();
  iconv_t converter = iconv_open(to_code, from_code);
  iconv(converter, &from, &unread, &to, &room);
  iconv_close(converter);
  output.resize(output.size() - room);
  return {std::move(output), text.substr(text.size() - unread)};
}

}  // namespace

std::optional<std::string> to_utf16(std::string_view utf8) {
  Converted units = convert(utf8, "UTF-8", "UTF-16LE");
  return units.rest.empty() ? std::optional(std::move(units.bytes)) : std::nullopt;
}

Converted to_windows_1252(std::string_view utf8) {
  return convert(utf8, "UTF-8", "CP1252");
}

std::string windows_1252_as_utf8(std::string_view bytes) {
  std::string utf8;
  while (true) {
    const auto [part, rest] = convert(bytes, "CP1252", "UTF-8");
    utf8 += part;
    if (rest.empty()) return utf8;
    utf8 += {'\xC2', rest.front()};
    bytes = rest.substr(1);
  }
}

std::string_view first_character(std::string_view utf8) {
  return utf8.substr(0, std::max(1, std::countl_one(static_cast<unsigned char>(utf8.front()))));
}

}  // namespace vplc::st
