#include "replica/calls/clients.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "replica/calls/anchor.hpp"
#include "wire/patch.hpp"

namespace vplc::replica {
namespace {

struct Write : Request {
  void finish(Outcome end) noexcept override { outcome = end; }
  std::optional<Outcome> outcome;
};

class WaitingWrites : public testing::Test {
 protected:
  Write& write(const std::vector<std::uint32_t>& offsets, std::uint8_t value,
               std::optional<PanelCommand> panel = {}) {
    Write& request = writes_.emplace_back();
    request.kind = Request::Kind::write;
    request.id = writes_.size() * 0x0001'0001'0001'0001;
    for (const std::uint32_t offset : offsets)
      wire::append_patch(request.bytes, {.offset = offset, .bytes = {&value, 1}});
    request.place = {offsets.front(), offsets.back() + 1 - offsets.front()};
    request.may_queue = !panel;
    request.panel = panel;
    clients_.submit(request);
    return request;
  }
  /// Gives the last, which the next scan has no room for.
  Write& overfill(std::uint32_t offset) {
    for (std::size_t count = 0; count < kAnchorDepth; ++count) write({offset}, 1);
    return write({offset}, 2);
  }
  void scan() {
    clients_.queue_surplus();
    clients_.apply_writes(image_, nullptr, {});
    clients_.joined({}, {});
  }
  /// A write of so many Stop buttons, which has had its scan.
  Write& press_stops(std::uint32_t first, std::uint32_t count) {
    Write& request = write({8}, 0);
    for (std::uint32_t at = first; at < first + count; ++at)
      request.presses.push_back({.bit = 64 + at, .value = 1, .stops = 1});
    scan();
    clients_.secured(image_, {}, 2);
    return request;
  }

  Image image_{64};
  std::deque<Write> writes_;
  Clients clients_;
};

TEST_F(WaitingWrites, APanelsSetpointWaitsItsTurnAndThrowsNoneOut) {
  const Write& last = overfill(4);
  write({4}, 3, PanelCommand{.sets = true});
  scan();
  scan();
  EXPECT_FALSE(last.outcome);
  EXPECT_EQ(image_.program()[4], 3);
}

TEST_F(WaitingWrites, AStopGoesFirstAndThrowsOutOnlyWhatCouldUndoIt) {
  const Write& between = overfill(4);
  const Write& start = write({8}, 1);
  write({0, 8}, 3, PanelCommand{.stops = true});
  scan();
  EXPECT_EQ(image_.program()[8], 3);
  EXPECT_EQ(start.outcome, Outcome::passed);
  EXPECT_FALSE(between.outcome);
}

TEST_F(WaitingWrites, AStopRefusesTheStartsThatWereSentBeforeItAndNoLaterOne) {
  const auto start = [&]() -> Write& {
    Write& request = write({4}, 1);
    request.intent.starts = true;
    request.stop_mark = image_.ledger().stop_mark;
    return request;
  };
  write({8}, 0).intent.stops = true;
  const Write& earlier = start();
  scan();
  EXPECT_EQ(image_.program()[4], 0);
  const Write& later = start();
  scan();
  clients_.secured(image_, {}, 2);
  EXPECT_EQ(earlier.outcome, Outcome::overtaken);
  EXPECT_FALSE(later.outcome);
  EXPECT_EQ(image_.program()[4], 1);
}

TEST_F(WaitingWrites, AStopThatIsWrittenInACycleRefusesNoStartFromItsThirdTimeOn) {
  const auto watched = std::make_shared<WatchedValues>(1, WatchedValue{{8, 1}});
  const auto marks = [&] {
    const std::uint32_t before = image_.ledger().stop_mark;
    write({8}, 0).intent = {.stops = true, .watched = watched, .stop_values = {0}};
    scan();
    return image_.ledger().stop_mark != before;
  };
  for (const bool is_news : {true, true, false, false}) EXPECT_EQ(marks(), is_news);
  image_.program()[8] = 1;
  EXPECT_TRUE(marks()) << "it has found the machine running";
}

TEST_F(WaitingWrites, StopPressesThatAreStillOwedTakeNoMoreRoomWhenTheyComeAgain) {
  image_.set(image_.ledger().level, Level::k0_9);
  press_stops(0, 20);
  EXPECT_FALSE(press_stops(0, 21).outcome);
  EXPECT_EQ(image_.ledger().presses.count, 21);
  EXPECT_EQ(press_stops(0, PressList::kRoom + 1).outcome, Outcome::not_yet);
}

TEST_F(WaitingWrites, BeforeTheCommitNoStopPressIsOwedToARunningProgram) {
  image_.set(image_.ledger().level, Level::k0_8);
  press_stops(0, 1);
  EXPECT_EQ(press_stops(0, 1).outcome, Outcome::not_yet);
  EXPECT_FALSE(press_stops(1, 2).outcome);
  EXPECT_EQ(press_stops(3, 1).outcome, Outcome::not_yet) << "the first line is full";
}

TEST_F(WaitingWrites, APanelsStopNeedsNoStandby) {
  const Write& stop = write({0}, 3, PanelCommand{.stops = true});
  const Write& setpoint = write({4}, 3, PanelCommand{.sets = true});
  clients_.refuse_values(image_);
  scan();
  EXPECT_EQ(image_.program()[0], 3);
  EXPECT_EQ(setpoint.outcome, Outcome::no_standby);
  clients_.secured(image_, {}, 1);
  clients_.saved(0, 1, 2, 0);
  EXPECT_EQ(stop.outcome, Outcome::done);
  EXPECT_EQ(stop.copies, 1);
}

TEST_F(WaitingWrites, APanelsStopHidesNoOtherClientsOfTheSameScanFromItsConnection) {
  Write& other = write({4}, 0);
  other.intent.stops = true;
  Write& own = write({5}, 0, PanelCommand{.address = 1, .connection = 1, .stops = true});
  own.intent.stops = true;
  scan();
  EXPECT_EQ(image_.ledger().panel_stops[0].address, 1);
  EXPECT_EQ(image_.ledger().panel_stops[0].seen_by, 0);
}

}  // namespace
}  // namespace vplc::replica
