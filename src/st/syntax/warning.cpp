#include "st/syntax/warning.hpp"

#include <fmt/format.h>

#include "st/limits.hpp"

namespace vplc::st {

std::vector<std::string> lines_of(std::span<const Warning> warnings,
                                  const IsAccountedFor& is_accounted_for) {
  std::vector<std::string> lines;
  std::size_t count = 0;
  const Warning* last = nullptr;
  for (const Warning& warning : warnings) {
    std::vector<std::string> unwired = warning.unwired;
    if (is_accounted_for && std::erase_if(unwired, is_accounted_for) > 0 && unwired.empty())
      continue;
    if (count++ > kMaxErrors) continue;
    lines.push_back(warning.place + warning.word(unwired));
    last = &warning;
  }
  if (count > lines.size()) {
    lines.back() =
        fmt::format("{}{} more warnings follow from here", last->place, count - kMaxErrors);
  }
  return lines;
}

}  // namespace vplc::st
