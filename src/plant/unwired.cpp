#include "plant/unwired.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace vplc::plant {
namespace {

constexpr std::size_t kMostNamed = 5;

bool overlap(Region one, Region other) {
  return std::max(one.offset, other.offset) < std::min(one.end(), other.end());
}

}  // namespace

std::string warn_of_unwired(const Controller& controller, const st::Program& program) {
  const Region inputs = program.inputs();
  const Region outputs = program.outputs();
  std::vector<Region> wired_inputs;
  std::vector<Region> wired_outputs;
  for (const CouplerMap& coupler : controller.io.couplers) {
    wired_inputs.push_back(coupler.inputs);
    wired_outputs.push_back(coupler.outputs);
    if (coupler.status_offset) wired_inputs.push_back({*coupler.status_offset, 1});
  }
  std::vector<std::string> unwired;
  for (const st::Tag& tag : program.tags()) {
    const bool is_input = overlap(tag.region, inputs);
    if (!is_input && !overlap(tag.region, outputs)) continue;
    const Region place{tag.region.offset - (is_input ? inputs : outputs).offset, tag.region.size};
    if (std::ranges::none_of(is_input ? wired_inputs : wired_outputs,
                             [&](Region wired) { return overlap(wired, place); })) {
      unwired.push_back(fmt::format("{} (%{}B{})", tag.name, is_input ? 'I' : 'Q', place.offset));
    }
  }
  if (unwired.empty()) return "";
  const std::size_t named = std::min(unwired.size(), kMostNamed);
  return fmt::format(
      "{} has no coupler for {}{}", controller.name,
      fmt::join(std::span(unwired).first(named), ", "),
      named < unwired.size() ? fmt::format(" and {} more", unwired.size() - named) : "");
}

}  // namespace vplc::plant
