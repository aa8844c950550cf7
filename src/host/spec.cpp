#include "host/spec.hpp"

#include <algorithm>

#include "base/bits.hpp"
#include "base/digest.hpp"
#include "plant/keys/keys.hpp"

namespace vplc::host {
namespace {

std::uint64_t terms_of(const plant::Plant& plant, const plant::Controller& controller) {
  std::string text;
  for (const auto& [aspect, value] : plant::lasting_build_of(plant, controller))
    text += value + ';';
  return std::stoull(hex_digest(text).substr(0, 16), nullptr, 16);
}

}  // namespace

replica::Edition edition_of(const plant::Loaded& loaded) {
  return replica::make_edition(loaded.program, loaded.initial_image, loaded.rewired,
                               loaded.settings);
}

replica::Tuning tuning_of(const plant::Plant& plant) {
  return {.standby_releases = plant.tuning.release == plant::Release::by_standby,
          .ship_whole_image = plant.tuning.changes == plant::ChangeDetection::whole_image,
          .suspicion = plant.tuning.suspicion,
          .lead = plant.tuning.lead};
}

replica::Spec make_spec(const plant::Plant& plant, std::uint32_t controller, wire::SeatIndex seat,
                        const plant::Loaded& loaded, const Key& host_key) {
  const plant::Controller& described = plant.controllers[controller];
  const replica::Tuning tuning = tuning_of(plant);
  return {
      .id = described.id,
      .period = described.period,
      .phase = described.phase,
      .program = loaded.program,
      .initial_image = loaded.initial_image,
      .rewired = loaded.rewired,
      .settings = loaded.settings,
      .io = described.io,
      .coupler_key = plant::derive_coupler_key(host_key, described.id),
      .seats = seat_places(plant, described),
      .seat = seat,
      .stop_on_standby_loss = described.stop_on_standby_loss,
      .restarts_unasked = described.restarts_unasked,
      .standby_releases = tuning.standby_releases,
      .ship_whole_image = tuning.ship_whole_image,
      .multicast = plant.tuning.multicast,
      .suspicion = tuning.suspicion,
      .lead = tuning.lead,
      .senders = senders_of(plant, described),
      .name = described.name,
      .terms = terms_of(plant, described),
      .past = plant.past_of(described),
      .level = plant.level,
      .trusts_disks = plant.trusts_disks,
  };
}

replica::Senders senders_of(const plant::Plant& plant, const plant::Controller& controller) {
  replica::Senders senders;
  for (const plant::IncomingLink& link : controller.links.incoming) {
    const auto [entry, is_new] = senders.try_emplace(plant::controller_id(link.sender));
    if (!is_new) continue;
    const auto sender = std::ranges::find(plant.controllers, entry->first, &plant::Controller::id);
    if (sender == plant.controllers.end()) continue;
    for (const replica::SeatPlace& place : seat_places(plant, *sender)) {
      entry->second.lanes.push_back(place.lane);
    }
    if (sender->ring == controller.ring) entry->second.ring = controller.ring.size;
  }
  return senders;
}

std::vector<replica::SeatPlace> seat_places(const plant::Plant& plant,
                                            const plant::Controller& controller) {
  std::vector<replica::SeatPlace> places;
  for (const std::optional<std::uint32_t> index : controller.numbered_seats()) {
    replica::SeatPlace& place = places.emplace_back();
    // An empty seat comes last.
    place.rank = std::ranges::find(controller.seats, index) - controller.seats.begin();
    place.counted = !has_bit(controller.uncounted_seats, places.size() - 1);
    if (!index) continue;
    const plant::Host& host = plant.hosts[*index];
    // A rack is numbered by the first seat that is in it.
    const auto first = std::ranges::find(controller.seats, host.rack, [&](std::uint32_t other) {
      return std::string_view(plant.hosts[other].rack);
    });
    place.lane = plant::lane_address(host, controller);
    place.host = plant::controller_id(host.name);
    place.rack = first - controller.seats.begin();
    place.usual = place.rank <= controller.standbys;
    place.witness = host.witness;
    place.closed = has_bit(controller.closed_seats, places.size() - 1);
  }
  return places;
}

}  // namespace vplc::host
