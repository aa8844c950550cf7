// When a scan's outputs leave for stock devices, and when a standby finds out that they have not.
// None of these times bears on safety.
//
// Only the primary can send a scan's outputs. If it dies before that, the devices wait for the next
// scan's, and a standby that waited for the next record to be late would add a third of a period.
// So where the period allows it, the primary tells its first standby that it has outlived the
// outputs' time, and that one claims if no such word comes. See journal/adapters-gap.md.
#pragma once

#include <algorithm>

#include "base/io_map.hpp"
#include "schedule/timing.hpp"

namespace vplc::replica {

/// For the scan before the one that is due at `next_scan`. The later they leave, the less a death
/// just before them costs, and an adapter needs no time to answer.
inline Instant usual_outputs(const schedule::Timing& timing, bool only_adapters,
                             Instant next_scan) {
  const Duration lead = std::min(timing.lead, timing.period / 2);
  return next_scan - timing.period + (only_adapters ? lead * 7 / 5 : lead);
}

/// A successor's first outputs leave early in their period. The next ones return to the usual time
/// in steps, or the return would be the longest gap.
inline Instant latest_outputs(const schedule::Timing& timing, Instant last_outputs) {
  return last_outputs + timing.period * 6 / 5;
}

/// Whether the primary tells of its outputs. It gains time only if a successor may write to every
/// device at once, and only if the word is due well before the next record.
inline bool tells_of_outputs(const schedule::Timing& timing, const IoMap& io) {
  const auto is_fenced = [](const DeviceMap& each) {
    return each.enip && each.enip->originator != 0;
  };
  return timing.period >= std::chrono::milliseconds(10) &&
         std::ranges::all_of(io.devices, is_fenced);
}

/// When it does so. The thread for devices has had time to send them by then.
inline Instant outputs_told(const schedule::Timing& timing, Instant next_scan) {
  return usual_outputs(timing, true, next_scan) + std::chrono::milliseconds(1);
}

/// When the standby claims for want of that word. Long periods need less than the suspicion, since
/// a machine's stalls do not grow with them.
inline Instant outputs_missed(const schedule::Timing& timing, Instant next_scan) {
  const Duration wait = std::max<Duration>(timing.suspicion * 4 / 7, std::chrono::milliseconds(3));
  return outputs_told(timing, next_scan) + std::min(wait, timing.suspicion);
}

}  // namespace vplc::replica
