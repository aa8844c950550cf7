// The floor of a gap is what an ideal protocol would have reached with the same stalls. That one
// takes no time, knows at once who stands still, and needs only one running copy and inputs within
// their age. So what a gap has beyond its floor is the protocol's doing, and the rest the
// machine's.
#pragma once

#include "lab/verify/case.hpp"

namespace vplc::verify {

/// From one period, or the whole gap if that is less, up to the whole gap. Call once the run's
/// stalls are closed, and only if all hosts share the field's clock.
Duration floor_of(const Case& which, Interval gap);

}  // namespace vplc::verify
