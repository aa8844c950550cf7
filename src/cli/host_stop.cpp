#include "cli/host_stop.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <thread>
#include <utility>

#include "base/bits.hpp"
#include "cli/left_on.hpp"
#include "deploy/rollout/turn.hpp"
#include "os/log.hpp"
#include "os/stop_signals.hpp"

namespace vplc::cli {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookForTurnEvery = 500ms;
constexpr Duration kLongestShutdown = 3s;
constexpr Duration kLongestDeparture = 1s;
/// So many more are allowed while stock devices are being made safe.
constexpr int kDeparturesForDevices = 11;
constexpr Duration kLongestExit = 20s;

void await_vacancy(host::Host& host, replica::Presence presence, Duration longest) {
  host.set_presence(presence);
  // Counted in steps, so that a stall of this host does not use up the time for its handovers.
  constexpr Duration kStep = 5ms;
  for (Duration waited{}; !host.vacated() && waited < longest; waited += kStep) {
    os::sleep_until(os::now() + kStep);
  }
}

bool has_unended_run(const replica::SeatStatus& seat) {
  const bool is_stuck = seat.role == replica::Role::lost &&
                        (seat.stranded || seat.awaited_copies != 0 || seat.awaited_witnesses != 0);
  return is_stuck || seat.role == replica::Role::primary || seat.role == replica::Role::candidate;
}

}  // namespace

StopGate::StopGate(const os::Descriptor& signals, Duration patience,
                   const deploy::Installer& installer, std::string host_name,
                   api::Departure& departure)
    : signals_(signals),
      patience_(patience),
      installer_(installer),
      host_name_(std::move(host_name)),
      departure_(departure) {}

bool StopGate::opens_within(Duration wait) {
  if (os::asked_to_stop(signals_, wait)) {
    if (patience_ == Duration() || give_up_at_ != kNever) return true;
    os::take_stop_signal(signals_);
    give_up_at_ = os::now() + patience_;
  }
  if (departure_.ordered_by()) return true;
  if (give_up_at_ == kNever || os::now() < look_at_) return false;
  if (has_turn()) return true;
  if (os::now() < give_up_at_) return false;
  os::log(fmt::format("vplc: {} has waited {} for its turn, and stops all the same", host_name_,
                      format_duration(patience_)));
  return true;
}

bool StopGate::has_turn() try {
  const std::shared_ptr<const plant::Plant> plant = installer_.whole_plant();
  const client::PlantStatus status = client::Client(*plant, plant::Access::read_only).status();
  const deploy::Turn turn =
      deploy::judge_turn(*plant, status, plant->host_index(host_name_), departure_.claims_turn);
  departure_.claims_turn = turn.claims;
  if (turn.has_come || !turn.obstacle.empty()) tell(turn.obstacle);
  if (!turn.obstacle.empty()) look_at_ = os::now() + kLookForTurnEvery;
  return turn.has_come;
} catch (const std::exception& error) {
  tell(error.what());
  look_at_ = os::now() + kLookForTurnEvery;
  return false;
}

void StopGate::tell(const std::string& obstacle) {
  std::unique_lock lock(mutex_);
  if (std::exchange(obstacle_, obstacle) == obstacle || obstacle.empty()) return;
  lock.unlock();
  os::log(fmt::format("vplc: {}: {}", host_name_, alarm()));
}

std::string StopGate::alarm() const {
  const std::scoped_lock lock(mutex_);
  if (obstacle_.empty()) return "";
  return fmt::format(
      "it was told to stop, and waits up to {} for its turn: {}. `vplc shutdown` stops all hosts",
      format_duration(patience_), obstacle_);
}

bool vacate(host::Host& host) {
  await_vacancy(host, replica::Presence::shutting_down, kLongestShutdown);
  await_vacancy(host, replica::Presence::departing, kLongestDeparture);
  const auto awaits_devices = [&] {
    return std::ranges::any_of(host.snapshot().seats, &replica::SeatStatus::awaits_safe_devices);
  };
  for (int turn = 0; turn < kDeparturesForDevices && !host.vacated() && awaits_devices(); ++turn)
    await_vacancy(host, replica::Presence::departing, kLongestDeparture);
  return host.vacated();
}

void limit_time_to_exit(const std::string& host_name, std::function<int()> status) try {
  std::thread([host_name, status = std::move(status)] {
    for (Duration waited{}; waited < kLongestExit; waited += 1s) os::sleep_until(os::now() + 1s);
    // The log may be on that disk too.
    os::log(
        fmt::format("vplc: {} ends without waiting for its disk, which hangs. Controllers that "
                    "ended here may need `vplc resume`",
                    host_name));
    os::sleep_until(os::now() + 1s);
    std::_Exit(status());
  }).detach();
} catch (const std::system_error&) {
  // With no thread to spare, it waits for as long as the disk takes.
}

std::vector<std::string> heirs_of(host::Host& host, const plant::Plant& plant) {
  std::set<std::string> names;
  for (const replica::SeatStatus& seat : host.snapshot().seats) {
    const plant::Controller* const controller = plant.find_controller(seat.controller);
    if (controller == nullptr) continue;
    if (const auto owner = controller->host_at(seat.primary))
      names.insert(plant.hosts[*owner].name);
  }
  return {names.begin(), names.end()};
}

std::vector<std::string> troubles_of_stop(host::Host& host, const plant::Plant& plant,
                                          const std::string& host_name,
                                          std::error_code disk_error) {
  const host::Snapshot last = host.snapshot();
  std::vector<std::string> troubles;
  std::vector<std::string> left_on;
  for (const replica::SeatStatus& seat : last.seats) {
    const auto found =
        std::ranges::find(plant.controllers, seat.controller, &plant::Controller::id);
    if (found == plant.controllers.end()) continue;
    for (const std::size_t number : Bits(seat.devices_left_on & found->io.all()))
      left_on.push_back(found->name + '/' + found->io.couplers[number].name);
    if (!has_unended_run(seat)) continue;
    troubles.push_back(fmt::format(
        "{0} could neither hand {1} over nor end its run. Unless another host runs it, it will "
        "need `vplc resume {1}`",
        host_name, found->name));
  }
  if (!left_on.empty()) troubles.push_back(describe_left_on(left_on));
  constexpr auto kEnds = static_cast<std::size_t>(replica::Milestone::stopped_cleanly);
  if (disk_error && last.counters.milestones[kEnds] != 0) {
    troubles.push_back(fmt::format(
        "{} could not store the last states of the controllers that ended here: {}. Unless a "
        "standby has them, those will need `vplc resume`, and go back to older ones",
        host_name, disk_error.message()));
  }
  return troubles;
}

}  // namespace vplc::cli
