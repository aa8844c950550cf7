#include "deploy/plan/reshaping.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "deploy/plan/new_settings.hpp"
#include "deploy/plan/seating.hpp"
#include "deploy/revision/layout.hpp"
#include "plant/keys/certificate.hpp"
#include "plant/placement/placement.hpp"
#include "plant/placement/rooms.hpp"

namespace vplc::deploy {
namespace {

using Names = std::vector<std::string>;

bool has(const Names& names, const std::string& name) {
  return std::ranges::count(names, name) > 0;
}

template <typename Named>
std::map<std::string, const Named*> by_name(const std::vector<Named>& all) {
  std::map<std::string, const Named*> named;
  for (const Named& each : all) named[each.name] = &each;
  return named;
}

Names differences(const plant::Build& from, const plant::Build& to) {
  Names aspects;
  for (const auto& [aspect, text] : to) {
    if (from.at(aspect) != text) aspects.push_back(aspect);
  }
  return aspects;
}

bool keeps_hosts(const Placement& old, const Names& seats) {
  return std::ranges::all_of(old.preferred(), [&](const auto& host) { return has(seats, host); });
}

class Planner {
 public:
  Planner(const plant::Plant& from, const std::map<std::string, Placement>& placements,
          plant::Plant& to, const Resizing& resizing, const Cabinets& cabinets)
      : from_(from),
        to_(to),
        resizing_(resizing),
        new_places_(cabinets.new_places),
        new_threads_(cabinets.new_threads),
        halted_(cabinets.halted),
        old_controllers_(by_name(from.controllers)),
        hosts_(by_name(to.hosts)),
        plan_{.placements = placements, .former_maps = cabinets.former_maps} {
    plan_.changes_seats_live = std::min(from.level, to.level) >= Level::k0_8;
    for (const plant::Controller& controller : from.controllers) {
      // One that has changed its period while it ran has kept its class.
      if (controller.period == controller.first_period())
        class_of_[controller.period] = controller.period_class;
      for (const std::uint32_t host : controller.seats) ++seats_held_[from.hosts[host].name];
    }
  }

  Reshaping run() && {
    compare_hosts();
    std::vector<plant::Controller*> unplaced;
    for (plant::Controller& controller : to_.controllers) {
      if (!carry_over(controller)) unplaced.push_back(&controller);
    }
    // Seats that are taken count as pinned, so new controllers go where there is room.
    for (plant::Controller* controller : unplaced) {
      if (!controller->pinned) controller->seats.clear();
    }
    plant::assign_seats(to_);
    for (plant::Controller* controller : unplaced) {
      plan_.placements[controller->name] = founded(*controller);
    }
    describe_controllers();
    return std::move(plan_);
  }

 private:
  void compare_hosts() {
    if (plant::uses_tls(from_) != plant::uses_tls(to_)) need_stop("whether the API uses TLS");
    const auto old_hosts = by_name(from_.hosts);
    for (const auto& [name, host] : old_hosts) {
      if (hosts_.contains(name)) continue;
      plan_.removed_hosts.push_back(name);
      plan_.text += fmt::format("- host {}\n", name);
    }
    for (const auto& [name, host] : hosts_) {
      if (!old_hosts.contains(name)) {
        plan_.added_hosts.push_back(name);
        plan_.text += fmt::format("+ host {} at {}\n", name,
                                  host->is_unresolved() ? host->machine + ", a name with no address"
                                                        : format_address(host->address));
        continue;
      }
      for (const std::string& aspect :
           differences(plant::build_of(from_, *old_hosts.at(name)), plant::build_of(to_, *host))) {
        const std::string what =
            aspect == "tuning" ? "the tuning" : fmt::format("the {} of {}", aspect, name);
        if (to_.level < Level::k0_8) {
          need_stop(what);
        } else if (aspect != "tuning") {
          if (!has(plan_.altered_hosts, name)) plan_.altered_hosts.push_back(name);
          plan_.text += fmt::format("~ {}{}\n", what,
                                    aspect == "address" ? ", from when it next starts" : "");
        } else if (!std::exchange(is_retuned_, true)) {
          plan_.text += "~ the tuning\n";
        }
      }
    }
  }

