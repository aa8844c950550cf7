// Hosts stand in a ring in which racks alternate, and a host works only with those near it. Each
// host gets a quota of each period, and each controller takes the host that it scores highest
// among those with room. A new controller therefore displaces one short chain of others.

#include <algorithm>
#include <bit>
#include <map>
#include <tuple>

#include "base/random.hpp"
#include "plant/placement/placement.hpp"
#include "plant/placement/rooms.hpp"

namespace vplc::plant {
namespace {

using Hosts = std::vector<std::uint32_t>;
using Controllers = std::vector<Controller*>;

/// A controller that costs more than this many times its period's median is placed by cost.
constexpr int kHeavyFactor = 2;
/// With two partners, a host's spares are among this many others. In three racks, four hosts then
/// share the fills after a death.
constexpr std::size_t kSpareHosts = 12;
/// How many hosts of its own size a host is a partner of: usually, and at most for the sake of a
/// third rack.
constexpr double kUsualServed = 2;
constexpr double kMostServed = 3;

std::size_t most_seats(const Controller& controller) {
  return controller.io.is_direct() ? kMostSeatsWithDevices : kPlacedSeats;
}

Hosts make_ring(const std::vector<Host>& hosts) {
  std::map<std::string_view, std::map<std::string_view, std::uint32_t>> racks;
  for (std::uint32_t host = 0; host < hosts.size(); ++host) {
    if (!hosts[host].witness) racks[hosts[host].rack][hosts[host].name] = host;
  }
  std::multimap<double, std::uint32_t> by_angle;
  for (const auto& [rack, members] : racks) {
    double step = 0.5;
    for (const auto& [name, host] : members) {
      by_angle.emplace(step++ / static_cast<double>(members.size()), host);
    }
  }
  Hosts ring;
  for (const auto& [angle, host] : by_angle) ring.push_back(host);
  return ring;
}

/// The first host with the least key.
template <typename KeyOf>
std::uint32_t least(const Hosts& hosts, KeyOf key_of) {
  std::uint32_t best = hosts.front();
  auto best_key = key_of(best);
  for (const std::uint32_t host : hosts) {
    if (const auto key = key_of(host); key < best_key) {
      best = host;
      best_key = key;
    }
  }
  return best;
}

class Seating {
 public:
  Seating(Plant& plant, Partners partners)
      : hosts_(plant.hosts), partners_(partners), ring_(make_ring(hosts_)), loads_(hosts_.size()) {
    for (const Host& host : hosts_) salts_.push_back(Random(controller_id(host.name)).next());
    for (Controller& controller : plant.controllers) {
      if (controller.seats.empty()) {
        unseated_[controller.period].push_back(&controller);
      } else {
        add_by_cost(controller.seats[0], controller);
      }
    }
    for (auto& [period, controllers] : unseated_) {
      std::ranges::sort(controllers, {}, &Controller::id);
    }
  }

  void run() {
    seat_heavy_primaries();
    for (const auto& [period, controllers] : unseated_) seat_other_primaries(period, controllers);
    if (hosts_.size() == 1) return;
    std::vector<std::map<Duration, Controllers>> by_primary(hosts_.size());
    for (const auto& [period, controllers] : unseated_) {
      for (Controller* controller : controllers) {
        if (controller->standbys > 0)
          by_primary[controller->seats[0]][period].push_back(controller);
      }
    }
    for (std::size_t position = 0; position < ring_.size(); ++position) {
      seat_standbys(position, by_primary[ring_[position]]);
    }
  }

 private:
  struct Load {
    /// The share of one core taken by its heavy and pinned primaries.
    double by_cost = 0;
    std::map<Duration, std::uint32_t> primaries_by_cost;
    std::uint32_t primaries = 0;
    /// The cores of the hosts that have it as one of two partners.
    std::uint32_t served = 0;
  };

  /// Where one host's controllers have their other seats.
  struct Circle {
    /// These share the first standbys.
    Hosts partners;
    /// Each of these has a seat of every controller, before any spare.
    Hosts always;
    Hosts spares;
  };

  [[nodiscard]] std::uint64_t score(const Controller& controller, std::uint32_t host) const {
    return Random(salts_[host] ^ controller.id).next();
  }

  [[nodiscard]] double per_core(double amount, std::uint32_t host) const {
    return amount / hosts_[host].cores;
  }

  void add_by_cost(std::uint32_t host, const Controller& controller) {
    loads_[host].by_cost += controller.scan_load();
    ++loads_[host].primaries_by_cost[controller.period];
    ++loads_[host].primaries;
  }

