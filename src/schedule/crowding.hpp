// A network that is full delays and drops answers. Each controller would then search, recruit and
// repeat all the more, which keeps the network full. So a lane that has had a late answer rations
// that work, to a small share of what its scans send. Nothing here bears on safety.
// journal/crowding.md has the measurements.
#pragma once

#include <cstddef>

#include "base/time.hpp"

namespace vplc::schedule {

/// Each `period` is that of the controller that calls.
class Crowding {
 public:
  void set_seats(std::size_t count) { seats_ = count; }
  /// A lane with fewer seats is no burden to a network, whatever it does.
  [[nodiscard]] bool applies() const { return seats_ >= kFewestSeats; }
  /// Another host has answered late or fallen silent, and no stall explains that.
  void note_late_answer(Duration period, Instant now);
  [[nodiscard]] bool is_on(Instant now) const { return now < until_; }

  /// Whether a new learner may be greeted and filled, which is then charged.
  bool may_recruit(Duration period, Instant now);
  /// The same for a move to a better seat. Those fall due together and can wait, so they are
  /// rationed at all times.
  bool may_improve(Duration period, Instant now);
  /// The same for so many questions that no output waits for: surveys, tests and their repeats.
  bool may_ask(int questions, Duration period, Instant now);

 private:
  static constexpr std::size_t kFewestSeats = 8;

  /// Charges an account with what each seat earns in so many `periods`, unless it is in debt.
  bool charge(Instant& spent_until, int periods, Duration period, Instant now) const;

  std::size_t seats_ = 0;
  Instant until_ = Instant::min();
  Instant moves_spent_until_ = Instant::min();
  Instant questions_spent_until_ = Instant::min();
};

}  // namespace vplc::schedule
