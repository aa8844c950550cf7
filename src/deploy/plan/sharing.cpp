#include "deploy/plan/sharing.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/bits.hpp"
#include "base/random.hpp"
#include "deploy/revision/layout.hpp"
#include "plant/placement/placement.hpp"
#include "plant/placement/rooms.hpp"

namespace vplc::deploy {
namespace {

using plant::Controller;
using Hosts = std::vector<std::uint32_t>;

/// Places in a controller's order of preference.
constexpr std::size_t kPrimary = 0;
constexpr std::size_t kStandby = 1;
constexpr std::size_t kSecondStandby = 2;
constexpr std::size_t kPlaces = 3;

class Sharing {
 public:
  Sharing(const plant::Plant& plant, const std::map<std::string, Placement>& placements,
          const MayMove& may_move)
      : plant_(plant), placements_(placements), may_move_(may_move) {
    for (const Controller& controller : plant.controllers) {
      count(controller, controller.seats, 1);
      if (!controller.pinned && controller.seats.size() > 1) unmoved_.push_back(&controller);
    }
  }

  /// Gives the host one more primary or standby, if that evens out the plant.
  bool give(std::uint32_t taker, std::size_t place) {
    if (plant_.hosts[taker].witness) return false;
    std::vector<std::pair<Merit, const Controller*>> candidates;
    for (const Controller* controller : unmoved_) {
      if (place > plant::usual_standbys(*controller)) continue;
      const Gain gain = gain_of(*controller, taker, place);
      if (gain <= Gain{} || !suits(*controller, taker, place)) continue;
      candidates.emplace_back(merit_of(*controller, taker, gain), controller);
    }
    std::ranges::sort(candidates, std::greater{}, &decltype(candidates)::value_type::first);
    return std::ranges::any_of(
        candidates, [&](const auto& each) { return try_move(*each.second, taker, place); });
  }

  std::vector<Move> moves;

 private:
  /// How much more even a move makes the controllers of its period, and all controllers.
  using Gain = std::pair<double, double>;
  using Merit = std::tuple<Gain, bool, std::uint64_t>;

  /// How many controllers have each host at one place.
  struct Tally {
    std::map<Duration, std::vector<int>> by_period;
    std::vector<int> in_all;
  };

  void count(const Controller& controller, const Hosts& hosts, int change) {
    for (std::size_t place = 0; place <= plant::usual_standbys(controller); ++place) {
      Tally& tally = tallies_[place];
      for (std::vector<int>* counts : {&tally.by_period[controller.period], &tally.in_all}) {
        counts->resize(plant_.hosts.size());
        (*counts)[hosts[place]] += change;
      }
    }
  }

  [[nodiscard]] Gain gain_of(const Controller& controller, std::uint32_t taker,
                             std::size_t place) const {
    const std::uint32_t donor = controller.seats[place];
    const auto gain = [&](const std::vector<int>& counts) {
      return (counts[donor] - 0.5) / plant_.hosts[donor].cores -
             (counts[taker] + 0.5) / plant_.hosts[taker].cores;
    };
    const Tally& tally = tallies_[place];
    return {gain(tally.by_period.at(controller.period)), gain(tally.in_all)};
  }

  static Merit merit_of(const Controller& controller, std::uint32_t taker, Gain gain) {
    const bool seated = std::ranges::count(controller.seats, taker) > 0;
    return {gain, seated, Random(controller.id).next()};
  }

  [[nodiscard]] bool apart(std::uint32_t one, std::uint32_t other) const {
    return plant_.hosts[one].rack != plant_.hosts[other].rack;
  }

  /// How many of the usual primary and first standby are in that host's rack.
  [[nodiscard]] int clashes(const Hosts& hosts, std::uint32_t host) const {
    return (apart(host, hosts[kPrimary]) ? 0 : 1) + (apart(host, hosts[kStandby]) ? 0 : 1);
  }

  /// A new primary can always keep one of the two copies as its standby in another rack.
  [[nodiscard]] bool suits(const Controller& controller, std::uint32_t taker,
                           std::size_t place) const {
    const auto in_its_rack = [&](std::uint32_t host) {
      return !apart(host, controller.seats[kPrimary]);
    };
    if (place == kPrimary) return true;
    if (place == kSecondStandby) {
      const Hosts& seats = controller.seats;
      return taker != seats[kPrimary] && taker != seats[kStandby] &&
             clashes(seats, taker) <= clashes(seats, seats[kSecondStandby]);
    }
    // A primary would leave a standby in its own rack for any seat in another.
    return taker != controller.seats[kPrimary] &&
           (!in_its_rack(taker) || std::ranges::all_of(controller.seats, in_its_rack));
  }

