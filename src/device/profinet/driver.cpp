#include "device/profinet/driver.hpp"

#include <bit>

namespace vplc::profinet {
namespace {

using namespace std::chrono_literals;
using device::Writing;

constexpr Duration kReopenAfter = 1s;
constexpr Duration kEagerReopenAfter = 50ms;
/// A station need send no frames until it has its parameters, and each call has a limit of its own.
constexpr Duration kPatienceForFirstInputs = 10s;
constexpr int kReadingsToReturn = 3;
/// One may be lost.
constexpr int kSafeFrames = 2;
/// Under one scan's lease it sends at most this many frames more than that has whole cycles.
constexpr int kMostEarlyFrames = 3;

}  // namespace

Driver::Driver(Ports& ports, const DeviceMap& device, const CouplerMap& coupler,
               device::Listener& listener, const device::Memory& inherited)
    : ports_(ports),
      ip_(device.address.ip),
      coupler_(device.coupler),
      station_(device.profinet.value()),
      safe_(coupler.safe_outputs),
      watchdog_(coupler.watchdog),
      listener_(listener),
      inherited_(std::bit_cast<Legacy>(inherited)),
      mac_(inherited_.station),
      reading_{.inputs = Bytes(coupler.inputs.size)} {}

device::Memory Driver::memory() const {
  if (!link_ || !link_->is_ready) return std::bit_cast<device::Memory>(inherited_);
  Legacy legacy = static_cast<const Legacy&>(*link_);
  legacy.scan = orders_.number;
  legacy.may_have_diagnoses = link_->reports.may_have_diagnoses() ? 1 : 0;
  return std::bit_cast<device::Memory>(legacy);
}

void Driver::order(const device::Orders& orders) {
  if (is_leaving_) return;
  if (orders.writing != orders_.writing || orders.outputs != orders_.outputs) hurry();
  orders_ = orders;
  if (orders.watchdog != Duration()) watchdog_ = orders.watchdog;
}

void Driver::leave() {
  order({.writing = writes() ? Writing::safe : Writing::nothing});
  is_leaving_ = true;
}

std::uint64_t Driver::frames_per_scan() const {
  return orders_.lease_length / station_.cycle + kMostEarlyFrames;
}

Instant Driver::next_frame_at() const {
  if (!writes() && link_->has_run) return kNever;
  if (follows_scans()) return link_->sent_in != orders_.number ? Instant::min() : link_->send_at;
  return is_hurried_ ? link_->send_at - station_.cycle : link_->send_at;
}

Instant Driver::unheard_since() const {
  return link_ && link_->may_serve ? silent_since_ - station_.cycle : kNever;
}

AlarmPath Driver::alarm_path() const {
  return {link_->station, station_.controller_mac, link_->alarm_end, link_->input_id};
}

void Driver::await(device::Waits& waits) const {
  if (user_ && !is_paced_) waits.add(user_->port().frames().descriptor(), POLLIN);
  if (lease_ == Instant::min() || has_left()) return;
  if (start_up_) start_up_->await(waits);
  if (link_) {
    link_->reports.await(waits);
    waits.until(std::min({next_frame_at(), link_->fails_at, link_->announce_at}));
  } else if (search_) {
    waits.at_leisure(search_->due());
  } else if (!start_up_) {
    inherited_.station != 0 ? waits.until(paused_until_) : waits.at_leisure(paused_until_);
  }
}

void Driver::step(device::Waits& waits, Instant now) {
  if (now >= lease_) lease_ = Instant::min();
  try {
    if (user_)
      dropped_ += user_->port().read(waits, is_paced_ || (link_ && now >= link_->fails_at), now);
    if (now < lease_ && !has_left()) work(waits, now);
  } catch (const std::runtime_error& error) {
    fail(error.what(), now);
  }
}

void Driver::work(device::Waits& waits, Instant now) {
  if (search_) {
    if (now < search_->due() || !waits.take_leisure()) return;
    const std::optional<std::uint64_t> found = search_->step(lease_, now);
    if (!found) return;
    search_.reset();
    silent_since_ = kNever;
    user_->listen_to(mac_ = *found);
    start_up_.emplace(station_, ip_, mac_, coupler_, is_legacy_);
  } else if (!link_ && !start_up_ && now >= paused_until_) {
    if (inherited_.station != 0) {
      inherit(now);
    } else if (waits.take_leisure()) {
      begin(now);
    }
  }
  if (start_up_) follow_start_up(waits, now);
  if (link_) tend_link(waits, now);
}

void Driver::begin(Instant now) {
  silent_since_ = std::min(silent_since_, now);
  const Way& way = ports_.towards(ip_, station_.controller_mac);
  if (!user_ || &user_->port() != way.port)
    user_.emplace(*way.port, static_cast<device::Row&>(*this), now);
  search_.emplace(station_, ip_, *user_, way.interface, mac_).step(lease_, now);
}

void Driver::inherit(Instant now) {
  // A host that has no way to the station leaves the connection to one that has.
  user_.emplace(*ports_.last_towards(ip_, station_.controller_mac).port,
                static_cast<device::Row&>(*this), now);
  user_->listen_to(mac_);
  link_up(std::exchange(inherited_, {}), watchdog_, Duration(), now);
  link_->reports.inherit(link_->may_have_diagnoses != 0);
  link_->is_ready = link_->has_run = link_->may_serve = true;
  link_->announce_at = link_->inputs_owed_from = link_->receipts_owed_from = now;
  // However many hosts have sent since, they had only the leases of these scans.
  link_->counter += (orders_.number - link_->scan) * frames_per_scan() * link_->counter_step;
}

void Driver::follow_start_up(device::Waits& waits, Instant now) {
  try {
    if (start_up_->step(waits, lease_, now) && link_) {
      link_->lag.limit(start_up_->last_trip());
      link_->fails_at = now + kPatienceForFirstInputs;
    }
  } catch (const std::runtime_error&) {
    take_grant(now);  // So that the failure ends it.
    throw;
  }
  take_grant(now);
  if (start_up_->is_overdue(now))
    listener_.on_state(
        "absent: it has not said that it is ready. Check its modules' sizes, and that UDP port "
        "34964 is open here");
  if (!link_ || !start_up_->is_ready()) return;
  link_->is_ready = true;
  link_->inputs_owed_from = now + std::max(watchdog_, kReopenAfter);
  link_->fails_at = std::min(link_->fails_at, link_->inputs_owed_from);
  link_->reports.adopt(std::move(*start_up_).finish(), now);
  start_up_.reset();
}

void Driver::take_grant(Instant now) {
  const std::optional<Grant>& grant = start_up_->grant();
  if (link_ || !grant) return;
  is_legacy_ = start_up_->offer().is_legacy;
  // A frame counts for its cycle, unless a successor's jump would then look like a step back.
  const std::uint64_t scans = 2 * (station_.timeout() / std::max(orders_.lease_length, kTick) + 1);
  auto counter_step = static_cast<U16>(station_.cycle / kTick);
  while (counter_step > 1 && scans * frames_per_scan() * counter_step > kLongestStep)
    counter_step /= 2;
  link_up({.input_id = start_up_->offer().input_id,
           .output_id = grant->output_id,
           .station = grant->station,
           .counter_step = counter_step,
           .alarm_end = grant->alarm_end},
          kPatienceForFirstInputs, start_up_->last_trip(), now);
  // Its fault action may be to hold the outputs of an earlier connection.
  if (!orders_.may_be_on || safe_.empty()) link_->clear_from = Instant::min();
  reading_.is_reopened = true;
}

void Driver::link_up(const Legacy& legacy, Duration patience, Duration delay, Instant now) {
  link_.emplace(
      Link{legacy, Reports(station_, ip_), enip::QueueWatch(kTick, delay, now),
           blank_outputs(legacy.station, station_.controller_mac, legacy.output_id, outputs_), now,
           now + patience, now, now + watchdog_});
  // They may have waited in a queue from the first.
  link_->lag.doubt(now);
  reading_.written = Writing::nothing;
  silent_since_ = now + station_.cycle;
}

void Driver::tend_link(device::Waits& waits, Instant now) {
  if (now >= link_->fails_at) {
    throw std::runtime_error(link_->input_counter || link_->has_run
                                 ? "its inputs have stopped"
                                 : "it takes the connection, but no inputs come");
  }
  if (now >= link_->announce_at) {
    user_->port().announce(lease_, now, now - station_.cycle / 2);
    // One can be lost, or be undone by the last frames of the host before.
    link_->announce_at = now < link_->contested_until ? now + station_.cycle : kNever;
  }
  if (link_->reports.step(waits, user_->port(), lease_, now)) link_->has_news = true;
  if (now < next_frame_at() && (writes() || !is_leaving_)) return;
  const bool owes_safe = writes() && link_->is_ready && link_->safe_frames < kSafeFrames;
  is_leaving_ && !owes_safe ? link_down() : send(now);
}

void Driver::link_down() {
  ports_.outbox.withdraw(*this);
  start_up_.reset();
  if (!link_) return;
  const Bytes last = abort_frame(alarm_path());
  link_.reset();
  try {
    user_->port().send(last, lease_);
  } catch (const std::system_error&) {
    return;  // The station times out instead.
  }
}

bool Driver::on_frame(const device::Frame& frame, Instant after, Instant now) {
  if (search_) return search_->take(frame.bytes, now) || frame.peer == mac_;
  // Its first frames can overtake its grant, and its last ones follow the end.
  if (!link_) return frame.peer == mac_;
  const Envelope envelope = open_frame(frame.bytes);
  if (envelope.sender != link_->station) return false;
  if (envelope.id != link_->input_id)
    return take_alarm(envelope, now) || take_identity(frame.bytes, after, now);
  const std::optional<Inputs> inputs = read_inputs(envelope.content, inputs_);
  if (!inputs || after <= now - watchdog_) return false;
  const U16 step = inputs->counter - link_->input_counter.value_or(inputs->counter - 1);
  if (step == 0 || step > kLongestStep) return false;
  link_->input_counter = inputs->counter;
  link_->heard_after = std::max(link_->heard_after, after);
  const Instant came_at = std::clamp(now - frame.age, std::min(link_->heard_after, now), now);
  link_->lag.note(step, came_at);
  reading_.follows_a_gap = step * kTick > station_.cycle * 5 / 2;
  silent_since_ = came_at + station_.cycle;
  if (link_->announce_at != kNever) {
    link_->announce_at = now < link_->contested_until ? silent_since_ + station_.cycle : kNever;
  }
  link_->fails_at = now + (link_->is_ready ? watchdog_ : kPatienceForFirstInputs);
  try {
    // A queue may form while the station gets ready.
    link_->lag.judge(ip_, watchdog_, now);
    // No firewall blocks DCP. Only this station answers to its name.
    if (now < lease_ && link_->lag.takes_other_turn(now))
      user_->port().send(identify(station_.controller_mac, enip::Ping::stamp(now), station_.name),
                         lease_);
    if (link_->is_ready) take(*inputs, now);
  } catch (const std::runtime_error& error) {
    fail(error.what(), now);
  }
  return true;
}

bool Driver::take_identity(ByteView frame, Instant after, Instant now) {
  const std::optional<Identity> identity = read_identity(frame);
  const auto trip = identity ? enip::Ping::trip_of(identity->ticket, after, now) : std::nullopt;
  if (trip) link_->lag.hear(trip->least, trip->most, now);
  return trip.has_value();
}

bool Driver::take_alarm(const Envelope& frame, Instant now) {
  const std::optional<Alarm> alarm = read_alarm(frame, alarm_path());
  if (!alarm) return false;
  if (alarm->kind == Alarm::Kind::end) {
    fail(alarm->text, now);
  } else if (alarm->kind == Alarm::Kind::modules) {
    fail("it reports " + alarm->text, now);
  } else if (link_->reports.take(*alarm, now)) {
    listener_.on_event(alarm->text);
  }
  return true;
}

std::string Driver::fault_in(const Inputs& inputs, Instant now) const {
  if (link_->lag.is_late()) return enip::QueueWatch::kQueued;
  if (!inputs.is_valid) return "it marks all its inputs as invalid";
  if (const ProfinetSubmodule* const bad = inputs.bad_provider)
    return name_place(bad->slot, bad->subslot) + " marks its inputs as bad";
  const ProfinetSubmodule* const bad = inputs.bad_consumer;
  if (bad == nullptr || now < link_->receipts_owed_from) return "";
  return name_place(bad->slot, bad->subslot) + " does not take its outputs";
}

void Driver::take(const Inputs& inputs, Instant now) {
  Link& link = *link_;
  link.reports.note_problem(inputs.has_problem);
  const bool takes_outputs = inputs.bad_consumer == nullptr;
  if (takes_outputs && link.has_run) link.receipts_owed_from = Instant::min();
  const std::string fault = fault_in(inputs, now);
  // A station that a deploy is to add is only read until then, and so is offered no outputs.
  const bool is_only_read = !writes() && orders_.sets_up;
  const bool is_good = fault.empty() && (takes_outputs || is_only_read || link.may_serve);
  link.good_readings = is_good ? std::min(link.good_readings + 1, kReadingsToReturn) : 0;
  if (is_good) copy_inputs(inputs, inputs_, reading_.inputs);
  reading_.steady = link.good_readings == kReadingsToReturn;
  if (reading_.steady) link.inputs_owed_from = Instant::min();
  // The connection stays, so that the station gets its safe values and can say when it is well.
  const bool trips = link.may_serve && !is_good;
  link.may_serve = is_good && (link.may_serve || reading_.steady);
  if (trips) listener_.on_failure(true);
  has_judged_ = has_judged_ || link.may_serve || trips;
  reading_.began = std::min({link.heard_after, now - link.lag.excess(),
                             reading_.written == Writing::nothing ? kNever : sent_at_});
  reading_.is_refused = !takes_outputs;
  reading_.is_unconfirmed = link.heard_after < link.clear_from || !takes_outputs;
  if (link.heard_after >= link.clear_from) reading_.is_reopened = true;
  if (is_good || has_judged_) listener_.on_reading(reading_);
  if (now < link.inputs_owed_from || (fault.empty() && !reading_.steady)) return;
  if (fault != link.fault || link.has_news) {
    link.fault = fault;
    tell_of_service();
  }
}

void Driver::tell_of_service() {
  link_->has_news = false;
  const std::string& diagnoses = link_->reports.diagnoses();
  const std::string reported = diagnoses.empty() ? "" : "reports " + diagnoses;
  if (!link_->fault.empty()) {
    listener_.on_state("absent: " + link_->fault +
                       (reported.empty() ? "" : ", and it " + reported));
  } else {
    listener_.on_state(reported.empty() ? "in service" : "in ALARM: it serves, but " + reported);
  }
}

void Driver::send(Instant now) {
  const Duration cycle = station_.cycle;
  // This keeps to kMostEarlyFrames, on which a successor counts.
  link_->send_at = std::max(link_->send_at, now - cycle / 2) + cycle;
  // The eighth lets the next scan's frame come before a repeat that is due with it.
  if (std::exchange(link_->sent_in, orders_.number) != orders_.number && follows_scans())
    link_->send_at = now + cycle * 9 / 8;
  is_hurried_ = false;
  const Writing writing = link_->is_ready ? orders_.writing : Writing::nothing;
  const bool drives = writing == Writing::outputs;
  const Instant deadline = drives ? std::min({lease_, orders_.until, now + watchdog_}) : lease_;
  if (now >= deadline) return;
  if (drives && !lapse_->empty()) throw std::runtime_error(*lapse_);
  posted_.outputs = drives ? orders_.outputs : safe_;
  posted_.writing = writing;
  posted_.number = orders_.number;
  posted_.at = now;
  write_outputs(link_->frame, outputs_, link_->counter += link_->counter_step,
                writing != Writing::nothing ? &posted_.outputs : nullptr);
  ports_.outbox.post(*this, user_->port().frames(), {link_->station, link_->frame}, deadline);
}

void Driver::on_sent(Instant ended) {
  if (posted_.writing == Writing::nothing) return;
  const bool drives = posted_.writing == Writing::outputs;
  link_->has_run = true;
  link_->receipts_owed_from = std::min(link_->receipts_owed_from, ended + watchdog_);
  link_->safe_frames = drives ? 0 : std::min(link_->safe_frames + 1, kSafeFrames);
  reading_.written =
      drives || link_->safe_frames == kSafeFrames ? posted_.writing : Writing::nothing;
  sent_at_ = posted_.at;
  reading_.ended = ended;
  if (drives) reading_.is_reopened = false;
  // The quarter is for the ways there and back, and for the station's clock.
  link_->clear_from =
      drives ? kNever : std::min(link_->clear_from, ended + station_.timeout() * 5 / 4);
  reading_.number = posted_.number;
  reading_.outputs.assign(posted_.outputs.begin(),
                          drives ? posted_.outputs.end() : posted_.outputs.begin());
}

void Driver::fail(const std::string& cause, Instant now) {
  const bool was_connected = link_ && link_->is_ready;
  search_.reset();
  link_down();
  if (was_connected) eager_until_ = now + 2 * station_.timeout();
  paused_until_ = now + (now < eager_until_ ? kEagerReopenAfter : kReopenAfter);
  has_judged_ = has_judged_ || was_connected;
  listener_.on_failure(was_connected);
  listener_.on_state("absent: " + cause);
}

}  // namespace vplc::profinet
