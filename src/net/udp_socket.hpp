// A UDP socket that never blocks or allocates. It is not connected, so the kernel reports no ICMP
// errors on it, and a dead peer is only ever silent. Nor can a dead peer fill it: see `send`.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "base/networks.hpp"
#include "net/transport.hpp"
#include "os/clock.hpp"
#include "os/descriptor.hpp"
#include "os/thread.hpp"

namespace vplc::net {

sockaddr_in to_sockaddr(Address address);
/// As bind.
int bind_to(int socket, Address address);

/// Lets `socket` have `address` though no card has it, if one has its twin. So a process starts
/// while one of its cards is broken, and uses that card once it is back.
void allow_for_missing_card(int socket, const Networks& networks, Address address);

struct SocketOptions {
  /// Send and receive runs of datagrams in one piece (GSO and GRO), where the kernel can.
  bool offload = true;
  /// Send from a second socket, on any free port of the same address. Other CPUs write to the
  /// first with every arrival, and a send would have to fetch those cache lines back.
  bool send_apart = false;
  /// Its datagrams go ahead of others, in this machine's queues and in switches that honour DSCP.
  bool urgent = true;
  /// For each direction.
  int buffer_bytes = 4 << 20;
  /// If its address is in one of these, it sends to a machine's address in that one.
  Networks networks{};
};

/// Room for what one `receive` returns: up to 1 MB. A thread can share one between its sockets.
class ReceiveBuffer {
 public:
  static constexpr std::size_t kSlots = 16;
  /// The kernel's UDP_MAX_SEGMENTS.
  static constexpr std::size_t kLongestRun = 128;
  static constexpr std::size_t kMostDatagrams = kSlots * kLongestRun;

  ReceiveBuffer();
  ReceiveBuffer(const ReceiveBuffer&) = delete;

  /// Takes all of its memory now, and not at the first long run of datagrams.
  void prefault();

 private:
  friend class UdpSocket;

  struct Slot {
    iovec data;
    sockaddr_in source;
    alignas(cmsghdr) std::array<char, 96> control;
    /// Holds the largest run.
    std::array<std::uint8_t, 65536> bytes;
  };

  void prepare(std::size_t slot);

  /// Left untouched, since few slots ever hold a long run.
  std::unique_ptr<std::array<Slot, kSlots>> slots_;
  std::array<mmsghdr, kSlots> headers_{};
  std::vector<Received> received_;
  os::CalendarOffset calendar_;
};

class UdpSocket final : public Transport {
 public:
  /// Port 0 takes any free port. Throws std::system_error.
  explicit UdpSocket(Address address, const SocketOptions& options = {});

  /// For a socket whose address is a multicast group: takes what arrives for it at the card that
  /// has `ip`. If it cannot, that is among its shortfalls.
  void join_at(std::uint32_t ip);
  /// The same, with no shortfall if it fails, as it does for a member.
  [[nodiscard]] bool try_to_join_at(std::uint32_t ip) const;

  /// One system call.
  std::span<const Received> receive(ReceiveBuffer& buffer) override;
  [[nodiscard]] bool drained() const override { return drained_; }
  [[nodiscard]] Instant read_until() const override { return earliest_; }

  /// Linux holds datagrams for an address that does not answer ARP, for seconds, and charges them
  /// to the socket that sent them. So once that socket is full, a new one takes its place, on any
  /// free port (journal/dark-addresses.md).
  void send(std::span<const wire::Datagram> datagrams) override;
  void reply(const wire::Datagram& datagram) override;

  /// Where it sends a datagram for `destination`.
  [[nodiscard]] Address aim(Address destination) const {
    return options_.networks.seen_from(address_.ip, destination);
  }
  /// What it marks its datagrams with.
  [[nodiscard]] std::uint8_t type_of_service() const;
  [[nodiscard]] Address address() const override { return address_; }
  [[nodiscard]] std::vector<int> sockets() const override { return {descriptor()}; }
  [[nodiscard]] int descriptor() const override { return descriptor_.get(); }
  [[nodiscard]] const SocketCounters& counters() const override { return counters_; }
  [[nodiscard]] const os::Shortfalls& shortfalls() const override { return shortfalls_; }

 private:
  void prepare_to_send(int socket) const;
  /// False, with errno set, if there is now none.
  bool renew_sender();
  /// One system call. False, with errno set, if the kernel took none of it.
  [[nodiscard]] bool transmit(int socket, std::span<const wire::Datagram> run) const;
  /// One system call, or two if the socket was full.
  bool offer(std::span<const wire::Datagram> run);
  void unpack(mmsghdr& header, Instant present, ReceiveBuffer& buffer);
  /// Returns how many datagrams were sent or given up.
  std::size_t send_run(std::span<const wire::Datagram> run);

  SocketOptions options_;
  os::Descriptor descriptor_;
  /// If it is open, it sends in place of `descriptor_`.
  os::Descriptor sender_;
  Address address_;
  bool segment_ = false;
  bool drained_ = true;
  /// No datagram still to be read arrived before this. It bounds the harm of a calendar step.
  Instant earliest_ = os::now();
  SocketCounters counters_;
  os::Shortfalls shortfalls_;
};

}  // namespace vplc::net
