#include "api/caller.hpp"

#include <fmt/core.h>

#include "client/call.hpp"

namespace vplc::api {

std::string caller_of(const HttpRequest& request, bool passed_on) {
  constexpr std::size_t kMostNameBytes = 64;
  // The address that a host has added must not be cut off.
  std::string name =
      request.header(client::kUserHeader).substr(0, (passed_on ? 2 : 1) * kMostNameBytes);
  const std::string from = fmt::format(" from {}", request.connection.peer());
  if (!passed_on || name.find(" from ") == std::string::npos)
    return (name.empty() ? "unnamed" : name) + from;
  if (!name.ends_with(from)) name += fmt::format(" via {}", request.connection.peer());
  return name;
}

}  // namespace vplc::api
