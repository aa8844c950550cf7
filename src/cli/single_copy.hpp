#pragma once

#include <fmt/core.h>

#include "client/reply.hpp"

namespace vplc::cli {

inline void warn_of_missing_receipt(const client::Reply& reply, std::string_view controller) {
  if (reply.copies == 2 && reply.lacks_receipt)
    fmt::print(stderr, "Saved on two disks. No third host of {} has confirmed it yet\n",
               controller);
}

/// For a change of values that is done.
inline void warn_of_single_copy(const client::Reply& reply, std::string_view controller) {
  if (reply.copies < 2)
    fmt::print(stderr, "Saved, but on one host only: {} has no standby\n", controller);
  warn_of_missing_receipt(reply, controller);
}

}  // namespace vplc::cli
