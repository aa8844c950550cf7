// A real file that is put back, in each way that an operator's tools would do it.
#include <gtest/gtest-spi.h>

#include <thread>

#include "plant/scratch.hpp"
#include "store/folder_disk.hpp"
#include "store/log.hpp"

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
    std::this_thread::sleep_for(std::chrono::milliseconds(400));
    run(wire::Epoch{16});
  }

  void run(wire::Epoch start) const {
    FolderDisk disk(file_.parent_path());
    Log log(disk);
    log.put_start(1, {.started = start, .memory = Memory::whole});
    // A write that was slow leaves a stamp to be made up for.
    for (int flushes = 0; flushes < 3; ++flushes) ASSERT_FALSE(log.flush());
  }

  [[nodiscard]] Memory memory_at_a_start() const {
    FolderDisk disk(file_.parent_path());
    Log log(disk);
    EXPECT_EQ(log.condition(), Condition::intact);
    EXPECT_FALSE(log.flush());
    return log.find(1)->on_disk.start.memory;
  }

  const fs::path file_ = folder_ / "data" / "retained.log";
  const fs::path backup_ = folder_ / "backup";
};

TEST_F(CopiedLog, IsNotOneThatWasLeftAlone) {
  std::this_thread::sleep_for(std::chrono::milliseconds(400));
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

// journal/bugs/n1-bad-disk-restarts-old-run.md
using KnownBugCopiedLog = CopiedLog;

TEST_F(KnownBugCopiedLog, IsKnownIfItsFolderWasRenamedBack) {
  fs::rename(file_.parent_path(), folder_ / "old");
  fs::copy(folder_ / "old", file_.parent_path());
  std::this_thread::sleep_for(std::chrono::milliseconds(400));
  run(wire::Epoch{24});
  fs::remove_all(file_.parent_path());
  fs::rename(folder_ / "old", file_.parent_path());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(memory_at_a_start(), Memory::copied), "memory_at_a_start");
}

}  // namespace
}  // namespace vplc::store
