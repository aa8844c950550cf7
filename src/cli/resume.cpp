// The commands that stop and start controllers.
#include <fmt/core.h>

#include <atomic>
#include <future>
#include <thread>

#include "base/error.hpp"
#include "base/parallel.hpp"
#include "cli/single_copy.hpp"
#include "cli/survey.hpp"
#include "client/credentials.hpp"
#include "client/fetch.hpp"
#include "deploy/rollout/hold.hpp"

namespace vplc::cli {
namespace {

/// Each mostly waits for disks and answers, so the number of CPUs has no bearing. This is half of
/// the commands that a host takes at once.
constexpr std::size_t kResumesPerHost = 4;
constexpr std::size_t kFewestResumesAtOnce = 24;
/// Their sockets stay within the usual limit of 1,024 files.
constexpr std::size_t kMostResumesAtOnce = 96;
/// Hosts that have just booted wait some seconds for a silent one before they call anything lost.
constexpr Duration kLongestStart = std::chrono::seconds(15);
/// A stop that takes longer may be waiting at the wrong hosts.
constexpr Duration kUsualStop = std::chrono::seconds(1);
constexpr Duration kPatienceWithEtcd = std::chrono::milliseconds(250);

std::string plant_file;
std::string controller_name;
client::Resumption how;

int start() {
  const Session session(plant_file, plant::Access::operate);
  const client::Reply reply = session.client.start(session.plant.controller_index(controller_name));
  fmt::print("{}\n", require_done(reply).message);
  return kDone;
}

/// The others ignore such a host, so its reasons and theirs would blame hosts that are up.
void require_no_outdated_host(const Session& session, const plant::Controller& controller) {
  const client::PlantStatus status = session.client.status_of(controller.seats);
  Level level = Level::k0_7;
  for (const auto& report : status.hosts) level = report ? std::max(level, report->level) : level;
  for (const std::uint32_t host : controller.seats) {
    const std::optional<client::HostReport>& report = status.hosts[host];
    if (!report || report->newest_level >= level) continue;
    throw std::runtime_error(
        fmt::format("{} runs vplc {}, though the upgrade is committed, so it can take no part in a "
                    "resume. Install the new release there, and resume again",
                    session.plant.hosts[host].name, report->release));
  }
}

client::Reply ask_to_resume(const Session& session, std::uint32_t controller) {
  client::Reply reply = session.client.resume(controller, client::kCallTimeout, how);
  if (reply.result == client::Result::unavailable || reply.result == client::Result::refused)
    require_no_outdated_host(session, session.plant.controllers[controller]);
  return require_done(reply);
}

/// A host stays at its revision while a controller runs there that the next would take from it. So
/// the primary may be on a host that has no seat in the plant as it is read here, and that plant
/// may even lack the controller. Nothing if no such host answers.
std::optional<client::Reply> stop_outside_seats(const Session& session) {
  const std::uint32_t id = plant::controller_id(controller_name);
  const plant::Controller* const known = session.plant.find_controller(id);
  const client::PlantStatus status = session.client.status();
  std::optional<std::uint32_t> primary;
  const client::SeatReport* newest = nullptr;
  for (std::uint32_t host = 0; host < status.hosts.size(); ++host) {
    if (!status.hosts[host]) continue;
    for (const client::SeatReport& seat : status.hosts[host]->seats) {
      if (seat.status.controller != id || seat.status.role != replica::Role::primary ||
          (newest != nullptr && newest->status.epoch > seat.status.epoch))
        continue;
      primary = host;
      newest = &seat;
    }
  }
  if (!primary || (known != nullptr && known->seat_of(*primary))) return std::nullopt;
  plant::Plant plant = session.plant;
  plant.controllers = {{.name = controller_name}};
  plant::Controller& controller = plant.controllers.front();
  controller.id = id;
  controller.period = newest->period;
  controller.seats = {*primary};
  return client::Client(plant, plant::Access::operate).stop(0);
}

/// With operate.token it needs no host.
client::Reply hold(const Session& session) {
  if (!client::uses_named_token())
    return deploy::hold(
        session.plant, [] { return deploy::read_own(plant_file, plant::every_controller); },
        controller_name, "");
  const client::PlantStatus status = session.client.status();
  client::Reply reply{.message = "no host answers, and without one it takes operate.token"};
  for (std::uint32_t host = 0; host < status.hosts.size(); ++host) {
    if (status.hosts[host]) reply = session.client.hold(host, controller_name, deploy::kTimeToHold);
    if (reply.result != client::Result::unavailable) break;
  }
  return reply;
}

client::Reply stop_running_copy(const Session& session) {
  if (session.plant.find_controller(plant::controller_id(controller_name)) == nullptr) {
    if (std::optional<client::Reply> reply = stop_outside_seats(session)) return std::move(*reply);
  }
  const std::uint32_t index = session.plant.controller_index(controller_name);
  const std::shared_future usual =
      std::async(std::launch::async, [&] { return session.client.stop(index); }).share();
  std::optional<client::Reply> outside;
  if (usual.wait_for(kUsualStop) != std::future_status::ready ||
      !(usual.get().done() || usual.get().unsaved))
    outside = stop_outside_seats(session);
  return outside ? *outside : usual.get();
}

int tell_of_stop(const client::Reply& reply) {
  fmt::print("{}\n", reply.unsaved ? reply.message : require_done(reply).message);
  std::fflush(stdout);
  if (reply.done()) warn_of_missing_receipt(reply, controller_name);
  if (reply.unsaved) fmt::print(stderr, "vplc: the stop is in effect, not saved\n");
  return reply.unsaved ? kNotSaved : kDone;
}

/// By this machine's description, which most often has the right hosts.
client::Reply stop_without_etcd() try {
  plant::Plant local = plant::with_hasty_lookups(
      [] { return deploy::read_edited(plant_file, plant::seated_on({})).plant; });
  if (local.etcd.empty()) return {};
  return stop_running_copy({std::move(local), plant::Access::operate});
} catch (const InputError&) {
  return {};
}

int stop() {
  client::make_all_fetches_urgent();
  auto loading = std::async(std::launch::async, [] {
    return std::make_unique<const Session>(plant_file, plant::Access::operate);
  });
  if (loading.wait_for(kPatienceWithEtcd) != std::future_status::ready) {
    const client::Reply reply = stop_without_etcd();
    // Nothing can interrupt the wait for etcd or its name.
    if (reply.done() || reply.unsaved) std::_Exit(tell_of_stop(reply));
  }
  const auto loaded = loading.get();
  const Session& session = *loaded;
  client::Reply reply = stop_running_copy(session);
  reply = deploy::hold_or_stop(
      reply, [&] { return hold(session); }, [&] { return stop_running_copy(session); });
  return tell_of_stop(reply);
}

client::PlantStatus survey(const Session& session) {
  client::PlantStatus status = session.client.status();
  if (!status.refusals.empty()) throw std::runtime_error(status.refusals.front());
  if (std::ranges::none_of(status.hosts, &std::optional<client::HostReport>::has_value)) {
    throw std::runtime_error("no host answers. Start the hosts first");
  }
  client::mark_undeployed(session.plant, status);
  return status;
}

/// Some host has long been waiting for a silent one, without which it cannot start the controller.
bool awaits_hosts(const client::PlantStatus& status, const plant::Controller& controller) {
  return std::ranges::any_of(status.hosts, [&](const std::optional<client::HostReport>& host) {
    return host && host->start_awaits.contains(controller.id);
  });
}

/// One that is refused holds up no other.
int resume_lost() {
  const Survey whole = survey_plant(plant_file, plant::Access::operate);
  const Session& session = *whole.session;
  std::atomic<std::size_t> resumed = 0;
  std::atomic<std::size_t> failed = 0;
  const auto resume_one = [&](std::uint32_t controller) {
    const std::string& name = session.plant.controllers[controller].name;
    try {
      const client::Reply reply = ask_to_resume(session, controller);
      fmt::print("{}: {}\n", name, reply.message);
      // Hosts that were only slow to answer make a controller seem lost.
      if (!reply.not_lost) ++resumed;
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "vplc: {}: {}\n", name, error.what());
      ++failed;
    }
  };
  const Instant give_up_at = Instant::clock::now() + kLongestStart;
  std::vector<std::uint32_t> undecided = session.plant.all_controllers();
  while (true) {
    const client::PlantStatus status = survey(session);
    std::vector<std::uint32_t> lost;
    std::vector<std::uint32_t> starting;
    for (const std::uint32_t controller : undecided) {
      const client::State state = status.controllers[controller].state;
      const bool is_held_up = state == client::State::starting &&
                              awaits_hosts(status, session.plant.controllers[controller]);
      if (state == client::State::lost || is_held_up) {
        lost.push_back(controller);
      } else if (state == client::State::starting) {
        starting.push_back(controller);
      }
    }
    in_parallel(
        lost.size(), [&](std::size_t at) { resume_one(lost[at]); },
        std::clamp(kResumesPerHost * session.plant.hosts.size(), kFewestResumesAtOnce,
                   kMostResumesAtOnce));
    undecided = std::move(starting);
    if (undecided.empty() || Instant::clock::now() >= give_up_at) break;
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
  fmt::print("Lost controllers resumed: {} of {}\n", resumed.load(), resumed + failed);
  whole.require_no_doubt();
  if (!undecided.empty()) {
    throw std::runtime_error(fmt::format(
        "controllers that are still starting, and may turn out lost: {}. Run this again",
        undecided.size()));
  }
  return failed == 0 ? kDone : kFailed;
}

int resume() {
  if (how.only_if_lost != controller_name.empty())
    throw InputError("give either a controller or --lost");
  if (!how.couplers_off.empty() && (how.only_if_lost || !how.force))
    throw InputError("--off goes with --force and one controller");
  if (how.only_if_lost) return resume_lost();
  const Session session(plant_file, plant::Access::operate);
  fmt::print("{}\n",
             ask_to_resume(session, session.plant.controller_index(controller_name)).message);
  return kDone;
}

Command command(std::string name, std::string help, int (*run)()) {
  return {std::move(name),
          std::move(help),
          {plant_argument(plant_file), controller_argument(controller_name)},
          run};
}

const Registration kStop(command("stop", "Pause a controller's program, with its outputs safe",
                                 stop));
const Registration kStart(command("start", "Let a stopped controller go on", start));
const Registration kResume({
    "resume",
    "Restart a lost or faulted controller, and say what was lost",
    {
        plant_argument(plant_file),
        {"CONTROLLER", &controller_name, "The controller's name"},
        {"--lost", &how.only_if_lost, "Every lost controller, as after a power cut"},
        {"--force", &how.force,
         "Give up any write that only a host that is down, or lost disks, had"},
        {"--off", &how.couplers_off,
         "With --force: couplers that you know to be switched off, as a,b"},
        {"--start", &how.starts,
         "Run even if the disks may lack a stop. A saved stop still stands"},
    },
    resume,
});

}  // namespace
}  // namespace vplc::cli
