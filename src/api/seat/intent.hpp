// The one place where a write is sorted into stops, starts and plain values, by whichever protocol
// it has come.
#pragma once

#include "api/seat/visit.hpp"

namespace vplc::api {

/// Gives a write that has its patches its `intent` and its `presses`, and adds the patches that
/// leave each button at rest. Throws InputError.
void find_intent(const SeatVisit& visit, replica::Request& request);

/// Whether the patches give a tag that has a stop value another value. Buttons do not count.
bool gives_a_start(const SeatVisit& visit, ByteView patches);

/// The refusal, if this host lacks the plant's newest revision, and by that one the write may be a
/// press, or be none. It is for a write that has its intent.
std::optional<client::Reply> refusal_if_behind(const SeatVisit& visit,
                                               const replica::Request& request,
                                               const std::vector<client::Assignment>& assignments);

}  // namespace vplc::api
