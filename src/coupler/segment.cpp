#include "coupler/segment.hpp"

#include <algorithm>
#include <utility>

#include "base/bits.hpp"
#include "base/coupler_identity.hpp"
#include "base/error.hpp"
#include "base/random.hpp"

namespace vplc::coupler {
namespace {

/// Every start begins with a wait for inputs. One that ends within this is still the operator's
/// start.
constexpr Duration kLongestHarmlessWait = std::chrono::seconds(2);
/// Latched edges wait for a program that is silent, or waits, for this long past the watchdog's
/// time.
constexpr Duration kLongestTakeover = std::chrono::seconds(1);
/// No description has such a period.
constexpr Duration kAbsurdPeriod = std::chrono::hours(1);

/// The cycles are the newest that the segment had applied before the frame, and after it.
Effect effect_of(const wire::Frame& frame, wire::Cycle before, wire::Cycle after) {
  if (frame.epoch == wire::Epoch::none) return Effect::probe;
  if (after > before) return Effect::applied;
  return frame.scan.cycle <= before ? Effect::duplicate : Effect::refused;
}

}  // namespace

bool is_for_others(const Wiring& wiring, ByteView datagram) {
  const std::optional<wire::Envelope> envelope = wire::read_envelope(datagram);
  if (!envelope || envelope->destination != wiring.group) return false;
  wire::Reader reader(wire::payload_of(datagram));
  const std::uint64_t posts = wire::posts_of(wire::read_parcel(reader));
  // Two controllers may have one group.
  return envelope->key_name != wiring.controller || !has_bit(posts, wiring.post);
}

Wiring wiring_of(std::uint32_t controller, Duration period, const IoMap& io, std::size_t segment,
                 const Key& key) {
  const SegmentMap& map = io.segments[segment];
  Wiring wiring{controller, static_cast<wire::PostIndex>(segment), period, {}, map.address, key};
  for (const std::uint8_t number : Bits(map.couplers)) {
    if (io.settings && !has_bit(io.added, number) &&
        io.settings->first.couplers[number].watchdog > kWatchdogPeriods * io.settings->first.period)
      wiring.stated_watchdogs |= bit(wiring.couplers.size());
    wiring.numbers.at(wiring.couplers.size()) = number;
    wiring.couplers.push_back(io.couplers[number]);
  }
  return wiring;
}

Segment::Segment(const Wiring& wiring, std::uint64_t seed) : seed_(seed), clock_(new_life()) {
  for (std::size_t i = 0; i < wiring.couplers.size(); ++i) power_on(i);
}

void Segment::copy_from(const Segment& other) {
  const auto copy_used = [](auto& items, wire::CouplerMask& used, const auto& others,
                            const wire::CouplerMask& used_by_other) {
    // Read once, so that the mask fits the items whatever happens to the other.
    const wire::CouplerMask wanted = __atomic_load_n(&used_by_other, __ATOMIC_RELAXED);
    for (const std::size_t i : Bits(wanted)) items[i] = others[i];
    for (const std::size_t i : Bits(used & ~wanted)) items[i] = {};
    used = wanted;
  };
  sessions_ = other.sessions_;
  replays_ = other.replays_;
  seed_ = other.seed_;
  clock_ = other.clock_;
  powered_ = other.powered_;
  voting_ = other.voting_;
  permits_ = other.permits_;
  due_permits_ = other.due_permits_;
  awaits_notice_ = other.awaits_notice_;
  last_sample_ = other.last_sample_;
  last_question_ = other.last_question_;
  told_period_ = other.told_period_;
  told_in_ = other.told_in_;
  copy_used(couplers_, used_, other.couplers_, other.used_);
  copy_used(latches_, used_latches_, other.latches_, other.used_latches_);
}

Segment::Coupler& Segment::use(std::size_t coupler) {
  used_ |= bit(coupler);
  return couplers_[coupler];
}

Segment::Latch& Segment::use_latch(std::size_t coupler) {
  used_latches_ |= bit(coupler);
  return latches_[coupler];
}

wire::Life Segment::new_life() {
  seed_ = Random(seed_).next();
  return static_cast<wire::Life>(seed_) | 1;
}

wire::Receipt Segment::receive(const Wiring& wiring, ByteView datagram, Instant arrived,
                               Instant now, Terminals& terminals, Replies& replies) {
  replies.count = 0;
  replies.effect = Effect::other;
  const std::optional<wire::Envelope> envelope = wire::read_envelope(datagram);
  if (!envelope || envelope->version != wire::kCouplerProtocol) return wire::Receipt::malformed;
  const Address self =
      envelope->destination == wiring.group ? envelope->destination : wiring.address;
  wire::Receipt receipt = wire::verify(datagram, *envelope, wiring.key, self, replays_);
  if (receipt == wire::Receipt::forged && wiring.spare_key) {
    receipt = wire::verify(datagram, *envelope, *wiring.spare_key, self, replays_);
  }
  if (receipt != wire::Receipt::accepted) return receipt;

  wire::Reader reader(wire::payload_of(datagram));
  const wire::Parcel parcel = wire::read_parcel(reader);
  if (!reader.complete() || parcel.controller != wiring.controller) return wire::Receipt::malformed;
  if (parcel.kind == wire::Kind::notice) {
    const auto notice = wire::decode<wire::Notice>(parcel.body);
    return notice && heed(wiring, *notice, arrived, terminals) ? receipt : wire::Receipt::malformed;
  }
  if (parcel.kind == wire::Kind::reset) {
    const auto order = wire::decode<wire::Reset>(parcel.body);
    if (order) release(wiring, *order, now);
    return order ? receipt : wire::Receipt::malformed;
  }
  if (parcel.kind == wire::Kind::hail) {
    const auto hail = wire::decode<wire::Hail>(parcel.body);
    if (!hail || !has_bit(hail->posts, wiring.post)) return wire::Receipt::malformed;
    if (wiring.group && powered_ != 0)
      reply(wiring, hail->asker, replies, wire::Here{wiring.post, hail->ticket});
    return receipt;
  }
  if (powered_ == 0) return receipt;

  bool is_sound = false;
  if (parcel.kind == wire::Kind::frame || parcel.kind == wire::Kind::shared_frame) {
    is_sound = obey(wiring, parcel, arrived, now, terminals, replies);
  } else if (parcel.kind == wire::Kind::claim || parcel.kind == wire::Kind::shared_claim) {
    is_sound = vote(wiring, parcel, arrived, now, terminals, replies);
  }
  return is_sound ? receipt : wire::Receipt::malformed;
}

bool Segment::obey(const Wiring& wiring, const wire::Parcel& parcel, Instant arrived, Instant now,
                   Terminals& terminals, Replies& replies) {
  const auto frame = wire::decode_for<wire::Frame>(parcel, wiring.post);
  const wire::Cycle had = newest_applied();
  if (!frame || !take(wiring, *frame, arrived, terminals)) return false;
  replies.effect = effect_of(*frame, had, newest_applied());
  const Question question{frame->scan.cycle, 0, frame->primary, frame->listener};
  const bool is_news = question.cycle > last_question_.cycle;
  if (!will_answer(wiring, question, arrived, now)) return true;
  replies.answer = sample(wiring, frame->scan.cycle, now, terminals, replies.entries);
  replies.answer.needed_repeat = frame->repeat && is_news;
  reply(wiring, frame->primary, replies, replies.answer);
  if (frame->listener.port != 0) reply(wiring, frame->listener, replies, replies.answer);
  return true;
}

bool Segment::vote(const Wiring& wiring, const wire::Parcel& parcel, Instant arrived, Instant now,
                   Terminals& terminals, Replies& replies) {
  const auto claim = wire::decode_for<wire::Claim>(parcel, wiring.post);
  if (!claim) return false;
  replies.effect = Effect::claim;
  const Question question{claim->held.cycle, claim->ticket, claim->candidate};
  if (!will_answer(wiring, question, arrived, now)) return true;
  std::array<std::uint8_t, wire::kMaxPayloadBytes> entries;
  const wire::Vote ballots = judge(wiring, *claim, entries);
  // The inputs go first, so that the winner has them for its first scan.
  replies.answer = sample(wiring, claim->held.cycle, now, terminals, replies.entries);
  if (!reply(wiring, claim->candidate, replies, replies.answer, ballots)) {
    reply(wiring, claim->candidate, replies, replies.answer);
    reply(wiring, claim->candidate, replies, ballots);
  }
  return true;
}

Duration Segment::watchdog(const Wiring& wiring, std::size_t coupler) const {
  const Duration described = wiring.couplers[coupler].watchdog;
  const Duration least = kWatchdogPeriods * period(wiring);
  const bool is_default =
      !has_bit(wiring.stated_watchdogs, coupler) && described == kWatchdogPeriods * wiring.period;
  return is_default ? least : std::max(described, least);
}

wire::Cycle Segment::newest_applied() const {
  wire::Cycle newest = 0;
  for (const std::size_t i : Bits(powered_)) newest = std::max(newest, applied_cycle(i));
  return newest;
}

bool Segment::is_current(const Wiring& wiring, std::size_t index, const wire::Frame& frame,
                         Instant arrived) const {
  return frame.sampled >= arrived - (watchdog(wiring, index) + period(wiring));
}

bool Segment::heed(const Wiring& wiring, const wire::Notice& notice, Instant arrived,
                   Terminals& terminals) {
  if (notice.period <= Duration() || notice.period > kAbsurdPeriod) return false;
  for (const std::size_t i : Bits(powered_)) {
    if (notice.epoch < couplers_[i].arbiter.promised()) return true;
  }
  const bool is_overtaken = notice.epoch == told_in_.epoch && notice.scans_of_run < told_in_.cycle;
  const bool is_new_period = !is_overtaken && notice.period != period(wiring);
  if (!is_overtaken) {
    told_period_ = notice.period;
    told_in_ = {notice.epoch, notice.scans_of_run};
  }
  terminals.hear(notice, arrived);
  for (const std::size_t i : Bits(powered_)) {
    if (!is_new_period || !is_driven_at(i, arrived)) continue;
    couplers_[i].expires = std::max(arrived, couplers_[i].followed_at + watchdog(wiring, i));
  }
  awaits_notice_ = false;
  use_due_permits(wiring, arrived, terminals);
  return true;
}

/// A segment that is behind must not spend its time on answers that nobody can use, or the
/// repeats that its lateness draws would keep it behind for good.
bool Segment::will_answer(const Wiring& wiring, const Question& question, Instant arrived,
                          Instant now) {
  const bool crossed_its_answer = arrived < last_sample_ && question == last_question_;
  // The first frame of a scan may be all that a primary sends while it waits for inputs. One
  // answer has those for all the frames that were waiting when it left.
  const bool is_news =
      question.ticket == 0 && question.cycle > last_question_.cycle && arrived >= last_sample_;
  if (crossed_its_answer || (!is_news && now - arrived > 2 * period(wiring))) return false;
  last_question_ = question;
  return true;
}

template <typename... Messages>
bool Segment::reply(const Wiring& wiring, Address to, Replies& replies,
                    const Messages&... messages) {
  wire::Datagram& datagram = replies.datagrams[replies.count];
  wire::Writer writer(datagram.payload_room());
  (wire::write_parcel(writer, wiring.controller, messages), ...);
  VPLC_INVARIANT(writer.ok() || sizeof...(messages) > 1);
  if (!writer.ok()) return false;

  auto* session = std::ranges::find(sessions_, to, &wire::Envelope::destination);
  if (session == sessions_.end()) *--session = {wiring.controller, to, new_life(), 0};
  std::rotate(sessions_.begin(), session, session + 1);
  sessions_.front().advance();
  wire::seal(datagram, writer.written().size(), sessions_.front(), wiring.key);
  ++replies.count;
  return true;
}

bool Segment::take(const Wiring& wiring, const wire::Frame& frame, Instant arrived,
                   Terminals& terminals) {
  if (frame.named >> wiring.couplers.size() != 0) return false;
  std::size_t expected_bytes = 0;
  for (const std::size_t i : Bits(frame.named)) {
    expected_bytes += sizeof(wire::Life) + wiring.couplers[i].outputs.size;
  }
  if (frame.entries.size() != expected_bytes) return false;
  if (frame.epoch != wire::Epoch::none) hear(wiring, frame, arrived, terminals);

  wire::Reader entries(frame.entries);
  for (const std::size_t i : Bits(frame.named)) {
    const CouplerMap& map = wiring.couplers[i];
    wire::Life life = 0;
    entries(life);
    const ByteView outputs = entries.raw(map.outputs.size);
    if (!has_bit(powered_, i) || life != couplers_[i].life) continue;
    if (is_current(wiring, i, frame, arrived) && couplers_[i].arbiter.take(frame)) {
      drive(wiring, i, outputs, frame, arrived, terminals);
    }
  }
  return true;
}

void Segment::hear(const Wiring& wiring, const wire::Frame& frame, Instant arrived,
                   const Terminals& terminals) {
  const bool is_stopped = frame.halted == wire::kHaltedOnPurpose;
  for (std::size_t i = 0; i < wiring.couplers.size(); ++i) {
    const CouplerMap& map = wiring.couplers[i];
    if (is_locked(i) && is_out_of_touch(wiring, i, arrived)) couplers_[i].lock_date = {};
    // A halted coupler has no watchdog.
    if (is_powered(i) && is_safe(i) && map.stay_safe && !is_locked(i) &&
        couplers_[i].touched_at != Instant() && is_out_of_touch(wiring, i, arrived)) {
      permit(i);
    }
    if (is_stopped || (!is_powered(i) && is_current(wiring, i, frame, arrived)))
      use(i).touched_at = arrived;
  }
  if (!is_stopped) permits_ = 0;
  const wire::CouplerMask earlier = std::exchange(due_permits_, permits_ & powered_);
  if (due_permits_ == 0) return;
  if (due_permits_ != earlier) awaits_notice_ = true;
  use_due_permits(wiring, arrived, terminals);
}

void Segment::use_due_permits(const Wiring& wiring, Instant now, const Terminals& terminals) {
  if (!terminals.honour_permits(!awaits_notice_)) return;
  for (const std::size_t i : Bits(due_permits_ & permits_)) reset(wiring, i, now);
  due_permits_ = 0;
}

bool Segment::is_out_of_touch(const Wiring& wiring, std::size_t index, Instant now) const {
  const Instant last = couplers_[index].touched_at;
  return last == Instant() || now - last > watchdog(wiring, index) + kLongestHarmlessWait;
}

void Segment::drive(const Wiring& wiring, std::size_t index, ByteView outputs,
                    const wire::Frame& frame, Instant arrived, Terminals& terminals) {
  Coupler& coupler = couplers_[index];
  expire(wiring, index, arrived, terminals);
  if (frame.halted == wire::kNotHalted && !wiring.couplers[index].latched_bits.empty()) {
    Latch& latch = use_latch(index);
    latch.edges.confirm(frame.sampled);
    latch.loss.confirm(frame.sampled);
    drop_stale_edges(wiring, index, arrived);
    latch.ran_at = arrived;
  }
  coupler.halted = frame.halted;
  coupler.followed_at = coupler.touched_at = arrived;
  if (wiring.couplers[index].stay_safe) {
    coupler.lock_date.on_applied(frame);
    const bool waits = frame.halted == wire::kHaltedForInputs;
    if (waits && coupler.locks_at == Instant())
      coupler.locks_at = arrived + (coupler.driving ? Duration() : kLongestHarmlessWait);
    if (coupler.locks_at != Instant() && arrived >= coupler.locks_at) {
      coupler.locked = true;
      coupler.lock_date = {};
    }
    if (!waits) coupler.locks_at = Instant();
  }
  if (frame.halted != wire::kNotHalted) {
    if (!coupler.driving) return;
    coupler.driving = false;
    terminals.go_safe(index, SafeCause::program_halted, arrived);
    return;
  }
  coupler.trip.confirm(frame.sampled);
  if (coupler.locked) return;
  coupler.driving = true;
  told_period_ = period(wiring);
  coupler.expires = arrived + watchdog(wiring, index);
  terminals.apply(index, outputs, frame, arrived);
}

void Segment::expire(const Wiring& wiring, std::size_t index, Instant time, Terminals& terminals) {
  Coupler& coupler = couplers_[index];
  if (!coupler.driving || time <= coupler.expires) return;
  coupler.driving = false;
  coupler.locked = wiring.couplers[index].stay_safe;
  coupler.trip.raise();
  terminals.go_safe(index, SafeCause::watchdog, coupler.expires);
}

Instant Segment::check_watchdogs(const Wiring& wiring, Instant drained, Terminals& terminals) {
  Instant next = kNever;
  for (const std::size_t i : Bits(powered_)) {
    expire(wiring, i, drained, terminals);
    if (couplers_[i].driving) next = std::min(next, couplers_[i].expires + Duration(1));
  }
  return next;
}

wire::Vote Segment::judge(const Wiring& wiring, const wire::Claim& claim, ByteSpan entries) {
  wire::Writer writer(entries);
  for (const std::size_t i : Bits(voting_)) {
    Arbiter& arbiter = couplers_[i].arbiter;
    const wire::Verdict verdict = arbiter.judge(claim);
    writer(wire::Ballot{couplers_[i].life, verdict, arbiter.promised(), arbiter.committed(),
                        arbiter.applied()});
  }
  return {wiring.post, claim.ticket, voting_, writer.written()};
}

wire::Answer Segment::sample(const Wiring& wiring, wire::Cycle asked, Instant now,
                             Terminals& terminals, ByteSpan entries) {
  last_sample_ = std::max(now, last_sample_ + Duration(1));
  wire::Answer answer{wiring.post, clock_, last_sample_, asked};
  wire::Writer writer(entries);
  for (const std::size_t i : Bits(powered_)) {
    const CouplerMap& map = wiring.couplers[i];
    Coupler& coupler = couplers_[i];
    answer.promised = std::max(answer.promised, coupler.arbiter.promised());
    answer.committed = std::max(answer.committed, coupler.arbiter.committed());
    answer.applied = std::max(answer.applied, coupler.arbiter.applied().cycle);
    writer(coupler.life);
    const ByteSpan entry = writer.reserve(1 + map.inputs.size);
    const ByteSpan inputs = entry.subspan(1);
    std::uint8_t& status = entry[0] = kStatusValid;
    if (!coupler.driving && terminals.are_safe(i)) status |= kStatusSafe;
    if (map.stay_safe) {
      status |= coupler.locked ? kStatusLocked : kStatusReleased;
      if (coupler.locked) coupler.lock_date.on_sample(last_sample_);
      if (terminals.only_reads(i)) {
        status |= kStatusOnlyReads;
        coupler.lock_date = {};  // Its machine may yet trip under the other coupler.
      }
    }
    if (coupler.trip.show(last_sample_)) status |= kStatusTripped;
    terminals.sense(i, inputs, last_sample_);
    if (map.latched_bits.empty()) continue;
    notice_inputs(wiring, i, inputs);
    drop_stale_edges(wiring, i, last_sample_);
    latches_[i].edges.show(map.latched_bits, inputs, last_sample_);
    if (latches_[i].loss.show(last_sample_)) status |= kStatusLostEdges;
  }
  answer.present = powered_;
  answer.entries = writer.written();
  answer.identities = wiring.identities;
  if (wiring.identities.empty()) return answer;
  answer.period_tag =
      due_permits_ != 0 && awaits_notice_ ? wire::kAsksForNotice : wire::tag_of(period(wiring));
  answer.takes_old_key = wiring.spare_key.has_value();
  return answer;
}

void Segment::notice_inputs(const Wiring& wiring, std::size_t coupler, ByteView inputs) {
  use_latch(coupler).edges.notice(wiring.couplers[coupler].latched_bits, inputs);
}

void Segment::drop_stale_edges(const Wiring& wiring, std::size_t coupler, Instant now) {
  if (!has_bit(used_latches_, coupler)) return;
  Coupler& state = couplers_[coupler];
  if (state.followed_at == Instant()) state.followed_at = now;
  Latch& latch = latches_[coupler];
  const bool has_run = latch.ran_at != Instant();
  const Duration idle = now - (has_run ? latch.ran_at : state.followed_at);
  if (state.halted == wire::kHaltedOnPurpose || (!has_run && state.halted != wire::kNotHalted) ||
      idle > watchdog(wiring, coupler) + kLongestTakeover) {
    latch.edges.catch_up();
  }
  // No program misses what happened before it first drove the coupler.
  if (latch.edges.take_loss() && has_run) latch.loss.raise();
}

void Segment::lock(std::size_t coupler) {
  use(coupler).locked = true;
  couplers_[coupler].lock_date = {};
  permits_ &= ~bit(coupler);
  due_permits_ &= ~bit(coupler);
}

void Segment::reset(const Wiring& wiring, std::size_t coupler, Instant now) {
  Coupler& state = couplers_[coupler];
  const bool waits = state.locks_at != Instant() && state.followed_at >= state.locks_at;
  if (!is_powered(coupler) || waits || is_out_of_touch(wiring, coupler, now)) return;
  state.locked = false;
  state.lock_date = {};
  permits_ &= ~bit(coupler);
}

void Segment::release(const Wiring& wiring, const wire::Reset& order, Instant now) {
  if (order.clock != clock_) return;
  for (const std::size_t i : Bits(order.named & powered_)) {
    // The operator may have been told by now that one which was held up has failed.
    const bool is_prompt =
        applied_cycle(i) <= order.next && now - couplers_[i].followed_at <= watchdog(wiring, i);
    if (is_prompt && couplers_[i].lock_date.precedes(order)) reset(wiring, i, now);
  }
}

void Segment::permit(std::size_t coupler) {
  lock(coupler);
  permits_ |= bit(coupler);
}

void Segment::power_off(const Wiring& wiring, std::size_t coupler, Instant now,
                        Terminals& terminals) {
  if (wiring.couplers[coupler].stay_safe) lock(coupler);
  if (couplers_[coupler].driving) couplers_[coupler].trip.raise();
  const wire::CouplerMask voting = voting_;
  withdraw(wiring, coupler, now, terminals);
  voting_ = voting;
}

void Segment::withdraw(const Wiring& wiring, std::size_t coupler, Instant now,
                       Terminals& terminals) {
  if (couplers_[coupler].driving) {
    couplers_[coupler].driving = false;
    couplers_[coupler].locked = wiring.couplers[coupler].stay_safe;
    terminals.go_safe(coupler, SafeCause::power_off, now);
  }
  powered_ &= ~bit(coupler);
  voting_ &= ~bit(coupler);
}

void Segment::power_on(std::size_t coupler, bool recalls_trip) {
  if (has_bit(powered_, coupler)) return;
  use(coupler) = {.life = new_life(),
                  .locked = couplers_[coupler].locked,
                  .trip = {recalls_trip && couplers_[coupler].trip.is_unseen},
                  .touched_at = couplers_[coupler].touched_at};
  latches_[coupler].edges.catch_up();
  powered_ |= bit(coupler);
  voting_ |= bit(coupler);
}

}  // namespace vplc::coupler
