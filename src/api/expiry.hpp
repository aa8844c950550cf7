// Answers to a change that comes again, or late. One that was held up on its way, as in a frozen
// host, may have been overtaken since.
#pragma once

#include "client/call.hpp"
#include "client/reply.hpp"
#include "os/clock.hpp"

namespace vplc::api {

inline constexpr const char* kRepeat =
    "This call was carried out earlier, and changes nothing now.";

inline bool is_expired(const client::Call& call) {
  return call.expires && os::calendar_now() > *call.expires;
}

inline client::Reply expired() {
  return {.message = "it did not arrive in time", .clock = os::calendar_now()};
}

}  // namespace vplc::api
