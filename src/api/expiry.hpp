// A change that was held up on its way, as in a frozen host, may have been overtaken since.
#pragma once

#include "client/call.hpp"
#include "client/reply.hpp"
#include "os/clock.hpp"

namespace vplc::api {

inline bool is_expired(const client::Call& call) {
  return call.expires && os::calendar_now() > *call.expires;
}

inline client::Reply expired() {
  return {.message = "it did not arrive in time", .clock = os::calendar_now()};
}

}  // namespace vplc::api
