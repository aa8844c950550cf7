#pragma once

#include <compare>
#include <cstdint>

namespace vplc {

/// An IPv4 address and port, both in host byte order.
struct Address {
  std::uint32_t ip = 0;
  std::uint16_t port = 0;

  auto operator<=>(const Address&) const = default;
};

}  // namespace vplc
