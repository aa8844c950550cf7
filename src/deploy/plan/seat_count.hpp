// At Level::k0_7 a controller keeps its number of seats while it runs, whatever hosts come and go.
#pragma once

#include "client/status.hpp"
#include "deploy/plan/reshaping.hpp"

namespace vplc::deploy {

/// The controllers that an operator has stopped.
std::set<std::string> stopped_in(const plant::Plant& plant, const client::PlantStatus& status);

/// Sentences on the controllers that are worse off with their seats than with those that are due.
std::vector<std::string> warn_of_seat_counts(const plant::Plant& plant);

/// Gives a plant that was just loaded the seats that a deploy would leave its running controllers.
void take_deployed_seats(plant::Plant& plant, const Revision& newest);

}  // namespace vplc::deploy
