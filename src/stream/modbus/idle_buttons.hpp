// Many panels write their buttons again and again. The stop value of one that nobody touches then
// says nothing of what an operator wants.
#pragma once

#include <map>

#include "replica/calls/stop_order.hpp"

namespace vplc::stream {

/// Of one connection.
class IdleButtons {
 public:
  /// Notes a write to that coil or register. True if it is a stop that only goes on with a series.
  bool note(std::uint32_t place, bool stops, Instant now) {
    if (!stops) series_.erase(place);
    return stops && series_[place].note(false, now);
  }

 private:
  std::map<std::uint32_t, replica::WriteSeries> series_;
};

}  // namespace vplc::stream
