#include "replica/roles/copy.hpp"

#include "replica/devices/devices.hpp"
#include "replica/io/reach.hpp"

namespace vplc::replica {
namespace {

constexpr int kPeriodsOfACut = 6;

}  // namespace

Copy::Copy(Context& seat_context, Storage& seat_storage)
    : context(seat_context),
      storage(seat_storage),
      image(context.editions.newest().initial_image->size()),
      tenure(context, storage),
      samples(context, tenure),
      releaser(context, image),
      planner(context),
      life(context.services.draw()) {
  reserve();
}

void Copy::reserve() {
  samples.reserve();
  for (const Edition& edition : context.editions.all()) reserve(edition.initial_image->size());
}

void Copy::reserve(std::size_t program_bytes) {
  // The image grows last, so that the buffers are large enough for it whatever fails.
  const std::size_t delta_bytes = image.most_delta_bytes_with(program_bytes);
  for (RawBytes* buffer : {&record_buffer, &bulk_buffer}) {
    if (buffer->size() >= delta_bytes) continue;
    // Each grows by half at least, so all that are outgrown add up to under twice the last.
    RawBytes larger(std::max(delta_bytes, buffer->size() * 3 / 2));
    copy_bytes(*buffer, larger.data());
    buffer->swap(larger);
    if (!larger.empty()) outgrown.push_back(std::move(larger));
  }
  image.reserve(program_bytes);
}

Cycle Copy::saved_cycle() const {
  return lineage.holds(storage.confirmed()) ? storage.confirmed().cycle : 0;
}

bool Copy::may_scan_alone() {
  if (!precedes_first_scan(image, held) || context.other_seats() == 0) return true;
  if (storage.offered().scan != held) storage.save(image, {held, highest, false, true});
  return tenure.has_warned(held.epoch, ledger()) && storage.confirmed() == held;
}

Instant Copy::outputs_due() const {
  const Timing& timing = context.timing;
  // Safe values wait for nothing. Devices have a time of their own, and need the witnesses first.
  if (timing.lead == Duration() || ledger().halted() || context.devices != nullptr)
    return Instant::min();
  return timetable().outputs;
}

void Copy::follow_settings() {
  if (context.follows(ledger()) ||
      !context.follow(context.edition_of(ledger()), ledger().former_period_us)) {
    return;
  }
  samples.reserve();
  if (context.devices != nullptr) context.devices->follow_settings();
  usual_wait = std::min(usual_wait, context.timing.period / 4);
  scan_allowance = std::min(scan_allowance, context.timing.period);
}

bool Copy::take_turn(schedule::Need need, Instant now) {
  if (now < turn_ends) return true;
  const Timing& timing = context.timing;
  if (!context.services.crowding.take_turn(need, timing.period, now)) return false;
  turn_ends = now + std::max(timing.period, timing.patience * 2);
  return true;
}

void Copy::advance(ScanId scan) {
  follow_settings();
  context.approach_lead();
  if (wire::seat_of(scan.epoch) != context.spec.seat) former_period_ends = kNever;
  postponed = {};
  siblings_cycle = 0;
  context.services.spare_effort.earn(1 + context.spec.io.segments.size());
  // The first scan of another copy's epoch may follow one that this copy never had.
  const bool same_branch =
      scan.epoch == held.epoch || wire::seat_of(scan.epoch) == context.spec.seat;
  const bool is_next = held && same_branch && scan.cycle == held.cycle + 1;
  image.write_dates().follow(ledger(), scan, is_next, context.services.platform);
  held = scan;
  if (context.devices != nullptr) context.devices->on_held(scan, ledger());
  if (context.edition_of(ledger()).axes) departures.note(image.roster());
  lineage.add(scan);
  releaser.begin(scan);
  storage.cancel_retry();
}

void Copy::rebase(Epoch new_base) {
  if (new_base == Epoch::none || wire::seat_of(new_base) != context.spec.seat) lone_wait = {};
  base = new_base;
  place = {};
}

void Copy::renounce() {
  life = context.services.draw();
  rebase(Epoch::none);
  left = Epoch::none;
}

void Copy::discard() {
  note(Milestone::mismatch);
  renounce();
  lineage = {};
  held = fallback = {};
  releaser.begin({});
  storage.cancel_retry();
}

bool Copy::audit(bool thorough) {
  if (thorough ? image.intact() : image.spot_check()) return true;
  if (!image.repair()) {
    discard();
    return false;
  }
  note(Milestone::mismatch);
  return true;
}

wire::Sync Copy::announcement(Rival to, wire::Standing standing, Instant now) const {
  return {.epoch = epoch,
          .primary_life = life,
          .life = to.life,
          .standing = standing,
          .scan = held,
          .edition = wire::masked({ledger().edition}, ledger().level),
          .next_scan = due + usual_wait - now,
          .scan_allowance = scan_allowance + postponed,
          .level = ledger().level};
}

void Copy::ask_to_give_up(Rival rival, Epoch asking_epoch) {
  const bool tell = wire::seat_of(epoch) == context.spec.seat;
  context.to_seat(rival.seat,
                  wire::Dismiss{base, asking_epoch, life, rival.life, tell ? epoch : Epoch::none});
}

/// A rack loses its links one by one. To a copy in it that looks like two deaths in other racks,
/// which is far rarer. If it went on alone, it would take the newest scans with it.
Instant Copy::partners_go_on_by() const {
  const Timing& timing = context.timing;
  const bool is_primary = wire::seat_of(epoch) == context.spec.seat;
  const std::uint64_t partners =
      rivals.seats() | (!is_primary && has_sibling() ? bit(place.sibling) : 0);
  if (!timing.is_slow || context.devices != nullptr || (partners & ~context.in_other_racks()) != 0)
    return Instant::min();
  const Instant next_outputs = due + timing.lead;
  if (!is_primary) {
    const bool both_are_silent = has_sibling() && siblings_cycle == 0;
    return both_are_silent ? next_outputs + timing.frame_retry / 2 : Instant::min();
  }
  // One of two standbys is enough, except in a change of the roster.
  const bool both_are_silent = std::popcount(partners) > 1
                                   ? agreed == roster()
                                   : regrouped_at > due - timing.period * kPeriodsOfACut;
  if (!both_are_silent) return Instant::min();
  const bool is_served = samples.posts_at(held.cycle) != 0;
  return next_outputs + timing.utmost - (is_served ? scan_allowance : timing.period);
}

bool Copy::suspects(schedule::Detector& detector, SeatIndex partner, Instant drained,
                    bool is_covered) {
  if (drained < detector.deadline()) return false;
  std::uint64_t neighbours = 0;
  for (const SeatIndex seat : Bits(context.other_seats())) {
    if (seat != partner && context.address_of(seat).port != 0) neighbours |= bit(seat);
  }
  const Instant heard =
      partner != wire::kNoSeat ? context.heard_from(partner) + claim_lag() : Instant::min();
  const bool can_leave_it = is_covered && std::popcount(neighbours) > 1;
  // When two hosts are parted, both ends of a link must stay with the same one.
  const bool ranks_second = context.exchange != nullptr &&
                            std::has_single_bit(context.other_seats()) &&
                            context.address() > context.address_of(*Bits(context.other_seats()));
  const bool is_primary = wire::seat_of(epoch) == context.spec.seat;
  // A primary waits for word of the held scan, and a standby for the next.
  Instant last_call =
      timetable().last_claim - (is_primary ? context.timing.period - scan_allowance : Duration());
  // A partner that was silent throughout a long stall has most likely shared it.
  const schedule::Stall& stall = context.services.recovery.last_stall();
  const Duration period = context.timing.period;
  const Instant last_scan = due - period - context.timing.head_start;
  if (stall.is_long(period) && stall.ended - stall.length > last_scan) last_call = Instant::min();
  Instant excused = context.after_stall(last_call);
  // A record that was missing before this lane stalled is worth no trip.
  if (!is_primary && stall.ended - stall.length > due + scan_allowance &&
      stall.ended - context.timing.frame_retry / 2 < last_call) {
    excused = std::min(excused, std::max(last_call, stall.ended));
  }
  // A partner that stalled alone has a backlog, and this lane has none.
  const Instant back = partner != wire::kNoSeat ? context.back_at(partner) : Instant::min();
  if (back < stall.ended + period) {
    // It may stall again at once, so it is not waited for past a claim that can save the outputs.
    const Instant limit = back < last_call ? last_call : kNever;
    excused = std::max(excused, std::min(back + context.timing.backlog, limit));
  }
  const std::uint64_t tie_breaker =
      context.devices != nullptr ? lone_witness_among(roster().members()) & neighbours : 0;
  const Instant voter_heard =
      tie_breaker != 0 ? std::max(tie_breaker_heard, context.heard_from(*Bits(tie_breaker)))
                       : kNever;
  const auto orders =
      detector.look(context.timing,
                    {drained, heard, neighbours != 0 || ranks_second, can_leave_it, excused,
                     context.now() - drained, (neighbours & context.in_other_racks()) != 0,
                     voter_heard, partners_go_on_by()},
                    context.services.paths);
  if (orders.knock && !is_primary) {
    context.knock(partner, drained);
    detector.await_answer(context.timing, context.now());
  }
  if (orders.test_field) test_field(orders.is_retest);
  for (const SeatIndex seat : Bits(orders.test_hosts ? neighbours : 0)) {
    context.to_seat(seat, wire::Survey{.seat = context.spec.seat, .edition = {ledger().edition}});
  }
  return orders.claim;
}

/// One post is enough, unless it is off. So repeats go to a few of the others in turn.
void Copy::test_field(bool again) {
  constexpr int kPostsPerRetest = 4;
  const Roster& roster = image.roster();
  const std::uint64_t posts = context.posts_of(roster.members() & ~roster.abstaining());
  const std::uint64_t chosen = next_in_turn(posts, tested_post, again ? kPostsPerRetest : 1);
  if (!again) {
    tested_cycle = test_names.next(held.cycle);
    first_tested_post = tested_post;
  }
  context.probe(chosen, tested_cycle);
}

void Copy::note_echo(schedule::Detector& detector, const wire::Answer& answer, Instant arrived) {
  if (context.devices != nullptr && answer.post >= wire::kFirstWitness &&
      has_bit(roster().members(), kFirstWitnessVoter + answer.post - wire::kFirstWitness)) {
    tie_breaker_heard = arrived;
  }
  if (detector.testing() && answer.asked == tested_cycle) {
    detector.on_echo(arrived, answer.post == first_tested_post, context.services.paths);
  }
}

Standbys Copy::standbys() const {
  Standbys lanes{};
  std::ranges::transform(rivals.all(), lanes.begin(),
                         [&](const Rival& rival) { return context.spec.seats[rival.seat].lane; });
  return lanes;
}

void Copy::pass_on(const wire::Dismiss& dismiss) {
  if (!rivals.has_one_besides(dismiss.sender_life) || dismiss.base <= base) return;
  const Rival other = rivals.all()[rivals.first().life == dismiss.sender_life ? 1 : 0];
  const Epoch own = wire::epoch_above(highest, context.spec.seat);
  context.to_seat(other.seat, wire::Dismiss{dismiss.base, own, life, other.life});
}

void Copy::tell_sibling(Epoch claim) {
  context.to_seat(place.sibling, wire::Word{context.spec.seat, life, place.siblings_life, base,
                                            held.cycle, claim});
}

void Copy::answer_claim(const wire::Word& word) {
  if (base > word.group || epoch > word.group) return;
  // Nothing was released on the word of a copy that is not paired yet.
  const Cycle cycle = base == word.group ? held.cycle : 0;
  const bool pledge = cycle <= word.cycle;
  if (pledge) left = std::max(left, word.group);
  context.to_seat(word.seat, wire::Word{context.spec.seat, life, word.sender_life, word.group,
                                        cycle, Epoch::none, pledge});
}

}  // namespace vplc::replica
