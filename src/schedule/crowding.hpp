// A network that is full delays and drops answers. Each controller would then search, recruit and
// repeat all the more, which keeps the network full. So the controllers of a lane take turns at
// the work that no output waits for, and after a late answer the lane rations their questions too.
// Nothing here bears on safety. journal/crowding.md has the measurements.
#pragma once

#include <cstddef>

#include "base/time.hpp"

namespace vplc::schedule {

/// Each `period` is that of the controller that calls.
class Crowding {
 public:
  /// The `usual` ones have a copy while all is well, so the lane's calm traffic grows with them.
  void set_seats(std::size_t count, std::size_t usual) {
    seats_ = count;
    usual_seats_ = usual;
  }
  /// A lane with fewer seats is no burden to a network, whatever it does.
  [[nodiscard]] bool applies() const { return seats_ >= kFewestSeats; }
  /// Another host has answered late, and no stall explains that.
  void note_late_answer(Duration period, Instant now);
  [[nodiscard]] bool is_on(Instant now) const { return now < until_; }

  /// A fault gives many controllers the same work at once: to vote a standby out, to find and fill
  /// another, and later to move back. A lane learns that its network is full only from the losses,
  /// so they take turns at all times. False if the caller has to wait for `next_turn`.
  bool take_turn(Duration period, Instant now);
  [[nodiscard]] Instant next_turn() const { return next_turn_; }
  /// A standby of this lane has claimed. Outputs wait for that, so no turn begins for a period.
  void note_takeover(Duration period, Instant now);
  /// How long after the first a fill may send the fragment with that `index`, of so `many`. The
  /// turn lasts until the last has left.
  Duration pace_fill(std::size_t index, std::size_t many, Duration period, Instant began);

  /// Whether so many surveys, tests or their repeats may be sent, which are then charged.
  bool may_ask(int questions, Duration period, Instant now);

 private:
  static constexpr std::size_t kFewestSeats = 8;

  /// Charges an account with what each seat earns in so many `periods`, unless it is in debt.
  bool charge(Instant& spent_until, int periods, Duration period, Instant now) const;

  std::size_t seats_ = 0;
  std::size_t usual_seats_ = 0;
  Instant until_ = Instant::min();
  Instant next_turn_ = Instant::min();
  Instant questions_spent_until_ = Instant::min();
};

}  // namespace vplc::schedule
