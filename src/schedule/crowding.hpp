// A network that is full delays and drops answers. Each controller would then search, recruit and
// repeat all the more, which keeps the network full. So the controllers of a lane take turns at
// the work that no output waits for, and after a late answer the lane rations their questions too.
// Nothing here bears on safety. journal/crowding.md has the measurements.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.hpp"

namespace vplc::schedule {

/// What a controller wants a turn or a question for. Those with no standby have a ration of their
/// own, which the others cannot use up, and which holds the others back.
enum class Need : std::uint8_t { first_standby, other };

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
  /// Turns for a first standby are short, unless the network is crowded.
  bool take_turn(Need need, Duration period, Instant now);
  [[nodiscard]] Instant next_turn(Need need) const { return turns_.free_at(need); }
  /// A standby of this lane has claimed. Outputs wait for that, so no turn begins for a period.
  void note_takeover(Duration period, Instant now);
  /// How long after the first a fill may send the fragment with that `index`, of so `many`. The
  /// turn lasts until the last has left.
  Duration pace_fill(Need need, std::size_t index, std::size_t many, Duration period,
                     Instant began);

  /// Whether so many surveys, tests or their repeats may be sent, which are then charged.
  bool may_ask(Need need, int questions, Duration period, Instant now);

 private:
  static constexpr std::size_t kFewestSeats = 8;

  class Account {
   public:
    [[nodiscard]] Instant free_at(Need need) const {
      return need == Need::first_standby ? for_first_ : for_others_;
    }
    void spend_until(Need need, Instant time);

   private:
    Instant for_first_ = Instant::min();
    Instant for_others_ = Instant::min();
  };

  /// Charges an account with what each seat earns in so many `periods`, unless it is in debt.
  bool charge(Account& account, Need need, int periods, Duration period, Instant now) const;

  std::size_t seats_ = 0;
  std::size_t usual_seats_ = 0;
  Instant until_ = Instant::min();
  Account turns_;
  Account questions_;
};

}  // namespace vplc::schedule
