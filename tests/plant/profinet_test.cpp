#include "plant/scratch.hpp"

namespace vplc::plant {
namespace {

using namespace std::chrono_literals;

const std::string kModules =
    "submodules = [{slot = 2, module_id = 5, submodule_id = 1, inputs = 2, outputs = 3},"
    "{slot = 0, module_id = 1, submodule_id = 1, records = [{index = 9, data = [1, 2]}]}]\n";

class Profinet : public Scratch {
 protected:
  static std::string station(const std::string& keys = kModules, const std::string& device = "",
                             const std::string& name = "a-1", const std::string& ip = "10.0.0.50") {
    return "[[controller.device]]\n" + device + "[controller.device.profinet]\nstation = '" + name +
           "'\naddress = '" + ip + "'\nvendor_id = 1\ndevice_id = 2\n" + keys;
  }
  static std::string text(const std::string& stations) {
    return "host = {name = 'a', address = '10.0.0.1:4000'}\n[[controller]]\nname = 'press'\n"
           "period = '20ms'\nprogram = 'press.st'\nstandbys = 0\n" +
           stations;
  }
  IoMap io(const std::string& stations) { return described(text(stations)).controllers[0].io; }
  void expect_refusal(const std::string& stations, const std::string& part) {
    EXPECT_THAT([&] { io(stations); }, refuses(part));
  }
};

TEST_F(Profinet, SubmodulesGiveTheSizesInTheOrderOfTheirSlots) {
  const IoMap map = io(station());
  EXPECT_EQ(map.couplers[0].inputs.size, 2U);
  EXPECT_EQ(map.couplers[0].outputs.size, 3U);
  EXPECT_EQ(map.devices[0].profinet.value().submodules,
            (std::vector<ProfinetSubmodule>{{0, 0, 1, 1, 1, 0, 0, {{9, {1, 2}}}},
                                            {0, 2, 1, 5, 1, 2, 3}}));
  expect_refusal(station(kModules, "inputs = 4\n"), "the modules have 2 bytes");
  expect_refusal(station("submodules = [{slot = 1, module_id = 1, submodule_id = 1},"
                         "{slot = 1, module_id = 1, submodule_id = 2}]"),
                 "described twice");
}

TEST_F(Profinet, ItsTimeoutOutlastsItsWatchdogByTwoPeriods) {
  const ProfinetStation usual = io(station()).devices[0].profinet.value();
  EXPECT_EQ(usual.cycle, 8ms);
  EXPECT_EQ(usual.timeout(), 160ms);
  EXPECT_EQ(io(station(kModules, "watchdog = '121ms'\n")).devices[0].profinet.value().timeout(),
            168ms);
  expect_refusal(station(kModules + "cycle = '10ms'"), "a power of two");
  expect_refusal(station(kModules + "cycle = '16ms'"), "'watchdog' of at least 144ms");
  expect_refusal(station(kModules + "cycle = '1ms'", "watchdog = '1s'\n"), "at most 255 cycles");
  expect_refusal(station(kModules, "watchdog = '2s'\n"), "Shorten 'watchdog'");
}

TEST_F(Profinet, ItsNameAndAddressAreItsAlone) {
  for (const std::string name :
       {"", "Valves", "a_b", "-a", "a..b", "a.", "1.2.3.4", "port-001", "port-001-00002.a"})
    expect_refusal(station(kModules, "", name), "a station name such as");
  expect_refusal(station(kModules, "", "a", "10.0.0.1"), "and the host a");
  expect_refusal(station() + station(kModules, "", "b"), "the address 10.0.0.50 belongs to both");
  expect_refusal(station() + station(kModules, "", "a-1", "10.0.0.51"), "name a-1 belongs to both");
  expect_refusal(station(kModules + "controller_mac = '01:00:00:00:00:01'"), "unicast");
}

TEST_F(Profinet, NeedsTheLevelOfItsRelease) {
  EXPECT_THAT(
      [&] {
        load_text(folder_ / "plant.toml", text(station()), every_controller, resolve_by_system,
                  Level::k0_7);
      },
      refuses("needs level 0.8"));
}

}  // namespace
}  // namespace vplc::plant
