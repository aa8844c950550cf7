#include "stream/board.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"

namespace vplc::stream {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class BoardTest : public testing::Test {
 protected:
  BoardTest() { board_.set_life(0, 1s); }

  /// A sample of the first tag, asked for at `asked` and received at `came`.
  bool take(Board::Source source, std::uint64_t epoch, wire::Cycle cycle, bool whole,
            std::int64_t value, Duration asked, Duration came) {
    Sample sample{.scan = {wire::Epoch{epoch}, cycle}, .time = calendar_, .whole = whole};
    sample.entries.push_back({.value = value});
    return board_.take(0, source, sample, Instant(asked), Instant(came));
  }
  std::vector<std::uint32_t> settle(Duration now) { return board_.settle(Instant(now), calendar_); }
  [[nodiscard]] Value value() const { return board_.reading(0).value; }
  [[nodiscard]] Quality quality() const { return board_.reading(0).quality; }

  Duration calendar_ = 1000s;
  Board board_{{{"filler", "Count"}}, Instant()};
};

TEST_F(BoardTest, ALateSampleOfTheFormerPrimaryTakesNothingBack) {
  take(1, 8, 100, true, 5, 10ms, 20ms);
  take(2, 17, 110, true, 7, 110ms, 120ms);
  EXPECT_THAT(settle(120ms), ElementsAre(0));
  EXPECT_TRUE(take(1, 8, 105, false, 6, 60ms, 130ms));
  EXPECT_THAT(settle(130ms), IsEmpty());
  EXPECT_EQ(value(), Value(std::int64_t{7}));
}

TEST_F(BoardTest, ASampleLivesFromItsScanHoweverLongItsReadHasWaited) {
  board_.set_life(0, 16s);
  Sample sample{.scan = {wire::Epoch{8}, 1}, .whole = true};
  sample.asked = 1s;
  sample.next = 11s;
  sample.period = 5s;
  sample.entries.push_back({.value = true});
  board_.take(0, 1, sample, Instant(1s), Instant(7s));
  settle(21900ms);
  EXPECT_EQ(quality(), Quality::good);
  settle(22s);
  EXPECT_EQ(quality(), Quality::stale);
}

TEST_F(BoardTest, ARealHasChangedIfItsBitsHave) {
  wire::Cycle cycle = 0;
  const auto is_news = [&](double real) {
    Sample sample{.scan = {wire::Epoch{8}, ++cycle}, .whole = true};
    sample.entries.push_back({.value = real});
    board_.take(0, 1, sample, Instant(10ms), Instant(20ms));
    return !settle(20ms).empty();
  };
  EXPECT_TRUE(is_news(-0.0));
  EXPECT_TRUE(is_news(0.0));
  EXPECT_FALSE(is_news(0.0));
}

TEST_F(BoardTest, ASampleIsTheNewestUntilShortlyBeforeTheNextScanIsDue) {
  EXPECT_EQ(board_.group_of(0).newest_until, Instant::min());
  // That host's clock is 10 s behind.
  const Sample slow{.scan = {wire::Epoch{8}, 1}, .asked = 1s, .next = 5s, .whole = true};
  board_.take(0, 1, slow, Instant(11s), Instant(13s));
  EXPECT_EQ(board_.group_of(0).newest_until, Instant(14900ms));
  const Sample quick{.scan = {wire::Epoch{8}, 2}, .asked = 5s, .next = 5004ms};
  board_.take(0, 1, quick, Instant(15s), Instant(15003ms));
  EXPECT_EQ(board_.group_of(0).newest_until, Instant(15s));
}

TEST(BoardRoom, AWholeSampleIsAskedForOnceADroppedValueWouldFit) {
  const Share::Room room = Share::room_for(5000);
  Share own(room);
  Share other(room);
  other.resize(6000);
  Board board({{"filler", "Table"}}, Instant(), &own);
  Sample whole{.scan = {wire::Epoch{8}, 1}, .whole = true};
  whole.entries.push_back({.value = Compound{std::string(48000, '0')}});
  board.take(0, 1, whole, {}, {});
  EXPECT_EQ(board.reading(0).problem, kNoRoomForValue);
  EXPECT_TRUE(board.take(0, 1, {.scan = {wire::Epoch{8}, 2}}, {}, {}));
  other.resize(0);
  EXPECT_FALSE(board.take(0, 1, {.scan = {wire::Epoch{8}, 3}}, {}, {}));
}

TEST_F(BoardTest, ATakeoverAloneIsNoChange) {
  take(1, 8, 100, true, 5, 10ms, 20ms);
  settle(20ms);
  take(2, 17, 110, true, 5, 110ms, 120ms);
  EXPECT_THAT(settle(120ms), IsEmpty());
}

TEST_F(BoardTest, DifferencesCountOnlyOnTopOfTheSameStreamsSample) {
  take(1, 8, 100, true, 5, 10ms, 20ms);
  EXPECT_FALSE(take(2, 17, 110, false, 7, 110ms, 120ms));
  EXPECT_EQ(value(), Value(std::int64_t{5}));
}

TEST_F(BoardTest, APlantThatStartsAfreshIsFollowed) {
  take(1, 80, 100, true, 5, 10ms, 20ms);
  EXPECT_TRUE(take(2, 8, 1, true, 0, 500ms, 510ms));
  EXPECT_EQ(value(), Value(std::int64_t{0}));
}

TEST_F(BoardTest, ASampleThatWasLongOnItsWayIsNeverGood) {
  take(1, 8, 100, true, 5, 10ms, 20ms);
  EXPECT_EQ(quality(), Quality::good);
  take(1, 8, 110, false, 6, 110ms, 5s);
  EXPECT_EQ(quality(), Quality::stale);
  take(1, 8, 600, false, 6, 5010ms, 5020ms);
  EXPECT_EQ(quality(), Quality::good);
}

TEST_F(BoardTest, SilenceIsReportedOnceAndKeepsTheValue) {
  take(1, 8, 100, true, 5, 10ms, 20ms);
  settle(20ms);
  EXPECT_THAT(settle(1009ms), IsEmpty());
  EXPECT_THAT(settle(1010ms), ElementsAre(0));
  EXPECT_THAT(settle(9s), IsEmpty());
  EXPECT_EQ(quality(), Quality::stale);
  EXPECT_EQ(value(), Value(std::int64_t{5}));
}

TEST_F(BoardTest, ATagThatNoHostHasComesOnceAsStale) {
  EXPECT_THAT(settle(500ms), IsEmpty());
  EXPECT_FALSE(board_.complete());
  EXPECT_THAT(settle(1s), ElementsAre(0));
  EXPECT_TRUE(board_.complete());
}

TEST_F(BoardTest, AStaleMomentAtAHostThatIsAheadHoldsNoTimeStill) {
  board_.settle(Instant(2s), calendar_ + 1h);
  take(1, 8, 100, true, 5, 3s, 3s);
  EXPECT_EQ(board_.reading(0).time, calendar_);
  board_.settle(Instant(5s), calendar_ + 1h);
  EXPECT_EQ(quality(), Quality::stale);
  calendar_ += 3s;
  take(1, 8, 200, false, 6, 6s, 6s);
  EXPECT_EQ(board_.reading(0).time, calendar_);
}

TEST_F(BoardTest, TimeDoesNotGoBackWithAHostsCalendar) {
  take(1, 8, 100, true, 5, 10ms, 20ms);
  calendar_ = 900s;
  take(2, 17, 110, true, 7, 110ms, 120ms);
  EXPECT_EQ(board_.reading(0).time, 1000s);
}

TEST(Samples, AFractionIsNoWholeNumber) {
  EXPECT_EQ(decode_line(R"({"clock":5,"samples":[]})").clock, 5ns);
  EXPECT_THROW(decode_line(R"({"clock":1e80,"samples":[]})"), InputError);
  EXPECT_THROW(decode_order(R"({"interval":1e9,"items":[{"controller":"a","tags":["X"]}]})"),
               InputError);
}

TEST(Samples, AnOrderCountsItsNamesAndSkipsOnlyUnknownKeys) {
  const Order order{100ms, {{"a", {"Bin[1,2,3]", "X"}}, {"b", {}}}};
  std::string text = encode(order);
  EXPECT_EQ(decode_order(text).count(), 3);
  text.insert(1, R"("later":{"items":[{"tags":[1]}]},"items[":[],)");
  EXPECT_EQ(encode(decode_order(text)), encode(order));
  for (const std::string& items : {std::string(100'000, '['), std::string(R"([{"tags":[1]}])"),
                                   R"([{"tags":[")" + std::string(2000, 'N') + R"("]}])"}) {
    EXPECT_THROW(decode_order(R"({"interval":100000000,"items":)" + items + "}"), InputError);
  }
}

TEST(Share, LargeStreamsCompeteForRoomAndSmallOnesDoNot) {
  const Share::Room room = Share::room_for(5000);
  Share second(room);
  {
    Share first(room);
    EXPECT_TRUE(first.resize(6000));
    EXPECT_FALSE(second.resize(1001));
    EXPECT_TRUE(second.resize(1000));
  }
  EXPECT_TRUE(second.resize(6000));
}

TEST(Share, ALargeValueIsABadTagUntilThereIsRoom) {
  const Share::Room room = Share::room_for(10'000);
  Share own(room);
  Share other(room);
  other.resize(11'000);
  Board board({{"line", "Log"}}, {}, &own);
  board.set_life(0, std::chrono::hours(1));
  const auto take = [&](wire::Cycle cycle) {
    const Sample::Entry entry{.value = Compound{std::string(100'000, '1')}};
    board.take(0, 1, {.scan = {wire::Epoch{8}, cycle}, .whole = true, .entries = {entry}}, {}, {});
    return board.reading(0).quality;
  };
  EXPECT_EQ(take(1), Quality::no_room);
  other.resize(0);
  EXPECT_EQ(take(2), Quality::good);
}

}  // namespace
}  // namespace vplc::stream
