// A start ends only a stop that was given before it, whichever copy gets either.
#include "replica/calls/stop_order.hpp"
#include "sim/outage.hpp"
#include "st/lost_scans.hpp"
#include "wire/patch.hpp"

namespace vplc::sim {
namespace {

using replica::Request;
using replica::RunCommand;

/// Whether it was obeyed.
bool give(Scenario& plant, const std::function<void(Request&)>& amend) {
  const auto prepare = [&](Request& request) {
    request.kind = Request::Kind::write;
    request.id = plant.world.random().next() | 1;
    amend(request);
  };
  const Outcome outcome = plant.world.call(plant.world.primary(0).value(), {0, prepare, 3s});
  EXPECT_THAT(outcome, testing::AnyOf(Outcome::done, Outcome::overtaken));
  return outcome == Outcome::done;
}

void stop(Scenario& plant) {
  EXPECT_TRUE(give(plant, [](Request& request) { request.command = RunCommand::stop; }));
}

bool start(Scenario& plant, std::uint32_t seen) {
  return give(plant, [&](Request& request) {
    request.command = RunCommand::start;
    request.stop_mark = seen;
  });
}

/// One of the ways in which a controller gets another primary, or keeps it.
void change_primary(Scenario& plant, bool may_end_run = true) {
  World& world = plant.world;
  const std::uint32_t primary = world.primary(0).value();
  switch (world.random().below(5)) {
    case 0:
      plant.host(primary).crash();
      world.run_for(between(world.random(), 10 * plant.shape.period, 2s));
      plant.host(primary).start();
      break;
    case 1:
      plant.host(primary).freeze(between(world.random(), {}, 20 * plant.shape.period));
      break;
    case 2:
      plant.host(primary).set_presence(replica::Presence::draining);
      world.run_for(2s);
      plant.host(primary).set_presence(replica::Presence::serving);
      break;
    case 3:
      if (!may_end_run) return;
      stop_plant(plant);
      for (std::uint32_t host = 0; host < plant.shape.hosts; ++host) plant.host(host).start();
      break;
    default:
      return;
  }
  world.run_for(20 * plant.shape.period + 3s);
  ASSERT_TRUE(world.run_until([&] { return world.primary(0).has_value(); }, 10s));
}

TEST(OvertakenStart, EndsNoLaterStopThroughAnyChangeOfPrimaryAndAnEarlierStopIsEnded) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    const Duration period = seed % 3 == 0 ? 2ms : seed % 3 == 1 ? 20ms : 100ms;
    Scenario plant({.standbys = seed % 2 == 0 ? 1U : 2U, .period = period, .clients = 0}, seed);
    World& world = plant.world;
    world.excuse_deadlines();
    for (std::uint32_t host = 0; host < plant.shape.hosts; ++host) {
      plant.host(host).set_drift(0.02 * world.random().fraction() - 0.01);
    }
    // In half of the histories, the start comes between two stops.
    if (seed % 4 < 2) stop(plant);
    const std::uint32_t before = world.status(0).stop_mark;
    stop(plant);
    world.run_for(between(world.random(), {}, seed % 5 == 0 ? 5s : period));
    change_primary(plant);
    EXPECT_FALSE(start(plant, before));
    EXPECT_FALSE(start(plant, replica::kNoStopMark));
    EXPECT_TRUE(world.status(0).halts.by_operator);

    const std::uint32_t after = world.status(0).stop_mark;
    change_primary(plant, false);
    EXPECT_TRUE(start(plant, after));
    EXPECT_FALSE(world.status(0).halts.by_operator);
  }
}

TEST(OvertakenStart, IsOneFromBeforeTheRunBegan) {
  Scenario plant({.clients = 0});
  plant.world.excuse_deadlines();
  stop(plant);
  const std::uint32_t seen = plant.world.status(0).stop_mark;
  stop_plant(plant);
  for (std::uint32_t host = 0; host < plant.shape.hosts; ++host) plant.host(host).start();
  plant.world.run_for(5s);
  EXPECT_FALSE(start(plant, seen));
  EXPECT_TRUE(start(plant, plant.world.status(0).stop_mark));
}

/// A panel's connection, which was opened when this was made.
struct Connection {
  bool send(bool starts) const {
    return give(plant, [&](Request& request) {
      const Instant now =
          plant.host(plant.world.primary(0).value()).clock().read(plant.world.now());
      request.panel = {address, number, now - (plant.world.now() - opened), !starts, starts};
      if (is_polling) request.panel->heard = now - 1s;
    });
  }

