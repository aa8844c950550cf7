#include "lab/verify/copies.hpp"

#include <algorithm>

namespace vplc::verify {
namespace {

using replica::Milestone;

void note(auto& moves, Instant time, std::optional<std::uint32_t> host) {
  if (moves.empty() || moves.back().second != host) moves.emplace_back(time, host);
}

bool wins_a_claim(Milestone milestone) {
  return milestone == Milestone::took_over || milestone == Milestone::went_on_alone ||
         milestone == Milestone::regrouped;
}

}  // namespace

void Copies::released(Instant time, std::uint32_t primary, bool flagged) {
  note(primaries_, time, primary);
  note(flagged_, time, flagged ? std::optional(primary) : std::nullopt);
}

void Copies::reached(Instant time, Milestone milestone, wire::Cycle cycle, std::uint32_t host) {
  if (milestone == Milestone::held) {
    std::vector<Spell>& spells = holding_[host];
    if (spells.empty() || time - spells.back().last > 2 * longest_period_) {
      spells.push_back({time, time, cycle});
    }
    spells.back().last = time;
    spells.back().last_cycle = cycle;
    return;
  }
  if (milestone == Milestone::handed_over) note(primaries_, time, host);
  if (milestone == Milestone::promised) note(candidates_, time, host);
  if (milestone == Milestone::paired || milestone == Milestone::handed_over) {
    note(candidates_, time, std::nullopt);
  }
  // Hosts of release 0.3.0 report no `complete`.
  if (milestone == Milestone::paired && standbys_ == 1) milestone = Milestone::complete;
  if (wins_a_claim(milestone) || milestone == Milestone::handed_over ||
      milestone == Milestone::complete || milestone == Milestone::stopped_cleanly) {
    changes_.insert(std::ranges::upper_bound(changes_, time, {}, &Change::time),
                    {time, milestone, host});
  }
}

Duration Copies::memory() const {
  return 4 * period_ + std::chrono::milliseconds(20);
}

std::vector<Copies::Holder> Copies::holders_at(Instant from, Instant until) const {
  std::vector<Holder> holders;
  for (const auto& [host, spells] : holding_) {
    const auto later = std::ranges::upper_bound(spells, until, {}, &Spell::first);
    if (later == spells.begin()) continue;
    const Spell& spell = *std::prev(later);
    holders.push_back({host, std::min(spell.last, from), spell.last_cycle});
  }
  std::ranges::sort(holders, std::greater{}, &Holder::time);
  return holders;
}

std::vector<std::uint32_t> Copies::hosts_at(Instant time) const {
  std::vector<std::uint32_t> hosts;
  const auto later = std::ranges::upper_bound(primaries_, time, {}, &Moves::value_type::first);
  if (later != primaries_.begin()) hosts.push_back(std::prev(later)->second.value_or(UINT32_MAX));
  for (const Holder& holder : holders_at(time, time)) {
    if (time - holder.time < period_ * 3 / 2) hosts.push_back(holder.host);
  }
  return hosts;
}

std::vector<std::uint32_t> Copies::holders_near(wire::Cycle cycle) const {
  const auto is_near = [&](const Spell& spell) {
    return spell.first_cycle <= cycle && spell.last_cycle + memory() / period_ >= cycle;
  };
  std::vector<std::uint32_t> hosts;
  for (const auto& [host, spells] : holding_) {
    if (std::ranges::any_of(spells, is_near)) hosts.push_back(host);
  }
  return hosts;
}

std::vector<std::pair<std::uint32_t, Instant>> Copies::dropouts(Instant since,
                                                                wire::Cycle cycle) const {
  std::vector<std::pair<std::uint32_t, Instant>> found;
  for (const auto& [host, spells] : holding_) {
    // Its last spell until then, since a host that has come back is no reason for a regroup.
    const auto has_begun = [&](const Spell& spell) {
      return spell.last >= since && spell.first_cycle < cycle;
    };
    const auto spell = std::find_if(spells.rbegin(), spells.rend(), has_begun);
    if (spell != spells.rend() && spell->last_cycle < cycle) found.emplace_back(host, spell->last);
  }
  return found;
}

bool Copies::had_two_standbys(Instant time) const {
  const auto later = std::ranges::upper_bound(changes_, time, {}, &Change::time);
  return standbys_ > 1 && later != changes_.begin() &&
         std::prev(later)->milestone == Milestone::complete;
}

bool Copies::had_the_standbys(std::span<const std::uint32_t> hosts, Instant from,
                              Instant until) const {
  std::vector<Holder> holders = holders_at(from, until);
  if (holders.empty()) return false;
  // The blow may fall while a scan is on its way.
  std::erase_if(holders, [newest = holders.front().time, this](const Holder& holder) {
    return newest - holder.time >= period_ * 3 / 2;
  });
  const auto is_struck = [&](const Holder& holder) {
    return std::ranges::count(hosts, holder.host) > 0;
  };
  const auto struck = std::ranges::find_if(holders, is_struck);
  if (struck == holders.end()) return false;
  if (holders.size() != 2 || !had_two_standbys(from)) return true;
  // A scan is released once either standby holds it, and the other may never have got it.
  const Holder& other = holders[struck == holders.begin() ? 1 : 0];
  return is_struck(other) || other.cycle < struck->cycle;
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
  return was_there(candidates_) || was_there(flagged_) ||
         (was_there(primaries_) && had_the_standbys(hosts, from, until));
}

Instant Copies::fell_short(Instant won) const {
  const std::vector<Holder> holders = holders_at(won, won);
  if (standbys_ == 0 || holders.size() < standbys_) return won;
  const Instant last = holders[standbys_ - 1].time;
  // Otherwise that standby had left by plan.
  return won - last < memory() ? std::min(last + period_, won) : won;
}

bool Copies::was_standby(std::uint32_t host, Interval time) const {
  const auto found = holding_.find(host);
  return found != holding_.end() && std::ranges::any_of(found->second, [&](const Spell& spell) {
           return time.from < spell.last && spell.first < time.until;
         });
}

std::vector<Interval> Copies::shortfalls(bool shared_clock) const {
  struct View {
    std::optional<Instant> complete;
    std::optional<Instant> short_since;
  };
  std::map<std::uint32_t, View> views;
  std::vector<Interval> found;
  for (const auto& [time, milestone, host] : changes_) {
    View& view = views[shared_clock ? 0 : host];
    if (milestone == Milestone::stopped_cleanly) {
      view = {};
    } else if (milestone == Milestone::complete) {
      // A primary that was deposed meanwhile did not see the end of that shortfall.
      if (view.short_since && (shared_clock || !was_standby(host, {*view.short_since, time}))) {
        found.push_back({*view.short_since, time});
      }
      view = {.complete = time};
    } else if (!wins_a_claim(milestone)) {
      continue;
    } else if (!shared_clock) {
      view.short_since = time;
    } else if (view.complete && !view.short_since) {
      view.short_since = std::max(fell_short(time), *view.complete);
    }
  }
  if (const auto since = views[0].short_since; since && shared_clock) {
    found.push_back({*since, kNever});
  }
  return found;
}

}  // namespace vplc::verify
