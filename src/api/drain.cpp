#include "api/drain.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "plant/capacity.hpp"

namespace vplc::api {
namespace {

/// The forecast if these hosts were never there.
std::vector<plant::HostForecast> forecast_without(plant::Plant plant,
                                                  const std::vector<bool>& out) {
  for (plant::Controller& controller : plant.controllers) {
    std::erase_if(controller.seats, [&](std::uint32_t host) { return out[host]; });
  }
  std::erase_if(plant.controllers, [](const auto& each) { return each.seats.empty(); });
  return plant::forecast(plant);
}

std::optional<std::string> lack_of_hosts(const plant::Plant& plant, const std::vector<bool>& out,
                                         std::uint32_t host) {
  for (const plant::Controller& controller : plant.controllers) {
    if (std::ranges::count(controller.seats, host) == 0) continue;
    std::vector<std::string_view> absent;
    for (const std::uint32_t other : controller.seats) {
      if (out[other] && other != host) absent.emplace_back(plant.hosts[other].name);
    }
    const std::size_t left = controller.seats.size() - absent.size() - 1;
    if (left > controller.standbys) continue;
    return fmt::format(
        "{} would have no {}{}", controller.name, left == 0 ? "host" : "standby",
        absent.empty() ? "" : fmt::format(", with {} down or draining", fmt::join(absent, ", ")));
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> objection_to_draining(const plant::Plant& plant,
                                                 const PlantStatus& status, std::uint32_t host) {
  std::vector<bool> out;
  out.reserve(status.hosts.size());
  for (const auto& report : status.hosts) out.push_back(!report || report->draining);
  if (auto objection = lack_of_hosts(plant, out, host)) return objection;

  out[host] = false;
  const std::vector<plant::HostForecast> before = forecast_without(plant, out);
  out[host] = true;
  const std::vector<plant::HostForecast> after = forecast_without(plant, out);
  for (const auto& [share, resource] : {std::pair{&plant::Usage::cpu, "its busiest core"},
                                        std::pair{&plant::Usage::link, "its link"}}) {
    for (std::size_t other = 0; other < after.size(); ++other) {
      const double needed = after[other].usual.*share;
      if (needed <= std::max(1.0, before[other].usual.*share)) continue;
      return fmt::format("{} would need {:.0f}% of {}", plant.hosts[other].name, 100 * needed,
                         resource);
    }
  }
  return std::nullopt;
}

}  // namespace vplc::api
