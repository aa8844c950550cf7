// The models alone. tests/plant/programs_test.cpp runs them under their programs.
#include "model/catalog.hpp"

#include <gmock/gmock.h>

#include <cstring>

#include "base/error.hpp"
#include "model/wiring.hpp"

namespace vplc::model {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;

constexpr Duration kPeriod = 10ms;

IoMap couplers_of(std::uint32_t count, std::uint32_t bytes) {
  IoMap io;
  for (std::uint32_t index = 0; index < count; ++index) {
    io.couplers.push_back({.inputs = {index * bytes, bytes}, .outputs = {index * bytes, bytes}});
  }
  return io;
}

/// A machine with a head and one zone, under outputs that the test chooses.
class Bench {
 public:
  explicit Bench(std::string_view kind)
      : model_(make_model(kind, 1, couplers_of(2, 8), kPeriod)), state_(model_->initial_state()) {}

  Tally hold(HeadOutputs head, int periods, std::uint16_t zone_drive = 0) {
    Bytes outputs(16);
    std::memcpy(outputs.data(), &head, sizeof head);
    std::memcpy(&outputs[8], &zone_drive, sizeof zone_drive);
    for (int step = 0; step < periods; ++step) {
      model_->advance(state_, state_.time + kPeriod, outputs);
    }
    return state_.tally;
  }

  [[nodiscard]] HeadInputs head() const {
    std::array<std::uint8_t, sizeof(HeadInputs)> bytes{};
    model_->sense(state_, 0, bytes);
    return std::bit_cast<HeadInputs>(bytes);
  }

 private:
  std::unique_ptr<Model> model_;
  State state_;
};

constexpr std::uint16_t kRunAndDischarge = kCommandRun | kCommandDischarge;

TEST(Machines, StandStillWithoutTheRunCommand) {
  for (const std::string_view kind : {"axis", "filler", "conveyor", "tank"}) {
    Bench bench(kind);
    const std::uint16_t before = bench.head().measurement;
    const Tally tally = bench.hold({300, kCommandDischarge}, 5000);
    EXPECT_EQ(tally.damage + tally.produced, 0U) << kind;
    EXPECT_EQ(bench.head().measurement, before) << kind;
  }
}

TEST(Axis, CountsEachStrokeAndIsDamagedAtItsEndStop) {
  Bench axis("axis");
  EXPECT_EQ(axis.hold({400, kCommandRun}, 50).produced, 1U);
  EXPECT_EQ(axis.hold({-400, kCommandRun}, 50).produced, 1U);
  EXPECT_EQ(axis.hold({400, kCommandRun}, 50).damage, 0U);
  EXPECT_EQ(axis.head().counter, 2U);
  EXPECT_EQ(axis.hold({400, kCommandRun}, 50).damage, 1U);
}

TEST(Filler, PassesOnlyBottlesOfTheRightWeight) {
  for (const auto& [periods, damage] : {std::pair{30, 1U}, {40, 0U}, {50, 1U}}) {
    Bench filler("filler");
    filler.hold({500, kCommandRun}, periods);
    const Tally tally = filler.hold({0, kRunAndDischarge}, 100);
    EXPECT_EQ(tally.produced, 1U) << "a held command discharges once";
    EXPECT_EQ(tally.damage, damage) << periods;
  }
}

TEST(Filler, SpillsWhenItPoursBetweenBottles) {
  Bench filler("filler");
  filler.hold({500, kCommandRun}, 40);
  EXPECT_EQ(filler.hold({0, kRunAndDischarge}, 1).damage, 0U);
  EXPECT_EQ(filler.hold({500, kCommandRun}, 1).damage, 1U);
}

TEST(Conveyor, JamsAndMiscountsWhenItNeverSlows) {
  Bench conveyor("conveyor");
  const Tally tally = conveyor.hold({100, kCommandRun}, 3000);
  EXPECT_GT(tally.damage, 0U);
  EXPECT_LT(conveyor.head().counter, tally.produced);
}

TEST(Tank, OverflowsAndRunsDry) {
  EXPECT_EQ(Bench("tank").hold({300, kCommandRun}, 50).damage, 0U);
  EXPECT_EQ(Bench("tank").hold({300, kCommandRun}, 60).damage, 1U);
  EXPECT_EQ(Bench("tank").hold({0, kRunAndDischarge}, 300).damage, 1U);
}

TEST(Zone, IsDamagedOnlyAboveItsLimit) {
  EXPECT_EQ(Bench("tank").hold({}, 500, kZoneLimit).damage, 0U);
  EXPECT_EQ(Bench("tank").hold({}, 500, kZoneLimit + 2000).damage, 1U);
}

TEST(Machines, IgnoreATimeThatHasPassedAndCrossYearsInOneStep) {
  const auto model = make_model("tank", 1, couplers_of(1, 8), 1ms);
  const Bytes safe(8);
  State state = model->initial_state();
  model->advance(state, 24h * 3650, safe);
  model->advance(state, 1s, safe);
  EXPECT_EQ(state.time, 24h * 3650);
  EXPECT_EQ(state.tally.damage, 0U);
}

TEST(Catalog, LoopbackEchoesEachCouplerAndNoModelReadsZero) {
  Bytes inputs(2, 0xff);
  for (const std::string_view kind : {"loopback", ""}) {
    const auto model = make_model(kind, 1, couplers_of(2, 2), kPeriod);
    State state = model->initial_state();
    model->advance(state, kPeriod, Bytes{1, 2, 3, 4});
    model->sense(state, 1, inputs);
    if (kind.empty()) {
      EXPECT_THAT(inputs, Each(0));
    } else {
      EXPECT_THAT(inputs, ElementsAre(3, 4));
    }
  }
}

TEST(Catalog, RefusesWhatItCannotWire) {
  EXPECT_THROW(check_wiring("boiler", couplers_of(1, 8)), InputError);
  EXPECT_THROW(check_wiring("tank", couplers_of(1, 4)), InputError);
  EXPECT_THROW(check_wiring("loopback", couplers_of(4, 64)), InputError);
}

}  // namespace
}  // namespace vplc::model
