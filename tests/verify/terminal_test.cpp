// A host drives two simulated stock devices. Each test plants one wrong deed, or none.
#include "record/lane_recorder.hpp"
#include "verify/script.hpp"

namespace vplc::verify {
namespace {

using coupler::SafeCause;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// The first device gets a count of the scans, and the second a value that comes back.
constexpr std::string_view kProgram = R"(
PROGRAM Line
VAR
    Level AT %IB0 : USINT;
    Flow AT %IB1 : USINT;
    Scans AT %QB0 : USINT;
    Phase AT %QB1 : USINT;
END_VAR
    Scans := Scans + 1;
    Phase := Scans / 2 MOD 2 + 1;
END_PROGRAM
)";

constexpr std::string_view kPlant = R"(
host = [{ name = "a", address = "127.0.0.1:4100" }]
[[controller]]
name = "line"
period = "10ms"
program = "line.st"
standbys = 0
model = "loopback"
[[controller.device]]
inputs = 1
outputs = 1
latch = [7]
enip = { address = "127.0.0.5:44818", originator = "127.0.0.9", input_assembly = 1, output_assembly = 2 }
[[controller.device]]
inputs = 1
outputs = 1
enip = { address = "127.0.0.6:44818", originator = "127.0.0.9", input_assembly = 1, output_assembly = 2 }
)";

struct Turn {
  bool runs = true;
  bool is_secure = true;
  bool arrives = true;
  /// Bits that the host changes in the first device's inputs.
  std::uint8_t forged = 0;
};

class Terminals : public plant::Scratch {
 protected:
  Terminals() {
    write_file(folder_ / "line.st", kProgram);
    plant_ = described(std::string(kPlant));
    plant_.cache_folder = VPLC_TEST_CACHE;
    subjects_ = subjects_of(plant_);
    checker_.emplace(subjects_, CheckOptions{now_});
    host_.emplace(*checker_, record::Source{record::Role::host, 0, 1});
    devices_.emplace(*checker_, record::Source{record::Role::field, 0, 1});
    const Edition& edition = subjects_[0].editions.front();
    host().started(id(), scan_, edition.id, *edition.loaded.initial_image,
                   plant_.controllers[0].io);
    turns(5);
  }

  [[nodiscard]] std::uint32_t id() const { return plant_.controllers[0].id; }
  record::LaneRecorder host() { return record::LaneRecorder(*host_); }
  void flush() { batch_.write(*devices_, id(), ++batches_); }

  void take(std::uint8_t device, std::uint8_t outputs, Duration after = 6ms) {
    batch_.add(record::DeviceTook{{device, 0, now_ + after, {&outputs, 1}}});
    flush();
  }

  void turn(const Turn& how = {}) {
    now_ += kPeriod;
    Bytes inputs{static_cast<std::uint8_t>(scan_.cycle % 100), 42};
    for (const std::uint8_t device : {0, 1})
      batch_.add(record::DeviceSent{{device, 0, now_ - 2ms, {&inputs[device], 1}}});
    flush();
    inputs[0] ^= how.forged;
    replica::ScanInput input{{.scan = {epoch_, scan_.cycle + 1},
                              .previous = scan_,
                              .time = kPeriod * scan_.cycle,
                              .ran = how.runs,
                              .due = now_,
                              .began = now_,
                              .ended = now_ + 100us},
                             id(),
                             subjects_[0].editions.front().id};
    input.refreshed = input.valid = all_below(2);
    input.inputs = inputs;
    host().scanned(input);
    scan_ = input.scan;
    if (how.is_secure)
      host().reached(id(), replica::Milestone::secured, scan_.epoch, scan_.cycle, now_ + 1ms, {});
    if (how.runs) ++count_;
    if (!how.arrives) return;
    take(0, how.runs ? count_ : 0, 5ms);
    take(1, how.runs ? count_ / 2 % 2 + 1 : 0, 5ms);
  }

  void turns(int count, const Turn& how = {}) {
    for (int done = 0; done < count; ++done) turn(how);
  }

  void give_up(std::uint8_t device) {
    host().at_device(id(), {{epoch_, scan_.cycle + 1}, device, replica::DeviceEvent::What::tripped},
                     {});
  }

  Report finish() {
    turns(3);
    return checker_->finish(now_ + 7ms);
  }

  Report expect_only(std::string_view violation) {
    Report report = finish();
    EXPECT_THAT(violations_in(report), ElementsAre(violation)) << to_text(report);
    EXPECT_EQ(report.verdict(), Verdict::broken);
    return report;
  }

  void expect_trips(std::uint64_t trips) {
    const Report report = finish();
    EXPECT_THAT(violations_in(report), IsEmpty()) << to_text(report);
    EXPECT_EQ(report.periods[0].trips, trips);
    EXPECT_EQ(report.verdict(), trips > 0 ? Verdict::late : Verdict::held) << to_text(report);
  }

