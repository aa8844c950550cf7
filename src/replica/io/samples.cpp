#include "replica/io/samples.hpp"

#include "replica/io/inputs.hpp"
#include "replica/io/witness_choice.hpp"
#include "st/input_differences.hpp"

namespace vplc::replica {
namespace {

constexpr std::size_t kEntryHeaderBytes = sizeof(Life) + 1;
/// An answer to an older question than this may have been lying about anywhere.
constexpr Cycle kOldestAnswerCycles = 2;
constexpr Duration kWitnessProbeInterval = 10ms;
constexpr std::uint32_t kSilentWitnessProbes = 3;
/// On a lossy network, the answer to a probe often stands in for that to a frame.
constexpr std::uint32_t kCalmRounds = 100;
constexpr std::uint32_t kLateProbesAtOnce = 8;
constexpr Cycle kScansPerLateProbe = 16;

}  // namespace

void Samples::reserve() {
  const std::vector<CouplerMap>& couplers = context_.spec.io.couplers;
  segments_.resize(context_.spec.io.segments.size());
  for (const wire::PostIndex post : Bits(context_.segment_posts())) {
    std::size_t most_bytes = 0;
    for (const std::size_t i : Bits(context_.voters_at(post))) {
      most_bytes += kEntryHeaderBytes + couplers[i].inputs.size;
    }
    segments_[post].entries.reserve(most_bytes);
  }
  validity_.clear();
  vital_ = needed_to_start_ = 0;
  for (const CouplerMap& coupler : couplers) {
    if (coupler.is_vital()) vital_ |= only(validity_.size());
    if (coupler.is_needed_to_start()) needed_to_start_ |= only(validity_.size());
    validity_.push_back(coupler.watchdog / context_.spec.period /
                        periods_per_step(validity_.size()));
  }
}

/// Ledger::valid_for has 16 bits, so a long watchdog counts in steps of several periods.
std::int64_t Samples::periods_per_step(std::size_t coupler) const {
  return context_.spec.io.couplers[coupler].watchdog / context_.spec.period / (UINT16_MAX + 1) + 1;
}

std::uint16_t Samples::aged(const Image& image, std::size_t coupler, std::uint32_t missed) const {
  const std::int64_t step = periods_per_step(coupler);
  const std::int64_t into_step = image.ledger().clock() / context_.spec.period % step;
  return std::max<std::int64_t>(image.valid_for(coupler) - (into_step + missed + 1) / step, 0);
}

Samples::Ages Samples::ages(const Image& image) const {
  Ages all{};
  for (const std::size_t coupler : Bits(context_.spec.io.all())) {
    all[coupler] = (validity_[coupler] - image.valid_for(coupler)) * periods_per_step(coupler) *
                   context_.spec.period;
  }
  return all;
}

void Samples::recount(Image& image, const Ages& ages) const {
  for (const std::size_t coupler : Bits(context_.spec.io.all())) {
    if (image.valid_for(coupler) == 0) continue;
    const std::int64_t steps = ages[coupler] / (periods_per_step(coupler) * context_.spec.period);
    image.set(image.valid_for(coupler), std::max<std::int64_t>(validity_[coupler] - steps, 1));
  }
}

bool Samples::on_answer(const wire::Answer& heard, const Image& image, Cycle cycle,
                        Instant arrived) {
  if (heard.asked + kOldestAnswerCycles < cycle) return false;
  const wire::Answer answer = context_.understood(heard);
  if (answer.present != heard.present && answer.present == 0) return false;
  wire::Reader entries(answer.entries);
  if (answer.post >= wire::kFirstWitness) {
    Witness& witness = witnesses_[answer.post - wire::kFirstWitness];
    witness.unanswered = 0;
    witness.asked = answer.asked;
    entries(witness.life);
    return false;
  }
  Sample& sample = segments_[answer.post];
  // Readings of two clocks have no order. The one that the scans use wins while it is heard.
  const bool outranked =
      is_recent(sample, cycle, arrived) && answer.clock != image.ledger().clocks[answer.post];
  if (answer.clock != sample.clock) sample.is_contested = true;
  if (answer.clock == sample.clock ? answer.sampled <= sample.sampled : outranked) return false;

  const CouplerSet voters = context_.voters_at(answer.post);
  const CouplerSet present = unpack_bits(answer.present, voters);
  std::array<Life, kMaxCouplersPerSegment> lives{};
  Life* life = lives.data();
  std::size_t known_bytes = 0;
  for (const std::size_t i : Bits(present)) {
    entries(*life++);
    known_bytes += sizeof(Life) + entries.raw(1 + context_.wiring_of(i).inputs.size).size();
  }
  // Couplers that this seat has not been told of come last, and are passed over.
  const bool knows_all = pack_bits(present, voters) == answer.present;
  if (knows_all ? !entries.complete() : !entries.ok()) return false;
  const bool changed = sample.present != present || sample.lives != lives;
  sample.clock = answer.clock;
  sample.sampled = answer.sampled;
  sample.arrived = arrived;
  sample.asked = answer.asked;
  sample.applied = answer.applied;
  sample.is_contested = false;
  sample.silent_scans = 0;
  sample.present = present;
  sample.lives = lives;
  const ByteView known = answer.entries.first(known_bytes);
  sample.entries.assign(known.data(), known.data() + known.size());
  if (!changed || members_at(answer.post, image.roster()) == present) return false;
  tenure_.meet_stranger();
  return true;
}

CouplerSet Samples::members_at(wire::PostIndex post, const Roster& roster) const {
  CouplerSet members = 0;
  const Life* life = segments_[post].lives.data();
  for (const std::size_t voter : Bits(segments_[post].present)) {
    if (roster.has(voter, *life++)) members |= only(voter);
  }
  return members;
}

CouplerSet Samples::voters_heard_at(Cycle cycle, const Roster& roster) const {
  CouplerSet voters = 0;
  for (const wire::PostIndex post : Bits(context_.segment_posts())) {
    if (segments_[post].asked == cycle) voters |= members_at(post, roster);
  }
  for (const std::size_t voter : Bits(roster.members() & ~kCouplerVoters)) {
    const Witness& witness = witnesses_[voter - kFirstWitnessVoter];
    if (witness.asked == cycle && roster.has(voter, witness.life)) voters |= only(voter);
  }
  return voters;
}

bool Samples::has_restarted_witness(Cycle cycle, const Roster& roster) const {
  for (const SeatIndex seat : Bits(witnesses_among(roster.members()))) {
    const Witness& witness = witnesses_[seat];
    if (witness.life != 0 && witness.asked + 1 >= cycle &&
        !roster.has(kFirstWitnessVoter + seat, witness.life))
      return true;
  }
  return false;
}

bool Samples::has_restarted_couplers(Cycle cycle, const Roster& roster) const {
  CouplerSet restarted = 0;
  for (const wire::PostIndex post : Bits(context_.segment_posts())) {
    const Sample& sample = segments_[post];
    if (sample.asked + kOldestAnswerCycles + 1 < cycle) continue;
    restarted |= sample.present & ~(sample.is_contested ? 0 : members_at(post, roster));
  }
  return (restarted & roster.members()) != 0 && !roster.is_majority(~restarted);
}

bool Samples::member_heard_at(Cycle cycle, const Roster& roster) const {
  return (voters_heard_at(cycle, roster) & kCouplerVoters) != 0;
}

bool Samples::is_recent(const Sample& sample, Cycle cycle, Instant now) const {
  return sample.asked + kOldestAnswerCycles >= cycle &&
         sample.arrived > now - context_.timing.period * std::int64_t{kOldestAnswerCycles};
}

std::uint64_t Samples::posts_at(Cycle cycle) const {
  std::uint64_t posts = 0;
  for (const wire::PostIndex post : Bits(context_.segment_posts())) {
    if (cycle != 0 && segments_[post].applied == cycle) posts |= bit(post);
  }
  return posts;
}

std::uint64_t Samples::posts_older_than(Instant time) const {
  std::uint64_t posts = 0;
  for (const wire::PostIndex post : Bits(context_.segment_posts())) {
    const Sample& sample = segments_[post];
    if (sample.arrived < time && sample.present != 0 && sample.silent_scans < 2) posts |= bit(post);
  }
  return posts;
}

void Samples::forgive() {
  for (Sample& sample : segments_) sample.silent_scans = sample.unfed_periods = 0;
  for (Witness& witness : witnesses_) witness.unanswered = 0;
}

void Samples::count_scan(CouplerSet couplers, Cycle cycle, std::uint32_t missed, Instant now,
                         const Roster* steady) {
  bool answered = false;
  for (Sample& sample : segments_) {
    const bool counts = sample.present == 0 || (sample.present & couplers) != 0;
    answered = answered || (counts && sample.silent_scans < context_.timing.silent_scans / 2);
    const bool fed = sample.silent_scans == 0 && is_recent(sample, cycle - 1, now);
    const std::uint64_t unfed = fed ? 0 : std::uint64_t{sample.unfed_periods} + missed;
    sample.unfed_periods = std::min<std::uint64_t>(unfed, context_.timing.silent_scans) + 1;
    if (sample.silent_scans <= context_.timing.silent_scans) ++sample.silent_scans;
  }
  if (answered) {
    if (cycle % kScansPerLateProbe == 0 && late_probes_ > 0) --late_probes_;
    return;
  }
  // When all couplers are late, a round of probes in each scan would keep them so.
  const bool is_rationed = context_.segment_posts() != 0 && late_probes_ == kLateProbesAtOnce &&
                           (context_.recovers(now) || !context_.services.spare_effort.ample());
  if (is_rationed && cycle % kScansPerLateProbe != 0) return;
  late_probes_ = std::min(late_probes_ + 1, kLateProbesAtOnce);
  // With no couplers the probes never end. But while all is well, a voter answers each scan's frame
  // in any case, and the primary's own seat is there.
  const CouplerSet voters = steady != nullptr ? steady->members() : 0;
  if (voters == 0 || context_.segment_posts() != 0 ||
      voters_heard_at(cycle - 1, *steady) != voters || context_.recovers(now) ||
      context_.members.have_outgrown_layout())
    calm_rounds_ = 0;
  probe_witnesses(cycle, now, witnesses_among(voters));
}

void Samples::probe_witnesses(Cycle cycle, Instant now, std::uint64_t answer_frames) {
  if (context_.other_seats() == 0 || now < next_witness_probe_) return;
  next_witness_probe_ = now + kWitnessProbeInterval;
  calm_rounds_ = std::min(calm_rounds_ + 1, kCalmRounds);
  for (Witness& witness : witnesses_) {
    if (witness.life != 0 && witness.unanswered > 0) calm_rounds_ = 0;
    if (witness.unanswered <= kSilentWitnessProbes) ++witness.unanswered;
    if (witness.unanswered > kSilentWitnessProbes) witness.life = 0;
  }
  const SeatIndex own = context_.spec.seat;
  const bool is_calm =
      answer_frames != 0 && calm_rounds_ == kCalmRounds && witnesses_[own].life != 0;
  const std::uint64_t spared = is_calm ? answer_frames | bit(own) : 0;
  if (is_calm && !has_bit(answer_frames, own)) {
    witnesses_[own].unanswered = 0;
    witnesses_[own].asked = cycle;
  }
  context_.probe(context_.witness_posts() & ~(spared << wire::kFirstWitness), cycle);
}

Roster Samples::propose(const Image& image, CouplerSet couplers, Cycle cycle,
                        const StandbySeats& members, std::uint64_t copies) const {
  Roster roster = image.roster();
  const CouplerSet before = roster.members();
  for (const wire::PostIndex post : Bits(context_.segment_posts())) {
    const Sample& sample = segments_[post];
    const bool silent = sample.silent_scans > context_.timing.silent_scans;
    // Only an answer since the last scan says what is there now.
    const bool recent = sample.silent_scans == 0 && sample.asked + kOldestAnswerCycles >= cycle;
    if (!silent && (!recent || sample.present == 0)) continue;
    const CouplerSet present = silent ? 0 : sample.present;
    const Life* life = sample.lives.data();
    for (const std::size_t voter : Bits(context_.voters_at(post))) {
      const Life found = has_bit(present, voter) ? *life++ : 0;
      if (found == roster.life_of(voter)) continue;
      // A silent one holds its outputs for as long as its inputs are valid. `take` counts it then.
      const bool is_valid = image.valid_for(voter) > 0;
      const bool may_hold = is_valid && (silent || tenure_.remembers(voter, found));
      if (!may_hold && (is_valid || has_bit(before, voter)))
        context_.activity.note_lapse(couplers & only(voter));
      if (found == 0) tenure_.remember(voter, roster.life_of(voter));
      // One that is left out for other reasons needs no proof.
      const bool wanted = found != 0 && has_bit(couplers | before, voter);
      // Nor does one beside a member, which would know of any resume that had fenced their segment.
      const bool is_admitted = wanted && (members_at(post, image.roster()) != 0 ||
                                          tenure_.trusts(voter, found, image.ledger()));
      roster.set(voter, is_admitted ? found : 0);
    }
  }
  const CouplerSet heard = heard_at(cycle);
  const CouplerSet serving = couplers & heard;
  if (serving != 0 && roster.members() == serving && roster.abstaining() == 0) [[likely]]
    return roster;
  // Removed couplers vote only until another voter answers, since their field switches them off.
  const bool has_other_voter =
      (roster.members() & serving) != 0 || witness_at_hand(cycle, members) != wire::kNoSeat;
  const CouplerSet lingering = has_other_voter ? 0 : before & context_.spec.io.all();
  for (const std::size_t voter : Bits(roster.members() & kCouplerVoters & ~couplers & ~lingering)) {
    roster.set(voter, 0);
  }
  roster.set_abstaining(0);
  const bool has_couplers = (roster.members() & kCouplerVoters) != 0;
  const SeatIndex witness = has_couplers ? wire::kNoSeat : best_witness(members);
  if (!has_couplers && witness == wire::kNoSeat) return roster;
  for (const std::size_t voter : Bits(roster.members() & ~kCouplerVoters)) roster.set(voter, 0);
  if (has_couplers) {
    keep_a_majority(roster, heard, cycle, members);
  } else {
    for (const SeatIndex seat : Bits(choose_witnesses(context_.spec, context_.members, witness,
                                                      answering_witnesses(cycle), copies))) {
      roster.set(kFirstWitnessVoter + seat, witnesses_[seat].life);
    }
  }
  return roster;
}

CouplerSet Samples::safe_at(Cycle cycle) const {
  return saying([](std::uint8_t status) { return (status & kStatusSafe) != 0; },
                std::max<Cycle>(cycle, 1) - 1);
}

CouplerSet Samples::released_at(Cycle cycle) const {
  const auto is_released = [](std::uint8_t status) {
    return (status & kStatusReleased) != 0 || (status & (kStatusLocked | kStatusSafe)) == 0;
  };
  return saying(is_released, cycle);
}

CouplerSet Samples::saying(bool (*is_wanted)(std::uint8_t), Cycle since) const {
  CouplerSet found = 0;
  for (const Sample& sample : segments_) {
    if (sample.asked < since) continue;
    wire::Reader entries(sample.entries);
    for (const std::size_t i : Bits(sample.present)) {
      Life life = 0;
      std::uint8_t status = 0;
      entries(life, status);
      entries.raw(context_.wiring_of(i).inputs.size);
      if (is_wanted(status)) found |= only(i);
    }
  }
  return found;
}

CouplerSet Samples::heard_at(Cycle cycle) const {
  CouplerSet heard = 0;
  for (const Sample& sample : segments_) {
    if (sample.asked >= cycle) heard |= sample.present;
  }
  return heard;
}

/// Dropping a coupler that is only late would cost it its outputs, so that takes several scans.
/// Meanwhile no host could be replaced, unless the silent ones abstain.
void Samples::keep_a_majority(Roster& roster, CouplerSet heard, Cycle cycle,
                              const StandbySeats& members) const {
  if (roster.is_majority(heard)) return;
  if ((heard & roster.members()) == 0) {
    const SeatIndex witness = witness_at_hand(cycle, members);
    if (witness == wire::kNoSeat) return;
    roster.set(kFirstWitnessVoter + witness, witnesses_[witness].life);
    heard = only(kFirstWitnessVoter + witness);
  }
  roster.set_abstaining(roster.members() & ~heard);
}

/// A seat that is about to leave votes only in place of one that stays and is silent.
std::uint64_t Samples::witness_seats() const {
  const Members& members = context_.members;
  if (!members.change_live()) return members.all();
  std::uint64_t silent = 0;
  for (const SeatIndex seat : Bits(members.open())) {
    if (witnesses_[seat].life == 0 || witnesses_[seat].unanswered > 1) silent |= bit(seat);
  }
  const bool are_enough = silent == 0 || std::popcount(members.open() & ~silent) >= 3;
  return are_enough ? members.open() : members.present();
}

/// A life that it heard when it was last the primary, or last needed a witness, does not count.
std::uint64_t Samples::answering_witnesses(Cycle cycle) const {
  const Cycle patience = context_.timing.scans_in(
      kWitnessProbeInterval * (kSilentWitnessProbes + 2), kSilentWitnessProbes + 2);
  std::uint64_t seats = 0;
  for (const SeatIndex seat : Bits(witness_seats())) {
    const Witness& witness = witnesses_[seat];
    if (witness.life != 0 && witness.asked + patience >= cycle) seats |= bit(seat);
  }
  return seats;
}

/// A witness that would die with a copy is worse than couplers that may still vote.
SeatIndex Samples::witness_at_hand(Cycle cycle, const StandbySeats& standbys) const {
  const SeatIndex seat = best_witness(standbys);
  const bool is_apart = seat != wire::kNoSeat && seat != context_.spec.seat && seat != standbys[0];
  if (!is_apart) return wire::kNoSeat;
  // If only a rack mate answers, it may be this rack that is being cut off. Its only voter would go
  // with it.
  std::uint64_t elsewhere = context_.in_other_racks() & witness_seats();
  for (const SeatIndex standby : standbys)
    elsewhere &= standby != wire::kNoSeat ? ~bit(standby) : UINT64_MAX;
  const bool is_trap = elsewhere != 0 && !has_bit(context_.in_other_racks(), seat);
  return !is_trap && witnesses_[seat].asked >= cycle ? seat : wire::kNoSeat;
}

SeatIndex Samples::best_witness(const StandbySeats& members) const {
  const Spec& spec = context_.spec;
  const auto shares_rack = [&](SeatIndex seat, SeatIndex copy) {
    return copy != wire::kNoSeat && spec.seats[seat].rack == spec.seats[copy].rack;
  };
  // One that answered only earlier may have died since.
  const auto drawbacks = [&](SeatIndex seat) {
    // One that is needed for good must not keep a standby from its seat.
    const bool for_good = spec.io.segments.empty();
    return std::tuple(seat == members[0], seat == spec.seat,
                      for_good && witnesses_[seat].unanswered > 0,
                      for_good && witnesses_[seat].leaving && !spec.seats[seat].witness,
                      for_good && spec.seats[seat].usual, seat == members[1],
                      for_good ? 0 : ~witnesses_[seat].asked,
                      shares_rack(seat, spec.seat) || shares_rack(seat, members[0]),
                      // Beside couplers, one in the primary's rack may not be taken at all.
                      !for_good && shares_rack(seat, spec.seat), shares_rack(seat, members[1]));
  };
  SeatIndex best = wire::kNoSeat;
  for (const SeatIndex seat : Bits(witness_seats())) {
    if (witnesses_[seat].life == 0) continue;
    if (best == wire::kNoSeat || drawbacks(seat) < drawbacks(best)) best = seat;
  }
  return best;
}

bool Samples::has_news(const Ledger& ledger, wire::PostIndex post, Cycle cycle, Instant now) const {
  const Sample& sample = segments_[post];
  const bool unused = sample.clock != ledger.clocks[post] || sample.sampled > ledger.sampled[post];
  return unused && is_recent(sample, cycle, now);
}

CouplerSet Samples::with_news(const Ledger& ledger, Cycle cycle, Instant now) const {
  CouplerSet couplers = 0;
  for (std::size_t post = 0; post < segments_.size(); ++post) {
    if (has_news(ledger, post, cycle, now)) couplers |= segments_[post].present;
  }
  return couplers;
}

bool Samples::would_lapse(const Image& image, Cycle cycle, std::uint32_t missed,
                          Instant now) const {
  const Edition& edition = context_.edition_of(image.ledger());
  for (const wire::PostIndex post : Bits(edition.posts)) {
    if (has_news(image.ledger(), post, cycle, now)) continue;
    for (const std::size_t coupler : Bits(edition.couplers & context_.voters_at(post))) {
      if (image.valid_for(coupler) > 0 && aged(image, coupler, missed) == 0) return true;
    }
  }
  return false;
}

Samples::Taken Samples::take(Image& image, Cycle cycle, std::uint32_t missed, Instant now) const {
  const Ledger& ledger = image.ledger();
  const Edition& edition = context_.edition_of(ledger);
  if (ledger.awaits_inputs()) context_.activity.note_wait(edition.couplers);
  // A silent coupler cannot say so, and this host may last have seen it driven long ago.
  if (ledger.halted()) context_.activity.driven_couplers = 0;
  Taken taken;
  for (const wire::PostIndex post : Bits(edition.posts)) {
    if (has_news(ledger, post, cycle, now))
      taken.refreshed |= take_sample(image, edition, post, taken.lossy);
  }
  taken.valid = taken.refreshed;
  for (const std::size_t coupler : Bits(edition.couplers & ~taken.refreshed)) {
    const bool was_valid = image.valid_for(coupler) > 0;
    age(image, coupler, missed);
    if (image.valid_for(coupler) > 0) {
      taken.valid |= only(coupler);
    } else if (was_valid) {
      context_.activity.note_lapse(only(coupler) & ~image.roster().members());
    }
  }
  if ((image.unheard() & taken.valid) != 0) image.set_unheard(image.unheard() & ~taken.valid);
  const bool was_blind = (ledger.stopped & kStoppedForInputs) != 0;
  const CouplerSet lacking = edition.couplers & ~taken.valid & ~image.unheard();
  const CouplerSet only_zeros =
      (ledger.unrun != 0 ? lacking : 0) | (edition.couplers & image.unheard());
  bool blind = (only_zeros & needed_to_start_) != 0;
  for (const std::size_t coupler : Bits(lacking & vital_)) {
    blind = blind || was_blind ||
            ledger.sampled[context_.spec.io.segment_of(coupler)] == Instant() ||
            has_left(image.roster(), coupler, missed);
  }
  image.set(ledger.stopped, with_flag(ledger.stopped, kStoppedForInputs, blind));
  return taken;
}

/// A coupler that is only late must not halt the others, so this waits as long as the roster does.
/// It does not rely on the roster alone, which cannot change at all times.
bool Samples::has_left(const Roster& roster, std::size_t coupler, std::uint32_t missed) const {
  const Sample& sample = segments_[context_.spec.io.segment_of(coupler)];
  const std::uint64_t unfed = std::uint64_t{sample.unfed_periods} + missed;
  if (!has_bit(roster.members(), coupler) || unfed > context_.timing.silent_scans) return true;
  if (!has_bit(sample.present, coupler)) return sample.present != 0;
  return !roster.has(coupler, sample.lives[count_bits(sample.present & all_below(coupler))]);
}

CouplerSet Samples::take_sample(Image& image, const Edition& edition, wire::PostIndex post,
                                CouplerSet& losses) const {
  const Ledger& ledger = image.ledger();
  const Sample& sample = segments_[post];
  const Region area = edition.inputs;
  CouplerSet refreshed = 0;
  wire::Reader entries(sample.entries);
  for (const std::size_t i : Bits(sample.present)) {
    const Wiring& coupler = context_.wiring_of(i);
    Life life = 0;
    std::uint8_t status = 0;
    entries(life, status);
    const ByteView inputs = entries.raw(coupler.inputs.size);
    if (!has_bit(edition.couplers, i)) continue;
    context_.activity.note_trip_bit(i, (status & kStatusTripped) != 0, ledger.halted());
    if (!image.roster().has(i, life)) continue;
    context_.activity.note_outputs(i, (status & kStatusSafe) != 0, (status & kStatusLocked) != 0,
                                   !ledger.halted());
    if ((status & kStatusLostEdges) != 0) losses |= only(i);
    put_inputs(image, area, coupler.inputs.offset, inputs);
    context_.activity.note_reading(i, (status & kStatusOnlyReads) != 0);
    put_status(image, area, coupler, status & ~kStatusForHosts);
    image.set(image.valid_for(i), validity_[i]);
    refreshed |= only(i);
  }
  if (refreshed != 0) {
    image.set(ledger.sampled[post], sample.sampled);
    image.set(ledger.clocks[post], sample.clock);
  }
  return refreshed;
}

void Samples::put_back(Image& image) const {
  const Edition& edition = context_.edition_of(image.ledger());
  if (!edition.assigns_inputs) return;
  const st::InputDifferences differences(*edition.program);
  differences.put_back(image.program());
  image.mark(edition.inputs);
  image.mark(differences.region());
}

void Samples::note_differences(Image& image) const {
  const Edition& edition = context_.edition_of(image.ledger());
  if (!edition.assigns_inputs) return;
  const st::InputDifferences differences(*edition.program);
  for (const std::size_t coupler : Bits(edition.couplers)) {
    const Wiring& wiring = context_.wiring_of(coupler);
    differences.note(image.program(), wiring.inputs);
    if (wiring.status_offset) differences.note(image.program(), {*wiring.status_offset, 1});
  }
  image.mark(differences.region());
}

CouplerSet Samples::read_further(const Edition& running, const Edition& next) const {
  CouplerSet couplers = 0;
  if (next.inputs.size <= running.inputs.size) return couplers;
  for (const std::size_t coupler : Bits(running.couplers & next.couplers)) {
    const Region part = context_.wiring_of(coupler).inputs;
    if (std::max(part.offset, running.inputs.size) < std::min(part.end(), next.inputs.size))
      couplers |= only(coupler);
  }
  return couplers;
}

void Samples::unwire(Image& image, CouplerSet couplers) const {
  static constexpr std::array<std::uint8_t, kMaxCouplerBytes> kZeros{};
  const Region area = context_.program_of(image.ledger()).inputs();
  for (const std::size_t coupler : Bits(couplers)) {
    const Wiring& map = context_.wiring_of(coupler);
    image.set(image.valid_for(coupler), 0);
    put_status(image, area, map, 0);
    put_inputs(image, area, map.inputs.offset, ByteView(kZeros).first(map.inputs.size));
  }
}

void Samples::age(Image& image, std::size_t coupler, std::uint32_t missed) const {
  const std::uint16_t& valid_for = image.valid_for(coupler);
  image.set(valid_for, aged(image, coupler, missed));
  const CouplerMap& map = context_.spec.io.couplers[coupler];
  const Region area = context_.program_of(image.ledger()).inputs();
  const Wiring& wiring = context_.wiring_of(coupler);
  const bool has_status = wiring.status_offset && *wiring.status_offset < area.size;
  const std::uint8_t last = has_status ? image.program()[area.offset + *wiring.status_offset] : 0;
  put_status(image, area, wiring, late_status(last, valid_for > 0));
  if (valid_for == 0) put_inputs(image, area, map.inputs.offset, map.substitute);
}

}  // namespace vplc::replica