  void need_stop(const std::string& what) {
    if (has(plan_.need_stop, what)) return;
    plan_.need_stop.push_back(what);
    plan_.text += fmt::format("~ {}\n", what);
  }

  /// Gives the controller the placement that it had, if it had one and can keep it.
  bool carry_over(plant::Controller& controller) {
    if (class_of_.contains(controller.period))
      controller.period_class = class_of_[controller.period];
    const bool is_new = !old_controllers_.contains(controller.name);
    if (is_new) plan_.added.push_back(controller.name);
    const auto found = plan_.placements.find(controller.name);
    if (found == plan_.placements.end()) return false;
    if (is_new) plan_.returned.push_back(controller.name);

    Placement& placement = found->second;
    const Placement fresh = placement_of(to_, controller);
    if (!plan_.changes_seats_live) {
      placement = under_fixed_seats(controller, placement, fresh);
    } else {
      placement =
          is_new ? returned(controller, placement, fresh) : reseated(controller, placement, fresh);
    }
    const auto index_of = [&](const std::string& host) {
      return hosts_.at(host) - to_.hosts.data();
    };
    put_by(placement, index_of, controller);
    return true;
  }

  /// A host that comes with it may have an unformatted disk, which could vouch for no first start.
  /// So the controller begins on its other hosts, and takes that one in once it is up.
  Placement founded(plant::Controller& controller) {
    Placement whole = placement_of(to_, controller);
    Placement first = whole;
    first.order.clear();
    std::erase_if(first.seats, std::bind_front(has, plan_.added_hosts));
    if (first.seats == whole.seats) return whole;
    const auto keeps = [&](const std::string& host) { return !hosts_.at(host)->witness; };
    // With stock devices, two hosts have no third to give the lease.
    if (!plan_.changes_seats_live || std::ranges::count_if(first.seats, keeps) < 2 ||
        (controller.io.is_direct() && first.seats.size() < 3)) {
      unfounded_.push_back(controller.name);
      return whole;
    }
    Placement placement = arrived_at(first, whole.preferred());
    put(placement, to_, controller);
    return placement;
  }

  /// The placement that its primary can take a running controller to.
  Placement reseated(const plant::Controller& controller, const Placement& old,
                     const Placement& fresh) {
    const Names had = old.preferred();
    const auto stays = [&](const std::string& host) { return hosts_.contains(host); };
    const std::size_t open = had.size() - std::popcount(old.closed);
    // Healing fills its vacancies only once the new hosts are up, and never with a witness.
    const bool gains_a_seat =
        (old.closed == 0 && open < fresh.seats.size() && !plan_.added_hosts.empty()) ||
        (old.closed == 0 && lacks_witness(controller, had));
    if (resizing_.healed.contains(controller.name) && !gains_a_seat && fresh.pinned.empty() &&
        old.pinned.empty() && open >= 3 && open <= fresh.seats.size() &&
        std::ranges::all_of(had, stays))
      return timed(controller, old, fresh);
    Names hosts = fresh.pinned.empty() ? had : fresh.pinned;
    for (std::string& host : hosts) {
      if (!hosts_.contains(host)) host.clear();
    }
    // A successor takes the rank of the host that it follows.
    hosts.resize(std::max(hosts.size(), fresh.seats.size()));
    for (std::string& host : hosts) {
      const std::size_t held = hosts.size() - std::ranges::count(hosts, "");
      if (!host.empty() || held >= fresh.seats.size()) continue;
      host = successor(hosts, {});
      if (old.founding != 0 && held >= 3 && resizing_.down.contains(host)) host.clear();
    }
    std::erase(hosts, "");
    hosts.resize(std::min(hosts.size(), fresh.seats.size()));
    Placement ranked{hosts};
    if (fresh.pinned.empty()) part_racks(ranked, 1);
    if (fresh.pinned.empty() && controller.standbys > 1 && hosts != had) part_racks(ranked, 2);
    hosts = with_witness(controller, ranked.preferred());
    if (fresh.pinned.empty() && plant::has_seat_for_tie_breaker(controller))
      hosts = arranged(plant::set_tie_breaker_apart, controller, hosts);
    Placement next = timed(controller, arrived_at(old, hosts), fresh);
    if (!keeps_hosts(old, hosts)) plan_.reseated.push_back(controller.name);
    note_hosts(controller.name, old, next);
    return next;
  }

