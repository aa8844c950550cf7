#include "deploy/rollout/rollout.hpp"

#include <fmt/format.h>

#include <future>
#include <thread>

#include "base/digest.hpp"
#include "client/limits.hpp"
#include "deploy/agent/full_disk.hpp"
#include "deploy/agent/installer.hpp"
#include "deploy/archive/shared_folder.hpp"
#include "deploy/archive/watch.hpp"
#include "deploy/heal/inquiry.hpp"
#include "deploy/plan/kept_forces.hpp"
#include "deploy/plan/shapes.hpp"
#include "deploy/plan/silent_hosts.hpp"
#include "deploy/revision/ancestry.hpp"
#include "deploy/rollout/rollout_queue.hpp"
#include "deploy/rollout/unfinished.hpp"

namespace vplc::deploy {
namespace {

/// For a host that goes on answering. It may have to compile every program of its seats.
constexpr Duration kPrepareTimeout = std::chrono::minutes(10);
constexpr Duration kLookEvery = std::chrono::milliseconds(100);
constexpr int kMostLooks = 10;
/// While controllers change, their copies may move.
constexpr Duration kFollowEvery = std::chrono::milliseconds(500);
/// Each call has a thread and a few descriptors.
constexpr std::size_t kCallsAtOnce = 64;

/// Runs `work` on as many threads as that many calls can use.
std::vector<std::future<void>> start_workers(std::size_t calls, const std::function<void()>& work) {
  std::vector<std::future<void>> workers(std::min(calls, kCallsAtOnce));
  for (std::future<void>& worker : workers) worker = std::async(std::launch::async, work);
  return workers;
}

std::vector<client::Reply> call_each(const std::vector<std::uint32_t>& hosts,
                                     const std::function<client::Reply(std::uint32_t)>& call) {
  std::vector<client::Reply> replies(hosts.size());
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t at = next++; at < hosts.size(); at = next++) replies[at] = call(hosts[at]);
  };
  for (std::future<void>& worker : start_workers(hosts.size(), work)) worker.get();
  return replies;
}

/// A candidate that is stuck says `lost`, and goes on once it reaches the couplers.
bool has_stuck_copy(const client::HostReport& host, const plant::Controller& controller) {
  return std::ranges::any_of(host.seats, [&](const client::SeatReport& each) {
    const replica::SeatStatus& seat = each.status;
    return seat.controller == controller.id && seat.role >= replica::Role::lost && seat.cycle != 0;
  });
}

}  // namespace

std::optional<std::string> running_description(const plant::Plant& local, plant::Access access,
                                               const std::string& expected) {
  const client::Client client(local, access);
  // Any one will do, so a frozen host is waited for only if no other answers.
  for (const Duration timeout : {client::kStatusTimeout, client::kSilenceTimeout}) {
    const client::PlantStatus status = client.status(timeout);
    for (std::uint32_t host = 0; host < local.hosts.size(); ++host) {
      if (!status.hosts[host]) continue;
      if (status.hosts[host]->description_id == hex_digest(expected)) return expected;
      const client::Reply reply = client.description(host);
      if (reply.done()) return reply.values.at(0);
    }
  }
  return std::nullopt;
}

Rollout::Rollout(const plant::Plant& plant, plant::Access access)
    : plant_(plant),
      access_(access),
      client_(plant, access),
      status_(client_.status(client::kSilenceTimeout)) {
  for (std::uint32_t index = 0; index < plant.controllers.size(); ++index) {
    if (status_.controllers[index].primary) had_primary_.insert(plant.controllers[index].name);
  }
  count_in_those_that_answer();
  const std::string refusals = ask_hosts();
  if (!refusals.empty()) throw std::runtime_error("nothing was changed:" + refusals);
  note_out_of_reach();
}

