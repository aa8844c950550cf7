#include "replica/tape/tape.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "base/random.hpp"

namespace vplc::replica {
namespace {

TEST(Tape, CarriesAllThatItTakesInOrderWhileItWrapsAndGrows) {
  constexpr wire::Cycle kScans = 20'000;
  const auto bytes_of = [](wire::Cycle cycle) {
    const std::size_t most = cycle % 1000 == 0 ? 3 * Tape::kLeastBytes : 2000;
    return Bytes(Random(cycle).below(most), cycle % 256);
  };
  Tape tape(0);
  const std::jthread writer([&] {
    for (wire::Cycle cycle = 1; cycle <= kScans; ++cycle) {
      const Bytes bytes = bytes_of(cycle);
      while (!tape.append({.scan = {.cycle = cycle}}, bytes)) std::this_thread::yield();
    }
  });
  for (wire::Cycle last = 0; last < kScans; std::this_thread::yield()) {
    tape.read([&](const TapedScan& scan, ByteView bytes) {
      EXPECT_EQ(scan.scan.cycle, ++last);
      EXPECT_TRUE(Bytes(bytes.begin(), bytes.end()) == bytes_of(last));
    });
  }
}

TEST(Tape, AsksToBeReadLongBeforeItIsFullAndAfterItHasRefusedAScan) {
  Tape tape(0);
  const Bytes fifth(Tape::kLeastBytes / 5);
  tape.append({}, fifth);
  EXPECT_FALSE(tape.is_filling());
  tape.append({}, fifth);
  EXPECT_TRUE(tape.is_filling());
  tape.read([](const TapedScan&, ByteView) {});
  EXPECT_FALSE(tape.is_filling());
  EXPECT_FALSE(tape.append({}, Bytes(2 * Tape::kLeastBytes)));
  EXPECT_TRUE(tape.is_filling());
}

TEST(Tape, GrowsForABusyWriterAndNotForALateReader) {
  using namespace std::chrono_literals;
  const auto room_after_overflows = [](Duration between_scans) {
    Tape tape(0);
    const Bytes tenth(Tape::kLeastBytes / 10);
    int scans = 0;
    for (int round = 0; round < 2; ++round) {
      for (scans = 0; tape.append({.at = Instant(between_scans * scans)}, tenth);) ++scans;
      tape.read([](const TapedScan&, ByteView) {});
    }
    return scans;
  };
  EXPECT_GT(room_after_overflows(10ms), 30);
  EXPECT_LE(room_after_overflows(100ms), 10);
}

}  // namespace
}  // namespace vplc::replica
