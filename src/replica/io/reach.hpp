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

/// Whether a follower can reach the couplers, without which it could not take over. Their answers
/// go to the owner, so it has to ask for itself: one segment in turn, and more if that is silent.
class Reach {
 public:
  /// What an Ack then has as `couplers_heard`, unless it answers a probe.
  static constexpr std::uint8_t kLacking = 255;

  /// What its probes name. A test that is timed must name another.
  static constexpr Cycle kCycle = 1;

  /// Unless it is `presumed`, it lacks reach until its first answer.
  explicit Reach(bool presumed) : unanswered_(presumed ? 0 : kMostUnanswered + 1) {}

  /// Call while the copy holds a scan of a running controller.
  void poll(Context& context, RosterView roster, Instant now);
  /// True if that ends a lack of reach.
  bool on_answer(Instant now);

  [[nodiscard]] bool is_lacking() const { return unanswered_ > kMostUnanswered; }
  [[nodiscard]] Instant deadline() const { return ask_at_; }

 private:
  static constexpr std::uint8_t kMostUnanswered = 4;

  Instant ask_at_ = Instant::min();
  std::uint8_t unanswered_;
  wire::PostIndex last_post_ = 0;
};

}  // namespace vplc::replica
