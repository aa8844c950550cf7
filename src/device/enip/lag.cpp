#include "device/enip/lag.hpp"

#include <algorithm>
#include <utility>

namespace vplc::enip {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLeastBetweenPings = 25ms;
/// For an adapter that answers none.
constexpr Duration kMostBetweenPings = 250ms;
constexpr int kPingsPerSilence = 32;
constexpr Duration kLongestSilence = 10s;
constexpr Duration kUnknown = 24h;
/// No sound connection outlasts so many lost packets.
constexpr std::uint32_t kMostStep = 1U << 20U;

}  // namespace

void Lag::doubt(Instant now) {
  behind_ = kUnknown;
  // A takeover has enough to do.
  if (excess() == Duration()) asked_at_ = now + kMostBetweenPings;
}

void Lag::note(std::uint32_t step, Instant now) {
  const Instant last = std::exchange(came_at_, now);
  if (last == kNever) return;
  behind_ = std::max(behind_ + (now - last) - interval_ * std::min(step, kMostStep), Duration());
}

bool Lag::is_suspect() const {
  return behind_ >= kSlack / 2 + interval_ || excess() > Duration();
}

bool Lag::take_turn(Instant now) {
  if (!is_suspect()) return false;
  unanswered_since_ = std::min(unanswered_since_, now);
  const Duration pause = std::clamp((now - unanswered_since_) / kPingsPerSilence,
                                    kLeastBetweenPings, kMostBetweenPings);
  if (now - pause < asked_at_) return false;
  asked_at_ = now;
  return true;
}

void Lag::hear(Duration least, Duration most, Instant now) {
  behind_ = std::min(std::max(behind_, shown_), most);
  // One late answer may be this machine's own stall, between the clock and the ping.
  shown_ = std::min({behind_, least, std::exchange(last_trip_, least)});
  heard_at_ = now;
  unanswered_since_ = kNever;
}

bool Lag::is_outdated(Instant now) const {
  return excess() > Duration() && now - heard_at_ >= kLongestSilence;
}

}  // namespace vplc::enip
