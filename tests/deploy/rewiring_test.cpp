#include "deploy/plan/rewiring.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "deploy/plan/reshaping.hpp"
#include "deploy/revision/layout.hpp"

namespace vplc::deploy {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// One byte each way, at that place in %I and %Q.
std::string coupler(std::string_view name, int at, std::string_view more = "") {
  return fmt::format("{{name='{0}', inputs=1, outputs=1, inputs_at={1}, outputs_at={1}{2}}},", name,
                     at, more);
}

std::string segment(int port, const std::string& couplers) {
  return fmt::format("[[controller.segment]]\naddress='127.0.1.1:{}'\ncouplers=[{}]\n", 4200 + port,
                     couplers);
}

class Rewire : public testing::Test {
 protected:
  void begin(const std::string& segments) {
    plant_ = plant::load_text("plant.toml", describe(segments, "10ms"), plant::every_controller);
    revision_.controllers["line"];
    revision_.placements["line"] = placement_of(plant_, plant_.controllers[0]);
  }

  Reshaping change_to(const std::string& segments, std::string_view period = "10ms") {
    const IoMap before = io();
    revision_.description = describe(segments, period);
    plant::Plant next = read_beside(plant_, revision_.description, plant::every_controller);
    const bool keeps_period = next.controllers[0].period == plant_.controllers[0].period;
    Cabinets cabinets = cabinets_;
    if (!keeps_period) cabinets.halted = {"line"};
    Reshaping change = reshape(plant_, revision_.placements, next, {}, cabinets);
    change.settle(revision_);
    plant_ = plant_of(decode_revision(encode(revision_)), plant_, plant::every_controller);
    EXPECT_EQ(io(), next.controllers[0].io);
    // Hosts and fields must come to the same view as the command.
    EXPECT_EQ(extends(io(), before) && keeps_period, change.rebuilt.empty());
    return change;
  }

  [[nodiscard]] const IoMap& io() const { return plant_.controllers[0].io; }
  [[nodiscard]] Places places() const { return places_of(io()); }

  plant::Plant plant_;
  Revision revision_;
  Cabinets cabinets_;
  const std::string a_ = coupler("a", 0);
  const std::string b_ = coupler("b", 1);
  const std::string c_ = coupler("c", 2);

