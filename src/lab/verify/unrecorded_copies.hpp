#pragma once

#include <map>
#include <vector>

#include "lab/verify/checker.hpp"
#include "record/events.hpp"

namespace vplc::verify {

/// Finds the cycles in which an owner had a standby that is not in the recording.
class UnrecordedCopies {
 public:
  /// `most_copies` is what the controller has when it lacks none.
  void add(const record::Reached& event, std::uint32_t host, std::size_t most_copies);

  /// Each lasts from a change of the copies that too few hosts report on, to the next change.
  /// `lacks_host`: one that may have had a copy is not in the recording at all. Any pairing may
  /// then have been with it, since a learner beside it reports just as a standby does.
  [[nodiscard]] std::vector<CycleSpan> spans(bool lacks_host) const;

 private:
  struct Change {
    std::uint32_t owner = 0;
    /// 0: as many as before, but perhaps others.
    std::size_t copies = 0;
  };

  [[nodiscard]] std::size_t others_reporting(std::uint32_t owner, CycleSpan span) const;

  /// By host, the cycles that its events name.
  std::map<std::uint32_t, std::vector<CycleSpan>> reported_;
  std::map<wire::Cycle, Change> changes_;
};

}  // namespace vplc::verify
