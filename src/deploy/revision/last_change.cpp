#include "deploy/revision/last_change.hpp"

#include <algorithm>

#include "base/bits.hpp"

namespace vplc::deploy {
namespace {

bool has_closed_seats(const Revision& revision) {
  return std::ranges::any_of(revision.placements,
                             [](const auto& each) { return each.second.closed != 0; });
}

bool has_same_hosts(const Revision& revision, const Revision& before) {
  const auto hosts = [](const auto& each) { return each.second.preferred(); };
  return std::ranges::equal(revision.placements, before.placements, {}, hosts, hosts);
}

/// Whether a host that was leaving a controller `before` stays after all, and none still leaves.
bool gives_up_moves(const Revision& revision, const Revision& before) {
  if (has_closed_seats(revision)) return false;
  for (const auto& [name, placement] : before.placements) {
    const auto next = revision.placements.find(name);
    if (next == revision.placements.end()) continue;
    for (const std::size_t seat : Bits(placement.closed)) {
      const std::string& host = placement.seats.at(seat);
      if (!host.empty() && std::ranges::count(next->second.seats, host) > 0) return true;
    }
  }
  return false;
}

}  // namespace

Revision last_change(Revision newest, const std::function<Revision(std::uint64_t)>& get) {
  Revision last = std::move(newest);
  bool is_given_up = false;
  while (last.number > 1) {
    Revision before = get(last.number - 1);
    if (last.description != before.description || last.controllers != before.controllers) break;
    // The steps of a move that was given up leave the hosts in another order, and may add some.
    is_given_up = (is_given_up && has_closed_seats(last)) || gives_up_moves(last, before);
    if (!is_given_up && !has_same_hosts(last, before)) break;
    last = std::move(before);
  }
  return last;
}

bool is_midway(const Revision& newest, const Revision& settled) {
  return newest.number != settled.number &&
         (newest.released != settled.released || has_closed_seats(newest));
}

}  // namespace vplc::deploy
