#include "net/expiry.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/pkt_cls.h>
#include <netinet/ip.h>
#include <sys/socket.h>

#include <array>

#include "net/bpf_assembler.hpp"
#include "net/netlink.hpp"
#include "os/clock.hpp"

namespace vplc::net {
namespace {

/// A stamped priority has this in its first byte, and the deadline's low bits in the others.
constexpr int kMark = 'v';
constexpr int kStampBits = 24;
constexpr int kStampMask = (1 << kStampBits) - 1;
/// A tick is 131 microseconds.
constexpr int kTickBits = 17;
/// This is what IPTOS_LOWDELAY gives.
constexpr int kPlainPriority = TC_PRIO_INTERACTIVE;
constexpr std::uint32_t kFilterHandle = 0x7670'6C63;

int priority_for(Instant deadline) {
  if (deadline == kNever) return kPlainPriority;
  const auto ticks =
      (std::min(deadline, os::now() + kLongestExpiry) - Instant()).count() >> kTickBits;
  return kMark << kStampBits | static_cast<int>(ticks & kStampMask);
}

std::vector<bpf_insn> program() {
  using enum bpf::Register;
  constexpr bpf::Register kPacket = kept_a;
  constexpr bpf::Register kStamp = kept_b;
  bpf::Assembler a;
  a.copy(kPacket, first);
  a.load(BPF_W, kStamp, kPacket, offsetof(__sk_buff, priority));
  a.copy(first, kStamp);
  a.apply(BPF_RSH, first, kStampBits);
  a.pass_if(BPF_JNE, first, kMark);
  a.set(first, kPlainPriority);
  a.store(BPF_W, kPacket, offsetof(__sk_buff, priority), first);

  // The packet is in time while the difference is negative.
  a.call(BPF_FUNC_ktime_get_ns);
  a.apply(BPF_RSH, result, kTickBits);
  a.subtract(result, kStamp);
  a.pass_if(BPF_JSET, result, 1 << (kStampBits - 1));

  // The IP header and the start of TCP's go onto the stack. A shorter packet leaves zeros there.
  constexpr int kHeaders = -40;
  constexpr int kTcpHeaderWords = sizeof(iphdr) + 12;
  a.copy(first, kPacket);
  a.set(second, 0);
  // Without CAP_PERFMON, the kernel takes only a program that has cleared that room itself.
  for (int at = kHeaders; at < 0; at += 8) a.store(BPF_DW, stack, at, second);
  a.point(third, stack, kHeaders);
  a.set(fourth, kTcpHeaderWords + 1);
  a.set(fifth, BPF_HDR_START_NET);
  a.call(BPF_FUNC_skb_load_bytes_relative);

  // It passes if it is TCP and ends with its headers. One sum holds both tests.
  a.load(BPF_H, first, stack, kHeaders + int{offsetof(iphdr, tot_len)});
  a.from_network_word(first);
  a.load(BPF_B, second, stack, kHeaders + kTcpHeaderWords);
  a.apply(BPF_RSH, second, 4);
  a.apply(BPF_MUL, second, 4);
  a.subtract(first, second);
  a.apply(BPF_LSH, first, 8);
  a.load(BPF_B, second, stack, kHeaders + int{offsetof(iphdr, protocol)});
  a.add(first, second);
  a.pass_if(BPF_JEQ, first, sizeof(iphdr) << 8 | IPPROTO_TCP);
  a.finish_with(TC_ACT_SHOT);
  return std::move(a).link(TC_ACT_UNSPEC);
}

bool drops(const os::Descriptor& filter, Instant deadline) {
  const std::array<char, 64> frame{};
  __sk_buff packet{};
  packet.priority = priority_for(deadline);
  bpf_test_run_opts trial{};
  trial.sz = sizeof trial;
  trial.data_in = frame.data();
  trial.data_size_in = frame.size();
  trial.ctx_in = &packet;
  trial.ctx_size_in = offsetof(__sk_buff, ingress_ifindex);
  os::checked(bpf_prog_test_run_opts(filter.get(), &trial), "BPF trial");
  return trial.retval == TC_ACT_SHOT;
}

os::Descriptor load() {
  const std::vector<bpf_insn> code = program();
  os::Descriptor filter(os::checked(
      bpf_prog_load(BPF_PROG_TYPE_SCHED_CLS, "vplc_expiry", "", code.data(), code.size(), nullptr),
      "BPF program"));
  if (!drops(filter, os::now()) || drops(filter, os::now() + kLongestExpiry))
    throw std::system_error(ENOTSUP, std::system_category(), "a time namespace");
  return filter;
}

/// The library would take an `ingress` qdisc for this one, and put the filter on the way in.
void add_clsact(int interface_index) {
  struct {
    tcmsg qdisc;
    rtattr kind;
    std::array<char, 8> name;
  } const order{{.tcm_ifindex = interface_index,
                 .tcm_handle = TC_H_MAKE(TC_H_CLSACT, 0),
                 .tcm_parent = TC_H_CLSACT},
                {RTA_LENGTH(sizeof "clsact"), TCA_KIND},
                {"clsact"}};
  if (const int error = netlink::order(netlink::open(), RTM_NEWQDISC, NLM_F_CREATE, order))
    throw std::system_error(error, std::system_category(), "clsact qdisc");
}

}  // namespace

void enforce_expiry(int interface_index) {
  static const os::Descriptor filter = load();
  add_clsact(interface_index);
  bpf_tc_hook hook{};
  hook.sz = sizeof hook;
  hook.ifindex = interface_index;
  hook.attach_point = BPF_TC_EGRESS;
  bpf_tc_opts options{};
  options.sz = sizeof options;
  options.prog_fd = filter.get();
  options.flags = BPF_TC_F_REPLACE;
  options.handle = kFilterHandle;
  options.priority = 1;
  os::checked(bpf_tc_attach(&hook, &options), "egress filter");
}

void set_expiry(const os::Descriptor& socket, Instant deadline) {
  const int priority = priority_for(deadline);
  os::checked(setsockopt(socket.get(), SOL_SOCKET, SO_PRIORITY, &priority, sizeof priority),
              "SO_PRIORITY");
}

}  // namespace vplc::net
