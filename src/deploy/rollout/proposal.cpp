#include "deploy/rollout/proposal.hpp"

#include <fmt/format.h>

#include <future>

#include "base/error.hpp"
#include "client/credentials.hpp"
#include "deploy/agent/last_start.hpp"
#include "deploy/agent/level_of_files.hpp"
#include "deploy/agent/started_since.hpp"
#include "deploy/archive/watch.hpp"
#include "deploy/heal/inquiry.hpp"
#include "deploy/plan/device_moves.hpp"
#include "deploy/plan/lost_seats.hpp"
#include "deploy/plan/new_runs.hpp"
#include "deploy/plan/relinking.hpp"
#include "deploy/plan/seat_count.hpp"
#include "deploy/revision/ancestry.hpp"
#include "deploy/revision/last_change.hpp"
#include "deploy/revision/program_copy.hpp"
#include "plant/description/unwired.hpp"

namespace vplc::deploy {
namespace {

/// What the user's own files hold. The programs' messages name those files.
struct Files {
  Revision revision;
  /// By controller.
  std::vector<std::shared_ptr<const st::Program>> programs;
};

Files from_files(const plant::Plant& plant, std::string description) {
  // Not in one initialiser: g++ 12 destroys a nested aggregate twice if a later member throws.
  Files files;
  files.revision.rules = plant.rules;
  files.revision.description = std::move(description);
  files.programs = plant::check_programs(plant);
  files.revision.take_files(plant, plant.all_controllers());
  note_folders(plant, files.revision);
  return files;
}

/// Gives the files' revision, after the compiler's warnings of the programs that are new or differ.
Revision with_warnings(Files files, const plant::Plant& plant, const Revision& running) {
  std::set<std::string> warnings;
  for (std::size_t index = 0; index < plant.controllers.size(); ++index) {
    const std::string& name = plant.controllers[index].name;
    const auto old = running.controllers.find(name);
    if (old != running.controllers.end() &&
        old->second.files == files.revision.controllers.at(name).files) {
      continue;
    }
    std::ranges::move(plant::warnings_of_code(plant.controllers[index], files.programs[index]),
                      std::inserter(warnings, warnings.end()));
  }
  for (const std::string& text : warnings) fmt::print(stderr, "warning: {}\n", text);
  return std::move(files.revision);
}

/// The revision to go back to: that of the last rollback, so that a repeat does not undo it, or
/// else the one before the last change.
std::uint64_t goal_of_rollback(const Archive& archive, const Revision& newest, bool undo) {
  const std::uint64_t goal = newest.rollback_goal;
  const bool is_recorded = goal == newest.number;
  if (goal != 0 && !(undo && is_recorded)) {
    fmt::print("This finishes the rollback of {} at {}{}\n", newest.user, newest.time,
               is_recorded ? ". To undo that instead, add --undo" : "");
    return goal;
  }
  if (undo && goal == 0)
    throw std::runtime_error("the last deploy was no rollback, so there is none to undo");
  const Revision last = last_change(newest, [&](std::uint64_t number) {
    if (number < archive.oldest()) {
      throw std::runtime_error(fmt::format(
          "a rollback needs revision {}, which has been deleted. Deploy the older files instead",
          number));
    }
    return archive.get(number);
  });
  if (is_midway(newest, last)) return last.number;
  if (last.number > 1) {
    if (has_same_files(last, archive.get(last.number - 1))) {
      fmt::print(stderr,
                 "vplc: revision {} only moved seats, which a rollback does not move back. To go "
                 "back further, deploy the older files\n",
                 last.number);
    } else {
      fmt::print(stderr, "vplc: this undoes revision {}, by {} at {}\n", last.number, last.user,
                 last.time);
    }
    return last.number - 1;
  }
  throw std::runtime_error("there is no earlier revision in " + archive.place());
}

/// What the revision `goal` does not say stays as it is.
Revision rolled_back(const Archive& archive, std::uint64_t goal, const Revision& running) {
  Revision earlier = archive.get(goal);
  if (earlier.description.empty()) earlier.description = running.description;
  for (const auto& [name, sources] : running.controllers) {
    if (!earlier.controllers.contains(name)) earlier.take(running, name);
  }
  return earlier;
}

/// Leaves out the sources of controllers that the plant does not have.
Revision narrowed(const Revision& revision, const plant::Plant& plant) {
  Revision part{.rules = revision.rules, .description = revision.description};
  part.take_folders(revision);
  if (!part.folders) part.folders.emplace();
  for (const plant::Controller& controller : plant.controllers) {
    if (revision.controllers.contains(controller.name)) part.take(revision, controller.name);
  }
  return part;
}

/// Until a revision has a description, it is the one that the hosts were started from.
Revision with_description(Revision revision, const plant::Plant& local, const std::string& text) {
  if (std::optional<std::string> running = running_description(local)) {
    revision.description = std::move(*running);
  } else if (std::optional<std::string> last = last_start(local)) {
    revision.description = std::move(*last);
  } else {
    revision.seats_unchecked = true;  // So the hosts compare for themselves.
  }
  if (revision.description.empty()) revision.description = text;
  const plant::Plant plant = read_beside(local, revision.description, plant::seated_on({}));
  for (const plant::Controller& controller : plant.controllers) {
    revision.placements[controller.name] = placement_of(plant, controller);
  }
  return revision;
}

/// In a plant that has grown, the seats are not those that its description would give.
void keep_seats(const Revision& last, const plant::Plant& local, Revision& described) {
  if (last.placements.empty()) return;
  std::set<std::string> hosts{""};
  const plant::Plant plant = read_beside(local, described.description, plant::seated_on({}));
  for (const plant::Host& host : plant.hosts) hosts.insert(host.name);
  for (const auto& [name, old] : last.placements) {
    if (!std::ranges::all_of(old.seats,
                             [&](const std::string& host) { return hosts.contains(host); }))
      continue;
    const auto found = described.placements.find(name);
    if (found == described.placements.end() || found->second.pinned != old.pinned) continue;
    found->second.seats = old.seats;
    found->second.order = old.order;
    found->second.uncounted = old.uncounted;
    found->second.founding = old.founding;
  }
}

Takers takers(const Options& options) {
  const bool moves_nothing = options.keep_seats || options.rollback || options.stopped;
  if (options.rebalance && (options.keep_seats || options.rollback)) {
    throw InputError("--rebalance does not go with --keep-seats or --rollback");
  }
  if (moves_nothing) return Takers::none;
  return options.rebalance ? Takers::all_hosts : Takers::added_hosts;
}

Resizing resizing(const Options& options, const plant::Plant& before, Rollout& rollout) {
  // A host with no seat may be yet to be set up, and a start would wait for it.
  std::set<std::uint32_t> seated;
  for (const plant::Controller& each : before.controllers)
    seated.insert(each.seats.begin(), each.seats.end());
  Resizing allowed{stopped_in(before, rollout.settled_status()),
                   options.rebalance || (options.stopped && seated.size() == before.hosts.size())};
  for (const plant::Controller& controller : before.controllers) {
    if (options.stopped) allowed.stopped.insert(controller.name);
  }
  if (const std::vector<std::string> absent = rollout.absent(); absent.size() < before.hosts.size())
    allowed.down = {absent.begin(), absent.end()};
  return allowed;
}

std::unique_ptr<Archive> open_archive(const Options& options, const plant::Plant& local) {
  if (options.keep_revisions == 1)
    throw InputError("--keep-revisions must be at least 2, for a rollback");
  if (options.undo && !options.rollback) throw InputError("--undo needs --rollback");
  if (options.sign && options.rollback)
    throw InputError("--sign goes by the files, so it cannot roll back");
  if (options.sign && client::uses_named_token())
    throw InputError("--sign needs operate.token, and takes no named token");
  return archive_of(local, options.sign ? Unsigned::accept : Unsigned::refuse);
}

}  // namespace

Proposal::Proposal(OwnDescription given)
    : options(), own(std::move(given)), archive(archive_of(own.plant)) {
  find_what_runs();
}

Proposal::Proposal(Options given)
    : options(std::move(given)),
      own((options.rollback ? read_own : read_edited)(options.plant_file, plant::every_controller)),
      archive(open_archive(options, own.plant)) {
  const plant::Plant& local = own.plant;
  if (options.rollback) {
    find_what_runs();
    rollback_goal = goal_of_rollback(*archive, newest, options.undo);
    wanted = rolled_back(*archive, rollback_goal, running);
    after = read_beside(local, wanted.description, plant::every_controller, wanted.rules);
    wanted = narrowed(wanted, after);
  } else {
    // None of this depends on what runs, and in a large plant each part takes a while.
    auto files = std::async(std::launch::async, from_files, std::cref(local), own.text);
    auto described = std::async(std::launch::async, [&] { return plant::Plant(local); });
    find_what_runs();
    // New programs get the rules of the plant's level, which was not known until now.
    const bool fits = local.rules == newest.level;
    after = fits ? described.get()
                 : read_beside(local, own.text, plant::every_controller, newest.level);
    wanted = with_warnings(fits ? files.get() : from_files(after, own.text), after, running);
  }
  wanted.level = after.level = newest.level;
  plan_change();
}

void Proposal::find_what_runs() {
  const plant::Plant& local = own.plant;
  newest = archive->get(archive->newest());
  if (newest.number == 0) require_fit_name(local);
  if (newest.number == 0) newest.level = newest.rules = level_of_files(local);
  std::optional<Revision> described;
  if (newest.description.empty()) described = with_description(newest, local, own.text);
  const Revision last = options.stopped ? last_kept(local) : Revision();
  if (described) keep_seats(last, local, *described);
  const Revision& base = described ? *described : newest;
  const auto stopped_by = still_stopped_by(newest, local.revisions_folder);
  if (newest.number == 0) places = saved_places(local);
  before = with_places(plant_of(base, local, plant::every_controller), places);
  Maps former_maps = newest.former_maps;
  // If revisions were lost, the places are still those that the hosts last had.
  if (last.number > newest.number || repeats_an_ancestor(newest, last)) {
    former_maps = last.maps();
    before = with_places(std::move(before), former_maps);
    for (const plant::Controller& each : before.controllers) former_maps.erase(each.name);
  }
  amendments = amend(ask_for_amendments(before, Asking::all_hosts), before);
  rollout = std::make_unique<Rollout>(before);
  running = rollout->running(base, stopped_by);
  for (const auto& [name, amendment] : amendments)
    amendment.lay_over(running.placements.at(name), before);
  // The archive may have been put back, or an earlier release may have written to it.
  running.level = newest.level =
      std::max(newest.level, level_of_hosts(rollout->status()).value_or(newest.level));
  running.former_maps = std::move(former_maps);
  require_places(places, running, local);
  rollout->require_agreement(newest);
}

void Proposal::plan_change() {
  recall_removed(before, rollout->holdings(), after, running);
  Cabinets cabinets{running.former_maps, options.new_places,
                    halted_in(before, rollout->settled_status()), options.rebalance};
  if (!options.stopped && !options.rebalance && !options.new_places)
    cabinets.halted = with_obstacles(cabinets.halted, before, running, after);
  // Earlier releases kept a removed controller's map only in the revision that had it.
  for (const auto& [name, io] : wanted.maps()) {
    if (!before.has_controller(plant::controller_id(name))) cabinets.former_maps.emplace(name, io);
  }
  Resizing allowed = resizing(options, before, *rollout);
  for (const auto& [name, amendment] : amendments) allowed.healed.insert(name);
  change = reshape(before, running.placements, after, allowed, cabinets);
  rebalancing = plan_rebalancing(change, before, after, rollout->settled_status(), takers(options));
  change.text += describe(rebalancing.moves);
  for (const auto& [name, io] : places) {
    if (change.maps.contains(name))
      change.text += fmt::format("> controller {}: its couplers keep the backup's places\n", name);
  }
  // A deploy that was to move them has broken off.
  for (const auto& [field, names] : used_there(newest.released, after))
    change.text += fmt::format("> field {}: it takes back {}\n", field, fmt::join(names, ", "));
  change.settle(wanted);
  if (!options.stopped) {
    std::set<std::string> silent = halted_in(before, rollout->status());
    silent.insert(change.returned.begin(), change.returned.end());
    change.relinked = relink(before, running, after, wanted, silent);
  }
  wanted.accepts_loss = options.accept_loss;
  wanted.seats_unchecked = running.seats_unchecked && !options.accept_loss;
  if (!rebalancing.moves.empty())
    carry_out(rebalancing.moves, change.placements, moved_.emplace(after));
}

}  // namespace vplc::deploy
