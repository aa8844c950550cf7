// After a commit, a command of an earlier release can still record a revision while the hosts are
// off. That has a lower level, and lacks all that the command does not know. Only its holds count.
// A host then records a revision that undoes it, for the fields of that release.
#pragma once

#include "deploy/archive/archive.hpp"

namespace vplc::deploy {

/// The number of `revision`, unless it lowers the level. Then it is the last before it that does
/// not. `known` is a revision that the caller has already, or has the number 0.
std::uint64_t number_in_force(const Archive& archive, const Revision& revision,
                              const Revision& known = {});

/// Whether it repeats a deploy from before one that the hosts have passed over. A field of the
/// earlier release takes that for a step back, and stays with the one in between.
inline bool leaves_old_fields_behind(const Revision& revision) {
  return revision.repeats != 0 && revision.repeats < revision.passed_over;
}

/// That revision, or what the hosts run in its place if it lowers the level.
Revision in_force_at(const Archive& archive, std::uint64_t number, bool* is_lowered = nullptr);

}  // namespace vplc::deploy
