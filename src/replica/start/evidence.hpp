// What the disks of a lost run show of how it ended. See spec/confirms and spec/absent.
#pragma once

#include "replica/start/census.hpp"
#include "replica/start/storage.hpp"

namespace vplc::replica {

/// From so many seats on, half of them are three. So a write can wait until three disks know of it,
/// and one still does if a host is silent and another's disk has been put back.
inline constexpr int kFewestSeatsToSpareOne = 5;

/// As plant::Plant::trusts_disks.
bool trusts_disks(const Context& context);
/// The description has `after_power_loss = "restart"`.
bool restarts_unasked(const Context& context);

/// The disks from well before the state at `seat`, whose run began after the cycle `run_from`. The
/// host of one may have been down. But it may also have outlived the others, taken a stop, and been
/// put back to an older copy, and nothing tells the two apart.
std::uint64_t stale_disks(const Census& census, SeatIndex seat, Cycle run_from, Duration period,
                          const Speedup& speedup);

/// The longest that the run of this seat's stored state can have had since. A deploy may have given
/// the next run a shorter one, by which a long time would seem short.
Duration period_since_save(const Context& context);

/// Whether couplers have applied scans from so long after the state at `seat` that its disk had
/// stopped saving, has gone back, or was not the last.
bool couplers_are_ahead(const Census& census, SeatIndex seat, Cycle applied,
                        const Context& context);

/// The last cycle that a copy may have stored, if it lost power together with the one that reports.
Cycle last_cycle_beside(const wire::Report& report, const Context& context);

/// A copy that holds that cycle leaves a run which goes on. It stores a receipt for the next that
/// names no disk, so that nothing restarts from its state while a later one may be on a silent
/// seat.
void note_departure(const Context& context, Storage& storage, Cycle held);

/// Whether just one seat is silent, and nothing shows that a disk is bad, or that the silent one
/// has a later state than that at `seat`.
bool nothing_is_seen_missing(const Census& census, SeatIndex seat, Cycle applied,
                             const Context& context);

/// Whether that proves that the state has every confirmed write.
bool disks_would_show_a_write(const Context& context);

}  // namespace vplc::replica
