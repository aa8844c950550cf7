#include "device/profinet/caller.hpp"

#include <bit>
#include <tuple>

#include "base/random.hpp"
#include "device/perishable.hpp"
#include "device/sockets.hpp"
#include "net/expiry.hpp"
#include "os/clock.hpp"

namespace vplc::profinet {
namespace {

constexpr Duration kBetweenTries = std::chrono::milliseconds(500);
constexpr int kMostTries = 10;
constexpr int kMostAtOnce = 16;
constexpr std::size_t kLongestDatagram = 2 * kMostAnswerBytes;

}  // namespace

Uuid new_uuid() {
  thread_local Random random(os::calendar_now().count() ^ std::int64_t{gettid()} << 40U);
  auto uuid = std::bit_cast<Uuid>(std::array{random.next(), random.next()});
  uuid[6] = 0x40 | (uuid[6] & 0x0F);
  uuid[8] = 0x80 | (uuid[8] & 0x3F);
  return uuid;
}

Caller::Caller(const ProfinetStation& station, std::uint32_t ip)
    : ip_(ip),
      object_(object_of(station.vendor_id, station.device_id, station.instance)),
      activity_(new_uuid()),
      socket_(device::udp_socket()) {
  // All stations call that one port, and each from any of its own.
  device::set_option(socket_, SOL_SOCKET, SO_REUSEADDR, 1);
  device::bind_to(socket_, {device::own_ip_towards(ip), kProfinetPort});
  os::checked(device::connect_to(socket_, {ip, 0}), "route");
}

void Caller::call(Operation operation, const Bytes& blocks) {
  // A station may forget an activity after a call that belongs to no connection.
  const bool is_alone = operation == Operation::read_implicit;
  call_.emplace(object_, is_alone ? new_uuid() : activity_, is_alone ? 0 : calls_++, operation,
                blocks);
  send_at_ = Instant::min();
  tries_ = 0;
}

void Caller::await(device::Waits& waits) const {
  waits.add(socket_.get(), POLLIN);
  if (call_) waits.until(send_at_);
}

void Caller::send(ByteView datagram, std::uint16_t port, Instant lease) const {
  if (!is_loopback({ip_})) net::set_expiry(socket_, lease);
  const sockaddr_in name = device::name_of({ip_, port});
  std::ignore = device::Perishable(datagram, lease).send(socket_, &name);
  device::Perishable::rest();
}

void Caller::take_callback(ByteView datagram, std::uint16_t port, Instant lease) {
  const std::optional<ByteView> blocks = read_callback(datagram);
  if (!blocks || !offer_ || !says_ready(*blocks, *offer_)) return;
  readiness_ = difference_in(*blocks);
  if (readiness_->empty()) send(answer_callback(datagram, ready_answer(*offer_)), port, lease);
}

std::optional<Answer> Caller::step(device::Waits& waits, Instant lease, Instant now) {
  for (int left = waits.take(socket_.get()) ? kMostAtOnce : 0; left > 0; --left) {
    std::array<U8, kLongestDatagram> room;  // NOLINT(*-init)
    const std::optional<device::Arrival> arrival = device::receive_from(socket_, room);
    if (!arrival) break;
    if (arrival->sender != ip_) continue;
    Call::Outcome outcome = call_ ? call_->take(arrival->bytes) : Call::Outcome();
    if (!outcome.is_taken) take_callback(arrival->bytes, arrival->port, lease);
    if (!outcome.reply.empty()) send(outcome.reply, kProfinetPort, lease);
    if (!outcome.answer) continue;
    call_.reset();
    last_trip_ = now - first_sent_at_;
    return std::move(outcome.answer);
  }
  if (!call_ || now < send_at_) return std::nullopt;
  if (tries_ == 0) first_sent_at_ = now;
  if (tries_++ == kMostTries) {
    throw std::runtime_error(
        "it answers to its name, but no answer to a call comes to UDP port 34964");
  }
  send(call_->datagram(), kProfinetPort, lease);
  send_at_ = now + kBetweenTries;
  return std::nullopt;
}

}  // namespace vplc::profinet
