#include <cstdlib>
#include <new>

#include "sim/scenario.hpp"
#include "sim/worker.hpp"

namespace {

std::size_t lane_allocations = 0;

}  // namespace

[[gnu::noinline]] void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  if (vplc::sim::inside_lane()) ++lane_allocations;
  return std::malloc(size);
}

[[gnu::noinline]] void* operator new(std::size_t size) {
  void* const memory = operator new(size, std::nothrow);
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}

[[gnu::noinline]] void operator delete(void* memory) noexcept {
  std::free(memory);
}

[[gnu::noinline]] void operator delete(void* memory, std::size_t /*size*/) noexcept {
  std::free(memory);
}

namespace vplc::sim {
namespace {

TEST(ScanPath, AllocatesNothingThroughClientsChangeoversAndATakeover) {
  Scenario plant({.hosts = 2, .large = true});
  lane_allocations = 0;
  plant.run_periods(100);
  write_tag(plant.world, 0, "Changeover", 1);
  plant.host(0).freeze(plant.periods(3));
  EXPECT_TRUE(plant.becomes_healthy());
  plant.host(plant.world.owner(0).value_or(0)).crash();
  plant.run_periods(100);
  EXPECT_EQ(plant.count(Milestone::took_over), 2U);
  EXPECT_EQ(lane_allocations, 0U);
}

}  // namespace
}  // namespace vplc::sim
