#include "deploy/plan/shapes.hpp"

#include <fmt/core.h>

#include "base/parallel.hpp"

namespace vplc::deploy {

bool differ_for_scada(const plant::Plant& one, const plant::Plant& other) {
  const auto served_by = [](const plant::Scada& scada) {
    return std::tie(scada.modbus.port, scada.modbus.low_word_first, scada.mqtt);
  };
  const auto meaning = [](const plant::Exposed& tag) {
    return std::tie(tag.name, tag.writable, tag.momentary, tag.stop_value, tag.is_setpoint,
                    tag.modbus);
  };
  return served_by(one.scada) != served_by(other.scada) ||
         !std::ranges::equal(one.scada.tags, other.scada.tags, {}, meaning, meaning);
}

bool differ_in_shape(const plant::Plant& one, const plant::Plant& other) {
  const auto shapes_of = [](const plant::Plant& plant) {
    std::map<std::string, plant::Build> shapes;
    for (const plant::Controller& each : plant.controllers)
      shapes[each.name] = shape_of(plant, each);
    return shapes;
  };
  return shapes_of(one) != shapes_of(other) || differ_for_scada(one, other);
}

Shapes::Shapes(const plant::Plant& plant)
    : plant_(plant), shapes_(plant.controllers.size()), seated_(plant.hosts.size()) {
  in_parallel(shapes_.size(), [&](std::size_t index) {
    shapes_[index] = shape_of(plant, plant.controllers[index]);
  });
  for (std::uint32_t index = 0; index < plant.controllers.size(); ++index) {
    for (const std::uint32_t host : plant.controllers[index].seats) seated_[host].push_back(index);
  }
}

std::optional<std::string> Shapes::change_from(std::uint32_t host, const Holdings& holdings,
                                               const std::set<std::string>& healed) const {
  const std::string& host_name = plant_.hosts[host].name;
  auto unmatched = holdings.shapes;
  for (const std::uint32_t index : seated_[host]) {
    const std::string& name = plant_.controllers[index].name;
    auto running = unmatched.extract(name);
    if (!running && healed.contains(name)) continue;
    if (!running) return fmt::format("adds {} to {}", name, host_name);
    for (const auto& [aspect, digest] : shapes_[index]) {
      if (aspect == "hosts" && healed.contains(name)) continue;
      const auto theirs = running.mapped().find(aspect);
      if (theirs != running.mapped().end() &&
          (theirs->second == digest || theirs->second.empty() || digest.empty()))
        continue;
      return fmt::format("changes the {} of {} on {}", aspect, name, host_name);
    }
  }
  std::erase_if(unmatched, [&](const auto& each) { return healed.contains(each.first); });
  if (unmatched.empty()) return std::nullopt;
  return fmt::format("removes {} from {}", unmatched.begin()->first, host_name);
}

}  // namespace vplc::deploy