  [[nodiscard]] Names with_witness(const plant::Controller& controller, const Names& names) const {
    return plant::has_witness(to_) ? arranged(plant::seat_witness, controller, names) : names;
  }

  /// The hosts as a function of plant/placement/rooms.hpp leaves them.
  [[nodiscard]] Names arranged(decltype(plant::seat_witness)& arrange,
                               const plant::Controller& controller, Names names) const {
    std::vector<std::uint32_t> hosts;
    for (const std::string& name : names) hosts.push_back(to_.host_index(name));
    arrange(to_, controller, hosts);
    names.clear();
    for (const std::uint32_t host : hosts) names.push_back(to_.hosts[host].name);
    return names;
  }

  [[nodiscard]] bool lacks_witness(const plant::Controller& controller, const Names& hosts) const {
    const auto is_witness = [&](const std::string& name) {
      return hosts_.contains(name) && hosts_.at(name)->witness;
    };
    return controller.standbys > 0 && plant::has_witness(to_) &&
           std::ranges::none_of(hosts, is_witness);
  }

  /// No primary can take it anywhere, so other hosts than it had are a move.
  Placement returned(const plant::Controller& controller, const Placement& old,
                     const Placement& fresh) {
    const Names had = old.preferred();
    const bool has_hosts =
        std::ranges::all_of(had, [&](const auto& host) { return hosts_.contains(host); });
    const bool fits = fresh.pinned.empty() ? (had.size() > 1) == (fresh.seats.size() > 1)
                                           : std::ranges::is_permutation(had, fresh.pinned);
    Placement next =
        has_hosts && fits ? timed(controller, old, fresh) : relocated(controller, old, fresh);
    if (!fresh.pinned.empty()) {
      next.prefer(fresh.pinned);
    } else if (lacks_witness(controller, next.preferred())) {
      // Its primary takes the witness in once it runs.
      next = step_towards(next, with_witness(controller, next.preferred()), std::nullopt);
    }
    if (!keeps_hosts(old, next.seats)) plan_.bereft.push_back(controller.name);
    return next;
  }

  /// Gives it all that is no matter of seats.
  Placement timed(const plant::Controller& controller, Placement next, const Placement& fresh) {
    const auto old = old_controllers_.find(controller.name);
    next.pinned = fresh.pinned;
    if (old != old_controllers_.end() && !changes_thread(*old->second, controller) &&
        (old->second->period == controller.period || takes_settings_live(*old->second, controller)))
      return next;
    next.period_class = fresh.period_class;
    next.phase_ns = fresh.phase_ns;
    return next;
  }

  void note_hosts(const std::string& controller, const Placement& from, const Placement& to) {
    note_preference(controller, from, to);
    if (from.founding != to.founding && from.seats == to.seats)
      plan_.text += fmt::format("> controller {}: its empty seats cease to count\n", controller);
    for (const std::string& host : from.preferred()) {
      if (!has(to.seats, host)) ++seats_lost_[host];
    }
    for (const std::string& host : to.preferred()) {
      if (!has(from.seats, host)) ++seats_gained_[host];
    }
  }

  /// For a plant at Level::k0_7, where a running controller keeps its number of seats.
  Placement under_fixed_seats(const plant::Controller& controller, const Placement& placement,
                              const Placement& fresh) {
    const bool is_new = !old_controllers_.contains(controller.name);
    const std::optional<Names> seats = succeed(placement, fresh);
    Placement next = seats ? continued(controller, placement, fresh, *seats)
                           : relocated(controller, placement, fresh);
    if ((is_new || !seats) && !keeps_hosts(placement, next.seats))
      plan_.bereft.push_back(controller.name);
    if (!is_new && !seats) {
      plan_.relocated.push_back(controller.name);
      plan_.reseated.push_back(controller.name);
    }
    return next;
  }

