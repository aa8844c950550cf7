#include "net/route.hpp"

#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <array>

#include "net/netlink.hpp"

namespace vplc::net {
namespace {

struct Hop {
  int interface = 0;
  /// These two are in network order.
  std::uint32_t source = 0;
  std::uint32_t gateway = 0;
};

struct Word {
  Word(std::uint16_t type, std::uint32_t content)
      : head{RTA_LENGTH(sizeof value), type}, value(content) {}

  rtattr head;
  std::uint32_t value;
};

std::optional<Hop> hop_towards(const os::Descriptor& kernel, std::uint32_t ip) {
  struct {
    rtmsg route;
    rtattr destination;
    std::uint32_t ip;
  } const question{
      {.rtm_family = AF_INET, .rtm_dst_len = 32}, {RTA_LENGTH(sizeof ip), RTA_DST}, htonl(ip)};
  // The kernel answers before this call returns.
  netlink::request(kernel.get(), RTM_GETROUTE, 0, question);
  alignas(nlmsghdr) std::array<char, 4096> room{};
  os::checked(static_cast<int>(recv(kernel.get(), room.data(), room.size(), 0)), "netlink");
  const auto& answer = *reinterpret_cast<const nlmsghdr*>(room.data());
  if (answer.nlmsg_type != RTM_NEWROUTE || netlink::body_of<rtmsg>(answer).rtm_type != RTN_UNICAST)
    return std::nullopt;
  return Hop{netlink::attribute<rtmsg, int>(answer, RTA_OIF),
             netlink::attribute<rtmsg, std::uint32_t>(answer, RTA_PREFSRC),
             netlink::attribute<rtmsg, std::uint32_t>(answer, RTA_GATEWAY)};
}

}  // namespace

std::optional<Route> route_to(const os::Descriptor& kernel, std::uint32_t ip) {
  const std::optional<Hop> hop = hop_towards(kernel, ip);
  if (!hop) return std::nullopt;
  return Route{hop->interface, interface_name(kernel, hop->interface),
               hop->gateway != 0 ? ntohl(hop->gateway) : ip};
}

std::optional<Route> route_to(std::uint32_t ip) {
  return route_to(netlink::open(), ip);
}

std::optional<int> interface_towards(const os::Descriptor& kernel, std::uint32_t ip) {
  const std::optional<Hop> hop = hop_towards(kernel, ip);
  return hop ? std::optional(hop->interface) : std::nullopt;
}

void hasten_resends(const os::Descriptor& kernel, std::uint32_t ip, std::uint32_t milliseconds) {
  const std::optional<Hop> hop = hop_towards(kernel, ip);
  if (!hop || hop->gateway != 0) return;
  const struct {
    rtmsg route;
    Word destination, interface, source, rank;
    rtattr metrics;
    Word least_wait, locks;
  } order{{.rtm_family = AF_INET,
           .rtm_dst_len = 32,
           .rtm_table = RT_TABLE_MAIN,
           .rtm_protocol = RTPROT_STATIC,
           .rtm_scope = RT_SCOPE_LINK,
           .rtm_type = RTN_UNICAST},
          {RTA_DST, htonl(ip)},
          {RTA_OIF, static_cast<std::uint32_t>(hop->interface)},
          {RTA_PREFSRC, hop->source},
          {RTA_PRIORITY, UINT16_MAX},
          {RTA_LENGTH(2 * sizeof(Word)), RTA_METRICS},
          {RTAX_RTO_MIN, milliseconds},
          {RTAX_LOCK, 1U << RTAX_RTO_MIN}};
  netlink::order(kernel, RTM_NEWROUTE, NLM_F_CREATE | NLM_F_EXCL, order);
}

std::string interface_name(const os::Descriptor& kernel, int index) {
  ifreq card{};
  card.ifr_ifindex = index;
  ioctl(kernel.get(), SIOCGIFNAME, &card);
  return card.ifr_name;
}

}  // namespace vplc::net
