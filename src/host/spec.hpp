#pragma once

#include "controller/edition.hpp"
#include "controller/spec.hpp"
#include "plant/plant.hpp"

namespace vplc::host {

controller::Edition edition_of(const plant::Loaded& loaded);

/// What the host in `seat` needs to know about `plant.controllers[controller]`.
controller::Spec make_spec(const plant::Plant& plant, std::uint32_t controller,
                           wire::SeatIndex seat, const plant::Loaded& loaded, const Key& host_key);

std::vector<controller::SeatPlace> seat_places(const plant::Plant& plant,
                                               const plant::Controller& controller);

}  // namespace vplc::host
