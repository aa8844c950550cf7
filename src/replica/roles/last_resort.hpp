#pragma once

#include "replica/context.hpp"

namespace vplc::replica {

/// Whether that seat is to go, but may be the standby while those that stay are silent. Until its
/// step begins it is a member like any other, so this bears on no promise.
inline bool is_last_resort(const Context& context, SeatIndex seat) {
  const Members& members = context.members;
  if (!context.is_closed(seat) || !context.is_member(seat) || !members.change_live() ||
      members.list().is_joint() || context.spec.seats[seat].witness)
    return false;
  int keepers = 0;
  for (const SeatIndex each : Bits(members.open()))
    keepers += context.spec.seats[each].witness ? 0 : 1;
  return keepers > 1;
}

}  // namespace vplc::replica
