// A controller whose voters are witnesses, in a plant whose racks and hosts fail.
#include <gtest/gtest-spi.h>

#include <set>

#include "plant/placement/exposure.hpp"
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

TEST(WitnessRack, ACoordinatorWithTwoStandbysOutlivesEachOfFourRacks) {
  const Shape shape{.hosts = 6,
                    .controllers = 2,
                    .clients = 0,
                    .linking = Linking::flagged,
                    .coordinator = true,
                    .coordinators_standbys = 2};
  // By the coordinator's seats. Its first spare shares a rack with its second standby.
  constexpr std::string_view kRacks = "abccdd";
  for (const char rack : {'a', 'b', 'c', 'd'}) {
    SCOPED_TRACE(rack);
    auto setup = small_plant(shape, 1);
    const std::vector<std::uint32_t> seats = setup.plant.controllers[1].seats;
    for (std::size_t seat = 0; seat < seats.size(); ++seat) {
      setup.plant.hosts[seats[seat]].rack = kRacks[seat];
    }
    Scenario plant(shape, std::move(setup));
    plant.world.excuse_deadlines();
    plant.world.run_for(500ms);
    for (std::size_t seat = 0; seat < seats.size(); ++seat) {
      if (kRacks[seat] == rack) plant.host(seats[seat]).crash();
    }
    plant.world.run_for(500ms);
    const wire::Cycle before = plant.world.auditor().last_applied(1);
    plant.run_periods(10);
    EXPECT_GE(plant.world.auditor().last_applied(1), before + 9);
    // One more death shows whether it still has voters.
    plant.host(plant.world.primary(1).value()).crash();
    plant.world.run_for(500ms);
    EXPECT_TRUE(plant.world.healthy(1));
  }
}

TEST(WitnessRack, ACoordinatorWithTwoStandbysRunsOnIfOneCopyDiesWhileAnotherIsStalled) {
  for (const std::uint32_t hosts : {4, 5, 6}) {
    const Shape shape{.hosts = hosts,
                      .controllers = 2,
                      .clients = 0,
                      .linking = Linking::flagged,
                      .coordinator = true,
                      .coordinators_standbys = 2};
    for (const std::size_t stalled : {0, 1, 2}) {
      for (const std::size_t dead : {(stalled + 1) % 3, (stalled + 2) % 3}) {
        SCOPED_TRACE(testing::PrintToString(std::tuple(hosts, stalled, dead)));
        Scenario plant(shape);
        const std::vector<std::uint32_t> seats = plant.world.setup().plant.controllers[1].seats;
        plant.world.excuse_deadlines();
        plant.world.run_for(500ms);
        plant.host(seats[stalled]).freeze(300ms);
        plant.host(seats[dead]).crash();
        const wire::Cycle before = plant.world.auditor().last_applied(1);
        plant.run_periods(20);
        EXPECT_GE(plant.world.auditor().last_applied(1), before + 15);
        plant.world.run_for(1s);
      }
    }
  }
}

void switch_couplers(Scenario& plant, bool on) {
  for (const std::size_t coupler : {0, 1, 2}) plant.machine().set_power(coupler, on);
}

/// Kills these hosts, and brings them and the couplers back.
bool outlives(Scenario& plant, std::uint64_t hosts) {
  for (const std::uint32_t host : Bits(hosts)) plant.host(host).crash();
  plant.world.run_for(500ms);
  for (const std::uint32_t host : Bits(hosts)) plant.host(host).start();
  plant.world.run_for(500ms);
  switch_couplers(plant, true);
  return plant.world.run_until([&] { return plant.world.all_complete(); }, 3s);
}

