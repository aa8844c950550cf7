// What running a controller is expected to cost. `vplc check`, `vplc doctor`, the drill's plan for
// CPUs and the field's threads all go by this one model. docs/plant.md gives its assumptions.
#pragma once

#include "plant/plant.hpp"

namespace vplc::plant {

/// What one copy does in a second.
struct Work {
  /// In cores.
  double cpu = 0;
  double bits_out = 0;
  double bits_in = 0;
  /// In cores too, on threads of their own.
  double devices = 0;
  /// Of `bits_out`, those that its lane holds to schedule::share_of_link.
  double paced_bits = 0;
};

double scans_per_second(const Controller& controller);

/// By how much its networks multiply all costs but the programs'. `work_of` and `cpu_of_copies`
/// include it.
double factor_of_networks(const Plant& plant);

/// How many copies the controller keeps if it has so many hosts.
std::size_t copies_of(const Controller& controller, std::size_t hosts);

/// For one of `copies`. `rank` is 0 for the primary, and then counts the standbys.
Work work_of(const Plant& plant, const Controller& controller, std::size_t rank,
             std::size_t copies);
/// The same for its usual copies, by seat, in cores.
std::vector<double> cpu_of_copies(const Plant& plant, const Controller& controller);
/// What they take besides, on lanes that sleep and have little else to do.
double cpu_of_waking(const Controller& controller);
/// What a flow adds to a primary's work, if the other primary is on another host.
Work work_between_hosts(const Flow& flow);
/// What a lane takes besides its copies, by their shortest period.
double cpu_of_lane(Duration period);

/// The cores that a field needs for one segment's frames and answers.
double cpu_of_segment(const Controller& controller, const SegmentMap& segment);

/// The cores for the stock devices that it drives itself, at these costs in seconds.
double cpu_of_exchanges(const Controller& controller, double of_adapter, double of_modbus_request);
/// What its primary's device thread takes.
double cpu_of_devices(const Controller& controller);

/// The cores that it takes to check the controller's scans.
double cpu_of_checking(const Controller& controller);
/// Of `cpu_of_copies`, if the field is on the same machine. Capacity does not count on it, since a
/// network may stop carrying multicast.
double cpu_saved_by_multicast(const Plant& plant, const Controller& controller);

}  // namespace vplc::plant
