#include "plant/placement/capacity.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "plant/placement/costs.hpp"
#include "plant/placement/placement.hpp"
#include "plant/placement/rooms.hpp"
#include "schedule/pacer.hpp"

namespace vplc::plant {
namespace {

/// For stock devices, whose cost differs more between machines.
constexpr double kHopeless = 2;

using ControllersById = std::map<std::uint32_t, const Controller*>;

ControllersById linked_in(const Plant& plant) {
  ControllersById linked;
  for (const Controller& controller : plant.controllers) {
    if (!controller.flows.empty()) linked[controller.id] = &controller;
  }
  return linked;
}

std::optional<std::uint32_t> primary_of(const Controller& controller,
                                        std::optional<std::uint32_t> gone) {
  for (const std::uint32_t host : controller.seats) {
    if (host != gone) return host;
  }
  return std::nullopt;
}

/// The loads of some hosts, as they differ from `base`.
class Loads {
 public:
  Loads(const Plant& plant, const ControllersById& linked, const Loads* base = nullptr)
      : plant_(plant), linked_(linked), base_(base) {}

  /// Adds the controller's copies, times `sign`, where they run while `gone` is.
  void add(const Controller& controller, double sign, std::optional<std::uint32_t> gone = {}) {
    std::vector<std::uint32_t> seats = controller.seats;
    if (has_seat_for_tie_breaker(controller) && seats.size() > 2) seats.pop_back();
    std::erase_if(seats,
                  [&](std::uint32_t host) { return host == gone || plant_.hosts[host].witness; });
    const std::size_t copies = copies_of(controller, seats.size());
    for (std::size_t rank = 0; rank < copies; ++rank) {
      add_copy(seats[rank], controller, work_of(plant_, controller, rank, copies), sign);
    }
    for (const Flow& flow : controller.flows) {
      const auto peer = linked_.find(flow.peer);
      if (seats.empty() || peer == linked_.end()) continue;
      if (primary_of(*peer->second, gone).value_or(seats[0]) == seats[0]) continue;
      add_copy(seats[0], controller, work_between_hosts(flow), sign);
    }
  }

  std::map<std::uint32_t, HostLoad> hosts;

 private:
  void add_copy(std::uint32_t host, const Controller& controller, const Work& work, double sign) {
    if (base_ != nullptr && base_->hosts.contains(host)) hosts.emplace(host, base_->hosts.at(host));
    hosts[host].add(plant_, host, controller, work, sign);
  }

