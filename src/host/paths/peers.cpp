#include "host/paths/peers.hpp"

#include "plant/placement/exposure.hpp"
#include "wire/group_messages.hpp"

namespace vplc::host {

std::vector<Peer> peers_of(const plant::Plant& plant, const plant::Controller& controller) {
  std::vector<Peer> peers;
  const auto add_seats = [&](const plant::Controller& seated) {
    for (const std::uint32_t index : seated.seats) {
      const plant::Host& host = plant.hosts[index];
      peers.push_back({.address = plant::lane_address(host, seated),
                       .name = host.name,
                       .first_port = host.address.port});
      if (&seated == &controller) peers.back().seats = plant::seat_mask(controller, index);
    }
  };
  add_seats(controller);
  std::set<std::uint32_t> senders;
  for (const plant::IncomingLink& link : controller.links.incoming) {
    const std::uint32_t id = plant::controller_id(link.sender);
    if (!senders.insert(id).second) continue;
    const auto sender = std::ranges::find(plant.controllers, id, &plant::Controller::id);
    if (sender != plant.controllers.end()) add_seats(*sender);
  }
  for (std::uint8_t post = 0; const SegmentMap& segment : controller.io.segments) {
    if ((segment.couplers & controller.io.in_use()) != 0) {
      peers.push_back(
          {{segment.address.ip, segment.address.port}, controller.name, controller.id, post});
      peers.back().couplers = segment.couplers;
      if (plant.tuning.multicast && controller.io.segments.size() > 1)
        peers.back().group = wire::group_of(controller.id, controller.io, post);
    }
    ++post;
  }
  return peers;
}

bool hears(const replica::SeatStatus& seat, const Peer& peer) {
  const auto is_at = [&](wire::SeatIndex other) {
    return other != wire::kNoSeat && has_bit(peer.seats, other);
  };
  if (seat.role == replica::Role::standby) return is_at(seat.primary);
  return is_at(seat.standby) || is_at(seat.second_standby) ||
         (seat.valid_couplers & peer.couplers) != 0;
}

}  // namespace vplc::host
