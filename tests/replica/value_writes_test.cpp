#include "replica/calls/value_writes.hpp"

#include <gtest/gtest.h>

namespace vplc::replica {
namespace {

using namespace std::chrono_literals;

Instant at(Duration time) {
  return Instant(1h) + time;
}

struct Write : Request {
  /// Connection 0 is a client that is no panel.
  Write(std::uint32_t connection, Duration heard, std::uint32_t offset = 0,
        std::uint8_t value = 0) {
    wire::append_patch(bytes, {.offset = offset, .bytes = {&value, 1}});
    if (connection == 0) return;
    panel = {.connection = connection,
             .sets = true,
             .heard = at(heard),
             .arrived = at(heard + 1s),
             .written = {offset, 1}};
  }
  void finish(Outcome /*outcome*/) noexcept override {}
};

class Values : public testing::Test {
 protected:
  static constexpr std::uint32_t kCount = 200;

  Values() {
    WatchedValues all;
    for (std::uint32_t place = 0; place < kCount; ++place) all.push_back({{place, 1}});
    writes_.watch(std::make_shared<WatchedValues>(all));
  }
  void make(const Write& write, Duration time) { writes_.note_made(write, image_, at(time)); }
  [[nodiscard]] bool refuses(const Write& write) const {
    return writes_.may_undo_another(write.panel.value_or(PanelCommand()), write.bytes);
  }
  void refuse(const Write& write, Duration time) {
    writes_.note_refused(write.panel.value_or(PanelCommand()), write.bytes, at(time));
  }
  [[nodiscard]] bool waits(const Write& write, Duration time) const {
    return writes_.must_wait(write, image_, at(time));
  }

  ValueWrites writes_{Instant::min()};
  const Bytes image_ = Bytes(kCount + 1);
};

TEST_F(Values, APanelGivesWayToAnyOtherClientsWriteSinceItsLastAnswer) {
  for (const std::uint32_t other : {0, 1}) {
    make({other, 0s, other}, 2s);
    EXPECT_TRUE(refuses({2, 1s, other}));
    EXPECT_FALSE(refuses({2, 3s, other}));
  }
  EXPECT_FALSE(refuses({2, 1s, 2}));
  EXPECT_FALSE(refuses({1, 1s, 1}));
}

TEST_F(Values, ARepeatGivesWayEvenToACycle) {
  for (const Duration time : {0ms, 100ms, 200ms}) make({1, 0s}, time);
  refuse({2, 0s, 0, 50}, 500ms);
  make({1, 0s}, 2s);
  EXPECT_TRUE(refuses({2, 1s, 0, 50}));
}

TEST_F(Values, ACycleWaitsWhileARefusedPanelHasItsTurn) {
  for (const Duration time : {0ms, 100ms, 200ms}) make({1, 0s}, time);
  refuse({2, 0s, 0, 50}, 300ms);
  for (const std::uint32_t other : {0, 1}) EXPECT_TRUE(waits({other, 0s}, 400ms));
  EXPECT_FALSE(waits({2, 0s}, 400ms)) << "it is its own turn";
  EXPECT_FALSE(waits({1, 0s, 0, 81}, 400ms)) << "it changes the value";
  EXPECT_FALSE(waits({1, 0s, 1}, 400ms)) << "it is another value";
  EXPECT_FALSE(waits({1, 0s}, 700ms)) << "the turn is over";
  Write stop(1, 0s);
  stop.intent.stops = true;
  EXPECT_FALSE(waits(stop, 400ms));
  make({2, 350ms, 0, 50}, 500ms);
  EXPECT_FALSE(waits({1, 0s}, 600ms)) << "the repeat has been made";
}

TEST_F(Values, APanelThatIsSlowToRepeatGetsALongerTurn) {
  for (const Duration time : {0ms, 100ms, 200ms}) make({1, 0s}, time);
  refuse({2, 0s, 0, 50}, 300ms);
  make({1, 0s}, 2s);
  refuse({2, 0s, 0, 50}, 2300ms);
  EXPECT_TRUE(waits({1, 0s}, 4500ms));
  EXPECT_FALSE(waits({1, 0s}, 5s));
}

TEST_F(Values, NoWriteWaitsForLongerThanAFirstTurn) {
  const auto is_too_long = [&](Duration time) {
    return writes_.would_wait_too_long(Write(0, 0s), image_, at(time));
  };
  for (const Duration time : {0ms, 100ms, 200ms}) make({0, 0s}, time);
  refuse({2, 0s, 0, 50}, 300ms);
  EXPECT_FALSE(is_too_long(300ms));
  make({0, 0s}, 2s);
  refuse({2, 0s, 0, 50}, 2300ms);
  EXPECT_TRUE(is_too_long(4200ms));
  EXPECT_FALSE(is_too_long(4300ms));
}

TEST_F(Values, NobodyWaitsWhereThereIsNoCycle) {
  make({1, 0s}, 0s);
  refuse({2, 0s, 0, 50}, 300ms);
  EXPECT_FALSE(waits({1, 0s}, 400ms));
}

TEST_F(Values, NoneIsForgottenAndPanelsWithTheirOwnValuesRefuseNoOther) {
  for (std::uint32_t place = 0; place < kCount; ++place) {
    EXPECT_FALSE(refuses({1 + place % 40, 0s, place}));
    make({1 + place % 40, 0s, place, 1}, 1s + place * 1ms);
  }
  for (std::uint32_t place = 0; place < kCount; ++place) {
    EXPECT_FALSE(refuses({1 + place % 40, 0s, place})) << place;
    EXPECT_TRUE(refuses({99, 0s, place})) << place;
  }
}

TEST_F(Values, APanelThatConnectsAnewForEachStopOfItsCycleIsIdleFromTheThirdOn) {
  std::uint32_t connection = 0;
  const auto is_idle = [&](std::uint32_t address) {
    Write stop(++connection, 0s);
    stop.panel->address = address;
    stop.intent.stop_values = {0};
    const bool found = writes_.has_only_idle_stops(stop, image_, at(1s));
    make(stop, 1s);
    return found;
  };
  for (const bool wanted : {false, false, true, true}) EXPECT_EQ(is_idle(7), wanted);
  EXPECT_FALSE(is_idle(8)) << "that is another panel's";
}

TEST_F(Values, AfterAChangeOfProgramTheLastWriteCountsForEveryValue) {
  make({1, 0s, 7}, 2s);
  make({0, 0s, kCount}, 4s);
  writes_.forget_places();
  writes_.watch(std::make_shared<WatchedValues>(1, WatchedValue{{0, 1}}));
  EXPECT_TRUE(refuses({2, 1s}));
  EXPECT_FALSE(refuses({2, 3s}));
  EXPECT_FALSE(refuses({1, 1s}));
}

}  // namespace
}  // namespace vplc::replica
