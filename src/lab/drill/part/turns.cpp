#include "lab/drill/part/turns.hpp"

#include <fmt/core.h>

#include "os/clock.hpp"

namespace vplc::drill {

Turns::Turns(const plant::Plant& plant, std::vector<std::uint32_t> hosts, Supervisor& supervisor,
             const client::Client& client, Instant start, Duration duration)
    : plant_(plant),
      waiting_(std::move(hosts)),
      supervisor_(supervisor),
      client_(client),
      start_(start),
      share_(duration * 4 / 5 / std::ssize(plant.hosts)) {}

void Turns::advance() {
  if (waiting_.empty()) return;
  const std::uint32_t host = waiting_.front();
  if (!turn_) {
    if (os::now() < start_ + share_ * host) return;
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
