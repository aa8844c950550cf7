#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <set>
#include <tuple>

#include "base/random.hpp"
#include "plant/placement/placement.hpp"
#include "schedule/round.hpp"

namespace vplc::plant {
namespace {

using Controllers = std::vector<Controller*>;
using ByPeriod = std::map<Duration, Controllers>;

/// A prime, so that the slots of a long period do not line up with those of a short one.
constexpr std::size_t kSlots = 61;
constexpr std::size_t kClearSlots = 2;
constexpr std::size_t kFewestChoices = 20;
/// How much a scan in the same slot anywhere in the plant counts, against 1 on the same host.
constexpr double kPlantWeight = 0.05;

/// What a lane spends around a program, and what it is assumed to if no cost is given.
constexpr Duration kAroundScan = std::chrono::microseconds(4);
constexpr Duration kUsualScan = std::chrono::microseconds(20);
/// Sending to a stock device is another thread's work, but the devices of one phase queue there.
constexpr Duration kUsualRequest = std::chrono::microseconds(20);
/// A cyclic device takes that long only in a takeover. At short periods it is better to let those
/// queue, since controllers of one phase share their datagrams and wake-ups in every scan.
constexpr int kCyclicDevicesPerPeriod = 600;
/// Sending a round's frames, or reading their answers, against running its scans.
constexpr double kReleaseWeight = 0.25;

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

std::span<const std::uint32_t> hosts_of_copies(const Controller& controller) {
  return std::span(controller.seats)
      .first(std::min<std::size_t>(1 + controller.standbys, controller.seats.size()));
}

Duration turn_of(const Controller& controller) {
  Duration turn =
      kAroundScan + (controller.scan_cost > Duration() ? controller.scan_cost : kUsualScan);
  if (!controller.io.is_direct()) return turn;
  const Duration of_cyclic = std::min(kUsualRequest, controller.period / kCyclicDevicesPerPeriod);
  for (const DeviceMap& device : controller.io.devices)
    turn += device.is_cyclic() ? of_cyclic : kUsualRequest;
  return turn;
}

struct Phase {
  Controllers controllers;
  Duration length{};
};

/// Into about as few rounds as will do, and those of much the same length. Controllers with the
/// same standbys stay together, so that their records share datagrams.
void split_into_rounds(const Plant& plant, Controllers controllers, std::vector<Phase>& phases) {
  const Duration most = schedule::planned_round(controllers.front()->period);
  std::ranges::sort(controllers, {}, [&](const Controller* each) {
    const auto copies = hosts_of_copies(*each);
    return std::tuple(turn_of(*each) > most / 2,
                      std::string_view(plant.hosts[copies[copies.size() > 1 ? 1 : 0]].name),
                      std::string_view(plant.hosts[copies.back()].name), each->id);
  });
  Duration rest{};
  for (const Controller* each : controllers)
    rest += turn_of(*each) > most ? Duration() : turn_of(*each);
  Duration share{};
  for (Controller* controller : controllers) {
    const Duration turn = turn_of(*controller);
    if (share == Duration() || phases.back().length >= share ||
        phases.back().length + turn > most) {
      phases.emplace_back();
      share = rest > most ? rest / ((rest + most - Duration(1)) / most) : most;
    }
    phases.back().controllers.push_back(controller);
    phases.back().length += turn;
    rest -= turn;
  }
}

/// Those that start together: as many of one lane as make a round.
std::vector<Phase> group_by_phase(const Plant& plant, const Controllers& controllers) {
  std::map<std::tuple<std::string_view, std::uint32_t>, Controllers> groups;
  for (Controller* controller : controllers) {
    const Host& primary = plant.hosts[controller->seats[0]];
    groups[{primary.name, lane_of(primary, *controller)}].push_back(controller);
  }
  std::vector<Phase> phases;
  for (auto& [key, group] : groups) split_into_rounds(plant, std::move(group), phases);
  return phases;
}

void crowd(Crowding& crowding, std::size_t slot, double scans) {
  for (std::size_t step = 0; step < kSlots; ++step) {
    const auto distance = static_cast<double>(std::min(step, kSlots - step));
    crowding[(slot + step) % kSlots] += scans / (1 + distance);
  }
}

/// A lane that is in a round answers nobody, so another's should begin well clear of it.
void keep_clear(Crowding& crowding, std::size_t slot, std::size_t slots, double scans) {
  for (std::size_t step = 0; step <= slots + 2 * kClearSlots; ++step) {
    crowding[(slot + kSlots - kClearSlots + step) % kSlots] += scans;
  }
}

/// Puts each phase in turn where its hosts, and then the plant, are least crowded: while it scans,
/// and a lead later, when its frames are due.
void assign_phases(const Plant& plant, Duration period, const Controllers& controllers) {
  std::map<std::string_view, Crowding> hosts;
  Crowding everywhere{};
  Random within_slot(period.count());
  const Duration width = period / kSlots;
  const std::vector<Phase> phases = group_by_phase(plant, controllers);
  // With one choice for each phase, a few large ones still load the field evenly.
  std::vector<std::size_t> choices(std::clamp(phases.size(), kFewestChoices, kSlots));
  for (std::size_t i = 0; i < choices.size(); ++i) choices[i] = i * kSlots / choices.size();
  for (const Phase& phase : phases) {
    std::set<std::string_view> copies;
    for (const Controller* controller : phase.controllers) {
      for (const std::uint32_t host : hosts_of_copies(*controller))
        copies.insert(plant.hosts[host].name);
    }
    const std::size_t lead = std::lround(plant.tuning.lead * kSlots) + phase.length / 2 / width;
    Crowding total;
    for (std::size_t slot = 0; slot < kSlots; ++slot) {
      total[slot] = kPlantWeight * everywhere[slot];
    }
    for (const std::string_view host : copies) {
      const Crowding& crowding = hosts[host];
      for (std::size_t slot = 0; slot < kSlots; ++slot) {
        total[slot] += crowding[slot] + kReleaseWeight * crowding[(slot + lead) % kSlots];
      }
    }
    const std::size_t slot =
        std::ranges::min(choices, {}, [&](std::size_t each) { return total[each]; });
    const auto scans = static_cast<double>(phase.controllers.size());
    for (const std::string_view host : copies) {
      crowd(hosts[host], slot, scans);
      keep_clear(hosts[host], slot, std::min<std::size_t>(phase.length / width, kSlots), scans);
      crowd(hosts[host], slot + lead, kReleaseWeight * scans);
    }
    crowd(everywhere, slot, scans);
    // Taking a slot twice is as bad as crowding one host.
    everywhere[slot] += scans / kPlantWeight;
    const Duration start = width * slot + Duration(within_slot.below(width.count()));
    for (Controller* controller : phase.controllers) controller->phase = start;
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
