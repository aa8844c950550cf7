// While every CPU keeps stalling, copies stay on their usual hosts, so the storm ends with its
// cause.
#include "lab/sim/disturbance.hpp"
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

constexpr std::uint32_t kHosts = 12;
constexpr std::uint32_t kSeats = 6;
constexpr Duration kStorm = 300ms;

/// As in a drill, two hosts share each CPU, and each runs its scans in one round.
class Crowded : public Scenario {
 public:
  explicit Crowded(std::uint32_t standbys, std::uint64_t seed = 1)
      : Scenario(shape_with(standbys), shared(small_plant(shape_with(standbys), seed))) {
    run_periods(20);
    world.excuse_deadlines();
  }

  std::uint64_t datagrams_in(Duration length) {
    const std::uint64_t before = datagrams();
    world.run_for(length);
    return datagrams() - before;
  }

  /// Of the copies that there are just now.
  std::uint32_t copies_on_spares() {
    std::uint32_t count = 0;
    for (std::uint32_t i = 0; i < shape.controllers; ++i) {
      for (const std::uint32_t spare :
           std::span(world.setup().plant.controllers[i].seats).subspan(1 + shape.standbys)) {
        count += host(spare).status(i).role >= replica::Role::learner ? 1 : 0;
      }
    }
    return count;
  }

 private:
  static Shape shape_with(std::uint32_t standbys) {
    return {.hosts = kHosts,
            .controllers = 6 * kHosts,
            .standbys = standbys,
            .couplers = 2,
            .segment = 2,
            .scan_cost = 25us,
            .clients = 0};
  }

  static Setup shared(Setup setup) {
    for (plant::Controller& controller : setup.plant.controllers) {
      controller.phase = controller.period * controller.seats[0] / kHosts;
      controller.seats.resize(controller.standbys == 0 ? 1 : kSeats);
    }
    for (std::uint32_t host = 0; host < kHosts; ++host) setup.lane_cpus.push_back({host % 6});
    setup.field_cpus = {6, 7, 8};
    setup.cpus = 9;
    return setup;
  }

  std::uint64_t datagrams() {
    std::uint64_t sum = 0;
    for (std::uint32_t i = 0; i < kHosts; ++i) sum += host(i).datagrams_sent();
    return sum;
  }
};

TEST(Overload, AStormScattersNoCopyAndEndsWithItsCause) {
  Crowded plant(2);
  for (std::uint32_t i = 0; i < kHosts; ++i) plant.host(i).set_slowdown(1.8);
  const std::uint64_t usual = plant.datagrams_in(50ms);
  steal(plant.world, 0.3, kStorm);
  plant.world.run_for(kStorm);
  EXPECT_GT(plant.count(Milestone::took_over), plant.shape.controllers);
  EXPECT_LT(plant.copies_on_spares(), plant.shape.controllers / 4);
  plant.world.run_for(100ms);
  plant.world.hold_deadlines();
  EXPECT_TRUE(plant.world.run_until([&] { return plant.world.all_at_home(); }, 900ms));
  EXPECT_LT(plant.datagrams_in(50ms), usual * 6 / 5);
}

TEST(Overload, StandbysTripNoMoreThanNone) {
  const auto trips = [](std::uint32_t standbys) {
    Crowded plant(standbys);
    steal(plant.world, 0.2, kStorm);
    plant.world.run_for(kStorm + 20ms);
    return plant.finish().periods.at(0).excused_trips;
  };
  EXPECT_LE(trips(2), trips(0));
}

TEST(Overload, AHostThatDiesOrDrainsInAStormIsReplacedDuringIt) {
  for (const bool dies : {true, false}) {
    SCOPED_TRACE(dies);
    Crowded plant(2);
    steal(plant.world, 0.08, 2s);
    plant.world.run_for(100ms);
    dies ? plant.host(0).crash() : plant.host(0).set_presence(replica::Presence::draining);
    std::set<std::uint32_t> moved;
    const auto all_have_moved = [&] {
      for (std::uint32_t i = 0; i < plant.shape.controllers; ++i) {
        const replica::SeatStatus status = plant.world.status(i);
        const std::optional<wire::SeatIndex> seat =
            plant.world.setup().plant.controllers[i].seat_of(0);
        if (plant.world.primary(i) != 0U && status.second_standby != wire::kNoSeat &&
            status.standby != seat && status.second_standby != seat)
          moved.insert(i);
      }
      return moved.size() == plant.shape.controllers;
    };
    EXPECT_TRUE(plant.world.run_until(all_have_moved, dies ? 300ms : 1500ms));
  }
}

}  // namespace
}  // namespace vplc::sim
