// Asks the kernel for what keeps a thread on time. None of it is needed in order to run, so each
// call says what it was refused and carries on.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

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

/// For a thread that spins. It keeps other work off the CPU, where it is allowed.
inline constexpr int kSpinningNice = -20;

struct ThreadSetup {
  /// Cut to 15 bytes.
  std::string name;
  /// Empty: as inherited.
  CpuList cpus;
  /// For SCHED_FIFO, from 1 to 99. 0: ordinary scheduling, which a thread that spins must use,
  /// because the kernel pauses a real-time thread that never sleeps for 50 ms in each second.
  int realtime_priority = 0;
  /// From -20 to 19. Applies under ordinary scheduling, whether chosen or fallen back on.
  int nice = 0;
};

/// Applies to the calling thread, and also makes its timers exact.
Shortfalls set_up_thread(const ThreadSetup& setup);

/// Keeps every page that the process touches in memory, and makes `malloc` keep what is freed.
/// Call it when start-up's garbage has been freed, since it gives that back first.
Shortfalls lock_memory();

/// Touches the calling thread's stack and that much of its heap. Call it after `lock_memory`.
void prefault(std::size_t heap_bytes);

}  // namespace vplc::os
