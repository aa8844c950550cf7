// What a description must meet for a controller to drive stock devices itself.
#pragma once

#include "plant/description/table.hpp"
#include "plant/plant.hpp"

namespace vplc::plant {

/// Refuses keys and hosts that cannot work for such a controller, in a plant of so many hosts.
void check_direct(const Value& where, const Table& table, Controller& controller,
                  const Plant& plant);

/// For such a controller with no `standbys` key, once it has been seated as if with one standby. So
/// its seats are the same under all rules, and a command that reads the file of a plant with no
/// revision finds those that its hosts have.
void give_spare_seat_a_standby(const Plant& plant, Controller& controller);

/// Throws InputError if another controller uses the address of such a device too.
void check_direct_addresses(const Plant& plant);

/// Throws InputError if a Modbus device with outputs states no `own_watchdog`. No host can make
/// such a device safe once its cable is cut.
void require_own_watchdogs(const Plant& plant);

/// Names the devices that hang on one field or switch, or that state no watchdog of their own.
std::vector<std::string> warn_of_devices(const Plant& plant);

}  // namespace vplc::plant
