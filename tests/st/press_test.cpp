#include <random>

#include "base/error.hpp"
#include "st/machine.hpp"
#include "st/presses.hpp"

namespace vplc::st {
namespace {

/// Three tasks count the edges of two buttons. `Taken` is reset by the quickest.
constexpr std::string_view kSource = R"(
VAR_GLOBAL Jog, Halt, Taken, Nudge : BOOL; Lamp AT %QX0.0 : BOOL; Takes, Nudges : INT; END_VAR
PROGRAM Counter
VAR Jogs, Halts : INT; Up, Down : R_TRIG; END_VAR
Up(CLK := Jog); Down(CLK := Halt);
Jogs := Jogs + BOOL_TO_INT(Up.Q); Halts := Halts + BOOL_TO_INT(Down.Q);
END_PROGRAM
PROGRAM Taker
IF Taken THEN Takes := Takes + 1; Taken := FALSE; END_IF;
IF Nudge THEN Nudges := Nudges + 1; END_IF;
END_PROGRAM
CONFIGURATION C RESOURCE R ON PLC
TASK Middle(INTERVAL := T#30ms); TASK Slow(INTERVAL := T#70ms);
PROGRAM A : Counter; PROGRAM B WITH Middle : Counter; PROGRAM D WITH Slow : Counter;
PROGRAM E : Taker;
END_RESOURCE END_CONFIGURATION)";

class Press : public testing::Test {
 protected:
  bool press(std::string_view name, bool is_halted = false) {
    Button button = button_for(*program_, program_->find_tag(name));
    button.value = 1;
    button.stops = name == "Halt" ? 1 : 0;
    Presses presses(image_);
    const bool is_taken = presses.add({&button, 1}, name == "Nudge" ? 1 : 7, is_halted);
    presses.put(image_);
    return is_taken;
  }

  void scan(int count = 1) {
    for (; count > 0; --count) {
      const Bytes before = image_;
      Bytes marks(image_.size() / kLineBytes);
      ASSERT_FALSE(program_->scan(image_.data(), {}, marks.data()));
      for (std::size_t at = 0; at < image_.size(); ++at)
        ASSERT_TRUE(image_[at] == before[at] || marks[at / kLineBytes] != 0) << at;
      ASSERT_EQ(get("Jog") + get("Halt"), "FALSEFALSE");
    }
  }

  [[nodiscard]] std::string get(const std::string& name) const {
    const Tag tag = program_->find_tag(name);
    return program_->format(tag, ByteView(image_).subspan(tag.region.offset, tag.region.size));
  }

  [[nodiscard]] std::string counts(const std::string& of) const {
    return get("A." + of) + ' ' + get("B." + of) + ' ' + get("D." + of);
  }

  std::shared_ptr<const Program> program_ = compile_text(kSource);
  Bytes image_{program_->initial_image().begin(), program_->initial_image().end()};
};

TEST_F(Press, LastsAsLongAsTheSlowestTaskThatUsesIt) {
  EXPECT_EQ(scans_to_see(*program_, program_->find_tag("Jog"), 100), 7);
  EXPECT_EQ(scans_to_see(*program_, program_->find_tag("Jog"), 6), 3);
  EXPECT_EQ(scans_to_see(*program_, program_->find_tag("Taken"), 100), 1);
}

TEST_F(Press, IsSeenOnceByEveryTaskHoweverSoonTheNextComes) {
  std::mt19937 random(1);
  for (int count = 0; count < 100; ++count) {
    scan(random() % 2 == 0 ? 0 : static_cast<int>(random() % 20));
    while (!press("Jog")) scan();
  }
  scan(14);
  EXPECT_EQ(counts("Jogs"), "100 100 100");
  EXPECT_FALSE(Presses::any_in(image_));
}

TEST_F(Press, IsNotStretchedByAnotherThatComesForTheSameScan) {
  ASSERT_TRUE(press("Jog"));
  while (!press("Nudge")) scan();
  scan(20);
  EXPECT_EQ(counts("Jogs"), "1 1 1");
  EXPECT_EQ(get("Nudges"), "1");
}

TEST_F(Press, EndsWhenTheProgramResetsIt) {
  ASSERT_TRUE(press("Taken"));
  scan(20);
  EXPECT_EQ(get("Takes"), "1");
}

TEST_F(Press, DoesNotComeLateAfterAHaltUnlessItStops) {
  ASSERT_TRUE(press("Jog"));
  interrupt_presses(image_);
  ASSERT_TRUE(press("Halt", true));
  interrupt_presses(image_);
  ASSERT_TRUE(press("Halt", true));
  scan(20);
  EXPECT_EQ(counts("Jogs"), "0 0 0");
  EXPECT_EQ(counts("Halts"), "1 1 1");
}

TEST_F(Press, ThatStopsEndsAnotherAndIsSeenByItself) {
  ASSERT_TRUE(press("Jog"));
  ASSERT_TRUE(press("Halt"));
  EXPECT_FALSE(press("Jog"));
  scan(20);
  EXPECT_EQ(counts("Jogs"), "0 0 0");
  EXPECT_EQ(counts("Halts"), "1 1 1");
}

TEST_F(Press, IsOverIfAnEarlierReleaseHasRunTheProgramSince) {
  ASSERT_TRUE(press("Jog"));
  scan();
  const Presses left(image_);
  Presses(program_->initial_image()).put(image_);
  scan(30);
  const std::string before = counts("Jogs");
  left.put(image_);
  scan(20);
  EXPECT_EQ(counts("Jogs"), before);
}

TEST_F(Press, LeavesNoLongerRestAfterManyChangesThanAfterOne) {
  ASSERT_TRUE(press("Jog"));
  scan(7);
  for (int changes = 0; changes < 5; ++changes) Presses(image_).leave_rest_in(image_);
  scan(13);
  EXPECT_FALSE(press("Jog"));
  scan();
  EXPECT_TRUE(press("Jog"));
}

TEST_F(Press, IsOnlyForABoolThatStaysInTheProgram) {
  EXPECT_THROW(button_for(*program_, program_->find_tag("Takes")), InputError);
  EXPECT_THROW(button_for(*program_, program_->find_tag("Lamp")), InputError);
}

}  // namespace
}  // namespace vplc::st
