#include "base/address.hpp"

#include <fmt/core.h>

namespace vplc {

std::string format_ip(std::uint32_t ip) {
  return fmt::format("{}.{}.{}.{}", ip >> 24, ip >> 16 & 0xff, ip >> 8 & 0xff, ip & 0xff);
}

std::string format_address(Address address) {
  return fmt::format("{}:{}", format_ip(address.ip), address.port);
}

}  // namespace vplc
