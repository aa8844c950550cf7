#include "replica/roles/follower.hpp"

#include "replica/devices/devices.hpp"
#include "replica/devices/output_times.hpp"

namespace vplc::replica {

using wire::Duty;
using wire::Progress;
using wire::Standing;

namespace {

Duration handicap_of(const Context& context) {
  return context.devices != nullptr ? context.devices->paths.handicap() : Duration();
}

}  // namespace

Follower::Follower(Copy& copy, Turn turn) : copy_(copy), heard_at_(copy.context.now()) {
  const Timing& timing = copy.context.timing;
  // The frames of a run's last scan are still repeated, since no later scan makes up for one.
  if (turn != Turn::give_up || copy.ledger().final == 0) copy.releaser.begin(copy.held);
  copy.ready_heir = 0;
  copy.fellow = wire::kNoSeat;
  copy.lacks_first_voters = false;
  if (turn == Turn::yield) wait_until(heard_at_ + timing.suspicion);
  if (turn == Turn::give_way) wait_until(heard_at_ + timing.suspicion + timing.grace);
  if (turn == Turn::give_up) heard_at_ -= timing.abandonment;
  if (turn == Turn::offer) {
    offer_ = copy.highest = wire::epoch_above(copy.highest, copy.rivals.first().seat);
    wait_until(std::max(heard_at_, copy.due) + timing.suspicion);
    send_offer(heard_at_);
  }
}

void Follower::send_offer(Instant now) {
  const Rival standby = copy_.rivals.first();
  wire::Sync sync = copy_.announcement(standby, Standing::paired, now);
  sync.handover = offer_;
  copy_.context.to_seat(standby.seat, sync);
  offer_again_at_ = now + copy_.context.timing.record_retry;
}

bool Follower::is_standby() const {
  return paired() && detector_.waiting();
}

Turn Follower::on_sync(const wire::Sync& sync, Instant arrived) {
  if (sync.epoch < std::max(copy_.epoch, copy_.base) || sync.epoch <= copy_.left) return Turn::stay;
  if (sync.epoch > copy_.epoch) follow(sync);
  const bool same_history = adopted_ || copy_.held.epoch == sync.epoch;
  if (same_history && sync.scan.cycle < copy_.held.cycle) return Turn::stay;
  // The primary has missed an acknowledgement. If it is deaf, it will not get to its next scan.
  const bool held_before = copy_.held == sync.scan;
  const bool is_repeat = held_before && adopted_ && paired() && sync.fragments > 0;
  if (is_repeat && arrived > applied_at_) detector_.refuse_grace();
  if (!held_before) expect_next_scan(sync, arrived);

  const Standing standing = sync.life == copy_.life ? sync.standing : Standing::learner;
  // It is nobody's rival, and its roster may get voters that know nothing of the epochs since.
  if (standing == Standing::learner && !paired()) copy_.rebase(Epoch::none);
  // A lane that is behind can read the next record before it has sent the last one's frames.
  if (!held_before) hurry(arrived);
  const Progress progress = held_before ? Progress::holds : receive(sync);
  if (progress != Progress::holds) {
    if (sync.fragment + 1 >= sync.fragments) acknowledge(progress, sync.scan.cycle);
    return Turn::stay;
  }
  adopted_ = true;
  // Each word of a scan took some time to come, so the earliest is the truest.
  copy_.beat = std::min(held_before ? copy_.beat : kNever, arrived + sync.next_scan);
  if (standing == Standing::paired && !paired()) {
    copy_.rebase(sync.epoch);
    agree_on_roster();
  }
  if (standing == Standing::paired) take_place(sync);
  if (sync.duty != Duty::none && sync.duty != Duty::probe) second_ = sync.duty == Duty::reserve;
  if (!is_repeat || !detector_.waiting()) expect_next_scan(sync, arrived);
  return on_holding(sync, !held_before, arrived);
}

void Follower::adopt(const wire::Sync& sync) {
  adopted_ = true;
  if (receive(sync) != Progress::holds) return;
  copy_.due += copy_.context.timing.period;
  copy_.beat = copy_.context.now() + sync.next_scan;
  copy_.unacknowledged = copy_.held.cycle;
  copy_.context.note(Milestone::held, copy_.held.epoch, copy_.held.cycle);
}

/// Only while it holds the Sync's scan: a sibling that has gone may have released any before it.
void Follower::take_place(const wire::Sync& sync) {
  if (sync.place.version <= copy_.place.version) return;
  if (sync.place.sibling != wire::kNoSeat) copy_.fellow = sync.place.sibling;
  copy_.place = sync.place;
}

void Follower::agree_on_roster() {
  if (copy_.agreed != copy_.roster()) copy_.agreed = copy_.roster();
}

void Follower::follow(const wire::Sync& sync) {
  copy_.epoch = sync.epoch;
  copy_.learn_of(sync.epoch);
  copy_.rivals.set({wire::seat_of(sync.epoch), sync.primary_life});
  copy_.heirless = false;
  copy_.last_rival = {};
  copy_.fellow = wire::kNoSeat;
  copy_.releaser.begin(copy_.held);
  relay_.forget();
  announced_ = 0;
  adopted_ = probing_ = second_ = in_reserve_ = false;
  spared_until_ = Instant::min();
  offer_again_at_ = kNever;
}

void Follower::expect_next_scan(const wire::Sync& sync, Instant arrived) {
  if (sync.scan.cycle < announced_) return;
  const Timing& timing = copy_.context.timing;
  heard_at_ = arrived;
  if (std::exchange(announced_, sync.scan.cycle) < sync.scan.cycle) {
    announced_at_ = arrived;
    announced_fragments_ = sync.fragments;
    overdue_at_ = kNever;
  }
  copy_.due = arrived + std::clamp(sync.next_scan, -timing.period, timing.period * 2);
  copy_.usual_wait = {};
  const Duration allowance = std::clamp(sync.scan_allowance, Duration(), timing.period);
  // Without a record it may include a postponement, which says nothing about later scans.
  if (sync.fragments > 0) copy_.scan_allowance = allowance;
  // A primary that has a scan overdue, and only repeats itself, cannot hear this copy.
  if (sync.scan != copy_.held || !paired()) overdue_at_ = kNever;
  // It cannot scan before this copy has answered, however long the Sync has waited here.
  const Instant now = copy_.context.now();
  if (copy_.due + allowance < now) overdue_at_ = std::min(overdue_at_, now);
  const Instant expected = copy_.due + allowance;
  Instant late_at =
      (overdue_at_ != kNever ? std::max(overdue_at_, expected) : expected) + timing.suspicion;
  Instant grace_ends = late_at + copy_.grace();
  // If the primary dies in the middle of a record, its scan has to be computed here.
  const bool second = second_ && copy_.has_sibling();
  if (paired() && !second && sync.scan.cycle == copy_.held.cycle + 1 && sync.fragments > 1) {
    const Duration sending = sending_time(sync.fragments);
    copy_.due -= timing.period;
    // The scan may have waited for its inputs, by up to the lead.
    const Instant usual = copy_.due + copy_.scan_allowance;
    const Instant began = std::clamp(announced_at_, usual, usual + timing.lead);
    grace_ends = began + timing.suspicion + timing.grace;
    late_at = began + timing.suspicion + std::min(sending, timing.bulk_allowance);
    const Instant patience_ends = began + timing.longest_record - copy_.scan_allowance;
    late_at = std::max(late_at, std::min(arrived + timing.suspicion, patience_ends));
  }
  // A takeover must leave time for the scan.
  Instant utmost = copy_.due + timing.lead + timing.utmost - copy_.scan_allowance;
  // Nobody may send the held scan's frames until the primary has heard from both standbys.
  if (paired() && copy_.agreed != copy_.roster() && sync.duty == Duty::none) {
    const Duration both_records = 2 * sending_time(announced_fragments_);
    utmost = grace_ends = late_at = announced_at_ + timing.suspicion + timing.grace +
                                    timing.claim_retry +
                                    std::min(both_records, timing.longest_record - timing.lead);
  }
  const Duration turn = (second ? timing.stagger : Duration()) + handicap_of(copy_.context);
  late_at = std::max(late_at + copy_.claim_lag() + turn, spared_until_);
  detector_.expect(timing, {late_at, grace_ends + turn, utmost + turn, turn});
  told_at_ = kNever;
  if (copy_.context.devices != nullptr)
    await_outputs(sync, {late_at, grace_ends + turn, utmost + turn, turn});
  doubted_ = doubted_ && detector_.late_at() - timing.doubt <= arrived;
}

void Follower::await_outputs(const wire::Sync& sync, const schedule::Detector::Terms& for_record) {
  const Context& context = copy_.context;
  const bool is_first = sync.duty == Duty::release || sync.duty == Duty::watch;
  if (!is_first || sync.fragments == 0 || sync.scan != copy_.held || !paired() ||
      !context.devices->tells_of_outputs(copy_.ledger()))
    return;
  const Instant late_at =
      std::max(outputs_missed(context.timing, copy_.due) + copy_.claim_lag() + for_record.turn,
               spared_until_);
  if (late_at >= for_record.late_at) return;
  told_at_ = outputs_told(context.timing, copy_.due);
  for_record_ = for_record;
  detector_.expect(context.timing, {late_at, Instant::min(), for_record.utmost, for_record.turn});
}

void Follower::await_record() {
  told_at_ = kNever;
  detector_.expect(copy_.context.timing, for_record_);
  doubted_ = false;
}

void Follower::on_served(SeatIndex seat, Cycle cycle) {
  if (told_at_ != kNever && seat == wire::seat_of(copy_.epoch) && cycle == copy_.held.cycle &&
      detector_.waiting())
    await_record();
}

Duration Follower::sending_time(std::size_t fragments) const {
  return copy_.context.services.record_pacer.time_for(fragments * wire::kFragmentBytes);
}

void Follower::wait_until(Instant time) {
  told_at_ = kNever;
  detector_.expect(copy_.context.timing, {time + handicap_of(copy_.context)});
  doubted_ = false;
}

Progress Follower::receive(const wire::Sync& sync) {
  const bool whole = !sync.from;
  // A deposed primary's last scan was never released if the new primary went on without it.
  const bool undo = !whole && !adopted_ && sync.from == copy_.fallback;
  if (sync.fragments == 0 || !(whole || undo || sync.from == copy_.held)) return Progress::behind;
  const std::optional<ByteView> delta = reassembly_.add(sync, copy_.bulk_buffer);
  if (!delta) return Progress::partial;

  // The primary went on, so every standby has the roster of the scan before.
  agree_on_roster();
  if (undo) {
    copy_.image.undo_captured();
    copy_.lineage.drop_last();
  }
  if (!copy_.image.apply(*delta, sync.scan.cycle, sync.checksum, whole)) {
    copy_.discard();
    adopted_ = false;
    return Progress::behind;
  }
  relay_.forget();
  if (copy_.has_sibling() && !second_) relay_.keep(sync, *delta);
  // One primary's scans all descend from each other.
  if (whole && sync.scan.epoch != copy_.held.epoch) copy_.lineage = {};
  copy_.fallback = {};
  copy_.advance(sync.scan);
  copy_.taping.record(copy_, *delta, sync.from, heard_at_);
  // Its sibling may still hold the old roster, until the primary gives this scan a duty.
  if (!paired() || !copy_.has_sibling() || copy_.agreed.members() == 0) agree_on_roster();
  probing_ = cleared_ = in_reserve_ = false;
  spared_until_ = Instant::min();
  return Progress::holds;
}

Turn Follower::on_holding(const wire::Sync& sync, bool just_applied, Instant arrived) {
  if (paired() && sync.handover > sync.epoch &&
      wire::seat_of(sync.handover) == copy_.context.spec.seat) {
    if (!audit(true)) return Turn::stay;
    copy_.rebase(sync.handover);
    return Turn::inherit;
  }
  if (just_applied || sync.fragments == 0) {
    if (!audit_outputs()) return Turn::stay;
    copy_.context.note(Milestone::held, copy_.held.epoch, copy_.held.cycle);
    copy_.gap_clock.mark(copy_.held.cycle, std::max(arrived, copy_.outputs_due()));
    if (paired()) perform(sync.duty, arrived);
    if (just_applied) applied_at_ = copy_.context.now();
  }
  acknowledge(probing_ ? Progress::probed : Progress::holds, sync.scan.cycle,
              sync.place.version != 0 ? copy_.place.version : 0);
  // The next run may start from this copy of a final state, with nothing to compare it to.
  const bool final = copy_.ledger().final != 0;
  if ((just_applied || final) && !audit(final)) return Turn::stay;
  if (final && paired()) {
    detector_.rest();
    heard_at_ -= copy_.context.timing.abandonment;
    copy_.storage.save(copy_.image, {copy_.held, copy_.highest, true, true});
  } else {
    copy_.storage.keep(copy_.image, copy_.held, copy_.highest, arrived);
  }
  return Turn::stay;
}

bool Follower::audit(bool thorough) {
  const bool sound = copy_.audit(thorough);
  adopted_ = adopted_ && sound;
  return sound;
}

/// A record's checksum vouches only for the lines that it changes.
bool Follower::audit_outputs() {
  return copy_.image.matches_shadow(copy_.context.wired_outputs(copy_.ledger())) || audit(true);
}

void Follower::hurry(Instant now) {
  if (copy_.releaser.holding() && audit_outputs()) copy_.releaser.hurry(now);
}

void Follower::perform(Duty duty, Instant arrived) {
  if (duty == Duty::none) return;
  agree_on_roster();
  cleared_ = true;
  in_reserve_ = duty == Duty::reserve;
  Releaser& releaser = copy_.releaser;
  Releaser::Terms terms{.epoch = copy_.epoch};
  const Instant sent_at = std::max(arrived, copy_.outputs_due());
  if (duty == Duty::release) return releaser.pass_on(terms, sent_at, arrived);
  terms.listener = copy_.context.address();
  if (duty == Duty::watch)
    releaser.watch(terms, sent_at + copy_.context.timing.frame_retry + copy_.context.lag());
  // The primary repeats its request in case that was lost. Lost frames are repeated from here.
  if (duty == Duty::probe && !probing_) {
    probing_ = true;
    releaser.begin(copy_.held);
    releaser.release(terms, arrived);
  }
}

void Follower::acknowledge(Progress progress, Cycle asked, std::uint32_t version) {
  Context& context = copy_.context;
  const bool lacks_reach = progress != Progress::probed && reach_.is_lacking();
  context.to_seat(
      wire::seat_of(copy_.epoch),
      wire::Ack{.seat = context.spec.seat,
                .life = copy_.life,
                .epoch = copy_.epoch,
                .progress = progress,
                .asked = asked,
                .held = copy_.held,
                .fallback = copy_.fallback,
                .paired = paired(),
                .leaving = !context.serving(),
                .disk_fails = context.services.has_failing_disk(),
                .unsaved = copy_.held.cycle - copy_.saved_cycle(),
                .couplers_heard = lacks_reach
                                      ? Reach::kLacking
                                      : static_cast<std::uint8_t>(copy_.releaser.couplers_heard()),
                .missing = progress == Progress::partial ? reassembly_.missing() : ByteView(),
                .version = version});
}

Turn Follower::on_answer(const wire::Answer& answer, Instant arrived) {
  copy_.note_echo(detector_, answer, arrived);
  const bool has_gained_reach =
      copy_.held && reach_.on_answer(copy_.context, copy_.roster(), answer.post);
  if (has_gained_reach) tell_reach();
  // Its primary has fenced the scan that this copy passed on, and may be unable to hear the votes.
  const bool primary_claims =
      answer.promised > copy_.epoch && wire::seat_of(answer.promised) == wire::seat_of(copy_.epoch);
  if (is_standby() && primary_claims && answer.applied < copy_.held.cycle) {
    const Timing& timing = copy_.context.timing;
    wait_until(std::min(detector_.late_at(),
                        copy_.context.now() + timing.fragments_retry + timing.two_rounds / 2));
  }
  copy_.releaser.on_answer(answer);
  if (probing_ && answer.asked == copy_.held.cycle) acknowledge(Progress::probed, answer.asked);
  return Turn::stay;
}

void Follower::on_word(const wire::Word& word, Instant arrived) {
  const Timing& timing = copy_.context.timing;
  if (word.needs != Duration()) {
    const Instant until = arrived + std::clamp(word.needs, Duration(), timing.abandonment);
    // Once it has that scan, the word is stale.
    const bool is_scanning =
        word.claim == copy_.epoch && copy_.left < copy_.epoch && word.cycle >= copy_.held.cycle;
    if (is_scanning) spared_until_ = std::max(spared_until_, until);
    if ((word.claim > copy_.epoch || is_scanning) && detector_.waiting()) {
      wait_until(std::max(detector_.late_at(), until));
    }
    return;
  }
  if (word.claim != Epoch::none) {
    copy_.answer_claim(word);
    // That claim fences the primary. If it comes to nothing, it is this copy's turn.
    if (copy_.base == word.group && copy_.epoch == word.group &&
        std::exchange(waited_in_, word.group) != word.group) {
      wait_until(arrived + timing.suspicion + timing.grace);
    }
    return;
  }
  if (!paired() || !copy_.has_sibling() || word.group != copy_.base) return;
  // A sibling that hears nothing from this copy puts its claim off, so one lost word must not do
  // that.
  if (word.cycle >= copy_.held.cycle && timing.is_slow &&
      std::exchange(answered_sibling_in_, copy_.held.cycle) != copy_.held.cycle)
    copy_.tell_sibling();
  if (word.cycle > copy_.held.cycle && detector_.waiting()) {
    spared_until_ = std::max(spared_until_, arrived + timing.period * 2);
    wait_until(spared_until_);
  } else if (word.cycle < copy_.held.cycle && !word.pledge) {
    // If the primary has cleared the scan, the sibling is in reserve, as it would have been.
    const Duty duty = cleared_ ? Duty::reserve : Duty::none;
    if (!relay_.offer({word.group, word.cycle}, duty, copy_.context.now())) copy_.tell_sibling();
    // The sibling cannot send frames that it lacks, and the primary may have died meanwhile.
    if (in_reserve_) perform(Duty::release, arrived);
  }
}

Instant Follower::doubt_at() const {
  if (doubted_ || !paired() || !copy_.has_sibling() || !detector_.waiting()) return kNever;
  const Timing& timing = copy_.context.timing;
  const schedule::Timetable times = copy_.timetable();
  Instant at = detector_.late_at() - timing.doubt + std::min(copy_.context.lag(), timing.doubt / 2);
  if (in_reserve_) {
    const Instant overdue = copy_.due + copy_.scan_allowance + timing.doubt;
    at = std::min(at - timing.stagger, std::max(times.second_sends, overdue));
  }
  return std::max(at, in_reserve_ ? copy_.context.frames_after_stall(times.last_frames)
                                  : copy_.context.after_stall(times.last_frames));
}

/// If the sibling has the record, the fault is with this copy, and a claim would only do harm.
void Follower::doubt(Instant now) {
  doubted_ = true;
  copy_.tell_sibling();
  // The primary and the first standby may both have stopped before the frames were due.
  Context& context = copy_.context;
  const Instant heard = std::max(context.heard_from(wire::seat_of(copy_.epoch)),
                                 context.heard_from(copy_.place.sibling));
  if (!in_reserve_ || heard > copy_.timetable().turns_taken) return;
  if (audit_outputs() && context.services.spare_effort.spend(context.spec.io.segments.size())) {
    perform(Duty::release, now);
  }
}

Instant Follower::test_reach_at() const {
  // A primary that has dropped it for lack of reach still wants to know.
  const Duration interest = copy_.context.timing.abandonment + (reach_.is_lacking() ? 10s : 0s);
  const bool has_primary = reach_.deadline() < heard_at_ + interest;
  if (!copy_.held || !has_primary) return kNever;
  // The tests that fell due in a long stall must not all come at its end.
  const schedule::Stall& stall = copy_.context.services.recovery.last_stall();
  const Instant at = std::max(reach_.deadline(), heard_at_);
  const bool was_missed = reach_.deadline() <= stall.ended;
  return was_missed ? std::max(at, reach_.deadline() + std::min(stall.length, interest)) : at;
}

/// A copy that has been dismissed vouches for no scan.
void Follower::tell_reach() {
  if (wire::seat_of(copy_.epoch) == copy_.context.spec.seat) return;
  adopted_ ? acknowledge(Progress::holds, copy_.held.cycle) : acknowledge(Progress::partial, 0);
}

void Follower::on_dismissed(Life life) {
  if (copy_.rivals.all().size() > 1) copy_.rivals.remove(life);
}

void Follower::on_saved(const Checkpoint& checkpoint) {
  if (checkpoint.urgent && paired() && adopted_) acknowledge(Progress::holds, copy_.held.cycle);
}

Turn Follower::poll(Instant drained) {
  // First, since a candidate sends nothing until it has won.
  if (drained >= copy_.releaser.deadline() && audit_outputs()) copy_.releaser.poll(drained);
  if (drained >= relay_.deadline()) relay_.poll(copy_.context.now());
  // Any later word of that lane shows as much, such as its answer to a knock.
  if (drained >= told_at_ && detector_.waiting() &&
      copy_.context.heard_from(wire::seat_of(copy_.epoch)) >= told_at_)
    await_record();
  if (drained >= doubt_at()) doubt(copy_.context.now());
  if (!copy_.has_base() && drained >= detector_.deadline()) detector_.rest();
  if (copy_.suspects(detector_, wire::seat_of(copy_.epoch), drained)) {
    copy_.context.services.crowding.note_takeover(copy_.context.timing.period, drained);
    return Turn::claim;
  }
  if (drained >= offer_again_at_) send_offer(copy_.context.now());
  if (drained >= test_reach_at()) {
    const bool was_lacking = reach_.is_lacking();
    reach_.poll(copy_.context, copy_.roster(), wire::seat_of(copy_.epoch), drained);
    if (reach_.is_lacking() != was_lacking) tell_reach();
  }
  return Turn::stay;
}

Instant Follower::deadline() const {
  return std::min({detector_.deadline(), offer_again_at_, doubt_at(), copy_.releaser.deadline(),
                   relay_.deadline(), test_reach_at()});
}

}  // namespace vplc::replica