  /// The placement in which `seats` have succeeded the old ones.
  Placement continued(const plant::Controller& controller, const Placement& placement,
                      const Placement& fresh, const Names& seats) {
    const bool is_new = !old_controllers_.contains(controller.name);
    if (!is_new) note_succession(controller.name, placement.seats, seats);
    Placement next =
        timed(controller, {seats, {}, placement.period_class, placement.phase_ns, placement.order},
              fresh);
    if (!fresh.pinned.empty() && fresh.pinned != placement.pinned) {
      next.prefer(fresh.pinned);
    }
    if (fresh.pinned.empty()) {
      part_racks(next, 1);
      // A placement may have had its reasons to do without a third rack.
      if (controller.standbys > 1 && seats != placement.seats) part_racks(next, 2);
    }
    if (!is_new && may_resize(controller, next)) resize(controller.name, placement, fresh, next);
    if (!is_new) note_preference(controller.name, placement, next);
    return next;
  }

  /// The placement with the hosts that are pinned, or else with the best of those that it had.
  Placement relocated(const plant::Controller& controller, const Placement& old, Placement next) {
    Names hosts = next.pinned.empty() ? old.preferred() : next.pinned;
    std::erase_if(hosts, [&](const std::string& host) { return !hosts_.contains(host); });
    if (next.pinned.empty()) hosts = with_witness(controller, hosts);
    while (hosts.size() < next.seats.size()) hosts.push_back(successor(hosts, {}));
    hosts.resize(next.seats.size());
    next.seats = hosts;
    std::ranges::stable_sort(next.seats, {}, [&](const std::string& host) {
      return std::ranges::find(old.seats, host);
    });
    // A host ends its copy only if the seats change in number, or its own gets another number.
    while (next.seats.size() == old.seats.size() &&
           !std::ranges::equal(next.seats, old.seats, std::not_equal_to())) {
      std::ranges::next_permutation(next.seats);
    }
    next.prefer(hosts);
    return next;
  }

  /// A resize ends a run that `vplc start` would go on with, so it needs a reason.
  [[nodiscard]] bool may_resize(const plant::Controller& controller, const Placement& next) const {
    if (!resizing_.stopped.contains(controller.name)) return false;
    const plant::Controller& old = *old_controllers_.at(controller.name);
    if (resizing_.always || !lasting_changes(old, controller).empty()) return true;
    plant::Controller unresized = controller;
    put(next, to_, unresized);
    return plant::is_unseated_by_one_death(to_, unresized) &&
           !plant::is_unseated_by_one_death(from_, old);
  }

  /// Drops the empty seats and adds others, as far as the hosts that know of its runs stay at least
  /// half. Only as many as must get another number.
  void resize(const std::string& controller, const Placement& old, const Placement& fresh,
              Placement& next) {
    Names seats = next.seats;
    for (auto hole = seats.end(); (hole = std::ranges::find(seats, "")) != seats.end();) {
      std::swap(*hole, seats.back());
      seats.pop_back();
    }
    Names hosts = next.preferred();
    const std::size_t knowing =
        std::ranges::count_if(seats, [&](const std::string& host) { return has(old.seats, host); });
    while (seats.size() < std::min(fresh.seats.size(), 2 * knowing)) {
      hosts.push_back(successor(seats, fresh.pinned));
      seats.push_back(hosts.back());
    }
    if (seats.size() == old.seats.size()) return;
    next.seats = std::move(seats);
    next.prefer(hosts);
    plan_.resized.push_back(controller);
    if (!has(plan_.reseated, controller)) plan_.reseated.push_back(controller);
  }

