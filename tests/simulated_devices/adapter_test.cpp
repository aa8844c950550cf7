#include "lab/devices/adapter.hpp"

#include "simulated_devices/bench.hpp"

namespace vplc::devices {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint32_t kOwner = 0x7F00'00C8;
constexpr std::string_view kTriad = "3412feff78563412";
constexpr std::string_view kOtherTriad = "3512feff78563412";
constexpr std::string_view kContext = "00000000 0102030405060708 00000000";

class SimulatedAdapter : public Bench {
 protected:
  SimulatedAdapter()
      : Bench(R"(
inputs = 2
outputs = 2
enip = { address = "127.0.0.5:44818", originator = "127.0.0.200", input_assembly = 100, output_assembly = 150 }
)") {
    EXPECT_EQ(ask(adapter_, client_, fmt::format("6500 0400 00000000 {} 01000000", kContext), 0ms),
              to_hex(from_hex(fmt::format("6500 0400 01000000 {} 01000000", kContext))));
  }

  std::string call(const std::string& message, Duration time) {
    const std::size_t size = from_hex(message).size();
    return ask(adapter_, client_,
               fmt::format("6f00 {:02x}00 01000000 {} 00000000 0000 0200 00000000 b200 {:02x}00 {}",
                           size + 16, kContext, size, message),
               time);
  }

  /// With an RPI of 10 ms, and a timeout of 40.
  std::string open(std::string_view triad = kTriad, std::string_view inputs = "0448",
                   std::string_view path = "2004 2c96 2c64") {
    std::string reply = call(
        fmt::format("54 02 20062401 0a02 00000000 44332211 {} 00000000 10270000 0848 10270000 {} "
                    "01 03 {}",
                    triad, inputs, path),
        0ms);
    if (reply.substr(80, 8) == "d4000000") id_ = reply.substr(88, 8);
    return reply;
  }

  void send(int number, std::string_view data, Duration time, std::uint32_t sender = kOwner) {
    adapter_.consume(
        sender,
        from_hex(fmt::format("0200 0280 0800 {0} {1:02x}000000 b100 0800 {1:02x}00 {2}", id_,
                             number, data)),
        Instant(time));
  }

  std::string produce(Duration time) {
    Bytes packet(Adapter::kPacketBytes);
    packet.resize(adapter_.produce(packet, Instant(time)));
    return to_hex(packet);
  }

  std::string status() {
    return ask(adapter_, client_, fmt::format("6300 0000 00000000 {}", kContext), 0ms)
        .substr(112, 4);
  }

  Adapter adapter_{machine_, map_, 0x1234};
  Client client_{kOwner};
  std::string id_;
};

TEST_F(SimulatedAdapter, GrantsAConnectionAndExchangesData) {
  EXPECT_EQ(adapter_.consumer(), std::nullopt);
  const std::string reply = open();
  EXPECT_THAT(reply,
              EndsWith(to_hex(from_hex(fmt::format(
                  "44332211 {} 10270000 10270000 0000 0080 1000 0002 1234 {:024}", kTriad, 0)))));
  EXPECT_EQ(adapter_.consumer(), (Address{kOwner, 2222}));
  EXPECT_EQ(adapter_.interval(), 10ms);
  EXPECT_EQ(produce(1ms), to_hex(from_hex("0200 0280 0800 44332211 01000000 b100 0400 0100 ee00")));
  send(1, "01000000 abcd", 2ms);
  EXPECT_THAT(produce(11ms), EndsWith("02000000b10004000200abcd"));
  EXPECT_THAT(terminals(), ElementsAre("2 took abcd at 0"));
}

TEST_F(SimulatedAdapter, SendsItsInputsToAGroupIfAsked) {
  const std::string reply = open(kTriad, "0428");
  EXPECT_THAT(reply, EndsWith(to_hex(from_hex("0180 1000 0002 08ae efc00180 0000000000000000"))));
  EXPECT_EQ(adapter_.consumer(), (Address{0xEFC0'0180, 2222}));
  EXPECT_EQ(produce(1ms).substr(12, 8), reply.substr(96, 8));
}

TEST_F(SimulatedAdapter, RefusesWhatDoesNotFitAndASecondOwner) {
  EXPECT_THAT(open(kTriad, "0648"), HasSubstr("d40001012801"));
  EXPECT_THAT(open(kTriad, "0448", "2004 2c97 2c64"), HasSubstr("d40001011503"));
  EXPECT_THAT(open(), HasSubstr("d4000000"));
  EXPECT_THAT(open(), HasSubstr("d40001010001"));
  EXPECT_THAT(open(kOtherTriad), HasSubstr("d40001010601"));
  EXPECT_EQ(call("54 02 20062401 0a02 00", 0ms).substr(16, 8), "03000000");
}

TEST_F(SimulatedAdapter, IgnoresOldNumbersStrangersAndShortPackets) {
  open();
  send(5, "01000000 0005", 1ms);
  send(5, "01000000 0006", 2ms);
  send(4, "01000000 0004", 3ms);
  send(6, "01000000 0006", 4ms, kOwner + 1);
  send(7, "01000000 07", 5ms);
  adapter_.watch(Instant(42ms));
  EXPECT_THAT(terminals(), ElementsAre("1 took 0005 at 0", "41 expired"));
}

TEST_F(SimulatedAdapter, TimesOutByTheArrivalOfPacketsHoweverLateItReadsThem) {
  open();
  adapter_.watch(Instant(9s));
  send(1, "01000000 0001", 9000ms);
  send(2, "01000000 0002", 9040ms);
  send(3, "01000000 0003", 9081ms);
  EXPECT_THAT(terminals(),
              ElementsAre("9000 took 0001 at 0", "9040 took 0002 at 0", "9080 expired"));
  EXPECT_EQ(adapter_.consumer(), std::nullopt);
  EXPECT_THAT(open(kOtherTriad), HasSubstr("d4000000"));
}

TEST_F(SimulatedAdapter, GoesSafeWhenIdleOrClosedAndSaysSoInItsIdentity) {
  EXPECT_EQ(status(), "3000");
  open();
  send(1, "00000000 0001", 1ms);
  EXPECT_EQ(status(), "7000");
  EXPECT_THAT(terminals(), IsEmpty());
  send(2, "01000000 0002", 2ms);
  EXPECT_EQ(status(), "6000");
  send(3, "00000000 0003", 3ms);
  send(4, "01000000 0004", 4ms);
  const auto close = [&](std::string_view triad) {
    return call(fmt::format("4e 02 20062401 0a02 {} 0300 2004 2c96 2c64", triad), 5ms);
  };
  EXPECT_THAT(close(kOtherTriad), HasSubstr("ce0001010701"));
  EXPECT_THAT(close(kTriad), HasSubstr("ce000000"));
  EXPECT_THAT(terminals(), ElementsAre("2 took 0002 at 0", "3 safe", "4 took 0004 at 0", "5 safe"));
}

}  // namespace
}  // namespace vplc::devices
