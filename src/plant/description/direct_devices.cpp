#include "plant/description/direct_devices.hpp"

#include <fmt/format.h>

#include <map>

#include "base/error.hpp"

namespace vplc::plant {

void check_direct(const Value& where, const Table& table, Controller& controller,
                  const Plant& plant) {
  if (const auto field = table.find("field"))
    field->refuse("a controller that drives its devices itself has no 'field'");
  if (const auto model = table.find("model"))
    model->require_rules(controller.dialect.rules, Level::k0_8);
  const std::size_t hosts = plant.hosts.size();
  const std::size_t seats = controller.pinned ? controller.seats.size() : hosts;
  if (const auto count = table.find("standbys"); !count) {
    controller.standbys = std::min(controller.standbys, 1U);
  } else if (controller.standbys > 1) {
    count->require_rules(plant.rules, Level::k0_9);
    if (seats < kMostSeatsWithDevices) {
      count->refuse(
          "a controller that drives its devices itself needs four hosts for two standbys, since "
          "one host is its tie-breaker. Give it a fourth host, or leave this key out");
    }
  }
  const bool has_spare = plant.rules >= Level::k0_8;
  if (controller.standbys == 0 || seats == 3 ||
      (has_spare && (controller.pinned ? seats == kMostSeatsWithDevices : seats > 3)))
    return;
  table.find("hosts").value_or(where).refuse(
      fmt::format("a controller that drives its devices itself needs {} hosts, since "
                  "devices cast no vote. {}",
                  has_spare ? "three or four" : "exactly three",
                  hosts < 3   ? "Add a host, or set 'standbys = 0'"
                  : has_spare ? "Name so many in 'hosts', or leave that key out"
                              : "Name three in 'hosts'"));
}

void give_spare_seat_a_standby(const Plant& plant, Controller& controller) {
  const auto keeps_copies = [&](std::uint32_t host) { return !plant.hosts[host].witness; };
  if (plant.rules >= Level::k0_9 && controller.seats.size() == kMostSeatsWithDevices &&
      std::ranges::count_if(controller.seats, keeps_copies) > 2)
    controller.standbys = 2;
}

void check_direct_addresses(const Plant& plant) {
  std::map<std::string, const Controller*> users;
  for (const Controller& controller : plant.controllers) {
    for (const DeviceMap& device : controller.io.devices) {
      for (const NamedAddress& each : {device.address, device.second_address}) {
        if (each.port == 0) continue;
        const auto& [address, other] = *users.emplace(format_address(each), &controller).first;
        if (other == &controller || !(other->io.is_direct() || controller.io.is_direct())) continue;
        throw InputError(fmt::format(
            "{}:{}: {} uses {} too, and the two would connect to it from different machines. Give "
            "all its units to one controller, or {}",
            plant.file.string(), controller.source_line, other->name, address,
            device.profinet ? "give each station an address of its own"
                            : "put them behind one field"));
      }
    }
  }
}

namespace {

/// Empty if each Modbus device with outputs has an `own_watchdog`, even if that is "none".
std::string describe_unstated_watchdogs(const Plant& plant) {
  std::vector<std::string> names;
  for (const Controller& controller : plant.controllers) {
    for (const DeviceMap& device : controller.io.devices) {
      const std::string& name = controller.io.couplers[device.coupler].name;
      if (!device.writes.empty() && has_bit(controller.io.in_use(), device.coupler) &&
          std::ranges::count(controller.own_watchdogs, name, &OwnWatchdog::coupler) == 0)
        names.push_back(controller.name + '/' + name);
    }
  }
  if (names.empty()) return "";
  return fmt::format(
      "nothing shows that these devices drop their outputs when their cable fails: {}. Switch "
      "each one's own watchdog on, pull its cable to try that, and give its time as "
      "'own_watchdog'. For one whose outputs may stay on, give \"none\"",
      fmt::join(names, ", "));
}

}  // namespace

void require_own_watchdogs(const Plant& plant) {
  if (const std::string text = describe_unstated_watchdogs(plant); !text.empty())
    throw InputError(text);
}

std::vector<std::string> warn_of_devices(const Plant& plant) {
  std::map<std::string, std::vector<std::string>> by_field;
  std::vector<std::string> one_address;
  for (const Controller& controller : plant.controllers) {
    for (const DeviceMap& device : controller.io.devices) {
      const std::string name = controller.name + '/' + controller.io.couplers[device.coupler].name;
      if (!controller.io.is_direct()) by_field[plant.fields[controller.field].name].push_back(name);
      if (plant.networks.are_two() && device.second_address.port == 0) one_address.push_back(name);
    }
  }
  std::vector<std::string> warnings;
  if (const std::string text = describe_unstated_watchdogs(plant); !text.empty())
    warnings.push_back(text + ". Until then a deploy is refused");
  if (!one_address.empty()) {
    warnings.push_back(fmt::format("one switch can cut off the devices that have one address: {}",
                                   fmt::join(one_address, ", ")));
  }
  for (const auto& [field, devices] : by_field) {
    warnings.push_back(fmt::format(
        "the field '{}' has no standby, so these devices stop with its machine: {}. Those that "
        "take a second client can be a [[controller.device]]",
        field, fmt::join(devices, ", ")));
  }
  return warnings;
}

}  // namespace vplc::plant
