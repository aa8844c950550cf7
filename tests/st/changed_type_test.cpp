// What a change while running does to a variable whose type has been edited.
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

}  // namespace
}  // namespace vplc::st
