#include "replica/lane.hpp"

#include "replica/mailbox.hpp"
#include "replica/seat.hpp"
#include "schedule/round.hpp"
#include "wire/memo.hpp"

namespace vplc::replica {
namespace {

/// Each filter remembers a dozen sessions. A seat hears from a few hosts and its own segments.
constexpr std::size_t kFewestReplayFilters = 16;
/// A seat whose role has changed is slower for at most so many turns.
constexpr std::uint32_t kTurnsPerOutline = 128;
constexpr std::size_t kOpenedAtOnce = 8;
/// A lane that has been silent for longer than this waits for none of this lane's copies.
constexpr int kPeriodsOfPartnership = 4;

}  // namespace

Lane::Lane(const LaneConfig& config, Platform& platform, Observer* observer)
    : services_(std::make_unique<Services>(config, platform, observer)),
      door_(config.address, services_->config.host_key, static_cast<std::uint32_t>(config.seed)),
      replays_(kFewestReplayFilters) {}

Lane::~Lane() = default;

void Lane::add(Spec spec, const OnDisk& on_disk) {
  const Entry entry{spec.id, static_cast<std::uint32_t>(seats_.size())};
  services_->spare_effort.allow_for(spec.io.segments.size());
  replays_.resize(replays_.size() + spec.io.segments.size() / 4 + 1);
  by_controller_.insert(std::ranges::upper_bound(by_controller_, spec.id, {}, &Entry::controller),
                        entry);
  seats_.push_back(std::make_unique<Seat>(std::move(spec), on_disk, *services_));
  deadlines_.emplace_back();
  habits_.emplace_back();
  stirred_.emplace_back();
  due_.reserve(seats_.size());
  count_seats();
  note_turn(entry.index);
}

void Lane::count_seats() {
  services_->crowding.set_seats(seats_.size(), std::ranges::count_if(seats_, &Seat::is_usual));
}

const Lane::Entry* Lane::find(std::uint32_t controller) const {
  if (receiver_ != nullptr && receiver_->controller == controller) return receiver_;
  const auto found = std::ranges::lower_bound(by_controller_, controller, {}, &Entry::controller);
  return found != by_controller_.end() && found->controller == controller ? &*found : nullptr;
}

void Lane::note_turn(std::size_t index) {
  deadlines_[index] = seats_[index]->deadline();
  stirred_[index] = 1;
  earliest_.reset();
  Habit& habit = habits_[index];
  if (const Duration period = seats_[index]->period(); period != habit.period) [[unlikely]] {
    habit.period = period;
    shortest_period_ = std::ranges::min_element(habits_, {}, &Habit::period)->period;
  }
  if (habit.turns_left-- > 0) return;
  habit.turns_left = kTurnsPerOutline;
  seats_[index]->outline(habit.lines);
}

Instant Lane::earliest() {
  if (!earliest_) earliest_ = deadlines_.empty() ? kNever : std::ranges::min(deadlines_);
  return *earliest_;
}

bool Lane::with_seat(std::uint32_t controller, auto&& action) {
  const Entry* entry = find(controller);
  if (entry == nullptr) return false;
  action(*seats_[entry->index]);
  note_turn(entry->index);
  return true;
}

void Lane::remove(std::uint32_t controller) {
  const std::uint32_t index = find(controller)->index;
  seats_.erase(seats_.begin() + index);
  count_seats();
  deadlines_.erase(deadlines_.begin() + index);
  habits_.erase(habits_.begin() + index);
  stirred_.erase(stirred_.begin() + index);
  earliest_.reset();
  std::erase_if(by_controller_, [&](const Entry& entry) { return entry.index == index; });
  for (Entry& entry : by_controller_) entry.index -= entry.index > index ? 1 : 0;
}

void Lane::move_seats(std::uint32_t controller, const std::vector<SeatPlace>& seats) {
  with_seat(controller, [&](Seat& seat) { seat.move_seats(seats); });
  count_seats();
}

void Lane::swap_past(std::uint32_t controller, Past& past) {
  with_seat(controller, [&](Seat& seat) { seat.swap_past(past); });
}

void Lane::move_senders(std::uint32_t controller, const Senders& senders) {
  with_seat(controller, [&](Seat& seat) { seat.move_senders(senders); });
}

void Lane::receive(std::span<const net::Received> datagrams) {
  while (!datagrams.empty()) {
    const std::size_t count = std::min(datagrams.size(), kOpenedAtOnce);
    open_together(datagrams.first(count));
    datagrams = datagrams.subspan(count);
  }
  turn_to(nullptr);
}

void Lane::turn_to(const Entry* entry) {
  const Entry* const last = std::exchange(receiver_, entry);
  if (last != nullptr && last != entry) note_turn(last->index);
}

void Lane::open_together(std::span<const net::Received> datagrams) {
  struct Letter {
    const net::Received* datagram;
    wire::Envelope envelope;
    wire::Tag tag;
  };
  std::array<Letter, kOpenedAtOnce> letters;
  std::array<wire::TagJob, kOpenedAtOnce> jobs;
  const LaneConfig& config = services_->config;
  std::size_t count = 0;
  const auto note = [&](wire::Receipt receipt) {
    ++services_->counters.received[static_cast<std::size_t>(receipt)];
  };
  const auto replays_of = [&](const wire::Envelope& envelope) -> wire::ReplayFilter& {
    return replays_[envelope.session % replays_.size()];
  };
  for (const net::Received& datagram : datagrams) {
    const std::optional<wire::Envelope> envelope = wire::read_envelope(datagram.bytes);
    const bool from_field = envelope && envelope->key_name != wire::kHostKeyName;
    const Entry* keyholder = from_field ? find(envelope->key_name) : nullptr;
    if (!envelope || (from_field && keyholder == nullptr)) {
      note(envelope ? wire::Receipt::forged : wire::Receipt::malformed);
      continue;
    }
    // Nothing is noted of a twin, so its tag need not be checked.
    if (config.networks.are_two() && replays_of(*envelope).has_seen(*envelope)) continue;
    __builtin_prefetch(&replays_of(*envelope));
    const Key& own =
        from_field ? seats_[keyholder->index]->coupler_key() : services_->config.host_key;
    const Key& key =
        spare_keys_ == nullptr
            ? own
            : spare_keys_->choose(datagram.bytes, envelope->key_name, own, datagram.arrived);
    letters[count] = {&datagram, *envelope};
    jobs[count] = wire::tag_job(datagram.bytes, key, letters[count].tag);
    ++count;
  }
  wire::compute_tags({jobs.data(), count});
  for (const auto& [datagram, envelope, tag] : std::span(letters).first(count)) {
    if (config.networks.are_two() && replays_of(envelope).has_seen(envelope)) continue;
    const Address self = config.networks.seen_from(envelope.destination.ip, config.address);
    const wire::Receipt receipt =
        wire::verify_tag(datagram->bytes, envelope, tag, self, replays_of(envelope));
    note(receipt == wire::Receipt::accepted
             ? deliver(wire::payload_of(datagram->bytes), envelope, datagram->arrived)
             : receipt);
  }
}

wire::Receipt Lane::deliver(ByteView payload, const wire::Envelope& envelope, Instant arrived) {
  const bool from_field = envelope.key_name != wire::kHostKeyName;
  if (!from_field && envelope.version != wire::kHostProtocol) {
    if (envelope.version == wire::kAtWork) {
      services_->outbox.note_at_work(wire::sender_of(payload), arrived,
                                     wire::tells_of_stall(payload));
    }
    if (envelope.version >= wire::kAtWork) return wire::Receipt::accepted;
    services_->counters.other_protocol = {envelope.version, arrived};
    return wire::Receipt::malformed;
  }
  wanted_at_ = std::min(wanted_at_, arrived);
  if (!from_field) expect(payload);
  bool sound = true;
  for (wire::Reader reader(payload); reader.more();) {
    const wire::Parcel parcel = wire::read_parcel(reader);
    if (!reader.ok()) return wire::Receipt::malformed;
    // A coupler's key speaks for its own controller alone.
    if (from_field && parcel.controller != envelope.key_name) return wire::Receipt::forged;
    if (!from_field && parcel.kind > wire::Kind::last && parcel.kind != wire::Kind::hail) {
      if (Mailbox* const mailbox = services_->config.mailbox;
          mailbox != nullptr && parcel.kind == wire::Memo::kKind)
        mailbox->put(parcel.controller, parcel.body);
      continue;
    }
    turn_to(find(parcel.controller));
    sound = receiver_ != nullptr &&
            seats_[receiver_->index]->receive(parcel, from_field, arrived) && sound;
  }
  return sound ? wire::Receipt::accepted : wire::Receipt::malformed;
}

void Lane::expect(ByteView payload) const {
  for (wire::Reader reader(payload); reader.more();) {
    const wire::Parcel parcel = wire::read_parcel(reader);
    // The seat of an acknowledgement has only just sent its record.
    const Entry* const entry = parcel.kind == wire::Kind::sync ? find(parcel.controller) : nullptr;
    if (entry == nullptr) continue;
    const Outline& lines = habits_[entry->index].lines;
    lines.control.fetch();
    lines.state.fetch();
  }
}

Instant Lane::expected_pass() const {
  return services_->config.spins ? busy_until_ : std::max(busy_until_, wanted_at_);
}

void Lane::tell_of_stall(Instant now) {
  if (seats_.empty()) return;
  const Instant since = std::max(expected_pass(), looked_at_);
  looked_at_ = std::max(looked_at_, now);
  if (!schedule::has_stalled(shortest_period_, since, now)) return;
  services_->outbox.send_word_of_stall(services_->config.address,
                                       since - shortest_period_ * kPeriodsOfPartnership);
}

Instant Lane::poll(Instant drained) {
  Outbox& outbox = services_->outbox;
  const schedule::Crowding& crowding = services_->crowding;
  outbox.set_pace(crowding.applies() ? schedule::ErrandBudget::gap(shortest_period_) : Duration(),
                  crowding.is_on(drained));
  outbox.flush();
  if (!seats_.empty()) note_lateness(drained);
  busy_until_ = drained;
  longest_scan_ = {};
  if (earliest() <= drained) run_due(drained);
  if (outbox.errands_due() <= drained) outbox.send_errands(drained);
  return wanted_at_ = std::max(std::min(earliest(), outbox.errands_due()), drained);
}

void Lane::note_lateness(Instant now) {
  schedule::Recovery& recovery = services_->recovery;
  if (wanted_at_ <= now) {
    // Nothing interrupts a scan, so the wait for one is no sign of trouble.
    const Duration planned = std::clamp(busy_until_ - wanted_at_, Duration(), longest_scan_);
    recovery.note_wait(now - wanted_at_ - std::min(planned, shortest_period_ / 2));
    recovery.advance(shortest_period_, now);
  }
  tell_of_stall(now);
  const Instant expected = expected_pass();
  recovery.note_pass(shortest_period_, expected, now);
  const schedule::Stall stall{now, now - std::min(expected, now)};
  if (!stall.is_long(shortest_period_)) return;
  for (std::size_t index = 0; index < seats_.size(); ++index) {
    Instant& deadline = deadlines_[index];
    if (deadline > now) continue;
    // A scan must first ask for inputs. The others do so with their frames, so it takes that turn.
    const Instant outputs =
        deadline + (seats_[index]->scan_due(deadline) ? shortest_period_ / 2 : Duration());
    // What can still be in time for the watchdog goes at once.
    if (now < outputs + shortest_period_ * 9 / 10) continue;
    deadline = schedule::replayed(outputs, shortest_period_, stall);
  }
  earliest_.reset();
}

void Lane::run_due(Instant drained) {
  due_.clear();
  for (std::uint32_t index = 0; index < seats_.size(); ++index) {
    if (deadlines_[index] > drained) continue;
    habits_[index].lines.control.fetch();
    const std::optional<Duration> scan = seats_[index]->scan_due(drained);
    due_.push_back({scan, scan ? seats_[index]->planned_start() : deadlines_[index], index});
  }
  std::ranges::sort(due_, {}, [](const Due& due) {
    return std::tuple(due.scan.has_value(), due.since, due.index);
  });
  const auto scans =
      std::ranges::find_if(due_, [](const Due& due) { return due.scan.has_value(); });
  // Frames and claims are quick, and wait for no scan.
  run_round({due_.begin(), scans}, drained);
  run_round({scans, due_.end()}, drained);
}

void Lane::run_round(std::span<const Due> due, Instant drained) {
  if (due.empty()) return;
  schedule::Round round(shortest_period_);
  const bool is_alert =
      is_taking_over(drained) || services_->paths.knocked_at > drained - shortest_period_ / 8;
  std::size_t turns = 0;
  Instant now = drained;
  for (; turns < due.size(); ++turns) {
    const auto& [scan, since, index] = due[turns];
    if (scan && !round.has_room(*scan, now)) break;
    // Scans that have time go one by one, or each step of a takeover would wait for a whole round.
    // Very short ones still share their datagrams.
    const bool has_run_long = turns > 0 && now - drained >= shortest_period_ / 200;
    if (scan && has_run_long && is_alert && since > now - shortest_period_ / 4) break;
    (scan ? habits_[index].lines.state : habits_[index].lines.frames).fetch();
    seats_[index]->poll(drained);
    busy_until_ += scan.value_or(Duration());
    if (scan && *scan > shortest_period_ / 8) longest_scan_ = std::max(longest_scan_, *scan);
    if (!scan && turns + 1 < due.size()) continue;
    now = services_->platform.now();
    round.add(now);
  }
  for (const Due& each : due.first(turns)) {
    seats_[each.index]->dispatch(now);
    note_turn(each.index);
  }
  services_->outbox.flush();
}

bool Lane::make_room(std::uint32_t controller, std::size_t program_bytes) {
  const Entry* const entry = find(controller);
  return entry == nullptr || seats_[entry->index]->make_room(program_bytes);
}

void Lane::submit(std::uint32_t controller, Request& request) {
  if (!with_seat(controller, [&](Seat& seat) { seat.submit(request); })) {
    request.finish(Outcome::not_primary);
  }
}

void Lane::on_saved(std::uint32_t controller, const Checkpoint& checkpoint) {
  with_seat(controller, [&](Seat& seat) { seat.on_saved(checkpoint); });
}

void Lane::on_start_saved(std::uint32_t controller, const StartRecord& record) {
  with_seat(controller, [&](Seat& seat) { seat.on_start_saved(record); });
}

void Lane::set_presence(Presence presence) {
  if (services_->presence == presence) return;
  if (!is_stopping(services_->presence)) services_->presence_since = services_->platform.now();
  services_->presence = presence;
  if (presence != Presence::departing) return;
  for (std::uint32_t index = 0; index < seats_.size(); ++index) {
    seats_[index]->resign_if_departing();
    note_turn(index);
  }
}

bool Lane::is_taking_over(Instant now) const {
  return now < services_->taking_over_until;
}

bool Lane::awaits_couplers(Instant now) const {
  return now < services_->awaits_couplers_until;
}

bool Lane::vacated() const {
  return std::ranges::all_of(seats_, &Seat::vacated);
}

SeatStatus Lane::status(std::size_t index) const {
  return seats_[index]->status();
}

const Counters& Lane::counters() const {
  return services_->counters;
}

ByteSpan Lane::memory_of(std::uint32_t controller) {
  const Entry* entry = find(controller);
  return entry != nullptr ? seats_[entry->index]->memory() : ByteSpan();
}

}  // namespace vplc::replica
