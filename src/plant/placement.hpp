// Where and when controllers run. All of it is a function of the description alone, whatever the
// order of its entries, so every process works out the same answer.
#pragma once

#include "plant/plant.hpp"

namespace vplc::plant {

/// The hosts over which one host's standbys are spread, however large the fleet.
inline constexpr std::size_t kPartners = 4;
inline constexpr std::size_t kPlacedSeats = 6;

/// Fills in the seats of every controller that has none.
void assign_seats(Plant& plant);

/// Sets `period_class` and `phase`. Needs seats.
void assign_timing(Plant& plant);

inline void place(Plant& plant) {
  assign_seats(plant);
  assign_timing(plant);
}

}  // namespace vplc::plant
