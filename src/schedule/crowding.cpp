#include "schedule/crowding.hpp"

#include <algorithm>

namespace vplc::schedule {
namespace {

/// Each usual seat earns its lane one turn, and one question, in so many periods.
constexpr int kPeriodsPerTurn = 30;
constexpr int kPeriodsPerQuestion = 10;
/// For a first standby. With shorter turns, a death trips lines on cables that pass three times the
/// calm packets.
constexpr int kPeriodsPerShortTurn = 24;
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

void Crowding::Account::spend_until(Need need, Instant time) {
  if (need == Need::first_standby) for_first_ = std::max(for_first_, time);
  for_others_ = std::max(for_others_, time);
}

bool Crowding::charge(Account& account, Need need, int periods, Duration period,
                      Instant now) const {
  if (now < account.free_at(need)) return false;
  const auto earners = static_cast<int>(std::max(usual_seats_, kFewestEarners));
  account.spend_until(need, now + paced(period) * periods / earners);
  return true;
}

bool Crowding::take_turn(Need need, Duration period, Instant now) {
  if (!applies()) return true;
  if (need != Need::first_standby) return charge(turns_, need, kPeriodsPerTurn, period, now);
  if (!is_on(now)) return charge(turns_, need, kPeriodsPerShortTurn, period, now);
  if (charge(turns_, need, kPeriodsPerTurn, period, now)) return true;
  // A crowd lasts while first standbys wait, or all of those would flood the network as it ends.
  until_ = std::max(until_, next_turn(need) + paced(period) * kPeriodsPerQuestion);
  return false;
}

void Crowding::note_takeover(Duration period, Instant now) {
  if (applies()) turns_.spend_until(Need::first_standby, now + paced(period));
}

Duration Crowding::pace_fill(Need need, std::size_t index, std::size_t many, Duration period,
                             Instant began) {
  if (!applies() || (need == Need::first_standby && !is_on(began))) return {};
  const auto count = static_cast<int>(many);
  const Duration spacing =
      std::min(paced(period) / kFragmentsPerPeriod, paced(period) * kPeriodsPerFill / count);
  turns_.spend_until(need, began + spacing * count);
  return spacing * static_cast<int>(index);
}

bool Crowding::may_ask(Need need, int questions, Duration period, Instant now) {
  return !is_on(now) || charge(questions_, need, kPeriodsPerQuestion * questions, period, now);
}

}  // namespace vplc::schedule
