#include "mqtt/errands.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <atomic>
#include <set>

#include "client/limits.hpp"
#include "eventually.hpp"

namespace vplc::mqtt {
namespace {

using testing::ElementsAre;

const plant::Exposed kSpeed{.name = {"line", "Speed"}, .stop_value = 0};
const plant::Exposed kRun{.name = {"line", "Run"}, .stop_value = 0};
const plant::Exposed kLoad{.name = {"line", "Load"}};
const plant::Exposed kJog{.name = {"line", "Jog"}, .momentary = true, .stop_value = 0};
const plant::Exposed kHalt{.name = {"line", "Halt"}, .momentary = true, .stop_value = 1};

/// Its plant exposes nothing, so each write is refused with the name of its first tag.
std::vector<Errand> command(const std::vector<Metric>& metrics) {
  return errands_for({.description = {.plant = std::make_shared<plant::Plant>()}}, metrics);
}

Errand errand(const std::vector<Metric>& metrics) {
  const std::vector<Errand> all = command(metrics);
  EXPECT_EQ(all.size(), 1);
  return all.front();
}

std::string text_of(const stream::ExposedWrite& write) {
  std::string text;
  for (const auto& [tag, value] : write.assignments) text += fmt::format("{}={} ", tag, value);
  for (const auto& [tag, value] : write.pulse_ends) text += fmt::format("then {}={} ", tag, value);
  return text;
}

std::vector<std::string> causes_of(Errands& errands, std::size_t count) {
  std::vector<std::string> causes;
  EXPECT_TRUE(eventually([&] {
    for (const Errands::Failure& failure : errands.take_failures()) causes.push_back(failure.cause);
    return causes.size() >= count;
  }));
  return causes;
}

TEST(Errand, PressesABoolThatHasBothValuesAndKeepsItsLastingValuesIfThatIsRefused) {
  const Errand made = errand(
      {{&kLoad, "TRUE"}, {&kSpeed, "3"}, {&kJog, "TRUE"}, {&kHalt, "TRUE"}, {&kLoad, "FALSE"}});
  EXPECT_EQ(text_of(made.write), "Load=TRUE Speed=3 Jog=TRUE Halt=TRUE then Load=FALSE ");
  EXPECT_EQ(text_of(made.remainder), "Load=FALSE Speed=3 Jog=FALSE Halt=TRUE ");
  EXPECT_TRUE(made.presses);
  EXPECT_FALSE(made.stops);
  EXPECT_EQ(made.cut_short, nullptr);
}

TEST(Errand, PressesNothingThatCouldGoWithANumberWhichIsLeftOut) {
  const Errand made = errand({{&kSpeed, "3"}, {&kLoad, "TRUE"}, {&kSpeed, "0"}, {&kLoad, "FALSE"}});
  EXPECT_EQ(text_of(made.write), "Speed=0 Load=FALSE ");
  EXPECT_EQ(made.cut_short, &kSpeed);
}

std::vector<std::string> writes_of(const std::vector<Metric>& metrics) {
  std::vector<std::string> writes;
  for (const Errand& each : command(metrics)) writes.push_back(text_of(each.write));
  return writes;
}

TEST(Errand, WhatFollowsAPulseIsAnotherWrite) {
  const Metric on{&kLoad, "TRUE"};
  const Metric off{&kLoad, "FALSE"};
  const std::string pulse = "Load=TRUE then Load=FALSE ";
  EXPECT_THAT(writes_of({on, off, {&kHalt, "TRUE"}, {&kHalt, "FALSE"}}),
              ElementsAre(pulse, "Halt=TRUE "));
  EXPECT_THAT(writes_of({on, on, off, on, off}), ElementsAre(pulse, pulse));
  EXPECT_THAT(writes_of({off, on, off}), ElementsAre("Load=FALSE ", pulse));
  EXPECT_THAT(writes_of({{&kSpeed, "3"}, on, off, {&kSpeed, "4"}, on, off, {&kRun, "FALSE"}}),
              ElementsAre("Speed=3 " + pulse, "Speed=4 " + pulse, "Run=FALSE "));
  EXPECT_THAT(writes_of({on, {&kJog, "TRUE"}, {&kJog, "FALSE"}, {&kHalt, "TRUE"}, off}),
              ElementsAre("Load=TRUE Jog=TRUE then Load=FALSE ", "Halt=TRUE "));
}

TEST(Errand, WhatFollowsANumbersStopValueIsAnotherWrite) {
  const std::vector<Metric> metrics{{&kSpeed, "3"}, {&kSpeed, "0"}, {&kSpeed, "0"}, {&kSpeed, "5"}};
  EXPECT_THAT(writes_of(metrics), ElementsAre("Speed=0 ", "Speed=5 "));
  EXPECT_EQ(command({{&kSpeed, "0"}, {&kSpeed, "5"}}).front().cut_short, &kSpeed);
}

TEST(Errands, AStopCancelsNoPressOfItsOwnCommandWhichEndsIfItsFirstWriteFails) {
  Errands errands;
  errands.add(command({{&kJog, "TRUE"}, {&kJog, "FALSE"}, {&kRun, "FALSE"}}),
              kNever - 2 * Errands::kMaxAge);
  errands.add(command({{&kLoad, "TRUE"}}), kNever - 2 * Errands::kMaxAge);
  errands.allow_until(kNever);
  EXPECT_THAT(causes_of(errands, 2),
              ElementsAre("Jog is not exposed as writable", "Load is not exposed as writable"));
}

TEST(Errand, IsAStopOnlyWithNothingButStopValues) {
  EXPECT_TRUE(errand({{&kSpeed, "0"}, {&kRun, "FALSE"}, {&kHalt, "TRUE"}}).write.needs_no_standby);
  EXPECT_TRUE(errand({{&kHalt, "TRUE"}, {&kHalt, "FALSE"}}).stops);
  EXPECT_FALSE(errand({{&kSpeed, "1"}, {&kRun, "FALSE"}}).stops);
  EXPECT_FALSE(errand({{&kJog, "FALSE"}}).stops);
  EXPECT_TRUE(errand({{&kHalt, "TRUE"}, {&kJog, "FALSE"}}).stops) << "a release counts for nothing";
}

TEST(Errand, AStopValueCountsInTheLiteralOfItsType) {
  const plant::Exposed all_ones{.name = {"line", "Mask"}, .stop_value = -1};
  EXPECT_TRUE(errand({{&kSpeed, "T#0ms", "TIME"}}).stops);
  EXPECT_TRUE(errand({{&kSpeed, "LT#0ns", "LTIME"}}).stops);
  EXPECT_FALSE(errand({{&kSpeed, "T#5ms", "TIME"}}).stops);
  EXPECT_TRUE(errand({{&all_ones, "65535", "WORD"}}).stops);
  EXPECT_FALSE(errand({{&all_ones, "65535", "DINT"}}).stops);
}

TEST(Errands, ARefusedWriteEndsItsCommandAndNoOther) {
  Errands errands;
  errands.add(command({{&kSpeed, "1"}, {&kRun, "TRUE"}}), kNever - 2 * Errands::kMaxAge);
  errands.add(command({{&kLoad, "TRUE"}}), kNever - 2 * Errands::kMaxAge);
  errands.allow_until(kNever);
  EXPECT_THAT(causes_of(errands, 2),
              ElementsAre("Speed is not exposed as writable", "Load is not exposed as writable"));
}

TEST(Errands, AStopTakesThePlaceOfThePressesThatWait) {
  Errands errands;
  errands.add(command({{&kJog, "TRUE"}}), kNever - 2 * Errands::kMaxAge);
  errands.add(command({{&kJog, "FALSE"}}), kNever - 2 * Errands::kMaxAge);
  EXPECT_THAT(errands.take_failures(), testing::IsEmpty());
  errands.add(command({{&kRun, "FALSE"}}), kNever - 2 * Errands::kMaxAge);
  EXPECT_THAT(causes_of(errands, 1), ElementsAre("a stop came while its press was waiting"));
}

/// A controller that takes only stops. Any other write waits until its lease ends.
class WithNoStandby : public testing::Test {
 protected:
  client::Reply write(const stream::ExposedWrite& write, const client::Caller::Lease& lease) {
    ++begun_;
    if (!write.needs_no_standby) {
      EXPECT_TRUE(eventually([&] { return lease() < Instant::clock::now(); }));
      return {.message = "no standby"};
    }
    const std::scoped_lock lock(mutex_);
    made_.insert(text_of(write));
    return {.result = client::Result::done};
  }
  bool comes_to(const std::set<std::string>& wanted) {
    return eventually([&] {
      const std::scoped_lock lock(mutex_);
      return made_ == wanted;
    });
  }

