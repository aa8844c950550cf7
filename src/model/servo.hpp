// A CiA 402 servo drive on each coupler, in cyclic position (8), cyclic velocity (9) or homing (6)
// mode. It has no clock in common with the controller: it runs on at its last velocity between
// setpoints, and corrects itself by each that comes.
#pragma once

#include <memory>

#include "model/model.hpp"

namespace vplc::model {

inline constexpr std::uint32_t kMostServos = 7;
/// A setpoint that is further than this from the motor, in counts, is a following error.
inline constexpr double kFollowingWindow = 4096;
/// The probe's sensor sees a mark at each multiple of this, in either direction.
inline constexpr std::int32_t kCountsPerMark = 65'536;

/// A coupler of under 16 bytes has the first 8, and no probe.
struct ServoOutputs {
  std::uint16_t control_word = 0;
  std::int8_t mode = 0;
  std::uint8_t spare = 0;
  /// A position, or in mode 9 counts a second.
  std::int32_t target = 0;
  std::uint16_t probe_function = 0;
  std::array<std::uint8_t, 6> unused{};
};

struct ServoInputs {
  std::uint16_t status_word = 0;
  std::int8_t mode_display = 0;
  std::uint8_t spare = 0;
  std::int32_t position = 0;
  std::uint16_t probe_status = 0;
  std::uint16_t unused = 0;
  std::int32_t probe_rising = 0;
};

/// `Tally::damage` counts following errors. `Tally::produced` counts the marks that the first
/// drive has passed.
std::unique_ptr<Model> make_servos(const IoMap& io, Duration period);

}  // namespace vplc::model
