#include "device/enip/knock.hpp"

#include <algorithm>
#include <array>

#include "device/enip/messages.hpp"

namespace vplc::enip {
namespace {

/// No adapter's packet is so short.
constexpr std::array<std::uint8_t, 5> kKnock{'v', 'p', 'l', 'c', '?'};
constexpr std::array<std::uint8_t, 5> kAnswer{'v', 'p', 'l', 'c', '!'};
constexpr int kMostUnanswered = 4;
constexpr Duration kLongestPause = 3 * kKnockEvery;

}  // namespace

bool Door::hear(const device::Arrival& arrival, const os::Descriptor& socket, Instant lease,
                Instant now) {
  if (!std::ranges::equal(arrival.bytes, kKnock)) return false;
  if (now >= lease) return true;
  const sockaddr_in peer = device::name_of({arrival.sender, kIoPort});
  if (sendto(socket.get(), kAnswer.data(), kAnswer.size(), 0,
             reinterpret_cast<const sockaddr*>(&peer), sizeof peer) > 0 &&
      std::exchange(answered_at_, now) < now - kLongestPause) {
    answers_since_ = now;
  }
  return true;
}

bool Door::has_answered_lately(Instant now) const {
  return answered_at_ >= now - kLongestPause &&
         answered_at_ - answers_since_ >= kMostUnanswered * kKnockEvery;
}

void Knocker::knock(os::Descriptor socket, Instant now) {
  std::array<std::uint8_t, kAnswer.size() + 1> room{};
  const std::optional<device::Arrival> last = device::receive_from(socket_, room);
  const bool is_answer = last && std::ranges::equal(last->bytes, kAnswer);
  unanswered_ = is_answer ? 0 : std::min(unanswered_ + 1, kMostUnanswered);
  knocked_at_ = now;
  socket_ = std::move(socket);
  send(socket_.get(), kKnock.data(), kKnock.size(), 0);
}

bool Knocker::gets_no_answer() const {
  return unanswered_ == kMostUnanswered;
}

}  // namespace vplc::enip
