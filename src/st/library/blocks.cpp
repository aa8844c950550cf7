#include "st/library/blocks.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "st/embedded.hpp"
#include "st/types/type.hpp"

namespace vplc::st {

std::string standard_blocks(const std::vector<Source>& sources) {
  std::string mentioned;
  for (const Source& source : sources) mentioned += upper(source.text);
  std::string text(embedded::blocks_st);
  // The first type is that of the blocks whose names have no suffix.
  const auto add = [&](std::string_view pattern, const std::vector<std::string>& blocks,
                       const std::vector<std::string>& types) {
    for (const std::string& name : types) {
      const std::string suffix = &name == &types.front() ? "" : "_" + name;
      const auto is_used = [&](const std::string& block) {
        return mentioned.find(block + suffix) != std::string::npos;
      };
      if (!suffix.empty() && std::ranges::none_of(blocks, is_used)) continue;
      text += fmt::format(fmt::runtime(pattern), fmt::arg("type", name), fmt::arg("suffix", suffix),
                          fmt::arg("low", elementary(name).low),
                          fmt::arg("high", elementary(name).high));
    }
  };
  add(embedded::timers_st, {"TON", "TOF", "TP"}, {"TIME", "TIME", "LTIME"});
  add(embedded::counters_st, {"CTU", "CTD", "CTUD"},
      {"INT", "INT", "DINT", "LINT", "UINT", "UDINT", "ULINT"});
  return text;
}

}  // namespace vplc::st
