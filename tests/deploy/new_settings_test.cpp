#include "deploy/plan/new_settings.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/coupler_identity.hpp"
#include "deploy/plan/reshaping.hpp"
#include "deploy/revision/layout.hpp"

namespace vplc::deploy {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view kSegment =
    "[[controller.segment]]\naddress = '127.0.1.1:4200'\ncouplers = ['1/1', '2/2']\n";

std::string describe(std::string_view keys, std::string_view io = kSegment,
                     std::string_view first_host = "address = '127.0.0.1:4100'") {
  return fmt::format(
      "[[host]]\nname = 'a'\n{}\n[[host]]\nname = 'b'\naddress = '127.0.0.2:4100'\n"
      "[[host]]\nname = 'c'\naddress = '127.0.0.3:4100'\n"
      "[[controller]]\nname = 'line'\nprogram = 'x.st'\n{}\n{}",
      first_host, keys, io);
}

class NewSettings : public testing::Test {
 protected:
  void begin(const std::string& text) {
    plant_ = plant::load_text("plant.toml", text, plant::every_controller);
    placements_ = {{"line", placement_of(plant_, line())}};
  }

  /// The plant is read back from the stored revision, as a host does.
  Reshaping change_to(const std::string& text, bool is_stopped = false,
                      Level level = kNewestLevel) {
    plant::Plant next = read_beside(plant_, text, plant::every_controller);
    next.level = level;
    Cabinets cabinets;
    cabinets.new_threads = new_threads_;
    if (is_stopped) cabinets.halted = {"line"};
    Reshaping change = reshape(plant_, placements_, next, {}, cabinets);
    placements_ = change.placements;
    Revision revision{.controllers = {{"line", {}}}, .description = text};
    change.settle(revision);
    const plant::Plant before = std::exchange(
        plant_, plant_of(decode_revision(encode(revision)), plant_, plant::every_controller));
    const plant::Controller& old = before.controllers[0];
    const bool goes_on = lasting_build_of(before, old) == lasting_build_of(plant_, line()) &&
                         extends(line().io, old.io);
    EXPECT_EQ(goes_on, change.rebuilt.empty()) << "hosts and the plan disagree";
    if (goes_on) {
      EXPECT_EQ(numbering_of(old.io, old.period), numbering_of(line().io, line().period));
    }
    return change;
  }

  const plant::Controller& line() const { return plant_.controllers[0]; }

