// The life with which each coupler last left the roster. Every copy notes them, so that one which
// takes over during a coupler's silence can still tell its return from a reboot.
#pragma once

#include "replica/state/roster.hpp"

namespace vplc::replica {

class Departures {
 public:
  /// Call it with the roster of each scan that the copy comes to hold.
  void note(const Roster& roster) {
    if (roster.has_lives_of(last_)) [[likely]]
      return;
    for (const std::size_t coupler : Bits(last_.members() & ~roster.members() & kCouplerVoters))
      lives_[coupler] = last_.life_of(coupler);
    last_ = roster;
  }
  [[nodiscard]] bool has(std::size_t coupler, wire::Life life) const {
    return lives_[coupler] == life;
  }

 private:
  Roster last_;
  std::array<wire::Life, kMaxCouplersPerController> lives_{};
};

}  // namespace vplc::replica
