#include "deploy/rollout/review.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "deploy/archive/field_signs.hpp"
#include "deploy/archive/signs.hpp"
#include "deploy/plan/kept_forces.hpp"
#include "deploy/plan/lost_seats.hpp"
#include "deploy/plan/new_runs.hpp"
#include "deploy/plan/objections.hpp"
#include "deploy/plan/overload.hpp"
#include "deploy/plan/preview.hpp"
#include "deploy/plan/silent_hosts.hpp"
#include "deploy/plan/upgrade.hpp"
#include "deploy/revision/difference.hpp"
#include "deploy/revision/layout.hpp"
#include "plant/description/direct_devices.hpp"
#include "plant/description/link_rings.hpp"
#include "plant/description/stop_values.hpp"
#include "st/syntax/source.hpp"

namespace vplc::deploy {
namespace {

std::string describe_unaccepted(const Rollout& rollout) {
  std::string text;
  for (const auto& [name, losses] : rollout.unaccepted_losses()) {
    text += fmt::format("{} waits for --accept-loss:\n  ! {}\n", name, fmt::join(losses, "\n  ! "));
  }
  return text;
}

bool is_silent(const client::PlantStatus& status) {
  return std::ranges::none_of(status.hosts, &std::optional<client::HostReport>::has_value);
}

void require_stopped(const plant::Plant& plant, const client::PlantStatus& status) {
  if (!is_silent(status)) throw std::runtime_error("--stopped was given, but some hosts answer");
  const std::vector<std::string> signs = signs_of_running(plant, status);
  if (signs.empty()) return;
  throw std::runtime_error(
      fmt::format("--stopped was given, but the plant is not stopped. Nothing was changed:\n  {}",
                  fmt::join(signs, "\n  ")));
}

/// Only a running controller can show that the disks which stay have all its writes.
void require_seats_kept(const Proposal& proposal) {
  std::optional<std::string> loss = stranded_values(proposal.before, proposal.after);
  if (!loss && !proposal.change.bereft.empty())
    loss = proposal.change.bereft.front() + " comes back without a host that it had";
  if (!loss) return;
  throw std::runtime_error(fmt::format(
      "nothing was changed:\n  {}\nOnly a running plant gives up a seat. Deploy that change by "
      "itself, while the plant runs. If a host is dead, first start an empty one under its name, "
      "and `vplc resume` its controllers",
      *loss));
}

/// Members of etcd learn a new address only while most of them serve at their old ones.
void require_etcd_kept(const plant::Plant& before, const plant::Plant& after) {
  // `vplc setup` makes this key. Whoever runs another etcd moves it too.
  if (!exists(before.keys_folder / "etcd-ca.key")) return;
  std::size_t members = 0;
  std::size_t moved = 0;
  for (const plant::Host& host : before.hosts) {
    const std::string start = fmt::format("https://{}:", format_ip(host.address.ip));
    if (std::ranges::none_of(before.etcd,
                             [&](const std::string& url) { return url.starts_with(start); }))
      continue;
    ++members;
    const auto next = std::ranges::find(after.hosts, host.name, &plant::Host::name);
    if (next != after.hosts.end() && !next->is_unresolved() && next->address.ip != host.address.ip)
      ++moved;
  }
  if (moved < 2 || 2 * moved < members) return;
  throw std::runtime_error(
      "nothing was changed: etcd would never serve again if most of its members got other "
      "addresses "
      "at once. Move one machine at a time, or rebuild the plant from a backup");
}

void note_consent(const Preview& shown, const Rollout& rollout, Revision& wanted) {
  Losses& agreed = wanted.losses_shown.emplace(shown.losses);
  for (const auto& [name, losses] : rollout.unaccepted_losses()) {
    agreed[name].insert(losses.begin(), losses.end());
  }
}

/// Adds the actions that stopped controllers would leave on to the losses. Returns why any other
/// step forbids the change, or nothing.
std::string review_steps(const Rollout& rollout, Preview& shown) {
  std::string objection;
  for (const auto& [name, steps] : shown.removed_steps) {
    for (const st::RemovedStep& step : rollout.steps_in_the_way(name, steps)) {
      if (!step.is_given_up) {
        if (objection.empty()) objection = fmt::format("{} {}", name, step.objection());
      } else if (shown.losses[name].insert(step.loss()).second) {
        shown.text += fmt::format("{}:\n  ! {}\n", name, step.loss());
      }
    }
  }
  return objection;
}

/// The controllers that have these lines wait for a deploy by this release.
std::string describe_new_meanings(const Proposal& proposal) {
  std::optional<Revision> goal;
  if (proposal.options.rollback) goal = proposal.archive->get(proposal.rollback_goal);
  const Revision& stored = goal ? *goal : proposal.newest;
  if (stored.release >= kRelease) return "";
  std::string text;
  for (const std::string& line : check_upgrade(proposal.own.plant, stored).changes) {
    if (line.ends_with(st::kNewChange)) text += fmt::format("> {}\n", line);
  }
  return text;
}

/// A field reads the whole description, and refuses any key that its release lacks.
void warn_of_earlier_fields(const Proposal& proposal) {
  if (proposal.options.stopped) return;
  std::map<Level, std::vector<std::string>> fields;
  for (const auto& [name, level] : levels_of_fields(proposal.before)) {
    if (level < proposal.wanted.rules) fields[level].push_back(name);
  }
  for (const auto& [level, names] : fields) {
    try {
      read_beside(proposal.own.plant, proposal.wanted.description, plant::seated_on({}), level);
    } catch (const InputError&) {
      fmt::print(stderr,
                 "warning: a field of release {}.0 cannot read this description, so it would keep "
                 "its couplers as they are, and not start again until it is upgraded. These are "
                 "not seen to run a later one: {}\n",
                 name_of(level), fmt::join(names, ", "));
    }
  }
}

/// With no copy of any revision and no host to ask, the rules are a guess.
void require_known_rules(const Proposal& proposal) {
  if (proposal.newest.number > 0 || !is_silent(proposal.rollout->status())) return;
  const std::set<std::string> lines = lines_under_unknown_rules(proposal.own.plant);
  if (lines.empty()) return;
  fmt::print(
      "The plant's revisions are lost, and with them its rules. This goes by those of {}, on which "
      "these lines depend:\n  ! {}\n",
      name_of(proposal.wanted.rules), fmt::join(lines, "\n  ! "));
  std::fflush(stdout);
  if (proposal.options.accept_loss) return;
  throw std::runtime_error(
      "nothing was changed, since the lines marked ! may get another meaning. Deploy on a machine "
      "that has a host's data folder, or a backup with its `revisions`. To go ahead here, add "
      "--accept-loss");
}

/// One that stands still has been given a new run instead.
void require_no_obstacles(const Proposal& proposal, const ProgramPairs& programs) {
  SettingsObstacles obstacles(proposal.before);
  const std::set<std::string> halted = halted_in(proposal.before, proposal.rollout->status());
  for (const plant::Controller& next : proposal.after.controllers) {
    if (!next.io.settings || halted.contains(next.name)) continue;
    std::optional<std::string> obstacle = obstacles.of_couplers(next);
    if (!obstacle && programs.contains(next.name))
      obstacle = obstacles.of_drives(next, *programs.at(next.name)[0]);
    if (obstacle) throw std::runtime_error("nothing was changed: " + *obstacle);
  }
}

}  // namespace

bool review(Proposal& proposal) {
  const Options& options = proposal.options;
  plant::require_stop_values(proposal.after);
  plant::require_no_rings(proposal.after);
  if (proposal.wanted.rules >= Level::k0_9 && !options.rollback)
    plant::require_own_watchdogs(proposal.after);
  require_etcd_kept(proposal.before, proposal.after);
  const Reshaping& change = proposal.change;
  Revision& wanted = proposal.wanted;
  std::optional<Revision> with_added;
  if (!change.added.empty()) with_added = proposal.running;
  // A new controller has no program to compare with.
  for (const std::string& name : change.added) with_added.value().take(wanted, name);
  const Revision& running = with_added ? *with_added : proposal.running;
  Preview shown = preview(proposal.before, proposal.balanced(), running, wanted, change.rebuilt,
                          proposal.options.stopped);
  const std::string active_step = review_steps(*proposal.rollout, shown);
  std::string text = change.text + shown.text + describe_new_meanings(proposal);
  if (proposal.recovery) text.insert(0, proposal.recovery->text());
  if (wanted.rules != running.rules)
    text += fmt::format("> The plant goes by the rules of {} from now on\n", name_of(wanted.rules));
  if (wanted.rules != running.rules || wanted.description != running.description)
    warn_of_earlier_fields(proposal);
  // A controller that waits for consent holds up no deploy that has other work.
  const std::string waiting = describe_unaccepted(*proposal.rollout);
  const bool only_consent = text.empty() && !waiting.empty();
  text += waiting;
  if (text.empty() && wanted.description != running.description) {
    text = "The description changes, but no controller does.\n";
  }
  fmt::print("{}", text.empty() ? "No changes.\n" : text);
  if (options.dry_run) {
    fmt::print("{}",
               describe_lines(changed_files(running, wanted, proposal.after.file.filename())));
  }
  std::fflush(stdout);
  require_safety(proposal, proposal.balanced(), proposal.rollout->settled_status(),
                 running.number > 0);
  require_no_obstacles(proposal, shown.programs);
  require_known_rules(proposal);
  if (!change.displaced.empty()) {
    throw std::runtime_error(fmt::format(
        "nothing was changed: the gaps of removed couplers leave those of {} no room to keep their "
        "places. Set any of another maker to the places above, and add --new-places",
        change.displaced.front()));
  }
  if (options.accept_loss) {
    note_consent(shown, *proposal.rollout, wanted);
  } else if (!shown.losses.empty() || only_consent || !change.bereft.empty()) {
    throw std::runtime_error(
        "the lines marked ! lose values. Nothing was changed. To go ahead, add --accept-loss");
  }
  proposal.programs = shown.programs;
  require_forces_kept(proposal);
  if (!active_step.empty()) throw std::runtime_error("nothing was changed: " + active_step);
  return !text.empty();
}

void require_safety(const Proposal& proposal, const plant::Plant& after,
                    const client::PlantStatus& status, bool recorded) {
  if (proposal.options.stopped) {
    require_seats_kept(proposal);
    if (const auto flaws = new_flaws(proposal.before, after); !flaws.empty())
      throw std::runtime_error(fmt::format("nothing was changed:\n  {}", fmt::join(flaws, "\n  ")));
    return require_stopped(proposal.before, status);
  }
  const Reshaping& change = proposal.change;
  const std::vector<std::string> objections = objections_to(change, proposal.before, after, status);
  if (objections.empty()) return;
  std::string advice;
  if (is_silent(status) || !change.need_stop.empty()) {
    require_seats_kept(proposal);
    advice = "\nOnce every host is stopped, add --stopped";
    if (after.level < Level::k0_8 && !change.need_stop.empty())
      advice += ". After `vplc upgrade --commit`, most such changes need no stop";
  } else if (!recorded && change.removed.size() + change.removed_hosts.size() > 0) {
    advice =
        "\nUntil the first deploy, commands know only what the file has, so do that before the "
        "edit";
  }
  throw std::runtime_error(
      fmt::format("nothing was changed:\n  {}{}", fmt::join(objections, "\n  "), advice));
}

void require_forces_kept(const Proposal& proposal) {
  const std::map<std::string, CouplerSet>& gained = proposal.change.new_couplers;
  for (const plant::Controller& controller : proposal.after.controllers) {
    const std::string& name = controller.name;
    if (!proposal.programs.contains(name)) continue;
    // It runs the program that the rollback goes back to. If not, its host judges the forces.
    if (proposal.options.rollback && proposal.before.has_controller(controller.id) &&
        proposal.rollout->runs_an_older_program(proposal.before.controller_index(name))) {
      continue;
    }
    const auto& [from, to] = proposal.programs.at(name);
    proposal.rollout->require_forces_kept(
        name, {*from, *to, controller.io, gained.contains(name) ? gained.at(name) : 0});
  }
}

}  // namespace vplc::deploy
