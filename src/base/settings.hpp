// What a deploy may change in a running controller besides its program and its set of couplers.
// All of it changes in one scan, as part of an edition. journal/live-settings.md has the reasons.
#pragma once

#include <algorithm>
#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace vplc {

/// A coupler's `watchdog` is at least so many of its controller's periods, and by default just
/// that. The second is for a device that the primary drives: a takeover must fit between two
/// exchanges, as a successor counts them.
inline constexpr int kWatchdogPeriods = 2;
inline constexpr int kDirectWatchdogPeriods = 6;

/// Covers a value's greatest age, and a period more for a takeover at either end.
constexpr Duration shortest_link_watchdog(Duration sender, Duration receiver) {
  return 2 * sender + receiver + std::max(sender, receiver);
}

/// As in CouplerMap and DeviceMap.
struct CouplerSettings {
  Duration watchdog{};
  Duration poll{};
  Bytes substitute;
  bool hold_inputs = false;

  bool operator==(const CouplerSettings&) const = default;
};

struct Settings {
  Duration period{};
  bool stop_on_standby_loss = false;
  /// By number.
  std::vector<CouplerSettings> couplers;

  bool operator==(const Settings&) const = default;
};

struct SettingsHistory {
  /// Those that the controller was built with, and that each coupler came with. Hosts and fields
  /// know a run and its couplers by these, so they may take up a revision in any order.
  Settings first;
  Settings present;
  /// The period before the last change.
  Duration former_period{};

  bool operator==(const SettingsHistory&) const = default;
};

}  // namespace vplc
