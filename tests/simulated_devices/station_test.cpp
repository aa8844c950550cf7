#include "lab/devices/profinet/station.hpp"

#include <gmock/gmock.h>

#include "base/random.hpp"
#include "bench.hpp"

namespace vplc::devices::profinet {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

const std::string kOwn = "060000000001";
const std::string kController = "020000000099";
const std::string kRelation = "11111111222233334444555555555555";
const std::string kObject = "dea000006c9711d18271 0001 0002 0493";

std::string with_head(const std::string& type, const std::string& content) {
  return fmt::format("{}{:04x}0100{}", type, from_hex(content).size() + 2, content);
}

std::string tight(const std::string& text) {
  return to_hex(from_hex(text));
}

struct Asked {
  std::string relation = kRelation;
  std::string module = "00000040";
  std::string input_length = "0002";
  std::string output_offset = "0002";
  std::string reduction = "0008";
};

std::string connect_blocks(const Asked& asked) {
  const auto frames = [&](const std::string& type_and_id, const std::string& places) {
    return with_head("0102", fmt::format("{0}{0} 8892 00000002 0028 {1} 0020 {2} 0001 0000 "
                                         "ffffffff 0003 0003 c000 000000000000 0001 00000000 {3}",
                                         type_and_id.substr(0, 4), type_and_id.substr(4),
                                         asked.reduction, places));
  };
  return with_head("0101", "0001" + asked.relation + "0007" + kController + kObject +
                               "40000011 000a 8892 0001 63") +
         frames("00018001", "0002 000000010000 000100010001 0001 000100010004") +
         frames("0002ffff",
                "0001 00010001" + asked.output_offset + "0002 000000010000 000100010001") +
         with_head("0104",
                   "0001 00000000 0000 00000001 0000 0001 0001 00000001 0000 0001 0000 0101") +
         with_head("0104", "0001 00000000 0001" + asked.module +
                               "0000 0001 0001 00000140 0003 0001" + asked.input_length +
                               "0101 0002 0002 0101") +
         with_head("0103", "0001 8892 00000000 0001 0003 0005 00c8 c000 a000");
}

std::string control(const std::string& type, const std::string& command,
                    const std::string& alarm = "0000") {
  return with_head(type, "0000" + kRelation + "0007" + alarm + command + "0000");
}

std::string record(const std::string& type, const std::string& index, const std::string& length) {
  return with_head(
      type, "0000" + kRelation + "00000000 0001 0001 0000" + index + length + std::string(48, '0'));
}

std::string arguments(const std::string& first, const std::string& blocks) {
  return fmt::format("{0}{1:08x}00000fa000000000{1:08x}{2}", first, from_hex(blocks).size(),
                     tight(blocks));
}

class Stations : public Bench {
 protected:
  Stations()
      : Bench(R"([controller.device.profinet]
station = "valves"
address = "10.0.0.3"
vendor_id = 0x493
device_id = 2
submodules = [
  { slot = 0, module_id = 1, submodule_id = 1 },
  { slot = 1, module_id = 0x40, submodule_id = 0x140, inputs = 2, outputs = "INT", records = [{ index = 125, data = [7] }] },
]
)") {}

  /// What follows the addresses of each frame that it has sent.
  std::vector<std::string> frames() {
    std::vector<std::string> all;
    for (const Outbox::Frame& each : outbox_.take_frames())
      all.push_back(to_hex(each.bytes).substr(24));
    return all;
  }
  std::vector<std::string> hear(const std::string& frame, Duration time = {},
                                const std::string& from = kController) {
    station_.hear_frame(from_hex(kOwn + from + "8892" + frame), Instant(time));
    return frames();
  }
  std::vector<std::string> turn(Duration time) {
    station_.take_turn(Instant(time), Instant(time));
    return frames();
  }
  std::vector<std::string> give_address() {
    return hear("fefd 0400 00000007 0000 0012 0102 000e 0000 0a000003 ffffff00 00000000");
  }

