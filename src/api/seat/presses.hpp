// Which values of a write are presses, and not lasting: see st/presses.hpp.
#pragma once

#include "api/seat/visit.hpp"

namespace vplc::api {

/// The request has the write's patches. Those that press a button are made to leave it as it is to
/// stay. Throws InputError.
void find_presses(const SeatVisit& visit, replica::Request& request);

}  // namespace vplc::api
