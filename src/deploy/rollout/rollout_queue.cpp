#include "deploy/rollout/rollout_queue.hpp"

#include <algorithm>
#include <unordered_map>

#include "deploy/plan/device_moves.hpp"

namespace vplc::deploy {
namespace {

/// Of the shortest period on a lane or a link, what changes may take together. A standby suspects
/// its primary only after 0.35.
constexpr double kPartOfPeriod = 0.2;
/// What the standbys allow for the scan of a change.
constexpr double kScanMsPerByte = 25e-6;
/// A host takes only so many calls at once, and operators need some.
constexpr double kMostCalls = 4;
/// A host's resources. Its lanes follow.
enum Resource : std::uint8_t { kCalls, kLink, kFirstLane };

/// By controller, those of `controllers` whose values it cannot do without.
std::vector<std::vector<std::uint32_t>> vital_senders(const plant::Plant& plant,
                                                      const std::set<std::uint32_t>& controllers) {
  std::unordered_map<std::string_view, std::uint32_t> indexes;
  for (const std::uint32_t index : controllers) indexes[plant.controllers[index].name] = index;
  std::vector<std::vector<std::uint32_t>> senders(plant.controllers.size());
  for (const std::uint32_t index : controllers) {
    for (const plant::IncomingLink& link : plant.controllers[index].links.incoming) {
      const auto sender = indexes.find(link.sender);
      if (link.is_vital() && sender != indexes.end()) senders[index].push_back(sender->second);
    }
  }
  return senders;
}

}  // namespace

RolloutQueue::RolloutQueue(const plant::Plant& plant, const std::set<std::uint32_t>& controllers,
                           const client::PlantStatus& status,
                           std::map<std::uint32_t, std::size_t> image_bytes)
    : plant_(plant),
      image_bytes_(std::move(image_bytes)),
      waiting_(controllers.begin(), controllers.end()),
      follows_(vital_senders(plant, controllers)),
      has_had_turn_(plant.controllers.size()) {
  for (const plant::Host& host : plant.hosts)
    first_resources_.push_back(first_resources_.back() + kFirstLane + host.lanes());
  // The change of the one that gets the device may wait for it, and would keep the hosts busy.
  std::stable_partition(waiting_.begin(), waiting_.end(), [&](std::uint32_t index) {
    const bool goes_first = passes_on_a_device(plant, plant.controllers[index]);
    if (goes_first) follows_[index].clear();
    return goes_first;
  });
  follow(status);
}

std::optional<std::uint32_t> RolloutQueue::take() {
  std::unique_lock lock(mutex_);
  for (; !waiting_.empty(); freed_.wait(lock)) {
    std::vector<double> taken(first_resources_.back());
    for (const std::uint32_t controller : changing_) {
      for (const Demand& demand : demands_[controller]) taken[demand.resource] += demand.part;
    }
    auto next = std::ranges::find_if(waiting_, [&](std::uint32_t controller) {
      const auto has_had_turn = [&](std::uint32_t sender) -> bool { return has_had_turn_[sender]; };
      return std::ranges::all_of(follows_[controller], has_had_turn) &&
             std::ranges::all_of(demands_[controller], [&](const Demand& demand) {
               return taken[demand.resource] == 0 || taken[demand.resource] + demand.part <= 1;
             });
    });
    // All that are left wait for each other, which only an old revision's ring of links can do.
    if (next == waiting_.end() && changing_.empty()) next = waiting_.begin();
    if (next == waiting_.end()) continue;
    const std::uint32_t controller = *next;
    waiting_.erase(next);
    changing_.insert(controller);
    has_had_turn_[controller] = true;
    // Each taker wakes the next, so that a release does not have them all search the list.
    freed_.notify_one();
    return controller;
  }
  freed_.notify_one();
  return std::nullopt;
}

void RolloutQueue::release(std::uint32_t controller) {
  const std::scoped_lock lock(mutex_);
  changing_.erase(controller);
  freed_.notify_one();
}

void RolloutQueue::follow(const client::PlantStatus& status) {
  std::unordered_map<std::uint32_t, std::uint32_t> indexes;
  for (const std::uint32_t index : plant_.all_controllers())
    indexes[plant_.controllers[index].id] = index;
  std::vector<std::vector<Demand>> demands(plant_.controllers.size());
  for (std::uint32_t at = 0; at < status.hosts.size(); ++at) {
    const std::optional<client::HostReport>& report = status.hosts[at];
    if (!report) continue;
    const plant::Host& host = plant_.hosts[at];
    std::map<std::uint32_t, replica::Role> copies;
    std::vector<Duration> shortest(host.lanes(), plant::kLongestPeriod);
    for (const client::SeatReport& seat : report->seats) {
      const auto index = indexes.find(seat.status.controller);
      if (seat.status.role < replica::Role::learner || index == indexes.end()) continue;
      copies[index->second] = seat.status.role;
      const plant::Controller& controller = plant_.controllers[index->second];
      Duration& period = shortest[plant::lane_of(host, controller)];
      period = std::min(period, controller.period);
    }
    const auto known = image_bytes_.find(at);
    const double bytes = known != image_bytes_.end() ? static_cast<double>(known->second) : 0;
    const auto part_of = [&](Duration period, double ms_per_byte) {
      return bytes > 0 ? bytes * ms_per_byte / (kPartOfPeriod * to_ms(period)) : 1;
    };
    const double of_link =
        part_of(std::ranges::min(shortest), 8e3 / static_cast<double>(host.link_bits_per_second));
    const std::size_t first = first_resources_[at];
    for (const auto& [index, role] : copies) {
      const std::uint32_t lane = plant::lane_of(host, plant_.controllers[index]);
      demands[index].push_back({first + kLink, of_link});
      demands[index].push_back(
          {first + kFirstLane + lane, part_of(shortest[lane], kScanMsPerByte)});
      if (role == replica::Role::primary)
        demands[index].push_back({first + kCalls, 1 / kMostCalls});
    }
  }
  const std::scoped_lock lock(mutex_);
  demands_ = std::move(demands);
  freed_.notify_one();
}

}  // namespace vplc::deploy
