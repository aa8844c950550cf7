#include "lab/verify/unrecorded_copies.hpp"

#include <algorithm>

namespace vplc::verify {
namespace {

using replica::Milestone;

/// A copy that has left may report for so many cycles more, and one that stays does within as many.
constexpr wire::Cycle kLagCycles = 3;

}  // namespace

void UnrecordedCopies::add(const record::Reached& event, std::uint32_t host,
                           std::size_t most_copies) {
  std::vector<CycleSpan>& spans = reported_[host];
  if (spans.empty() || event.cycle < spans.back().first ||
      event.cycle > spans.back().last + kLagCycles) {
    spans.push_back({event.cycle, event.cycle});
  }
  spans.back().last = std::max(spans.back().last, event.cycle);

  const auto change_to = [&](std::size_t copies) {
    changes_[event.cycle] = {host, std::max(changes_[event.cycle].copies, copies)};
  };
  if (event.is(Milestone::paired)) change_to(2);
  if (event.is(Milestone::complete)) change_to(most_copies);
  if (event.is(Milestone::handed_over) || event.is(Milestone::regrouped)) change_to(0);
}

std::size_t UnrecordedCopies::others_reporting(std::uint32_t owner, CycleSpan span) const {
  const auto meets = [&](CycleSpan each) {
    return each.first <= span.last && span.first <= each.last;
  };
  return std::ranges::count_if(reported_, [&](const auto& host) {
    return host.first != owner && std::ranges::any_of(host.second, meets);
  });
}

std::vector<CycleSpan> UnrecordedCopies::spans(bool lacks_host) const {
  std::vector<CycleSpan> spans;
  std::size_t copies = 0;
  for (auto change = changes_.begin(); change != changes_.end(); ++change) {
    const wire::Cycle cycle = change->first;
    const auto [owner, now] = change->second;
    // A recorded second standby, while it catches up, passes for an unrecorded first one.
    const wire::Cycle first = copies != 0 && now > copies ? std::prev(change)->first : cycle;
    if (now != 0) copies = now;
    if (!lacks_host &&
        1 + others_reporting(owner, {cycle + kLagCycles, cycle + 2 * kLagCycles}) >= copies)
      continue;
    const auto next = std::next(change);
    // The new standby may be the only one to hold the scans just before.
    spans.push_back({first - std::min(first, kLagCycles),
                     next != changes_.end() ? next->first : CycleSpan().last});
  }
  return spans;
}

}  // namespace vplc::verify
