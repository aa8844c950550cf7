#include "st/syntax/unicode.hpp"

#include <iconv.h>

namespace vplc::st {
namespace {

/// Windows-1252 is Latin-1 but for the 32 bytes from 16#80.
constexpr unsigned kFirstOwn = 0x80;
constexpr std::u16string_view kOwnCharacters =
    u"\u20AC\x81\u201A\u0192\u201E\u2026\u2020\u2021\u02C6\u2030\u0160\u2039\u0152\x8D\u017D\x8F"
    u"\x90\u2018\u2019\u201C\u201D\u2022\u2013\u2014\u02DC\u2122\u0161\u203A\u0153\x9D\u017E\u0178";

unsigned character_of(unsigned byte) {
  return byte - kFirstOwn < kOwnCharacters.size() ? kOwnCharacters[byte - kFirstOwn] : byte;
}

}  // namespace

std::optional<std::string> to_utf16(std::string_view utf8) {
  std::string input(utf8);
  std::string output(2 * input.size(), '\0');
  char* from = input.data();
  char* to = output.data();
  std::size_t unread = input.size();
  std::size_t room = output.size();
  iconv_t converter = iconv_open("UTF-16LE", "UTF-8");
  iconv(converter, &from, &unread, &to, &room);
  iconv_close(converter);
  if (unread != 0) return std::nullopt;
  output.resize(output.size() - room);
  return output;
}

std::string to_windows_1252(std::string_view utf16) {
  std::string bytes;
  for (std::size_t at = 0; at + 1 < utf16.size(); at += 2) {
    const auto unit = static_cast<char16_t>(static_cast<unsigned char>(utf16[at]) +
                                            256U * static_cast<unsigned char>(utf16[at + 1]));
    const std::size_t own = kOwnCharacters.find(unit);
    const std::size_t byte = own != std::u16string_view::npos ? kFirstOwn + own : unit;
    bytes += byte < 256 && character_of(byte) == unit ? static_cast<char>(byte) : '?';
  }
  return bytes;
}

std::string windows_1252_as_utf8(char byte) {
  const unsigned code = character_of(static_cast<unsigned char>(byte));
  const auto tail = [](unsigned bits) { return static_cast<char>(0x80U | (bits & 0x3FU)); };
  if (code < 0x80) return {byte};
  if (code < 0x800) return {static_cast<char>(0xC0U | code >> 6U), tail(code)};
  return {static_cast<char>(0xE0U | code >> 12U), tail(code >> 6U), tail(code)};
}

}  // namespace vplc::st
