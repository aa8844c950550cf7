#include "lab/verify/sharing.hpp"

#include <algorithm>
#include <numeric>

#include "plant/placement/costs.hpp"

namespace vplc::verify {

Sharing share_out(const plant::Plant& plant, std::size_t shards) {
  const auto length_of = [&](std::size_t index) {
    const Duration cost = plant.controllers[index].scan_cost;
    return cost > Duration{} ? cost : Duration::max();
  };
  std::vector<std::size_t> order(plant.controllers.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, length_of);
  const double total = std::transform_reduce(plant.controllers.begin(), plant.controllers.end(),
                                             0.0, std::plus{}, plant::cpu_of_checking);
  Sharing sharing{std::vector<std::size_t>(order.size()), std::vector<Duration>(shards)};
  double dealt = 0;
  for (const std::size_t index : order) {
    const double load = plant::cpu_of_checking(plant.controllers[index]);
    const double place = (dealt + load / 2) / total * static_cast<double>(shards);
    const std::size_t shard = std::min(static_cast<std::size_t>(place), shards - 1);
    sharing.shard_of[index] = shard;
    std::ranges::fill(std::span(sharing.longest_scan).subspan(shard), length_of(index));
    dealt += load;
  }
  return sharing;
}

std::uint32_t readers_for(const plant::Plant& plant) {
  /// About a sixth of a CPU.
  constexpr double kOutputsPerSecondForOne = 500'000;
  constexpr double kMostThreads = 16;
  double outputs_per_second = 0;
  for (const plant::Controller& controller : plant.controllers) {
    // A stock device's exchange is several events, and a coupler's a part of two.
    const double weight = controller.io.is_direct() ? 3 : 1;
    outputs_per_second += weight * static_cast<double>(controller.io.couplers.size()) * 1000 /
                          to_ms(controller.period);
  }
  return 1 + static_cast<std::uint32_t>(
                 std::min(outputs_per_second / kOutputsPerSecondForOne, kMostThreads - 1));
}

}  // namespace vplc::verify