  bool new_threads_ = false;
  plant::Plant plant_;
  std::map<std::string, Placement> placements_;
};

TEST_F(NewSettings, ARunningControllerKeepsItsRun) {
  for (const std::string_view io : {kSegment, std::string_view()}) {
    begin(describe("period = '10ms'", io));
    for (const std::string_view keys :
         {"period = '40ms'", "period = '40ms'\non_standby_loss = 'stop'",
          "period = '2ms'\nwatchdog = '1s'", "period = '10ms'"}) {
      const Reshaping change = change_to(describe(keys, io));
      EXPECT_THAT(change.rebuilt, IsEmpty()) << keys;
      EXPECT_THAT(change.text, HasSubstr("~ controller line: "));
      EXPECT_EQ(line().io.settings.value().present, line().settings());
      EXPECT_EQ(line().first_period(), 10ms);
      EXPECT_EQ(change_to(describe(keys, io)).text, "");
    }
  }
}

TEST_F(NewSettings, ThePreviewNamesEachThatChanges) {
  begin(describe("period = '10ms'"));
  EXPECT_EQ(change_to(describe("period = '20ms'")).text,
            "~ controller line: period = 20ms, was 10ms\n");
  EXPECT_EQ(change_to(describe("period = '20ms'\nwatchdog = '1s'")).text,
            "~ coupler line/c0: watchdog = 1s, was 40ms\n"
            "~ coupler line/c1: watchdog = 1s, was 40ms\n");
}

TEST_F(NewSettings, CouplersComeAndGoInTheSameDeploy) {
  const auto segment = [](std::string_view couplers) {
    return fmt::format("[[controller.segment]]\naddress = '127.0.1.1:4200'\ncouplers = [{}]\n",
                       couplers);
  };
  begin(describe("period = '10ms'", segment("'1/1'")));
  EXPECT_THAT(change_to(describe("period = '20ms'", segment("'1/1', '2/2'"))).rebuilt, IsEmpty());
  EXPECT_THAT(change_to(describe("period = '5ms'", segment("'1/1'"))).rebuilt, IsEmpty());
  EXPECT_EQ(line().io.couplers[0].watchdog, 10ms);
  EXPECT_THAT(change_to(describe("period = '50ms'", segment("'1/1', '2/2'"))).rebuilt, IsEmpty());
  for (const std::size_t number : Bits(line().io.in_use()))
    EXPECT_EQ(line().io.couplers[number].watchdog, 100ms);
}

TEST_F(NewSettings, AStoppedControllerBeginsANewRunOnlyIfTheyChange) {
  begin(describe("period = '10ms'"));
  change_to(describe("period = '20ms'"));
  EXPECT_EQ(change_to(describe("period = '20ms'"), true).text, "");
  // Hosts would take a run with its first settings for the one that they have.
  EXPECT_THAT(change_to(describe("period = '10ms'"), true).rebuilt, IsEmpty());
  for (const auto* keys : {"period = '30ms'", "period = '30ms'\nwatchdog = '1s'"}) {
    EXPECT_THAT(change_to(describe(keys), true).rebuilt, ElementsAre("line"));
    EXPECT_FALSE(line().io.settings);
  }
}

TEST_F(NewSettings, AStoppedControllerGetsTheThreadsOfItsPeriodOnRequest) {
  const std::string fast =
      std::string(kSegment) + "[[controller]]\nname = 'fast'\nprogram = 'x.st'\nperiod = '2ms'\n";
  plant_ =
      plant::load_text("plant.toml", describe("period = '100ms'", fast), plant::every_controller);
  for (const plant::Controller& each : plant_.controllers)
    placements_[each.name] = placement_of(plant_, each);
  const std::string quicker = describe("period = '2ms'", fast);
  change_to(quicker);
  EXPECT_EQ(line().period_class, 1);
  EXPECT_EQ(change_to(quicker, true).text, "");
  new_threads_ = true;
  EXPECT_EQ(change_to(quicker).text, "");
  EXPECT_THAT(change_to(quicker, true).rebuilt, ElementsAre("line"));
  EXPECT_EQ(line().period_class, 0);
  EXPECT_EQ(change_to(quicker, true).text, "");
}

TEST_F(NewSettings, NoneChangesLiveBeforeTheCommitOfAnUpgrade) {
  begin(describe("period = '10ms'"));
  const std::string other =
      describe("period = '20ms'", kSegment, "address = '127.0.0.1:4100'\ncores = 2");
  const Reshaping change = change_to(other + "[tuning]\nsuspicion = 1\n", false, Level::k0_7);
  EXPECT_THAT(change.rebuilt, ElementsAre("line"));
  EXPECT_THAT(change.need_stop, ElementsAre("the cores of a", "the tuning"));
}

TEST_F(NewSettings, AHostsLanesAndTheTuningNeedNoStop) {
  begin(describe("period = '10ms'"));
  const Reshaping change =
      change_to(describe("period = '10ms'", kSegment, "address = '127.0.0.9:4100'\ncores = 2") +
                "[tuning]\nlead = 0.3\n");
  EXPECT_THAT(change.need_stop, IsEmpty());
  EXPECT_THAT(change.altered_hosts, ElementsAre("a"));
  EXPECT_EQ(change.text,
            "~ the address of a, from when it next starts\n~ the cores of a\n~ the tuning\n");
}

TEST_F(NewSettings, AnAdapterKeepsItsConnectionOrSaysHowTo) {
  const auto adapter = [](std::string_view keys) {
    return fmt::format(
        "[[controller.device]]\nname = 'rack'\ninputs = 2\noutputs = 2\nwatchdog = '200ms'\n"
        "[controller.device.enip]\naddress = '127.0.1.1:44818'\n{}\n"
        "originator = '127.0.1.200'\ninput_assembly = 100\noutput_assembly = 150\n"
        "config_assembly = 151\n",
        keys);
  };
  begin(describe("period = '10ms'", adapter("")));
  EXPECT_THAT(change_to(describe("period = '20ms'", adapter("rpi = '5ms'"))).rebuilt, IsEmpty());
  EXPECT_THAT(change_to(describe("period = '20ms'", adapter(""))).text,
              HasSubstr("give it an `rpi` of 5ms, and a `watchdog` that with two periods comes to "
                        "over 160ms and at most 320ms"));
}

}  // namespace
}  // namespace vplc::deploy
