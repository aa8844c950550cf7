// How one run of a controller is told from another: by the distance between their epochs.
#pragma once

#include <bit>

#include "replica/spec.hpp"
#include "wire/pedigree.hpp"

namespace vplc::replica {

/// More than a lost run can have used without any survivor knowing. Each resume of release 0.5.0
/// went so far.
inline constexpr std::uint64_t kRunEpochs = kMaxSeats << 20;

/// Each kind of resume has a part of its own of these. So two resumes that miss each other, and get
/// the same number, still share no epoch.
inline constexpr std::uint64_t kResumeEpochs = kRunEpochs * wire::Pedigree::kKinds;

/// A resume goes so many cycles further than the calendar says, which may have been set back: three
/// years at a period of 1 ms.
inline constexpr Cycle kResumeCycles = 100'000'000'000;

/// Adds a resume that follows `highest` while those seats are silent. Its run is to begin just
/// above the epoch that this returns.
constexpr Epoch add_resume(wire::Pedigree& pedigree, Epoch highest, std::uint64_t silent) {
  const std::uint64_t number = (wire::number(highest) + kRunEpochs) / kResumeEpochs + 1;
  const std::size_t kind = silent == 0 ? 0 : 1 + std::countr_zero(silent);
  pedigree.latest[kind] = static_cast<std::uint32_t>(number);
  return Epoch{number * kResumeEpochs + kind * kRunEpochs};
}

/// How many resumes lie between the two, at most.
constexpr std::uint64_t resumes_between(Epoch earlier, Epoch later) {
  return wire::number(later) / kResumeEpochs - wire::number(earlier) / kResumeEpochs;
}

/// A resume lies between the two. Starts that merely raced each other are far closer.
constexpr bool supersedes(Epoch later, Epoch earlier) {
  return later > earlier && wire::number(later) - wire::number(earlier) > kRunEpochs / 2;
}

}  // namespace vplc::replica
