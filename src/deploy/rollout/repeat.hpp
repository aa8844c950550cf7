// A revision that repeats the programs and the description which run, to tell the hosts one more
// thing: a hold, or a new level.
#pragma once

#include "deploy/rollout/proposal.hpp"

namespace vplc::deploy {

/// For a plant that runs from its files, it has what the hosts that answer were started with.
Revision repeat_of(const Proposal& found);

/// Stores it after `found.newest`, and returns its number. Throws if that is taken.
std::uint64_t record_repeat(const Proposal& found, const Revision& next,
                            const std::string& user = {});

/// If the hosts have passed over a revision, records what they run, as a deploy would. So a
/// field of an earlier release, which follows any revision, comes back to them.
void undo_lowering(const OwnDescription& own);

}  // namespace vplc::deploy
