// Initial values that come from outside a program's text.
#pragma once

#include "st/program.hpp"

namespace vplc::st {

struct GivenValue {
  Tag tag;
  Bytes value;
};

/// The initial image of a program from `compile`, before `values` are put over it. Its other
/// initial values and its FB_init calls have read `values`. Throws InputError if that faults, or
/// if they read a variable that they have worked out anew over its given value.
Bytes set_up_with(const Program& program, std::span<const GivenValue> values);

}  // namespace vplc::st
