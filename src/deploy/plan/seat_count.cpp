#include "deploy/plan/seat_count.hpp"

#include <fmt/core.h>

#include "deploy/archive/watch.hpp"
#include "plant/placement/placement.hpp"

namespace vplc::deploy {

std::set<std::string> stopped_in(const plant::Plant& plant, const client::PlantStatus& status) {
  std::set<std::string> names;
  for (const std::uint32_t index : plant.all_controllers()) {
    if (status.controllers[index].halts.by_operator) names.insert(plant.controllers[index].name);
  }
  return names;
}

std::vector<std::string> warn_of_seat_counts(const plant::Plant& plant) {
  std::map<std::string_view, std::vector<std::string_view>> by_drawback;
  for (const plant::Controller& each : plant.controllers) {
    const std::size_t wanted =
        std::min<std::size_t>(plant::seats_due(plant, each), each.standbys + 2);
    if (plant::is_unseated_by_one_death(plant, each)) {
      by_drawback["would not outlive one host's death"].push_back(each.name);
    } else if (each.seats.size() < wanted) {
      by_drawback["would get no new standby after a host's death"].push_back(each.name);
    }
  }
  std::vector<std::string> warnings;
  warnings.reserve(by_drawback.size());
  for (const auto& [drawback, names] : by_drawback) {
    warnings.push_back(
        fmt::format("{}{} {}, with seats from when the plant had other hosts. {}", names.front(),
                    names.size() > 1 ? fmt::format(" and {} more", names.size() - 1) : "", drawback,
                    plant::how_to_reseat(plant)));
  }
  return warnings;
}

void take_deployed_seats(plant::Plant& plant, const Revision& newest) {
  if (newest.description.empty()) return;
  std::ignore = reshape(plant_of(newest, plant, plant::every_controller), newest.placements, plant);
}

}  // namespace vplc::deploy
