#include "deploy/archive/etcd_alarm.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "deploy/archive/watch.hpp"

namespace vplc::deploy {
namespace {

constexpr Duration kLookEvery = std::chrono::seconds(5);
/// A member that only restarts misses one.
constexpr int kMissesForAlarm = 2;

std::optional<bool> ask_if_full(const EtcdGateway& gateway) try {
  return gateway.is_full();
} catch (const std::exception&) {
  return std::nullopt;
}

}  // namespace

EtcdAlarm::EtcdAlarm(const plant::Plant& plant) {
  for (const std::string& url : plant.etcd) members_.emplace_back(plant, url);
  if (!members_.empty()) looker_ = repeat(kLookEvery, [this] { look(); });
}

std::string EtcdAlarm::text() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> causes;
  if (is_full_) causes.emplace_back(kEtcdIsFull);
  for (const Member& member : members_) {
    if (member.misses >= kMissesForAlarm)
      causes.push_back(fmt::format("the etcd member {} does not answer", member.url));
  }
  return fmt::to_string(fmt::join(causes, "; "));
}

void EtcdAlarm::look() {
  // Those that are known to answer take turns.
  std::vector<std::pair<Member*, std::optional<bool>>> answers;
  for (Member& member : members_) {
    if (looks_ == 0 || member.misses > 0 || &member == &members_[looks_ % members_.size()])
      answers.emplace_back(&member, ask_if_full(member.gateway));
  }
  ++looks_;
  const std::scoped_lock lock(mutex_);
  for (const auto& [member, is_full] : answers) {
    is_full_ = is_full.value_or(is_full_);
    member->misses = is_full.has_value() ? 0 : member->misses + 1;
  }
  // An etcd that is down as a whole has its own alarm, and no member is blamed as it comes back.
  if (std::ranges::count(members_, 0, &Member::misses) == 0) {
    for (Member& each : members_) each.misses = kMissesForAlarm - 1;
  }
}

}  // namespace vplc::deploy
