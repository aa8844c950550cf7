#include "st/syntax/unicode.hpp"

#include <iconv.h>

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

}  // namespace vplc::st
