// Controllers that share links of 1 Gbit/s.
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

constexpr Shape kCrowded{.controllers = 12,
                         .couplers = 15,
                         .segment = 16,
                         .link_bits_per_second = 1'000'000'000,
                         .large = true};

/// The longest gap of any controller but the first, since the last call.
double others_gap(Scenario& plant) {
  double longest = 0;
  for (std::uint32_t i = 1; i < plant.shape.controllers; ++i) {
    longest = std::max(longest, plant.longest_gap(i));
  }
  return longest;
}

TEST(Links, AChangeoverCostsNoProtection) {
  Scenario plant(kCrowded);
  plant.drain_clients();
  const std::uint64_t claims = plant.count(Milestone::claimed);
  EXPECT_EQ(write_tag(plant.world, 0, "Changeover", 1), Outcome::done);
  EXPECT_EQ(plant.count(Milestone::claimed), claims);
}

TEST(Links, AControllerThatFloodsChangesDelaysNoOther) {
  Scenario plant(kCrowded);
  plant.drain_clients();
  others_gap(plant);
  EXPECT_EQ(write_tag(plant.world, 0, "Churn", 16384), Outcome::done);
  plant.run_periods(200);
  EXPECT_LT(others_gap(plant), 1.15);
}

TEST(Links, ALaggingStandbyDelaysNoOtherController) {
  Scenario plant(kCrowded);
  plant.drain_clients();
  others_gap(plant);
  // Whichever host is the first controller's standby is late with its acknowledgements.
  const auto lags = [](const Packet& packet) {
    const std::string messages = describe(packet.datagram);
    return messages.starts_with("[#1 ack") && messages.rfind('[') == 0;
  };
  plant.world.network().impair({.affects = lags, .least_delay = 3ms, .most_delay = 3ms});
  plant.run_periods(200);
  EXPECT_GT(plant.count(Milestone::went_on_alone), 0U);
  EXPECT_LT(others_gap(plant), 1.15);
}

TEST(Links, AKillDuringAChangeoverKeepsTheBound) {
  for (std::uint32_t fragments = 0; fragments < 60; fragments += 15) {
    Scenario plant(kCrowded, fragments);
    plant.drain_clients();
    plant.host(0).crash_after(fragments);
    write_tag(plant.world, 0, "Changeover", 1);
    EXPECT_TRUE(plant.becomes_healthy());
  }
}

}  // namespace
}  // namespace vplc::sim
