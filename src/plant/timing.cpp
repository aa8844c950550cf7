#include <algorithm>
#include <array>
#include <map>
#include <tuple>

#include "base/random.hpp"
#include "plant/placement.hpp"

namespace vplc::plant {
namespace {

using Controllers = std::vector<Controller*>;
using ByPeriod = std::map<Duration, Controllers>;

/// A prime, so that the slots of a long period do not line up with those of a short one.
constexpr std::size_t kSlots = 61;
/// How much a scan in the same slot anywhere in the plant counts, against 1 on the same host.
constexpr double kPlantWeight = 0.05;

using Crowding = std::array<double, kSlots>;

/// Classes begin at the widest ratios between neighbouring periods.
void assign_classes(const ByPeriod& by_period) {
  std::multimap<double, Duration, std::greater<>> steps;
  std::optional<Duration> shorter;
  for (const auto& [period, controllers] : by_period) {
    if (shorter) steps.emplace(to_ms(period) / to_ms(*shorter), period);
    shorter = period;
  }
  while (steps.size() >= kPeriodClasses) steps.erase(std::prev(steps.end()));
  for (const auto& [period, controllers] : by_period) {
    std::uint32_t period_class = 0;
    for (const auto& [ratio, first_period] : steps) period_class += first_period <= period ? 1 : 0;
    for (Controller* controller : controllers) controller->period_class = period_class;
  }
}

std::uint32_t standby_of(const Controller& controller) {
  return controller.seats[std::min<std::size_t>(1, controller.seats.size() - 1)];
}

/// Those that start together. In the faster classes, that is all on the same pair of hosts, whose
/// records can then share a datagram.
std::vector<Controllers> group_by_phase(const Plant& plant, const Controllers& controllers) {
  std::map<std::tuple<std::string_view, std::string_view, std::uint32_t>, Controllers> groups;
  for (Controller* controller : controllers) {
    const bool shares =
        controller->period_class + 1 < kPeriodClasses && controller->seats.size() > 1;
    groups[{plant.hosts[controller->seats[0]].name, plant.hosts[standby_of(*controller)].name,
            shares ? 0 : controller->id}]
        .push_back(controller);
  }
  std::vector<Controllers> list;
  list.reserve(groups.size());
  for (auto& [key, group] : groups) list.push_back(std::move(group));
  return list;
}

void crowd(Crowding& crowding, std::size_t slot, double scans) {
  for (std::size_t step = 0; step < kSlots; ++step) {
    const auto distance = static_cast<double>(std::min(step, kSlots - step));
    crowding[(slot + step) % kSlots] += scans / (1 + distance);
  }
}

/// Puts each group in turn where its two hosts, and then the plant, are least crowded.
void assign_phases(const Plant& plant, Duration period, const Controllers& controllers) {
  std::map<std::uint32_t, Crowding> hosts;
  Crowding everywhere{};
  Random within_slot(period.count());
  for (const Controllers& group : group_by_phase(plant, controllers)) {
    Crowding& primary = hosts[group[0]->seats[0]];
    Crowding& standby = hosts[standby_of(*group[0])];
    Crowding total;
    for (std::size_t slot = 0; slot < kSlots; ++slot) {
      total[slot] = primary[slot] + standby[slot] + kPlantWeight * everywhere[slot];
    }
    const auto slot = static_cast<std::size_t>(std::ranges::min_element(total) - total.begin());
    const auto scans = static_cast<double>(group.size());
    crowd(primary, slot, scans);
    crowd(standby, slot, scans);
    crowd(everywhere, slot, scans);
    const Duration width = period / kSlots;
    const Duration phase = width * slot + Duration(within_slot.below(width.count()));
    for (Controller* controller : group) controller->phase = phase;
  }
}

}  // namespace

void assign_timing(Plant& plant) {
  ByPeriod by_period;
  for (Controller& each : plant.controllers) by_period[each.period].push_back(&each);
  assign_classes(by_period);
  for (const auto& [period, controllers] : by_period) assign_phases(plant, period, controllers);
}

}  // namespace vplc::plant