  std::atomic<int> begun_ = 0;
  std::mutex mutex_;
  std::set<std::string> made_;
  Errands errands_{[this](const auto& each, const auto& /*wanted*/, const auto& lease) {
    return write(each, lease);
  }};
};

TEST_F(WithNoStandby, AStopPassesAllThatIsAheadOfItAndOnlyTheStopsOfThatAreMade) {
  const Instant far = kNever - 2 * Errands::kMaxAge;
  errands_.allow_until(kNever);
  errands_.add(command({{&kSpeed, "1"}}), far);
  ASSERT_TRUE(eventually([&] { return begun_ == 1; }));
  errands_.add(command({{&kLoad, "TRUE"}}), far);
  errands_.add(command({{&kLoad, "TRUE"}, {&kRun, "FALSE"}}), far);
  errands_.add(command({{&kHalt, "TRUE"}}), Instant::clock::now());
  EXPECT_TRUE(comes_to({"Halt=TRUE ", "Run=FALSE "}));
  EXPECT_THAT(causes_of(errands_, 3),
              testing::Contains("a later stop could not wait for it").Times(2));
  EXPECT_EQ(begun_, 3);
}

TEST_F(WithNoStandby, AStopIsNeverTooOld) {
  errands_.add(command({{&kHalt, "TRUE"}}), Instant::clock::now() - 2 * Errands::kMaxAge);
  errands_.allow_until(kNever);
  EXPECT_TRUE(comes_to({"Halt=TRUE "}));
}

TEST(Errands, OneThatIsTooOldIsRefusedThoughNoLeaseComes) {
  Errands errands;
  errands.add(command({{&kRun, "TRUE"}}), Instant::clock::now() - Errands::kMaxAge);
  std::vector<Errands::Failure> failures;
  ASSERT_TRUE(eventually([&] {
    errands.allow_until(Instant::min());
    if (failures.empty()) failures = errands.take_failures();
    return !failures.empty();
  }));
  EXPECT_EQ(failures.front().cause, "it has waited too long");
}

TEST(Errands, AStopHasRoomBehindTheLargestCommand) {
  std::vector<plant::Exposed> tags(client::kMaxTagsPerWrite);
  std::vector<Metric> metrics;
  metrics.reserve(tags.size());
  for (const plant::Exposed& tag : tags) metrics.push_back({&tag, "1"});
  Errands errands;
  errands.add(command(metrics), kNever - 2 * Errands::kMaxAge);
  EXPECT_NO_THROW(errands.add(command({{&kRun, "FALSE"}}), kNever - 2 * Errands::kMaxAge));
}

TEST(Errands, StopsThatAreRefusedTogetherAreMadeOneByOne) {
  std::atomic<bool> is_made = false;
  Errands errands([&](const auto& write, const auto& /*wanted*/, const auto& /*lease*/) {
    if (text_of(write) == "Run=FALSE ") is_made = true;
    return client::Reply{.result = client::Result::refused};
  });
  errands.add(command({{&kHalt, "TRUE"}, {&kRun, "FALSE"}}), Instant::clock::now());
  errands.allow_until(kNever);
  EXPECT_TRUE(eventually([&] { return is_made.load(); }));
}

TEST(Errands, ACommandCountsAsSentBeforeTheStallInWhichItCame) {
  const Instant now = Instant::clock::now();
  std::atomic<Instant> asked = kNever;
  Errands errands([&](const auto& write, const auto& /*wanted*/, const auto& /*lease*/) {
    asked = write.asked.value_or(kNever);
    return client::Reply{.result = client::Result::done};
  });
  errands.add(command({{&kRun, "TRUE"}}), now, std::chrono::seconds(1));
  errands.allow_until(kNever);
  EXPECT_TRUE(eventually([&] { return asked.load() == now - std::chrono::seconds(1); }));
}

}  // namespace
}  // namespace vplc::mqtt
