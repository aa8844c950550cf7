// Asks the kernel for what keeps a thread on time. None of it is needed in order to run, so each
// call says what it was refused and carries on.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"

namespace vplc::os {

/// A sentence for each thing that was asked for and not granted, with its remedy.
using Shortfalls = std::vector<std::string>;

/// Adds those of `more` that are not there yet.
void merge(Shortfalls& shortfalls, const Shortfalls& more);

using CpuList = std::vector<std::uint32_t>;

/// Reads a list such as "2-5,8". Throws InputError, also for a CPU that this process may not use.
CpuList parse_cpu_list(std::string_view text);
/// The CPUs that the calling thread may use.
CpuList allowed_cpus();
/// Orders the CPUs by how many interrupts from devices each has taken since boot.
CpuList most_interrupted_first(CpuList cpus);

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

/// Applies to the calling thread, and also makes its timers exact.
Shortfalls set_up_thread(const ThreadSetup& setup);

/// Makes `malloc` keep what is freed. Giving memory back interrupts every CPU that runs the
/// process.
void keep_freed_memory();

/// Keeps every page that the process touches in memory, freed ones too.
/// Call it when start-up's garbage has been freed, since it gives that back first.
Shortfalls lock_memory();

/// Touches the calling thread's stack and that much of its heap. Call it after `lock_memory`.
void prefault(std::size_t heap_bytes);

}  // namespace vplc::os
