#include "schedule/crowding.hpp"

#include <algorithm>

namespace vplc::schedule {
namespace {

/// Each usual seat earns its lane one turn, and one question, in so many periods.
constexpr int kPeriodsPerTurn = 30;
constexpr int kPeriodsPerQuestion = 10;
/// A smaller lane earns as much as one with so many seats.
constexpr std::size_t kFewestEarners = 24;
constexpr int kPeriodsOfMemory = 30;
/// A fill sends so many fragments in a period, or more if it would take over kPeriodsPerFill.
constexpr int kFragmentsPerPeriod = 16;
constexpr int kPeriodsPerFill = 4;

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
  const auto earners = static_cast<int>(std::max(usual_seats_, kFewestEarners));
  spent_until = now + paced(period) * periods / earners;
  return true;
}

bool Crowding::take_turn(Duration period, Instant now) {
  return !applies() || charge(next_turn_, kPeriodsPerTurn, period, now);
}

void Crowding::note_takeover(Duration period, Instant now) {
  if (applies()) next_turn_ = std::max(next_turn_, now + paced(period));
}

Duration Crowding::pace_fill(std::size_t index, std::size_t many, Duration period, Instant began) {
  if (!applies()) return {};
  const auto count = static_cast<int>(many);
  const Duration spacing =
      std::min(paced(period) / kFragmentsPerPeriod, paced(period) * kPeriodsPerFill / count);
  next_turn_ = std::max(next_turn_, began + spacing * count);
  return spacing * static_cast<int>(index);
}

bool Crowding::may_ask(int questions, Duration period, Instant now) {
  return !is_on(now) ||
         charge(questions_spent_until_, kPeriodsPerQuestion * questions, period, now);
}

}  // namespace vplc::schedule
