#include "device/enip/roll_call.hpp"

namespace vplc::enip {
namespace {

constexpr Duration kBetweenCalls = std::chrono::seconds(1);
constexpr int kMostUnanswered = 3;

}  // namespace

Instant RollCall::due() const {
  return std::min(asked_at_ + kBetweenCalls, wanted_at_ > asked_at_ ? wanted_at_ : kNever);
}

bool RollCall::is_in_vain() const {
  return unconfirmed_ == kMostUnanswered;
}

void RollCall::await(device::Waits& waits) const {
  session_ ? session_->await(waits) : waits.at_leisure(due());
}

std::optional<Reply> RollCall::ask(device::Waits& waits, Instant lease, Instant now) try {
  if (session_) return session_->step(waits, now, lease);
  if (now < due() || !waits.take_leisure()) return Reply();
  asked_at_ = now;
  // Multicast inputs need no ARP, so the adapter may still take the last primary for the
  // originator.
  if (open_at_ == Instant::min() || ping_) station_.remind();
  if (ping_) ping_->send(now);
  session_.emplace(filters_, adapter_, station_.ip(), terms_, Session::Goal::open, now);
  return Reply();
} catch (const std::system_error& error) {
  // An adapter that has no room for another client still shows that this host's packets reach it.
  const int code = error.code().value();
  if (code == ECONNREFUSED || code == ECONNRESET || code == EPIPE) return Reply{Reply::refused};
  return std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

std::optional<Reply> RollCall::step(device::Waits& waits, Instant lease, Instant now) {
  std::optional<Reply> reply = ask(waits, lease, now);
  if (reply && reply->kind == Reply::incomplete) return std::nullopt;
  if (session_) quickest_ = session_->quickest();
  const bool is_duplicate = reply && reply->is_duplicate;
  // A connection that gets no packet ends after its first timeout.
  if (session_ && session_->has_asked_to_open() && !is_duplicate)
    doubted_until_ = now + std::max(kFirstTimeout, terms_.timeout()) * 5 / 4;
  session_.reset();
  unanswered_ = reply || (ping_ && ping_->receive(now)) ? 0 : unanswered_ + 1;
  unconfirmed_ = is_duplicate ? 0 : std::min(unconfirmed_ + 1, kMostUnanswered);
  if (reply) ping_.reset();
  if (!reply && !ping_) ping_.emplace(adapter_.ip);
  if (unanswered_ == kMostUnanswered)
    throw std::runtime_error("its multicast inputs come, but it answers no request");
  if (!reply || reply->kind == Reply::opened) return reply;
  if (reply->has_other_owner) throw std::runtime_error("another scanner has taken its outputs");
  if (is_duplicate && asked_at_ >= doubted_until_) open_at_ = asked_at_;
  return std::nullopt;
}

}  // namespace vplc::enip
