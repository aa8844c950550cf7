#include "plant/scratch.hpp"

namespace vplc::plant {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

const std::string kDescription = R"([[host]]
name = "a"
address = "127.0.0.1:4000"
[[host]]
name = "b"
address = "rack7:4000"
cores = 2
[[controller]]
name = "press"
period = "10ms"
program = "press.st"
status_at = "%IB100"
initial = { Speed = 2.0, Recipe.Volume = 5, Table = [1, 2], On = true, Wait = "T#1s" }
[[controller.segment]]
address = "127.0.0.1:5000"
couplers = [
  "4/2",
  { name = "door", inputs = 2, outputs = 3, safe = [0xff, 1], latch = [9], watchdog = "50ms" },
  { inputs = 1, inputs_at = "%IB20", substitute = 7, stay_safe = true },
]
)";

std::string edited(const std::string& from, const std::string& to) {
  std::string text = kDescription;
  return text.replace(text.find(from), from.size(), to);
}

using Load = Scratch;

TEST_F(Load, ReadsHostsAndControllersWithTheirDefaults) {
  const Plant plant = described(kDescription);
  EXPECT_EQ(plant.hosts[1].address, (Address{0x7f000007, 4000}));
  EXPECT_EQ(plant.hosts[1].data_folder, folder_ / "data/b");
  EXPECT_EQ(plant.fields.size(), 1U);
  const Controller& press = plant.controllers[plant.controller_index("press")];
  EXPECT_THAT(press.program_files, ElementsAre(folder_ / "press.st"));
  EXPECT_THAT(press.seats, testing::UnorderedElementsAre(0, 1));
  EXPECT_THAT(press.initial_values,
              ElementsAre(InitialValue{"On", "TRUE"}, InitialValue{"Recipe.Volume", "5"},
                          InitialValue{"Speed", "2.0"}, InitialValue{"Table", "[1, 2]"},
                          InitialValue{"Wait", "T#1s"}));
}

TEST_F(Load, LaysCouplersEndToEndUnlessTheyArePlaced) {
  const std::vector<CouplerMap> couplers = described(kDescription).controllers[0].io.couplers;
  EXPECT_EQ(couplers[0].watchdog, 20ms);
  EXPECT_THAT(couplers[0].safe_outputs, ElementsAre(0, 0));
  EXPECT_EQ(couplers[1].inputs, (Region{4, 2}));
  EXPECT_EQ(couplers[1].outputs, (Region{2, 3}));
  EXPECT_THAT(couplers[1].safe_outputs, ElementsAre(0xff, 1, 0));
  EXPECT_THAT(couplers[1].latched_bits, ElementsAre(9));
  EXPECT_EQ(couplers[1].watchdog, 50ms);
  EXPECT_EQ(couplers[2].inputs, (Region{20, 1}));
  EXPECT_EQ(couplers[2].status_offset, 102U);
  EXPECT_THAT(couplers[2].substitute, ElementsAre(7));
  EXPECT_TRUE(couplers[2].stay_safe);
}

TEST_F(Load, ACouplerWithInputsIsVitalUnlessTheDescriptionSaysWhatToDoWithoutIt) {
  const auto vital = [&](const std::string& keys) {
    const Plant plant = described(edited("status_at = \"%IB100\"", keys));
    std::vector<bool> found;
    for (const CouplerMap& each : plant.controllers[0].io.couplers)
      found.push_back(each.is_vital());
    return found;
  };
  EXPECT_THAT(vital(""), ElementsAre(true, true, false));
  EXPECT_THAT(vital("status_at = 100"), ElementsAre(false, false, false));
  EXPECT_THAT(vital("hold_inputs = true"), ElementsAre(false, false, false));
  EXPECT_THAT([&] { described(edited("stay_safe", "hold_inputs")); }, refuses("cannot both hold"));
}

TEST_F(Load, ReadsPinnedHostsAndTuning) {
  const Plant plant =
      described(edited("period", "hosts = ['b', 'a']\non_standby_loss = 'stop'\nperiod") +
                "[tuning]\nrelease = 'by_primary'\nchanges = 'compare'\nsuspicion = 1\n");
  EXPECT_THAT(plant.controllers[0].seats, ElementsAre(1, 0));
  EXPECT_TRUE(plant.controllers[0].stop_on_standby_loss);
  EXPECT_EQ(plant.tuning.release, Release::by_primary);
  EXPECT_EQ(plant.tuning.changes, ChangeDetection::compare);
  EXPECT_EQ(plant.tuning.suspicion, 1);
}

TEST_F(Load, ReadsAFileSavedOnWindows) {
  std::string text;
  for (const char each : kDescription) text += each == '\n' ? "\r\n" : std::string(1, each);
  EXPECT_EQ(described("\xEF\xBB\xBF" + text).controllers[0].io.couplers.size(), 3U);
  EXPECT_THAT([&] { described(std::string("\xFF\xFE#\0", 4)); }, refuses("this is UTF-16"));
}