 private:
  static std::string describe(const std::string& segments, std::string_view period) {
    return fmt::format(
        "[[host]]\nname='h'\naddress='127.0.0.1:4100'\n"
        "[[controller]]\nname='line'\nperiod='{}'\nprogram='x.st'\nstandbys=0\n{}",
        period, segments);
  }
};

TEST_F(Rewire, ANewCouplerComesLastWhereverItIsDescribed) {
  begin(segment(1, a_) + segment(2, b_));
  EXPECT_EQ(change_to(segment(3, coupler("d", 3)) + segment(1, c_ + a_) + segment(2, b_)).text,
            "+ coupler line/d at 127.0.1.1:4203, post 2, place 0\n"
            "+ coupler line/c at 127.0.1.1:4201, post 0, place 1\n");
  EXPECT_EQ(io().segments[0].couplers, 0b1001);
  EXPECT_EQ(io().rewired(), 0b1100);
}

TEST_F(Rewire, ARemovedCouplerLeavesAGapAndComesBackToIt) {
  begin(segment(1, a_ + b_ + c_));
  EXPECT_EQ(change_to(segment(1, a_ + c_)).text, "- coupler line/b\n");
  EXPECT_EQ(io().in_use(), 0b101);
  EXPECT_EQ(change_to(segment(1, a_ + c_)).text, "");
  EXPECT_THAT(change_to(segment(1, a_ + b_ + c_)).text, HasSubstr("post 0, place 1"));
  EXPECT_EQ(io().rewired(), 0);
  EXPECT_EQ(revision_.controllers.at("line").io, std::nullopt);
}

TEST_F(Rewire, ACouplerThatRunsKeepsItsNumberThoughARemovedOneHasItsSettings) {
  begin(segment(1, a_ + b_));
  plant::Controller running{.name = "line", .io = io(), .model = plant_.controllers[0].model};
  running.io.couplers.push_back(running.io.couplers[1]);
  running.io.segments[0].couplers |= only(2);
  running.io.added = only(2);
  running.io.removed = only(1);
  const Rewiring rewiring = rewire(running, io());
  EXPECT_EQ(rewiring.obstacle, "");
  EXPECT_EQ(rewiring.io, running.io);
}

TEST_F(Rewire, ANewNameIsNoNewCoupler) {
  begin(segment(1, a_ + b_));
  EXPECT_EQ(change_to(segment(1, a_ + coupler("door", 1))).text, "~ coupler line/door, was b\n");
  EXPECT_EQ(io().rewired(), 0);
}

TEST_F(Rewire, ACouplerMayTakeTheAddressesAndDeviceOfAnother) {
  const std::string device =
      ", modbus={address='127.0.1.2:502', read={table='coils', first=0, count=8}, "
      "write={table='coils', first=0, count=8}, watchdog_register='none'}";
  begin(segment(1, a_ + coupler("b", 1, device)));
  EXPECT_THAT(change_to(segment(1, a_ + coupler("c", 1, ", safe=1" + device))).rebuilt, IsEmpty());
  EXPECT_EQ(io().in_use(), 0b101);
  EXPECT_NE(io().device_of(2), nullptr);
  const std::string rescaled =
      device.substr(0, device.size() - 1) + ", setup={register=9, value=1}}";
  EXPECT_THAT(change_to(segment(1, a_ + coupler("d", 1, rescaled))).text,
              HasSubstr("remove it in one deploy"));
}

TEST_F(Rewire, ThePrimaryNeverDrivesOneUnitAsTwoDevices) {
  const auto device = [](std::string_view name, int unit, int safe) {
    return fmt::format(
        "[[controller.device]]\nname='{}'\nsafe={}\nmodbus={{address='127.0.1.2:502', unit={}, "
        "write={{table='coils', first=0, count=8}}, watchdog_register='none'}}\n",
        name, safe, unit);
  };
  begin(device("a", 1, 0) + device("b", 2, 0));
  EXPECT_THAT(change_to(device("a", 1, 0) + device("c", 3, 1)).rebuilt, IsEmpty());
  EXPECT_THAT(change_to(device("a", 1, 0) + device("d", 3, 0)).text,
              HasSubstr("remove it in one deploy"));
}

TEST_F(Rewire, StatingTheWordOrderThatADeviceHadIsNoChange) {
  const auto with = [&](const std::string& order) {
    return segment(1, a_ +
                          "{name='b', inputs_at=4, modbus={address='127.0.1.2:502', "
                          "read={table='input_registers', first=0, count=2" +
                          order + "}}}");
  };
  begin(with(""));
  EXPECT_THAT(change_to(with(", word_order='low_first'")).rebuilt, IsEmpty());
  EXPECT_EQ(io().rewired(), 0);
  EXPECT_EQ(io().devices[0].reads[0].word_order, WordOrder::low_first);
  EXPECT_THAT(change_to(with(", word_order='high_first'")).rebuilt, ElementsAre("line"));
}

TEST_F(Rewire, AnAddedDeviceKeepsItsWordOrder) {
  begin(segment(1, a_));
  change_to(segment(
      1, a_ + "{name='b', inputs_at=4, modbus={address='127.0.1.2:502', "
              "read={table='input_registers', first=0, count=2, word_order='low_first'}}}"));
  EXPECT_EQ(io().devices[0].reads[0].word_order, WordOrder::low_first);
}

TEST_F(Rewire, ACouplerChangesOnlyInTwoStepsOrWithAStop) {
  begin(segment(1, a_ + b_));
  const Reshaping moved = change_to(segment(1, a_ + coupler("b", 5)));
  EXPECT_THAT(moved.rebuilt, ElementsAre("line"));
  EXPECT_THAT(moved.text, HasSubstr("coupler b gets other settings or addresses"));
  EXPECT_THAT(change_to(segment(1, a_)).rebuilt, IsEmpty());
  EXPECT_THAT(change_to(segment(1, a_ + b_)).rebuilt, IsEmpty());
}

TEST_F(Rewire, CouplersThatWouldShiftAreNotTakenForNewOnes) {
  begin(segment(1, "'1/1'") + segment(2, "'1/1'"));
  EXPECT_THAT(change_to(segment(1, "'1/1','1/1'") + segment(2, "'1/1'")).text,
              HasSubstr("coupler c1 gets other"));
}

TEST_F(Rewire, OneCouplerMustStay) {
  begin(segment(1, a_));
  EXPECT_THAT(change_to(segment(1, b_)).text, HasSubstr("none of its couplers stays"));
}

TEST_F(Rewire, GapsUseUpASegmentUntilTheControllerIsRebuilt) {
  begin(segment(1, a_ + b_));
  const auto with = [&](int at) { return segment(1, a_ + coupler(fmt::format("n{}", at), at)); };
  for (int at = 2; at < 16; ++at) EXPECT_THAT(change_to(with(at)).rebuilt, IsEmpty());
  const Reshaping full = change_to(with(16));
  EXPECT_THAT(full.text, HasSubstr("Use a new segment"));
  EXPECT_THAT(full.displaced, ElementsAre("line"));
  EXPECT_EQ(io().couplers.size(), 2);
}

TEST_F(Rewire, GapsUseUpTheControllersNumbers) {
  begin(segment(0, a_));
  const auto with = [&](int at) {
    std::string four;
    for (int each = 4 * at; each < 4 * at + 4; ++each)
      four += coupler(fmt::format("n{}", each), each);
    return segment(0, a_) + segment(at, four);
  };
  for (int at = 1; at < 32; ++at) EXPECT_THAT(change_to(with(at)).rebuilt, IsEmpty());
  EXPECT_THAT(change_to(with(32)).text, HasSubstr("used up its 128 coupler numbers"));
}

/// So many couplers in segments of 16, but for the one that is `missing`.
std::string many(int count, int missing = -1) {
  std::string text;
  for (int first = 0; first < count; first += 16) {
    std::string couplers;
    for (int at = first; at < std::min(first + 16, count); ++at) {
      if (at != missing) couplers += coupler(fmt::format("n{}", at), at);
    }
    text += segment(first, couplers);
  }
  return text;
}

TEST_F(Rewire, AControllerGainsAndLosesCouplersUpToTheLimit) {
  begin(many(3));
  EXPECT_THAT(change_to(many(128)).rebuilt, IsEmpty());
  EXPECT_EQ(io().added, all_below(128) & ~all_below(3));
  EXPECT_THAT(change_to(many(128, 127)).text, HasSubstr("- coupler line/n127"));
  EXPECT_EQ(io().removed, only(127));
  EXPECT_THAT(change_to(many(2)).rebuilt, IsEmpty());
  EXPECT_THAT(change_to(many(2) + segment(999, coupler("late", 200))).text,
              HasSubstr("used up its 128 coupler numbers"));
}

TEST_F(Rewire, ALargeControllerCanRunOutOfSegments) {
  begin(many(64));
  const auto with = [&](int at) {
    return many(64) + segment(at, coupler(fmt::format("n{}", at), at));
  };
  for (int at = 104; at < 156; ++at) EXPECT_THAT(change_to(with(at)).rebuilt, IsEmpty());
  EXPECT_THAT(change_to(with(156)).text, HasSubstr("used up its 56 segments"));
}

TEST_F(Rewire, OneCouplerOrSegmentTooManyIsRefused) {
  const auto refusal = [](const char* words) {
    return testing::ThrowsMessage<std::exception>(HasSubstr(words));
  };
  EXPECT_THAT([&] { begin(many(129)); }, refusal("a controller has at most 128 couplers"));
  std::string segments;
  for (int at = 0; at < 56; ++at) segments += segment(at, coupler(fmt::format("n{}", at), at));
  begin(segments);
  EXPECT_THAT([&] { begin(segments + segment(56, coupler("late", 56))); },
              refusal("a controller has at most 56 segments"));
}

TEST_F(Rewire, ARebuildKeepsEveryPlace) {
  begin(segment(1, a_ + b_));
  change_to(segment(2, coupler("d", 3)) + segment(1, c_ + b_));
  const Places wired{{"b", {0, 1}}, {"c", {0, 2}}, {"d", {1, 0}}};
  const std::string edited = segment(2, coupler("d", 3)) + segment(7, c_ + coupler("b", 9));
  EXPECT_THAT(change_to(edited).text, HasSubstr("coupler line/b: post 0, place 1"));
  EXPECT_EQ(places(), wired);
  EXPECT_THAT(change_to(edited, "20ms").rebuilt, ElementsAre("line"));
  EXPECT_EQ(places(), wired);
  EXPECT_EQ(change_to(edited, "20ms").text, "");
}

TEST_F(Rewire, CouplersThatTradeAddressesAreNotRenamed) {
  begin(segment(1, a_ + b_ + c_));
  const Places wired = places();
  EXPECT_THAT(change_to(segment(1, coupler("a", 1) + coupler("b", 0) + c_)).rebuilt,
              ElementsAre("line"));
  EXPECT_EQ(places(), wired);
}

TEST_F(Rewire, ACouplerThatTakesARemovedOnesAddressesKeepsItsOwnPlace) {
  begin(segment(1, a_ + b_ + c_));
  change_to(segment(1, coupler("b", 0) + c_));
  EXPECT_EQ(places(), (Places{{"b", {0, 1}}, {"c", {0, 2}}}));
}

TEST_F(Rewire, ANewPeriodNumbersThemAfreshIfAsked) {
  cabinets_.new_places = true;
  begin(segment(1, a_ + b_));
  change_to(segment(1, b_));
  EXPECT_THAT(change_to(segment(1, b_), "20ms").rebuilt, ElementsAre("line"));
  EXPECT_EQ(io().in_use(), 1);
}

TEST_F(Rewire, ADamagedMapIsRefused) {
  begin(segment(1, a_));
  change_to(segment(1, a_ + b_));
  revision_.controllers["line"].io.value().segments[0].couplers = 0b111;
  EXPECT_THROW(decode_revision(encode(revision_)), std::runtime_error);
}

}  // namespace
}  // namespace vplc::deploy
