#pragma once

#include "replica/io/outbox.hpp"
#include "replica/lane.hpp"
#include "schedule/crowding.hpp"
#include "schedule/detector.hpp"
#include "schedule/pacer.hpp"
#include "schedule/recovery.hpp"
#include "schedule/spare_effort.hpp"

namespace vplc::replica {

/// On a faster link it is the fastest lanes' CPUs that fills would crowd.
inline constexpr std::uint64_t kFastestLinkForFills = 2'500'000'000;

/// A disk counts as failing until it has worked for so long, or a fault that comes and goes would
/// move every copy each time.
inline constexpr Duration kDiskHoldTime = std::chrono::seconds(30);

inline schedule::Pacer pacer_of_fills(const LaneConfig& config) {
  const std::uint64_t share = config.link_bits_per_second / config.link_sharers;
  return config.fastest ? schedule::Pacer(std::min(share, kFastestLinkForFills), 0.08)
                        : schedule::Pacer(share, 0.04);
}

/// What the seats of one lane share.
struct Services {
  Services(const LaneConfig& lane_config, Platform& lane_platform, Observer* lane_observer)
      : config(lane_config),
        platform(lane_platform),
        observer(lane_observer),
        random(config.seed),
        outbox(platform, counters, config.share_datagrams),
        record_pacer(config.link_bits_per_second, schedule::share_of_link(config.fastest)),
        fill_pacer(pacer_of_fills(config)) {}

  /// Never 0.
  std::uint32_t draw() { return static_cast<std::uint32_t>(random.next()) | 1; }

  /// From half to one and a half times as long. Controllers that one stall has moved would
  /// otherwise all move back in one period, which is as bad as another stall.
  Duration about(Duration time) { return time / 2 + Duration(random.below(time.count())); }

  bool has_failing_disk() {
    if (platform.disk_fails()) {
      disk_failed_at = platform.now();
    } else if (disk_failed_at && platform.now() >= *disk_failed_at + kDiskHoldTime) {
      disk_failed_at.reset();
    }
    return disk_failed_at.has_value();
  }

  LaneConfig config;
  Platform& platform;
  Observer* observer;
  Counters counters;
  Random random;
  /// Apart, so that a simulated history makes the same choices with multicast and without.
  Random hail_random{~config.seed};
  Outbox outbox;
  /// For records of several datagrams, and for bringing a copy up to date. Three lanes of each of
  /// four partners may fill one host at once, and together must leave it room for scans.
  schedule::Pacer record_pacer;
  schedule::Pacer fill_pacer;
  schedule::SpareEffort spare_effort;
  Presence presence = Presence::serving;
  Instant presence_since;
  std::optional<Instant> disk_failed_at;
  /// The next step of some claim is expected by then.
  Instant taking_over_until = Instant::min();
  /// The same, if couplers are the voters.
  Instant awaits_couplers_until = Instant::min();
  schedule::Paths paths;
  schedule::Recovery recovery;
  schedule::Crowding crowding;
};

}  // namespace vplc::replica
