#include "host/lane_heap.hpp"

#include <malloc.h>

#include <thread>

#include "host/lane_case.hpp"
#include "os/memory.hpp"
#include "replica/roles/copy.hpp"

namespace vplc::host {
namespace {

using LaneHeap = plant::Scratch;

std::size_t heap_in_use() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

TEST_F(LaneHeap, HasRoomForACopyAtEverySeatEvenOfTheLastSpare) {
  const plant::Plant plant = generated({.hosts = 6, .controllers = "2ms=12"});
  const std::vector<plant::Loaded> programs = plant::load_programs(plant, plant.all_controllers());
  IdlePlatform platform;
  replica::Services services({}, platform, nullptr);
  std::vector<replica::Spec> specs;
  std::size_t needed = 0;
  for (const std::uint32_t index : plant.all_controllers()) {
    const plant::Controller& controller = plant.controllers[index];
    const wire::SeatIndex last = controller.seat_of(controller.seats.back()).value_or(0);
    specs.push_back(make_spec(plant, index, last, programs[index], {}));
    replica::Context context(specs.back(), services);
    replica::Storage storage(context, {});
    const std::size_t before = heap_in_use();
    const auto copy = std::make_unique<replica::Copy>(context, storage);
    needed += heap_in_use() - before;
  }
  if (needed == 0) GTEST_SKIP() << "a sanitizer has replaced the heap";
  EXPECT_GE(heap_for_copies(specs), needed);
  EXPECT_LT(heap_for_copies(specs), needed * 3 / 2);
}

TEST_F(LaneHeap, HasRoomForTheCopiesOfAnyTwoDeadHostsButNotForEverySeat) {
  const plant::Plant plant = generated({.hosts = 30, .controllers = "2ms=200"});
  const auto image = std::make_shared<const Bytes>(64 << 10);
  std::vector<replica::Spec> specs;
  for (const plant::Controller& controller : plant.controllers) {
    const std::optional<wire::SeatIndex> seat = controller.seat_of(0);
    if (!seat) continue;
    specs.push_back({.period = controller.period,
                     .initial_image = image,
                     .seats = seat_places(plant, controller),
                     .seat = *seat});
  }
  const std::size_t copies = heap_for_copies(specs) / heap_for_copy(specs.front());
  EXPECT_LT(copies, specs.size());
  for (const plant::Host& one : plant.hosts) {
    for (const plant::Host& other : plant.hosts) {
      const auto may_hold = [&](const replica::Spec& spec) {
        return spec.seats[spec.seat].usual ||
               std::ranges::any_of(spec.seats, [&](const replica::SeatPlace& place) {
                 return place.usual && (place.host == plant::controller_id(one.name) ||
                                        place.host == plant::controller_id(other.name));
               });
      };
      ASSERT_GE(copies, std::ranges::count_if(specs, may_hold)) << one.name << other.name;
    }
  }
}

TEST(MapHeap, LeavesCopiesNoNeedToChangeTheAddressSpace) {
  if (heap_in_use() == 0) GTEST_SKIP() << "a sanitizer has replaced the heap";
  os::keep_freed_memory();
  const std::jthread lane([] {
    constexpr std::size_t kCopyBytes = 400U << 10;
    std::vector<RawBytes> copies;
    copies.reserve(20);
    map_heap(copies.capacity() * kCopyBytes + (1U << 20));
    const auto mapped = [] { return mallinfo2().arena + mallinfo2().hblkhd; };
    const std::size_t before = mapped();
    while (copies.size() < copies.capacity()) copies.emplace_back(kCopyBytes);
    EXPECT_EQ(mapped(), before);
  });
}

}  // namespace
}  // namespace vplc::host
