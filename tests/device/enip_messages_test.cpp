#include <gmock/gmock.h>

#include "device/enip/messages.hpp"

namespace vplc::enip {
namespace {

Bytes in_session(const Bytes& message) {
  Bytes bytes(40);
  bytes[0] = 0x6F;
  bytes[2] = 16 + message.size();
  bytes[30] = 2;
  bytes[36] = 0xB2;
  bytes[38] = message.size();
  std::ranges::copy(message, std::back_inserter(bytes));
  return bytes;
}

const Bytes kGranted{0xD4, 0,    0,   0,   1,   0,   0,    0, 2, 0, 0,    0,  9, 0,
                     0xFE, 0xFF, 'c', 'l', 'p', 'v', 0xD0, 7, 0, 0, 0xA0, 15, 0, 0};

TEST(EnipMessages, OnlyAWholeAnswerToThisRequestOpensAConnection) {
  const Bytes whole = in_session(kGranted);
  const Reply reply = read_reply(whole, 9);
  EXPECT_EQ(reply.kind, Reply::opened);
  EXPECT_EQ(reply.grant.input_id, 2U);
  EXPECT_EQ(reply.grant.input_interval, std::chrono::milliseconds(4));
  EXPECT_EQ(read_reply(whole, 8).kind, Reply::malformed);
  for (std::size_t size = 0; size < whole.size(); ++size)
    EXPECT_EQ(read_reply(ByteView(whole).first(size), 9).kind, Reply::incomplete);
  for (auto end = kGranted.begin(); end != kGranted.end(); ++end)
    EXPECT_EQ(read_reply(in_session({kGranted.begin(), end}), 9).kind, Reply::malformed);
}

TEST(EnipMessages, OutputsGoToThePortThatTheAdapterNames) {
  Bytes whole = in_session(kGranted);
  EXPECT_EQ(read_reply(whole, 9).grant.output_port, 2222);
  whole.insert(whole.end(), {0, 0x80, 16, 0, 0, 2, 0x08, 0x98});
  whole.resize(whole.size() + 12);
  whole[2] += 20;
  EXPECT_EQ(read_reply(whole, 9).grant.output_port, 2200);
}

TEST(EnipMessages, InputsGoToTheGroupThatTheAdapterNames) {
  Bytes whole = in_session(kGranted);
  whole.insert(whole.end(), {1, 0x80, 16, 0, 0, 2, 0x08, 0xAE, 239, 192, 1, 32});
  whole.resize(whole.size() + 8);
  whole[2] += 20;
  EXPECT_EQ(read_reply(whole, 9).grant.inputs_to, (Address{0xEFC0'0120, 2222}));
}

TEST(EnipMessages, OnlyAWholeIdentityHasAStatus) {
  Bytes whole(58);
  whole[0] = 0x63;
  whole[2] = 34;
  whole[26] = 0x0C;
  whole[56] = 0x71;
  EXPECT_EQ(read_identity(whole), Identity::does_not_run);
  whole[56] = 0x65;
  EXPECT_EQ(read_identity(whole), Identity::runs);
  whole.pop_back();
  EXPECT_EQ(read_identity(whole), Identity::incomplete);
  --whole[2];
  EXPECT_EQ(read_identity(whole), Identity::malformed);
}

TEST(EnipMessages, OnlyItsOwnConnectionIsADuplicate) {
  const Reply owned = read_reply(in_session({0xD4, 0, 1, 1, 6, 1}), 9);
  EXPECT_EQ(owned.cause, "another controller owns its outputs (status 0x01, 0x0106)");
  EXPECT_FALSE(owned.is_duplicate);
  EXPECT_TRUE(read_reply(in_session({0xD4, 0, 1, 1, 0, 1}), 9).is_duplicate);
  EXPECT_EQ(read_reply(in_session({0xD4, 0, 0xD0, 0}), 9).cause,
            "its manual has the cause (status 0xd0, 0x0000)");
}

TEST(EnipMessages, AHeaderMarksInputsAsIdleAndIsNoPartOfThem) {
  Bytes packet{2, 0, 2, 0x80, 8, 0, 1, 0, 0, 0, 5, 0, 0, 0, 0xB1, 0, 7, 0, 5, 0, 0, 0, 0, 0, 42};
  const Terms terms{{.has_input_header = true}, 1};
  EXPECT_TRUE(read_inputs(packet, terms).value().is_idle);
  packet[20] = 1;
  EXPECT_FALSE(read_inputs(packet, terms).value().is_idle);
  EXPECT_EQ(read_inputs(packet, terms).value().data.front(), 42);
  EXPECT_FALSE(read_inputs(packet, {{}, 1}));
}

}  // namespace
}  // namespace vplc::enip