TEST(WitnessRack, WithAllCouplersOffAControllerOutlivesEachRack) {
  // By seats.
  for (const std::string_view racks : {"abca", "abcb", "abcc", "abcab", "abcabc", "abccdd"}) {
    for (const char rack : std::set(racks.begin(), racks.end())) {
      const auto hosts = static_cast<std::uint32_t>(racks.size());
      const Shape shape{.hosts = hosts, .standbys = 2, .period = 10ms, .clients = 0};
      auto setup = small_plant(shape, 1);
      std::uint64_t victims = 0;
      for (std::uint32_t host = 0; host < hosts; ++host) {
        setup.plant.hosts[host].rack = racks[host];
        if (racks[host] == rack) victims |= bit(host);
      }
      Scenario plant(shape, std::move(setup));
      plant.world.excuse_deadlines();
      switch_couplers(plant, false);
      plant.world.run_for(300ms);
      EXPECT_TRUE(outlives(plant, victims)) << rack << " of " << racks;
    }
  }
}

// couplers-off-and-a-lone-witness.md
TEST(KnownBugWitnessRack, WithAllCouplersOffItOutlivesARackThatDiesInATakeover) {
  std::vector<std::uint32_t> fatal;
  for (std::uint32_t datagrams = 1; datagrams <= 30 && fatal.empty(); ++datagrams) {
    const Shape shape{.hosts = 6, .standbys = 2, .period = 10ms, .clients = 0};
    auto setup = small_plant(shape, 1);
    for (std::uint32_t host = 0; host < 6; ++host) setup.plant.hosts[host].rack = "abc"[host % 3];
    Scenario plant(shape, std::move(setup));
    plant.world.excuse_deadlines();
    switch_couplers(plant, false);
    plant.world.run_for(300ms);
    plant.host(0).freeze(plant.periods(5));
    plant.host(1).crash_after(datagrams);
    while (plant.host(1).up()) plant.world.run_for(5us);
    plant.host(4).crash();
    plant.world.run_for(1s);
    if (!plant.world.primary(0)) fatal.push_back(datagrams);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(fatal, testing::IsEmpty()), "fatal");
}

/// Of five hosts in three racks, some are `down`. Then one rack dies.
void hold_status_to_its_word(bool couplers_on, std::uint32_t standbys, std::uint64_t down,
                             std::uint32_t rack) {
  Scenario plant({.hosts = 5, .standbys = standbys, .period = 20ms, .clients = 0});
  plant.world.excuse_deadlines();
  for (const std::uint32_t host : Bits(down)) {
    plant.host(host).crash();
    plant.world.run_for(1s);
  }
  if (!couplers_on) switch_couplers(plant, false);
  plant.world.run_for(3s);
  const replica::SeatStatus status = plant.world.status(0);
  const plant::Plant& layout = plant.world.setup().plant;
  const plant::Holders holders{bit(plant.world.primary(0).value()) | status.members,
                               status.witnesses};
  const auto named = plant::vital_rack(layout, layout.controllers[0], holders);
  const bool runs = outlives(plant, down | ((bit(rack) | bit(rack + 3)) & (bit(5) - 1)));
  EXPECT_EQ(runs, named != layout.hosts[rack].rack);
  plant.judged = runs;
}

TEST(Rack, TheStatusNamesJustTheRackWhoseLossStopsTheController) {
  for (const bool couplers_on : {true, false}) {
    for (const std::uint32_t standbys : {1, 2}) {
      for (const std::uint64_t down : {0b00000, 0b00001, 0b00100, 0b10010, 0b10110}) {
        // With two hosts and no couplers it is degraded.
        if (!couplers_on && std::popcount(down) > 2) continue;
        for (const std::uint32_t rack : {0, 1, 2}) {
          SCOPED_TRACE(testing::PrintToString(std::tuple(couplers_on, standbys, down, rack)));
          hold_status_to_its_word(couplers_on, standbys, down, rack);
        }
      }
    }
  }
}

TEST(WitnessRack, TheSecondStandbyIsBackSoonAfterTheCouplers) {
  for (const std::uint32_t hosts : {3, 4, 6}) {
    SCOPED_TRACE(hosts);
    Scenario plant({.hosts = hosts, .standbys = 2, .period = 10ms});
    plant.world.excuse_deadlines();
    switch_couplers(plant, false);
    plant.world.run_for(1s);
    EXPECT_EQ(std::popcount(plant.world.status(0).members), hosts > 3 ? 2 : 1);
    switch_couplers(plant, true);
    ASSERT_TRUE(plant.world.run_until([&] { return plant.world.healthy(0); }, 100ms));
    plant.run_periods(2);
    plant.longest_gap();
    EXPECT_TRUE(plant.world.run_until([&] { return plant.world.all_at_home(); }, 200ms));
    plant.run_periods(10);
    EXPECT_LT(plant.longest_gap(), 1.5);
    EXPECT_EQ(plant.count(Milestone::went_on_alone) + plant.count(Milestone::took_over), 0U);
  }
}

