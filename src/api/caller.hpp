// Who a call is from, as the audit log and the history say it.
#pragma once

#include <string>

#include "api/http.hpp"

namespace vplc::api {

/// The name that the caller gives, and its address. If another host has `passed_on` the call, the
/// name has the client's address already, and that host's follows where it differs.
std::string caller_of(const HttpRequest& request, bool passed_on);

}  // namespace vplc::api
