#include "deploy/plan/overload.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "plant/placement/capacity.hpp"
#include "plant/placement/placement.hpp"

namespace vplc::deploy {

std::vector<std::string> new_overloads(const plant::Plant& from, const plant::Plant& to) {
  const std::vector<plant::Usage> after = plant::usual_usage(to);
  const auto fits = [](const plant::Usage& usage) {
    return std::ranges::all_of(plant::kResources,
                               [&](auto each) { return usage.*each.first <= 1; });
  };
  if (std::ranges::all_of(after, fits)) return {};
  std::map<std::string, plant::Usage> before;
  const std::vector<plant::Usage> old = plant::usual_usage(from);
  for (std::size_t host = 0; host < old.size(); ++host) {
    before[from.hosts[host].name] = old[host];
  }
  std::vector<std::string> lines;
  for (const auto& [share, resource] : plant::kResources) {
    for (std::size_t host = 0; host < after.size(); ++host) {
      const std::string& name = to.hosts[host].name;
      const double needed = after[host].*share;
      if (needed <= std::max(1.0, before[name].*share)) continue;
      lines.push_back(fmt::format("{} would need {:.0f}% of {}{}", name, 100 * needed, resource,
                                  plant::how_to_relieve(to, host)));
    }
  }
  return lines;
}

std::vector<std::string> new_flaws(const plant::Plant& from, const plant::Plant& to) {
  std::vector<std::string> lines = new_overloads(from, to);
  const std::vector<std::string> known = plant::needs_of_a_third_host(from);
  for (std::string& need : plant::needs_of_a_third_host(to)) {
    if (std::ranges::count(known, need) == 0) lines.push_back(std::move(need));
  }
  // A running controller keeps its thread, so a faster one can come to share that.
  const std::map<std::string, std::string> blocking = plant::blocking_scans(from);
  for (auto& [name, line] : plant::blocking_scans(to)) {
    if (!blocking.contains(name)) lines.push_back(std::move(line));
  }
  return lines;
}

}  // namespace vplc::deploy
