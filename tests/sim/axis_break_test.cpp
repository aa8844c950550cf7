// The host tells axes of the breaks that their inputs do not show, under the rules of 0.8 too. The
// reference run repeats each scan from its record.
#include <fmt/core.h>

#include "base/file.hpp"
#include "host/spec.hpp"
#include "sim/scenario.hpp"
#include "sim/stock_line.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::sim {
namespace {

/// `Intact` has bit 0 while the shaft turns, and bits 1 and 2 while the two encoders are homed.
constexpr std::string_view kSource = R"(PROGRAM Main
VAR
  Shaft : AXIS_REF_VIRTUAL := (Acceleration := 1.0E6, Deceleration := 1.0E6);
  A, B : AXIS_REF; Power : MC_Power; Turn : MC_MoveVelocity;
  HomeA, HomeB : MC_Home := (HomingMode := mcDirect);
  Scans, Intact : DINT; Shown AT %QW2 : UINT;
END_VAR
Scans := Scans + 1;
Shown := TO_UINT(Scans);
Power(Axis := Shaft, Enable := TRUE);
Turn(Axis := Shaft, Execute := Scans > 5, Velocity := 10.0);
HomeA(Axis := A, Execute := Scans > 5);
HomeB(Axis := B, Execute := Scans > 5);
Intact.0 := Turn.InVelocity; Intact.1 := A.Homed; Intact.2 := B.Homed;
END_PROGRAM
VAR_CONFIG Main.A.Drive.Position AT %ID{} : DINT; Main.B.Drive.Position AT %ID{} : DINT; END_VAR
)";

const Shape kShape{.clients = 0};

/// A has coupler 0, and B has coupler 2. The other program has coupler 3 in place of that.
sim::Setup setup_for(Level rules) {
  Setup setup = small_plant(kShape, 1);
  IoMap& io = setup.plant.controllers[0].io;
  for (CouplerMap& coupler : io.couplers) coupler.watchdog = 200ms;
  io.couplers.push_back(io.couplers[2]);
  io.segments.push_back({{io.segments[0].address.ip, 6000}, only(3)});
  io.added = io.removed = only(3);
  const st::TemporaryFolder folder;
  write_file(folder.path() / "axes.st",
             fmt::format(kSource, io.couplers[0].inputs.offset, io.couplers[2].inputs.offset));
  const auto program = st::compile(
      {folder.path() / "axes.st"},
      {.period = kShape.period, .dialect = {.rules = rules}, .cache_folder = folder.path()});
  const ByteView image = program->initial_image();
  setup.programs = {{program, std::make_shared<Bytes>(image.begin(), image.end())}};
  setup.other_programs = setup.programs;
  setup.other_programs[0].rewired = only(2) | only(3);
  return setup;
}

class AxisBreak : public testing::TestWithParam<Level> {
 protected:
  AxisBreak() {
    plant_.world.excuse_deadlines();
    EXPECT_EQ(intact(), 0b111U);
  }

  std::uint64_t intact() {
    plant_.world.run_for(100ms);
    EXPECT_TRUE(plant_.becomes_healthy());
    return read_tag(plant_.world, 0, "Intact").value_or(UINT32_MAX);
  }

  void freeze_hosts(Duration length) {
    for (std::uint32_t i = 0; i < plant_.world.host_count(); ++i) plant_.host(i).freeze(length);
    plant_.world.run_for(length);
  }

  Scenario plant_{kShape, setup_for(GetParam())};
};

TEST_P(AxisBreak, IsNoneInATakeoverOrAShortSilence) {
  plant_.host(0).crash();
  EXPECT_EQ(intact(), 0b111U);
  plant_.world.cut(plant_.world.between_host_and_field(plant_.world.primary(0).value()), 40ms);
  EXPECT_EQ(intact(), 0b111U);
}

TEST_P(AxisBreak, IsNoneInATakeoverDuringASilence) {
  World& world = plant_.world;
  for (std::uint32_t i = 0; i < world.host_count(); ++i)
    world.cut(world.between_host_and_field(i), 120ms);
  world.run_for(60ms);
  plant_.host(world.primary(0).value()).crash();
  EXPECT_EQ(intact(), 0b111U);
}

