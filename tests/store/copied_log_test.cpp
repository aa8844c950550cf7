// A real file that is put back, in each way that an operator's tools would do it.
#include <gtest/gtest-spi.h>
#include <sched.h>
#include <sys/mount.h>

#include <fstream>
#include <thread>

#include "os/clock.hpp"
#include "plant/scratch.hpp"
#include "store/folder_disk.hpp"
#include "store/log.hpp"
#include "store/memory_disk.hpp"

namespace vplc::store {
namespace {

namespace fs = std::filesystem;
using wire::Memory;

class CopiedLog : public plant::Scratch {
 protected:
  CopiedLog() {
    run(wire::Epoch{8});
    fs::copy_file(file_, backup_);
    fs::last_write_time(backup_, fs::last_write_time(file_));
    copy_with_dates(data_, folder_ / "all");
    wait();
    run(wire::Epoch{16});
  }

  static void wait() { std::this_thread::sleep_for(std::chrono::milliseconds(400)); }

  /// As `cp -a from/. to`, which writes into the files that are there.
  static void copy_with_dates(const fs::path& from, const fs::path& to) {
    fs::create_directories(to);
    for (const fs::path& file : fs::directory_iterator(from)) {
      fs::copy_file(file, to / file.filename(), fs::copy_options::overwrite_existing);
      fs::last_write_time(to / file.filename(), fs::last_write_time(file));
    }
    fs::last_write_time(to, fs::last_write_time(from));
  }

  /// As `chmod -R` and `chown -R` do, it changes each inode.
  void change_modes() const {
    wait();
    fs::permissions(data_, fs::perms::group_read, fs::perm_options::add);
    for (const fs::path& file : fs::directory_iterator(data_))
      fs::permissions(file, fs::perms::group_read, fs::perm_options::add);
  }

  /// Another folder has its place for a run.
  void rename_away_and_back(const fs::path& path) const {
    fs::rename(path, folder_ / "old");
    run(wire::Epoch{24});
    wait();
    fs::remove_all(path);
    fs::rename(folder_ / "old", path);
  }

  /// With one start record, for controller 1.
  void write_log_of_0_4_0() const {
    Bytes frame(kFrameHeaderBytes + 64);
    wire::Writer writer(ByteSpan(frame).subspan(kFrameHeaderBytes));
    writer(std::uint8_t{0}, std::uint32_t{1}, wire::Epoch{8});
    frame.resize(kFrameHeaderBytes + writer.written().size());
    Bytes bytes = preamble(1);
    seal_frame(frame, bytes.size(), 1);
    bytes.insert(bytes.end(), frame.begin(), frame.end());
    std::ofstream(file_, std::ios::binary) << std::string(bytes.begin(), bytes.end());
  }

  void go_back_to_0_4_0() const {
    fs::remove_all(data_);
    fs::create_directory(data_);
    write_log_of_0_4_0();
    wait();
  }

  void run(wire::Epoch start, bool is_killed = false) const {
    FolderDisk disk(file_.parent_path());
    Log log(disk);
    log.put_start(1, {.started = start, .memory = Memory::whole});
    // A write that was slow leaves a stamp to be made up for.
    for (int flushes = 0; flushes < 3; ++flushes) ASSERT_FALSE(log.flush());
    if (!is_killed) log.close();
  }

  [[nodiscard]] Memory memory_at_a_start() const {
    keep_sign_of_rename(data_);
    FolderDisk disk(file_.parent_path());
    Log log(disk);
    EXPECT_EQ(log.condition(), Condition::intact);
    EXPECT_FALSE(log.flush());
    return log.find(1)->on_disk.start.memory;
  }

