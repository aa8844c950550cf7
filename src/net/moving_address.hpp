// An IPv4 address that belongs to whichever machine has a lease. No interface has it, so no kernel
// answers ARP for it, or asks in its name. A routing rule only lets TCP and UDP in. The process
// speaks ARP itself, through the filter of net/expiry.hpp, so one that is frozen, dead or cut off
// cannot draw the address back. See journal/ethernet-ip.md.
#pragma once

#include "base/time.hpp"
#include "net/route.hpp"
#include "os/descriptor.hpp"

namespace vplc::net {

/// Makes the rules and the route, where they are missing. Throws std::system_error.
void let_in(const os::Descriptor& kernel, std::uint32_t ip, const Route& route);

/// Its end takes the kernel some milliseconds. The rule and its route stay, as the filter does.
class MovingAddress {
 public:
  /// Needs CAP_NET_ADMIN and CAP_NET_RAW, and throws std::system_error.
  MovingAddress(std::uint32_t ip, const Route& route);

  /// Binds it again if its interface has left and come back. Throws std::system_error.
  void stay_on(const Route& route) const;
  /// It is readable when `answer` has work.
  [[nodiscard]] int descriptor() const { return socket_.get(); }
  /// Asks for `ip`, whose owner so learns that the address is here. To ask for the address itself
  /// tells all who heed that. Neither of these sends anything after `lease`.
  void ask_for(std::uint32_t ip, Instant lease) const;
  void answer(Instant lease) const;
  /// Asks in this machine's own name where the address is, so that its kernel learns that anew.
  void seek(std::uint32_t own_ip, Instant until) const;

 private:
  struct Arp;
  void send(Arp message, Instant lease) const;

  std::uint32_t ip_;
  os::Descriptor socket_;
};

}  // namespace vplc::net