Rollout::Rollout(const plant::Plant& plant, const Rollout& earlier)
    : plant_(plant),
      access_(plant::Access::operate),
      client_(plant, access_),
      had_primary_(earlier.had_primary_) {
  for (const auto& [host, holdings] : earlier.holdings_) {
    const auto found =
        std::ranges::find(plant.hosts, earlier.plant_.hosts[host].name, &plant::Host::name);
    if (found != plant.hosts.end()) holdings_[found - plant.hosts.begin()];
  }
  survey();
  count_in_those_that_answer();
  // At the address of a host that it replaces, that one still answers in a new host's stead.
  std::erase_if(holdings_, [&](const auto& each) {
    const plant::Host& host = plant.hosts[each.first];
    return std::ranges::count(earlier.plant_.hosts, host.name, &plant::Host::name) == 0 &&
           std::ranges::count(earlier.plant_.hosts, host.address, &plant::Host::address) > 0;
  });
}

void Rollout::count_in_those_that_answer() {
  if (!status_.refusals.empty()) throw std::runtime_error(status_.refusals.front());
  for (std::uint32_t host = 0; host < plant_.hosts.size(); ++host) {
    if (status_.hosts[host]) holdings_[host];
  }
}

bool Rollout::has_gone(std::uint32_t host) const {
  return silent_.contains(host) && !status_.hosts[host];
}

void Rollout::survey() {
  const auto missing = [&](const auto& each) {
    return !status_.hosts[each.first] && !silent_.contains(each.first);
  };
  status_ = client_.status(client::kStatusTimeout);
  if (std::ranges::none_of(holdings_, missing)) return;
  status_ = client_.status(client::kSilenceTimeout);
  for (const auto& each : holdings_) {
    if (missing(each)) silent_.insert(each.first);
  }
}

const client::PlantStatus& Rollout::settled_status() {
  const auto moving = [](const client::ControllerStatus& each) {
    return each.unaware || each.writes_unsaved ||
           (!each.primary && each.state == client::State::degraded);
  };
  for (int looks = 0; looks < kMostLooks && std::ranges::any_of(status_.controllers, moving);
       ++looks) {
    std::this_thread::sleep_for(kLookEvery);
    survey();
  }
  return status_;
}

void Rollout::require_agreement(const Revision& newest) const {
  if (holdings_.empty()) return;
  const Shapes shapes(plant_);
  std::optional<std::set<std::string>> healed;
  for (const auto& [host, holdings] : holdings_) {
    if (holdings.revision != newest.number && !newest.description.empty()) continue;
    if (!healed && shapes.change_from(host, holdings, {})) {
      healed.emplace();
      for (const Amendment& each : ask_for_amendments(plant_, Asking::all_hosts))
        healed->insert(each.controller);
    }
    if (const auto change = healed ? shapes.change_from(host, holdings, *healed) : std::nullopt) {
      throw std::runtime_error(fmt::format(
          "{} does not run the plant as it is read here, which {}. It was started from another "
          "description, or a name has another address now. Nothing was changed",
          plant_.hosts[host].name, *change));
    }
  }
}

client::Reply Rollout::prepare(std::uint32_t host, std::uint64_t revision,
                               const client::PlantStatus& seen) const {
  const std::optional<client::HostReport>& report = seen.hosts[host];
  const bool may_hang = report && std::ranges::count(report->alarms, client::kSlowDisk) > 0;
  client::Reply reply =
      client_.prepare(host, revision, may_hang ? client::kCallTimeout : kPrepareTimeout);
  // A host whose disk hangs still answers, but cannot store the revision. It counts as silent.
  if (may_hang &&
      (reply.result == client::Result::unavailable || reply.result == client::Result::unknown))
    reply.settled = true;
  if (!reply.done() && !reply.settled) {
    const std::optional<client::HostReport> now = client_.report(host);
    reply.settled = now && stands_aside(*now);
  }
  return reply;
}

