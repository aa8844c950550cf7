// What the disks of a lost run show of how it ended. See spec/confirms.
#pragma once

#include "replica/start/census.hpp"

namespace vplc::replica {

/// Whether some disk is from well before the state at `seat`, whose run began after the cycle
/// `run_from`. Its host may have been down. But it may also have outlived the others, taken a stop,
/// and been put back to an older copy, and nothing tells the two apart.
bool has_stale_disk(const Census& census, SeatIndex seat, Cycle run_from, Duration period);

}  // namespace vplc::replica