  const fs::path data_ = folder_ / "site" / "data" / "host";
  const fs::path file_ = data_ / "retained.log";
  const fs::path backup_ = folder_ / "backup";
};

TEST_F(CopiedLog, IsNotOneThatWasLeftAlone) {
  wait();
  EXPECT_EQ(memory_at_a_start(), Memory::whole);
}

TEST_F(CopiedLog, IsKnownIfItWasWrittenOverTheOldOneWithItsDate) {
  fs::copy_file(backup_, file_, fs::copy_options::overwrite_existing);
  fs::last_write_time(file_, fs::last_write_time(backup_));
  EXPECT_EQ(memory_at_a_start(), Memory::copied);
}

TEST_F(CopiedLog, IsKnownIfItWasMovedIntoPlaceUntilItsSeatHasCaughtUp) {
  fs::rename(backup_, file_);
  EXPECT_EQ(memory_at_a_start(), Memory::copied);
  EXPECT_EQ(memory_at_a_start(), Memory::copied);
  run(wire::Epoch{24});
  EXPECT_EQ(memory_at_a_start(), Memory::whole);
}

TEST_F(CopiedLog, IsNotOneWhoseModeHasChanged) {
  change_modes();
  EXPECT_EQ(memory_at_a_start(), Memory::whole);
}

TEST_F(CopiedLog, IsNotOneAroundWhichOtherFilesComeAndGo) {
  wait();
  for (const fs::path& each : {data_, data_.parent_path(), folder_})
    fs::create_directory(each / "x");
  EXPECT_EQ(memory_at_a_start(), Memory::whole);
}

TEST_F(CopiedLog, IsKnownIfItCameWithItsSeal) {
  copy_with_dates(folder_ / "all", data_);
  EXPECT_EQ(memory_at_a_start(), Memory::copied);
}

TEST_F(CopiedLog, IsKnownIfItsSealWasTheLastOneSet) {
  copy_with_dates(data_, folder_ / "all");
  wait();
  run(wire::Epoch{24}, true);
  copy_with_dates(folder_ / "all", data_);
  EXPECT_EQ(memory_at_a_start(), Memory::copied);
}

TEST_F(CopiedLog, IsKnownIfItWasMovedOutAndBackWithItsSeal) {
  const auto move_files = [](const fs::path& from, const fs::path& to) {
    for (const char* name : {"retained.log", "retained.seal"}) fs::rename(from / name, to / name);
  };
  move_files(data_, folder_ / "all");
  wait();
  run(wire::Epoch{24});
  move_files(folder_ / "all", data_);
  EXPECT_EQ(memory_at_a_start(), Memory::copied);
}

TEST_F(CopiedLog, IsStillKnownAfterAStartThatWroteNothing) {
  fs::rename(backup_, file_);
  {
    FolderDisk disk(data_);
    Log(disk).close();
  }
  EXPECT_EQ(memory_at_a_start(), Memory::copied);
}

TEST_F(CopiedLog, IsKnownIfItsFolderWasRenamedBack) {
  rename_away_and_back(data_);
  EXPECT_EQ(memory_at_a_start(), Memory::copied);
  run(wire::Epoch{32});
  EXPECT_EQ(memory_at_a_start(), Memory::whole);
}

TEST_F(CopiedLog, IsKnownIfAFolderAboveWasRenamedBack) {
  rename_away_and_back(folder_ / "site");
  EXPECT_EQ(memory_at_a_start(), Memory::copied);
}

TEST_F(CopiedLog, IsKnownIfTheRenamedFolderIsMountedOnItself) {
  const fs::path site = folder_ / "site";
  rename_away_and_back(site);
  std::optional<Memory> found;
  // The mount ends with the thread.
  std::jthread([&] {
    if (unshare(CLONE_NEWNS) == 0 &&
        mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
        mount(site.c_str(), site.c_str(), nullptr, MS_BIND, nullptr) == 0) {
      found = memory_at_a_start();
    }
  }).join();
  if (!found) GTEST_SKIP() << "a mount needs root";
  EXPECT_EQ(found, Memory::copied);
}

TEST_F(CopiedLog, IsStillKnownAfterARenameAndAStartThatCouldNotWrite) {
  rename_away_and_back(data_);
  {
    FolderDisk disk(data_);
    Log log(disk);
    fs::create_directory(data_ / "retained.new");
    ASSERT_TRUE(log.flush());
    log.close();
  }
  fs::remove(data_ / "retained.new");
  EXPECT_EQ(memory_at_a_start(), Memory::copied);
}

TEST_F(CopiedLog, IsStillKnownAfterARenameIfTheHostAddsAFileFirst) {
  for (const bool is_of_0_4_0 : {false, true}) {
    if (is_of_0_4_0) go_back_to_0_4_0();
    rename_away_and_back(data_);
    keep_sign_of_rename(data_);
    fs::create_directory(data_ / "revisions");
    EXPECT_EQ(memory_at_a_start(), Memory::copied) << is_of_0_4_0;
  }
}

TEST_F(CopiedLog, IsKnownIfItsModeChangedAfterARename) {
  rename_away_and_back(data_);
  change_modes();
  EXPECT_EQ(memory_at_a_start(), Memory::copied);
}

TEST_F(CopiedLog, IsNotOneThatAnUpgradeFinds) {
  go_back_to_0_4_0();
  change_modes();
  EXPECT_EQ(memory_at_a_start(), Memory::whole);
  EXPECT_EQ(memory_at_a_start(), Memory::whole);
}

TEST_F(CopiedLog, IsKnownIfItIsFromBeforeTheUpgrade) {
  go_back_to_0_4_0();
  run(wire::Epoch{24}, true);
  write_log_of_0_4_0();
  EXPECT_EQ(memory_at_a_start(), Memory::copied);
}

TEST_F(CopiedLog, IsKnownIfAFolderFromBeforeTheUpgradeKeptItsDates) {
  go_back_to_0_4_0();
  copy_with_dates(data_, folder_ / "old");
  fs::remove_all(data_);
  copy_with_dates(folder_ / "old", data_);
  EXPECT_EQ(memory_at_a_start(), Memory::copied);
}

TEST_F(CopiedLog, IsKnownIfAFolderFromBeforeTheUpgradeWasRenamedBack) {
  go_back_to_0_4_0();
  rename_away_and_back(data_);
  EXPECT_EQ(memory_at_a_start(), Memory::copied);
}

struct DiskWithClock final : MemoryDisk {
  Duration now() override { return time; }
  Duration changed_at() override { return time; }

