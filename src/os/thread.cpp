#include "os/thread.hpp"

#include <fmt/core.h>
#include <malloc.h>
#include <pthread.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <fstream>
#include <map>
#include <sstream>

#include "base/error.hpp"
#include "os/clock.hpp"
#include "os/descriptor.hpp"

namespace vplc::os {
namespace {

constexpr std::size_t kMaxNameBytes = 15;
constexpr std::size_t kStackBytes = 256 << 10;
/// The most that glibc accepts.
constexpr int kMmapThresholdBytes = 32 << 20;

/// The first version of the kernel's `struct sched_attr`, which glibc 2.36 does not declare.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t slice_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

bool schedule(const SchedulingAttributes& attributes) {
  return syscall(SYS_sched_setattr, 0, &attributes, 0) == 0;
}

/// From Linux 6.12, a thread with a shorter slice takes the CPU from others as it wakes.
void schedule_ordinarily(int nice) {
  constexpr std::uint64_t kShortestSliceNs = 100'000;
  const std::uint64_t slice_ns = kShortestSliceNs * (1 + 2 * std::max(nice, 0));
  if (nice < 0 && schedule({.nice = nice, .slice_ns = slice_ns})) return;
  schedule({.nice = std::max(nice, getpriority(PRIO_PROCESS, 0)), .slice_ns = slice_ns});
}

bool pin(const CpuList& cpus) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const std::uint32_t cpu : cpus) CPU_SET(cpu, &set);
  return sched_setaffinity(0, sizeof set, &set) == 0;
}

/// Under a limit, locking future mappings would make allocations fail once it is reached. Only a
/// process that is exempt can lock a mapping that is larger than its limit.
bool may_lock_without_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_MEMLOCK, &limit);
  if (limit.rlim_cur == RLIM_INFINITY) return true;
  const std::size_t size = limit.rlim_cur + getpagesize();
  void* const probe = mmap(nullptr, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (probe == MAP_FAILED) return false;
  const bool exempt = mlock2(probe, size, MLOCK_ONFAULT) == 0;
  munmap(probe, size);
  return exempt;
}

}  // namespace

void merge(Shortfalls& shortfalls, const Shortfalls& more) {
  for (const std::string& shortfall : more) {
    if (std::ranges::count(shortfalls, shortfall) == 0) shortfalls.push_back(shortfall);
  }
}

CpuList parse_cpu_list(std::string_view text) {
  const auto present = static_cast<std::uint32_t>(std::min(get_nprocs_conf(), CPU_SETSIZE));
  const char* next = text.data();
  const char* const end = next + text.size();
  const auto malformed = [&] {
    return InputError(fmt::format("'{}' is not a list of CPUs such as 2-5,8", text));
  };
  const auto number = [&] {
    std::uint32_t value = 0;
    const std::from_chars_result result = std::from_chars(next, end, value);
    if (result.ec != std::errc{}) throw malformed();
    next = result.ptr;
    return value;
  };
  const auto skip = [&](char mark) { return next != end && *next == mark && ++next != nullptr; };
  CpuList cpus;
  do {
    const std::uint32_t first = number();
    const std::uint32_t last = skip('-') ? number() : first;
    if (last < first) throw malformed();
    for (std::uint32_t cpu = first; cpu <= last; ++cpu) {
      if (cpu >= present) throw InputError(fmt::format("CPU {} does not exist", cpu));
      cpus.push_back(cpu);
    }
  } while (skip(','));
  if (next != end) throw malformed();
  return cpus;
}

CpuList allowed_cpus() {
  cpu_set_t set;
  checked(sched_getaffinity(0, sizeof set, &set), "sched_getaffinity");
  CpuList cpus;
  for (std::uint32_t cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
  }
  return cpus;
}