std::string Rollout::ask_hosts(std::optional<std::uint64_t> to_prepare) {
  std::vector<std::uint32_t> hosts;
  hosts.reserve(holdings_.size());
  for (const auto& [host, holdings] : holdings_) hosts.push_back(host);
  const std::vector<client::Reply> replies = call_each(hosts, [&](std::uint32_t host) {
    if (has_gone(host)) return client::Reply{.settled = true};
    client::Reply reply = to_prepare ? prepare(host, *to_prepare, status_) : client_.programs(host);
    // Decoded here, on many threads. Each has an entry of its own.
    if (reply.done()) holdings_.at(host) = decode_holdings(reply.values.at(0));
    return reply;
  });
  std::string refusals;
  for (std::size_t at = 0; at < hosts.size(); ++at) {
    const client::Reply& reply = replies[at];
    if (reply.done()) continue;
    if (reply.settled) {
      holdings_.erase(hosts[at]);
      silent_.insert(hosts[at]);
    } else {
      refusals += fmt::format("\n  {}: {}", plant_.hosts[hosts[at]].name, reply.message);
    }
  }
  return refusals;
}

bool Rollout::has_run_since(std::uint32_t controller, std::uint64_t revision) const {
  const std::optional<std::uint32_t> primary = status_.controllers[controller].primary;
  return primary && status_.hosts[*primary] && status_.hosts[*primary]->revision >= revision;
}

Revision Rollout::running(const Revision& newest,
                          const decltype(Revision::stopped_by)& stopped_by) const {
  for (const auto& [host, holdings] : holdings_) {
    const bool is_lacking = !holdings.ahead_with.empty() &&
                            std::ranges::count(ancestors_after(newest), holdings.ahead_with) == 0;
    if (holdings.revision <= newest.number && !is_lacking) continue;
    throw std::runtime_error(
        fmt::format("{} has revision {}, but the newest here is {}{}. Another deploy has just run, "
                    "or revisions "
                    "have been lost. Nothing was changed",
                    plant_.hosts[host].name, holdings.revision, newest.number,
                    holdings.revision <= newest.number ? ", and does not follow from it" : ""));
  }
  Revision running{
      .number = newest.number, .description = newest.description, .placements = newest.placements};
  running.seats_unchecked = newest.seats_unchecked && holdings_.empty();
  running.release = newest.release;
  running.rules = newest.rules;
  running.level = newest.level;
  running.reseated_in = newest.reseated_in;
  running.left_in_epoch = newest.left_in_epoch;
  running.moves = newest.moves;
  running.remains = newest.remains;
  running.take_folders(newest);
  running.given_up = newest.given_up;
  for (std::uint32_t index = 0; index < plant_.controllers.size(); ++index) {
    const plant::Controller& controller = plant_.controllers[index];
    const auto stopped = stopped_by.find(controller.name);
    if (stopped != stopped_by.end() && !has_run_since(index, stopped->second)) {
      running.stopped_by.insert(*stopped);
    }
    if (newest.controllers.contains(controller.name)) {
      running.take(newest, controller.name);
      continue;
    }
    for (const std::uint32_t host : controller.seats) {
      const auto found = holdings_.find(host);
      if (found == holdings_.end()) continue;
      const Revision& files = found->second.unrecorded;
      const bool best = host == status_.controllers[index].primary ||
                        !running.controllers.contains(controller.name);
      if (best && files.controllers.contains(controller.name)) running.take(files, controller.name);
    }
  }
  return running;
}

std::set<std::uint32_t> Rollout::outdated() const {
  std::set<std::uint32_t> found;
  for (const auto& [host, holdings] : holdings_) {
    for (const std::string& name : holdings.outdated) found.insert(plant_.controller_index(name));
  }
  return found;
}

bool Rollout::runs_an_older_program(std::uint32_t controller) const {
  const std::optional<std::uint32_t> primary = status_.controllers[controller].primary;
  return primary && holdings_.contains(*primary) &&
         std::ranges::count(holdings_.at(*primary).outdated, plant_.controllers[controller].name) >
             0;
}

