// Where and when controllers run. All of it is a function of the description alone, whatever the
// order of its entries, so every process works out the same answer.
#pragma once

#include <algorithm>

#include "plant/plant.hpp"

namespace vplc::plant {

/// The hosts over which one host's first standbys are spread, however large the fleet. With two,
/// more records share a datagram. Four is for descriptions that do not say, since their plants'
/// stored values lie on the seats that it gives. See journal/placement.md.
enum class Partners : std::uint8_t { two = 2, four = 4 };

inline constexpr std::size_t kPlacedSeats = 6;

/// For a controller whose description gives no number.
inline constexpr std::uint32_t kDefaultStandbys = 2;

/// Its `standbys`, or fewer if it has too few seats.
inline std::uint32_t usual_standbys(const Controller& controller) {
  if (controller.seats.empty()) return 0;
  return std::min<std::uint32_t>(controller.standbys, controller.seats.size() - 1);
}

/// It drives stock devices from three copies, and its last seat is only its tie-breaker.
inline bool has_seat_for_tie_breaker(const Controller& controller) {
  return controller.io.is_direct() && controller.standbys > 1;
}

/// How many seats it would get in this plant if it had no past.
std::size_t seats_due(const Plant& plant, const Controller& controller);
/// Its seats date from when the plant had other hosts, so that one host's death now stops it or its
/// calls, which would not be so with those that are due.
bool is_unseated_by_one_death(const Plant& plant, const Controller& controller);
/// What to do about that.
std::string_view how_to_reseat(const Plant& plant);

/// For controllers that have two hosts, a sentence for each way in which one fault would stop one
/// in spite of its standby.
std::vector<std::string> needs_of_a_third_host(const Plant& plant);

/// Fills in the seats of every controller that has none.
void assign_seats(Plant& plant, Partners partners = Partners::two);

/// Sets `period_class` and `phase`. Needs seats.
void assign_timing(Plant& plant);

}  // namespace vplc::plant
