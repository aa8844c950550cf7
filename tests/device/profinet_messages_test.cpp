#include <gtest/gtest.h>

#include "device/profinet/alarms.hpp"
#include "device/profinet/blocks.hpp"
#include "device/profinet/cyclic.hpp"

namespace vplc::profinet {
namespace {

const ProfinetStation kStation{
    .submodules = {{}, {.slot = 1, .inputs = 2, .outputs = 1}, {.slot = 2, .inputs = 1}}};

TEST(ProfinetMessages, EachBadStatusIsPutDownToItsSubmodule) {
  const Layout layout(kStation, true);
  Bytes content{0, 11, 12, 0x80, 0x80, 13, 0x80};
  content.resize(40);
  append(content, U16{64}, U8{0x35}, U8{0});
  const auto with = [&](std::size_t at, U8 byte) {
    Bytes changed = content;
    changed[at] = byte;
    return read_inputs(changed, layout);
  };
  const Inputs good = read_inputs(content, layout).value();
  EXPECT_TRUE(good.is_valid && !good.has_problem && !good.bad_provider && !good.bad_consumer);
  Bytes data;
  copy_inputs(good, layout, data);
  EXPECT_EQ(data, (Bytes{11, 12, 13}));
  EXPECT_EQ(with(6, 0x40).value().bad_provider, &kStation.submodules[2]);
  EXPECT_EQ(with(4, 0).value().bad_consumer, &kStation.submodules[1]);
  for (const U8 status : {0x34, 0x31, 0x25}) EXPECT_FALSE(with(42, status).value().is_valid);
  EXPECT_FALSE(with(43, 1));
  EXPECT_FALSE(read_inputs(ByteView(content).subspan(1), layout));
}

TEST(ProfinetMessages, OnlyASubstituteOrADiagnosisIsNoDifference) {
  const auto difference = [](U16 module, U16 submodule) {
    return difference_in(block(0x8104, joined(U16{1}, U32{0}, U16{1}, U16{4}, U32{9}, module,
                                              U16{1}, U16{2}, U32{7}, submodule)));
  };
  EXPECT_EQ(difference(3, 0x8800), "");
  EXPECT_EQ(difference(2, 0x8040), "");
  EXPECT_EQ(difference(0, 0x8000), "slot 4 is empty");
  EXPECT_EQ(difference(2, 0x9000), "slot 4 subslot 2 has another submodule, with the id 0x7");
  EXPECT_EQ(difference(2, 0x9800), "slot 4 subslot 2 has no submodule");
  EXPECT_EQ(difference(2, 0x8180), "slot 4 subslot 2 belongs to another controller");
  EXPECT_NE(difference_in(block(0x8104, joined(U16{1}))), "");
}

TEST(ProfinetMessages, AnAlarmsAnswerIsNumberedByWhatTheStationHasHad) {
  const auto answer_after = [](U16 heard, U16 to = 5) {
    const Bytes alarm = block(2, joined(U16{2}, U32{0}, U16{1}, U16{1}, Bytes(10)));
    const Bytes content =
        joined(to, U16{6}, U8{0x11}, U8{0x11}, U16{3}, heard, size_of(alarm), alarm);
    return read_alarm({0, 0xFE01, content}, {.station_end = 6, .controller_end = 5});
  };
  EXPECT_EQ(answer_after(0xFFFE).value().number, 0xFFFF);
  EXPECT_EQ(answer_after(0xFFFF).value().number, 0);
  EXPECT_EQ(answer_after(0x7FFF).value().number, 0);
  EXPECT_EQ(answer_after(8).value().number, 9);
  EXPECT_FALSE(answer_after(8, 4));
}

TEST(ProfinetMessages, AnAnswerInFragmentsIsTakenOnceAndInOrder) {
  Call call({}, {1}, 4, Operation::read_implicit, {});
  const Bytes arguments = joined(U32{0}, U32{3}, Bytes(12), Bytes{1, 2, 3});
  const auto fragment = [&](U16 number, U8 flags, ByteView body) {
    Bytes bytes = call.datagram();
    bytes.resize(74);
    bytes[1] = 2;
    bytes[2] = flags;
    return joined(bytes, size_of(body), number, U16{0}, body);
  };
  const Bytes first = fragment(0, 4, ByteView(arguments).first(21));
  const Bytes last = fragment(1, 6, ByteView(arguments).subspan(21));
  EXPECT_FALSE(call.take(last).answer);
  EXPECT_FALSE(call.take(first).reply.empty());
  EXPECT_FALSE(call.take(first).answer);
  EXPECT_FALSE(Call({}, {1}, 5, Operation::read_implicit, {}).take(first).is_taken);
  EXPECT_EQ(call.take(last).answer.value().blocks, (Bytes{1, 2, 3}));
}

}  // namespace
}  // namespace vplc::profinet
