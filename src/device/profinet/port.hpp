#pragma once

#include <map>

#include "device/filters.hpp"
#include "device/table.hpp"
#include "device/waits.hpp"

namespace vplc::profinet {

/// One controller's MAC address on one interface. Every host of the controller has one, and the
/// switches lead frames to the one that has last sent.
class Port {
 public:
  /// Its part in a Port, for one station.
  class User {
   public:
    /// The row gets the frames of the `station`, and those that bear a DCP `ticket` of its own.
    User(Port& port, device::Row& row, Instant now);
    ~User();
    User(const User&) = delete;
    User& operator=(const User&) = delete;

    [[nodiscard]] Port& port() const { return port_; }
    /// These two are not for a row that is being given a frame.
    void listen_to(std::uint64_t station) const;
    std::uint32_t new_ticket();

   private:
    Port& port_;
    device::Row& row_;
    std::uint32_t ticket_ = 0;
  };

  /// Needs CAP_NET_RAW, and throws std::system_error.
  Port(int interface, std::uint64_t mac, bool is_filtered);

  /// Linux unbinds the socket for good if its interface leaves, even if that comes back.
  void stay_on(int interface) const;
  [[nodiscard]] device::Frames& frames() const { return table_.frames(); }
  /// Returns how many frames nothing took. Unless it `insists`, it reads only if that woke it.
  std::uint64_t read(device::Waits& waits, bool insists, Instant now);
  /// It does not leave after the `lease`.
  void send(ByteView frame, Instant lease) const;
  /// Draws the address here, unless that has been done since `unless_since`.
  void announce(Instant lease, Instant now, Instant unless_since);

 private:
  bool take_stray(const device::Frame& frame, Instant now) const;
  void make_room(int bytes) const;

  std::uint64_t mac_;
  device::Table table_;
  int users_ = 0;
  std::map<std::uint32_t, device::Row*> tickets_;
  std::uint32_t last_ticket_;
  Instant announced_at_ = Instant::min();
};

/// A station's network, as this machine is in it.
struct Way {
  Port* port = nullptr;
  std::string interface;
};

/// They last as long as their thread, since the end of one would stall it.
class Ports {
 public:
  Ports(device::Filters& its_filters, device::Outbox& its_outbox)
      : filters(its_filters), outbox(its_outbox) {}

  /// Throws any obstacle as a std::runtime_error.
  const Way& towards(std::uint32_t station, std::uint64_t mac);
  /// What that last gave, if it found none. It spares a takeover a look at each route.
  const Way& last_towards(std::uint32_t station, std::uint64_t mac);

  device::Filters& filters;
  device::Outbox& outbox;

 private:
  /// By interface and address.
  std::map<std::pair<int, std::uint64_t>, Port> ports_;
  /// By station and address.
  std::map<std::pair<std::uint32_t, std::uint64_t>, Way> ways_;
};

/// Of the network that this machine shares with that station. Throws std::system_error.
std::uint32_t mask_towards(std::uint32_t station, const std::string& interface);

}  // namespace vplc::profinet
