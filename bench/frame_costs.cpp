// The least CPU time that cyclic frames take, by each way that Linux has. It needs root.
//
// A thread wakes every 500 us and sends a batch of 15 frames to as many addresses, or receives one.
// Its card is a veth, whose other end either drops them or is a bridge that leads to a UDP socket.
// The kernel does that far work in the sender's time. journal/cyclic-path.md has the results.
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/if_packet.h>
#include <linux/if_xdp.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstring>
#include <functional>
#include <thread>

#include "device/frames.hpp"
#include "device/sockets.hpp"
#include "os/clock.hpp"

namespace vplc {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kBatch = 15;
constexpr int kRounds = 2000;
constexpr Duration kBetweenRounds = 500us;
constexpr std::uint32_t kNear = 0xC612'0001;
constexpr std::uint32_t kFirstFar = 0xC612'000A;
constexpr std::uint16_t kPort = 2222;
constexpr std::size_t kSlots = 256;
constexpr std::size_t kSlotBytes = 2048;
constexpr std::array<std::uint8_t, 56> kPayload{};

struct __attribute__((packed)) Packet {
  ether_header link{{2, 0, 0, 0, 0, 2}, {2, 0, 0, 0, 0, 1}, htons(ETH_P_IP)};
  iphdr ip{};
  udphdr udp{};
  std::array<std::uint8_t, kPayload.size()> payload{};
};

Packet packet_to(std::size_t device) {
  iphdr ip{.ihl = 5,
           .version = 4,
           .tot_len = htons(sizeof(Packet) - ETH_HLEN),
           .ttl = IPDEFTTL,
           .protocol = IPPROTO_UDP,
           .saddr = htonl(kNear),
           .daddr = htonl(kFirstFar + device)};
  std::uint32_t sum = 0;
  for (const auto word : std::bit_cast<std::array<std::uint16_t, sizeof ip / 2>>(ip)) sum += word;
  ip.check = ~(sum % UINT16_MAX);
  Packet packet{.ip = ip};
  packet.udp.source = packet.udp.dest = htons(kPort);
  packet.udp.len = htons(sizeof(udphdr) + kPayload.size());
  return packet;
}

os::Descriptor open_socket(int family, int type) {
  return os::Descriptor(os::checked(socket(family, type | SOCK_NONBLOCK, 0), "socket"));
}

os::Descriptor udp_at(std::uint32_t ip) {
  os::Descriptor socket = open_socket(AF_INET, SOCK_DGRAM);
  device::bind_to(socket, {ip, kPort});
  return socket;
}

void bind_to(const os::Descriptor& socket, const auto& name) {
  os::checked(bind(socket.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), "bind");
}

std::shared_ptr<char> map(const os::Descriptor& socket, std::size_t bytes, off_t offset = 0) {
  void* const start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                           socket ? MAP_SHARED : MAP_SHARED | MAP_ANONYMOUS, socket.get(), offset);
  os::checked(start == MAP_FAILED ? -1 : 0, "mmap");
  return {static_cast<char*>(start), [bytes](char* place) { munmap(place, bytes); }};
}

void shell(const std::string& command) {
  if (std::system(command.c_str()) != 0) throw std::runtime_error(command);
}

os::Descriptor enter_new_network() {
  os::checked(unshare(CLONE_NEWNET), "a network namespace");
  return os::Descriptor(open("/proc/thread-self/ns/net", O_RDONLY));
}

Duration cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

/// Only `work` is timed.
void measure(std::string_view name, const std::function<void()>& work,
             const std::function<void()>& before) {
  Duration spent{};
  for (int round = 0; round < kRounds; ++round) {
    before();
    std::this_thread::sleep_for(kBetweenRounds);
    const Duration start = cpu_time();
    work();
    spent += cpu_time() - start;
  }
  fmt::print("  {:32}{:6.2f} us a frame\n", name, to_ms(spent) * 1000 / kRounds / kBatch);
}

struct PacketRing {
  PacketRing(int kind, std::uint16_t protocol) {
    device::set_option(socket, SOL_PACKET, PACKET_VERSION, int{TPACKET_V2});
    device::set_option(socket, SOL_PACKET, kind,
                       tpacket_req{kSlots * kSlotBytes, 1, kSlotBytes, kSlots});
    slots = map(socket, kSlots * kSlotBytes);
    bind_to(socket,
            sockaddr_ll{AF_PACKET, htons(protocol), static_cast<int>(if_nametoindex("near"))});
  }
  [[nodiscard]] tpacket2_hdr& head() const {
    return *reinterpret_cast<tpacket2_hdr*>(slots.get() + next % kSlots * kSlotBytes);
  }

  os::Descriptor socket = open_socket(AF_PACKET, SOCK_RAW);
  std::shared_ptr<char> slots;
  std::size_t next = 0;
};

void measure_packet_ring(const std::function<void()>& empty) {
  PacketRing ring(PACKET_TX_RING, 0);
  const auto work = [&] {
    for (std::size_t each = 0; each < kBatch; ++each, ++ring.next) {
      const Packet packet = packet_to(each);
      std::memcpy(reinterpret_cast<char*>(&ring.head()) + TPACKET_ALIGN(sizeof(tpacket2_hdr)),
                  &packet, sizeof packet);
      ring.head().tp_len = sizeof packet;
      ring.head().tp_status = TP_STATUS_SEND_REQUEST;
    }
    os::checked(static_cast<int>(send(ring.socket.get(), nullptr, 0, MSG_DONTWAIT)), "ring");
  };
  measure("packet ring", work, empty);
}

