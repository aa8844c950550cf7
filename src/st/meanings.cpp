#include "st/meanings.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <span>

namespace vplc::st {
namespace {

constexpr std::size_t kMostNames = 3;

std::string_view owner_of(Tool tool) {
  if (tool == Tool::codesys) return "CODESYS and TwinCAT";
  return tool == Tool::openplc ? "OpenPLC and Beremiz" : "the standard";
}

}  // namespace

std::string Meanings::describe() const {
  if (files.empty()) return "the meanings of Logix";
  const auto most =
      std::ranges::max_element(files, {}, [](const auto& each) { return each.second.size(); });
  std::string text = fmt::format("the meanings of {}", owner_of(most->first));
  for (const auto& [tool, names] : files) {
    if (owner_of(tool) == owner_of(most->first)) continue;
    const std::size_t shown = std::min(names.size(), kMostNames);
    text += fmt::format(
        ", but those of {} in {}{}", owner_of(tool), fmt::join(std::span(names).first(shown), ", "),
        shown < names.size() ? fmt::format(" and {} more", names.size() - shown) : "");
  }
  return text;
}

}  // namespace vplc::st