std::set<std::uint32_t> Rollout::changed_already() const {
  std::set<std::uint32_t> found;
  for (std::uint32_t index = 0; index < plant_.controllers.size(); ++index) {
    const std::optional<std::uint32_t> primary = status_.controllers[index].primary;
    if (!primary || !holdings_.contains(*primary)) continue;
    const std::string& name = plant_.controllers[index].name;
    if (std::ranges::count(holdings_.at(*primary).current, name) > 0) found.insert(index);
  }
  return found;
}

std::set<std::uint32_t> Rollout::unseen(bool running) const {
  std::set<std::string_view> seen;
  for (const auto& [host, holdings] : holdings_) {
    seen.insert(holdings.outdated.begin(), holdings.outdated.end());
    seen.insert(holdings.current.begin(), holdings.current.end());
  }
  std::set<std::uint32_t> found;
  for (std::uint32_t index = 0; index < plant_.controllers.size(); ++index) {
    const client::State state = status_.controllers[index].state;
    const bool live = state != client::State::lost && state != client::State::starting &&
                      state != client::State::refused;
    if (live == running && !seen.contains(plant_.controllers[index].name)) found.insert(index);
  }
  return found;
}

void Rollout::note_out_of_reach() {
  out_of_reach_.clear();
  for (const std::uint32_t index : unseen(false)) {
    const plant::Controller& controller = plant_.controllers[index];
    for (const std::uint32_t host : controller.seats) {
      const std::optional<client::HostReport>& report = status_.hosts[host];
      if (!report || !holdings_.contains(host)) {
        out_of_reach_.push_back({index, host, true});
      } else if (has_stuck_copy(*report, controller)) {
        out_of_reach_.push_back({index, host, false});
      }
    }
  }
}

bool Rollout::confirms(std::uint32_t host, std::uint64_t revision) const {
  if (!client_.report(host)) return false;
  const client::Reply reply = client_.programs(host);
  if (!reply.done()) return false;
  const Holdings holdings = decode_holdings(reply.values.at(0));
  return holdings.revision >= revision && holdings.outdated.empty();
}

std::map<std::string, std::string> Rollout::unproven(std::uint64_t revision,
                                                     const std::vector<std::string>& added) const {
  std::set<std::uint32_t> silent;
  for (const UnseenSeat& seat : out_of_reach_) {
    if (seat.is_silent && std::ranges::count(added, plant_.hosts[seat.host].name) == 0)
      silent.insert(seat.host);
  }
  const std::map<std::uint32_t, std::string> doubts = possibly_running(
      plant_, status_, silent, [&](std::uint32_t host) { return confirms(host, revision); });
  std::map<std::string, std::string> reasons;
  for (const auto& [controller, host, is_silent] : out_of_reach_) {
    if (is_silent && !doubts.contains(host)) continue;
    reasons.try_emplace(
        plant_.controllers[controller].name,
        fmt::format("{} {}", plant_.hosts[host].name,
                    is_silent ? doubts.at(host) : "has a copy that may yet take over"));
  }
  return reasons;
}

std::string Rollout::doubt_of(const std::vector<std::string>& hosts, std::uint64_t revision) const {
  std::set<std::uint32_t> silent;
  for (const std::string& host : absent()) {
    if (std::ranges::count(hosts, host) > 0) silent.insert(plant_.host_index(host));
  }
  if (2 * std::ssize(silent) < std::ssize(hosts) - std::ranges::count(hosts, "")) return "";
  const std::map<std::uint32_t, std::string> doubts = possibly_running(
      plant_, status_, silent, [&](std::uint32_t host) { return confirms(host, revision); });
  if (doubts.empty()) return "";
  return fmt::format("{} {}", plant_.hosts[doubts.begin()->first].name, doubts.begin()->second);
}

