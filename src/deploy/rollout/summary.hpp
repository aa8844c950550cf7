// The last step of a deploy: tell the user what it has done, and what is left to do.
#pragma once

#include "deploy/rollout/proposal.hpp"

namespace vplc::deploy {

struct Outcome {
  /// The newest one.
  std::uint64_t revision = 0;
  /// How many running controllers got another program.
  std::size_t changed = 0;
  /// See Rollout for these two.
  std::vector<std::string> absent;
  std::map<std::string, std::string> unproven;
  /// See seat_changes.hpp.
  std::map<std::string, std::vector<std::string>> unmoved;
};

void summarize(const Proposal& proposal, const Outcome& outcome);
/// A summary includes this.
void say_if_held_back(const Rebalancing& plan);

}  // namespace vplc::deploy
