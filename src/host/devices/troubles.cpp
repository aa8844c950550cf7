#include "host/devices/troubles.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <utility>

namespace vplc::host {
namespace {

constexpr std::size_t kMostNamed = 5;
constexpr std::size_t kMostReports = 10'000;

struct Board {
  std::mutex mutex;
  std::map<const DeviceTroubles*, std::map<std::size_t, std::string>> troubles;
  std::vector<DeviceTroubles::Report> reports;
};

Board& board() {
  static Board only;
  return only;
}

}  // namespace

DeviceTroubles::~DeviceTroubles() {
  const std::scoped_lock lock(board().mutex);
  board().troubles.erase(this);
}

void DeviceTroubles::set(std::size_t device, std::string text) {
  own_[device] = std::move(text);
  has_news_ = true;
}

void DeviceTroubles::publish() {
  if (!has_news_ && reports_.empty()) return;
  const std::unique_lock lock(board().mutex, std::try_to_lock);
  if (!lock) return;
  board().troubles[this] = own_;
  has_news_ = false;
  if (board().reports.size() < kMostReports)
    std::ranges::move(reports_, std::back_inserter(board().reports));
  reports_.clear();
}

std::vector<DeviceTroubles::Report> DeviceTroubles::take_reports() {
  const std::scoped_lock lock(board().mutex);
  return std::exchange(board().reports, {});
}

std::string DeviceTroubles::alarm() {
  std::vector<std::string> named;
  std::size_t count = 0;
  const std::scoped_lock lock(board().mutex);
  for (const auto& [controller, troubles] : board().troubles) {
    for (const auto& [device, text] : troubles) {
      if (++count <= kMostNamed) named.push_back(text);
    }
  }
  if (count > kMostNamed) named.push_back(fmt::format("its log has {} more", count - kMostNamed));
  return fmt::to_string(fmt::join(named, "; "));
}

}  // namespace vplc::host
