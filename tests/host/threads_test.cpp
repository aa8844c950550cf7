#include "host/threads.hpp"

#include <gtest/gtest.h>

#include <set>

namespace vplc::host {
namespace {

TEST(Threads, EachLaneGetsOneOfTheChosenCpus) {
  const Options options{.cpus = {4, 5}};
  EXPECT_EQ(lane_thread_setup(0, 1, options).cpus, os::CpuList{4});
  EXPECT_EQ(lane_thread_setup(1, 1, options).cpus, os::CpuList{5});
  EXPECT_EQ(lane_thread_setup(1, 2, options).cpus, os::CpuList{4});
  EXPECT_EQ(lane_thread_setup(3, 2, options).cpus, os::CpuList{5});
  EXPECT_EQ(lane_thread_setup(0, 1, {}).cpus, os::CpuList{});
}

TEST(Threads, AllLoopbackAddressesAreOneMachine) {
  plant::Plant plant;
  for (std::uint32_t i = 0; i < 10; ++i) {
    plant.hosts.push_back({.address = {INADDR_LOOPBACK + i}});
    plant.hosts.push_back({.address = {0x0a000001 + i}});
  }
  plant.controllers.emplace_back().period = std::chrono::milliseconds(2);
  EXPECT_TRUE(crowded(plant, 0));
  EXPECT_FALSE(crowded(plant, 1));
}

TEST(Threads, ThirtyHostsCrowdAMachineOnlyWithAShortPeriod) {
  plant::Plant plant;
  plant.hosts.assign(30, {.address = {INADDR_LOOPBACK}});
  plant.controllers.emplace_back().period = std::chrono::milliseconds(20);
  EXPECT_FALSE(crowded(plant, 0));
  plant.controllers.emplace_back().period = std::chrono::milliseconds(10);
  EXPECT_TRUE(crowded(plant, 0));
  plant.controllers.pop_back();
  plant.hosts.assign(300, {.address = {INADDR_LOOPBACK}});
  EXPECT_TRUE(crowded(plant, 0));
}

TEST(Threads, SlowHostsThatCrowdAMachineShareItsCpusEvenly) {
  plant::Plant plant;
  plant.hosts.assign(40, {.address = {INADDR_LOOPBACK}, .cores = 1});
  plant.controllers.emplace_back().period = std::chrono::milliseconds(200);
  const os::CpuList cpus{4, 5, 6, 9};
  for (const std::uint32_t lane : {0, 1}) {
    std::multiset<std::uint32_t> taken;
    for (std::uint32_t host = 0; host < 40; ++host)
      taken.insert(cpu_in_crowd(plant, host, lane, cpus).value_or(0));
    for (const std::uint32_t cpu : cpus) EXPECT_EQ(taken.count(cpu), 10);
  }
  EXPECT_FALSE(cpu_in_crowd(plant, 0, 0, {}));
  plant.hosts.resize(32);
  EXPECT_FALSE(cpu_in_crowd(plant, 0, 0, cpus));
}

TEST(Threads, FasterClassesRankHigher) {
  for (std::uint32_t lane = 1; lane < plant::kPeriodClasses; ++lane) {
    const os::ThreadSetup faster = lane_thread_setup(lane - 1, 1, {});
    const os::ThreadSetup slower = lane_thread_setup(lane, 1, {});
    EXPECT_GT(faster.realtime_priority, slower.realtime_priority);
    EXPECT_LT(faster.nice, slower.nice);
  }
}

TEST(Threads, NoRealTimeLaneSharesACpuWithASpinningOne) {
  const Options roomy{.cpus = {4, 5, 6}, .polled_classes = 1};
  EXPECT_EQ(lane_thread_setup(3, 2, roomy).cpus, os::CpuList{5});
  // Spinning threads take turns only if they have one priority.
  EXPECT_EQ(lane_thread_setup(3, 2, roomy).realtime_priority,
            os::spinning_thread("any", 5).realtime_priority);
  EXPECT_EQ(lane_thread_setup(1, 2, roomy).cpus, os::CpuList{6});
  EXPECT_GT(lane_thread_setup(1, 2, roomy).realtime_priority, 0);
  EXPECT_EQ(lane_thread_setup(1, 1, {.cpus = {4}, .polled_classes = 1}).realtime_priority, 0);
}

}  // namespace
}  // namespace vplc::host
