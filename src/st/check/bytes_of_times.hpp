// A TIME, DATE, TOD or DT has eight bytes of nanoseconds here, and four bytes of milliseconds or
// seconds in TwinCAT and CODESYS. So their MEMCPY and its like see other bytes.
#pragma once

#include "st/check/module.hpp"

namespace vplc::st {

/// The library's function that makes a copy with the bytes of those tools.
inline constexpr const char* kCopyOfTimes = "MEMCPY__TIMES";

struct CopyOfTimes {
  /// Its parameters of these names.
  std::string steps;
  bool is_to_other = false;
};

/// For a call of one of those between a variable that holds such a time and one that does not. If
/// its length or the size of the second shows that it can only mean those tools' bytes, gives the
/// copy to make instead. If it `converts_all`, so it does for any copy of the whole variable.
/// Otherwise it refuses a call that runs past the end of the second, and warns of any other.
std::optional<CopyOfTimes> check_bytes_of_times(const Expression& call, bool converts_all,
                                                Diagnostics& diagnostics);

/// Whether the checked program has such copies with SIZEOF left, and no other way to the bytes of a
/// time. All those may then be converted, since nothing can read back what they wrote in another
/// form.
bool only_copies_see_times(const Module& module);

}  // namespace vplc::st
