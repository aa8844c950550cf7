// This machine's time zone, for threads that must not wait for a lock or a file.
#pragma once

#include "base/time.hpp"

namespace vplc::os {

/// Asks the C library anew. Call it often, since summer time begins and ends.
void refresh_time_zone();
/// How far local time was ahead of UTC at the last refresh.
Duration time_zone_offset();

}  // namespace vplc::os
