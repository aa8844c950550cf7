#pragma once

#include <map>
#include <optional>

#include "base/address.hpp"
#include "device/enip/ear.hpp"
#include "device/enip/knock.hpp"
#include "device/filters.hpp"
#include "device/table.hpp"
#include "device/waits.hpp"
#include "net/moving_address.hpp"

namespace vplc::enip {

/// One address at which a thread is an originator.
class Station {
 public:
  /// Its part in a Station, for one adapter. The first of them does the station's work.
  class User {
   public:
    User(Station& station, std::uint32_t adapter, device::Row& row, Instant now);
    ~User();
    User(const User&) = delete;
    User& operator=(const User&) = delete;

    [[nodiscard]] std::uint32_t ip() const { return station_.ip_; }
    /// Its row gets the adapter's packets from `open` until `close`, or for longer.
    void open(Instant now);
    void close();
    /// While it is open.
    [[nodiscard]] device::Frames& frames() const { return table_->frames(); }
    [[nodiscard]] Station& station() const { return station_; }
    /// Its adapter sends from there.
    void note_port(std::uint16_t port) const { place_->second = port; }
    /// Draws a moving address here, unless that has been done since `unless_since`.
    void announce(Instant now, Instant unless_since) const;
    /// The same for its adapter alone, which may ignore announcements.
    void remind() const;
    /// Inputs and ARP that do not wake it wait for its next step.
    void await(device::Waits& waits, bool wakes_for_inputs, bool wakes_for_arp) const;
    /// Returns how many packets nothing took. Unless it `insists`, it reads only what woke it.
    [[nodiscard]] std::uint64_t step(device::Waits& waits, Instant lease, bool insists,
                                     Instant now);

   private:
    Station& station_;
    std::multimap<std::uint32_t, std::uint16_t>::iterator place_;
    device::Row& row_;
    std::shared_ptr<device::Table> table_;
  };

  /// An address that is one controller's alone has an `interface`. It moves if there is a `route`.
  Station(std::uint32_t ip, std::string interface, const std::optional<net::Route>& route);

  /// For a moving address, whose interface may have been away. True if that has a new name.
  bool stay_on(const net::Route& route);
  /// All who hear that adapter in that group share one. Throws std::system_error.
  std::shared_ptr<Ear> ear_for(std::uint32_t adapter, std::uint32_t group, Duration watchdog,
                               Instant now);
  /// For a host that does not have the moving address: see knock.hpp.
  void knock(Instant now);
  [[nodiscard]] const Knocker& knocker() const { return knocker_; }
  [[nodiscard]] const Door& door() const { return door_; }

 private:
  std::shared_ptr<device::Table> make_table(os::Descriptor socket, Instant now);
  void answer_knock(std::uint32_t host, Instant now);

  std::uint32_t ip_;
  std::string interface_;
  std::optional<net::MovingAddress> moving_;
  /// It gets what no other socket does.
  std::shared_ptr<device::Table> strays_;
  /// That of all users, if there is an `interface_`. Otherwise other threads and processes have the
  /// address too, so each user has a socket that is connected to its adapter.
  std::weak_ptr<device::Table> shared_;
  /// By adapter and group.
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::weak_ptr<Ear>> ears_;
  /// Their adapters, and the ports that those send from.
  std::multimap<std::uint32_t, std::uint16_t> users_;
  /// The latest that a user has had. They are all of one controller, if the address moves.
  Instant lease_ = Instant::min();
  Instant announced_at_ = Instant::min();
  Knocker knocker_;
  Door door_;
  std::uint16_t door_port_ = 0;
  /// When a user last insisted.
  Instant read_at_ = Instant::min();
};

/// They last as long as their thread, since the end of one would stall it.
class Stations {
 public:
  explicit Stations(device::Filters& filters) : filters_(filters) {}

  /// `originator` is 0 for this machine's own address. Throws std::runtime_error.
  Station& towards(std::uint32_t adapter, std::uint32_t originator);
  /// What that last gave, or null. It spares a takeover a look at each route.
  [[nodiscard]] Station* last_towards(std::uint32_t adapter, std::uint32_t originator) const;
  /// The one that `towards` last gave for that address, if that moves. Or null.
  [[nodiscard]] Station* moving_at(std::uint32_t originator) const;

  device::Outbox outbox;

 private:
  device::Filters& filters_;
  /// By address, and by the interface on which it moves.
  std::map<std::pair<std::uint32_t, int>, Station> stations_;
  /// By adapter and originator, for addresses that move.
  std::map<std::pair<std::uint32_t, std::uint32_t>, Station*> found_;
  /// By originator. An earlier route may have led to another.
  std::map<std::uint32_t, Station*> newest_;
};

}  // namespace vplc::enip
