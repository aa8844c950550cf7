#include "replica/state/members.hpp"

#include "base/random.hpp"

namespace vplc::replica {

void Members::arrange(const Spec& spec, const wire::Membership& known) {
  const std::vector<SeatPlace>& places = spec.seats;
  const std::uint32_t version = version_ + 1;
  *this = {};
  version_ = version;
  are_known_ = known && known.founding == founding_of(spec);
  change_live_ = are_known_ || spec.past.seats_change;
  std::uint64_t closed = 0;
  for (std::size_t seat = 0; seat < places.size(); ++seat) {
    const SeatPlace& place = places[seat];
    if (place.closed) closed |= bit(seat);
    if (place.lane.port == 0) continue;
    laid_out_ |= bit(seat);
    if (!place.closed) wanted_ |= bit(seat);
    layout_ = Random(std::uint64_t{place.host} << 32 | (layout_ + 2 * seat + place.closed)).next();
  }
  if (are_known_) {
    list_ = known.members;
    number_members(places);
    have_outgrown_layout_ = (all() >> places.size()) != 0;
  } else {
    for (std::size_t seat = 0; seat < places.size(); ++seat) {
      if (!places[seat].counted) continue;
      list_.hosts[seat] = places[seat].host;
      numbers_[seat] = seat;
      list_.seats = seats_ |= bit(seat);
      if (places[seat].lane.port != 0) hosted_ = present_ |= bit(seat);
    }
  }
  const std::uint64_t staying = present_ & seats_ & (former_ != 0 ? former_ : seats_);
  open_ = change_live_ ? staying & ~parting(spec) : seats_ & ~closed;
}

void Members::number_members(const std::vector<SeatPlace>& places) {
  std::uint64_t absent = 0;
  std::uint64_t vacant = bit(kMaxSeats) - 1;
  for (std::size_t seat = 0; seat < places.size(); ++seat) {
    if (places[seat].lane.port != 0) vacant &= ~bit(seat);
  }
  for (const std::size_t place : Bits(std::uint64_t{list_.listed()})) {
    const auto found = std::ranges::find(places, list_.hosts[place], &SeatPlace::host);
    if (found == places.end() || list_.hosts[place] == 0) {
      absent |= bit(place);
    } else {
      numbers_[place] = found - places.begin();
      present_ |= bit(numbers_[place]);
    }
  }
  std::uint64_t taken = present_;
  for (const std::size_t place : Bits(absent)) {
    numbers_[place] = std::countr_zero((vacant & ~taken) != 0 ? vacant & ~taken : ~taken);
    taken |= bit(numbers_[place]);
  }
  for (const std::size_t place : Bits(std::uint64_t{list_.listed()})) {
    const std::uint64_t seat = bit(numbers_[place]);
    if (has_bit(list_.seats, place)) seats_ |= seat;
    if (has_bit(list_.former, place)) former_ |= seat;
    if (list_.hosts[place] != 0) hosted_ |= seat;
  }
}

/// A seat stays until another has come for it, unless there is no room for both.
std::uint64_t Members::parting(const Spec& spec) const {
  const int members = std::popcount(present_);
  const bool is_full = members >= std::ssize(list_.hosts) ||
                       (spec.io.is_direct() && members >= kMostSeatsWithDevices);
  if (former_ != 0 || (members <= std::popcount(wanted_) && !is_full)) return 0;
  SeatIndex worst = wire::kNoSeat;
  for (const SeatIndex seat : Bits(std::uint64_t{present_} & ~std::uint64_t{wanted_})) {
    if (worst == wire::kNoSeat || spec.seats[seat].rank > spec.seats[worst].rank) worst = seat;
  }
  return worst != wire::kNoSeat ? bit(worst) : 0;
}

}  // namespace vplc::replica
