// The checker's own reading of when slow tasks lose the pulses that wait for them. It shares no
// logic with a host's, so that a mistake in either shows as a wrong output.
#pragma once

#include "base/io_map.hpp"
#include "record/events.hpp"
#include "st/program.hpp"

namespace vplc::verify {

/// Call before the program runs. No pulse waits on an input that the scan forces, or takes from the
/// substitute of a `wired` coupler.
void empty_overridden_queues(const st::Program& program, const IoMap& io, const CouplerSet& wired,
                             const record::Scanned& scan, ByteSpan image);

}  // namespace vplc::verify
