#include "net/moving_address.hpp"

#include <linux/fib_rules.h>
#include <linux/filter.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <netpacket/packet.h>

#include <algorithm>
#include <array>

#include "net/expiry.hpp"
#include "net/link_socket.hpp"
#include "net/netlink.hpp"
#include "os/clock.hpp"

namespace vplc::net {
namespace {

constexpr std::uint32_t kTable = 44818;
/// Just before the main table.
constexpr std::uint32_t kRulePriority = 32'700;
constexpr std::uint32_t kLoopbackIndex = 1;
constexpr int kMostAnswersAtOnce = 16;

struct Number {
  Number(std::uint16_t type, std::uint32_t number) : header{sizeof(Number), type}, value(number) {}

  rtattr header;
  std::uint32_t value;
};

void add(const os::Descriptor& kernel, std::uint16_t type, const auto& body, const char* what) {
  const int error = netlink::order(kernel, type, NLM_F_CREATE | NLM_F_EXCL, body);
  if (error != 0 && error != EEXIST) throw std::system_error(error, std::system_category(), what);
}

}  // namespace

// ARP has no IP protocol, so it matches neither rule.
void let_in(const os::Descriptor& kernel, std::uint32_t ip, const Route& route) {
  const struct {
    rtmsg route;
    std::array<Number, 3> numbers;
  } local{{.rtm_family = AF_INET,
           .rtm_dst_len = 32,
           .rtm_protocol = RTPROT_STATIC,
           .rtm_scope = RT_SCOPE_HOST,
           .rtm_type = RTN_LOCAL},
          {{{RTA_TABLE, kTable}, {RTA_DST, htonl(ip)}, {RTA_OIF, kLoopbackIndex}}}};
  add(kernel, RTM_NEWROUTE, local, "route");
  for (const std::uint8_t protocol : {IPPROTO_TCP, IPPROTO_UDP}) {
    struct {
      fib_rule_hdr header{.family = AF_INET, .action = FR_ACT_TO_TBL};
      Number table{FRA_TABLE, kTable};
      Number priority{FRA_PRIORITY, kRulePriority};
      rtattr of_protocol{RTA_LENGTH(1), FRA_IP_PROTO};
      std::array<std::uint8_t, RTA_ALIGNTO> protocol{};
      // systemd-networkd deletes all rules but its own and the kernel's.
      rtattr of_owner{RTA_LENGTH(1), FRA_PROTOCOL};
      std::array<std::uint8_t, RTA_ALIGNTO> owner{RTPROT_KERNEL};
      rtattr of_interface{RTA_LENGTH(IF_NAMESIZE), FRA_IIFNAME};
      std::array<char, IF_NAMESIZE> interface {};
    } rule;
    rule.protocol[0] = protocol;
    route.interface.copy(rule.interface.data(), IF_NAMESIZE - 1);
    add(kernel, RTM_NEWRULE, rule, "routing rule");
  }
}

struct __attribute__((packed)) MovingAddress::Arp {
  using Mac = std::array<std::uint8_t, ETH_ALEN>;

  std::array<std::uint8_t, 6> kind{0, ARPHRD_ETHER, ETH_P_IP >> 8, 0, ETH_ALEN, sizeof(in_addr)};
  std::uint16_t operation = htons(ARPOP_REQUEST);
  Mac sender{};
  std::uint32_t sender_ip = 0;
  Mac target{};
  std::uint32_t target_ip = 0;
};

MovingAddress::MovingAddress(std::uint32_t ip, const Route& route) : ip_(ip) {
  let_in(netlink::open(), ip, route);
  // With a protocol here, `bind` would wait for the kernel to unhook it.
  socket_ =
      os::Descriptor(os::checked(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                 "a socket for ARP, which needs CAP_NET_RAW"));
  // A host has one of these for each controller, and each would get a copy of all ARP.
  std::array<sock_filter, 4> only_own{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(Arp, target_ip)),
                                       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ip, 0, 1),
                                       BPF_STMT(BPF_RET | BPF_K, sizeof(Arp)),
                                       BPF_STMT(BPF_RET | BPF_K, 0)}};
  const sock_fprog filter{only_own.size(), only_own.data()};
  setsockopt(socket_.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter);
  stay_on(route);
}

void MovingAddress::stay_on(const Route& route) const {
  if (link_of(socket_.get()) != route.interface_index)
    bind_to_link(socket_.get(), ETH_P_ARP, route.interface_index, "ARP");
}

void MovingAddress::ask_for(std::uint32_t ip, Instant lease) const {
  send({.sender_ip = htonl(ip_), .target_ip = htonl(ip)}, lease);
}

void MovingAddress::seek(std::uint32_t own_ip, Instant until) const {
  send({.sender_ip = htonl(own_ip), .target_ip = htonl(ip_)}, until);
}

void MovingAddress::answer(Instant lease) const {
  for (int count = 0; count < kMostAnswersAtOnce; ++count) {
    Arp asked;
    const ssize_t size = recv(socket_.get(), &asked, sizeof asked, 0);
    if (size < 0) return;
    if (size == sizeof asked && asked.kind == Arp().kind && asked.operation == Arp().operation &&
        asked.target_ip == htonl(ip_) && asked.sender_ip != asked.target_ip) {
      send({.operation = htons(ARPOP_REPLY),
            .sender_ip = htonl(ip_),
            .target = asked.sender,
            .target_ip = asked.sender_ip},
           lease);
    }
  }
}

void MovingAddress::send(Arp message, Instant lease) const {
  sockaddr_ll link{};
  socklen_t size = sizeof link;
  auto* const name = reinterpret_cast<sockaddr*>(&link);
  if (os::now() >= lease || getsockname(socket_.get(), name, &size) != 0) return;
  std::copy_n(link.sll_addr, ETH_ALEN, message.sender.begin());
  std::fill_n(link.sll_addr, ETH_ALEN, UINT8_MAX);
  if (message.operation == htons(ARPOP_REPLY)) std::ranges::copy(message.target, link.sll_addr);
  set_expiry(socket_, lease);
  sendto(socket_.get(), &message, sizeof message, 0, name, sizeof link);
}

}  // namespace vplc::net