  /// It writes a byte of the image that no scan changes.
  bool set(std::uint8_t value) const {
    return give(plant, [&](Request& request) {
      const Instant now =
          plant.host(plant.world.primary(0).value()).clock().read(plant.world.now());
      const Instant since = now - (plant.world.now() - opened);
      request.panel = {address, number, since, false, false, true, false, 0, since, now, {0, 1}};
      wire::append_patch(request.bytes, {.offset = st::kLostScans.offset, .bytes = {&value, 1}});
    });
  }

  Scenario& plant;
  std::uint32_t address = 1;
  std::uint32_t number = static_cast<std::uint32_t>(plant.world.random().next() | 1);
  Duration opened = plant.world.now();
  /// It has had an answer within the last second. Otherwise its request may be as old as it is.
  bool is_polling = false;
};

constexpr bool kStart = true;
constexpr bool kStop = false;

TEST(OvertakenStart, OfAPanelIsOneWhoseConnectionMissedAStopOfItsAddressAndNoStopIsRefused) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    Scenario plant({.standbys = 2, .period = 20ms, .clients = 0}, seed);
    plant.world.excuse_deadlines();
    const Connection held{.plant = plant, .is_polling = true};
    const Connection used{.plant = plant, .is_polling = true};
    const Connection neighbour{plant, 2};
    EXPECT_TRUE(used.send(kStop));
    change_primary(plant, false);
    EXPECT_FALSE(held.send(kStart));
    EXPECT_TRUE(used.send(kStart));
    EXPECT_FALSE(neighbour.send(kStart));
    EXPECT_TRUE((Connection{plant, 2}.send(kStart)));
    EXPECT_TRUE(held.send(kStop));
    EXPECT_FALSE(held.send(kStart)) << "it may have been held up behind that stop";
    EXPECT_TRUE(Connection{plant}.send(kStart));
  }
}

TEST(OvertakenStart, OfAPanelIsNotOneWhoseConnectionCameBetweenTheStopAndATakeover) {
  Scenario plant({.clients = 0});
  EXPECT_TRUE(Connection{plant}.send(kStop));
  const Connection later{plant};
  plant.host(0).crash();
  ASSERT_TRUE(plant.becomes_healthy());
  EXPECT_TRUE(later.send(kStart));
}

TEST(OvertakenSetpoint, IsOneFromBeforeAnotherConnectionsThroughAnyChangeOfPrimary) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    Scenario plant({.standbys = 2, .period = 20ms, .clients = 0}, seed);
    plant.world.excuse_deadlines();
    const Connection held{plant};
    EXPECT_TRUE(Connection{plant}.set(2));
    change_primary(plant, false);
    EXPECT_FALSE(held.set(1));
    plant.world.run_for(100ms);
    EXPECT_TRUE(Connection{plant}.set(3));
  }
}

TEST(OvertakenSetpoint, IsOneFromBeforeAnotherConnectionsInAnEarlierRun) {
  Scenario plant({.clients = 0});
  plant.world.excuse_deadlines();
  const Connection held{plant};
  EXPECT_TRUE(Connection{plant}.set(2));
  stop_plant(plant);
  for (std::uint32_t host = 0; host < plant.shape.hosts; ++host) plant.host(host).start();
  plant.world.run_for(5s);
  EXPECT_FALSE(held.set(1));
  change_primary(plant, false);
  EXPECT_FALSE(held.set(1));
  EXPECT_TRUE(Connection{plant}.set(3));
}

TEST(OvertakenStart, OfAPanelIsOneFromBeforeARestart) {
  Scenario plant({.clients = 0});
  plant.world.excuse_deadlines();
  const Connection held{plant};
  EXPECT_TRUE(Connection{plant}.send(kStop));
  stop_plant(plant);
  for (std::uint32_t host = 0; host < plant.shape.hosts; ++host) plant.host(host).start();
  plant.world.run_for(5s);
  EXPECT_FALSE(held.send(kStart));
  EXPECT_TRUE(Connection{plant}.send(kStart));
}

TEST(OvertakenStart, IsRefusedForMorePanelsThanTheLedgerHasPlaces) {
  Scenario plant({.clients = 0});
  std::vector<Connection> held;
  for (std::uint32_t address = 1; address <= 2 * replica::kPanelStops; ++address) {
    held.push_back({plant, address});
    EXPECT_TRUE((Connection{plant, address}.send(kStop)));
  }
  for (const Connection& connection : held) EXPECT_FALSE(connection.send(kStart));
}

}  // namespace
}  // namespace vplc::sim
