// Asks the kernel for what keeps a thread on time. None of it is needed in order to run, so each
// call says what it was refused and carries on.
#pragma once

#include <cstdint>
#include <string>

#include "base/time.hpp"
#include "os/cpus.hpp"
#include "os/shortfalls.hpp"

namespace vplc::os {

/// Below every nice value. Linux counts a CPU that runs only such threads as idle, and so puts
/// other work there first.
inline constexpr int kIdleNice = 20;
/// Below 50, where a PREEMPT_RT kernel runs the interrupt threads that bring the datagrams.
inline constexpr int kScanPriority = 40;

struct ThreadSetup {
  /// Cut to 15 bytes.
  std::string name;
  /// Empty: as inherited.
  CpuList cpus;
  /// For SCHED_FIFO, from 1 to 99. 0: ordinary scheduling.
  int realtime_priority = 0;
  /// From -20 to kIdleNice. Applies under ordinary scheduling, whether chosen or fallen back on.
  int nice = 0;
};

/// By default, older kernels pause a real-time thread that never sleeps for 50 ms in each second.
bool realtime_may_spin();

/// For a thread that never sleeps, on a CPU that is set aside for such threads. They take turns by
/// yielding, and keep other work off the CPU as far as the kernel allows.
ThreadSetup spinning_thread(std::string name, std::uint32_t cpu);

/// Whether the calling thread has a real-time priority.
bool runs_in_real_time();

/// Spins for `idle` in a way that leaves the core to its other hardware thread, and then yields.
void pass_turn(Duration idle = {});

/// Gives the main thread, and each that starts later, this much stack, whatever `ulimit -s`
/// says. Call it first.
void reserve_stacks(std::size_t bytes);

/// Applies to the calling thread, and also makes its timers exact.
Shortfalls set_up_thread(const ThreadSetup& setup);

}  // namespace vplc::os
