#pragma once

#include <net/if_arp.h>

#include <cstdint>
#include <optional>
#include <string>

#include "os/descriptor.hpp"

namespace vplc::profinet {

/// What the kernel knows of who has an address. Nothing here waits for the network.
class ArpEntry {
 public:
  /// Throws std::system_error.
  ArpEntry(std::uint32_t ip, const std::string& interface);

  /// False if it stays: an administrator has made it, or CAP_NET_ADMIN is missing.
  [[nodiscard]] bool forget() const;
  /// Has the kernel ask the network, if it has no entry.
  void ask() const;
  /// Its MAC address.
  [[nodiscard]] std::optional<std::uint64_t> holder() const;

 private:
  std::uint32_t ip_;
  os::Descriptor socket_;
  arpreq key_{};
};

}  // namespace vplc::profinet