  plant::Plant plant_;
  std::vector<Subject> subjects_;
  std::optional<Checker> checker_;
  std::optional<DirectSink> host_;
  std::optional<DirectSink> devices_;
  record::FieldBatch batch_;
  std::uint64_t batches_ = 0;
  Instant now_{100s};
  wire::Epoch epoch_{8};
  wire::ScanId scan_{epoch_, 0};
  std::uint8_t count_ = 0;
};

TEST_F(Terminals, AFaultlessRunHolds) {
  turns(200);
  const Report report = finish();
  EXPECT_EQ(report.verdict(), Verdict::held) << to_text(report);
  EXPECT_EQ(report.counts.scans_checked, 208);
  EXPECT_EQ(report.counts.outputs_checked, 2 * 208);
  EXPECT_EQ(report.periods[0].gap_max, kPeriod);
  EXPECT_EQ(report.periods[0].input_age_max, 7ms);
}

TEST_F(Terminals, AnOutputThatNoScanGaveIsWrong) {
  take(0, 99);
  EXPECT_THAT(expect_only("wrong_output").findings[0].detail,
              HasSubstr("c0 took 63, which no scan gave it. The reference has 05"));
}

TEST_F(Terminals, UnlessTheHostsRecordLacksAScan) {
  ++scan_.cycle;
  take(0, ++count_);
  const Report report = finish();
  EXPECT_THAT(violations_in(report), IsEmpty()) << to_text(report);
  EXPECT_EQ(report.verdict(), Verdict::not_shown);
}

TEST_F(Terminals, AnOutputThatComesBeforeItsScanIsWrong) {
  take(0, count_ + 1);
  expect_only("wrong_output");
}

TEST_F(Terminals, SoIsOneOfAScanThatATakeoverDiscards) {
  const wire::ScanId common = scan_;
  turn({.is_secure = false, .arrives = false});
  take(0, count_);
  scan_ = common;
  epoch_ = wire::Epoch{16};
  --count_;
  expect_only("wrong_output");
}

TEST_F(Terminals, AnEarlierScansOutputIsOutOfOrder) {
  take(0, count_ - 1);
  EXPECT_THAT(expect_only("repeated_cycle").findings[0].detail,
              HasSubstr("c0 took the outputs of cycle 4 of epoch 8 after those of cycle 5"));
}

TEST_F(Terminals, LateOutputsInTheirOrderAreRightThoughALaterScanHasTheSame) {
  turns(4, {.arrives = false});
  for (const std::uint8_t phase : {1, 2, 2, 1}) take(1, phase);
  EXPECT_THAT(violations_in(finish()), IsEmpty());
}

TEST_F(Terminals, OutputsCountThoughTheirHostDiedBeforeItSaidThatTheScanIsSecure) {
  turn({.is_secure = false});
  expect_trips(0);
}

TEST_F(Terminals, RepeatsAreNotFresh) {
  const std::uint8_t last = count_;
  for (int repeats = 0; repeats < 3; ++repeats) {
    turn({.arrives = false});
    take(0, last);
    take(1, count_ / 2 % 2 + 1);
  }
  const Report report = finish();
  EXPECT_EQ(report.verdict(), Verdict::late);
  EXPECT_EQ(report.periods[0].misses, 1);
  EXPECT_EQ(report.periods[0].gap_max, 4 * kPeriod);
}

TEST_F(Terminals, ARepeatPastTheWatchdogTimeIsStale) {
  const std::uint8_t last = count_;
  turns(7, {.arrives = false});
  take(0, last);
  expect_only("stale_output");
}

TEST_F(Terminals, AnInputThatNoDeviceSentIsForged) {
  turn({.forged = 0x40});
  expect_only("forged_input");
}

TEST_F(Terminals, ALatchedBitMayDiffer) {
  turn({.forged = 0x80});
  expect_trips(0);
}

TEST_F(Terminals, ADevicesOwnWatchdogIsATripThatNoHostNeedReport) {
  batch_.went_safe(0, SafeCause::watchdog, now_ + 6ms);
  flush();
  expect_trips(1);
}

TEST_F(Terminals, SafeValuesWhileTheProgramRunsAreOneTripHoweverOftenTheyCome) {
  give_up(1);
  take(1, 0);
  take(1, 0, 7ms);
  batch_.went_safe(1, SafeCause::watchdog, now_ + 8ms);
  flush();
  expect_trips(1);
}

TEST_F(Terminals, ALossOfPowerIsNoTrip) {
  batch_.went_safe(0, SafeCause::power_off, now_ + 6ms);
  flush();
  expect_trips(0);
}

TEST_F(Terminals, AHaltIsNoTrip) {
  turn({.runs = false});
  expect_trips(0);
}

TEST_F(Terminals, UnlessTheProgramWaitsForInputs) {
  give_up(0);
  give_up(1);
  turn({.runs = false});
  expect_trips(2);
}

TEST_F(Terminals, WithoutTheDevicesRecordNothingIsShown) {
  EXPECT_EQ(checker_->finish(now_ + 10s).verdict(), Verdict::not_shown);
}

}  // namespace
}  // namespace vplc::verify
