#pragma once

#include "plant/plant.hpp"
#include "replica/edition.hpp"
#include "replica/spec.hpp"

namespace vplc::host {

replica::Edition edition_of(const plant::Loaded& loaded);

/// What the host in `seat` needs to know about `plant.controllers[controller]`.
replica::Tuning tuning_of(const plant::Plant& plant);
replica::Spec make_spec(const plant::Plant& plant, std::uint32_t controller, wire::SeatIndex seat,
                        const plant::Loaded& loaded, const Key& host_key);

std::vector<replica::SeatPlace> seat_places(const plant::Plant& plant,
                                            const plant::Controller& controller);
replica::Senders senders_of(const plant::Plant& plant, const plant::Controller& controller);

}  // namespace vplc::host
