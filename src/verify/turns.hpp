// Lets a judging thread work in the idle moments of a thread that spins on the same CPU.
#pragma once

#include "os/clock.hpp"
#include "os/thread.hpp"

namespace vplc::verify {

/// When the calling thread's turn ends. Never, for a thread that has a CPU to itself.
inline thread_local Instant turn_ends = kNever;

/// Call between any two pieces of work that take more than a few microseconds.
inline void make_way() {
  constexpr Duration kTurn = std::chrono::microseconds(30);
  if (turn_ends == kNever || os::now() < turn_ends) return;
  // A yield that takes long has let somebody work, who may have more to do.
  Instant now = os::now();
  do {
    turn_ends = now + kTurn;
    os::pass_turn();
    now = os::now();
  } while (now > turn_ends);
  turn_ends = now + kTurn;
}

}  // namespace vplc::verify