TEST_F(Load, ABasedNumberMayStandInTextAndInComments) {
  const Plant plant = described(
      edited("Speed = 2.0",
             "A = \"16#F\", B = '2#1', C = \"\"\"\n[8#7]\"\"\", D = [2, # It's 16#2\n2# Two\n]"));
  EXPECT_EQ(plant.controllers[0].initial_values[2].text, "[8#7]");
}

TEST_F(Load, NamesTheLineAndCauseOfEachMistake) {
  struct Mistake {
    std::string from, to, message;
  };
  const std::vector<Mistake> mistakes{
      {"period", "perod", "10: unknown key 'perod' in controller; did you mean 'period'?"},
      {"period = \"10ms\"", "", "8: controller needs 'period'"},
      {"\"10ms\"", "10", R"(10: 'period' must be a time in quotes, from "500us" to "1m")"},
      {"10ms", "499us", "10: 'period' must be"},
      {"10ms", "61s", "10: 'period' must be"},
      {"\"10ms\"", "10ms", "10: Error while parsing"},
      {"50ms", "19ms", R"(18: 'watchdog' must be a time in quotes, from "20ms")"},
      {"\"b\"", "\"a\"", "5: 'a' is already named on line 2"},
      {"\"b\"", "\"../b\"", "5: 'name' must be 1 to 63 letters"},
      {"127.0.0.1:5000", "127.0.1:5000", "15: '127.0.1' is not an IPv4 address"},
      {"rack7", "10.0.5", "6: '10.0.5' is not an IPv4 address"},
      {"rack7", "0.0.0.0", "6: '0.0.0.0' is not the address of one machine"},
      {"rack7:4000", "rack7", "6: 'address' must be"},
      {"rack7:4000", "rack7:70000", "6: 'address' must be"},
      {"rack7:4000", "rack7:65533", "6: the 6 ports from 65533 on do not all exist"},
      {"5000", "4002", "15: port 4002 of 127.0.0.1 is already used on line 3"},
      {"%IB20", "%IB5", "19: coupler 'c2' needs %IB5, which is already used on line 18"},
      {"%IB20", "%IB101", "19: coupler 'c2' needs %IB101"},
      {"%IB20", "%QB20", "19: 'inputs_at' must be a byte"},
      {"4/2", "1317/2",
       R"(17: 'couplers' must be tables, or input and output bytes from "0/1" to "1316/1316")"},
      {"4/2", "0/0", "17: coupler 'c0' needs 'inputs' or 'outputs'"},
      {"\"4/2\"", "'1/1304'",
       "14: a segment of 3 couplers carries at most 1306 bytes each way, not 1307"},
      {"door", "c0", "18: this controller already has a coupler 'c0'"},
      {"0xff, 1", "1, 2, 3, 4", "18: 'safe' must be at most the coupler's 3 bytes"},
      {"0xff, 1", "16#FF, 1", "18: '#' begins a comment here, so this would be 16"},
      {"cores = 2", "cores = 10#2", "7: '#' begins a comment here, so this would be 10"},
      {"cores = 2", "cores = 16#_2", "7: '#' begins a comment here, so this would be 16"},
      {"cores = 2", "cores = 2#10", "7: '#' begins a comment here, so this would be 2"},
      {"cores = 2", "# Gr\xF6sse", "7: Encountered invalid utf-8 sequence. Save the file as UTF-8"},
      {"[9]", "[16]", "18: 'latch' must be a whole number from 0 to 15"},
      {"period", "hosts = ['a', 'z']\nperiod", "10: the plant has no host 'z'"},
      {"period", "hosts = ['a']\nperiod", "10: 'hosts' must be at least two hosts"},
      {"period", "field = 'feld'\nperiod", "10: the plant has no field 'feld'; did you mean"},
      {"period", "model = 'tank'\nperiod", "10: the tank model needs couplers of at least 8"},
      {"period", "on_standby_loss = 'halt'\nperiod", "10: 'on_standby_loss' must be \"continue\""},
      {"period", "standbys = 0\non_standby_loss = 'stop'\nperiod", "11: this controller can have"},
  };
  for (const Mistake& mistake : mistakes) {
    EXPECT_THAT([&] { described(edited(mistake.from, mistake.to)); },
                refuses("plant.toml:" + mistake.message));
  }
  for (const std::string unquoted : {"10ms", "1.5s", "fast", "“10ms”"}) {
    EXPECT_THAT([&] { described(edited("\"10ms\"", unquoted)); }, refuses("in plain quotes"));
  }
  EXPECT_THAT([&] { described(R"(keys = "plant\keys")"); }, refuses("Write paths with /"));
  EXPECT_THAT([&] { described(""); }, refuses("plant.toml:1: the description needs 'host'"));
}

}  // namespace
}  // namespace vplc::plant
