#include "deploy/heal/seat_news.hpp"

#include <algorithm>

namespace vplc::deploy {

std::string seat_news(const std::string& controller, const Placement& before,
                      const Placement& now) {
  const auto was_seated = [&](const std::string& host) {
    return std::ranges::count(before.seats, host) > 0;
  };
  // A primary frees closed seats by an amendment, also those that a deploy has closed.
  const bool only_frees = now.closed != before.closed && (now.closed & ~before.closed) == 0 &&
                          std::ranges::all_of(now.preferred(), was_seated);
  return only_frees ? controller + " has just left a host, as an earlier move had asked"
                    : "healing has just given " + controller + " other seats";
}

}  // namespace vplc::deploy