  void seat_heavy_primaries() {
    Controllers heavy;
    for (const auto& [period, controllers] : unseated_) {
      Controllers by_cost = controllers;
      std::ranges::stable_sort(by_cost, {}, &Controller::scan_cost);
      const Duration median = by_cost[(by_cost.size() - 1) / 2]->scan_cost;
      for (Controller* controller : by_cost) {
        if (controller->scan_cost > kHeavyFactor * median) heavy.push_back(controller);
      }
    }
    std::ranges::stable_sort(heavy, std::greater{}, &Controller::scan_load);
    for (Controller* controller : heavy) {
      const std::uint32_t host = least(ring_, [&](std::uint32_t each) {
        return std::pair(per_core(loads_[each].by_cost + controller->scan_load(), each),
                         score(*controller, each));
      });
      controller->seats.push_back(host);
      add_by_cost(host, *controller);
    }
  }

  void seat_other_primaries(Duration period, Controllers controllers) {
    std::erase_if(controllers, [](const Controller* each) { return !each->seats.empty(); });
    std::vector<std::uint32_t> counts(hosts_.size());
    for (const std::uint32_t host : ring_) counts[host] = loads_[host].primaries_by_cost[period];
    std::vector<std::uint32_t> quotas(hosts_.size());
    for (std::size_t dealt = 0; dealt < controllers.size(); ++dealt) {
      const std::uint32_t host = least(ring_, [&](std::uint32_t each) {
        return std::tuple(per_core(counts[each] + quotas[each] + 0.5, each), loads_[each].by_cost,
                          loads_[each].primaries, salts_[each]);
      });
      ++quotas[host];
      ++loads_[host].primaries;
    }
    fill_quotas(controllers, ring_, quotas);
  }

  /// Gives each controller one more seat. `quotas` is by host, and adds up to their number.
  void fill_quotas(const Controllers& controllers, const Hosts& candidates,
                   std::vector<std::uint32_t>& quotas) const {
    for (Controller* controller : controllers) {
      const std::uint32_t host = least(candidates, [&](std::uint32_t each) {
        return std::pair(quotas[each] == 0, score(*controller, each));
      });
      --quotas[host];
      controller->seats.push_back(host);
    }
  }

  /// The other hosts, nearest first.
  [[nodiscard]] Hosts neighbours_of(std::size_t position) const {
    const std::size_t size = ring_.size();
    Hosts neighbours;
    for (std::size_t rank = 1; rank < size; ++rank) {
      const std::size_t distance = (rank + 1) / 2;
      neighbours.push_back(ring_[(position + (rank % 2 == 1 ? distance : size - distance)) % size]);
    }
    return neighbours;
  }

  [[nodiscard]] bool share_rack(std::uint32_t one, std::uint32_t other) const {
    return hosts_[one].rack == hosts_[other].rack;
  }

  Circle circle_of_two(std::size_t position) {
    const std::uint32_t own = ring_[position];
    Circle circle{.spares = neighbours_of(position)};
    while (circle.always.size() < 2 && !circle.spares.empty()) {
      const std::uint32_t host = least(circle.spares, [&](std::uint32_t each) {
        const bool is_second = !circle.always.empty();
        const double served = per_core(loads_[each].served + hosts_[own].cores, each);
        return std::tuple(is_second && served > kMostServed, share_rack(own, each),
                          is_second && share_rack(circle.always[0], each),
                          std::max(served, kUsualServed));
      });
      loads_[host].served += hosts_[own].cores;
      if (circle.always.empty() || !share_rack(own, host) || share_rack(own, circle.always[0])) {
        circle.partners.push_back(host);
      }
      circle.always.push_back(host);
      std::erase(circle.spares, host);
    }
    circle.spares.resize(std::min(circle.spares.size(), kSpareHosts));
    return circle;
  }

  [[nodiscard]] Circle circle_of_four(std::size_t position) const {
    // Spares come from the partners and a few more, so that they too stay near the primary.
    Hosts near = neighbours_of(position);
    const auto other_racks = std::stable_partition(near.begin(), near.end(), [&](auto host) {
      return hosts_[host].rack != hosts_[ring_[position]].rack;
    });
    Hosts partners(near.begin(), other_racks == near.begin() ? near.end() : other_racks);
    partners.resize(std::min(partners.size(), static_cast<std::size_t>(Partners::four)));
    return {.partners = partners, .spares = with_spares(partners, position)};
  }

