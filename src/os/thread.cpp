#include "os/thread.hpp"

#include <pthread.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "os/clock.hpp"

namespace vplc::os {
namespace {

constexpr std::size_t kMaxNameBytes = 15;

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

}  // namespace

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

void reserve_stacks(std::size_t bytes) {
  if (rlimit limit{}; getrlimit(RLIMIT_STACK, &limit) == 0 && limit.rlim_cur < bytes) {
    limit.rlim_cur = std::min<rlim_t>(bytes, limit.rlim_max);
    setrlimit(RLIMIT_STACK, &limit);
  }
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, bytes);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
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

}  // namespace vplc::os
