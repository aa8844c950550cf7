// What the disks of a lost run show of how it ended. See spec/confirms and spec/absent.
#pragma once

#include "replica/start/census.hpp"
#include "replica/start/storage.hpp"

namespace vplc::replica {

/// Whether some disk is from well before the state at `seat`, whose run began after the cycle
/// `run_from`. Its host may have been down. But it may also have outlived the others, taken a stop,
/// and been put back to an older copy, and nothing tells the two apart.
bool has_stale_disk(const Census& census, SeatIndex seat, Cycle run_from, Duration period);

/// Whether couplers have applied scans from so long after the state at `seat` that its disk had
/// stopped saving, has gone back, or was not the last.
bool couplers_are_ahead(const Census& census, SeatIndex seat, Cycle applied, const Spec& spec);

/// The last cycle that a copy may have stored, if it lost power together with the one that reports.
Cycle last_cycle_beside(const wire::Report& report, const Spec& spec);

/// A copy that holds that cycle leaves a run which goes on. It stores a receipt for the next that
/// names no disk, so that nothing restarts from its state while a later one may be on a silent
/// seat.
void note_departure(const Context& context, Storage& storage, Cycle held);

/// Whether just one seat is silent, and the state at `seat` has every confirmed write all the same.
/// Two disks have each, so that holds unless a disk is bad, and nothing shows that one is.
bool can_spare_silent_seat(const Census& census, SeatIndex seat, Cycle applied,
                           const Context& context);

}  // namespace vplc::replica
