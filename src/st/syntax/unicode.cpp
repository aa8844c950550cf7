#include "st/syntax/unicode.hpp"

#include <fmt/core.h>
#include <iconv.h>

#include "base/error.hpp"

namespace vplc::st {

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

std::string_view plain_text(std::string_view content, std::string_view file_name) {
  constexpr std::string_view kMark = "\xEF\xBB\xBF";
  if (content.find('\0') != std::string_view::npos) {
    throw InputError(
        fmt::format("{}: this is UTF-16 or not a text file; save it as UTF-8", file_name));
  }
  return content.substr(content.starts_with(kMark) ? kMark.size() : 0);
}

}  // namespace vplc::st
