#include "deploy/rollout/turn.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "deploy/rollout/drain.hpp"
#include "plant/placement/placement.hpp"

namespace vplc::deploy {
namespace {

using testing::HasSubstr;

/// Hosts whose reports follow what the test does to them.
struct Site {
  explicit Site(std::size_t count) : hosts(count, client::HostReport{}) {
    std::string text;
    for (std::size_t host = 1; host <= count; ++host) {
      text += fmt::format("[[host]]\nname = 'h{0}'\naddress = '127.0.0.{0}:4100'\n", host);
    }
    for (std::size_t line = 0; line < count; ++line) {
      text +=
          fmt::format("[[controller]]\nname = 'c{}'\nperiod = '10ms'\nprogram = 'x.st'\n", line);
    }
    plant = plant::load_text("plant.toml", text, plant::every_controller);
  }

  [[nodiscard]] client::PlantStatus status() const {
    client::PlantStatus result{.hosts = hosts};
    result.controllers.resize(plant.controllers.size(), seen);
    return result;
  }

  Turn look(std::uint32_t host) {
    Turn turn = judge_turn(plant, status(), host, hosts[host]->claims_turn);
    hosts[host]->claims_turn = turn.claims;
    return turn;
  }

  bool goes(std::uint32_t host) { return look(host).has_come || look(host).has_come; }

  plant::Plant plant;
  std::vector<std::optional<client::HostReport>> hosts;
  client::ControllerStatus seen{
      .state = client::State::protected_, .primary = 0, .standbys = {0, 0}, .standbys_wanted = 2};
};

TEST(Turn, AHostGoesAtItsSecondLookIfAllOthersServe) {
  Site site(3);
  EXPECT_FALSE(site.look(1).has_come);
  EXPECT_TRUE(site.look(1).has_come);
}

TEST(Turn, TheSecondOfThreeWaitsUntilTheFirstHasItsCopiesAgain) {
  Site site(3);
  site.hosts[0].reset();
  site.seen.standbys = {0};
  EXPECT_THAT(site.look(1).obstacle, HasSubstr("no standby, with h1 down"));
  site.hosts[0].emplace();
  EXPECT_THAT(site.look(1).obstacle, HasSubstr("yet to get all its standbys"));
  site.seen.standbys = {0, 0};
  EXPECT_TRUE(site.goes(1));
}

TEST(Turn, CopiesOfOneControllerGoOneByOneThoughSeatsAreSpare) {
  Site site(6);
  site.plant.controllers.resize(1);
  const std::vector<std::uint32_t> seats = site.plant.controllers[0].seats;
  ASSERT_GE(seats.size(), 5U);
  site.seen.primary = seats[0];
  site.seen.standbys = {seats[1], seats[2]};
  ASSERT_TRUE(site.goes(seats[0]));
  EXPECT_FALSE(site.goes(seats[1]));
  EXPECT_FALSE(site.goes(seats[2]));
  EXPECT_THAT(site.look(seats[2]).obstacle, HasSubstr("c0 is losing its copy on"));

  site.hosts[seats[0]].reset();
  site.seen.primary = seats[3];
  EXPECT_TRUE(site.goes(seats[1]) || site.goes(seats[2]));
}

TEST(Turn, OneOfTwoGoesButNotTheOther) {
  Site site(2);
  ASSERT_TRUE(site.goes(1));
  EXPECT_FALSE(site.goes(0));
  site.hosts[1].reset();
  EXPECT_THAT(site.look(0).obstacle, HasSubstr("no host"));
}

TEST(Turn, NobodyWaitsForControllersThatDoNotRun) {
  Site site(3);
  site.hosts[0].reset();
  site.seen.state = client::State::stopped;
  EXPECT_TRUE(site.goes(1));
}

TEST(Turn, AControllerMayRunOnAHostThatIsSilent) {
  Site site(3);
  site.hosts[0].reset();
  site.hosts[2].reset();
  site.seen = {};
  EXPECT_THAT(site.look(1).obstacle, HasSubstr("no host"));
}

/// A look reads one report at a time, and other hosts act in between.
TEST(Turn, HostsThatAreAllToldToStopAllRestartAndAlwaysLeaveTwoSeats) {
  struct Stopper {
    std::vector<std::optional<client::HostReport>> read;
    bool goes = false;
    bool has_restarted = false;
  };
  for (unsigned seed = 0; seed < 60; ++seed) {
    std::mt19937 random(seed);
    Site site(3 + seed % 6);
    std::vector<Stopper> stoppers(site.hosts.size());
    for (int steps = 0; !std::ranges::all_of(stoppers, &Stopper::has_restarted); ++steps) {
      ASSERT_LT(steps, 20'000) << seed;
      const std::uint32_t host = random() % stoppers.size();
      Stopper& stopper = stoppers[host];
      if (stopper.has_restarted) continue;
      if (stopper.goes) {
        if (random() % 20 != 0) continue;
        stopper.has_restarted = !site.hosts[host];
        site.hosts[host] = site.hosts[host] ? std::nullopt : std::optional(client::HostReport{});
      } else if (stopper.read.size() < stoppers.size()) {
        stopper.read.push_back(site.hosts[stopper.read.size()]);
      } else {
        client::PlantStatus status = site.status();
        status.hosts = std::exchange(stopper.read, {});
        const Turn turn = judge_turn(site.plant, status, host, site.hosts[host]->claims_turn);
        site.hosts[host]->claims_turn = turn.claims;
        stopper.goes = turn.has_come;
      }
      for (const plant::Controller& controller : site.plant.controllers) {
        const auto stays = [&](std::uint32_t each) {
          return !stoppers[each].goes || stoppers[each].has_restarted;
        };
        ASSERT_GE(std::ranges::count_if(controller.seats, stays), 2) << seed;
      }
    }
  }
}

TEST(Turn, AWitnessIsNoStandby) {
  Site site(5);
  site.plant.hosts[4].witness = true;
  site.hosts[0].reset();
  site.hosts[1].reset();
  site.seen = {
      .state = client::State::protected_, .primary = 2, .standbys = {3}, .standbys_wanted = 2};
  EXPECT_THAT(site.look(3).obstacle, HasSubstr("no standby"));
  EXPECT_THAT(objection_to_draining(site.plant, site.status(), 3).value_or(""),
              HasSubstr("h5 is only a witness"));
  site.plant.hosts[4].witness = false;
  EXPECT_EQ(objection_to_draining(site.plant, site.status(), 3), std::nullopt);
}

}  // namespace
}  // namespace vplc::deploy
