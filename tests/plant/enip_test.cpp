#include "plant/scratch.hpp"

namespace vplc::plant {
namespace {

using namespace std::chrono_literals;

const std::string kAssemblies = "input_assembly = 100\noutput_assembly = 770\n";
const std::string kFromEds = "eds = 'a.eds'\n";
const std::string kSizes = "inputs = 4\noutputs = 2\n";

class Enip : public Scratch {
 protected:
  Enip() { write_file(folder_ / "a.eds", sheet_); }

  static std::string text(const std::string& enip, const std::string& device = "",
                          const std::string& originator = "originator = '10.0.0.200'\n") {
    return "host = {name = 'a', address = '10.0.0.1:4000'}\n[[controller]]\nname = 'press'\n"
           "period = '20ms'\nprogram = 'press.st'\nstandbys = 0\n[[controller.device]]\n" +
           device + "[controller.device.enip]\naddress = '10.0.0.50:44818'\n" + originator + enip;
  }
  EnipConnection connection(const std::string& description) {
    return described(description).controllers[0].io.devices.at(0).enip.value();
  }
  void expect_refusal(const std::string& description, const std::string& part) {
    EXPECT_THAT([&] { described(description); }, refuses(part));
  }
  void edit_sheet(const std::string& from, const std::string& to) {
    write_file(folder_ / "a.eds", std::string(sheet_).replace(sheet_.find(from), from.size(), to));
  }

