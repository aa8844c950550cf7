#include "verify/copies.hpp"

#include <algorithm>

namespace vplc::verify {
namespace {

void note(auto& moves, Instant time, std::optional<std::uint32_t> host) {
  if (moves.empty() || moves.back().second != host) moves.emplace_back(time, host);
}

}  // namespace

void Copies::released(Instant time, std::uint32_t owner, std::uint32_t holder) {
  note(owners_, time, owner);
  note(holders_by_frames_, time, holder);
}

void Copies::reached(Instant time, controller::Milestone milestone, std::uint32_t host) {
  using controller::Milestone;
  if (milestone == Milestone::held) note(holders_by_hosts_, time, host);
  if (milestone == Milestone::handed_over) note(owners_, time, host);
  if (milestone == Milestone::promised) note(claimants_, time, host);
  if (milestone == Milestone::paired || milestone == Milestone::handed_over) {
    note(claimants_, time, std::nullopt);
  }
}

bool Copies::were_all_on(std::span<const std::uint32_t> hosts, Instant from, Instant until) const {
  const auto was_there = [&](const Moves& moves) {
    Instant last_before = Instant::min();
    for (const auto& [time, host] : moves) {
      if (time <= from) last_before = std::max(last_before, time);
    }
    return std::ranges::any_of(moves, [&](const auto& move) {
      return last_before <= move.first && move.first <= until &&
             std::ranges::count(hosts, move.second) > 0;
    });
  };
  return was_there(claimants_) ||
         (was_there(owners_) && (was_there(holders_by_frames_) || was_there(holders_by_hosts_)));
}

}  // namespace vplc::verify
