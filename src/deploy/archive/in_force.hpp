// After a commit, a command of an earlier release can still record a revision while the hosts are
// off. That has a lower level, and lacks all that the command does not know. Only its holds count.
#pragma once

#include "deploy/archive/archive.hpp"

namespace vplc::deploy {

/// The number of `revision`, unless it lowers the level. Then it is the last before it that does
/// not. `known` is a revision that the caller has already, or has the number 0.
std::uint64_t number_in_force(const Archive& archive, const Revision& revision,
                              const Revision& known = {});

/// That revision, or what the hosts run in its place if it lowers the level.
Revision in_force_at(const Archive& archive, std::uint64_t number, bool* is_lowered = nullptr);

}  // namespace vplc::deploy
