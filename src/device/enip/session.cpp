#include "device/enip/session.hpp"

#include <array>

#include "base/random.hpp"

namespace vplc::enip {
namespace {

/// A modular adapter may configure all of its modules before it answers.
constexpr Duration kPatience = std::chrono::seconds(5);
/// TCP would ask ever more rarely.
constexpr Duration kPatienceToConnect = std::chrono::seconds(1);

}  // namespace

Session::Session(device::Filters& filters, Address adapter, std::uint32_t own_ip,
                 const Terms& terms, Goal goal, Instant now)
    : connection_(filters, adapter, terms.originator),
      terms_(terms),
      goal_(goal),
      serial_(own_ip ^ own_ip >> 16),
      give_up_at_(now + kPatienceToConnect),
      asked_at_(now) {}

void Session::await(device::Waits& waits) const {
  waits.add(connection_.descriptor(), request_.empty() ? POLLIN : POLLOUT);
  waits.until(give_up_at_);
}

Reply Session::receive() {
  std::array<std::uint8_t, 512> room{};
  const std::size_t size = connection_.receive(room);
  received_.insert(received_.end(), room.begin(), room.begin() + size);
  Reply reply = read_reply(received_, serial_);
  if (reply.kind == Reply::incomplete) return reply;
  received_.clear();
  if (awaited_ == Reply::registered) handle_ = reply.session;
  const bool fits = reply.kind == awaited_ || reply.kind == Reply::refused;
  return fits && reply.session == handle_ ? reply : Reply{Reply::malformed};
}

Reply Session::step(device::Waits& waits, Instant now, Instant lease) {
  if (waits.woke_at() >= give_up_at_) throw std::runtime_error("it does not answer");
  // Or the kernel could not repeat a request that was lost.
  connection_.put_off(connection_.bytes_sent(), lease);
  if (!waits.take(connection_.descriptor())) return {};
  if (!request_.empty()) {
    if (connection_.is_made() && connection_.send(request_, lease)) {
      if (awaited_ == Reply::registered) quickest_ = now - asked_at_;
      asked_at_ = now;
      request_.clear();
      give_up_at_ = now + kPatience;
    }
    return {};
  }
  Reply reply = receive();
  quickest_ = std::min(quickest_, now - asked_at_);
  const bool is_in_the_way = reply.is_duplicate && goal_ == Goal::replace;
  if (is_in_the_way || (reply.kind == Reply::registered && goal_ == Goal::close)) {
    if (is_in_the_way) goal_ = Goal::open;
    request_ = forward_close(handle_, terms_, serial_);
    awaited_ = Reply::closed;
  } else if (reply.kind == Reply::registered ||
             (reply.kind == Reply::closed && goal_ != Goal::close)) {
    request_ = forward_open(handle_, terms_, serial_, Random((now - Instant()).count()).next());
    awaited_ = Reply::opened;
  } else {
    return reply;
  }
  return {};
}

}  // namespace vplc::enip
