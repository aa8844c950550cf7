// Lost packets and uneven cuts stop no line that can go on.
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

TEST(BadNetwork, LostFramesTripNothingWhileOtherLinesLoseAnswers) {
  for (const int run : {0, 1, 2, 3}) {
    SCOPED_TRACE(run);
    const int lost = 2 + run % 2;
    const Shape shape{
        .controllers = 60, .standbys = 2, .couplers = 1, .period = 100ms, .clients = 0};
    sim::Setup setup = small_plant(shape, 1);
    // In one round, all lines want their repeats at the same moment.
    for (plant::Controller& controller : setup.plant.controllers)
      controller.phase *= run < 2 ? 1 : 0;
    Scenario plant(shape, std::move(setup));
    plant.world.excuse_deadlines();
    const auto is_of_first = [](const Packet& packet) {
      return parcels_of(packet.datagram).front().controller == 1;
    };
    const auto is_others_answer = [&](const Packet& packet) {
      return carrying(wire::Kind::answer)(packet) && !is_of_first(packet);
    };
    int frames = 0;
    const auto is_lost_frame = [&](const Packet& packet) {
      const auto frame = message_in<wire::Frame>(parcels_of(packet.datagram).front());
      return frame && frame->epoch != wire::Epoch::none && is_of_first(packet) &&
             frames++ % 20 < lost;
    };
    plant.world.network().impair({.affects = is_others_answer, .loss = 0.2});
    // It takes the lane a moment to learn of the losses, and meanwhile a frame has two repeats.
    if (lost > 2) plant.run_periods(10);
    plant.world.network().impair({.affects = is_lost_frame, .loss = 1});
    plant.world.run_for(20s);
    plant.world.network().mend();
    EXPECT_GT(frames, 200);
    EXPECT_EQ(plant.machine().trips(), 0U);
  }
}

// Lost or held records make a lane believe that it lags.
TEST(BadNetwork, ASegmentGetsItsRepeatsInTimeThoughAcknowledgementsAreLate) {
  for (const int lost : {2, 3, 4}) {
    Scenario plant({.standbys = 2,
                    .couplers = 2,
                    .period = 100ms,
                    .clients = 0,
                    .tuning = {.multicast = false}});
    plant.world.excuse_deadlines();
    Network& network = plant.world.network();
    network.impair({.affects = carrying(wire::Kind::ack), .least_delay = 30ms, .most_delay = 30ms});
    plant.run_periods(10);
    int frames = 0;
    const auto is_lost = [&](const Packet& packet) {
      const auto frame = message_in<wire::Frame>(parcels_of(packet.datagram).front());
      return frame && frame->epoch != wire::Epoch::none && packet.to->name == "c1/1" &&
             frames++ % 20 < lost;
    };
    network.impair({.affects = is_lost, .loss = 1});
    plant.run_periods(100);
    network.mend();
    EXPECT_GT(frames, 100);
    EXPECT_EQ(plant.machine().trips(), 0U) << lost;
  }
}

// Hosts 1 and 4 share a rack. The copies are on hosts 0, 1 and 2.
TEST(BadNetwork, AStandbyInARackThatIsBeingCutOffLeavesTheLineToTheOthers) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Scenario plant({.hosts = 5, .standbys = 2, .period = 100ms, .clients = 0}, seed);
    World& world = plant.world;
    for (const std::uint32_t inside : {1, 4}) {
      for (const std::uint32_t outside : {0, 2, 3})
        world.cut(world.between_hosts(inside, outside), 10s);
    }
    plant.run_periods(0.25 * static_cast<double>(seed));
    world.cut(world.around(bit(1) | bit(4)), 5s);
    world.run_for(4s);
    EXPECT_EQ(world.primary(0), 0U);
    EXPECT_EQ(plant.machine().trips(), 0U);
  }
}

/// Answers between the hosts come late for a moment, so that every lane rations its recruits.
void make_crowded(Scenario& plant) {
  World& world = plant.world;
  for (std::uint32_t i = 0; i < plant.shape.hosts; ++i) {
    world.network().impair({.affects = world.between_hosts(i, (i + 1) % plant.shape.hosts),
                            .until = world.now() + 100ms,
                            .least_delay = 20ms,
                            .most_delay = 20ms});
    world.run_for(200ms);
  }
}

// A standby times its frames from the record's arrival.
TEST(BadNetwork, ANetworkThatWasCrowdedDelaysNoOutputs) {
  Scenario plant({.controllers = 60, .standbys = 2, .couplers = 1, .period = 100ms, .clients = 0});
  plant.world.excuse_deadlines();
  plant.world.network().impair({.affects = carrying(wire::Kind::ack),
                                .until = plant.world.now() + 200ms,
                                .least_delay = 40ms,
                                .most_delay = 40ms});
  plant.run_periods(6);
  for (std::uint32_t i = 0; i < plant.shape.controllers; ++i) plant.longest_gap(i);
  plant.run_periods(20);
  for (std::uint32_t i = 0; i < plant.shape.controllers; ++i) EXPECT_LT(plant.longest_gap(i), 1.05);
}

TEST(BadNetwork, TheRationHoldsUpNoLineThatNeedsAStandby) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    Scenario plant({.controllers = 30,
                    .couplers = 1,
                    .period = 100ms,
                    .clients = 0,
                    .stop_on_standby_loss = true},
                   seed);
    plant.world.excuse_deadlines();
    make_crowded(plant);
    plant.host(0).crash();
    plant.run_periods(5);
    EXPECT_TRUE(plant.world.all_healthy());
  }
}

TEST(BadNetwork, TheRationHoldsUpNoHostThatLeaves) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    Scenario plant({.controllers = 60, .couplers = 1, .period = 100ms, .clients = 0}, seed);
    plant.world.excuse_deadlines();
    make_crowded(plant);
    plant.host(0).set_presence(replica::Presence::shutting_down);
    plant.world.run_for(2s);
    EXPECT_TRUE(plant.host(0).vacated());
  }
}

}  // namespace
}  // namespace vplc::sim
