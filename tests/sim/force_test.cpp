// Forces. The reference run follows them, so each scenario also checks every output.
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

using replica::ForceCommand;

/// The usual clients set and release forces of their own.
const Shape kUndisturbed{.clients = 0};

TEST(Force, HoldsInputsOutputsAndVariablesThroughATakeoverAtAnyMoment) {
  for (std::uint32_t moment = 0; moment < 6; ++moment) {
    Scenario plant(kUndisturbed, moment);
    const std::array tags{"Inputs[1]", "Outputs[0]", "Digest"};
    for (const char* tag : tags) EXPECT_TRUE(force_tag(plant.world, 0, ForceCommand::set, tag, 77));
    plant.host(0).crash_after(moment);
    plant.run_periods(8);
    ASSERT_TRUE(plant.becomes_healthy());
    EXPECT_EQ(plant.world.status(0).forces, tags.size());
    for (const char* tag : tags) EXPECT_EQ(read_tag(plant.world, 0, tag), 77) << tag;

    EXPECT_TRUE(force_tag(plant.world, 0, ForceCommand::release, "Digest"));
    EXPECT_NE(read_tag(plant.world, 0, "Digest"), 77);
    EXPECT_EQ(read_tag(plant.world, 0, "Outputs[0]"), 77);
    EXPECT_FALSE(force_tag(plant.world, 0, ForceCommand::release, "Digest"));
  }
}

TEST(Force, AFullTableRefusesANewTagButTakesANewValue) {
  Scenario plant(kUndisturbed);
  const auto set = [&](std::size_t index, std::uint32_t value) {
    return force_tag(plant.world, 0, ForceCommand::set, "Recipe[" + std::to_string(index) + "]",
                     value);
  };
  for (std::size_t index = 0; index < replica::kMaxForces; ++index) ASSERT_TRUE(set(index, 1));
  EXPECT_FALSE(set(replica::kMaxForces, 1));
  EXPECT_TRUE(set(3, 2));
  EXPECT_EQ(read_tag(plant.world, 0, "Recipe[3]"), 2);
  EXPECT_EQ(read_tag(plant.world, 0, "Recipe[4]"), 1);
  EXPECT_TRUE(force_tag(plant.world, 0, ForceCommand::release_all, "Digest"));
  EXPECT_EQ(plant.world.status(0).forces, 0);
}

TEST(Force, OneThatFaultsTheProgramCanBeReleased) {
  Scenario plant(kUndisturbed);
  plant.world.excuse_deadlines();
  EXPECT_TRUE(force_tag(plant.world, 0, ForceCommand::set, "Divisor", 0));
  EXPECT_EQ(plant.world.status(0).state, RunState::faulted);
  EXPECT_TRUE(force_tag(plant.world, 0, ForceCommand::release, "Divisor"));
  EXPECT_EQ(write_tag(plant.world, 0, "Divisor", 1, replica::RunCommand::run), Outcome::done);
  EXPECT_TRUE(plant.becomes_healthy());
}

TEST(Force, NoneComesBackFromTheDiskAndSoTheRunBeginsStopped) {
  Scenario plant(kUndisturbed);
  EXPECT_TRUE(force_tag(plant.world, 0, ForceCommand::set, "Outputs[0]", 77));
  plant.world.excuse_deadlines();
  ASSERT_TRUE(plant.world.stop_cleanly());
  plant.world.start_hosts();
  EXPECT_TRUE(plant.stays_safe());
  EXPECT_TRUE(plant.world.status(0).halts.by_operator);
  ASSERT_EQ(write_tag(plant.world, 0, "BatchTarget", 1, replica::RunCommand::start), Outcome::done);
  ASSERT_TRUE(plant.becomes_healthy());
  EXPECT_EQ(plant.world.status(0).forces, 0);
}

}  // namespace
}  // namespace vplc::sim
