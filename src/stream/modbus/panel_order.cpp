#include "stream/modbus/panel_order.hpp"

#include <fmt/core.h>

#include "st/syntax/source.hpp"
#include "stream/write.hpp"

namespace vplc::stream {

std::optional<client::Reply> PanelOrder::judge(const client::Call& write, Instant now) {
  const std::vector<client::Assignment> assignments = assignments_of(write);
  const std::string panel = write.user.substr(0, write.user.find(':'));
  const auto key_of = [&](const client::Assignment& each) {
    return fmt::format("{} {} {}", panel, write.subject, st::upper(each.tag));
  };
  const std::scoped_lock lock(mutex_);
  if (now > tidied_at_ + kLongestWay) {
    tidied_at_ = now;
    std::erase_if(latest_,
                  [&](const auto& each) { return now > each.second.came_at + 2 * kLongestWay; });
  }
  for (const client::Assignment& each : assignments) {
    const auto found = latest_.find(key_of(each));
    if (found == latest_.end()) continue;
    const Latest& other = found->second;
    if (other.connection != write.user && other.value != each.value &&
        other.came_at > write.asked.value_or(now)) {
      return client::Reply{
          .result = client::Result::refused,
          .message =
              each.tag + " may have been written later, by the same panel's other connection"};
    }
  }
  for (const client::Assignment& each : assignments) {
    latest_[key_of(each)] = {write.user, each.value, now};
  }
  return std::nullopt;
}

}  // namespace vplc::stream