  /// The standby of that rank is the best seat in a rack that no better copy is in.
  void part_racks(Placement& placement, std::ptrdiff_t rank) const {
    Names hosts = placement.preferred();
    const auto place = hosts.begin() + std::min(rank, std::ssize(hosts));
    const auto apart = std::find_if(place, hosts.end(), [&](const std::string& host) {
      return std::none_of(hosts.begin(), place, [&](const std::string& better) {
        return hosts_.at(host)->rack == hosts_.at(better)->rack;
      });
    });
    if (apart == hosts.end() || apart == place) return;
    std::rotate(place, apart, apart + 1);
    placement.prefer(hosts);
  }

  /// Every host that stays keeps its seat, and the others' seats go to new hosts or stay empty.
  /// Nothing if that does not give what the description asks for, or would not be safe.
  std::optional<Names> succeed(const Placement& old, const Placement& fresh) {
    Names seats = old.seats;
    std::size_t vacated = 0;
    for (std::string& host : seats) {
      if (host.empty() || hosts_.contains(host)) continue;
      host.clear();
      ++vacated;
    }
    // New hosts know of no run, so they must be no majority. Further seats wait for a later deploy.
    if (2 * vacated > seats.size()) return std::nullopt;
    std::size_t room = seats.size() / 2;
    for (std::string& host : seats) {
      if (!host.empty() || room == 0) continue;
      host = successor(seats, fresh.pinned);
      room -= host.empty() ? 0 : 1;
    }
    Names taken = seats;
    std::erase(taken, "");
    const bool can_start = 2 * taken.size() > seats.size();
    const bool same_standbys = (taken.size() > 1) == (fresh.seats.size() > 1);
    const bool as_pinned = fresh.pinned.empty() || std::ranges::is_permutation(taken, fresh.pinned);
    return can_start && same_standbys && as_pinned ? std::optional(seats) : std::nullopt;
  }

  /// Empty if every host that may have a seat has one.
  std::string successor(const Names& seats, const Names& pinned) {
    const auto drawbacks = [&](const std::string& name) {
      const auto in_its_rack = std::ranges::count_if(seats, [&](const std::string& other) {
        return !other.empty() && hosts_.at(other)->rack == hosts_.at(name)->rack;
      });
      return std::tuple(plan_.changes_seats_live && resizing_.down.contains(name),
                        !has(plan_.added_hosts, name), in_its_rack, seats_held_[name]);
    };
    std::string best;
    for (const auto& [name, host] : hosts_) {
      if (has(seats, name) || !(pinned.empty() || has(pinned, name))) continue;
      if (best.empty() || drawbacks(name) < drawbacks(best)) best = name;
    }
    ++seats_held_[best];
    return best;
  }

  void note_succession(const std::string& controller, const Names& from, const Names& to) {
    if (from != to) plan_.reseated.push_back(controller);
    for (std::size_t seat = 0; seat < from.size(); ++seat) {
      if (from[seat] != to[seat]) ++successions_[{from[seat], to[seat]}];
    }
  }

  void note_preference(const std::string& controller, const Placement& from, const Placement& to) {
    reopens_ = reopens_ || from.closed != 0;
    if (from.seats != to.seats || from.preferred() == to.preferred()) return;
    plan_.text +=
        fmt::format("> controller {}: prefers {}\n", controller, fmt::join(to.preferred(), ", "));
  }

