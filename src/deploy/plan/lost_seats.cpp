#include "deploy/plan/lost_seats.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "os/clock.hpp"

namespace vplc::deploy {
namespace {

/// Of so many hosts that know of a run, one still tells of it if one is silent and one has
/// forgotten.
constexpr std::ptrdiff_t kEnoughToRemember = 3;

using Names = std::vector<std::string>;

bool has(const Names& names, const std::string& name) {
  return std::ranges::count(names, name) > 0;
}

/// With `was_in_vain`, the run has stayed where it was before the last move.
void note_move(const Names& from, const Names& to, bool was_in_vain, std::uint64_t number,
               Moves& moves) {
  Moves::Hosts had;
  for (const std::string& host : was_in_vain ? Names() : from) had[host] = moves.since(host);
  if (was_in_vain) {
    had.merge(moves.kept);
    had.merge(moves.left);
  }
  const auto stays = [&](const auto& each) { return has(to, each.first); };
  // If none stays, a rollback finds the values from before the last move.
  moves.kept = std::ranges::any_of(had, stays) ? had : moves.left;
  std::erase_if(moves.kept, std::not_fn(stays));
  std::erase_if(had, stays);
  moves.left = std::move(had);
  // The calendar keeps it rising if the revisions are lost.
  moves.move = std::max<std::uint64_t>(moves.move + 1, os::calendar_now().count());
  moves.moved_in = number;
  moves.replaced_in = 0;
  moves.successors.clear();
}

void note_replacement(const Names& from, const Names& to, std::uint64_t number, Moves& moves) {
  std::erase_if(moves.kept, [&](const auto& each) { return !has(to, each.first); });
  moves.replaced_in = number;
  moves.successors = {to.begin(), to.end()};
  for (const std::string& host : from) moves.successors.erase(host);
}

bool runs_before(const Passage& passage, const std::string& name, std::uint64_t revision) {
  const client::PlantStatus& status = passage.status;
  const auto primary = status.controllers[passage.from.controller_index(name)].primary;
  return primary && status.hosts[*primary] && status.hosts[*primary]->revision < revision;
}

void mark_hosts(const Passage& passage, const Revision& last, Revision& next) {
  for (const auto& [name, old] : last.placements) {
    const Placement& placement = next.placements.at(name);
    if (placement.seats == old.seats) continue;
    const Names from = old.preferred();
    const Names to = placement.preferred();
    const bool is_relocated = has(passage.change.relocated, name);
    if (is_relocated || has(passage.change.returned, name)) {
      Moves& moves = next.moves[name];
      note_move(from, to, is_relocated && runs_before(passage, name, moves.moved_in), next.number,
                moves);
    } else if (!passage.change.changes_seats_live &&
               !std::ranges::all_of(from, std::bind_front(has, to))) {
      note_replacement(from, to, next.number, next.moves[name]);
    }
  }
}

/// The summary says that these stay safe, which must hold whatever state the hosts have stored.
void mark_stops(const Passage& passage, Revision& next) {
  for (const std::string& name : passage.change.returned) next.stopped_by[name] = next.number;
  for (const std::string& name : passage.change.rebuilt) {
    if (!passage.at_standstill || !passage.change.only_resized.contains(name))
      next.stopped_by[name] = next.number;
  }
}

/// The controller may be lost by the time that its hosts have this revision, and must then wait.
void mark_restarts(const Passage& passage, Revision& next) {
  std::set<std::uint32_t> waited;
  for (const plant::Controller& each : passage.from.controllers) {
    if (!each.restarts_unasked) waited.insert(each.id);
  }
  for (const plant::Controller& each : passage.to.controllers) {
    if (each.restarts_unasked && waited.contains(each.id))
      next.moves[each.name].restarts_since = next.number;
  }
}

}  // namespace

std::optional<std::string> lost_seat(const plant::Plant& plant, const plant::Controller& controller,
                                     const std::string& host) {
  const auto is_it = [&](std::uint32_t other) { return plant.hosts[other].name == host; };
  if (std::ranges::any_of(controller.seats, is_it)) return std::nullopt;
  return fmt::format("{} loses its seat on {}, which may have its newest retained values",
                     controller.name, host);
}

std::optional<std::string> stranded_values(const plant::Plant& before, const plant::Plant& after) {
  std::map<std::uint32_t, const plant::Controller*> staying;
  for (const plant::Controller& each : after.controllers) staying[each.id] = &each;
  for (const plant::Controller& controller : before.controllers) {
    const auto next = staying.find(controller.id);
    if (next == staying.end()) continue;
    for (const std::uint32_t host : controller.seats) {
      if (auto loss = lost_seat(after, *next->second, before.hosts[host].name)) return loss;
    }
  }
  return std::nullopt;
}

void note_reseated(const std::map<std::string, Placement>& before,
                   const std::map<std::string, Placement>& after, std::uint64_t number,
                   std::map<std::string, std::uint64_t>& reseated_in) {
  for (const auto& [name, old] : before) {
    const std::vector<std::string>& seats = after.at(name).seats;
    const std::vector<std::string> had = old.preferred();
    const std::ptrdiff_t kept = std::ranges::count_if(
        had, [&](const std::string& host) { return std::ranges::count(seats, host) > 0; });
    if (kept < std::min(std::ssize(had), kEnoughToRemember)) reseated_in[name] = number;
  }
}

void mark_changes(const Passage& passage, const Revision& last, Revision& next) {
  next.reseated_in = last.reseated_in;
  next.stopped_by = last.stopped_by;
  next.left_in_epoch = last.left_in_epoch;
  next.moves = last.moves;
  // A run that ends stores no state of this revision, so a lone disk would seem to have gone back.
  std::map<std::string, Placement> judged = last.placements;
  for (const std::string& name : passage.change.rebuilt) {
    if (passage.change.changes_seats_live && next.placements.at(name).preferred().size() == 1)
      judged.erase(name);
  }
  note_reseated(judged, next.placements, next.number, next.reseated_in);
  mark_hosts(passage, last, next);
  mark_stops(passage, next);
  mark_restarts(passage, next);
  if (passage.at_standstill) return;
  for (const Names* names : {&passage.change.relocated, &passage.change.removed}) {
    for (const std::string& name : *names) {
      const wire::Epoch epoch =
          passage.status.controllers[passage.from.controller_index(name)].epoch;
      next.left_in_epoch[name] = std::max(next.left_in_epoch[name], wire::number(epoch));
    }
  }
}

void note_remains(const std::string& host, const std::map<std::uint32_t, std::uint64_t>& runs,
                  Revision& running) {
  if (runs.empty()) return;
  std::set<std::uint32_t> placed;
  for (const auto& [name, placement] : running.placements)
    placed.insert(plant::controller_id(name));
  for (const auto& [id, move] : runs) {
    if (placed.contains(id)) continue;
    Remains& remains = running.remains[id];
    if (move > remains.move) remains = {.move = move};
    if (move == remains.move) remains.hosts.insert(host);
  }
}

void recall_removed(const plant::Plant& to, Revision& running) {
  for (const plant::Controller& controller : to.controllers) {
    const auto found = running.remains.extract(controller.id);
    if (!found || running.placements.contains(controller.name)) continue;
    const auto& [move, on] = found.mapped();
    Names hosts(on.begin(), on.end());
    if (hosts.size() > kMaxSeats) hosts.resize(kMaxSeats);
    running.placements[controller.name] = {.seats = hosts};
    if (move != 0) running.moves[controller.name] = {.move = move};
  }
}

}  // namespace vplc::deploy