TEST(WitnessRack, AControllerIsProtectedOnlyWhileAThirdHostCanWitness) {
  for (const std::uint32_t hosts : {3, 4}) {
    Scenario plant({.hosts = hosts, .period = 10ms, .clients = 0});
    plant.world.excuse_deadlines();
    const auto settled = [&] {
      plant.world.run_for(300ms);
      return plant.world.status(0);
    };
    switch_couplers(plant, false);
    for (std::uint32_t spare = 2; spare < hosts; ++spare) {
      EXPECT_EQ(settled().state, RunState::protected_);
      plant.host(spare).crash();
    }
    EXPECT_EQ(settled().state, RunState::degraded);
    EXPECT_TRUE(settled().lacks_witness);
    EXPECT_EQ(settled().standby, 1);
    plant.host(2).start();
    EXPECT_EQ(settled().state, RunState::protected_);
    EXPECT_TRUE(outlives(plant, bit(0)));
  }
}

/// Stops before the next scan once the primary has other members than before.
std::uint64_t await_another_standby(Scenario& plant, std::uint64_t before) {
  for (int step = 0; step < 1000; ++step) {
    const std::uint64_t members = plant.world.status(0).members;
    if (members != 0 && members != before) return members;
    plant.run_periods(0.1);
  }
  return before;
}

/// The host of the `lower` standby, or the other, dies as soon as a drain or its end has changed
/// the standbys for the nth time, or else once all is calm.
void kill_during_a_move(const Shape& shape, std::uint32_t drained, bool undone, int nth,
                        bool lower) {
  Scenario plant(shape);
  plant.world.excuse_deadlines();
  switch_couplers(plant, false);
  plant.world.run_for(300ms);
  plant.host(drained).set_presence(replica::Presence::draining);
  if (undone) {
    ASSERT_TRUE(plant.world.run_until([&] { return plant.host(drained).vacated(); }, 3s));
    plant.world.run_for(100ms);
    plant.host(drained).set_presence(replica::Presence::serving);
  }
  std::uint64_t members = plant.world.status(0).members;
  for (int change = 0; change < nth; ++change) members = await_another_standby(plant, members);
  plant.host(drained).set_presence(replica::Presence::serving);
  EXPECT_TRUE(outlives(plant, lower ? bit(*Bits(members)) : std::bit_floor(members))) << lower;
}

TEST(WitnessMove, WithAllCouplersOffADeathDuringADrainLosesNothing) {
  for (const std::uint32_t hosts : {3, 4, 6}) {
    for (const std::uint32_t standbys : {1, 2}) {
      const Shape shape{.hosts = hosts, .standbys = standbys, .period = 10ms, .clients = 0};
      for (const std::uint32_t drained : {0, 1}) {
        for (const bool undone : {false, true}) {
          for (const int nth : {1, 2, 3, 4}) {
            SCOPED_TRACE(testing::PrintToString(std::tuple(hosts, standbys, drained, undone, nth)));
            for (const bool lower : {true, false})
              kill_during_a_move(shape, drained, undone, nth, lower);
          }
        }
      }
    }
  }
}

TEST(WitnessMove, NorDoesItWithOneHostOfFourDown) {
  Scenario plant({.hosts = 4, .period = 10ms, .clients = 0});
  plant.world.excuse_deadlines();
  plant.host(3).crash();
  switch_couplers(plant, false);
  plant.world.run_for(300ms);
  plant.host(1).set_presence(replica::Presence::draining);
  ASSERT_EQ(await_another_standby(plant, bit(1)), bit(2));
  plant.host(1).set_presence(replica::Presence::serving);
  EXPECT_TRUE(outlives(plant, bit(2)));
}

