#include "os/time_zone.hpp"

#include <atomic>
#include <ctime>

namespace vplc::os {
namespace {

std::atomic<std::int64_t> offset_seconds = 0;

}  // namespace

void refresh_time_zone() {
  const std::time_t now = std::time(nullptr);
  std::tm local{};
  if (localtime_r(&now, &local) != nullptr) offset_seconds = local.tm_gmtoff;
}

Duration time_zone_offset() {
  return std::chrono::seconds(offset_seconds.load(std::memory_order_relaxed));
}

}  // namespace vplc::os
