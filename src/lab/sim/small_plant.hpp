// Plants small enough to run thousands of histories a minute. Every controller runs one program:
//
//   Digest       hashes all inputs, times and writes so far. Every output follows from it.
//   Produced     counts rising edges of the first input bit, which is latched.
//   Trips        counts the scans that saw the first coupler's trip.
//   BatchTarget  and Recipe are for clients to write.
//   Churn        is how many recipe entries each scan rewrites.
//   Changeover   makes one scan rewrite them all.
//   Divisor      makes the program fault if it is 0.
//
// With links, its sender's Digest, Closed and Recipe arrive as Heard, Flags.3 and Copy, and are
// hashed too. HeardValid covers all three. It overwrites each, which the link must undo.
//
// Where there are deploys, two more versions of it differ in layout, types and formula.
#pragma once

#include "lab/sim/setup.hpp"

namespace vplc::sim {

inline constexpr std::uint32_t kMostSmallCouplers = 40;
/// The most couplers that deploys add to one.
inline constexpr std::uint32_t kMostExtraCouplers = 3;
inline constexpr int kMostSpeedUp = 10;

/// See Deployer and Reshaper.
enum class Deploys : std::uint8_t { none, careful, hasty };

/// Links have a validity flag, or else are vital, as in a ring that release 0.7.0 has deployed.
/// With `held` they hold their values, and those to the first controller have an `initial` one.
enum class Linking : std::uint8_t { none, flagged, vital, held };

struct Shape {
  /// Host `i` is in rack `i % 3`.
  std::uint32_t hosts = 3;
  /// Controller `i` has its seats on all hosts, starting at host `i`.
  std::uint32_t controllers = 1;
  /// No more than the hosts allow.
  std::uint32_t standbys = 1;
  /// With more than kMostSmallCouplers the program is a wider one.
  std::uint32_t couplers = 3;
  std::uint32_t segment = 1;
  Duration period = std::chrono::milliseconds(2);
  Duration scan_cost = std::chrono::microseconds(20);
  std::uint64_t link_bits_per_second = 10'000'000'000;
  Duration latency = std::chrono::microseconds(20);
  /// For each controller. Their calls make a primary seal early, so some plants should have none.
  std::uint32_t clients = 2;
  /// A recipe of 64 KB, not 2 KB.
  bool large = false;
  bool stop_on_standby_loss = false;
  bool restarts_unasked = false;
  bool trusts_disks = false;
  bool stay_safe = false;
  /// Silent couplers' inputs take a substitute.
  bool substitute = false;
  Deploys deploys = Deploys::none;
  /// Host `i` then has `i + 1` cores, so that even a few controllers are shared out unevenly.
  Deploys reshapes = Deploys::none;
  /// Reshapes stop controllers too, to give them another number of seats.
  bool resizes = false;
  /// That which reshapes go by. From Level::k0_8 on, primaries add and remove seats.
  Level reshapes_at = Level::k0_7;
  /// Deploys add and remove couplers too, all but the first.
  bool rewires = false;
  /// Deploys change the period too, to as little as 1 / kMostSpeedUp of `period`.
  bool retimes = false;
  plant::Tuning tuning;
  /// Only the first coupler has a status byte, so without `substitute` the others are vital.
  bool unmarked = false;
  /// Each controller follows the one before it, and the first the last. Not with deploys.
  Linking linking = Linking::none;
  /// The last controller has no couplers.
  bool coordinator = false;
  std::uint32_t coordinators_standbys = 1;
  /// Its period is so many times the others'.
  int coordinators_periods = 1;
  /// Every second host and segment is then described by its address in network b.
  bool two_networks = false;
  /// And those segments are in no other.
  bool one_port = false;

  [[nodiscard]] std::uint32_t machines() const { return controllers - (coordinator ? 1 : 0); }
};

/// The controller's, at another period. Each watchdog keeps its number of periods.
std::shared_ptr<Settings> settings_at(const plant::Controller& controller, Duration period);

/// Compiles the program on first use. Thread-safe.
Setup small_plant(const Shape& shape, std::uint64_t seed);

}  // namespace vplc::sim
