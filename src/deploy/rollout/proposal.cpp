#include "deploy/rollout/proposal.hpp"

#include <fmt/format.h>

#include <future>

#include "base/error.hpp"
#include "client/credentials.hpp"
#include "client/limits.hpp"
#include "deploy/agent/last_start.hpp"
#include "deploy/agent/level_of_files.hpp"
#include "deploy/agent/started_since.hpp"
#include "deploy/archive/in_force.hpp"
#include "deploy/archive/watch.hpp"
#include "deploy/heal/inquiry.hpp"
#include "deploy/heal/noticeboard.hpp"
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
std::uint64_t goal_of_rollback(const Past& past, const Archive& archive, const Options& options) {
  const Revision& newest = past.newest();
  const bool undo = options.undo;
  const std::uint64_t goal = newest.rollback_goal;
  const bool is_recorded = goal == newest.number;
  const bool can_be_undone = is_recorded && !newest.is_undo;
  if (goal != 0 && !(undo && can_be_undone)) {
    fmt::print("This finishes the rollback of {} at {}{}\n", newest.user, newest.time,
               can_be_undone ? ". To undo that instead, add --undo"
               : is_recorded ? ". To go back once more, deploy those files"
                             : "");
    return goal;
  }
  if (undo && goal == 0)
    throw std::runtime_error("the last deploy was no rollback, so there is none to undo");
  const Revision last = last_change(newest, [&](std::uint64_t number) {
    // After revisions were put back, a stop may have taken the number of one that is lost.
    Revision earlier = archive.has(number) ? in_force_at(archive, number) : Revision();
    if (earlier.number == 0 || is_of_another_line(newest, earlier)) {
      throw std::runtime_error(fmt::format(
          "a rollback needs revision {}, which has been deleted. Deploy the older files instead",
          number));
    }
    return earlier;
  });
  if (is_midway(newest, last)) return last.number;
  if (last.number > 1) {
    require_no_pending_deploy(past.local(), last.number, options.dry_run);
    if (has_same_files(last, in_force_at(archive, last.number - 1))) {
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
  Revision earlier = in_force_at(archive, goal);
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
  const plant::Plant plant =
      read_beside(local, revision.description, plant::seated_on({}), revision.rules);
  for (const plant::Controller& controller : plant.controllers) {
    revision.placements[controller.name] = placement_of(plant, controller);
  }
  return revision;
}

/// Those of the hosts that answer, and those that stopped hosts have saved on this machine.
std::vector<Amendment> known_amendments(const plant::Plant& plant, bool is_stopped) {
  std::vector<Amendment> all = ask_for_amendments(plant, Asking::all_hosts);
  if (!is_stopped || !may_be_amended(plant)) return all;
  for (const plant::Host& host : plant.hosts) {
    std::ranges::move(Noticeboard(data_folder_in_use(plant, host)).amendments(),
                      std::back_inserter(all));
  }
  return all;
}

/// A controller may have been removed by a deploy that did not know of its stand-ins.
void amend_removed(const std::vector<Amendment>& amendments, const plant::Plant& plant,
                   std::map<std::string, Placement>& placements) {
  std::map<std::string, const Amendment*> last;
  for (const Amendment& each : amendments) {
    const auto found = placements.find(each.controller);
    if (found == placements.end() || plant.has_controller(plant::controller_id(each.controller)))
      continue;
    const Placement& old = found->second;
    const std::uint64_t founding =
        old.founding != 0 ? old.founding : plant::Plant::founding_of(old.seats);
    if (each.layout.seated_in != old.seated_in || each.layout.founding != founding) continue;
    const Amendment*& best = last[each.controller];
    if (best == nullptr || each.follows(*best)) best = &each;
  }
  for (const auto& [name, amendment] : last) amendment->lay_over(placements.at(name), plant);
}

bool any_host_answers(const plant::Plant& plant) {
  const client::PlantStatus status = client::Client(plant, plant::Access::operate).status();
  return std::ranges::any_of(status.hosts, &std::optional<client::HostReport>::has_value);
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
  find_newest(false);
  find_what_runs();
}

Proposal::Proposal(Options given)
    : options(std::move(given)),
      own((options.rollback ? read_own : read_edited)(options.plant_file, plant::every_controller)),
      archive(open_archive(options, own.plant)) {
  const plant::Plant& local = own.plant;
  if (options.rollback) {
    find_newest(true);
    find_what_runs();
    rollback_goal = goal_of_rollback(past(), *archive, options);
    wanted = rolled_back(*archive, rollback_goal, running);
    after = read_beside(local, wanted.description, plant::every_controller, wanted.rules);
    wanted = narrowed(wanted, after);
  } else {
    // None of this depends on what runs, and in a large plant each part takes a while.
    auto files = std::async(std::launch::async, from_files, std::cref(local), own.text);
    auto described = std::async(std::launch::async, [&] { return plant::Plant(local); });
    find_newest(!options.sign);
    if (!options.dry_run) pending = std::make_unique<PendingDeploy>(local, newest.number);
    find_what_runs();
    // New programs get the rules of the plant's level, which was not known until now. A deploy
    // that only mends the revisions must not change what the programs mean.
    const bool keeps_rules = recovery || (options.sign && newest.number > 0);
    const Level rules = keeps_rules ? newest.rules : newest.level;
    const bool fits = local.rules == rules;
    after = fits ? described.get() : read_beside(local, own.text, plant::every_controller, rules);
    wanted = with_warnings(fits ? files.get() : from_files(after, own.text), after, running);
  }
  wanted.level = after.level = newest.level;
  plan_change();
}

void Proposal::find_newest(bool may_recover) {
  const plant::Plant& local = own.plant;
  newest = in_force_at(*archive, archive->newest(), &is_lowered);
  if (newest.number == 0) require_fit_name(local);
  if (may_recover) recovery = find_recovery(local, newest);
  // Hosts that run say for themselves if the archive lacks their revision.
  if (recovery && any_host_answers(local)) recovery.reset();
  if (newest.number == 0) places = saved_places(local);
  if (recovery) {
    newest = recovery->base;
    is_lowered = false;
    if (!recovery->is_rebuild) places.clear();
  }
  if (newest.number == 0) newest.level = newest.rules = level_of_files(local);
}

void Proposal::find_what_runs() {
  const plant::Plant& local = own.plant;
  std::optional<Revision> described;
  if (newest.description.empty()) described = with_description(newest, local, own.text);
  const Revision& base = described ? *described : newest;
  const auto stopped_by = still_stopped_by(newest, local.revisions_folder);
  before = with_places(plant_of(base, local, plant::every_controller), places);
  Maps former_maps = newest.former_maps;
  // New disks take new seats, but the couplers keep their places.
  if (recovery && recovery->is_rebuild) {
    former_maps = recovery->copy.maps();
    before = with_places(std::move(before), former_maps);
    for (const plant::Controller& each : before.controllers) former_maps.erase(each.name);
  }
  const std::vector<Amendment> known = known_amendments(before, options.stopped);
  amendments = amend(known, before);
  rollout = std::make_unique<Rollout>(before);
  running = rollout->running(base, stopped_by);
  for (const auto& [name, amendment] : amendments)
    amendment.lay_over(running.placements.at(name), before);
  amend_removed(known, before, running.placements);
  if (recovery && !recovery->is_a_hosts) running.seats_unchecked = true;
  // The archive may have been put back, or an earlier release may have written to it.
  if (const auto level = level_of_hosts(rollout->status()); level > newest.level) {
    running.level = newest.level = *level;
    is_lowered = newest.number > 0;
  }
  running.former_maps = std::move(former_maps);
  require_places(places, running, local);
  rollout->require_agreement(newest);
}

void Proposal::plan_change() {
  for (const auto& [host, held] : rollout->holdings())
    note_remains(before.hosts[host].name, held.unseated, running);
  // Once a deploy has seen the hosts, the revision has all that their disks could tell.
  const bool knows_all = !newest.description.empty() && !newest.seats_unchecked;
  for (const std::string& name : knows_all ? std::vector<std::string>() : rollout->absent()) {
    const plant::Host& host = before.hosts[before.host_index(name)];
    note_remains(name, runs_on_disk(before, data_folder_in_use(before, host)), running);
  }
  recall_removed(after, running);
  wanted.remains = running.remains;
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
  wanted.is_undo = options.undo;
  wanted.seats_unchecked = running.seats_unchecked;
  if (!rebalancing.moves.empty())
    carry_out(rebalancing.moves, change.placements, moved_.emplace(after));
}

}  // namespace vplc::deploy
