#include "device/enip/driver.hpp"

#include <fmt/core.h>

#include <bit>

namespace vplc::enip {
namespace {

using namespace std::chrono_literals;
using device::Writing;

constexpr Duration kReopenAfter = 200ms;
/// A host that is short of CPU loses each connection again, and opening them at once would keep it
/// short. So after that many in a row have ended within that time, each pause is twice the last.
constexpr int kShortLinksToRest = 3;
constexpr Duration kShortLink = 1s;
constexpr int kMostDoublings = 3;
constexpr Duration kPatienceForFirstInputs = 2s;
constexpr int kReadingsToReturn = 3;
/// One may be lost.
constexpr int kSafePackets = 2;
/// Under one scan's lease it sends at most this many packets more than that has whole RPIs.
constexpr int kMostEarlyPackets = 3;
constexpr int kInputsPerWatchdog = 3;
/// With a shorter `watchdog`, a probe would gain little, and every stall would cause some.
constexpr Duration kLeastWatchdogToProbe = 500ms;
/// The first follows so many missing inputs, and at least that time.
constexpr int kInputsBeforeProbe = 3;
constexpr Duration kLeastBeforeProbe = 60ms;
constexpr int kProbesPerWatchdog = 3;
constexpr const char* kHasNoSession =
    "in ALARM: it has no TCP session free, so it cannot be asked whether it gets its outputs";

}  // namespace

Driver::Driver(device::Filters& filters, Stations& stations, Address adapter,
               const EnipConnection& connection, const CouplerMap& coupler,
               device::Listener& listener, const device::Memory& inherited)
    : filters_(filters),
      stations_(stations),
      adapter_(adapter),
      terms_{connection, coupler.inputs.size, coupler.outputs.size},
      safe_(coupler.safe_outputs),
      watchdog_(coupler.watchdog),
      listener_(listener),
      inherited_(std::bit_cast<Legacy>(inherited)) {}

device::Memory Driver::memory() const {
  if (!link_) return std::bit_cast<device::Memory>(inherited_);
  Legacy legacy = static_cast<const Legacy&>(*link_);
  legacy.scan = orders_.number;
  legacy.is_unproven = proof_.is_proven() ? 0 : 1;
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

Instant Driver::next_packet_at() const {
  if ((!writes() && link_->has_run) || proof_.holds_packets()) return kNever;
  if (follows_scans()) return link_->sent_in != orders_.number ? Instant::min() : link_->send_at;
  return is_hurried_ ? link_->send_at - terms_.rpi : link_->send_at;
}

Instant Driver::unheard_since() const {
  if (!link_ || proof_.is_on_trial()) return kNever;
  if (!link_->knows_input_number) return silent_since_ + kPatienceForFirstInputs / 2;
  // It may lack outputs, which a successor would have to find out anew.
  if (!proof_.is_proven()) return kNever;
  return silent_since_ - link_->input_interval_us * 1us;
}

void Driver::await(device::Waits& waits) const {
  const Ear* const ear = link_ ? link_->ear.get() : nullptr;
  if (station_) station_->await(waits, !is_paced_ && ear == nullptr, !is_paced_ || !link_);
  if (ear != nullptr && !is_paced_) waits.add(ear->descriptor(), POLLIN);
  if (lease_ == Instant::min() || has_left()) return;
  if (session_) return session_->await(waits);
  proof_.await(waits);
  if (calls_roll()) roll_call_->await(waits);
  if (probe_) probe_->await(waits);
  if (link_ && !probe_ && link_->probe_at != kNever) waits.at_leisure(link_->probe_at);
  if (!link_ && inherited_.consumer == 0) return waits.at_leisure(paused_until_, haste_);
  waits.until(link_ ? std::min({next_packet_at(), link_->fails_at, link_->announce_at})
                    : paused_until_);
}

void Driver::step(device::Waits& waits, Instant now) {
  if (now >= lease_) lease_ = Instant::min();
  try {
    if (station_)
      dropped_ +=
          station_->step(waits, lease_, is_paced_ || (link_ && now >= link_->fails_at), now);
    if (link_ && link_->ear) {
      if (waits.take(link_->ear->descriptor()) || is_paced_ || now >= link_->fails_at)
        link_->ear->listen(now);
      overhear(now);
    }
    if (now < lease_ && !has_left()) {
      work(waits, now);
    } else if (now < last_chance_ && writes()) {
      take_last_chance(waits, now);
    }
  } catch (const std::runtime_error& error) {
    fail(error.what(), now);
  }
  last_chance_ = Instant::min();
}

void Driver::take_last_chance(device::Waits& waits, Instant now) {
  if (!link_ && inherited_.consumer != 0 && now >= paused_until_) begin(waits, now);
  if (link_ && link_->sent_in != orders_.number && !proof_.holds_packets()) send(now);
}

void Driver::work(device::Waits& waits, Instant now) {
  if (session_) {
    follow_session(waits, now);
  } else if (!link_ && now >= paused_until_ &&
             (inherited_.consumer != 0 || waits.take_leisure(haste_))) {
    begin(waits, now);
  }
  if (!link_) return;
  if (now >= link_->fails_at) {
    if (link_->knows_input_number) proof_.note_silence(silent_since_, now);
    if (proof_.is_on_trial())
      throw std::runtime_error("it was left to time out, to see whether it gets outputs");
    throw std::runtime_error(
        link_->knows_input_number ? "its inputs have stopped"
        : link_->ear ? "it takes the connection, but its multicast inputs do not come here"
                     : "it takes the connection, but no inputs come to UDP port 2222");
  }
  if (calls_roll() && !call_roll(waits, now)) return;
  if ((probe_ || now >= link_->probe_at) && !probe(waits, now)) return;
  proof_.step(waits, now);
  if (now >= link_->announce_at) {
    // An announcement can be lost, and so can an adapter. Each wait is twice the last.
    station_->announce(now, now - terms_.rpi / 2);
    if (now >= silent_since_) station_->remind();
    link_->announce_at = now + std::max(terms_.rpi, now - silent_since_);
  }
  if (now < next_packet_at() && (writes() || !is_leaving_)) return;
  if (!is_leaving_ || (writes() && link_->safe_packets < kSafePackets)) return send(now);
  link_down();
  session_.emplace(filters_, adapter_, station_->ip(), terms_, Session::Goal::close, now);
}

void Driver::begin(device::Waits& waits, Instant now) {
  silent_since_ = std::min(silent_since_, now);
  const std::optional<std::string> obstacle =
      inherited_.consumer != 0 ? filters_.last_guard(adapter_.ip) : filters_.guard(adapter_.ip);
  if (obstacle && !obstacle->empty()) throw std::runtime_error(*obstacle);
  is_filtered_ = obstacle.has_value();
  Station* const known =
      inherited_.consumer != 0 ? stations_.last_towards(adapter_.ip, terms_.originator) : nullptr;
  station_.emplace(known != nullptr ? *known : stations_.towards(adapter_.ip, terms_.originator),
                   adapter_.ip, static_cast<device::Row&>(*this), now);
  dropped_ += station_->step(waits, lease_, false, now);
  if (inherited_.consumer == 0) {
    station_->announce(now, now - kReopenAfter / 2);
    station_->remind();
    // One that only reads must not end the connection of the coupler that it is to replace.
    session_.emplace(filters_, adapter_, station_->ip(), terms_,
                     writes() ? Session::Goal::replace : Session::Goal::open, now);
    return;
  }
  if (inherited_.consumer != station_->ip() && !is_multicast({inherited_.consumer})) {
    proof_.note_earlier_service();
    throw std::runtime_error(
        "its connection is another host's, since its 'originator' is \"host\"");
  }
  link_up(inherited_, watchdog_, Duration(), now);
  link_->lag.doubt(now);
  proof_.inherit(inherited_.is_unproven == 0, first_timeout(), now);
  inherited_ = {};
  link_->knows_input_number = link_->has_run = link_->has_had_inputs = true;
  link_->clear_from = kNever;
  // However many hosts have sent since, they had only the leases of these scans.
  link_->output_number +=
      (orders_.number - link_->scan) * (orders_.lease_length / terms_.rpi + kMostEarlyPackets);
  if (!link_->ear) return;
  link_->heard_after = now - watchdog_;
  link_->ear->listen(now);
  overhear(now);
}

void Driver::follow_session(device::Waits& waits, Instant now) {
  const Reply reply = session_->step(waits, now, lease_);
  if (reply.kind == Reply::incomplete) return;
  const Duration delay = session_->quickest();
  session_.reset();
  silent_since_ = kNever;
  if (reply.kind == Reply::closed) return;
  if (reply.kind == Reply::refused)
    throw std::runtime_error("it refuses the connection: " + reply.cause);
  if (reply.kind != Reply::opened) {
    ++dropped_;
    throw std::runtime_error("its answer is not EtherNet/IP, or is to another request");
  }
  take_grant(reply.grant, delay, now);
}

bool Driver::call_roll(device::Waits& waits, Instant now) {
  roll_call_->want(link_->clear_from);
  const std::optional<Reply> reply = roll_call_->step(waits, lease_, now);
  if (!reply) return true;
  const Duration delay = roll_call_->quickest();
  fail("its connection has ended, though its multicast inputs go on", now);
  take_grant(reply->grant, delay, now);
  return false;
}

bool Driver::probe(device::Waits& waits, Instant now) {
  Reply reply;
  try {
    if (!probe_) {
      if (!waits.take_leisure()) return true;
      link_->probe_at = now + watchdog_ / kProbesPerWatchdog;
      probe_.emplace(filters_, adapter_, station_->ip(), terms_, Session::Goal::open, now);
      return true;
    }
    reply = probe_->step(waits, now, lease_);
  } catch (const std::runtime_error&) {
    // The cable may be out, which the link must ride through.
    reply.kind = Reply::refused;
  }
  if (reply.kind == Reply::incomplete) return true;
  const Duration delay = probe_ ? probe_->quickest() : Duration();
  probe_.reset();
  if (reply.kind != Reply::opened) return true;
  proof_.note_starvation(now);
  fail("it has ended its connection, as it does if it gets no outputs", now);
  take_grant(reply.grant, delay, now);
  return false;
}

void Driver::take_grant(const Grant& grant, Duration delay, Instant now) {
  const auto& [output_id, input_id, output_interval, input_interval, port, inputs_to] = grant;
  if (terms_.multicast && (!is_multicast(inputs_to) || inputs_to.port != kIoPort))
    throw std::runtime_error("it names no multicast group at UDP port 2222: leave out 'multicast'");
  // The first would shorten its timeout.
  if (output_interval < terms_.rpi || input_interval > watchdog_ / kInputsPerWatchdog) {
    throw std::runtime_error(
        fmt::format("it grants outputs every {} and inputs every {}: change 'rpi'",
                    format_duration(output_interval), format_duration(input_interval)));
  }
  link_up({terms_.multicast ? inputs_to.ip : station_->ip(), output_id, input_id,
           static_cast<std::uint32_t>(input_interval / 1us),
           static_cast<std::uint32_t>(output_interval / 1us), port},
          std::max(watchdog_, kPatienceForFirstInputs), delay, now);
  link_->may_hold = (may_hold_ || orders_.may_be_on) && !safe_.empty() ? 1 : 0;
  reading_.is_reopened = true;
  if (!safe_.empty()) proof_.begin(first_timeout(), granted_timeout(), now);
}

Duration Driver::first_timeout() const {
  return std::max(kFirstTimeout, granted_timeout());
}

Duration Driver::granted_timeout() const {
  return terms_.timeout() / terms_.rpi * link_->output_interval_us * 1us;
}

void Driver::link_up(const Legacy& legacy, Duration patience, Duration delay, Instant now) {
  station_->open(now);
  if (is_filtered_) station_->frames().note_filter();
  link_ = Link{legacy, now, now + patience,
               now,    now, QueueWatch(legacy.input_interval_us * 1us, delay, now)};
  reading_.written = Writing::nothing;
  linked_at_ = now;
  link_->contested_until = now + watchdog_;
  reading_.is_seamless = false;
  silent_since_ = now + legacy.input_interval_us * 1us;
  if (!is_multicast({legacy.consumer})) return;
  link_->ear = station_->station().ear_for(adapter_.ip, legacy.consumer, watchdog_, now);
  if (!safe_.empty()) roll_call_.emplace(filters_, adapter_, *station_, terms_, now);
}

void Driver::link_down() {
  stations_.outbox.withdraw(*this);
  link_.reset();
  roll_call_.reset();
  probe_.reset();
  proof_.end();
  if (station_) station_->close();
}

void Driver::overhear(Instant now) {
  const std::shared_ptr<Ear> ear = link_->ear;
  // It has some that an earlier driver has read.
  const bool is_first = link_->heard == 0;
  // A failure ends the link.
  while (const Ear::Packet* const packet = link_ ? ear->after(link_->heard) : nullptr) {
    link_->heard = packet->number;
    const device::Frame frame{device::peer_at({adapter_.ip, kIoPort}), packet->bytes,
                              now - packet->came_at};
    if (!on_frame(frame, packet->came_at, now) && !is_first) ++dropped_;
  }
}

bool Driver::on_frame(const device::Frame& frame, Instant after, Instant now) {
  if (!link_) return true;
  const std::optional<Inputs> inputs = read_inputs(frame.bytes, terms_);
  if (!inputs || inputs->id != link_->input_id ||
      (link_->knows_input_number &&
       (static_cast<std::int32_t>(inputs->number - link_->input_number) <= 0 ||
        after <= now - watchdog_))) {
    return false;
  }
  link_->heard_after = std::max(link_->heard_after, after);
  station_->note_port(device::address_of(frame.peer).port);
  try {
    take(*inputs, std::clamp(now - frame.age, std::min(link_->heard_after, now), now), now);
  } catch (const std::runtime_error& error) {
    fail(error.what(), now);
  }
  return true;
}

void Driver::take(const Inputs& inputs, Instant came_at, Instant now) {
  const Duration interval = link_->input_interval_us * 1us;
  reading_.follows_a_gap = link_->knows_input_number && inputs.number - link_->input_number > 2;
  if (link_->readings == 0 && link_->has_had_inputs)
    reading_.is_seamless = link_->ear && !reading_.follows_a_gap;
  link_->lag.note(inputs.number - link_->input_number, came_at);
  link_->input_number = inputs.number;
  link_->knows_input_number = true;
  silent_since_ = came_at + interval;
  // An announcement goes to the whole network, so one for each stall would be a storm.
  const Duration patience = now < link_->contested_until ? Duration() : watchdog_ / 3;
  link_->announce_at = silent_since_ + std::max({interval, terms_.rpi, patience});
  if (inputs.is_idle && link_->has_had_inputs)
    throw std::runtime_error("its inputs have gone idle");
  link_->fails_at = now + watchdog_;
  if (watchdog_ >= kLeastWatchdogToProbe && writes() && !safe_.empty() && !roll_call_ &&
      proof_.is_proven())
    link_->probe_at = silent_since_ + std::max(kInputsBeforeProbe * interval, kLeastBeforeProbe);
  if (inputs.is_idle) return listener_.on_state("absent: it marks its inputs as idle");
  link_->has_had_inputs = true;
  link_->readings = std::min(link_->readings + 1, kReadingsToReturn);
  if (proof_.note_inputs(link_->heard_after, open_at())) link_->may_hold = 0;
  link_->lag.judge(adapter_.ip, watchdog_, now);
  link_->lag.ask_by_tcp(adapter_, now);
  // No packet in run mode can prove one that is only read until a deploy has added it.
  const bool is_only_read = !writes() && (orders_.sets_up || orders_.lease_length == Duration());
  reading_.steady = link_->readings == kReadingsToReturn && !link_->lag.is_late() &&
                    (is_only_read || !proof_.keeps_out());
  if (reading_.steady) proof_.note_service();
  reading_.began = std::min({link_->heard_after, now - link_->lag.excess(),
                             reading_.written == Writing::nothing ? kNever : sent_at_});
  reading_.is_unconfirmed = may_be_on();
  // That is as good as a new connection. To be sure of safe values may take 12.5 s more, for which
  // a second trip or a takeover would otherwise keep the line standing.
  if (open_at() >= link_->clear_from) reading_.is_reopened = true;
  reading_.inputs.assign(inputs.data.begin(), inputs.data.end());
  listener_.on_reading(reading_);
  if (link_->readings == kReadingsToReturn) tell_of_service(now);
}

void Driver::tell_of_service(Instant now) {
  const bool is_unasked = roll_call_ && roll_call_->is_in_vain();
  const bool is_well = !link_->lag.is_late() && proof_.is_proven() && !is_unasked;
  if (std::exchange(link_->is_settled, is_well) && is_well) return;
  const std::string state = link_->lag.is_late() ? std::string("absent: ") + QueueWatch::kQueued
                            : is_unasked && !proof_.keeps_out() ? kHasNoSession
                                                                : proof_.state(now);
  if (!state.empty()) listener_.on_state(state);
}

void Driver::send(Instant now) {
  // This keeps to kMostEarlyPackets, on which a successor counts.
  link_->send_at = std::max(link_->send_at, now - terms_.rpi / 2) + terms_.rpi;
  // The eighth lets the next scan's packet come before a repeat that is due with it.
  if (std::exchange(link_->sent_in, orders_.number) != orders_.number && follows_scans())
    link_->send_at = now + terms_.rpi * 9 / 8;
  is_hurried_ = false;
  const bool drives = orders_.writing == Writing::outputs;
  const Instant allowed = std::max(lease_, last_chance_);
  const Instant deadline = drives ? std::min({allowed, orders_.until, now + watchdog_}) : allowed;
  if (now >= deadline) return;
  if (drives && !lapse_->empty()) throw std::runtime_error(*lapse_);
  write_outputs(packet_.bytes, terms_, link_->output_id, ++link_->output_number, writes(),
                drives ? orders_.outputs : safe_);
  packet_.writing = orders_.writing;
  packet_.number = orders_.number;
  packet_.at = now;
  stations_.outbox.post(*this, station_->frames(),
                        {device::peer_at({adapter_.ip, link_->output_port}), packet_.bytes},
                        deadline);
}

void Driver::on_sent(Instant ended) {
  if (packet_.writing == Writing::nothing) return;
  const bool drives = packet_.writing == Writing::outputs;
  link_->has_run = true;
  proof_.note_packet(drives, packet_.at);
  link_->safe_packets = drives ? 0 : std::min(link_->safe_packets + 1, kSafePackets);
  reading_.written =
      drives || link_->safe_packets == kSafePackets ? packet_.writing : Writing::nothing;
  sent_at_ = packet_.at;
  reading_.ended = ended;
  if (drives) reading_.is_reopened = false;
  // The quarter is for the ways there and back, and for the adapter's clock.
  link_->clear_from =
      drives ? kNever
             : std::min(link_->clear_from, std::max(sent_at_, ended) + granted_timeout() * 5 / 4);
  reading_.number = packet_.number;
  const ByteView outputs = ByteView(packet_.bytes).last(drives ? safe_.size() : 0);
  reading_.outputs.assign(outputs.begin(), outputs.end());
}

void Driver::fail(const std::string& cause, Instant now) {
  // A host that cannot have the address leaves the connection to one that can.
  const bool was_connected = link_ || (station_ && std::exchange(inherited_, {}).consumer != 0);
  if (link_) may_hold_ = may_be_on();
  // A trial ends the connection on purpose.
  if (link_ && !proof_.is_on_trial())
    short_links_ = now - linked_at_ < kShortLink ? short_links_ + 1 : 0;
  const bool rests = link_ && !proof_.is_on_trial() && short_links_ >= kShortLinksToRest;
  session_.reset();
  link_down();
  // The adapter is free once the old connection has timed out.
  if (was_connected) eager_until_ = rests ? now : now + 2 * terms_.timeout();
  haste_ = now < eager_until_ ? device::Haste::pressing : device::Haste::patient;
  paused_until_ = now + (now < eager_until_ ? std::min(terms_.rpi, kReopenAfter) : kReopenAfter);
  if (rests)
    paused_until_ =
        now + kReopenAfter * (1 << std::min(short_links_ - kShortLinksToRest, kMostDoublings));
  listener_.on_failure(was_connected);
  listener_.on_state("absent: " + cause);
}

}  // namespace vplc::enip
