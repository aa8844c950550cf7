// Which CPUs and what priority each thread of a host gets.
#pragma once

#include "host/host.hpp"

namespace vplc::host {

/// For lane `lane` of a host that has `cores` sets of lanes.
os::ThreadSetup lane_thread_setup(std::uint32_t lane, std::uint32_t cores, const Options& options);

/// The CPUs for everything that does not spin.
os::CpuList shared_cpus(std::uint32_t cores, const Options& options);

}  // namespace vplc::host
