#pragma once

#include <linux/if_packet.h>

#include <unordered_map>

#include "lab/devices/profinet/station.hpp"
#include "lab/devices/stamps.hpp"
#include "lab/devices/turns.hpp"

namespace vplc::devices::profinet {

/// The interfaces on which stations may send.
class Ports {
 public:
  /// Those with these names, and loopback in a network namespace that has nothing else. Throws
  /// InputError if one does not exist.
  explicit Ports(const std::vector<std::string>& names);

  /// The index of the one that has this address, or 0.
  [[nodiscard]] int index_of(Address address) const;

 private:
  std::unordered_map<std::uint32_t, int> indices_;
  int loopback_ = 0;
};

/// The stations of one thread, and their sockets. As with adapters' packets, their frames share one
/// socket, and nothing waits on it.
class Rack {
 public:
  /// `number` is in its stations' MAC addresses, by which the kernel picks the frames for it.
  /// Throws std::system_error.
  explicit Rack(std::uint8_t number);

  /// `machine` and `map` must outlive this. Throws std::system_error.
  Station& add(Machine& machine, const DeviceMap& map, int port, Instant now);

  /// Gives each station what has come for it.
  void receive();
  /// Gives those that are due their turns.
  void produce(Instant heard_until, Instant now);
  void send();

  /// When to call all three next.
  [[nodiscard]] Instant due() const { return std::min(turns_.due(), look_at_); }
  [[nodiscard]] std::uint64_t dropped() const { return drops_of(frames_); }

 private:
  struct Member {
    Station station;
    os::Descriptor calls;
  };
  struct Slot {
    sockaddr_ll link{};
    iovec piece{};
    ControlRoom control{};
    std::array<std::uint8_t, 1518> bytes{};
  };

  void receive_frames();
  void deliver(ByteView frame, int port, Instant arrived);
  void receive_datagrams();

  std::uint8_t number_;
  os::Descriptor frames_;
  os::Descriptor poller_;
  os::CalendarOffset calendar_;
  Outbox outbox_;
  /// By IP address.
  std::unordered_map<std::uint32_t, Member> members_;
  std::set<int> ports_;
  Turns<Station> turns_;
  Instant look_at_ = kNever;
  std::vector<Slot> slots_;
  std::vector<mmsghdr> messages_;
  Bytes datagram_;
};

}  // namespace vplc::devices::profinet
