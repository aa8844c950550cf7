#include "schedule/crowding.hpp"

#include <algorithm>

namespace vplc::schedule {
namespace {

/// Each seat earns its lane one move, and one question, in so many periods.
constexpr int kPeriodsPerMove = 30;
constexpr int kPeriodsPerQuestion = 10;
/// A smaller lane earns as much as one with so many seats.
constexpr std::size_t kFewestEarners = 24;
constexpr int kPeriodsOfMemory = 30;

/// Slow controllers must not take minutes to get their standbys.
Duration paced(Duration period) {
  return std::min<Duration>(period, std::chrono::milliseconds(100));
}

}  // namespace

void Crowding::note_late_answer(Duration period, Instant now) {
  if (applies()) until_ = std::max(until_, now + paced(period) * kPeriodsOfMemory);
}

bool Crowding::charge(Instant& spent_until, int periods, Duration period, Instant now) const {
  if (now < spent_until) return false;
  spent_until = now + paced(period) * periods / static_cast<int>(std::max(seats_, kFewestEarners));
  return true;
}

bool Crowding::may_recruit(Duration period, Instant now) {
  if (!is_on(now) || charge(moves_spent_until_, kPeriodsPerMove, period, now)) return true;
  // Otherwise all that have had to wait would go at once when the ration ends.
  until_ = std::max(until_, now + paced(period) * kPeriodsPerQuestion);
  return false;
}

bool Crowding::may_improve(Duration period, Instant now) {
  if (!applies() || is_on(now)) return may_recruit(period, now);
  return charge(moves_spent_until_, kPeriodsPerMove, period, now);
}

bool Crowding::may_ask(int questions, Duration period, Instant now) {
  return !is_on(now) ||
         charge(questions_spent_until_, kPeriodsPerQuestion * questions, period, now);
}

}  // namespace vplc::schedule
