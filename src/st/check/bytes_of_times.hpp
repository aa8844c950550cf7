// A TIME, DATE, TOD or DT has eight bytes of nanoseconds here, and four bytes of milliseconds or
// seconds in TwinCAT and CODESYS. So their MEMCPY and its like see other bytes.
#pragma once

#include "st/check/module.hpp"

namespace vplc::st {

/// For a call of one of those between a variable that holds such a time and one that does not.
/// Refuses it if it runs past the end of the second, and otherwise warns.
void check_bytes_of_times(const Expression& call, Diagnostics& diagnostics);

}  // namespace vplc::st
