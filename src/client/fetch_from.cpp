#include <fmt/core.h>

#include "client/transport.hpp"

namespace vplc::client {

Fetch fetch_from(const plant::Plant& plant, const Credentials& credentials, std::uint32_t host,
                 std::string_view path) {
  return {.url = fmt::format("{}://{}{}", credentials.pin.empty() ? "http" : "https",
                             format_address(plant.hosts[host].address), path),
          .headers = {{"Authorization", "Bearer " + credentials.token}, {kDirectHeader, "1"}},
          .pin = credentials.pin,
          // An address of 0 would reach this machine.
          .nowhere = plant.hosts[host].is_unresolved()};
}

}  // namespace vplc::client
