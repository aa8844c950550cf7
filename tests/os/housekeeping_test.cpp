#include "os/housekeeping.hpp"

#include <fstream>

#include "plant/scratch.hpp"

namespace vplc::os {
namespace {

class TimerBacklog : public plant::Scratch {
 protected:
  std::optional<std::string> with_waiting(const std::string& count) {
    std::filesystem::create_directories(folder_ / "net");
    write_file(folder_ / "net/sockstat", "sockets: used 9000\nTCP: inuse 9000 orphan 0 tw " +
                                             count + " alloc 9000 mem 2\nUDP: inuse 9000 mem 0\n");
    return timer_backlog(folder_);
  }
};

TEST_F(TimerBacklog, IsNamedOnlyWhenItIsLarge) {
  EXPECT_EQ(timer_backlog(folder_), std::nullopt);
  EXPECT_EQ(with_waiting("40"), std::nullopt);
  EXPECT_THAT(with_waiting("70865"), testing::Optional(testing::StartsWith("70865 closed")));
}

std::uint64_t kilobytes_of(const std::string& key) {
  std::ifstream status("/proc/self/status");
  std::uint64_t kilobytes = 0;
  for (std::string word; status >> word;) {
    if (word == key) status >> kilobytes;
  }
  return kilobytes;
}

TEST(WarmMemory, HoldsAllOfItAtOnceAndThenNone) {
  constexpr std::uint64_t kKilobytes = 96 << 10;
  const std::uint64_t before = kilobytes_of("VmRSS:");
  const std::uint32_t cpu = allowed_cpus().front();
  warm_memory(kKilobytes << 10, {cpu, cpu, cpu});
  EXPECT_GT(kilobytes_of("VmHWM:"), before + kKilobytes * 3 / 4);
  EXPECT_LT(kilobytes_of("VmRSS:"), before + kKilobytes / 4);
}

}  // namespace
}  // namespace vplc::os