  Duration time = std::chrono::hours(48);
};

TEST(CopiedLogAndClock, IsKnownIfTheClockWasBehindAtTheCopy) {
  DiskWithClock disk;
  Log log(disk);
  log.put_start(1, {.started = wire::Epoch{8}, .memory = Memory::whole});
  ASSERT_FALSE(log.flush());
  disk.time -= std::chrono::hours(24);
  EXPECT_EQ(Log(disk).find(1)->on_disk.start.memory, Memory::copied);
  // A host that runs while its clock is set back stamps the file again.
  ASSERT_FALSE(log.flush());
  EXPECT_EQ(Log(disk).find(1)->on_disk.start.memory, Memory::whole);
}

TEST_F(CopiedLog, IsKnownIfTheClockWasBehindAtARename) {
  rename_away_and_back(data_);
  EXPECT_TRUE(FolderDisk(data_).was_put_back(os::calendar_now() + std::chrono::hours(24)));
}

using KnownBugCopiedLog = CopiedLog;

// journal/bugs/n1-bad-disk-restarts-old-run.md
TEST_F(KnownBugCopiedLog, IsKnownIfAFileWasAddedAfterItsFolderWasRenamedBack) {
  rename_away_and_back(data_);
  fs::create_directory(data_ / "x");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(memory_at_a_start(), Memory::copied), "memory_at_a_start");
}

// journal/bugs/doubted-log-beside-a-dead-host.md
TEST_F(KnownBugCopiedLog, IsNotOneWhoseModeHasChangedAfterACrash) {
  run(wire::Epoch{24}, true);
  change_modes();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(memory_at_a_start(), Memory::whole), "memory_at_a_start");
}

TEST_F(KnownBugCopiedLog, IsNotOneWhoseModeHasChangedBesideANewFolder) {
  wait();
  fs::create_directory(data_.parent_path() / "backup");
  change_modes();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(memory_at_a_start(), Memory::whole), "memory_at_a_start");
}

}  // namespace
}  // namespace vplc::store