  std::string datagram(int operation, const std::string& body, int flags = 0x20, int fragment = 0) {
    return fmt::format(
        "0400{:02x}00 00000000 {} dea000016c9711d1827100a02442df7d {} 00000000 00000001 {:08x} "
        "{:04x} ffffffff {:04x} {:04x} 0000 {}",
        flags, object_, kRelation, calls_, operation, body.size() / 2, fragment, body);
  }
  /// The first answer. Any other is kept in `announced_`.
  std::string send(const std::string& bytes) {
    station_.hear_datagram({0x0A00'0001, 999}, from_hex(bytes), Instant());
    const auto sent = std::exchange(outbox_.datagrams, {});
    if (sent.size() > 1) announced_ = to_hex(sent[1].bytes);
    return sent.empty() ? "" : to_hex(sent[0].bytes);
  }
  /// Its status, and then the blocks.
  std::string call(Operation operation, const std::string& blocks) {
    ++calls_;
    const std::string answer = send(datagram(operation, arguments("00000fa0", blocks)));
    return answer.size() < 200 ? answer : answer.substr(160, 8) + answer.substr(200);
  }
  void confirm(const std::string& blocks) {
    const std::string body = arguments("00000000", blocks);
    send(fmt::format("0402{}{:04x}00000000{}", announced_.substr(4, 144), body.size() / 2, body));
  }
  void start() {
    give_address();
    ASSERT_THAT(call(kConnect, connect_blocks({})), StartsWith("00000000"));
    ASSERT_THAT(call(kWrite, record("0008", "007d", "00000001") + "07"), StartsWith("00000000"));
    ASSERT_THAT(call(kControl, control("0110", "0001")), StartsWith("00000000"));
    ASSERT_THAT(announced_, EndsWith(tight(control("0112", "0002"))));
    confirm(control("8112", "0008"));
  }
  void drive(const std::string& data, int counter, Duration time, const std::string& status = "35",
             const std::string& from = kController) {
    hear(fmt::format("8001 8080{:0<76}{:04x}{}00", data, counter, status), time, from);
  }

  Outbox outbox_;
  Station station_{machine_, map_, {{6, 0, 0, 0, 0, 1}, 1, &outbox_}};
  std::string object_ = kObject;
  std::string announced_;
  int calls_ = 0;
};

TEST_F(Stations, AnswersToItsOwnNameOrToAll) {
  EXPECT_THAT(hear("fefe 0500 00000009 0001 000a 0202 0006 76616c766573"),
              ElementsAre(AllOf(StartsWith(tight("8892 feff 0501 00000009")),
                                HasSubstr(tight("0203 0006 0000 0493 0002")))));
  EXPECT_THAT(hear("fefe 0500 00000009 0001 0009 0202 0005 76616c7665"), IsEmpty());
  EXPECT_THAT(hear("fefe 0500 00000009 0001 0004 ffff 0000"),
              ElementsAre(HasSubstr("76616c766573")));
}

TEST_F(Stations, HasNoAddressUntilItIsGivenOneAndAfterAPowerCut) {
  EXPECT_EQ(call(kConnect, connect_blocks({})), "");
  start();
  drive("010280", 1, 1ms);
  station_.switch_power(false, Instant(2ms));
  EXPECT_THAT(give_address(), IsEmpty());
  station_.switch_power(true, Instant(3ms));
  EXPECT_EQ(call(kConnect, connect_blocks({})), "");
  EXPECT_THAT(terminals(), ElementsAre("1 took 0201 at 0", "2 safe"));
}

TEST_F(Stations, ExchangesDataWithItsStatusBytes) {
  start();
  drive("010280", 1, 1ms);
  EXPECT_THAT(turn(2ms),
              ElementsAre(AllOf(StartsWith(tight("8100 c000 8892 8001 80 0201 80 80 00")),
                                EndsWith("00403500"))));
  drive("030400", 2, 3ms);
  drive("030480", 3, 4ms);
  drive("050680", 4, 5ms, "25");
  EXPECT_THAT(terminals(), ElementsAre("1 took 0201 at 0", "3 safe", "4 took 0403 at 0", "5 safe"));
}

TEST_F(Stations, TakesNoOutputsBeforeItsParametersAndItsReadiness) {
  give_address();
  call(kConnect, connect_blocks({}));
  EXPECT_EQ(call(kControl, control("0110", "0001")), "dd814006");
  EXPECT_THAT(call(kWrite, record("0008", "007d", "00000001") + "08"), StartsWith("df80b8"));
  EXPECT_THAT(call(kWrite, record("0008", "007e", "00000001") + "07"), StartsWith("df80b0"));
  call(kWrite, record("0008", "007d", "00000001") + "07");
  call(kControl, control("0110", "0001"));
  drive("010280", 1, 1ms);
  EXPECT_THAT(terminals(), IsEmpty());
}

TEST_F(Stations, RefusesAWrongIdentityOrLayout) {
  give_address();
  EXPECT_EQ(call(kConnect, connect_blocks({.input_length = "0001"})), "db81030e");
  EXPECT_EQ(call(kConnect, connect_blocks({.output_offset = "0001"})), "db810218");
  EXPECT_EQ(call(kConnect, connect_blocks({.output_offset = "0026"})), "db810218");
  EXPECT_EQ(call(kConnect, connect_blocks({.reduction = "0003"})), "db81020b");
  object_.back() = '4';
  EXPECT_THAT(call(kConnect, connect_blocks({})), AllOf(StartsWith("0406"), EndsWith("1c010003")));
}

TEST_F(Stations, NamesAWrongModuleAndLeavesItAlone) {
  give_address();
  EXPECT_THAT(call(kConnect, connect_blocks({.module = "00000041"})),
              EndsWith(tight(with_head(
                  "8104", "0001 00000000 0001 0001 00000040 0001 0001 0001 00000140 9000"))));
  call(kControl, control("0110", "0001"));
  confirm(control("8112", "0008"));
  drive("010280", 1, 1ms);
  EXPECT_THAT(turn(2ms), ElementsAre(StartsWith(tight("8100 c000 8892 8001 80 0000 00 00"))));
  EXPECT_THAT(terminals(), IsEmpty());
}

TEST_F(Stations, HasOneControllerAndAnswersARepeatedCallAlike) {
  give_address();
  const std::string request = datagram(kConnect, arguments("00000fa0", connect_blocks({})));
  const std::string answer = send(request);
  EXPECT_EQ(answer.substr(160, 8), "00000000");
  EXPECT_EQ(send(request), answer);
  EXPECT_EQ(call(kConnect, connect_blocks({.relation = std::string(32, '9')})), "db814004");
  EXPECT_THAT(call(kRelease, control("0114", "0004")), StartsWith("00000000"));
  EXPECT_THAT(call(kConnect, connect_blocks({.relation = std::string(32, '9')})),
              StartsWith("00000000"));
}

TEST_F(Stations, JoinsFragmentsInAnyOrder) {
  give_address();
  const std::string body = arguments("00000fa0", connect_blocks({}));
  EXPECT_EQ(send(datagram(kConnect, body.substr(200), 0x2E, 2)), "");
  EXPECT_THAT(send(datagram(kConnect, body.substr(0, 100), 0x24, 0)), StartsWith("0409"));
  EXPECT_EQ(send(datagram(kConnect, body.substr(100, 100), 0x2C, 1)).substr(160, 8), "00000000");
}

TEST_F(Stations, OnlyItsControllersRisingCountersFeedItsWatchdog) {
  start();
  drive("010180", 5000, 1ms);
  drive("020280", 5000, 2ms);
  drive("030380", 5000 - 4095, 3ms);
  drive("040480", 5001, 4ms, "35", "020000000098");
  drive("050580", 5001, 5ms, "31");
  drive("060680", 5000 - 4096, 6ms);
  EXPECT_EQ(turn(30ms).size(), 1);
  EXPECT_THAT(turn(31ms), ElementsAre(EndsWith("cf81fd05")));
  drive("080880", 4000, 32ms);
  EXPECT_THAT(terminals(), ElementsAre("1 took 0101 at 0", "6 took 0606 at 0", "30 expired"));
}

TEST_F(Stations, SendsOneAlarmAtATime) {
  start();
  station_.suffer(Fault::short_circuit);
  EXPECT_THAT(call(kReadImplicit, record("0009", "f80c", "00000100")),
              EndsWith(tight("8000 0000 0800 0001")));
  station_.suffer(Fault::none);
  EXPECT_THAT(
      turn(1ms),
      ElementsAre(HasSubstr(tight("fe01 0005 0001 1111 ffff fffe 0022 0002 001e 0100 0001")),
                  testing::_));
  hear("fe01 0001 0005 1301 fffe ffff 0000");
  EXPECT_EQ(turn(200ms).size(), 1);
  EXPECT_THAT(hear("fe01 0001 0005 1111 ffff ffff 0016" +
                   with_head("8002", "0001 00000000 0001 0001 a800 00000000")),
              ElementsAre(EndsWith(tight("1301 ffff ffff 0000"))));
  EXPECT_THAT(turn(201ms),
              ElementsAre(HasSubstr(tight("1111 0000 ffff 0022 0002 001e 0100 000c")), testing::_));
}

TEST_F(Stations, EndsTheConnectionIfAnAlarmIsNeverAcknowledged) {
  start();
  station_.suffer(Fault::short_circuit);
  for (int attempt = 0; attempt < 4; ++attempt) EXPECT_EQ(turn(100ms * attempt).size(), 2);
  EXPECT_THAT(turn(400ms), ElementsAre(EndsWith("cf81fd08")));
  EXPECT_THAT(turn(408ms), IsEmpty());
}

TEST_F(Stations, AModuleThatIsPluggedInAgainNeedsItsParametersAgain) {
  start();
  station_.suffer(Fault::pulled);
  drive("010280", 1, 1ms);
  station_.suffer(Fault::none);
  drive("010280", 2, 2ms);
  EXPECT_EQ(call(kControl, control("0111", "0001", "0001")), "dd814006");
  call(kWrite, record("0008", "007d", "00000001") + "07");
  EXPECT_THAT(call(kControl, control("0111", "0001", "0001")), StartsWith("00000000"));
  EXPECT_THAT(announced_, EndsWith(tight(control("0113", "0002", "0001"))));
  drive("030480", 3, 3ms);
  EXPECT_THAT(terminals(), ElementsAre("3 took 0403 at 0"));
}

TEST_F(Stations, AnswersEveryDamagedConnect) {
  give_address();
  const Bytes whole = from_hex(connect_blocks({}));
  Random random(70);
  for (int round = 0; round < 2000; ++round) {
    Bytes damaged = whole;
    damaged[random.below(whole.size())] = random.below(round % 2 == 0 ? 4 : 256);
    ASSERT_GE(call(kConnect, to_hex(damaged)).size(), 8);
    turn(1ms);
    turn(200s);
  }
}

}  // namespace
}  // namespace vplc::devices::profinet
