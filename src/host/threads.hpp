// Which CPUs and what priority each thread of a host gets.
#pragma once

#include "host/host.hpp"

namespace vplc::host {

bool spins(std::uint32_t lane, const Options& options);

/// For lane `lane` of a host that has `cores` sets of lanes.
os::ThreadSetup lane_thread_setup(std::uint32_t lane, std::uint32_t cores, const Options& options);

/// The lanes on this host's machine wake too often to have real-time priority unpinned. The kernel
/// would spend every CPU on moving them about: journal/threads.md has the figures.
bool crowded(const plant::Plant& plant, std::uint32_t host_index);

/// On a machine that is crowded although no period is short, the CPU of `cpus` for that lane. The
/// hosts' lanes take those in turn. Pinned, they can have real-time priority.
std::optional<std::uint32_t> cpu_in_crowd(const plant::Plant& plant, std::uint32_t host_index,
                                          std::uint32_t lane, const os::CpuList& cpus);
/// Whether the kernel gives this process real-time priority.
bool may_run_in_real_time();

/// The CPUs for everything that does not spin.
os::CpuList shared_cpus(std::uint32_t cores, const Options& options);
/// For the thread that talks to the stock devices of that lane.
os::ThreadSetup device_thread_setup(std::uint32_t lane, std::uint32_t cores,
                                    const Options& options);

}  // namespace vplc::host
