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

bool send_to(const os::Descriptor& socket, std::uint32_t ip, ByteView bytes) {
  const sockaddr_in peer = device::name_of({ip, kIoPort});
  return sendto(socket.get(), bytes.data(), bytes.size(), 0,
                reinterpret_cast<const sockaddr*>(&peer), sizeof peer) > 0;
}

}  // namespace

bool is_knock(ByteView datagram) {
  return std::ranges::equal(datagram, kKnock);
}

void Door::answer(std::uint32_t host, Instant now) {
  if (send_to(socket, host, kAnswer) && std::exchange(answered_at_, now) < now - kLongestPause)
    answers_since_ = now;
}

bool Door::has_answered_lately(Instant now) const {
  return answered_at_ >= now - kLongestPause &&
         answered_at_ - answers_since_ >= kMostUnanswered * kKnockEvery;
}

bool Knocker::take_answer() {
  std::array<std::uint8_t, kAnswer.size() + 1> room{};
  const std::optional<device::Arrival> last = device::receive_from(socket, room);
  const bool is_answer = last && std::ranges::equal(last->bytes, kAnswer);
  unanswered_ = is_answer ? 0 : std::min(unanswered_ + 1, kMostUnanswered);
  return is_answer;
}

void Knocker::knock(std::uint32_t ip, Instant now) {
  knocked_at_ = now;
  send_to(socket, ip, kKnock);
}

bool Knocker::gets_no_answer() const {
  return unanswered_ == kMostUnanswered;
}

}  // namespace vplc::enip
