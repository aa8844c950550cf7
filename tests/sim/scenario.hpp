#pragma once

#include <gmock/gmock.h>

#include "base/bits.hpp"
#include "lab/sim/trial.hpp"

namespace vplc::sim {

using namespace std::chrono_literals;
using replica::Milestone;
using replica::Outcome;
using replica::RunState;

inline constexpr std::array kReleases{plant::Release::by_standby, plant::Release::by_primary};

/// A healthy small plant whose first controller is owned by host 0, with host 1 as its standby.
/// It fails its test if, by its end, a promise has broken or a deadline was missed unexcused.
class Scenario : public Trial {
 public:
  explicit Scenario(const Shape& plant_shape = {}, std::uint64_t seed = 1)
      : Scenario(plant_shape, small_plant(plant_shape, seed)) {}

  Scenario(const Shape& plant_shape, Setup setup) : Trial(plant_shape, std::move(setup)) {
    demand_deadlines();
    start();
    world.machine(0).take_longest_gap();
  }

  ~Scenario() {
    finish();
    if (!judged) return;
    EXPECT_THAT(world.auditor().failures(), testing::IsEmpty()) << "seed " << world.setup().seed;
  }

  /// False for a history that is meant to lose state.
  bool judged = true;

  Host& host(std::uint32_t index) { return world.host(index); }
  Machine& machine() { return world.machine(0); }
  std::uint64_t count(Milestone milestone) { return world.auditor().count(milestone); }
  /// In periods, since the last call.
  double longest_gap(std::uint32_t controller = 0) {
    return to_ms(world.machine(controller).take_longest_gap()) / to_ms(shape.period);
  }
  bool becomes_healthy() {
    run_periods(4);
    return world.run_until([&] { return world.all_healthy(); }, 3s);
  }
  bool stays_safe() {
    run_periods(4);
    return !world.run_until([&] { return !machine().safe(); }, 3s);
  }
};

}  // namespace vplc::sim
