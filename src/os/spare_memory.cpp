#include "os/spare_memory.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>

#include "os/memory.hpp"

namespace vplc::os {
namespace {

/// The number after that word in the file, or its first word if `key` is empty.
std::uint64_t number_in(const std::filesystem::path& file, std::string_view key,
                        std::uint64_t otherwise) {
  std::ifstream words(file);
  for (std::string word; word != key && words >> word;) {
  }
  std::uint64_t number = 0;
  return words >> number ? number : otherwise;
}

std::uint64_t left_of(std::uint64_t limit, std::uint64_t used) {
  return limit - std::min(limit, used);
}

std::uint64_t left_by_limit(int resource, std::string_view usage) {
  rlimit limit{};
  getrlimit(resource, &limit);
  return left_of(limit.rlim_cur, number_in("/proc/self/status", usage, 0) << 10);
}

/// Each group above the process's own limits it too. Cached files can be given up.
std::uint64_t left_by_groups() {
  std::ifstream groups("/proc/self/cgroup");
  std::string line;
  while (std::getline(groups, line) && !line.starts_with("0::/")) {
  }
  std::uint64_t left = UINT64_MAX;
  if (!groups) return left;
  std::filesystem::path folder = "/sys/fs/cgroup";
  for (const auto& name : std::filesystem::path("./" + line.substr(4))) {
    folder /= name;
    const std::uint64_t cached = number_in(folder / "memory.stat", "active_file", 0) +
                                 number_in(folder / "memory.stat", "inactive_file", 0);
    const std::uint64_t used = left_of(number_in(folder / "memory.current", "", 0), cached);
    left = std::min(left, left_of(number_in(folder / "memory.max", "", UINT64_MAX), used));
  }
  return left;
}

}  // namespace

std::uint64_t spare_memory() {
  return std::min({available_memory(), left_by_groups(), left_by_limit(RLIMIT_AS, "VmSize:"),
                   left_by_limit(RLIMIT_DATA, "VmData:")});
}

}  // namespace vplc::os