  const std::string sheet_ = read_file(VPLC_ROOT "/tests/plant/mock_adapter.eds", 1 << 20);
};

TEST_F(Enip, AssembliesMakeThePath) {
  EXPECT_EQ(
      connection(text(kAssemblies + "config_assembly = 1\nconfig = [1, 2, 3]", kSizes)),
      (EnipConnection{
          0x0A0000C8, 10ms, 2, {0x20, 4, 0x24, 1, 0x2D, 0, 2, 3, 0x2C, 100, 0x80, 2, 1, 2, 3, 0}}));
  EXPECT_FALSE(connection(text(kAssemblies, "inputs = 4\n")).has_output_header);
}

TEST_F(Enip, TimesThatCannotWorkAreRefused) {
  EXPECT_EQ(connection(text(kFromEds + "rpi = '2ms'")).timeout(), 256ms);
  expect_refusal(text(kFromEds + "rpi = '1ms'"), R"(from "2ms" to "1s")");
  expect_refusal(text(kFromEds + "rpi = '11ms'"), "'watchdog' of at least 124ms");
  expect_refusal(text(kFromEds + "rpi = '2ms'", "watchdog = '1s'\n"), "at most 512 RPIs");
  expect_refusal(text(kFromEds, "own_watchdog = '1s'\n"), "is told its timeout");
}

TEST_F(Enip, TheOriginatorIsASpareAddress) {
  expect_refusal(text(kFromEds, "", ""), "needs 'originator'");
  expect_refusal(text(kFromEds, "", "originator = '10.0.0.1'\n"), "belongs to the host a");
  expect_refusal(text(kFromEds, "", "originator = '10.0.0.50'\n"), "belongs to a device");
  expect_refusal(text(kFromEds, "", "originator = '10.0.0.9:2222'\n"), "with no port");
}

TEST_F(Enip, AConnectionWithOnlyMulticastInputsIsTakenIfThoseAreAskedFor) {
  edit_sheet("0x44640405", "0x44240405");
  const std::string owner = kFromEds + "connection = 'Owner'\n";
  expect_refusal(text(owner), "must be the key or the name of one of these");
  EXPECT_TRUE(connection(text(owner + "multicast = true")).multicast);
}

TEST_F(Enip, InputsGoToAGroupOnlyIfThatIsStatedAndTheOriginatorMoves) {
  EXPECT_FALSE(connection(text(kFromEds)).multicast);
  EXPECT_TRUE(connection(text(kFromEds + "multicast = true")).multicast);
  expect_refusal(text(kFromEds + "multicast = true", "", "originator = 'host'\n"), "that moves");
}

TEST_F(Enip, AnEdsFileMayBeInUtf8OrInLatin1) {
  const auto expected = connection(text(kFromEds + "parameters.Filter = 3"));
  for (const char* name : {"Verz\xC3\xB6gerung", "Verz\xF6gerung"}) {
    edit_sheet("Filter", name);
    EXPECT_EQ(connection(text(kFromEds + "parameters.'Verz\xC3\xB6gerung' = 3")), expected);
  }
}

TEST_F(Enip, AnEdsFileGivesSizesKeyAndConfiguration) {
  const IoMap io = described(text(kFromEds + "parameters = {'Input size' = 6, Param7 = -2.0}"))
                       .controllers[0]
                       .io;
  EXPECT_EQ(io.couplers[0].inputs.size, 6U);
  EXPECT_EQ(io.couplers[0].outputs.size, 8U);
  EXPECT_EQ(io.devices[0].enip.value().path,
            (Bytes{0x34, 4,   0xE8, 0xFD, 12,   0, 7,  0, 0x82, 1,    0x20, 4, 0x24, 151,
                   0x2C, 150, 0x2C, 100,  0x80, 4, 11, 0, 0xFE, 0xFF, 0,    0, 0,    0xC0}));
  EXPECT_FALSE(connection(text(kFromEds + "connection = 'Inputs'")).has_output_header);
}

TEST_F(Enip, AnIndirectMemberHasTheSizeOfWhatItSelects) {
  edit_sheet(R"(0, 0xC8, 4, "Count", "", "", , , ;)",
             R"(0x0400, 0xC6, 1, "Count", "", "", , , 3;)");
  EXPECT_EQ(described(text(kFromEds)).controllers[0].io.couplers[0].outputs.size, 6U);
}

TEST_F(Enip, TheOriginatorIsNoTwinOfAHostAndNoBroadcast) {
  const std::string networks = "networks = ['10.0.0.0/24', '10.0.1.0/24']\n";
  expect_refusal(networks + text(kFromEds, "", "originator = '10.0.1.1'\n"), "the host a");
  expect_refusal(networks + text(kFromEds, "", "originator = '10.0.0.255'\n"), "whole network");
}

TEST_F(Enip, WrongChoicesAndBrokenFilesNameTheirCause) {
  expect_refusal(text(kFromEds + "connection = 'Listener'"),
                 R"(these: connection1 ("Owner"), connection2 ("Inputs"))");
  expect_refusal(text(kFromEds + "parameters.Filter = 16"),
                 "a.eds: line 9: 'Filter' must be in 0..15");
  expect_refusal(text(kFromEds + "parameters.Filter = 1.5"), "no whole number");
  expect_refusal(text(kFromEds + "parameters.Offset = 40000"), "fits into 16 bits");
  expect_refusal(text(kFromEds + "parameters.Count = 1"), "does not send 'Count'");
  expect_refusal(text(kFromEds + "parameters.Param5 = 506"), "at most 505 bytes");
  expect_refusal(text(kFromEds, kSizes), "the EDS file gives 8 bytes");
  expect_refusal(text("eds = 'b.eds'"), "b.eds");
  edit_sheet("MinRev = 1;", "MinRev = 1");
  expect_refusal(text(kFromEds), "plant.toml:11: a.eds: line 5: a ',' or ';' is missing");
  edit_sheet("16, Param3", ", Assem152");
  expect_refusal(text(kFromEds), "nest too deeply");
}

TEST_F(Enip, TheTextOfTheDescriptionHoldsTheFileHoweverItWasSaved) {
  const EnipConnection clean = connection(text(kFromEds));
  edit_sheet("$ The", "\xEF\xBB\xBF$ \"\"\"\"\"\"\" 16#FF \\ \xB5s\r\n$");
  EXPECT_EQ(connection(text(kFromEds)), clean);
  const std::string whole = read_text(folder_ / "plant.toml") + '#' + std::string(200'000, '.');
  std::filesystem::remove(folder_ / "a.eds");
  EXPECT_EQ(connection(whole), clean);
  ASSERT_TRUE(std::filesystem::exists(folder_ / "cache"));
  EXPECT_EQ(connection(whole), clean);
  EXPECT_EQ(read_text(folder_ / "plant.toml"), whole);
}

TEST_F(Enip, ACopyDoesNotHideAFileThatDiffers) {
  const EnipConnection clean = connection(text(kFromEds));
  const std::string restored = read_text(folder_ / "plant.toml");
  EXPECT_EQ(connection(restored), clean);
  edit_sheet("MinRev = 1;", "MinRev = 2;");
  expect_refusal(restored, "a.eds differs from this copy");
}

}  // namespace
}  // namespace vplc::plant
