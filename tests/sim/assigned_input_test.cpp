// A program that assigns its own inputs still begins each scan with what the couplers last gave.
#include <fmt/core.h>

#include "base/file.hpp"
#include "sim/scenario.hpp"
#include "st/carry_plan.hpp"
#include "st/input_differences.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::sim {
namespace {

using replica::Edition;

/// The second coupler gives back what it is sent. No coupler has `Spare`.
constexpr std::string_view kSource = R"(
PROGRAM Scaler
VAR
    Level AT %IW42 : UINT;
    Status AT %IB1 : BYTE;
    Sent AT %QW2 : UINT;
    Spare AT %ID200 : UDINT;
    Scans, Odd, Safe, Seen : UDINT;
    Divisor : UDINT := 1;
END_VAR
    Scans := Scans + 1;
    IF (Level <> 0 AND Level <> 7) THEN Odd := Odd + 1; END_IF;
    IF (Status AND 2) <> 0 THEN Safe := Safe + 1; END_IF;
    Sent := 7;
    {}
    Seen := Level / Divisor;
END_PROGRAM
)";

Edition compile(std::string_view statements) {
  const st::TemporaryFolder folder;
  write_file(folder.path() / "scaler.st", fmt::format(kSource, statements));
  const auto program = st::compile({folder.path() / "scaler.st"}, {.cache_folder = folder.path()});
  const ByteView image = program->initial_image();
  return replica::make_edition(program, std::make_shared<Bytes>(image.begin(), image.end()));
}

const Edition& scaling() {
  static const Edition edition =
      compile("Level := Level * 10; Status := NOT Status; Spare := Spare + 1;");
  return edition;
}

const Edition& plain() {
  static const Edition edition = compile("");
  return edition;
}

class AssignedInput : public testing::Test {
 protected:
  static sim::Setup setup() {
    sim::Setup setup = small_plant({.clients = 0}, 1);
    setup.programs = {{scaling().program, scaling().initial_image}};
    setup.other_programs = {{plain().program, plain().initial_image}};
    return setup;
  }

  AssignedInput() {
    plant_.world.excuse_deadlines();
    plant_.run_periods(20);
  }

  void silence() {
    plant_.machine().set_power(1, false);
    plant_.run_periods(20);
  }

  std::uint32_t read(std::string_view tag) { return read_tag(plant_.world, 0, tag).value(); }

  Scenario plant_{{.clients = 0}, setup()};
};

TEST_F(AssignedInput, IsPutBackWhenAnAnswerIsLate) {
  const std::uint32_t safe = read("Safe");
  plant_.world.cut(carrying(wire::Kind::answer), plant_.periods(2.6));
  plant_.run_periods(10);
  EXPECT_EQ(read("Odd"), 0U);
  EXPECT_EQ(read("Safe"), safe);
}

TEST_F(AssignedInput, IsPutBackByTheStandbyAndStillReadsAsAssigned) {
  silence();
  plant_.host(0).crash();
  plant_.run_periods(40);
  EXPECT_GT(plant_.count(Milestone::took_over), 0U);
  EXPECT_EQ(read("Odd"), 0U);
  EXPECT_EQ(read("Seen"), 70U);
  EXPECT_EQ(read("Level") & 0xffffU, 70U);
}

TEST_F(AssignedInput, KeepsItsValueIfItHasNoCoupler) {
  const std::uint32_t scans = read("Scans");
  EXPECT_GE(read("Spare"), scans);
}

TEST_F(AssignedInput, IsPutBackAfterAFault) {
  silence();
  ASSERT_EQ(write_tag(plant_.world, 0, "Divisor", 0), Outcome::done);
  plant_.run_periods(10);
  EXPECT_GT(plant_.count(Milestone::faulted), 0U);
  ASSERT_EQ(write_tag(plant_.world, 0, "Divisor", 1, replica::RunCommand::run), Outcome::done);
  plant_.run_periods(10);
  EXPECT_EQ(read("Odd"), 0U);
  EXPECT_EQ(read("Seen"), 70U);
}

TEST(AssignedInputs, AreCarriedToAnotherProgramAsTheCouplerGaveThem) {
  const st::Program& from = *scaling().program;
  const st::Program& to = *plain().program;
  Bytes image = *scaling().initial_image;
  Bytes marks(image.size());
  const Region level = from.find_tag("Level").region;
  const st::InputDifferences differences(from);
  image[level.offset] = 7;
  differences.note(image, {42, 2});
  from.scan(image.data(), {}, marks.data());
  differences.note(image, {42, 2});

  Bytes changed = *plain().initial_image;
  st::plan_online_change(from, to).apply(image, changed, nullptr);
  EXPECT_EQ(changed[to.find_tag("Level").region.offset], 7);
  EXPECT_EQ(changed[to.find_tag("Spare").region.offset], 1);
}

}  // namespace
}  // namespace vplc::sim
