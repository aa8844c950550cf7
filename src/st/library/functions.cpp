#include "st/library/functions.hpp"

#include <algorithm>
#include <sstream>

#include "st/embedded.hpp"
#include "st/limits.hpp"

namespace vplc::st {
namespace {

const FunctionTable& all_functions() {
  static const FunctionTable table = [] {
    FunctionTable all = numeric_functions();
    all.merge(text_functions());
    all.merge(time_functions());
    return all;
  }();
  return table;
}

}  // namespace

std::optional<StandardFunction> find_standard_function(const std::string& name) {
  const auto entry = all_functions().find(name);
  return entry != all_functions().end() ? entry->second : find_conversion(name);
}

std::vector<std::string> standard_function_names() {
  std::vector<std::string> names;
  for (const auto& [name, function] : all_functions()) names.emplace_back(name);
  const std::vector<std::string> types = elementary_names();
  for (const std::string& from : types) {
    for (const std::string& to : types) names.push_back(fmt::format("{}_TO_{}", from, to));
  }
  return names;
}

std::vector<std::string> parameter_names(const StandardFunction& function, std::size_t count) {
  std::vector<std::string> names;
  std::istringstream words{std::string(function.parameters)};
  for (std::string word; words >> word;) {
    if (!word.ends_with("...")) {
      names.push_back(word);
      continue;
    }
    count = std::clamp<std::size_t>(count, names.size() + 2, kMaxNesting);
    for (int number = word[2] - '0'; names.size() < count; ++number) {
      names.push_back(fmt::format("IN{}", number));
    }
  }
  return names;
}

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