TEST_P(AxisBreak, HaltsAllAxesWhenTheProgramsTimeHasStoodStill) {
  freeze_hosts(2s);
  EXPECT_EQ(intact(), 0U);
}

TEST_P(AxisBreak, ReachesOnlyTheAxisOfACouplerThatReboots) {
  plant_.machine().set_power(2, false);
  plant_.run_periods(2);
  plant_.machine().set_power(2, true);
  EXPECT_EQ(intact(), 0b011U);
}

TEST_P(AxisBreak, ReachesOnlyTheAxisOfACouplerThatADeployExchanges) {
  const plant::Loaded& from = plant_.world.setup().programs[0];
  const plant::Loaded& to = plant_.world.setup().other_programs[0];
  plant_.machine().rewire(4, only(0) | only(1) | only(3), 1);
  for (std::uint32_t i = 0; i < plant_.world.host_count(); ++i)
    plant_.host(i).install({to, from, 4, 1});
  plant_.run_periods(1);
  const auto prepare = [&](replica::Request& request) {
    request.kind = replica::Request::Kind::write;
    request.id = 1;
    request.edition = host::edition_of(from).id;
    request.change = {host::edition_of(to).id, st::plan_online_change(*from.program, *to.program)};
  };
  ASSERT_EQ(plant_.world.call(0, {0, prepare, 1s, [](Outcome, const replica::Request&) {}}),
            Outcome::done);
  plant_.machine().sweep();
  EXPECT_EQ(intact(), 0b011U);
}

TEST(AxisCutOff, IsOnlyThatOfACouplerWhichGetsNoOutputs) {
  Scenario plant(kShape, setup_for(kNewestLevel));
  plant.world.excuse_deadlines();
  plant.machine().set_power(2, false);
  plant.world.run_for(60ms);
  EXPECT_EQ(read_tag(plant.world, 0, "A.WasCutOff"), 0U);
  EXPECT_EQ(read_tag(plant.world, 0, "B.WasCutOff"), 1U);
  plant.machine().set_power(2, true);
  EXPECT_TRUE(plant.becomes_healthy());
}

// No stock device can reboot without a trip, since it closes its connection or takes none.
TEST(AxisOnAStockDevice, IsNoLongerHomedAfterTheShortestTrip) {
  const st::TemporaryFolder folder;
  write_file(folder.path() / "axis.st", R"(PROGRAM Main
VAR A : AXIS_REF; Home : MC_Home := (HomingMode := mcDirect); Scans AT %QD8 : UDINT; END_VAR
Scans := Scans + 1;
Home(Axis := A, Execute := Scans > 5);
END_PROGRAM
VAR_CONFIG Main.A.Drive.Position AT %ID4 : DINT; Main.A.Drive.IoStatus AT %IB3 : BYTE; END_VAR
)");
  const auto program = st::compile({folder.path() / "axis.st"},
                                   {.period = stock::kPeriod, .cache_folder = folder.path()});
  const ByteView image = program->initial_image();
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    sim::Setup setup =
        stock::setup_of(seed, stock::kPeriod / 4, [&](plant::Controller& controller) {
          CouplerMap& device = controller.io.couplers[stock::kValve];
          device.inputs = {4, 4};
          if (seed % 2 == 0) device.hold_inputs = true;
        });
    setup.programs = {{program, std::make_shared<Bytes>(image.begin(), image.end())}};
    stock::Line line(std::move(setup), [](World&) {});
    ASSERT_EQ(read_tag(line.world, 0, "A.Homed"), 1U);
    line.device(stock::kValve).refusals = 1;
    if (seed > 4) line.world.host(line.primary()).crash_after(seed);
    line.world.run_for(50 * stock::kPeriod);
    EXPECT_EQ(read_tag(line.world, 0, "A.Homed"), 0U) << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Rules, AxisBreak, testing::Values(Level::k0_8, Level::k0_9));

}  // namespace
}  // namespace vplc::sim
