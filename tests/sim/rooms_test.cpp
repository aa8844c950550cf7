// Two rooms, and a witness in a third place.
#include "sim/outage.hpp"

namespace vplc::sim {
namespace {

/// Even hosts are in one room and odd ones in the other. The last is the witness.
Setup two_rooms(const Shape& shape, std::uint64_t seed) {
  Setup setup = small_plant(shape, seed);
  for (std::uint32_t host = 0; host < shape.hosts; ++host)
    setup.plant.hosts[host].rack = host % 2 == 0 ? "east" : "west";
  setup.plant.hosts.back().rack = "gate";
  setup.plant.hosts.back().witness = true;
  return setup;
}

void lose_room(Scenario& plant, std::uint32_t room) {
  for (std::uint32_t host = room; host + 1 < plant.shape.hosts; host += 2) plant.host(host).crash();
}

bool witness_gets_a_copy(Scenario& plant, Duration length) {
  return plant.world.run_until(
      [&] { return plant.host(plant.shape.hosts - 1).status(0).role >= replica::Role::learner; },
      length);
}

TEST(TwoRooms, EitherMayBeLostAndTheWitnessGetsNoCopy) {
  for (const std::uint32_t hosts : {3, 5}) {
    for (const bool has_couplers : {true, false}) {
      for (std::uint64_t seed = 1; seed <= 6; ++seed) {
        SCOPED_TRACE(testing::Message() << hosts << " " << has_couplers << " " << seed);
        const Shape shape{.hosts = hosts, .period = 10ms, .clients = 0};
        Scenario plant(shape, two_rooms(shape, seed));
        plant.world.excuse_deadlines();
        for (const std::size_t coupler : {0, 1, 2})
          plant.machine().set_power(coupler, has_couplers);
        plant.world.run_for(1s + seed * 3ms);
        lose_room(plant, seed % 2);
        EXPECT_FALSE(witness_gets_a_copy(plant, 3s));
        EXPECT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
        plant.world.start_hosts();
        EXPECT_FALSE(witness_gets_a_copy(plant, 3s));
        lose_room(plant, 1 - seed % 2);
        EXPECT_FALSE(witness_gets_a_copy(plant, 3s));
        EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U);
      }
    }
  }
}

TEST(TwoRooms, OneHostAndTheWitnessRestartWithEveryWrite) {
  for (const std::uint32_t absent : {0, 1, 2}) {
    const Shape shape{
        .hosts = 3, .period = 10ms, .clients = 0, .restarts_unasked = true, .trusts_disks = true};
    Scenario plant(shape, two_rooms(shape, 1));
    plant.world.excuse_deadlines();
    plant.world.run_for(2s);
    ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
    black_out(plant);
    for (const std::uint32_t step : {1, 2}) plant.host((absent + step) % 3).start();
    EXPECT_FALSE(witness_gets_a_copy(plant, 5s));
    EXPECT_TRUE(plant.machine().driven());
    EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U);
  }
}

TEST(TwoRooms, TheWitnessKnowsThatTheOtherRoomRanOnAlone) {
  for (const std::uint32_t first : {0, 1}) {
    const Shape shape{
        .hosts = 3, .period = 10ms, .clients = 0, .restarts_unasked = true, .trusts_disks = true};
    Scenario plant(shape, two_rooms(shape, 1));
    plant.world.excuse_deadlines();
    plant.world.run_for(2s);
    lose_room(plant, first);
    plant.world.run_for(3s);
    ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
    black_out(plant);
    for (const std::uint32_t host : {first, 2U}) plant.host(host).start();
    plant.world.run_for(8s);
    EXPECT_TRUE(plant.machine().safe()) << first;
    EXPECT_FALSE(plant.world.resume(0));
    plant.host(1 - first).start();
    plant.world.run_for(5s);
    EXPECT_TRUE(plant.machine().driven());
    EXPECT_EQ(read_tag(plant.world, 0, "BatchTarget"), 222U);
  }
}

TEST(TwoRooms, TheWitnessMarkHidesNoWriteFromTwoDisksThatGoBack) {
  const Shape shape{.hosts = 3, .period = 10ms, .clients = 0};
  Scenario plant(shape, two_rooms(shape, 1));
  plant.world.excuse_deadlines();
  plant.world.run_for(2s);
  const std::array old{plant.host(0).disk().contents(), plant.host(1).disk().contents()};
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 222), Outcome::done);
  lose_room(plant, 1);
  plant.world.run_for(3s);
  black_out(plant);
  for (const std::uint32_t host : {0, 1}) plant.host(host).disk().replace(old[host]);
  plant.world.start_hosts();
  plant.world.run_for(2s);
  EXPECT_FALSE(plant.world.resume(0));
}

}  // namespace
}  // namespace vplc::sim
