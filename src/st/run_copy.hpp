// What lets a restart undo half a run of a sliced task: a copy of the retained variables that only
// this task uses, from when its run began. The copy counts only for as long as nothing else depends
// on the run. runtime/run_copies.h keeps it, and journal/run-barrier.md has the reasons.
#pragma once

#include <algorithm>

#include "st/program.hpp"

namespace vplc::st {

/// Any further sliced tasks of a program get none.
inline constexpr std::size_t kMostRunCopies = 16;

struct RunCopy {
  /// As in runtime/run_copies.h.
  enum Mark : std::uint8_t {
    unusable,
    /// A run has begun and not ended, and may be undone.
    usable,
    /// From a host: a run that begins in this scan gets no usable copy either.
    barred,
  };

  /// Of its Mark. The copies of the `variables` follow that, with no gaps.
  std::uint32_t offset = 0;
  std::vector<Region> variables;

  /// The mark with the copies.
  [[nodiscard]] Region region() const {
    Region all{offset, 1};
    for (const Region& each : variables) all.size += each.size;
    return all;
  }
  [[nodiscard]] bool overlaps(Region part) const {
    return std::ranges::any_of(variables, [&](const Region& each) {
      return each.offset < part.end() && part.offset < each.end();
    });
  }
};

/// Empty under the rules of 0.8.
std::span<const RunCopy> run_copies_of(const Program& program);

}  // namespace vplc::st
