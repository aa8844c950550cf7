// The signals of a machine's couplers, in little-endian words. The first coupler, the head, runs
// the machine itself. Every other one regulates a zone, such as a heater or an air circuit.
#pragma once

#include <cstdint>

namespace vplc::model {

/// Each coupler of a machine has at least this many bytes each way.
inline constexpr std::uint32_t kMachineCouplerBytes = 8;
/// Of one machine. Its State has room for their zones, and the reference load for their signals.
inline constexpr std::uint32_t kMostStationCouplers = 56;

struct HeadInputs {
  std::uint32_t counter = 0;
  std::uint16_t measurement = 0;  ///< Position, weight, queue length or level.
  std::uint16_t ready = 0;        ///< 1: a bottle is in place, or the next machine is taking.
};

struct HeadOutputs {
  std::int16_t drive = 0;  ///< Speed or flow, in units of `measurement` a period.
  std::uint16_t commands = 0;
};

/// Without it nothing moves or flows.
inline constexpr std::uint16_t kCommandRun = 1;
/// Sends the bottle on, or opens the tank's outlet.
inline constexpr std::uint16_t kCommandDischarge = 2;

/// A zone's one output is the word that `measurement` settles at.
struct ZoneInputs {
  std::uint16_t measurement = 0;
  std::uint16_t switches = 0;
};

/// A zone above this is damaged.
inline constexpr std::int32_t kZoneLimit = 30'000;

static_assert(sizeof(HeadInputs) == kMachineCouplerBytes);

}  // namespace vplc::model