  void describe_controllers() {
    if (reopens_) plan_.text += "~ the seats that an interrupted deploy left closed\n";
    for (const auto& [hosts, count] : successions_) {
      const auto& [old, next] = hosts;
      plan_.text +=
          fmt::format("  seats {} that {}: {}\n", old.empty() ? "with no host" : "of " + old,
                      next.empty() ? "stay empty" : "go to " + next, count);
    }
    for (const auto& [host, count] : seats_lost_)
      plan_.text += fmt::format("  seats that {} gives up: {}\n", host, count);
    for (const auto& [host, count] : seats_gained_)
      plan_.text += fmt::format("  seats that go to {}: {}\n", host, count);
    if (from_.trusts_disks != to_.trusts_disks)
      plan_.text += fmt::format("~ trust_disks = {}\n", to_.trusts_disks);
    auto gone = old_controllers_;
    for (plant::Controller& controller : to_.controllers) {
      const auto old = gone.extract(controller.name);
      if (!old) {
        const Names hosts = plan_.placements.at(controller.name).preferred();
        plan_.text +=
            fmt::format("+ controller {}, on {}\n", controller.name, fmt::join(hosts, ", "));
        if (has(unfounded_, controller.name))
          plan_.text += "  For its first start, give `vplc format` on each of its new hosts\n";
        if (!has(plan_.returned, controller.name)) note_new_couplers(controller, 0);
        if (const auto former = plan_.former_maps.extract(controller.name))
          keep_places(former.mapped(), controller);
        continue;
      }
      compare_builds(*old.mapped(), controller);
      if (old.mapped()->restarts_unasked != controller.restarts_unasked) {
        plan_.text += fmt::format("~ controller {}: after_power_loss = {:?}\n", controller.name,
                                  controller.restarts_unasked ? "restart" : "wait");
      }
    }
    for (const std::string& name : plan_.bereft) {
      plan_.text +=
          fmt::format("! controller {} loses a host that may have its newest values\n", name);
    }
    for (const auto& [name, controller] : gone) {
      plan_.removed.push_back(name);
      if (!places_of(controller->io).empty()) plan_.former_maps[name] = controller->io;
      plan_.text += fmt::format("- controller {}\n", name);
    }
  }

  void note_new_couplers(const plant::Controller& controller, CouplerSet had) {
    const CouplerSet gained = controller.io.in_use() & ~had;
    if (gained != 0) plan_.new_couplers[controller.name] = gained;
  }

  [[nodiscard]] bool changes_thread(const plant::Controller& old,
                                    const plant::Controller& next) const {
    return new_threads_ && halted_.contains(next.name) && next.period != old.first_period() &&
           next.period_class != old.period_class;
  }

  /// One that is halted begins a new run with other settings, and so gets the threads for its
  /// period, and new connections. Hosts tell that run by first settings that differ.
  [[nodiscard]] bool takes_settings_live(const plant::Controller& old,
                                         const plant::Controller& next) const {
    if (to_.level < Level::k0_8 || changes_thread(old, next)) return false;
    if (!halted_.contains(next.name)) return true;
    const Rewiring live = rewire_with_settings(old, next);
    if (!live.obstacle.empty()) return false;
    const std::optional<SettingsHistory>& history = live.io.settings;
    return !history || history->present == history->first ||
           (next.period == old.period && next.stop_on_standby_loss == old.stop_on_standby_loss &&
            !changes_a_coupler(old.io, live.io));
  }

  /// The aspects that end its run, apart from its couplers and seats.
  [[nodiscard]] Names lasting_changes(const plant::Controller& old,
                                      const plant::Controller& next) const {
    plant::Controller outline{.period = next.period,
                              .standbys = next.standbys,
                              .stop_on_standby_loss = next.stop_on_standby_loss,
                              .field = next.field,
                              .model = next.model,
                              .founding = next.founding};
    const bool has_settings = old.io.settings || old.period != next.period ||
                              old.stop_on_standby_loss != next.stop_on_standby_loss;
    if (has_settings && takes_settings_live(old, next)) {
      outline.io.settings = old.io.settings;
      outline.period = old.period;
      outline.stop_on_standby_loss = old.stop_on_standby_loss;
    }
    return differences(plant::lasting_build_of(from_, old), plant::lasting_build_of(to_, outline));
  }

  [[nodiscard]] Rewiring rewiring_of(const plant::Controller& old,
                                     const plant::Controller& next) const {
    if (old.io == next.io && old.period == next.period &&
        old.stop_on_standby_loss == next.stop_on_standby_loss && !changes_thread(old, next)) {
      return {old.io};
    }
    if (takes_settings_live(old, next)) return rewire_with_settings(old, next);
    const plant::Controller built{.name = old.name, .io = as_built(old.io), .model = old.model};
    return built.io == next.io ? Rewiring{built.io} : rewire(built, next.io);
  }

