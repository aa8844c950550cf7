#pragma once

#include "replica/context.hpp"
#include "replica/state/roster.hpp"

namespace vplc::replica {

/// So many of the `posts`, going round from the one after `last`, which moves on.
inline std::uint64_t next_in_turn(std::uint64_t posts, wire::PostIndex& last, int count) {
  std::uint64_t chosen = 0;
  for (; count > 0 && posts != 0; --count) {
    const std::uint64_t later = posts & ~(bit(last) * 2 - 1);
    last = *Bits(later != 0 ? later : posts);
    chosen |= bit(last);
  }
  return chosen;
}

/// Whether a copy can reach a majority of the voters, without which it could not outlive another.
/// A standby sends the frames and the primary gets the answers, so each has to ask for itself: one
/// post in turn, and more while it is in doubt. With no couplers, it asks the witnesses.
class Reach {
 public:
  /// What an Ack then has as `couplers_heard`, unless it answers a probe.
  static constexpr std::uint8_t kLacking = 255;

  /// What its probes name. A test that is timed must name another.
  static constexpr Cycle kCycle = 1;

  /// Unless it is `presumed`, it lacks reach until a majority has answered.
  explicit Reach(bool presumed);

  /// Call while the copy holds a scan of a running controller.
  void poll(Context& context, const Roster& roster, SeatIndex primary, Instant now);
  /// True if that ends a lack of reach.
  bool on_answer(const Context& context, const Roster& roster, wire::PostIndex post);

  [[nodiscard]] bool is_lacking() const { return is_deaf() || lacks_majority_; }
  [[nodiscard]] Instant deadline() const { return ask_at_; }

 private:
  static constexpr std::uint8_t kMostUnanswered = 4;

  [[nodiscard]] bool is_deaf() const { return unanswered_ > kMostUnanswered; }
  void judge(const Context& context, const Roster& roster);

  Instant ask_at_ = Instant::min();
  Instant asked_at_ = Instant::min();
  /// Segments that have yet to answer a probe, and those that it has given up on.
  std::uint64_t awaited_ = 0;
  std::uint64_t silent_;
  /// Rounds of probes since any answer, and probes of each segment since its own.
  std::uint8_t unanswered_ = 0;
  std::array<std::uint8_t, wire::kFirstWitness + kMaxSeats> misses_{};
  /// The posts that it asks in place of segments.
  std::uint64_t witnesses_ = 0;
  /// The witness that would die with the primary.
  CouplerSet doomed_;
  wire::PostIndex last_post_ = 0;
  bool lacks_majority_;
  bool had_majority_;
};

}  // namespace vplc::replica