void measure_xdp(const std::function<void()>& empty) {
  const os::Descriptor socket = open_socket(AF_XDP, SOCK_RAW);
  const auto memory = map({}, kSlots * kSlotBytes);
  device::set_option(
      socket, SOL_XDP, XDP_UMEM_REG,
      xdp_umem_reg{std::bit_cast<std::uintptr_t>(memory.get()), kSlots * kSlotBytes, kSlotBytes});
  for (const int ring : {XDP_UMEM_FILL_RING, XDP_UMEM_COMPLETION_RING, XDP_TX_RING})
    device::set_option(socket, SOL_XDP, ring, int{kSlots});
  xdp_mmap_offsets at{};
  socklen_t size = sizeof at;
  getsockopt(socket.get(), SOL_XDP, XDP_MMAP_OFFSETS, &at, &size);
  const auto out = map(socket, at.tx.desc + kSlots * sizeof(xdp_desc), XDP_PGOFF_TX_RING);
  const auto done = map(socket, at.cr.desc + kSlots * 8, XDP_UMEM_PGOFF_COMPLETION_RING);
  // The last socket's queue is free only a little after its end.
  std::this_thread::sleep_for(500ms);
  bind_to(socket, sockaddr_xdp{AF_XDP, XDP_COPY, if_nametoindex("near")});
  const auto index = [](char* place) {
    return std::atomic_ref(*reinterpret_cast<std::uint32_t*>(place));
  };
  const auto work = [&] {
    index(done.get() + at.cr.consumer) = index(done.get() + at.cr.producer).load();
    for (std::size_t each = 0; each < kBatch; ++each) {
      const std::size_t slot = index(out.get() + at.tx.producer)++ % kSlots;
      const Packet packet = packet_to(each);
      std::memcpy(memory.get() + slot * kSlotBytes, &packet, sizeof packet);
      reinterpret_cast<xdp_desc*>(out.get() + at.tx.desc)[slot] = {slot * kSlotBytes,
                                                                   sizeof packet};
    }
    os::checked(static_cast<int>(send(socket.get(), nullptr, 0, MSG_DONTWAIT)), "AF_XDP");
  };
  measure("AF_XDP, copying", work, empty);
}

std::array<device::Frame, kBatch> batch_to(std::uint32_t first, std::uint32_t step) {
  std::array<device::Frame, kBatch> batch;
  for (device::Frame& frame : batch)
    frame = {device::peer_at({std::exchange(first, first + step), kPort}), kPayload};
  return batch;
}

void measure_sending(device::Frames& near, device::Frames& far) {
  const auto batch = batch_to(kFirstFar, 1);
  std::size_t arrived = 0;
  const auto empty = [&] { arrived += far.receive().size(); };
  const auto singly = [&] {
    for (const device::Frame& frame : batch) near.send({&frame, 1}, kNever);
  };
  measure("UDP, a call for each", singly, empty);
  measure(
      "UDP, sendmmsg", [&] { near.send(batch, kNever); }, empty);
  measure_packet_ring(empty);
  measure_xdp(empty);
  empty();
  fmt::print("  {} of {} reached the socket\n", arrived, 4 * kBatch * kRounds);
}

void measure_receiving(device::Frames& near, device::Frames& far) {
  const auto fill = [&] { far.send(batch_to(kNear, 0), kNever); };
  std::array<std::uint8_t, sizeof(Packet)> room{};
  const auto singly = [&] {
    while (recv(near.descriptor(), room.data(), room.size(), 0) > 0) continue;
  };
  measure("UDP, a call for each", singly, fill);
  measure(
      "UDP, recvmmsg", [&] { near.receive(); }, fill);
  PacketRing ring(PACKET_RX_RING, ETH_P_IP);
  const auto work = [&] {
    for (; (ring.head().tp_status & TP_STATUS_USER) != 0; ++ring.next) {
      std::memcpy(room.data(), reinterpret_cast<char*>(&ring.head()) + ring.head().tp_mac,
                  room.size());
      ring.head().tp_status = TP_STATUS_KERNEL;
    }
  };
  measure("packet ring", work, fill);
}

void run() {
  const os::Descriptor cabinet = enter_new_network();
  const std::unique_ptr<device::Frames> far = device::frames_over(udp_at(INADDR_ANY));
  const os::Descriptor host = enter_new_network();
  const std::string there = fmt::format("/proc/{}/fd/{}", getpid(), cabinet.get());
  const std::string ip = "nsenter --net=" + there + " ip ";
  shell("ip link add near address 02:00:00:00:00:01 up type veth peer name port netns " + there +
        " && ip address add 198.18.0.1/24 dev near && " + ip + "link set port up && " + ip +
        "link add switch up type bridge && " + ip +
        "link add far address 02:00:00:00:00:02 type veth peer name port2 && " + ip +
        "link set far up && " + ip + "link set port2 master switch up");
  for (std::size_t each = 0; each < kBatch; ++each) {
    shell(fmt::format(
        "ip neighbour add {0} lladdr 02:00:00:00:00:02 dev near && {1}address add {0}/24 dev far",
        format_ip(kFirstFar + each), ip));
  }
  const std::unique_ptr<device::Frames> near = device::frames_over(udp_at(kNear));
  const Duration start = cpu_time();
  for (int round = 0; round < kRounds; ++round) std::this_thread::sleep_for(kBetweenRounds);
  fmt::print("A wake-up takes {:.2f} us\nSending, to a card alone\n",
             to_ms(cpu_time() - start) * 1000 / kRounds);
  measure_sending(*near, *far);
  shell(ip + "link set port master switch");
  fmt::print("Sending, through a bridge to a socket\n");
  measure_sending(*near, *far);
  fmt::print("Receiving\n");
  measure_receiving(*near, *far);
}

}  // namespace
}  // namespace vplc

int main() try { vplc::run(); } catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
