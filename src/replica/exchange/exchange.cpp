#include "replica/exchange/exchange.hpp"

#include "replica/calls/force_table.hpp"
#include "replica/roles/time_of_day.hpp"

namespace vplc::replica {
namespace {

bool awaits_only_links(const Ledger& ledger) {
  return ledger.awaits_inputs() && ledger.stopped == kStoppedForLinks;
}

}  // namespace

bool Exchange::is_needed(const Context& context) {
  const auto has_links = [](const Edition& edition) { return edition.program->links() != nullptr; };
  return context.spec.io.segments.empty() || std::ranges::any_of(context.editions.all(), has_links);
}

bool Exchange::on(const wire::Want& want, const Copy* copy, bool is_primary, Instant arrived) {
  if (want.relay != wire::kNoSeat && want.relay >= context_.spec.seats.size()) return false;
  if (!is_primary) relay(want, copy);
  if (!is_primary && want.relay != wire::kNoSeat) return true;
  std::erase_if(deliveries_, [&](const Delivery& each) { return !each.is_wanted(arrived); });
  const auto is_for_it = [&](const Delivery& each) { return each.receiver() == want.receiver; };
  auto delivery = deliveries_.end();
  for (auto each = deliveries_.begin(); each != deliveries_.end(); ++each) {
    if (!is_for_it(*each)) continue;
    if (each->outranks(want)) return true;
    if (each->serves(want)) delivery = each;
  }
  if (delivery == deliveries_.end()) {
    if (want.list.empty()) return true;
    std::optional<Delivery> fresh = Delivery::of(want, context_);
    if (!fresh) return false;
    // A receiver that prepares a change has two lists. The older one lapses with its lease.
    if (std::ranges::count_if(deliveries_, is_for_it) > 1)
      deliveries_.erase(std::ranges::find_if(deliveries_, is_for_it));
    delivery = deliveries_.insert(deliveries_.end(), std::move(*fresh));
  }
  delivery->on_want(want, arrived);
  if (is_primary && released_ && copy->held == newest_.scan) {
    offer(*delivery, *copy, context_.now());
  }
  return true;
}

void Exchange::relay(wire::Want want, const Copy* copy) {
  const bool is_for_primary = want.urgency == wire::Urgency::unanswered || want.list.empty();
  if (!is_for_primary || want.relay != wire::kNoSeat) return;
  want.relay = context_.spec.seat;
  for (const SeatIndex seat : Bits(context_.other_seats() & context_.laid_out_seats())) {
    // A seat with no part in the run can only guess.
    const bool may_own = copy != nullptr && copy->has_base() ? seat == wire::seat_of(copy->epoch)
                                                             : context_.spec.seats[seat].usual;
    if (may_own) context_.to_seat(seat, want);
  }
}

bool Exchange::on(const wire::Values& values, const Copy* copy, bool is_primary, Instant arrived) {
  if (values.onward == wire::Onward{}) {
    return !is_primary || inflow_.on_values(values, copy->epoch, arrived);
  }
  wire::Values passed = values;
  passed.onward = {};
  passed.senders_seat = context_.spec.seat;
  passed.relayed = true;
  context_.services.outbox.post(context_.channel_to(values.onward.lane), values.onward.receiver,
                                passed);
  return true;
}

bool Exchange::on(const wire::Whereabouts& theirs, const Copy* /*copy*/, bool is_primary,
                  Instant /*arrived*/) {
  if (theirs.is_answer) {
    if (is_primary) inflow_.on_whereabouts(theirs);
  } else if (context_.spec.senders.contains(theirs.sender)) {
    wire::Whereabouts own = whereabouts_of(context_, theirs.sender);
    own.is_answer = true;
    if (own.lanes != theirs.lanes) context_.to_seat(theirs.seat, own);
  }
  return true;
}

void Exchange::take(Image& image, ScanInput& input) {
  newest_ = {.scan = input.scan, .began = input.began};
  released_ = false;
  inflow_.take(image, input);
  rehearsed_.clear();
  if (inflow_.halt() < wire::Origin::kRehearsed) faulted_for_ = {};
}

st::Fault Exchange::rehearse(const Image& image) {
  const Ledger& ledger = image.ledger();
  if (!awaits_only_links(ledger) || inflow_.halt() < wire::Origin::kRehearsed) return {};
  const ByteView variables = image.state().subspan(kLedgerBytes);
  rehearsed_.assign(variables.begin(), variables.end());
  if (context_.edition_of(ledger).reads_calendar) put_time_of_day(context_, rehearsed_);
  // The program marks the lines that it writes.
  rehearsed_.resize(variables.size() + variables.size() / st::kLineBytes + 1);
  const st::Fault fault = context_.program_of(ledger).scan(
      rehearsed_.data(), ledger.time + context_.timing.period, &rehearsed_[variables.size()]);
  apply_forces(force_bytes(ledger), rehearsed_, [](Region) {});
  // An endless loop would hold up the whole lane at each try.
  if (!fault || fault.kind == st::FaultKind::step_budget) return fault;
  faulted_for_ += context_.timing.period;
  if (faulted_for_ > inflow_.time_for_rehearsals()) return fault;
  inflow_.void_rehearsal();
  return {};
}

void Exchange::offer(Delivery& delivery, const Copy& copy, Instant now) const {
  delivery.offer(copy.image, rehearsed_, unbroken(copy), newest_, now);
}

void Exchange::release(const Copy& copy) {
  // When a scan that it inherited began, it cannot know. The next is about to follow.
  if (copy.held != newest_.scan || std::exchange(released_, true)) return;
  if (context_.spec.io.segments.empty()) {
    context_.note(Milestone::secured, copy.held.epoch, copy.held.cycle);
  }
  const Ledger& ledger = copy.ledger();
  newest_.run_began = ledger.run_began;
  // A receiver may take up a shorter period of this sender before the sender has heard of it.
  newest_.period_us = std::chrono::ceil<std::chrono::microseconds>(context_.pace()).count();
  newest_.halt = awaits_only_links(ledger) ? inflow_.halt() : ledger.halted() ? 1 : 0;
  if (deliveries_.empty()) return;
  const Instant now = context_.now();
  for (Delivery& delivery : deliveries_) {
    if (delivery.is_wanted(now)) offer(delivery, copy, now);
  }
}

void Exchange::poll(const Copy& copy, Instant now) {
  inflow_.poll(copy.image, copy.epoch, now);
  for (Delivery& delivery : deliveries_) delivery.poll(now);
}

Instant Exchange::deadline(const Copy& copy) const {
  Instant first = inflow_.deadline(copy.epoch);
  for (const Delivery& delivery : deliveries_) first = std::min(first, delivery.deadline());
  return first;
}

}  // namespace vplc::replica