void Rollout::require_shared_folder(std::uint64_t newest, bool changes) {
  const auto has_newest = [&](const auto& each) {
    return newest > 0 && each.second.revision == newest;
  };
  if (!plant_.etcd.empty() || holdings_.empty()) return;
  if (!changes && std::ranges::all_of(holdings_, has_newest)) return;
  const Probe probe(plant_.revisions_folder);
  const std::string refusals = ask_hosts();
  if (!refusals.empty()) throw std::runtime_error("nothing was changed:" + refusals);
  std::vector<std::string_view> names;
  for (const auto& [host, holdings] : holdings_) {
    if (!holdings.probes.contains(probe.name())) names.push_back(plant_.hosts[host].name);
  }
  if (names.empty()) return;
  throw std::runtime_error(fmt::format(
      "nothing was changed, since these hosts do not share {}: {}. Hosts on several machines need "
      "etcd, or one folder that all of them mount: move this one there, name it as `revisions` in "
      "every copy of the description, and restart the hosts and fields one by one",
      plant_.revisions_folder.string(), fmt::join(names, ", ")));
}

client::Reply Rollout::call_primary(
    std::uint32_t controller,
    const std::function<client::Reply(const client::Client&)>& call) const {
  client::Reply reply = call(client_);
  if (reply.result != client::Result::unavailable) return reply;
  const plant::Plant healed = as_healed(plant_);
  if (healed.controllers[controller].seats == plant_.controllers[controller].seats) return reply;
  return call(client::Client(healed, access_));
}

void Rollout::require_forces_kept(const std::string& controller, const OnlineChange& change) const {
  const std::uint32_t index = plant_.controller_index(controller);
  if (status_.controllers[index].forces == 0) return;
  const client::Reply reply =
      call_primary(index, [&](const client::Client& client) { return client.forces(index); });
  if (!reply.done()) throw std::runtime_error("nothing was changed: " + reply.message);
  for (std::size_t at = 0; at < reply.tags.size(); ++at) {
    if (const auto objection = objection_to_force(change, reply.tags[at].name, reply.values.at(at)))
      throw std::runtime_error(fmt::format("nothing was changed: {} {}", controller, *objection));
  }
}

std::vector<st::RemovedStep> Rollout::steps_in_the_way(
    const std::string& controller, std::span<const st::RemovedStep> steps) const {
  if (steps.empty()) return {};
  const std::uint32_t index = plant_.controller_index(controller);
  if (!status_.controllers[index].primary) return {};
  const client::State state = status_.controllers[index].state;
  std::vector<std::string> tags;
  std::vector<const st::RemovedStep*> owners;
  for (const st::RemovedStep& step : steps) {
    if (!step.must_rest(state == client::State::stopped, state == client::State::faulted)) continue;
    for (const auto& [mark, offset] : step.marks) tags.push_back(step.tag + '.' + mark);
    owners.resize(tags.size(), &step);
  }
  std::vector<st::RemovedStep> active;
  for (std::size_t first = 0; first < tags.size(); first += client::kMaxTagsPerRead) {
    const auto some =
        std::span(tags).subspan(first, std::min(tags.size() - first, client::kMaxTagsPerRead));
    const client::Reply reply = call_primary(index, [&](const client::Client& client) {
      return client.read(index, {some.begin(), some.end()});
    });
    if (!reply.done()) break;
    for (std::size_t at = 0; at < std::min(some.size(), reply.values.size()); ++at) {
      if (reply.values[at] != "TRUE") continue;
      st::RemovedStep& step = active.emplace_back(*owners[first + at]);
      step.is_given_up = step.keeps_on && state == client::State::stopped;
    }
  }
  return active;
}

