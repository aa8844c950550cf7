#include "os/cpus.hpp"

#include <fmt/core.h>
#include <sched.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <fstream>
#include <map>
#include <sstream>

#include "base/error.hpp"
#include "os/descriptor.hpp"

namespace vplc::os {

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

}  // namespace vplc::os
