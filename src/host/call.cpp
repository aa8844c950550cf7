#include "host/call.hpp"

#include "os/clock.hpp"

namespace vplc::host {

void Call::finish(replica::Outcome outcome) noexcept {
  outcome_ = outcome;
  finished_at_ = os::calendar_now();
  finished_.post();
  if (bell) bell->ring();
  released_ = true;
}

std::optional<replica::Outcome> Call::poll(Instant now) {
  if (finished_.try_wait()) return outcome_;
  return now >= given_up_at() ? std::optional(replica::Outcome::timed_out) : std::nullopt;
}

replica::Outcome Call::wait() {
  return finished_.wait_until(given_up_at()) ? outcome_ : replica::Outcome::timed_out;
}

}  // namespace vplc::host