  const Plant& plant_;
  const ControllersById& linked_;
  const Loads* base_;
};

void assess_hosts(const Plant& plant, const std::vector<HostForecast>& hosts, Assessment& result) {
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const auto judge = [&](double Usage::*share, std::string_view resource) {
      const HostForecast& host = hosts[index];
      if (host.worst.*share <= kComfortable) return;
      (host.worst.*share > 1 ? result.overloads : result.warnings)
          .push_back(fmt::format("{} needs {:.0f}% of {}, and {:.0f}% with another host gone{}",
                                 plant.hosts[index].name, 100 * host.usual.*share, resource,
                                 100 * host.worst.*share, how_to_relieve(plant, index)));
    };
    for (const auto& [share, resource] : kResources) judge(share, resource);
  }
}

/// By controller, the one with the shortest period that shares a lane with it, or else itself.
std::vector<const Controller*> fastest_mates(const Plant& plant) {
  // By host and lane.
  std::map<std::pair<std::uint32_t, std::uint32_t>, const Controller*> fastest;
  for (const Controller& each : plant.controllers) {
    for (const std::uint32_t host : each.seats) {
      const Controller*& known = fastest[{host, lane_of(plant.hosts[host], each)}];
      if (known == nullptr || each.period < known->period) known = &each;
    }
  }
  std::vector<const Controller*> mates;
  for (const Controller& each : plant.controllers) {
    const Controller*& mate = mates.emplace_back(&each);
    for (const std::uint32_t host : each.seats) {
      const Controller* other = fastest.at({host, lane_of(plant.hosts[host], each)});
      if (other->period < mate->period) mate = other;
    }
  }
  return mates;
}

/// A lane runs each scan to its end.
std::string hold_up(const Controller& slow, Duration scan, const Controller& fast) {
  return fmt::format(
      "a scan of {} takes {:.2f}ms, and holds up {}, whose period is {}. "
      "Shorten it, or give the two different `hosts`",
      slow.name, to_ms(scan), fast.name, format_duration(fast.period));
}

void assess_controllers(const Plant& plant, std::span<const Duration> longest_scans,
                        Assessment& result) {
  std::vector<std::string_view> alone;
  std::vector<std::string_view> no_spare;
  std::vector<std::string_view> one_rack;
  const std::vector<const Controller*> mates = fastest_mates(plant);
  for (std::size_t index = 0; index < plant.controllers.size(); ++index) {
    const Controller& each = plant.controllers[index];
    const Duration scan =
        std::max(each.scan_cost, longest_scans.empty() ? Duration{} : longest_scans[index]);
    // A scan that is cut short by a failure runs again on the standby, within the same period.
    if (2 * scan > each.period) {
      (scan > each.period ? result.overloads : result.warnings)
          .push_back(fmt::format("a scan of {} takes {:.2f}ms of its {} period", each.name,
                                 to_ms(scan), format_duration(each.period)));
    }
    if (const double devices = cpu_of_devices(each); devices > kComfortable) {
      (devices > kHopeless ? result.overloads : result.warnings)
          .push_back(fmt::format("the stock devices of {} need {:.0f}% of the one core that they "
                                 "can use. Lengthen its period, 'rpi' or 'poll', or split it",
                                 each.name, 100 * devices));
    }
    if (const Controller* mate = mates[index]; mate != &each && 2 * scan > mate->period)
      (scan > mate->period ? result.overloads : result.warnings)
          .push_back(hold_up(each, scan, *mate));
    // With no couplers, only a third host can tell a standby that it may take over.
    const bool needs_three = each.stop_on_standby_loss || each.io.segments.empty();
    const auto keepers = std::ranges::count_if(
        each.seats, [&](std::uint32_t host) { return !plant.hosts[host].witness; });
    if (keepers == 1 || (each.seats.size() == 2 && needs_three) ||
        (keepers == 2 && each.stop_on_standby_loss)) {
      alone.push_back(each.name);
    } else if (keepers == 2) {
      no_spare.push_back(each.name);
    }
    if (each.seats.size() > 1 &&
        plant.hosts[each.seats[0]].rack == plant.hosts[each.seats[1]].rack) {
      one_rack.push_back(each.name);
    }
  }
  const auto warn = [&](const std::vector<std::string_view>& names, std::string_view what) {
    if (names.empty()) return;
    const std::string others =
        names.size() > 1 ? fmt::format(" and {} more", names.size() - 1) : "";
    result.warnings.push_back(fmt::format("{}{} {}", names[0], others, what));
  };
  warn(alone, "would stop with one host gone");
  warn(no_spare, "would stay degraded with one host gone, for want of a third");
  warn(one_rack, "would lose both copies with one rack gone");
  std::ranges::move(losses_of_racks(plant), std::back_inserter(result.warnings));
  result.fits = alone.empty();
}

}  // namespace

void HostLoad::add(const Plant& plant, std::uint32_t host, const Controller& controller,
                   const Work& work, double sign) {
  cores[core_of_lane(lane_of(plant.hosts[host], controller))] += sign * work.cpu;
  double& lane = lanes.at(controller.period_class);
  lane = std::max(lane, factor_of_networks(plant) * cpu_of_lane(controller.period));
  bits_out += sign * work.bits_out;
  bits_in += sign * work.bits_in;
  devices += sign * work.devices;
  if (work.paced_bits > 0)
    paced_bits[lane_of(plant.hosts[host], controller)] += sign * work.paced_bits;
}

