#include "replica/roles/receipts.hpp"

#include "replica/start/evidence.hpp"

namespace vplc::replica {
namespace {

constexpr Duration kRoutineEvery = 1s;
/// So that they add little to the traffic of a slow controller, yet no spare's disk seems stale.
constexpr Cycle kScansBetween = 20;
constexpr Duration kLongestBetween = 2s;
/// Of those that no write waits for, since each costs a spare seat's disk a sync.
constexpr Duration kLeastBetweenUrgent = 250ms;
/// A seat that is up answers at once, whatever its disk does.
constexpr Duration kPatienceWithSilence = 50ms;
constexpr Duration kAskAgainAfter = 10ms;
/// In a power cut, one server outlives the others by less than this.
constexpr Duration kLongestHoldUp = 500ms;

}  // namespace

Receipts::Receipts(Copy& copy, const Group& group) : copy_(copy), group_(group) {
  // Most often this primary has just replaced such a seat, which is dead.
  for (const SeatIndex seat : Bits(copy.context.other_seats() & ~group.seats())) {
    if (copy.planner.late_lately(seat)) excused_ |= bit(seat);
  }
}

void Receipts::send(wire::DiskReceipt receipt, std::uint64_t seats, bool urgent, bool asks) {
  Context& context = copy_.context;
  const wire::Saved saved{{.birth = copy_.ledger().birth, .pedigree = copy_.ledger().pedigree},
                          receipt,
                          urgent,
                          static_cast<std::uint8_t>(asks ? bit(context.spec.seat) : 0)};
  for (const SeatIndex seat : Bits(seats))
    seat == context.spec.seat ? copy_.storage.keep_receipt(saved) : context.to_seat(seat, saved);
}

void Receipts::issue() {
  const Cycle cycle = copy_.held.cycle;
  const Duration period = copy_.context.timing.period;
  if (std::exchange(period_, period) != period) routine_from_ = std::min(routine_from_, cycle);
  // A takeover has no time for one.
  const bool is_routine = cycle >= routine_from_ && routine_from_ != 0;
  if (cycle >= routine_from_) {
    const Cycle step = std::max<Cycle>(
        std::clamp<Duration>(kScansBetween * period, kRoutineEvery, kLongestBetween) / period, 1);
    // Controllers that began together must not all send in one period.
    routine_from_ = cycle + step + (is_routine ? 0 : copy_.context.spec.id % step);
  }
  const std::uint64_t failing = copy_.planner.failing_disks();
  if (group_.size() > 0 && (failing == 0 || std::popcount(group_.seats() & ~failing) >= 2)) {
    alone_since_ = kNever;
  } else {
    mark(group_.seats() & ~failing, is_routine);
  }
  if (is_routine) send_routine();
}

void Receipts::send_routine() {
  const wire::DiskReceipt receipt = group_.saved(kRoutineEvery);
  if (std::popcount(receipt.seats) < 2) return;
  send(receipt, copy_.context.all_seats() & ~excused_, false, false);
  send(receipt, excused_, true, true);
}

void Receipts::mark(std::uint64_t disks, bool is_routine) {
  const Context& context = copy_.context;
  if (disks == 0 || context.other_seats() == 0) return;
  if (alone_since_ == kNever) {
    alone_since_ = context.now();
    alone_from_ = copy_.held.cycle;
    has_marked_ = false;
  }
  if (has_marked_ ? !is_routine : context.now() < alone_since_ + kLongestHoldUp) return;
  const SeatIndex seat = *Bits(disks);
  const Cycle cycle =
      seat == context.spec.seat ? copy_.saved_cycle() : group_.find(seat)->saved_cycle();
  // A disk that has left may have an earlier one.
  if (cycle <= alone_from_) return;
  // A witness may be one of a majority that starts without this disk, and has no state to show it.
  std::uint64_t told = disks;
  for (const SeatIndex each : Bits(hosted_seats(context)))
    told |= context.spec.seats[each].witness ? bit(each) : 0;
  send({cycle, static_cast<std::uint8_t>(disks)}, told, !has_marked_, false);
  has_marked_ = true;
}

Cycle Receipts::known() const {
  const bool has_third_host = std::popcount(hosted_seats(copy_.context)) > 2;
  return has_third_host ? known_ : std::numeric_limits<Cycle>::max();
}

Cycle Receipts::outlasts_a_host() const {
  const bool may_spare_one = copy_.ledger().level >= Level::k0_8 &&
                             std::popcount(hosted_seats(copy_.context)) >= kFewestSeatsToSpareOne;
  return may_spare_one ? known_ : std::numeric_limits<Cycle>::max();
}

Cycle Receipts::settle(wire::DiskReceipt saved, Cycle written) {
  const int disks = std::popcount(saved.seats);
  if (disks < 2) return saved.cycle;
  if (disks > 2) known_ = std::max(known_, saved.cycle);
  if (written > asked_.cycle && awaited_ == 0) ask(saved, disks == 2);
  return std::min(saved.cycle, std::max(settled_, known_));
}

void Receipts::ask(wire::DiskReceipt saved, bool needs_third) {
  const Instant now = copy_.context.now();
  if (!needs_third && now < asked_at_ + kLeastBetweenUrgent) return;
  const std::uint64_t others = hosted_seats(copy_.context) & ~std::uint64_t{saved.seats};
  send(saved, others, true, needs_third);
  asked_ = saved;
  asked_at_ = now;
  heard_ = 0;
  // A standby's disk has had its time already.
  awaited_ = needs_third ? others & ~excused_ & ~group_.seats() : 0;
  if (awaited_ == 0) settled_ = saved.cycle;
  ask_again_at_ = awaited_ != 0 ? now + kAskAgainAfter : kNever;
}

void Receipts::on_kept(const wire::Kept& kept) {
  heard_ |= bit(kept.seat);
  if (kept.receipt.cycle >= excused_in_) excused_ &= ~bit(kept.seat);
  if (std::popcount(kept.receipt.seats | bit(kept.seat)) < 3) return;
  known_ = std::max(known_, kept.receipt.cycle);
  if (known_ < asked_.cycle) return;
  awaited_ = 0;
  ask_again_at_ = kNever;
}

bool Receipts::follow_up(Instant now) {
  const Duration patience =
      (heard_ & awaited_) != 0 ? kPatienceWithDisk : kPatienceWithSilence + copy_.context.lag();
  if (now < asked_at_ + patience) {
    send(asked_, awaited_, true, true);
    ask_again_at_ = now + std::max(kAskAgainAfter, (now - asked_at_) / 4);
    return false;
  }
  excused_ |= std::exchange(awaited_, 0);
  settled_ = excused_in_ = asked_.cycle;
  ask_again_at_ = kNever;
  return true;
}

}  // namespace vplc::replica
