#include <gmock/gmock.h>

#include "wire/envelope.hpp"
#include "wire/field_messages.hpp"
#include "wire/host_messages.hpp"
#include "wire/patch.hpp"

namespace vplc::wire {
namespace {

using testing::ElementsAre;

Bytes encoded(const auto& value) {
  Bytes buffer(kMaxPayloadBytes);
  Writer writer(buffer);
  writer(value);
  buffer.resize(writer.written().size());
  return buffer;
}

TEST(Messages, KeepCyclesPast32BitsAndNegativeDurations) {
  const Bytes fragment{1, 2, 3};
  const Sync sent{
      .scan = {Epoch{17}, (Cycle{1} << 32) + 5}, .next_scan = Duration(-250), .bytes = fragment};
  const Bytes body = encoded(sent);
  const Sync received = decode<Sync>(body).value_or(Sync{});
  EXPECT_EQ(received.scan, sent.scan);
  EXPECT_EQ(received.next_scan, sent.next_scan);
  EXPECT_THAT(received.bytes, ElementsAre(1, 2, 3));
}

TEST(Messages, AreRefusedIfShort) {
  Bytes body = encoded(Ack{.asked = 300});
  for (std::size_t size = 0; size < body.size() - sizeof(Ability); ++size) {
    EXPECT_FALSE(decode<Ack>(ByteView(body).first(size))) << size;
  }
  EXPECT_TRUE(decode<Ack>(body));
}

TEST(Messages, OfTheLastReleaseStateNoAbilityAndNoLevel) {
  const auto without_last_byte = [](const auto& message) {
    Bytes body = encoded(message);
    body.pop_back();
    return body;
  };
  EXPECT_EQ(decode<Ack>(encoded(Ack{})).value().ability, kOwnAbility);
  EXPECT_EQ(decode<Ack>(without_last_byte(Ack{})).value().ability, 0);
  EXPECT_EQ(decode<Sync>(without_last_byte(Sync{.level = Level::k0_8})).value().level, Level::k0_7);
}

TEST(Messages, MayHaveMoreFieldsUnlessCouplersKnowThem) {
  const auto grown = [](const auto& message) {
    Bytes body = encoded(message);
    body.push_back(7);
    return body;
  };
  EXPECT_EQ(decode<Ack>(grown(Ack{.asked = 300})).value().asked, 300);
  EXPECT_FALSE(decode<Frame>(grown(Frame{})));
  EXPECT_FALSE(decode<Vote>(grown(Vote{})));
}

TEST(Messages, AFragmentFitsADatagramWhenEveryNumberIsAtItsLongest) {
  constexpr std::uint64_t kLongest = INT64_MAX;
  constexpr ScanId kScan{Epoch{kLongest}, kLongest};
  const Bytes fragment(kFragmentBytes);
  Bytes payload(kMaxPayloadBytes);
  Writer writer(payload);
  write_parcel(writer, 1,
               Sync{.epoch = kScan.epoch,
                    .scan = kScan,
                    .from = kScan,
                    .next_scan = Duration(kLongest / 2),
                    .scan_allowance = Duration(kLongest / 2),
                    .handover = kScan.epoch,
                    .encoding = kLongest,
                    .fragment = UINT16_MAX,
                    .fragments = UINT16_MAX,
                    .bytes = fragment,
                    .place = {1}});
  EXPECT_TRUE(writer.ok());
}

TEST(Messages, AreRefusedIfAValueIsOutOfRange) {
  EXPECT_FALSE(decode<Ack>(encoded(Ack{.progress = static_cast<Progress>(200)})));
  EXPECT_FALSE(decode<std::uint16_t>(encoded(std::uint64_t{70'000})));
  EXPECT_FALSE(decode<std::uint64_t>(encoded(UINT64_MAX)));
}

TEST(Parcels, ShareAPayload) {
  Bytes buffer(100);
  Writer writer(buffer);
  write_parcel(writer, 11, Dismissed{5});
  write_parcel(writer, 12, Survey{.ticket = 6});
  Reader reader(writer.written());
  EXPECT_EQ(read_parcel(reader).kind, Kind::dismissed);
  const Parcel second = read_parcel(reader);
  EXPECT_TRUE(reader.complete());
  EXPECT_EQ(second.controller, 12U);
  EXPECT_EQ(decode<Survey>(second.body).value_or(Survey{}).ticket, 6U);
}

TEST(Parcels, ThatDoNotFitAreReported) {
  Bytes buffer(8);
  Writer writer(buffer);
  write_parcel(writer, 11, Dismissed{5});
  EXPECT_FALSE(writer.ok());
}

TEST(Patches, SetOnlyTheirBitsAndStopAtTheEndOfTheImage) {
  Bytes patches;
  append_patch(patches, {1, 0x0f, Bytes{0xff, 0x00}});
  append_patch(patches, {3, 0xff, Bytes{1, 1}});
  Bytes image(4, 0x55);
  std::vector<Region> touched;
  apply_patches(patches, image, [&](Region region) { touched.push_back(region); });
  EXPECT_THAT(image, ElementsAre(0x55, 0x5f, 0x50, 0x55));
  EXPECT_THAT(touched, ElementsAre(Region{1, 2}));
}

TEST(Epochs, RiseAndNameTheirSeat) {
  const Epoch first = epoch_above(Epoch::none, 7);
  const Epoch second = epoch_above(first, 0);
  EXPECT_GT(second, first);
  EXPECT_EQ(seat_of(first), 7);
  EXPECT_EQ(seat_of(second), 0);
}

}  // namespace
}  // namespace vplc::wire