TEST(WitnessMove, ThreeVoteBeforeAStandbyJoinsBesideTheLoneOne) {
  for (const Duration period : {2ms, 50ms, 1000ms}) {
    Scenario plant({.hosts = 6, .period = period, .clients = 0});
    plant.world.excuse_deadlines();
    switch_couplers(plant, false);
    plant.world.run_for(300ms + 20 * period);
    ASSERT_TRUE(std::has_single_bit(plant.world.status(0).witnesses));
    plant.host(1).set_presence(replica::Presence::draining);
    std::uint8_t witnesses_before = 0;
    const auto has_joined = [&] {
      const replica::SeatStatus status = plant.world.status(0);
      if (!has_bit(status.members, 2)) witnesses_before = status.witnesses;
      return has_bit(status.members, 2);
    };
    ASSERT_TRUE(plant.world.run_until(has_joined, 1s + 20 * period));
    EXPECT_EQ(std::popcount(witnesses_before), 3) << to_ms(period);
  }
}

/// Of six hosts in three racks, the first restarts, and its rack dies after that time.
bool outlives_rack_after_restart(Duration after) {
  const Shape shape{.hosts = 6, .standbys = 2, .period = 10ms, .clients = 0};
  auto setup = small_plant(shape, 1);
  for (std::uint32_t host = 0; host < 6; ++host) setup.plant.hosts[host].rack = "abcabc"[host];
  Scenario plant(shape, std::move(setup));
  plant.world.excuse_deadlines();
  switch_couplers(plant, false);
  plant.world.run_for(300ms);
  plant.host(0).crash();
  plant.world.run_for(200ms);
  plant.host(0).start();
  plant.world.run_for(after);
  return outlives(plant, bit(0) | bit(3));
}

TEST(WitnessMove, NorDoesARacksDeathAsACopyMovesHome) {
  ASSERT_TRUE(outlives_rack_after_restart(2s));
  int lost = 0;
  for (Duration after = 0ms; after < 800ms; after += 10ms)
    lost += outlives_rack_after_restart(after) ? 0 : 1;
  EXPECT_EQ(lost, 0);
}

TEST(Rack, AStandbyLeavesItsPrimarysRackSoonAfterAnotherIsBack) {
  const Shape shape{.hosts = 3, .period = 2s, .clients = 0};
  auto setup = small_plant(shape, 1);
  for (std::uint32_t host = 0; host < 3; ++host) setup.plant.hosts[host].rack = "aba"[host];
  Scenario plant(shape, std::move(setup));
  plant.host(1).crash();
  plant.run_periods(6);
  ASSERT_EQ(plant.world.standby(0), 2U);
  plant.host(1).start();
  plant.run_periods(6);
  EXPECT_EQ(plant.world.standby(0), 1U);
}

TEST(WitnessRack, OneIsTakenThoughEachSpareSharesARackWithACopy) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    Scenario plant({.hosts = 5, .standbys = 2, .couplers = 1, .period = 10ms, .clients = 0}, seed);
    plant.world.excuse_deadlines();
    plant.machine().set_power(0, false);
    plant.run_periods(2.5);
    plant.host(0).crash();
    plant.run_periods(10);
    plant.machine().set_power(0, true);
    EXPECT_TRUE(plant.world.run_until([&] { return plant.world.healthy(0); }, 3s)) << seed;
  }
}

// dead-spare-delays-a-witness.md
TEST(KnownBugWitnessRack, ARackMateIsTakenAtOnceIfTheOtherSpareIsDead) {
  Scenario plant({.hosts = 5, .standbys = 2, .couplers = 1, .period = 10ms, .clients = 0});
  plant.judged = false;
  plant.world.excuse_deadlines();
  plant.host(4).crash();
  plant.run_periods(20);
  plant.machine().set_power(0, false);
  plant.run_periods(2.5);
  plant.host(0).crash();
  plant.run_periods(10);
  plant.machine().set_power(0, true);
  const bool runs = plant.world.run_until([&] { return plant.world.healthy(0); }, 3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(runs), "runs");
}

}  // namespace
}  // namespace vplc::sim