CpuList most_interrupted_first(CpuList cpus) {
  std::ifstream table("/proc/interrupts");
  std::string line;
  std::getline(table, line);
  CpuList columns;
  std::istringstream heading(line);
  for (std::string name; heading >> name;)
    columns.push_back(std::stoul(name.substr(strlen("CPU"))));
  std::map<std::uint32_t, std::uint64_t> totals;
  // Devices have numbers. The rows after them, such as the timer's, have names.
  while (std::getline(table, line)) {
    std::istringstream row(line);
    std::uint64_t count = 0;
    if (char colon = 0; !(row >> count >> colon)) break;
    for (const std::uint32_t cpu : columns) totals[cpu] += row >> count ? count : 0;
  }
  std::ranges::stable_sort(cpus, std::greater{}, [&](std::uint32_t cpu) { return totals[cpu]; });
  return cpus;
}

bool realtime_may_spin() {
  std::int64_t allowed = 0;
  std::int64_t period = 1;
  std::ifstream("/proc/sys/kernel/sched_rt_runtime_us") >> allowed;
  std::ifstream("/proc/sys/kernel/sched_rt_period_us") >> period;
  return allowed < 0 || allowed >= period;
}

ThreadSetup spinning_thread(std::string name, std::uint32_t cpu) {
  constexpr int kNice = -20;
  return {std::move(name), {cpu}, realtime_may_spin() ? kScanPriority : 0, kNice};
}

bool runs_in_real_time() {
  return sched_getscheduler(0) == SCHED_FIFO;
}

void pass_turn(Duration idle) {
  constexpr int kPausesPerLook = 8;
  for (const Instant end = now() + idle; now() < end;) {
    for (int i = 0; i < kPausesPerLook; ++i) {
#if defined(__x86_64__)
      __builtin_ia32_pause();
#elif defined(__aarch64__)
      asm volatile("yield");
#endif
    }
  }
  sched_yield();
}

Shortfalls set_up_thread(const ThreadSetup& setup) {
  Shortfalls shortfalls;
  pthread_setname_np(pthread_self(), setup.name.substr(0, kMaxNameBytes).c_str());
  if (setup.nice == kIdleNice) {
    schedule({.policy = SCHED_IDLE});
  } else if (setup.realtime_priority == 0) {
    schedule_ordinarily(setup.nice);
  } else if (!schedule({.policy = SCHED_FIFO,
                        .priority = static_cast<std::uint32_t>(setup.realtime_priority)})) {
    shortfalls.emplace_back("real-time priority: grant CAP_SYS_NICE, or raise the rtprio limit");
    schedule_ordinarily(setup.nice);
  }
  // Last, since a thread that spins there would keep it waiting at its old priority.
  if (!setup.cpus.empty() && !pin(setup.cpus)) {
    shortfalls.emplace_back("the chosen CPUs: they are outside this process's cpuset");
  }
  prctl(PR_SET_TIMERSLACK, 1UL);
  return shortfalls;
}

void keep_freed_memory() {
  mallopt(M_TRIM_THRESHOLD, -1);
  mallopt(M_MMAP_THRESHOLD, kMmapThresholdBytes);
}

Shortfalls lock_memory() {
  malloc_trim(0);
  keep_freed_memory();
  // A huge page would be zeroed in the middle of a scan, and make each thread's stack 2 MB.
  prctl(PR_SET_THP_DISABLE, 1UL, 0UL, 0UL, 0UL);
  if (may_lock_without_limit() && mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT) == 0) return {};
  return {"locked memory: grant CAP_IPC_LOCK, or make the memlock limit unlimited"};
}

void prefault(std::size_t heap_bytes) {
  std::array<std::uint8_t, kStackBytes> stack;
  explicit_bzero(stack.data(), stack.size());
  // In pieces, since `malloc` maps a large block apart and gives it back.
  std::vector<std::vector<std::uint8_t>> pieces(heap_bytes / kStackBytes);
  for (std::vector<std::uint8_t>& piece : pieces) piece.assign(kStackBytes, 1);
}

}  // namespace vplc::os
