#include "deploy/rollout/summary.hpp"

#include <fmt/format.h>

#include "deploy/plan/seat_count.hpp"
#include "deploy/rollout/roll_call.hpp"

namespace vplc::deploy {
namespace {

void say_result(const Outcome& outcome, const Options& options) {
  if (outcome.unproven.empty()) {
    fmt::print("Revision {} is in effect. Running controllers changed: {}\n", outcome.revision,
               outcome.changed);
    return;
  }
  std::fflush(stdout);
  fmt::print(stderr,
             "Revision {} is recorded, not in effect. Running controllers changed: {}\n"
             "These may go on as they were, until their hosts read it. Once the hosts are up, "
             "run this again{} to confirm it:\n",
             outcome.revision, outcome.changed, options.stopped ? " without --stopped" : "");
  for (const auto& [name, reason] : outcome.unproven)
    fmt::print(stderr, "  {}: {}\n", name, reason);
}

void say_if_folder_is_local(const plant::Plant& after) {
  const auto is_elsewhere = [&](const plant::Host& host) {
    return !is_loopback(host.address) && host.address.ip != after.hosts.front().address.ip;
  };
  if (!after.etcd.empty() || std::ranges::none_of(after.hosts, is_elsewhere)) return;
  fmt::print("With no etcd, it reaches only the hosts that share {}\n",
             after.revisions_folder.string());
}

void say_which_hosts_are_left(const Reshaping& change, const plant::Plant& after,
                              std::vector<std::string> absent) {
  for (const std::string& host : change.added_hosts) std::erase(absent, host);
  if (!absent.empty()) {
    // They were last asked before the controllers changed, which may have taken minutes.
    const client::PlantStatus status = client::Client(after, plant::Access::read_only).status();
    for (std::size_t host = 0; host < after.hosts.size(); ++host) {
      if (status.hosts[host]) std::erase(absent, after.hosts[host].name);
    }
  }
  if (!absent.empty()) {
    fmt::print("These hosts did not answer, and take it up when they are back: {}\n",
               fmt::join(absent, ", "));
  }
  for (const std::string& host : change.added_hosts) {
    fmt::print("Start {} with `vplc host`, unless `vplc up` runs the plant\n", host);
  }
}

void say_what_stays_safe(const Reshaping& change, const plant::Plant& after) {
  for (const std::string& name : change.rebuilt) {
    fmt::print("{} stays safe until `vplc resume` and `vplc start`\n", name);
  }
  if (change.returned.empty()) return;
  const client::PlantStatus status = client::Client(after, plant::Access::read_only).status();
  for (const std::string& name : change.returned) {
    const client::ControllerStatus& seen = status.controllers[after.controller_index(name)];
    // Its hosts keep a controller that a revision has removed while it was running.
    if (seen.primary && !seen.halts.need_operator()) continue;
    fmt::print("{} stays safe until `vplc start`. If it is lost, `vplc resume` it first\n", name);
  }
}

}  // namespace

void summarize(const Proposal& proposal, const Outcome& outcome) {
  const Reshaping& change = proposal.change;
  const plant::Plant& after = proposal.after;
  say_result(outcome, proposal.options);
  if (proposal.options.stopped) {
    say_if_folder_is_local(after);
    for (const auto& [name, number] : proposal.wanted.stopped_by) {
      if (number == outcome.revision) fmt::print("{} stays safe until `vplc start`\n", name);
    }
  } else {
    say_which_hosts_are_left(change, after, outcome.absent);
    say_what_stays_safe(change, after);
    std::fflush(stdout);
    for (const std::string& line : call_roll(after, change.new_couplers)) fmt::print("{}\n", line);
  }
  if (proposal.options.rebalance || change.added_hosts.size() + change.removed_hosts.size() > 0) {
    for (const std::string& line : warn_of_seat_counts(after)) fmt::print("{}\n", line);
  }
  say_if_held_back(proposal.rebalancing);
}

void say_if_held_back(const Rebalancing& plan) {
  if (!plan.held_back) return;
  fmt::print(
      "Some controllers do not move. Once all are protected and every host is in service, run "
      "`vplc deploy --rebalance`\n");
}

}  // namespace vplc::deploy
