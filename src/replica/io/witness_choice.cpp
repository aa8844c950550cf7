#include "replica/io/witness_choice.hpp"

#include "base/bits.hpp"

namespace vplc::replica {
namespace {

bool shares_rack(const Spec& spec, SeatIndex seat, std::uint64_t others) {
  bool shares = false;
  for (const SeatIndex other : Bits(others)) {
    shares = shares || spec.seats[other].rack == spec.seats[seat].rack;
  }
  return shares;
}

/// A controller with no I/O has a copy in each of three racks only if its description asks for two
/// standbys. Those are to ride through a death during a stall, which takes every voter. One with
/// stock devices has two by default, and must outlive the loss of any rack.
bool would_spoil_second_standby(const Spec& spec, std::uint64_t witnesses) {
  const std::uint64_t seats = bit(spec.seats.size()) - 1;
  std::uint64_t usual = 0;
  for (const SeatIndex seat : Bits(seats)) usual |= spec.seats[seat].usual ? bit(seat) : 0;
  bool has_free_rack = false;
  for (const SeatIndex seat : Bits(seats)) {
    if (spec.seats[seat].lane.port != 0 && !shares_rack(spec, seat, usual)) has_free_rack = true;
  }
  return spec.io.couplers.empty() && std::popcount(usual) == 3 && !has_free_rack &&
         (witnesses & usual) != 0;
}

}  // namespace

std::uint64_t choose_witnesses(const Spec& spec, const Members& members, SeatIndex lone,
                               std::uint64_t answering, std::uint64_t copies) {
  // With three seats, every move needs them all.
  const bool has_own_seat = members.count() > 3 && !has_bit(copies, lone);
  if (std::popcount(answering) < 3 || (has_own_seat && !shares_rack(spec, lone, copies))) {
    return bit(lone);
  }
  std::uint64_t three = 0;
  bool in_three_racks = true;
  // The choice does not depend on where the copies are, so it lasts through a move.
  const auto drawbacks = [&](SeatIndex seat) {
    return std::pair(shares_rack(spec, seat, three), spec.seats[seat].usual);
  };
  while (std::popcount(three) < 3) {
    SeatIndex best = *Bits(answering & ~three);
    for (const SeatIndex seat : Bits(answering & ~three)) {
      if (drawbacks(seat) < drawbacks(best)) best = seat;
    }
    in_three_racks = in_three_racks && !shares_rack(spec, best, three);
    three |= bit(best);
  }
  // In two racks, three outlive no more than one does.
  const bool one_is_better = !in_three_racks || would_spoil_second_standby(spec, three);
  return has_own_seat && one_is_better ? bit(lone) : three;
}

}  // namespace vplc::replica
