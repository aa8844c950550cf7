#pragma once

#include <unordered_map>

#include "lab/devices/adapter.hpp"
#include "lab/devices/stamps.hpp"
#include "lab/devices/turns.hpp"

namespace vplc::devices {

/// The cyclic packets of one thread's adapters. They share one UDP socket, so that a system call
/// serves many, and each sends from and receives at its own address. Nothing waits on that socket:
/// the kernel stamps each packet, and a sender pays for no wake-up, as with a real adapter.
class Packets {
 public:
  /// With `loopback_only`, no other machine reaches the socket. Throws std::system_error.
  explicit Packets(bool loopback_only);

  [[nodiscard]] std::uint16_t port() const { return port_; }
  /// `adapter` must outlive this. Its packets have a phase of their own.
  void add(Adapter& adapter, Instant now);

  /// Gives each adapter what has come for it.
  void receive();
  /// Has the adapters that are due write their packets.
  void produce(Instant heard_until, Instant now);
  /// Sends those.
  void send();

  /// When to call `produce` next.
  [[nodiscard]] Instant due() const { return turns_.due(); }
  /// Packets for which the socket had no room.
  [[nodiscard]] std::uint64_t dropped() const { return drops_of(socket_); }

 private:
  struct Slot {
    sockaddr_in peer{};
    iovec piece{};
    ControlRoom control{};
    std::array<std::uint8_t, Adapter::kPacketBytes> bytes{};

    [[nodiscard]] mmsghdr message(std::size_t size, std::size_t control_size);
  };

  os::Descriptor socket_;
  std::uint16_t port_ = 0;
  os::CalendarOffset calendar_;
  std::unordered_map<std::uint32_t, Adapter*> adapters_;
  Turns<Adapter> turns_;
  /// For both ways, since all is sent before more is received.
  std::vector<Slot> slots_;
  std::vector<mmsghdr> messages_;
};

}  // namespace vplc::devices
