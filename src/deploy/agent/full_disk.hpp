// A host whose disk cannot take a revision must not hold a deploy up for longer than a dead one.
#pragma once

#include <algorithm>

#include "client/status.hpp"

namespace vplc::deploy {

/// One of a host's alarms.
inline constexpr const char* kDiskRefusesRevision = "its disk does not take the newest revision";

/// Whether a change may leave that host out, since it has no copy that would be lost.
inline bool stands_aside(const client::HostReport& report) {
  const auto has_copy = [](const client::SeatReport& seat) {
    return seat.status.role > replica::Role::learner;
  };
  return std::ranges::count(report.alarms, kDiskRefusesRevision) > 0 &&
         std::ranges::none_of(report.seats, has_copy);
}

}  // namespace vplc::deploy
