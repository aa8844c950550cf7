#pragma once

#include "controller/context.hpp"

namespace vplc::controller {

/// Calls `count(voter, ballot)` for each ballot of a vote.
void for_each_ballot(const Context& context, const wire::Vote& vote, auto&& count) {
  wire::Reader entries(vote.entries);
  for (const std::size_t i : Bits(vote.present)) {
    wire::Ballot ballot;
    entries(ballot);
    if (entries.ok()) count(context.voters_at(vote.post).offset + i, ballot);
  }
}

}  // namespace vplc::controller
