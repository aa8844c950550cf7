#pragma once

#include "st/types/value.hpp"

namespace vplc::st {

/// As `format_value`, but a restore takes the same bytes back from it. A string has what follows
/// its closing zero too, and a date or time of day that no literal names is a LINT of nanoseconds.
std::string format_saved(const Type& type, ByteView bytes);

}  // namespace vplc::st
