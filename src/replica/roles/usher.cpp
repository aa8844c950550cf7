#include "replica/roles/usher.hpp"

namespace vplc::replica {
namespace {

constexpr Duration kShortestInterval = 10ms;
constexpr Duration kLongestInterval = 1s;
/// A seat that is up answers at once, whatever its disk does.
constexpr Duration kRoundTime = 50ms;
/// A step that has not ended by then is taken back, since no other can begin meanwhile.
constexpr Duration kPatienceWithStep = 3s;

wire::Members made_plain(wire::Members members) {
  for (const std::size_t place :
       Bits(std::uint64_t{members.former} & ~std::uint64_t{members.seats}))
    members.hosts[place] = 0;
  members.former = 0;
  return members;
}

/// It has the same majorities, so it may follow at any time.
wire::Members reversed(wire::Members members) {
  std::swap(members.seats, members.former);
  return members;
}

}  // namespace

void Usher::on_secure() {
  const Members& members = copy_.context.members;
  const wire::Members held = copy_.ledger().members();
  // An earlier run may have left a step behind that it never finished. This one's outranks it.
  const wire::Membership known = copy_.context.membership();
  const bool is_inherited = known.since.epoch != copy_.epoch;
  const bool is_deposed = known.birth == copy_.ledger().birth && known.since.epoch > copy_.epoch;
  if (held.seats != 0 && members.change_live() && copy_.ledger().final == 0 && !is_deposed &&
      (held != known.members || (held.is_joint() && is_inherited)))
    publish(held);
  if (seen_version_ != members.version()) begin_afresh(copy_.context.now());
}

void Usher::publish(const wire::Members& members) {
  const wire::Membership last = copy_.context.membership();
  const Cycle floor = last.birth == copy_.ledger().birth ? last.floor : 0;
  copy_.storage.take_up({.founding = founding_of(copy_.context.spec),
                         .birth = copy_.ledger().birth,
                         .since = {copy_.epoch, copy_.held.cycle},
                         .floor = std::max(floor, group_.saved(kLongestInterval).cycle),
                         .members = members});
}

bool Usher::has_work() const {
  const Context& context = copy_.context;
  return context.members.list().is_joint() ||
         (context.spec.past.seats_change && !context.members.are_as_wanted());
}

void Usher::begin_afresh(Instant now) {
  const Context& context = copy_.context;
  seen_version_ = context.members.version();
  is_busy_ = has_work() || context.membership().since.epoch == copy_.epoch;
  open_ = last_ = {};
  ticket_ = 0;
  interval_ = {};
  changed_at_ = now;
  ask_at_ = is_busy_ ? now : kNever;
  conclude_at_ = kNever;
}

void Usher::poll(Instant drained) {
  if (drained >= conclude_at_) conclude_round();
  if (drained < ask_at_) return;
  Context& context = copy_.context;
  ask_at_ = kNever;
  asked_at_ = context.now();
  conclude_at_ = asked_at_ + kRoundTime + slowest_answer_ + context.lag();
  ticket_ = context.services.draw();
  const Storage& storage = copy_.storage;
  const std::uint64_t own = bit(context.spec.seat);
  open_ = {.heard = own, .stored = storage.is_current() && storage.start_confirmed() ? own : 0};
  const wire::Survey survey{.seat = context.spec.seat,
                            .ticket = ticket_,
                            .edition = {copy_.ledger().edition},
                            .descent = {.birth = storage.birth(), .pedigree = storage.pedigree()}};
  for (const SeatIndex seat : Bits(context.laid_out_seats() & ~own)) context.to_seat(seat, survey);
}

void Usher::on_report(const wire::Report& report) {
  const Context& context = copy_.context;
  // It has missed what an earlier primary made known.
  if (!is_busy_ && context.membership().follows(report.seating.membership)) {
    is_busy_ = true;
    ask_at_ = context.now() + kLongestInterval / 10;
  }
  if (ticket_ == 0 || report.ticket != ticket_) return;
  if (conclude_at_ == kNever) {
    // The round trip is long, so the next round waits for it.
    slowest_answer_ = std::clamp(context.now() - asked_at_, slowest_answer_, kLongestInterval);
    return;
  }
  const std::uint64_t seat = bit(report.seat);
  const bool is_sound = copy_.storage.is_kin(report.disk) && report.disk.current;
  open_.heard |= seat;
  if (report.seating.layout != context.members.layout()) open_.with_other_layout |= seat;
  if (is_sound && report.start_saved && report.seating.membership == context.membership())
    open_.stored |= seat;
  if (is_sound && report.disk.memory == wire::Memory::whole && report.start_saved && report.fit &&
      !report.disk_fails && report.program == context.fingerprint &&
      report.stored.epoch <= copy_.epoch)
    open_.ready |= seat;
  const std::uint64_t asked = context.members.present() | context.members.wanted();
  if ((asked & ~open_.heard) == 0) conclude_round();
}

void Usher::conclude_round() {
  const Context& context = copy_.context;
  last_ = open_;
  conclude_at_ = kNever;
  is_busy_ = has_work() || (context.members.present() & ~last_.stored) != 0;
  interval_ = std::clamp(interval_ * 3 / 2, kShortestInterval, kLongestInterval);
  ask_at_ = is_busy_ ? context.now() + interval_ : kNever;
}

bool Usher::is_stored() const {
  return copy_.context.members.can_remember(last_.stored) && (group_.seats() & ~last_.stored) == 0;
}

bool Usher::is_settled() const {
  const Members& members = copy_.context.members;
  const wire::Members held = copy_.ledger().members();
  if (seen_version_ != members.version() || members.list().is_joint() ||
      members.all() != members.present() || (held.seats != 0 && held != members.list()))
    return false;
  return !is_busy_ || !members.are_known() || members.meet_every_majority(last_.stored);
}

std::uint64_t Usher::engaged() const {
  std::uint64_t seats = bit(copy_.context.spec.seat) | copy_.rivals.seats() |
                        witnesses_among(copy_.roster().members() | copy_.agreed.members());
  for (const Feed& feed : group_.feeds()) seats |= bit(feed.peer().seat);
  return seats;
}

std::optional<wire::Members> Usher::next_members(bool has_unsaved_writes, Instant now) {
  const Context& context = copy_.context;
  if (seen_version_ != context.members.version()) on_secure();
  if (last_.heard == 0 || copy_.ledger().level < Level::k0_8 ||
      is_stopping(context.services.presence))
    return std::nullopt;
  if (context.members.list().is_joint()) return end_step(has_unsaved_writes, now);
  // Or a successor might not reach a newcomer, or take the step back.
  const bool all_agree = (last_.with_other_layout & context.members.present()) == 0 &&
                         (group_.seats() & ~last_.heard) == 0;
  return context.spec.past.seats_change && all_agree ? begin_step(has_unsaved_writes)
                                                     : std::nullopt;
}

std::optional<wire::Members> Usher::begin_step(bool has_unsaved_writes) const {
  const Context& context = copy_.context;
  const Members& members = context.members;
  const auto can_end = [&](std::uint64_t next) {
    const std::uint64_t able = last_.heard & (members.present() | last_.ready);
    return Members::is_half_of(able, members.all()) && Members::is_majority_of(able, next);
  };
  wire::Members next = members.list();
  next.former = next.seats;
  const std::uint64_t absent = members.all() & ~members.present();
  const std::uint64_t unneeded = members.present() & ~members.wanted() & ~engaged();
  for (const std::uint64_t going : {absent, unneeded & ~last_.heard, unneeded & ~members.open()}) {
    for (const std::size_t place : Bits(std::uint64_t{next.former})) {
      const std::uint64_t seat = bit(members.number_of(place));
      if ((going & seat) == 0 || has_unsaved_writes || !can_end(members.all() & ~seat)) continue;
      next.seats &= ~bit(place);
      return next;
    }
  }
  const int most = context.spec.io.is_direct() ? kMostSeatsWithDevices : kMaxSeats;
  // An absent member may still answer to a newcomer's number, and would share its epochs.
  if (absent != 0 || std::popcount(members.all()) >= most) return std::nullopt;
  SeatIndex best = wire::kNoSeat;
  for (const SeatIndex seat :
       Bits(members.wanted() & ~members.all() & last_.ready & ~last_.with_other_layout)) {
    if (best == wire::kNoSeat || context.spec.seats[seat].rank < context.spec.seats[best].rank)
      best = seat;
  }
  if (best == wire::kNoSeat || !can_end(members.all() | bit(best))) return std::nullopt;
  const std::size_t place = std::countr_one(next.seats);
  next.hosts[place] = context.spec.seats[best].host;
  next.seats |= bit(place);
  return next;
}

std::optional<wire::Members> Usher::end_step(bool has_unsaved_writes, Instant now) const {
  const Context& context = copy_.context;
  const Members& members = context.members;
  const wire::Members& joint = members.list();
  // One that an earlier run left behind enters the ledger first, and so gets this epoch.
  if (copy_.ledger().members() != joint) return joint;
  const bool is_overdue = now > changed_at_ + kPatienceWithStep + context.timing.abandonment;
  const auto waiting = is_overdue ? std::optional(reversed(joint)) : std::nullopt;
  if (!is_stored()) return waiting;
  for (const std::size_t place : Bits(std::uint64_t{joint.former} & ~std::uint64_t{joint.seats})) {
    const std::uint64_t seat = bit(members.number_of(place)) & members.present();
    // It is wanted again, or votes in place of a seat that has fallen silent.
    if ((seat & (members.wanted() | engaged()) & last_.heard) != 0) return reversed(joint);
    if ((seat & engaged()) != 0 || has_unsaved_writes) return waiting;
  }
  return made_plain(joint);
}

}  // namespace vplc::replica