  void seat_standbys(std::size_t position, const std::map<Duration, Controllers>& primaries) {
    const Circle circle =
        partners_ == Partners::two ? circle_of_two(position) : circle_of_four(position);
    const Hosts& partners = circle.partners;
    // Every host deals in the same order of ring offsets, so each also receives an even share.
    std::vector<std::uint32_t> quotas(hosts_.size());
    for (const auto& [period, controllers] : primaries) {
      const auto first = std::distance(unseated_.begin(), unseated_.find(period));
      for (std::size_t dealt = 0; dealt < controllers.size(); ++dealt) {
        ++quotas[partners[(first + dealt) % partners.size()]];
      }
      fill_quotas(controllers, partners, quotas);
      for (Controller* controller : controllers) seat_others(*controller, circle);
    }
  }

  /// `partners`, then the nearest others, with a third rack among them if there is one.
  [[nodiscard]] Hosts with_spares(Hosts partners, std::size_t position) const {
    const std::string& own_rack = hosts_[ring_[position]].rack;
    const std::string& first_rack = hosts_[partners[0]].rack;
    const auto in_third_rack = [&](std::uint32_t host) {
      return hosts_[host].rack != own_rack && hosts_[host].rack != first_rack;
    };
    bool has_third_rack = std::ranges::any_of(partners, in_third_rack);
    for (const std::uint32_t host : neighbours_of(position)) {
      const bool wanted =
          partners.size() < kPlacedSeats || (!has_third_rack && in_third_rack(host));
      if (!wanted || std::ranges::count(partners, host) > 0) continue;
      has_third_rack = has_third_rack || in_third_rack(host);
      partners.push_back(host);
    }
    return partners;
  }

  void seat_others(Controller& controller, const Circle& circle) const {
    Hosts& seats = controller.seats;
    for (const std::uint32_t host : circle.always) {
      if (host != seats[1]) seats.push_back(host);
    }
    Hosts candidates = circle.spares;
    std::erase(candidates, seats[1]);
    while (!candidates.empty() && seats.size() < most_seats(controller)) {
      const std::uint32_t host = least(candidates, [&](std::uint32_t each) {
        const auto in_its_rack = std::ranges::count_if(
            seats, [&](std::uint32_t seat) { return hosts_[seat].rack == hosts_[each].rack; });
        if (!has_seat_for_tie_breaker(controller) || seats.size() + 1 < kMostSeatsWithDevices)
          return std::pair(in_its_rack, score(controller, each));
        // Its last host gets a copy, so it is the nearest, and records share datagrams. In three
        // racks it joins the first standby: a rack's loss then never takes the primary and a copy.
        return std::pair(in_its_rack, std::uint64_t{share_rack(seats[1], each) ? 0U : 1U});
      });
      seats.push_back(host);
      std::erase(candidates, host);
    }
  }

  const std::vector<Host>& hosts_;
  Partners partners_;
  Hosts ring_;
  std::vector<std::uint64_t> salts_;
  std::vector<Load> loads_;
  std::map<Duration, Controllers> unseated_;
};

}  // namespace

std::size_t seats_due(const Plant& plant, const Controller& controller) {
  if (controller.pinned) return controller.seats.size();
  if (has_witness(plant)) {
    Hosts hosts;
    seat_witness(plant, controller, hosts);
    return hosts.size();
  }
  return controller.standbys == 0 ? 1 : std::min(plant.hosts.size(), most_seats(controller));
}

bool is_unseated_by_one_death(const Plant& plant, const Controller& controller) {
  const std::size_t hosts = controller.seats.size();
  const std::size_t empty = controller.founding == 0 ? std::popcount(controller.empty_seats) : 0;
  const bool keeps_majority = 2 * (hosts - 1) > hosts + empty;
  // Of two hosts, either goes on with the couplers' votes.
  const bool needs_three =
      empty > 0 || controller.stop_on_standby_loss || controller.io.segments.empty();
  return !keeps_majority && needs_three && seats_due(plant, controller) >= 3;
}

std::string_view how_to_reseat(const Plant& plant) {
  return plant.level >= Level::k0_8 ? "Run `vplc deploy`, which gives it others while it runs"
                                    : "Run `vplc upgrade --commit`, and then `vplc deploy`";
}

void assign_seats(Plant& plant, Partners partners) {
  Controllers unseated;
  for (Controller& controller : plant.controllers) {
    if (controller.seats.empty()) unseated.push_back(&controller);
  }
  Seating(plant, partners).run();
  for (Controller* controller : unseated) {
    seat_witness(plant, *controller, controller->seats);
    set_tie_breaker_apart(plant, *controller, controller->seats);
  }
}

}  // namespace vplc::plant
