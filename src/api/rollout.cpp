#include "api/rollout.hpp"

#include <fmt/core.h>

#include <future>
#include <set>
#include <thread>

#include "api/limits.hpp"
#include "deploy/preview.hpp"

namespace vplc::api {
namespace {

/// A host may have to compile every program of its seats.
constexpr Duration kPrepareTimeout = std::chrono::minutes(2);
/// Longer than for `vplc status`, since a host that is taken for down is left out.
constexpr Duration kSurveyTimeout = std::chrono::seconds(3);
constexpr Duration kLookEvery = std::chrono::milliseconds(100);
constexpr int kMostLooks = 10;
/// However the calls fall, no host gets more than it takes.
constexpr std::size_t kCallsAtOnce = kMaxLocalCalls / 2;

std::vector<Reply> call_each(const std::vector<std::uint32_t>& subjects,
                             const std::function<Reply(std::uint32_t)>& call) {
  std::vector<Reply> replies(subjects.size());
  std::atomic<std::size_t> next = 0;
  std::array<std::future<void>, kCallsAtOnce> workers;
  for (std::future<void>& worker : workers) {
    worker = std::async(std::launch::async, [&] {
      for (std::size_t at = next++; at < subjects.size(); at = next++) {
        replies[at] = call(subjects[at]);
      }
    });
  }
  for (std::future<void>& worker : workers) worker.get();
  return replies;
}

}  // namespace

std::optional<std::string> running_description(const plant::Plant& local) {
  const Client client(local, plant::Access::operate);
  // Any one will do, so a frozen host is waited for only if no other answers.
  for (const Duration timeout : {kStatusTimeout, kSurveyTimeout}) {
    const PlantStatus status = client.status(timeout);
    for (std::uint32_t host = 0; host < local.hosts.size(); ++host) {
      if (!status.hosts[host]) continue;
      const Reply reply = client.description(host);
      if (reply.done()) return reply.values.at(0);
    }
  }
  return std::nullopt;
}

Rollout::Rollout(const plant::Plant& plant)
    : plant_(plant),
      client_(plant, plant::Access::operate),
      status_(client_.status(kSurveyTimeout)) {
  if (!status_.refusals.empty()) throw std::runtime_error(status_.refusals.front());
  for (std::uint32_t host = 0; host < plant.hosts.size(); ++host) {
    if (status_.hosts[host]) holdings_[host];
  }
  const std::string refusals =
      ask_hosts([&](std::uint32_t host) { return client_.programs(host); }).refusals;
  if (!refusals.empty()) throw std::runtime_error("nothing was changed:" + refusals);
}

Rollout::Rollout(const plant::Plant& plant, const Rollout& earlier) : Rollout(plant) {
  for (const auto& [host, holdings] : earlier.holdings_) {
    const auto found =
        std::ranges::find(plant.hosts, earlier.plant_.hosts[host].name, &plant::Host::name);
    if (found != plant.hosts.end()) holdings_[found - plant.hosts.begin()];
  }
}

const PlantStatus& Rollout::settled_status() {
  const auto moving = [](const ControllerStatus& each) {
    return !each.primary && each.state == State::degraded;
  };
  for (int looks = 0; looks < kMostLooks && std::ranges::any_of(status_.controllers, moving);
       ++looks) {
    std::this_thread::sleep_for(kLookEvery);
    status_ = client_.status(kSurveyTimeout);
  }
  return status_;
}

void Rollout::require_agreement(const deploy::Revision& newest) const {
  for (const auto& [host, holdings] : holdings_) {
    if (holdings.revision != newest.number && !newest.description.empty()) continue;
    if (const auto change = deploy::change_of_shape(plant_, host, holdings)) {
      throw std::runtime_error(fmt::format(
          "{} does not run the plant as it is read here, which {}. It was started from another "
          "description, or a name has another address now. Nothing was changed",
          plant_.hosts[host].name, *change));
    }
  }
}

Rollout::Failures Rollout::ask_hosts(const std::function<Reply(std::uint32_t)>& call) {
  std::vector<std::uint32_t> hosts;
  hosts.reserve(holdings_.size());
  for (const auto& [host, holdings] : holdings_) hosts.push_back(host);
  const std::vector<Reply> replies = call_each(hosts, call);
  Failures failures;
  for (std::size_t at = 0; at < hosts.size(); ++at) {
    const Reply& reply = replies[at];
    const std::string& name = plant_.hosts[hosts[at]].name;
    if (reply.done()) {
      holdings_[hosts[at]] = deploy::decode_holdings(reply.values.at(0));
    } else if (reply.result == Result::unavailable || reply.result == Result::unknown) {
      holdings_.erase(hosts[at]);
      failures.silences += fmt::format("\n  {}: it has stopped answering. See its log", name);
    } else {
      failures.refusals += fmt::format("\n  {}: {}", name, reply.message);
    }
  }
  return failures;
}

deploy::Revision Rollout::running(const deploy::Revision& newest) const {
  for (const auto& [host, holdings] : holdings_) {
    if (holdings.revision <= newest.number) continue;
    throw std::runtime_error(fmt::format(
        "{} has revision {}, but the newest here is {}. Another deploy has just run, or revisions "
        "have been lost. Nothing was changed",
        plant_.hosts[host].name, holdings.revision, newest.number));
  }
  deploy::Revision running{
      .number = newest.number, .description = newest.description, .placements = newest.placements};
  for (std::uint32_t index = 0; index < plant_.controllers.size(); ++index) {
    const plant::Controller& controller = plant_.controllers[index];
    if (newest.controllers.contains(controller.name)) {
      running.take(newest, controller.name);
      continue;
    }
    for (const std::uint32_t host : controller.seats) {
      const auto found = holdings_.find(host);
      if (found == holdings_.end()) continue;
      const deploy::Revision& files = found->second.unrecorded;
      const bool best = host == status_.controllers[index].primary ||
                        !running.controllers.contains(controller.name);
      if (best && files.controllers.contains(controller.name)) running.take(files, controller.name);
    }
  }
  return running;
}

void Rollout::require_no_forces(const std::vector<std::uint32_t>& controllers) const {
  for (const std::uint32_t index : controllers) {
    if (status_.controllers[index].forces == 0) continue;
    throw std::runtime_error(
        fmt::format("{} has forces, so nothing was changed. Release them first",
                    plant_.controllers[index].name));
  }
}

std::size_t Rollout::finish(std::uint64_t revision) {
  const Failures prepared = ask_hosts(
      [&](std::uint32_t host) { return client_.prepare(host, revision, kPrepareTimeout); });
  // The revision itself may be what has silenced a host.
  std::string failures = prepared.refusals + prepared.silences;
  std::set<std::uint32_t> outdated;
  for (const auto& [host, holdings] : holdings_) {
    for (const std::string& name : holdings.outdated)
      outdated.insert(plant_.controller_index(name));
  }
  if (failures.empty() && !outdated.empty()) {
    status_ = client_.status(kSurveyTimeout);
    const std::vector<std::uint32_t> controllers(outdated.begin(), outdated.end());
    const std::vector<Reply> replies = call_each(controllers, [&](std::uint32_t controller) {
      // The change would be safe without the standby, but it would cost the protection.
      const std::optional<std::uint32_t> standby = status_.controllers[controller].standby;
      const bool ready = !standby || holdings_.contains(*standby) ||
                         client_.prepare(*standby, revision, kPrepareTimeout).done();
      return ready ? client_.deploy(controller, revision)
                   : Reply{.message = "the host of its standby does not have the program"};
    });
    for (std::size_t at = 0; at < controllers.size(); ++at) {
      if (replies[at].done()) continue;
      failures +=
          fmt::format("\n  {}: {}", plant_.controllers[controllers[at]].name, replies[at].message);
    }
  }
  if (failures.empty()) return outdated.size();
  throw std::runtime_error(fmt::format(
      "revision {} is recorded, but not in effect everywhere. Run `vplc deploy` again to finish "
      "it, or with --rollback to go back.{}",
      revision, failures));
}

std::vector<std::string> Rollout::absent() const {
  std::vector<std::string> names;
  for (std::uint32_t host = 0; host < plant_.hosts.size(); ++host) {
    if (!holdings_.contains(host)) names.push_back(plant_.hosts[host].name);
  }
  return names;
}

}  // namespace vplc::api
