#include "store/log.hpp"

#include "base/random.hpp"
#include "plant/scratch.hpp"
#include "store/folder_disk.hpp"
#include "store/memory_disk.hpp"

namespace vplc::store {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using wire::Cycle;
using wire::Epoch;

constexpr std::uint32_t kPump = 1;
constexpr std::uint32_t kValve = 2;
constexpr Epoch kFirst{8};
constexpr Epoch kSecond{17};

/// Each cycle changes a few bytes of the one before.
Bytes state_at(Cycle cycle, std::size_t size = 203) {
  Random random(size);
  Bytes state(size, 0x55);
  for (Cycle i = 0; i < 3 * cycle; ++i) state[random.below(size)] += 1 + random.below(200);
  state.back() = static_cast<std::uint8_t>(cycle);
  return state;
}

void put(Log& log, std::uint32_t controller, Cycle cycle, bool final = false) {
  log.put_state(controller, {{kFirst, cycle}, kFirst, final}, Duration(cycle), "layout",
                state_at(cycle));
}

void save(Log& log, std::uint32_t controller, Cycle cycle, bool final = false) {
  put(log, controller, cycle, final);
  ASSERT_FALSE(log.flush());
}

/// The cycle of the stored state, after checking that the state is really that cycle's.
Cycle cycle_of(const Log& log, std::uint32_t controller) {
  const Entry* const entry = log.find(controller);
  if (entry == nullptr || !entry->has_state()) return 0;
  const Cycle cycle = entry->on_disk.checkpoint.scan.cycle;
  EXPECT_EQ(entry->image, state_at(cycle));
  EXPECT_EQ(entry->saved_at, Duration(cycle));
  EXPECT_EQ(entry->layout, "layout");
  return cycle;
}

bool is_final(const Log& log, std::uint32_t controller) {
  return log.find(controller) != nullptr && log.find(controller)->on_disk.checkpoint.final;
}

TEST(SparseImage, TakesNoRoomForItsZerosOnceEveryHostCanReadThat) {
  Bytes image(st::kMaxImageBytes + 1);
  image.front() = image[50'000] = image.back() = 7;
  for (const Level level : {Level::k0_8, Level::k0_9}) {
    MemoryDisk disk;
    Log log(disk);
    log.raise_level(level);
    // The first is in a rewrite, and the second is appended.
    for (const char* const layout : {"one", "two"}) {
      log.put_state(kPump, {{kFirst, 1}, kFirst}, {}, layout, image);
      ASSERT_FALSE(log.flush());
      EXPECT_EQ(Log(disk).find(kPump)->image, image);
      EXPECT_EQ(disk.file.value().size() < image.size() / 4, level == Level::k0_9);
    }
  }
}

class RemovedController : public testing::Test {
 protected:
  RemovedController() {
    Log log(disk_);
    log.raise_level(Level::k0_9);
    log.put_start(kPump, {.started = kFirst, .memory = wire::Memory::whole});
    save(log, kPump, 5, true);
    save(log, kValve, 6);
  }

  static void remove_pump(Log& log) {
    log.file_away([](std::uint32_t controller) { return controller == kPump; });
    std::ignore = log.flush();
  }

  /// As the host would find it after a crash at this moment.
  [[nodiscard]] Cycle cycle_on_return() const {
    MemoryDisk copy = disk_;
    Log log(copy);
    log.take_seat(kPump, {}, 0);
    EXPECT_EQ(cycle_of(log, kValve), 6);
    return cycle_of(log, kPump);
  }

  MemoryDisk disk_;
};

TEST_F(RemovedController, LeavesTheLogAndComesBackAsItWas) {
  Log log(disk_);
  for (int turn = 0; turn < 2; ++turn) {
    remove_pump(log);
    EXPECT_TRUE(log.find(kPump)->image.empty());
    EXPECT_TRUE(Log(disk_).find(kPump)->image.empty());
    EXPECT_TRUE(Log(disk_).moves().contains(kPump));
    EXPECT_EQ(cycle_on_return(), 5);
    log.take_seat(kPump, {}, 0);
    EXPECT_TRUE(is_final(log, kPump));
    ASSERT_FALSE(log.flush());
    EXPECT_TRUE(disk_.aside.empty());
    EXPECT_EQ(cycle_of(Log(disk_), kPump), 5);
  }
  EXPECT_FALSE(log.has_set_aside());
}

TEST_F(RemovedController, LosesNothingWhereverTheDiskIsFull) {
  const MemoryDisk before = disk_;
  for (std::size_t room = 0; room < 2 * before.file.value().size(); room += 701) {
    disk_ = before;
    Log log(disk_);
    disk_.capacity = room;
    for (int turn = 0; turn < 2; ++turn) {
      remove_pump(log);
      EXPECT_EQ(cycle_on_return(), 5) << room;
      log.take_seat(kPump, {}, 0);
      if (turn == 1) std::ignore = log.flush();
      EXPECT_EQ(cycle_on_return(), 5) << room;
    }
  }
}

TEST_F(RemovedController, LeavesNoPartOfItsFileOnAFullDisk) {
  Log log(disk_);
  ASSERT_FALSE(log.flush());
  disk_.capacity = 100;
  remove_pump(log);
  EXPECT_TRUE(disk_.aside.empty());
  disk_.capacity = SIZE_MAX;
  ASSERT_FALSE(log.flush());
  EXPECT_EQ(cycle_on_return(), 5);
}

TEST_F(RemovedController, KeepsItsFileWhileTheLogCannotTakeItBack) {
  Log log(disk_);
  remove_pump(log);
  disk_.capacity = 100;
  log.take_seat(kPump, {}, 0);
  ASSERT_TRUE(log.flush());
  EXPECT_EQ(cycle_on_return(), 5);
}

TEST_F(RemovedController, StaysInTheLogUntilTheCommit) {
  disk_ = {};
  Log log(disk_);
  log.raise_level(Level::k0_8);
  save(log, kPump, 5, true);
  remove_pump(log);
  EXPECT_TRUE(disk_.aside.empty());
  EXPECT_EQ(cycle_of(Log(disk_), kPump), 5);
  log.raise_level(Level::k0_9);
  for (int turn = 0; turn < 2; ++turn) ASSERT_FALSE(log.flush());
  EXPECT_EQ(disk_.aside.size(), 1);
}

TEST_F(RemovedController, IsLikeALostDiskWithoutItsFile) {
  Log log(disk_);
  remove_pump(log);
  disk_.aside.begin()->second.back() ^= 1;
  EXPECT_EQ(cycle_on_return(), 0);
  disk_.aside.clear();
  log.take_seat(kPump, {}, 0);
  ASSERT_FALSE(log.flush());
  const Log again(disk_);
  EXPECT_EQ(again.condition(), Condition::intact);
  EXPECT_FALSE(again.find(kPump)->has_state());
  EXPECT_EQ(again.find(kPump)->on_disk.start.memory, wire::Memory::lost);
  EXPECT_EQ(again.find(kPump)->on_disk.start.started, kFirst);
}

TEST(LogOfAHost, AnotherHostKeepsItsStatesButTakesItForALostDisk) {
  MemoryDisk disk;
  Log(disk, 0, "ab", "press").format();
  {
    Log own(disk, 0, "ab", "press");
    own.put_start(kPump, {.started = kFirst, .memory = wire::Memory::whole});
    save(own, kPump, 3, true);
  }
  for (const char* reader : {"press", ""}) {
    const Log log(disk, 0, "ab", reader);
    EXPECT_TRUE(is_final(log, kPump));
    EXPECT_EQ(log.origin(), wire::LogOrigin::formatted);
  }
  for (const bool is_first_start : {true, false}) {
    Log log(disk, 0, "ab", "oven");
    EXPECT_EQ(log.was_of_another_host(), is_first_start);
    EXPECT_EQ(cycle_of(log, kPump), 3U);
    EXPECT_FALSE(is_final(log, kPump));
    EXPECT_EQ(log.find(kPump)->on_disk.start.memory, wire::Memory::lost);
    EXPECT_EQ(log.origin(), wire::LogOrigin::unknown);
    ASSERT_FALSE(log.flush());
  }
}

TEST(LogOfAHost, OneThatNamesNoneBecomesThatOfItsNextHost) {
  MemoryDisk disk;
  Log(disk, 0, "ab").format();
  Log log(disk, 0, "ab", "press");
  EXPECT_EQ(log.origin(), wire::LogOrigin::formatted);
  ASSERT_FALSE(log.flush());
  EXPECT_TRUE(Log(disk, 0, "ab", "oven").was_of_another_host());
}

TEST(LogOfAHost, OneThatIsBehindItsNoteIsALostDisk) {
  MemoryDisk disk;
  Position reached;
  std::optional<Bytes> copy;
  for (Cycle cycle = 1; cycle <= 40; ++cycle) {
    Log log(disk, 0, "ab", "press", reached);
    EXPECT_FALSE(log.was_put_back());
    copy = disk.file;
    // A new level has it rewritten, and so it gets shorter.
    if (cycle == 20) log.raise_level(kNewestLevel);
    save(log, kPump, cycle, true);
    reached = log.position();
    MemoryDisk old;
    old.file = copy;
    const Log older(old, 0, "ab", "press", reached);
    EXPECT_EQ(older.was_put_back(), cycle > 1);
    EXPECT_FALSE(is_final(older, kPump));
  }
  EXPECT_GT(reached.generation, 1U);
  MemoryDisk fresh;
  Log(fresh, 0, "ab", "press").format();
  EXPECT_EQ(Log(fresh, 0, "ab", "press", reached).origin(), wire::LogOrigin::formatted);
}

TEST(LogOfAHost, ACopyThatIsPutBackOnceMoreIsSeenAgain) {
  MemoryDisk disk;
  Log first(disk, 0, "ab", "press");
  save(first, kPump, 1, true);
  const std::optional<Bytes> copy = disk.file;
  first.raise_level(kNewestLevel);
  save(first, kPump, 2, true);
  Position reached = first.position();
  for (Cycle cycle = 3; cycle <= 5; ++cycle) {
    disk.file = copy;
    Log log(disk, 0, "ab", "press", reached);
    EXPECT_TRUE(log.was_put_back()) << cycle;
    save(log, kPump, cycle, true);
    // What it has stored since is sound, even before etcd has a note of it.
    EXPECT_FALSE(Log(disk, 0, "ab", "press", reached).was_put_back()) << cycle;
    reached = log.position();
  }
}

/// As Linux, it goes on showing what a failed sync has not stored, and tells of that only once.
struct CachingDisk : MemoryDisk {
  std::error_code append(ByteView bytes) override {
    const std::size_t at = file->size();
    const std::error_code error = MemoryDisk::append(bytes);
    if (!fails) return error;
    hole = {static_cast<std::uint32_t>(at), static_cast<std::uint32_t>(bytes.size())};
    return std::make_error_code(std::errc::io_error);
  }
  std::error_code write_again(ByteView tail) override {
    EXPECT_TRUE(std::ranges::equal(tail, ByteView(*file).last(tail.size())));
    if (file->size() - tail.size() <= hole.offset) hole = {};
    return {};
  }
  void lose_power() { std::ranges::fill(ByteSpan(*file).subspan(hole.offset, hole.size), 0); }

  bool fails = false;
  Region hole;
};

TEST(LogAfterAFailedSync, TheNextProcessAppendsBehindNoHole) {
  CachingDisk disk;
  Log first(disk);
  save(first, kPump, 1);
  disk.fails = true;
  put(first, kPump, 2);
  ASSERT_TRUE(first.flush());
  disk.fails = false;
  Log second(disk);
  save(second, kPump, 3);
  disk.lose_power();
  EXPECT_EQ(cycle_of(Log(disk), kPump), 3U);
}

class LogTest : public testing::Test {
 protected:
  MemoryDisk disk_;
  Log log_{disk_};
};

TEST_F(LogTest, ReadsBackWhatWasFlushedAndNothingElse) {
  EXPECT_EQ(log_.condition(), Condition::intact);
  log_.put_start(kPump, {kFirst});
  for (Cycle cycle = 1; cycle <= 9; ++cycle) save(log_, kPump, cycle, cycle == 9);
  put(log_, kValve, 1);
  const Log reopened(disk_);
  EXPECT_EQ(reopened.condition(), Condition::intact);
  EXPECT_EQ(cycle_of(reopened, kPump), 9);
  EXPECT_TRUE(is_final(reopened, kPump));
  EXPECT_EQ(reopened.find(kPump)->on_disk.start.started, kFirst);
  EXPECT_EQ(reopened.find(kValve), nullptr);
}

TEST_F(LogTest, NoTimeOfAWrongClockSpoilsIt) {
  for (const Duration time : {Duration::max(), Duration::min(), Duration(1LL << 62)}) {
    log_.put_state(kPump, {{kFirst, 1}, kFirst}, time, "layout", state_at(1));
  }
  save(log_, kPump, 2);
  EXPECT_EQ(Log(disk_).condition(), Condition::intact);
  EXPECT_EQ(cycle_of(Log(disk_), kPump), 2);
}

TEST_F(LogTest, OneWithNoSeatHasNothingToCatchUpWith) {
  log_.note_recovery({});
  ASSERT_FALSE(log_.flush());
  EXPECT_EQ(Log(disk_).origin(), wire::LogOrigin::recovered);
}

TEST_F(LogTest, CountsAsFormattedOnlyOnceEverySeatHasCaughtUp) {
  const auto recovers_with = [&](const std::vector<std::uint32_t>& seated) {
    log_.note_recovery(seated);
    EXPECT_FALSE(log_.flush());
    return Log(disk_).origin() == wire::LogOrigin::recovered;
  };
  log_.put_start(kPump, {.started = kFirst, .memory = wire::Memory::whole});
  log_.put_start(kValve, {.started = kFirst, .memory = wire::Memory::lost});
  EXPECT_FALSE(recovers_with({kPump, kValve}));
  log_.put_start(kValve, {.started = kFirst, .memory = wire::Memory::whole});
  EXPECT_TRUE(recovers_with({kPump, kValve}));
}

TEST_F(LogTest, AppendsOnlyWhatChanged) {
  log_.put_state(kPump, {}, {}, "layout", state_at(1, 75'000));
  ASSERT_FALSE(log_.flush());
  const std::size_t before = disk_.file->size();
  ASSERT_FALSE(log_.flush());
  EXPECT_EQ(disk_.file->size(), before);
  log_.put_state(kPump, {}, {}, "layout", state_at(2, 75'000));
  ASSERT_FALSE(log_.flush());
  EXPECT_LT(disk_.file->size() - before, 150);
  EXPECT_EQ(Log(disk_).find(kPump)->image, state_at(2, 75'000));
}

TEST_F(LogTest, KeepsTheLayoutOfTheLatestState) {
  save(log_, kPump, 1);
  log_.put_state(kPump, {}, {}, "another", state_at(2));
  ASSERT_FALSE(log_.flush());
  EXPECT_EQ(Log(disk_).find(kPump)->layout, "another");
}

TEST_F(LogTest, StaysBoundedAcrossRestartsAndKeepsIdleControllers) {
  log_.put_start(kValve, {kSecond});
  save(log_, kValve, 5, true);
  for (Cycle cycle = 1; cycle <= 3000; ++cycle) {
    Log restarted(disk_, 1000);
    save(restarted, kPump, cycle);
    ASSERT_LT(disk_.file->size(), 5000 + 16 * restarted.find(kPump)->ledger_record.size());
  }
  const Log reopened(disk_);
  EXPECT_EQ(cycle_of(reopened, kPump), 3000);
  EXPECT_EQ(cycle_of(reopened, kValve), 5);
  EXPECT_TRUE(is_final(reopened, kValve));
  EXPECT_EQ(reopened.find(kValve)->on_disk.start.started, kSecond);
}

TEST_F(LogTest, ATornTailCostsOnlyItsOwnBatch) {
  save(log_, kPump, 1);
  save(log_, kPump, 2);
  const std::size_t durable = disk_.file->size();
  save(log_, kPump, 3);
  for (std::size_t size = durable + 1; size < disk_.file->size(); ++size) {
    MemoryDisk torn = disk_;
    torn.file.value().resize(size);
    Log log(torn);
    EXPECT_EQ(log.condition(), Condition::torn);
    EXPECT_EQ(cycle_of(log, kPump), 2);
    save(log, kPump, 4);
    EXPECT_EQ(Log(torn).condition(), Condition::intact);
    EXPECT_EQ(cycle_of(Log(torn), kPump), 4);
  }
}

TEST_F(LogTest, NoFlippedBitGivesAWrongStateOrHidesAStartBehindAFinal) {
  for (Cycle cycle = 1; cycle <= 4; ++cycle) {
    save(log_, kValve, cycle);
    save(log_, kPump, cycle, cycle == 4);
  }
  log_.put_start(kPump, {kSecond});
  ASSERT_FALSE(log_.flush());
  for (std::size_t bit = 0; bit < 8 * disk_.file->size(); ++bit) {
    MemoryDisk damaged = disk_;
    damaged.file.value()[bit / 8] ^= 1 << bit % 8;
    Log log(damaged);
    ASSERT_NE(log.condition(), Condition::intact) << bit;
    ASSERT_LE(cycle_of(log, kPump), 4);
    ASSERT_FALSE(is_final(log, kPump)) << bit;
    ASSERT_FALSE(log.flush());
    ASSERT_FALSE(is_final(Log(damaged), kPump)) << bit;
  }
}

TEST_F(LogTest, DamageInTheMiddleSparesOtherControllersAndLaterStarts) {
  save(log_, kPump, 1);
  const std::size_t second_save = disk_.file->size();
  save(log_, kPump, 2);
  save(log_, kPump, 3);
  log_.put_start(kPump, {kSecond});
  save(log_, kValve, 7);
  (*disk_.file)[second_save] ^= 1;
  const Log log(disk_);
  EXPECT_EQ(log.condition(), Condition::damaged);
  EXPECT_EQ(cycle_of(log, kPump), 1);
  EXPECT_EQ(log.find(kPump)->on_disk.start.started, kSecond);
  EXPECT_EQ(cycle_of(log, kValve), 7);
}

TEST_F(LogTest, IgnoresARepeatedFrame) {
  save(log_, kValve, 1);
  const auto before = static_cast<std::ptrdiff_t>(disk_.file->size());
  save(log_, kPump, 1, true);
  const Bytes frame(disk_.file->begin() + before, disk_.file->end());
  save(log_, kPump, 2);
  ASSERT_FALSE(disk_.append(frame));
  EXPECT_EQ(cycle_of(Log(disk_), kPump), 2);
}

TEST_F(LogTest, AnEmptiedFileIsDamageAndHeals) {
  disk_.file.emplace();
  Log log(disk_);
  EXPECT_EQ(log.condition(), Condition::damaged);
  ASSERT_FALSE(log.flush());
  EXPECT_EQ(Log(disk_).condition(), Condition::intact);
}

TEST_F(LogTest, AFullDiskKeepsTheOldStateAndCatchesUpLater) {
  save(log_, kPump, 1);
  disk_.capacity = disk_.file->size() + 10;
  put(log_, kValve, 1);
  for (Cycle cycle = 2; cycle <= 5; ++cycle) {
    put(log_, kPump, cycle);
    EXPECT_EQ(log_.flush(), std::errc::no_space_on_device);
    EXPECT_EQ(cycle_of(Log(disk_), kPump), 1);
  }
  disk_.capacity = SIZE_MAX;
  ASSERT_FALSE(log_.flush());
  const Log reopened(disk_);
  EXPECT_EQ(reopened.condition(), Condition::intact);
  EXPECT_EQ(cycle_of(reopened, kPump), 5);
  EXPECT_EQ(cycle_of(reopened, kValve), 1);
}

TEST_F(LogTest, KeepsTheEarlierFormatUntilTheLevelRises) {
  const auto has_format_of = [&](Level level) {
    const Bytes expected = preamble(format_at(level));
    return std::ranges::equal(ByteView(disk_.file.value()).first(expected.size()), expected);
  };
  Log log(disk_);
  log.put_start(7, {.started = wire::Epoch{8}, .birth = 5});
  ASSERT_FALSE(log.flush());
  EXPECT_TRUE(has_format_of(Level::k0_7));
  log.raise_level(Level::k0_8);
  log.raise_level(Level::k0_7);
  ASSERT_FALSE(log.flush());
  EXPECT_TRUE(has_format_of(Level::k0_8));
  const Log again(disk_);
  EXPECT_EQ(again.level(), Level::k0_8);
  EXPECT_NE(again.find(7), nullptr);
}

TEST_F(LogTest, ALevelCountsOnlyOnceAControllerHasRunThere) {
  Log log(disk_);
  log.raise_level(Level::k0_8);
  ASSERT_FALSE(log.flush());
  EXPECT_EQ(Log(disk_).found_level(), Level::k0_8);
  EXPECT_EQ(Log(disk_).level(), Level::k0_7);
}

TEST_F(LogTest, RefusesAnotherVersion) {
  disk_.file = preamble(7);
  EXPECT_THAT([&] { return Log(disk_); },
              ThrowsMessage<std::runtime_error>(HasSubstr("memory: written in format 7")));
}

using FolderDiskTest = plant::Scratch;

TEST_F(FolderDiskTest, WritesTheLogAnewOnceItsFolderHasBeenDeleted) {
  FolderDisk disk(folder_ / "host");
  Log log(disk);
  log.put_start(7, {.birth = 5});
  ASSERT_FALSE(log.flush());
  std::filesystem::remove_all(folder_ / "host");
  EXPECT_TRUE(log.flush());
  EXPECT_FALSE(log.flush());
  EXPECT_NE(Log(disk).find(7), nullptr);
  EXPECT_THROW(FolderDisk(folder_ / "host"), std::runtime_error);
}

TEST_F(FolderDiskTest, KeepsALogForOneUserAtATime) {
  for (Cycle cycle = 0; cycle < 30; cycle += 2) {
    FolderDisk disk(folder_ / "data" / "host");
    EXPECT_THAT([&] { return FolderDisk(folder_ / "data" / "host"); },
                ThrowsMessage<std::runtime_error>(HasSubstr("another process")));
    Log log(disk, 0);
    ASSERT_EQ(cycle_of(log, kPump), cycle);
    save(log, kPump, cycle + 1);
    save(log, kPump, cycle + 2);
  }
}

TEST_F(FolderDiskTest, ConfirmsNothingIntoADeletedFile) {
  FolderDisk disk(folder_);
  Log log(disk);
  save(log, kPump, 1);
  std::filesystem::remove(disk.name());
  put(log, kPump, 2);
  EXPECT_TRUE(log.flush());
  EXPECT_FALSE(log.flush());
  EXPECT_EQ(cycle_of(Log(disk), kPump), 2);
}

TEST_F(FolderDiskTest, ConfirmsNothingIntoAFileThatWasRotated) {
  FolderDisk disk(folder_);
  Log log(disk);
  const std::vector<std::function<void()>> rotations{
      [&] { std::filesystem::rename(disk.name(), disk.name() + ".1"); },
      [&] { std::filesystem::resize_file(disk.name(), 0); },
      [&] {
        std::filesystem::rename(disk.name(), disk.name() + ".1");
        std::filesystem::copy(disk.name() + ".1", disk.name());
      }};
  Cycle cycle = 0;
  for (const auto& rotate : rotations) {
    for (const bool is_idle : {false, true}) {
      save(log, kPump, ++cycle);
      rotate();
      if (!is_idle) put(log, kPump, ++cycle);
      EXPECT_TRUE(log.flush());
      EXPECT_FALSE(log.flush());
      EXPECT_EQ(cycle_of(Log(disk), kPump), cycle);
    }
  }
}

TEST_F(LogTest, AMemoryStaysInDoubtAfterDamageOrWhenTheSeatHasGone) {
  const auto memory_of = [&](std::uint32_t controller) {
    return Log(disk_).find(controller)->on_disk.start.memory;
  };
  for (const std::uint32_t controller : {kPump, kValve}) {
    log_.put_start(controller, {.started = kFirst, .memory = wire::Memory::whole});
  }
  log_.doubt_all_but([](std::uint32_t controller) { return controller == kPump; });
  ASSERT_FALSE(log_.flush());
  EXPECT_EQ(memory_of(kPump), wire::Memory::whole);
  EXPECT_EQ(memory_of(kValve), wire::Memory::partial);
  disk_.file->front() ^= 1;
  ASSERT_FALSE(Log(disk_).flush());
  EXPECT_EQ(Log(disk_).condition(), Condition::intact);
  EXPECT_EQ(memory_of(kPump), wire::Memory::lost);
}

TEST_F(LogTest, AStateOfAnotherBirthGoesToALogOfItsOwn) {
  log_.put_start(kPump, {kSecond});
  save(log_, kPump, 5);
  log_.put_start(kPump, {.started = kFirst, .birth = 99});
  ASSERT_FALSE(log_.flush());
  EXPECT_TRUE(log_.has_set_aside());
  EXPECT_EQ(cycle_of(Log(disk_), kPump), 0);
  EXPECT_EQ(Log(disk_).find(kPump)->on_disk.start.started, kFirst);
  ASSERT_EQ(disk_.aside.size(), 1);
  MemoryDisk aside;
  aside.file = disk_.aside.begin()->second;
  EXPECT_EQ(Log(aside).condition(), Condition::intact);
  EXPECT_EQ(cycle_of(Log(aside), kPump), 5);
}

}  // namespace
}  // namespace vplc::store
