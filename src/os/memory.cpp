#include "os/memory.hpp"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace vplc::os {

std::uint64_t available_memory() {
  auto bytes = static_cast<std::uint64_t>(sysconf(_SC_AVPHYS_PAGES) * sysconf(_SC_PAGESIZE));
  // Unlike the count of free pages, this includes the cache that the kernel would give up.
  std::ifstream machine("/proc/meminfo");
  for (std::string word; machine >> word;) {
    std::uint64_t kilobytes = 0;
    if (word == "MemAvailable:" && machine >> kilobytes) bytes = kilobytes << 10;
  }
  // It holds "max" where there is no limit.
  std::ifstream container("/sys/fs/cgroup/memory.max");
  std::uint64_t limit = 0;
  return container >> limit ? std::min(bytes, limit) : bytes;
}

}  // namespace vplc::os