Usage HostLoad::usage(const Host& host) const {
  const auto link = static_cast<double>(host.link_bits_per_second);
  double lanes_link = 0;
  for (const auto& [lane, bits] : paced_bits) {
    lanes_link =
        std::max(lanes_link, bits / (link * schedule::share_of_link(class_of_lane(lane) == 0)));
  }
  return {std::reduce(lanes.begin(), lanes.end(), *std::ranges::max_element(cores)),
          std::max(bits_out, bits_in) / link, devices, lanes_link};
}

std::vector<Usage> usual_usage(const Plant& plant) {
  const ControllersById linked = linked_in(plant);
  Loads loads(plant, linked);
  for (const Controller& controller : plant.controllers) loads.add(controller, 1);
  std::vector<Usage> usage(plant.hosts.size());
  for (const auto& [host, load] : loads.hosts) usage[host] = load.usage(plant.hosts[host]);
  return usage;
}

std::vector<HostForecast> forecast(const Plant& plant) {
  std::vector<HostForecast> hosts(plant.hosts.size());
  const ControllersById linked = linked_in(plant);
  // By host, those whose work changes if it is gone.
  std::vector<std::set<const Controller*>> affected(hosts.size());
  Loads usual(plant, linked);
  for (const Controller& controller : plant.controllers) {
    usual.add(controller, 1);
    for (std::size_t rank = 0; rank < copies_of(controller, controller.seats.size()); ++rank) {
      const std::uint32_t host = controller.seats[rank];
      ++(rank == 0 ? hosts[host].primaries : hosts[host].standbys);
      affected[host].insert(&controller);
    }
    for (const Flow& flow : controller.flows) {
      const auto peer = linked.find(flow.peer);
      if (peer == linked.end()) continue;
      if (const auto host = primary_of(*peer->second, {})) affected[*host].insert(&controller);
    }
  }
  for (const auto& [host, load] : usual.hosts) {
    hosts[host].usual = hosts[host].worst = load.usage(plant.hosts[host]);
  }
  for (std::uint32_t gone = 0; gone < hosts.size(); ++gone) {
    Loads after(plant, linked, &usual);
    for (const Controller* controller : affected[gone]) {
      after.add(*controller, -1);
      after.add(*controller, 1, gone);
    }
    for (const auto& [host, load] : after.hosts) {
      const Usage usage = load.usage(plant.hosts[host]);
      Usage& worst = hosts[host].worst;
      worst = {std::max(worst.cpu, usage.cpu), std::max(worst.link, usage.link),
               std::max(worst.devices, usage.devices),
               std::max(worst.lanes_link, usage.lanes_link)};
    }
  }
  return hosts;
}

std::map<std::string, std::string> blocking_scans(const Plant& plant) {
  std::map<std::string, std::string> lines;
  const std::vector<const Controller*> mates = fastest_mates(plant);
  for (const std::uint32_t index : plant.all_controllers()) {
    const Controller& each = plant.controllers[index];
    if (mates[index] != &each && each.scan_cost > mates[index]->period)
      lines[each.name] = hold_up(each, each.scan_cost, *mates[index]);
  }
  return lines;
}

std::string_view how_to_relieve(const Plant& plant, std::size_t host) {
  const auto has_third_copy = [&](const Controller& each) {
    return has_seat_for_tie_breaker(each) && each.seat_of(host);
  };
  return std::ranges::any_of(plant.controllers, has_third_copy)
             ? ". Controllers with stock devices need less with `standbys = 1`"
             : "";
}

Assessment assess(const Plant& plant, const std::vector<HostForecast>& hosts,
                  std::span<const Duration> longest_scans) {
  Assessment result;
  assess_controllers(plant, longest_scans, result);
  assess_hosts(plant, hosts, result);
  result.fits = result.fits && result.overloads.empty();
  return result;
}

}  // namespace vplc::plant