  void compare_builds(const plant::Controller& old, plant::Controller& controller) {
    Rewiring rewiring = rewiring_of(old, controller);
    Names aspects = lasting_changes(old, controller);
    if (has(plan_.resized, controller.name)) {
      if (aspects.empty() && rewiring.obstacle.empty()) plan_.only_resized.insert(controller.name);
      aspects.emplace_back("number of seats");
    }
    if (has(plan_.relocated, controller.name)) {
      aspects.push_back(fmt::format(
          "hosts ({})", fmt::join(plan_.placements.at(controller.name).preferred(), ", ")));
    }
    if (aspects.empty() && rewiring.obstacle.empty()) {
      plan_.text += rewiring.text;
      if (old.standbys != controller.standbys) {
        plan_.text +=
            fmt::format("> controller {}: standbys = {}\n", controller.name, controller.standbys);
      }
      if (rewiring.io != controller.io) plan_.maps[controller.name] = rewiring.io;
      controller.io = std::move(rewiring.io);
      note_new_couplers(controller, old.io.in_use());
      return;
    }
    const bool only_couplers = aspects.empty();
    if (as_built(rewiring.io) != as_built(old.io)) aspects.insert(aspects.begin(), "couplers");
    plan_.rebuilt.push_back(controller.name);
    plan_.text +=
        fmt::format("~ controller {}: its {}\n", controller.name, fmt::join(aspects, ", "));
    if (has(plan_.bereft, controller.name)) {
      plan_.text += "  That ends its run. Carry its retained values over with `vplc backup`\n";
    } else if (has(plan_.resized, controller.name) || has(plan_.relocated, controller.name)) {
      plan_.text +=
          "  That ends its run: it keeps its retained values, but no others, and no forces\n";
    }
    if (has(plan_.relocated, controller.name))
      plan_.text += "  After `vplc upgrade --commit` it could move while it runs\n";
    if (only_couplers)
      plan_.text += fmt::format("  It has to stop, because {}\n", rewiring.obstacle);
    keep_places(old.io, controller);
    // Hosts begin a new run only for a map that does not continue theirs.
    if (only_couplers && plan_.maps.contains(controller.name) && extends(controller.io, old.io))
      plan_.maps[controller.name].added = controller.io.added = controller.io.removed;
  }

  void keep_places(const IoMap& old, plant::Controller& controller) {
    const std::optional<IoMap> kept = with_places_kept(old, controller);
    if (kept == controller.io) return;
    if (!new_places_ && kept) plan_.maps[controller.name] = controller.io = *kept;
    if (!new_places_ && !kept) plan_.displaced.push_back(controller.name);
    for (const auto& [name, at] : places_of(controller.io)) {
      plan_.text += fmt::format("  coupler {}/{}: post {}, place {}\n", controller.name, name,
                                at.first, at.second);
    }
  }

  const plant::Plant& from_;
  plant::Plant& to_;
  const Resizing& resizing_;
  const bool new_places_;
  const bool new_threads_;
  const std::set<std::string>& halted_;
  std::map<std::string, const plant::Controller*> old_controllers_;
  std::map<std::string, const plant::Host*> hosts_;
  std::map<Duration, std::uint32_t> class_of_;
  std::map<std::string, std::size_t> seats_held_;
  /// How many seats pass from one host to another.
  std::map<std::pair<std::string, std::string>, std::size_t> successions_;
  /// By host.
  std::map<std::string, std::size_t> seats_lost_;
  std::map<std::string, std::size_t> seats_gained_;
  /// New controllers that cannot begin without a new host.
  Names unfounded_;
  bool reopens_ = false;
  bool is_retuned_ = false;
  Reshaping plan_;
};

}  // namespace

void Reshaping::settle(Revision& revision) const {
  revision.placements = placements;
  revision.former_maps = former_maps;
  for (auto& [name, sources] : revision.controllers) {
    sources.io = maps.contains(name) ? std::optional(maps.at(name)) : std::nullopt;
  }
}

Reshaping reshape(const plant::Plant& from, const std::map<std::string, Placement>& placements,
                  plant::Plant& to, const Resizing& resizing, const Cabinets& cabinets) {
  return Planner(from, placements, to, resizing, cabinets).run();
}

}  // namespace vplc::deploy
