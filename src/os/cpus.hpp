#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace vplc::os {

using CpuList = std::vector<std::uint32_t>;

/// Reads a list such as "2-5,8". Throws InputError, also for a CPU that this process may not use.
CpuList parse_cpu_list(std::string_view text);
/// The CPUs that the calling thread may use.
CpuList allowed_cpus();
/// Orders the CPUs by how many interrupts from devices each has taken since boot.
CpuList most_interrupted_first(CpuList cpus);

}  // namespace vplc::os
