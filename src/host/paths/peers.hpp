#pragma once

#include "plant/plant.hpp"
#include "replica/status.hpp"

namespace vplc::host {

/// A lane or a segment that a copy may have to reach.
struct Peer {
  Address address;
  /// That of the host, or of the segment's controller.
  std::string name;
  /// For a segment: its controller's id, and its place there. Otherwise 0.
  std::uint32_t controller = 0;
  std::uint8_t post = 0;
  /// For a lane: the port in its host's address.
  std::uint16_t first_port = 0;
  /// For a segment that may listen to one.
  std::optional<Address> group{};
  /// The seat of a lane that has the same controller, or the couplers of a segment.
  std::uint8_t seats = 0;
  CouplerSet couplers = 0;
  /// Its scans' datagrams arrive, so it is there to answer.
  bool is_heard = false;

  [[nodiscard]] bool is_host() const { return controller == 0; }
};

/// Its segments, and the lanes of its seats and of its senders' seats.
std::vector<Peer> peers_of(const plant::Plant& plant, const plant::Controller& controller);

/// Whether this seat hears one of its `peers_of`.
bool hears(const replica::SeatStatus& seat, const Peer& peer);

}  // namespace vplc::host
