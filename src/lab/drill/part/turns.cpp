#include "lab/drill/part/turns.hpp"

#include <fmt/core.h>

#include "os/clock.hpp"

namespace vplc::drill {
namespace {

/// So long before the first turn, every machine notes which processes run.
constexpr Duration kLead = std::chrono::seconds(2);
constexpr Duration kLookEvery = std::chrono::milliseconds(250);

}  // namespace

Turns::Turns(const plant::Plant& plant, std::vector<std::uint32_t> hosts, Supervisor& supervisor,
             const client::Client& client, Instant start)
    : plant_(plant),
      waiting_(std::move(hosts)),
      supervisor_(supervisor),
      client_(client),
      start_(start),
      look_at_(start - kLead) {}

bool Turns::is_turn_of(std::uint32_t host) {
  if (os::now() < look_at_) return false;
  look_at_ = os::now() + kLookEvery;
  for (const std::uint32_t own : waiting_) {
    if (own == 0 || first_pids_.contains(own)) continue;
    if (const auto before = client_.report(own - 1)) first_pids_[own] = before->pid;
  }
  if (host == 0) return os::now() >= start_;
  if (!first_pids_.contains(host)) return false;
  const std::optional<client::HostReport> before = client_.report(host - 1);
  return before && before->pid != first_pids_.at(host) && !before->draining;
}

void Turns::advance() {
  if (waiting_.empty()) return;
  const std::uint32_t host = waiting_.front();
  if (!turn_) {
    if (!is_turn_of(host)) return;
    watcher_.emplace(plant_, client_, os::CpuList{});
    turn_.emplace(plant_, supervisor_, client_, *watcher_, start_, host);
  }
  turn_->advance();
  if (!turn_->finished() || !turn_->complaint().empty()) return;
  turn_.reset();
  watcher_.reset();
  waiting_.erase(waiting_.begin());
}

std::string Turns::complaint() const {
  if (turn_ && !turn_->complaint().empty()) return turn_->complaint();
  if (waiting_.empty()) return "";
  return fmt::format("the restart of {} had not ended, so give a longer --duration",
                     plant_.hosts[waiting_.front()].name);
}

}  // namespace vplc::drill