std::string Rollout::losses() const {
  std::string lines;
  for (const std::uint32_t host : silent_) {
    if (!has_gone(host)) continue;
    for (std::uint32_t index = 0; index < plant_.controllers.size(); ++index) {
      const plant::Controller& controller = plant_.controllers[index];
      if (status_.controllers[index].state != client::State::lost ||
          !had_primary_.contains(controller.name) ||
          std::ranges::count(controller.seats, host) == 0) {
        continue;
      }
      lines += fmt::format("\n  {}: it has stopped answering, and {} is lost. See its log",
                           plant_.hosts[host].name, controller.name);
      break;
    }
  }
  return lines;
}

std::string Rollout::change(std::set<std::uint32_t>& controllers, std::uint64_t revision) {
  const client::PlantStatus status = status_;
  const std::vector<client::ControllerStatus>& seen = status.controllers;
  std::map<std::uint32_t, std::size_t> image_bytes;
  for (const auto& [host, holdings] : holdings_) image_bytes[host] = holdings.image_bytes;
  RolloutQueue queue(plant_, controllers, status_, std::move(image_bytes));
  std::vector<client::Reply> replies(plant_.controllers.size());
  const auto work = [&] {
    while (const std::optional<std::uint32_t> controller = queue.take()) {
      try {
        replies[*controller] = change_one(*controller, status, revision);
      } catch (const std::exception& error) {
        replies[*controller].message = error.what();  // Others are waiting for its hosts.
      }
      queue.release(*controller);
    }
  };
  for (std::future<void>& worker : start_workers(controllers.size(), work)) {
    while (worker.wait_for(kFollowEvery) != std::future_status::ready) {
      survey();
      queue.follow(status_);
    }
  }
  // A receiver waits for its new links, and their senders may have had a later turn.
  std::set<std::uint32_t> waiting = controllers;
  const auto is_over = [&](std::uint32_t index) {
    return replies[index].done() || std::ranges::none_of(plant_.controllers[index].links.incoming,
                                                         &plant::IncomingLink::is_vital);
  };
  while (std::erase_if(waiting, is_over) > 0) {
    for (const std::uint32_t index : waiting) replies[index] = change_one(index, status, revision);
  }
  std::string failures;
  // With no primary, it may have seemed to run only because a learner still waited for a primary
  // whose run this revision has ended.
  const auto doubtful = [&](std::uint32_t index) {
    return !replies[index].done() && !seen[index].primary;
  };
  if (std::ranges::any_of(controllers, doubtful)) {
    failures = ask_hosts();
    survey();
    note_out_of_reach();
    failures += losses();
    for (const std::uint32_t index : unseen(false)) {
      if (doubtful(index)) controllers.erase(index);
    }
    // A primary that only this machine cannot reach makes the change by itself.
    const std::set<std::uint32_t> unchanged = outdated();
    std::erase_if(controllers, [&](std::uint32_t index) {
      const std::vector<std::uint32_t>& seats = plant_.controllers[index].seats;
      const auto silent = std::ranges::find_if(seats, [&](std::uint32_t host) {
        return !status_.hosts[host] && !status_.not_running.contains(host);
      });
      if (!doubtful(index) || status_.controllers[index].primary || silent == seats.end())
        return false;
      if (unchanged.contains(index) || unseen(true).contains(index))
        out_of_reach_.push_back({index, *silent, true});
      return true;
    });
  }
  for (const std::uint32_t controller : controllers) {
    if (replies[controller].done()) continue;
    failures +=
        fmt::format("\n  {}: {}", plant_.controllers[controller].name, replies[controller].message);
  }
  return failures;
}

client::Reply Rollout::change_one(std::uint32_t controller, const client::PlantStatus& seen,
                                  std::uint64_t revision) const {
  // The change would be safe without a standby, but it would cost protection.
  for (const std::uint32_t standby : seen.controllers[controller].members) {
    if (holdings_.contains(standby)) continue;
    const client::Reply prepared = prepare(standby, revision, seen);
    if (!prepared.done() && !prepared.settled) {
      return {.message = "the host of its standby does not have the program"};
    }
  }
  return call_primary(controller, [&](const client::Client& client) {
    return client.deploy(controller, revision);
  });
}

