// What the program does with the presses in its first line. tests/sim has how a primary fills that.
#include "base/error.hpp"
#include "st/button_readers.hpp"
#include "st/machine.hpp"
#include "st/presses.hpp"

namespace vplc::st {
namespace {

/// Three tasks count the edges of two buttons. `Taken` is reset by the quickest.
constexpr std::string_view kSource = R"(
VAR_GLOBAL Jog, Halt, Taken : BOOL; Lamp AT %QX0.0 : BOOL; Takes : INT; END_VAR
PROGRAM Counter
VAR Jogs, Halts : INT; Up, Down : R_TRIG; END_VAR
Up(CLK := Jog); Down(CLK := Halt);
Jogs := Jogs + BOOL_TO_INT(Up.Q); Halts := Halts + BOOL_TO_INT(Down.Q);
END_PROGRAM
PROGRAM Taker
IF Taken THEN Takes := Takes + 1; Taken := FALSE; END_IF;
END_PROGRAM
CONFIGURATION C RESOURCE R ON PLC
TASK Middle(INTERVAL := T#30ms); TASK Slow(INTERVAL := T#70ms);
PROGRAM A : Counter; PROGRAM B WITH Middle : Counter; PROGRAM D WITH Slow : Counter;
PROGRAM E : Taker;
END_RESOURCE END_CONFIGURATION)";

class Press : public testing::Test {
 protected:
  /// As a primary of 0.8.0 does, which leaves the rest to the timer.
  void press(std::string_view name) {
    Button button = button_for(*program_, program_->find_tag(name));
    button.value = 1;
    button.stops = name == "Halt" ? 1 : 0;
    Presses({&button, 1}, 7, image_).put(image_);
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

  std::shared_ptr<const Program> program_ =
      compile_text(kSource, {.dialect = {.rules = Level::k0_8}});
  Bytes image_{program_->initial_image().begin(), program_->initial_image().end()};
};

TEST_F(Press, WaitsForTheSlowestTaskThatUsesIt) {
  const auto interval_of = [&](std::string_view name) {
    const Button button = button_for(*program_, program_->find_tag(name));
    return button_readers_of(*program_).longest_interval(button.bit, kAllViews);
  };
  EXPECT_EQ(interval_of("Jog"), 7);
  EXPECT_EQ(interval_of("Taken"), 1);
}

TEST_F(Press, IsHeldAndThenRestsByItsTimer) {
  for (int count = 0; count < 5; ++count) {
    press("Jog");
    scan(13);
    EXPECT_TRUE(Presses::any_in(image_));
    scan();
    EXPECT_FALSE(Presses::any_in(image_));
  }
  EXPECT_EQ(counts("Jogs"), "5 5 5");
}

TEST_F(Press, EndsWhenTheProgramResetsIt) {
  press("Taken");
  scan(20);
  EXPECT_EQ(get("Takes"), "1");
}

TEST_F(Press, DoesNotComeLateAfterAHaltUnlessItStops) {
  for (const std::string_view name : {"Jog", "Halt"}) {
    press(name);
    interrupt_presses(image_);
    scan(20);
  }
  EXPECT_EQ(counts("Jogs"), "0 0 0");
  EXPECT_EQ(counts("Halts"), "1 1 1");
}

TEST_F(Press, IsOnlyForABoolThatStaysInTheProgram) {
  EXPECT_THROW(button_for(*program_, program_->find_tag("Takes")), InputError);
  EXPECT_THROW(button_for(*program_, program_->find_tag("Lamp")), InputError);
}

}  // namespace
}  // namespace vplc::st
