#include "deploy/revision/last_change.hpp"

#include <algorithm>

#include "base/bits.hpp"

namespace vplc::deploy {
namespace {

bool has_closed_seats(const Revision& revision) {
  return std::ranges::any_of(revision.placements,
                             [](const auto& each) { return each.second.closed != 0; });
}

/// Best first.
std::vector<std::string> staying_hosts(const Placement& placement) {
  std::vector<std::string> hosts = placement.preferred();
  for (const std::size_t seat : Bits(placement.closed)) std::erase(hosts, placement.seats.at(seat));
  return hosts;
}

bool has_same_hosts(const Revision& revision, const Revision& before) {
  const auto hosts = [](const auto& each) { return staying_hosts(each.second); };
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

/// Passes over the revisions that only close seats, which are the steps of a move.
Revision before_steps(Revision revision, const std::function<Revision(std::uint64_t)>& get) {
  while (revision.number > 1 && has_closed_seats(revision)) {
    Revision before = get(revision.number - 1);
    if (!has_same_files(revision, before)) break;
    revision = std::move(before);
  }
  return revision;
}

}  // namespace

bool has_same_files(const Revision& one, const Revision& other) {
  return one.description == other.description && one.controllers == other.controllers;
}

Revision last_change(Revision newest, const std::function<Revision(std::uint64_t)>& get) {
  Revision last = std::move(newest);
  while (last.number > 1) {
    Revision before = get(last.number - 1);
    if (!has_same_files(last, before)) break;
    // Newcomers may stay after a move that was given up.
    const bool is_no_arrival = has_closed_seats(last) || gives_up_moves(last, before);
    before = before_steps(std::move(before), get);
    // To undo the rollback of a broken move must not undo the deploy before that.
    const bool takes_steps_back =
        last.rollback_goal == last.number && last.repeats == 0 && before.number + 1 < last.number;
    if (takes_steps_back || (!is_no_arrival && !has_same_hosts(last, before))) break;
    last = std::move(before);
  }
  return last;
}

bool is_midway(const Revision& newest, const Revision& settled) {
  // A deploy that has met healing has closed seats too, and a stop or the commit repeats those.
  const auto seats = [](const auto& each) {
    return std::tie(each.second.seats, each.second.closed);
  };
  const bool has_moved =
      !std::ranges::equal(newest.placements, settled.placements, {}, seats, seats);
  return newest.number != settled.number &&
         (newest.released != settled.released || (has_moved && has_closed_seats(newest)));
}

}  // namespace vplc::deploy