  /// The spare, or with no spare one of two standbys, whose rack is missed least. Of those, the one
  /// at the place that is `wanted`, or else the last.
  [[nodiscard]] std::optional<std::uint32_t> giver_for(const Controller& controller,
                                                       std::uint32_t taker,
                                                       std::size_t wanted) const {
    std::optional<std::uint32_t> best;
    std::pair<std::ptrdiff_t, bool> best_merit;
    const std::size_t first_spare = plant::usual_standbys(controller) + 1;
    const bool steps_down = first_spare == kPlaces && (controller.seats.size() == kPlaces ||
                                                       plant::has_seat_for_tie_breaker(controller));
    for (std::size_t place = steps_down ? kStandby : first_spare; place < controller.seats.size();
         ++place) {
      const std::uint32_t host = controller.seats[place];
      // Beside a witness, each rack keeps its number of seats.
      if (plant::has_witness(plant_) && (plant_.hosts[host].witness || apart(host, taker)))
        continue;
      const auto beside = [&](std::uint32_t other) { return !apart(host, other); };
      const auto company =
          std::ranges::count_if(controller.seats, beside) + (beside(taker) ? 1 : 0);
      const std::pair merit(company, place == wanted);
      if (merit < best_merit || !may_move_(controller.name, plant_.hosts[host].name)) continue;
      best = host;
      best_merit = merit;
    }
    return best;
  }

  /// A host that had a copy keeps it as the second standby, if its rack would be missed.
  void keep_third_rack(const Controller& controller, Hosts& hosts, std::uint32_t taker) const {
    for (std::size_t place = kPrimary; place < kPlaces && hosts[kSecondStandby] != taker; ++place) {
      const auto spare = std::find(hosts.begin() + kPlaces, hosts.end(), controller.seats[place]);
      if (spare != hosts.end() && clashes(hosts, *spare) < clashes(hosts, hosts[kSecondStandby])) {
        std::swap(*spare, hosts[kSecondStandby]);
      }
    }
  }

  bool try_move(const Controller& controller, std::uint32_t taker, std::size_t place) {
    Move move{.controller = controller.name,
              .primary = place == kPrimary,
              .from = plant_.hosts[controller.seats[place]].name,
              .to = plant_.hosts[taker].name,
              .placement = placements_.at(controller.name)};
    Hosts hosts = controller.seats;
    if (std::ranges::count(hosts, taker) == 0) {
      const std::optional<std::uint32_t> giver = giver_for(controller, taker, place);
      if (!giver) return false;
      move.giver = plant_.hosts[*giver].name;
      std::ranges::replace(move.placement.seats, move.giver, move.to);
      std::ranges::replace(hosts, *giver, taker);
    } else if (!may_move_(controller.name, "")) {
      return false;
    }
    std::iter_swap(hosts.begin() + static_cast<std::ptrdiff_t>(place),
                   std::ranges::find(hosts, taker));
    if (!apart(hosts[kPrimary], hosts[kStandby]) && apart(taker, controller.seats[kPrimary])) {
      std::iter_swap(hosts.begin() + kStandby,
                     std::ranges::find(hosts, controller.seats[kPrimary]));
    }
    if (plant::usual_standbys(controller) > 1) keep_third_rack(controller, hosts, taker);
    // The next deploy would rank them so anyway.
    plant::set_tie_breaker_apart(plant_, controller, hosts);
    if (hosts[place] != taker) return false;
    std::vector<std::string> names;
    for (const std::uint32_t host : hosts) names.push_back(plant_.hosts[host].name);
    move.placement.prefer(names);

    count(controller, controller.seats, -1);
    count(controller, hosts, 1);
    std::erase(unmoved_, &controller);
    moves.push_back(std::move(move));
    return true;
  }

  const plant::Plant& plant_;
  const std::map<std::string, Placement>& placements_;
  const MayMove& may_move_;
  std::vector<const Controller*> unmoved_;
  /// By place.
  std::array<Tally, kPlaces> tallies_;
};

}  // namespace

std::vector<Move> share_out(const plant::Plant& plant,
                            const std::map<std::string, Placement>& placements,
                            std::span<const std::string> takers, const MayMove& may_move) {
  Sharing sharing(plant, placements, may_move);
  for (const std::size_t place : {kPrimary, kStandby, kSecondStandby}) {
    Hosts wanting;
    for (const std::string& name : takers) wanting.push_back(plant.host_index(name));
    // They take turns, so that several new hosts fill up together.
    while (!wanting.empty()) {
      std::erase_if(wanting, [&](std::uint32_t taker) { return !sharing.give(taker, place); });
    }
  }
  std::ranges::sort(sharing.moves, {}, &Move::controller);
  return std::move(sharing.moves);
}

bool close_seats(const Reshaping& change, std::span<const Move> moves,
                 std::map<std::string, Placement>& placements) {
  for (auto& [name, placement] : placements) placement.closed = 0;
  bool any = false;
  const auto close = [&](const std::string& controller, const std::string& host) {
    Placement& placement = placements.at(controller);
    const auto seat = std::ranges::find(placement.seats, host);
    if (host.empty() || seat == placement.seats.end()) return;
    placement.closed |= bit(seat - placement.seats.begin());
    any = true;
  };
  for (const Move& move : moves) close(move.controller, move.giver);
  for (const std::string& controller : change.reseated) {
    for (const std::string& host : change.removed_hosts) close(controller, host);
  }
  return any;
}

void carry_out(std::span<const Move> moves, std::map<std::string, Placement>& placements,
               plant::Plant& plant) {
  for (const Move& move : moves) {
    placements.at(move.controller) = move.placement;
    put(move.placement, plant, plant.controllers[plant.controller_index(move.controller)]);
  }
}

std::string describe(std::span<const Move> moves) {
  std::string text;
  for (const Move& move : moves) {
    text += fmt::format("> controller {}: its {} moves from {} to {}\n", move.controller,
                        move.primary ? "primary" : "standby", move.from, move.to);
  }
  return text;
}

}  // namespace vplc::deploy
