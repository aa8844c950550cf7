#include "device/enip/driver.hpp"

#include <fmt/core.h>

#include <bit>

#include "device/perishable.hpp"
#include "device/sockets.hpp"
#include "net/expiry.hpp"
#include "os/clock.hpp"

namespace vplc::enip {
namespace {

using namespace std::chrono_literals;
using device::Writing;

constexpr Duration kReopenAfter = 200ms;
constexpr Duration kPatienceForFirstInputs = 2s;
/// An adapter waits at least so long for a connection's first packet.
constexpr Duration kFirstTimeout = 10s;
/// One that only lacks outputs takes a new connection at once. One that has been off or unplugged
/// takes longer than this.
constexpr Duration kQuickestReturn = 500ms;
constexpr int kReadingsToReturn = 3;
/// One may be lost.
constexpr int kSafePackets = 2;
/// In any time it sends at most this many packets more than that time has whole RPIs.
constexpr int kMostEarlyPackets = 3;
constexpr int kInputsPerWatchdog = 3;
/// A flood must leave time for the thread's other devices.
constexpr int kMostPacketsAtOnce = 64;
constexpr std::size_t kRoomForPacket = 600;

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
  return std::bit_cast<device::Memory>(legacy);
}

void Driver::order(const device::Orders& orders) {
  if (is_leaving_) return;
  if (orders.writing != orders_.writing || orders.outputs != orders_.outputs) hurry();
  orders_ = orders;
}

void Driver::leave() {
  order({.writing = writes() ? Writing::safe : Writing::nothing});
  is_leaving_ = true;
}

Instant Driver::next_packet_at() const {
  if (!writes() && link_->has_run) return kNever;
  return is_hurried_ ? link_->send_at - terms_.rpi : link_->send_at;
}

void Driver::await(device::Waits& waits) const {
  if (station_) station_->await(waits);
  if (link_) waits.add(link_->socket.get(), POLLIN);
  if (lease_ == Instant::min() || has_left()) return;
  if (session_) return session_->await(waits);
  waits.until(link_ ? std::min({next_packet_at(), link_->fails_at, link_->announce_at})
                    : paused_until_);
}

void Driver::step(device::Waits& waits, Instant now) {
  if (now >= lease_) lease_ = Instant::min();
  try {
    if (station_) dropped_ += station_->step(waits, lease_);
    if (link_ && (waits.take(link_->socket.get()) || now >= link_->fails_at)) receive(now);
    if (now < lease_ && !has_left()) work(waits, now);
  } catch (const std::runtime_error& error) {
    fail(error.what(), now);
  }
}

void Driver::work(device::Waits& waits, Instant now) {
  if (session_) {
    follow_session(waits, now);
  } else if (!link_ && now >= paused_until_) {
    begin(waits, now);
  }
  if (!link_) return;
  if (now >= link_->fails_at) {
    if (link_->knows_input_number && !safe_.empty()) {
      const bool has_starved =
          link_->starves_from <= silent_since_ && silent_since_ < link_->proven_at;
      doubt_ = std::max(doubt_, has_starved ? Doubt::starved : Doubt::timed_out);
      timed_out_at_ = now;
    }
    throw std::runtime_error(link_->knows_input_number
                                 ? "its inputs have stopped"
                                 : "it takes the connection, but no inputs come to UDP port 2222");
  }
  if (now >= link_->announce_at) {
    // An announcement can be lost, and so can an adapter. Each wait is twice the last.
    station_->announce(now, now - terms_.rpi / 2);
    if (now >= silent_since_) station_->remind();
    link_->announce_at = now + std::max(terms_.rpi, now - silent_since_);
  }
  if (now < next_packet_at() && (writes() || !is_leaving_)) return;
  if (!is_leaving_ || (writes() && link_->safe_packets < kSafePackets)) return send(now);
  link_.reset();
  session_.emplace(filters_, adapter_, station_->ip(), terms_, Session::Goal::close, now);
}

void Driver::begin(device::Waits& waits, Instant now) {
  silent_since_ = std::min(silent_since_, now);
  const std::optional<std::string> obstacle = filters_.guard(adapter_.ip);
  if (obstacle && !obstacle->empty()) throw std::runtime_error(*obstacle);
  is_filtered_ = obstacle.has_value();
  station_.emplace(stations_.towards(adapter_.ip, terms_.originator), adapter_.ip);
  dropped_ += station_->step(waits, lease_);
  if (inherited_.own_ip == 0) {
    station_->announce(now, now - kReopenAfter / 2);
    station_->remind();
    // One that only reads must not end the connection of the coupler that it is to replace.
    session_.emplace(filters_, adapter_, station_->ip(), terms_,
                     writes() ? Session::Goal::replace : Session::Goal::open, now);
    return;
  }
  if (inherited_.own_ip != station_->ip())
    throw std::runtime_error(
        "its connection is another host's, since its 'originator' is \"host\"");
  link_up(inherited_, watchdog_, now);
  inherited_ = {};
  link_->knows_input_number = link_->has_run = link_->has_had_inputs = true;
  link_->clear_from = kNever;
  // However many hosts have sent since, they had only the leases of these scans.
  link_->output_number +=
      (orders_.number - link_->scan) * (orders_.lease_length / terms_.rpi + kMostEarlyPackets);
}

void Driver::follow_session(device::Waits& waits, Instant now) {
  const Reply reply = session_->step(waits, now, lease_);
  if (reply.kind == Reply::incomplete) return;
  session_.reset();
  silent_since_ = kNever;
  if (reply.kind == Reply::closed) return;
  if (reply.kind == Reply::refused)
    throw std::runtime_error("it refuses the connection: " + reply.cause);
  if (reply.kind != Reply::opened) {
    ++dropped_;
    throw std::runtime_error("its answer is not EtherNet/IP, or is to another request");
  }
  const auto& [output_id, input_id, output_interval, input_interval, port] = reply.grant;
  // The first would shorten its timeout.
  if (output_interval < terms_.rpi || input_interval > watchdog_ / kInputsPerWatchdog) {
    throw std::runtime_error(
        fmt::format("it grants outputs every {} and inputs every {}: change 'rpi'",
                    format_duration(output_interval), format_duration(input_interval)));
  }
  link_up({station_->ip(), output_id, input_id, static_cast<std::uint32_t>(input_interval / 1us),
           static_cast<std::uint32_t>(output_interval / 1us), port},
          std::max(watchdog_, kPatienceForFirstInputs), now);
  link_->may_hold = (may_hold_ || orders_.may_be_on) && !safe_.empty() ? 1 : 0;
  link_->starves_from = now + first_timeout() * 3 / 4;
  reading_.is_reopened = true;
  if (now - kQuickestReturn > timed_out_at_) doubt_ = std::min(doubt_, Doubt::timed_out);
}

Duration Driver::first_timeout() const {
  return std::max(kFirstTimeout, granted_timeout());
}

Duration Driver::granted_timeout() const {
  return terms_.timeout() / terms_.rpi * link_->output_interval_us * 1us;
}

void Driver::link_up(const Legacy& legacy, Duration patience, Instant now) {
  link_ = Link{legacy, station_->open(), now, now + patience, now, now};
  link_->proven_at = now + first_timeout() * 5 / 4;
  reading_.written = Writing::nothing;
  silent_since_ = now + legacy.input_interval_us * 1us;
}

void Driver::receive(Instant now) {
  std::array<std::uint8_t, kRoomForPacket> room{};
  for (int count = 0; count < kMostPacketsAtOnce; ++count) {
    const std::optional<device::Arrival> arrival = device::receive_from(link_->socket, room);
    if (!arrival) {
      if (errno == EAGAIN) link_->emptied_at = now;
      return;
    }
    const std::optional<Inputs> inputs = read_inputs(arrival->bytes, terms_);
    if (inputs && arrival->sender == adapter_.ip && inputs->id == link_->input_id &&
        (!link_->knows_input_number ||
         (static_cast<std::int32_t>(inputs->number - link_->input_number) > 0 &&
          now - link_->emptied_at < watchdog_))) {
      take(*inputs, now);
    } else {
      ++dropped_;
    }
  }
}

void Driver::take(const Inputs& inputs, Instant now) {
  const Duration interval = link_->input_interval_us * 1us;
  link_->input_number = inputs.number;
  link_->knows_input_number = true;
  silent_since_ = now + interval;
  link_->announce_at = silent_since_ + std::max(interval, terms_.rpi);
  if (inputs.is_idle && link_->has_had_inputs)
    throw std::runtime_error("its inputs have gone idle");
  link_->fails_at = now + watchdog_;
  if (inputs.is_idle) return listener_.on_state("absent: it marks its inputs as idle");
  link_->has_had_inputs = true;
  bool is_news = link_->readings < kReadingsToReturn && ++link_->readings == kReadingsToReturn;
  if (link_->emptied_at >= link_->proven_at) {
    link_->may_hold = 0;
    is_news = std::exchange(doubt_, Doubt::none) != Doubt::none || is_news;
  }
  reading_.steady = link_->readings == kReadingsToReturn && doubt_ != Doubt::starved;
  reading_.began =
      std::min(link_->emptied_at, reading_.written == Writing::nothing ? kNever : sent_at_);
  reading_.is_unconfirmed = link_->may_be_on();
  reading_.inputs.assign(inputs.data.begin(), inputs.data.end());
  listener_.on_reading(reading_);
  if (is_news) tell_of_service();
}

void Driver::tell_of_service() {
  if (doubt_ == Doubt::none) return listener_.on_state("in service");
  const std::string proof = format_duration(first_timeout() * 5 / 4);
  listener_.on_state(
      doubt_ == Doubt::starved
          ? fmt::format("absent: it seems to get no outputs at UDP port 2222. It returns once a "
                        "connection has lasted {}",
                        proof)
          : fmt::format("in ALARM: it is back, but its outputs are unproven until its new "
                        "connection has lasted {}",
                        proof));
}

void Driver::send(Instant now) {
  // This keeps to kMostEarlyPackets, on which a successor counts.
  link_->send_at = std::max(link_->send_at, now - terms_.rpi / 2) + terms_.rpi;
  is_hurried_ = false;
  const bool drives = orders_.writing == Writing::outputs;
  const Instant deadline = drives ? std::min({lease_, orders_.until, now + watchdog_}) : lease_;
  if (now >= deadline) return;
  if (drives && !lapse_->empty()) throw std::runtime_error(*lapse_);
  write_outputs(packet_, terms_, link_->output_id, ++link_->output_number, writes(),
                drives ? orders_.outputs : safe_);
  if (is_filtered_) net::set_expiry(link_->socket, deadline);
  const sockaddr_in peer =
      device::name_of({adapter_.ip, static_cast<std::uint16_t>(link_->output_port)});
  if (device::Perishable(packet_, deadline).send(link_->socket, &peer) <= 0 || !writes()) return;
  link_->has_run = true;
  link_->safe_packets = drives ? 0 : std::min(link_->safe_packets + 1, kSafePackets);
  reading_.written =
      drives || link_->safe_packets == kSafePackets ? orders_.writing : Writing::nothing;
  sent_at_ = now;
  reading_.ended = os::now();
  if (drives) reading_.is_reopened = false;
  // The quarter is for the ways there and back, and for the adapter's clock.
  link_->clear_from = drives ? kNever
                             : std::min(link_->clear_from,
                                        std::max(now, reading_.ended) + granted_timeout() * 5 / 4);
  reading_.number = orders_.number;
  reading_.outputs.clear();
  if (drives) reading_.outputs = orders_.outputs;
}

void Driver::fail(const std::string& cause, Instant now) {
  // A host that cannot have the address leaves the connection to one that can.
  const bool was_connected = link_ || (station_ && std::exchange(inherited_, {}).own_ip != 0);
  if (link_) may_hold_ = link_->may_be_on();
  session_.reset();
  link_.reset();
  // The adapter is free once the old connection has timed out.
  if (was_connected) eager_until_ = now + 2 * terms_.timeout();
  paused_until_ = now + (now < eager_until_ ? std::min(terms_.rpi, kReopenAfter) : kReopenAfter);
  listener_.on_failure(was_connected);
  listener_.on_state("absent: " + cause);
}

}  // namespace vplc::enip
