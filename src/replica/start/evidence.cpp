#include "replica/start/evidence.hpp"

namespace vplc::replica {
namespace {

using wire::Report;

/// A spare's disk is behind by the time between two receipts, and by two saves.
constexpr Duration kOldestFreshDisk = 5s;
constexpr Cycle kMostFreshScans = 3;

}  // namespace

bool has_stale_disk(const Census& census, SeatIndex seat, Cycle run_from, Duration period) {
  const Report& newest = census[seat];
  const Epoch last_start = census.latest_start(census.born(newest.disk.birth));
  const Cycle slack = std::max<Cycle>(kOldestFreshDisk / period, kMostFreshScans);
  return census.where([&](const Report& each) {
    // Cycles do not count the time between two runs.
    if (last_start > newest.stored_epoch && each.started < last_start) return true;
    if (newest.stored_final) return false;
    const Cycle reached = std::max(each.stored.cycle, each.disk.receipt.cycle);
    if (reached <= run_from && each.started < newest.started) return true;
    return std::max(reached, run_from) + slack < newest.stored.cycle;
  }) != 0;
}

}  // namespace vplc::replica
