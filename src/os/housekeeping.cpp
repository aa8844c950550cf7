#include "os/housekeeping.hpp"

#include <fmt/core.h>
#include <sys/mman.h>
#include <unistd.h>

#include <fstream>
#include <latch>
#include <thread>

#include "os/thread.hpp"

namespace vplc::os {

void return_cached_pages() {
  // Each read runs one round of the periodic work, which shortens a CPU's list by up to an eighth.
  constexpr int kRounds = 48;
  for (int round = 0; round < kRounds; ++round) std::ifstream("/proc/sys/vm/stat_refresh").get();
}

void warm_memory(std::uint64_t bytes, const CpuList& cpus) {
  const std::size_t share = bytes / cpus.size();
  // None is freed early, or another thread would be given the same pages.
  std::latch all_used(std::ssize(cpus));
  const auto warm = [&](std::uint32_t cpu) {
    set_up_thread({.name = "vplc", .cpus = {cpu}});
    void* const start = mmap(nullptr, share, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (start != MAP_FAILED) {
      madvise(start, share, MADV_HUGEPAGE);
      const std::size_t page = getpagesize();
      for (std::size_t at = 0; at < share; at += page) static_cast<volatile char*>(start)[at] = 1;
    }
    all_used.arrive_and_wait();
    if (start != MAP_FAILED) munmap(start, share);
  };
  std::vector<std::jthread> threads;
  threads.reserve(cpus.size());
  for (const std::uint32_t cpu : cpus) threads.emplace_back(warm, cpu);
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
