#include "os/housekeeping.hpp"

#include <fmt/core.h>

#include <fstream>

namespace vplc::os {

void return_cached_pages() {
  // Each read runs one round of the periodic work, which shortens a CPU's list by up to an eighth.
  constexpr int kRounds = 48;
  for (int round = 0; round < kRounds; ++round) std::ifstream("/proc/sys/vm/stat_refresh").get();
}

std::optional<std::string> timer_backlog(const std::filesystem::path& proc) {
  // They expire in about 30 batches, at some microseconds each.
  constexpr std::uint64_t kHarmless = 3000;
  std::ifstream table(proc / "net/sockstat");
  std::uint64_t waiting = 0;
  for (std::string word; table >> word;) {
    if (word == "tw") table >> waiting;
  }
  if (waiting <= kHarmless) return std::nullopt;
  return fmt::format(
      "{} closed TCP connections are in TIME_WAIT, and stall several CPUs at once as they expire. "
      "That ends a minute after the last one closed",
      waiting);
}

}  // namespace vplc::os
