// What a change while running does to a variable whose type has been edited.
#include <fmt/format.h>

#include <ctime>

#include "st/carry_plan.hpp"
#include "st/machine.hpp"

namespace vplc::st {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(ChangedEnumeration, NamesAStateThatItDropsThoughNotRetained) {
  const auto with = [](const std::string& type, const std::string& values) {
    return compile_text("TYPE " + type + " : (" + values + "); END_TYPE " +
                        program_of("State : " + type + ";", ""));
  };
  const auto old = with("Phase", "Idle, Filing");
  const auto risks = [&](const std::string& type, const std::string& values) {
    return plan_online_change(*old, *with(type, values)).risks();
  };
  EXPECT_THAT(risks("Phase", "Idle, Filling"),
              ElementsAre("State is dropped if it is FILING, which Phase lacks"));
  EXPECT_THAT(risks("Stage", "Idle, Filling"),
              ElementsAre("State is dropped if it is FILING, which Stage lacks"));
  EXPECT_THAT(risks("Phase", "Idle, Rinsing, Filing"), IsEmpty());
  EXPECT_THAT(risks("Colour", "Red, Green"), IsEmpty());
}

/// `Q` in the first scan after the change, with the input on since before it.
std::string output_after_change(const std::string& from, const std::string& to,
                                const std::string& call) {
  Machine before(program_of("t : " + from + ";", call));
  Machine after(program_of("t : " + to + ";", call));
  EXPECT_EQ(before.scan(3), "");
  plan_online_change(before.program(), after.program())
      .apply(before.image(), after.image(), nullptr);
  EXPECT_EQ(after.scan(), "");
  return after.get("t.Q");
}

TEST(ChangedBlock, BeginsAnewAsATimerOfAnotherKind) {
  for (const char* from : {"TOF", "TP", "TOF_LTIME"})
    EXPECT_EQ(output_after_change(from, "TON", "t(IN := TRUE, PT := T#1h);"), "FALSE") << from;
  EXPECT_EQ(output_after_change("TON", "TON_LTIME", "t(IN := TRUE, PT := T#10ms);"), "TRUE");
}

TEST(ChangedNumber, ALargeArrayIsConvertedNearlyAsQuicklyAsItsElementsCanBeVisited) {
  constexpr std::uint32_t kCount = 200'000;
  const auto least_time = [](const CarryPlan& plan, ByteView before, ByteSpan after) {
    std::clock_t least = std::numeric_limits<std::clock_t>::max();
    for (int round = 0; round < 9; ++round) {
      const std::clock_t began = std::clock();
      plan.apply(before, after, nullptr);
      least = std::min(least, std::clock() - began);
    }
    return least;
  };
  const auto with = [&](std::string_view type) {
    return compile_text(
        fmt::format("TYPE E : (A, B); F : (New, B, A); END_TYPE {}",
                    program_of(fmt::format("v : ARRAY[1..{}] OF {};", kCount, type), "")));
  };
  const auto old_ints = with("INT");
  Bytes before(old_ints->initial_image().size());
  Bytes after(2 * before.size());
  CarryPlan visit;
  visit.repeat({kCount, 2, 2}, [&] {
    visit.convert({0, 2}, {0, 2}, [](ByteView, ByteSpan) { return true; });
  });
  const std::clock_t bound = 5 * least_time(visit, before, after);
  EXPECT_LT(least_time(plan_online_change(*old_ints, *with("DINT")), before, after), bound);
  EXPECT_LT(least_time(plan_online_change(*with("E"), *with("F")), before, after), bound);
}

}  // namespace
}  // namespace vplc::st