std::jthread Rollout::attend() const {
  std::vector<std::uint32_t> hosts;
  hosts.reserve(holdings_.size());
  for (const auto& [host, holdings] : holdings_) hosts.push_back(host);
  const auto runs_from_files = [](const std::optional<client::HostReport>& report) {
    return report && report->revision == 0;
  };
  const bool is_first = std::ranges::any_of(status_.hosts, runs_from_files);
  return repeat(kAttendance / 4, [=, this]() mutable {
    const std::vector<client::Reply> replies = call_each(hosts, [&](std::uint32_t host) {
      // Such a host has no change to hold back, and would send its whole description.
      if (is_first && runs_from_files(client_.report(host, client::kSilenceTimeout)))
        return client::Reply{.result = client::Result::done};
      return client_.description(host);
    });
    // A silent host is waited for only once.
    for (std::size_t at = hosts.size(); at-- > 0;) {
      if (replies[at].settled) hosts.erase(hosts.begin() + static_cast<std::ptrdiff_t>(at));
    }
  });
}

std::size_t Rollout::finish(std::uint64_t revision) {
  const std::jthread attendance = attend();
  std::string failures = ask_hosts(revision);
  survey();
  // Hosts answer as each has compiled, so copies that moved meanwhile may be in no answer.
  if (failures.empty() && !unseen(true).empty()) {
    failures = ask_hosts();
  }
  note_out_of_reach();
  // A copy that the revision itself has made start, or claim, is not stuck for long.
  for (int looks = 0; looks < kMostLooks && failures.empty() &&
                      !std::ranges::all_of(out_of_reach_, &UnseenSeat::is_silent);
       ++looks) {
    std::this_thread::sleep_for(kFollowEvery);
    failures = ask_hosts();
    survey();
    note_out_of_reach();
  }
  std::set<std::uint32_t> to_change = outdated();
  to_change.merge(unseen(true));
  // The revision itself may be what has silenced a host.
  failures += losses();
  const std::set<std::uint32_t> earlier = changed_already();
  if (failures.empty()) failures = change(to_change, revision);
  for (const std::uint32_t index : earlier) to_change.erase(index);
  if (failures.empty()) return to_change.size();
  throw Unfinished(revision, failures);
}

bool Rollout::is_at(std::uint64_t revision) const {
  const auto has_it = [&](const auto& each) { return each.second.revision == revision; };
  return std::ranges::count_if(holdings_, has_it) == std::ssize(plant_.hosts) &&
         behind(revision).empty();
}

std::set<std::uint32_t> Rollout::behind(std::uint64_t revision) const {
  std::set<std::uint32_t> found = outdated();
  found.merge(unseen(true));
  const auto lacks_it = [&](std::uint32_t host) {
    const auto said = holdings_.find(host);
    return said != holdings_.end() ? said->second.revision != revision
                                   : !status_.not_running.contains(host);
  };
  for (const std::uint32_t index : plant_.all_controllers()) {
    if (std::ranges::any_of(plant_.controllers[index].seats, lacks_it)) found.insert(index);
  }
  return found;
}

void Rollout::announce(std::uint64_t revision) {
  ask_hosts(revision);
}

std::map<std::string, std::vector<std::string>> Rollout::unaccepted_losses() const {
  std::map<std::string, std::vector<std::string>> all;
  for (const auto& [host, holdings] : holdings_) {
    all.insert(holdings.unaccepted_losses.begin(), holdings.unaccepted_losses.end());
  }
  return all;
}

std::vector<std::string> Rollout::absent() const {
  std::vector<std::string> names;
  for (std::uint32_t host = 0; host < plant_.hosts.size(); ++host) {
    if (has_gone(host) || !holdings_.contains(host)) names.push_back(plant_.hosts[host].name);
  }
  return names;
}

}  // namespace vplc::deploy
