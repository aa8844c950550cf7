#include "deploy/plan/objections.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/bits.hpp"
#include "deploy/plan/device_moves.hpp"
#include "deploy/plan/overload.hpp"
#include "plant/placement/placement.hpp"

namespace vplc::deploy {
namespace {

class Objections {
 public:
  Objections(const Reshaping& change, const plant::Plant& plant, const client::PlantStatus& status)
      : change_(change), plant_(plant), status_(status) {}

  void require_halted(const std::string& name) {
    const std::uint32_t index = plant_.controller_index(name);
    const client::ControllerStatus& seen = status_.controllers[index];
    if (seen.halts.need_operator()) return;
    if (seen.state == client::State::stopped) {
      lines.insert(name + " only waits, and may go on by itself. Stop it first, with `vplc stop`");
    } else if (seen.primary || seen.state == client::State::degraded) {
      lines.insert(name + " is running. Stop it first, with `vplc stop`");
    } else if (!seen.stranded.empty()) {
      lines.insert(
          fmt::format("{} has a copy on {} that may go on by itself. Mend the network, or `vplc "
                      "resume` it, and "
                      "then stop it",
                      name, plant_.hosts[seen.stranded.front()].name));
    } else {
      require_hosts_of(name);  // It may be running on one that does not answer.
    }
  }

  void require_no_forces(const std::string& name) {
    if (status_.controllers[plant_.controller_index(name)].forces == 0) return;
    lines.insert(name +
                 " begins a new run, which its forces would not outlive. Release them first");
  }

  void require_no_scans_on(const std::string& link, const std::string& receiver) {
    const client::ControllerStatus& seen = status_.controllers[plant_.controller_index(receiver)];
    if (seen.halts.need_operator() || seen.state == client::State::lost) return;
    lines.insert(fmt::format(
        "{} would run on an old value, and not know it, while the link {} changes. Stop it first. "
        "Or add and remove links in deploys of their own, while their senders run. Or give the "
        "link `valid`, `substitute` or `hold_inputs`, both before and after the change. To hold a "
        "new variable, it needs `initial` too",
        receiver, link));
  }

  void require_not_lost(const plant::Controller& next) {
    const plant::Controller* const old = plant_.find_controller(next.id);
    if (old == nullptr || old->restarts_unasked) return;
    if (status_.controllers[old - plant_.controllers.data()].primary) return;
    lines.insert(next.name +
                 " has no primary, so its new `after_power_loss` could start the machine at once. "
                 "Resume it first");
  }

  /// Its seats and its settings change at different moments.
  void require_no_wait_for_standby(const plant::Controller& next) {
    const plant::Controller* const old = plant_.find_controller(next.id);
    if (old == nullptr || (old->standbys == 0) == (next.standbys == 0) ||
        !(old->stop_on_standby_loss || next.stop_on_standby_loss) ||
        status_.controllers[old - plant_.controllers.data()].halts.need_operator())
      return;
    lines.insert(next.name +
                 " would wait for a standby that it lacks. Change `on_standby_loss` in a deploy of "
                 "its own, while it has one");
  }

  /// So that none of them is left with the old view of the controller.
  void require_hosts_of(const std::string& name) {
    for (const std::uint32_t host : plant_.controllers[plant_.controller_index(name)].seats) {
      if (status_.hosts[host] || is_removed(host)) continue;
      lines.insert(plant_.hosts[host].name +
                   " does not answer, and has a seat in a controller that changes. Start it, or "
                   "remove it too");
    }
  }

  /// So that no start, which counts seats, is under way while a seat has two hosts, and the
  /// seats that know of no run are no majority afterwards.
  void require_running_elsewhere(const std::string& name) {
    const std::uint32_t index = plant_.controller_index(name);
    const client::ControllerStatus& seen = status_.controllers[index];
    if (std::ranges::all_of(plant_.controllers[index].seats,
                            std::bind_front(&Objections::is_removed, this)))
      lines.insert(name + " would lose all of its hosts. First relocate it, with the key `hosts`");
    if (!seen.primary) lines.insert(name + " has no primary. Resume it first");
    if (seen.unaware) {
      lines.insert(fmt::format("{} has not heard that {} runs. Check its network, and try again",
                               plant_.hosts[*seen.unaware].name, name));
    }
    if (seen.primary && is_removed(*seen.primary)) require_drained(*seen.primary);
    for (const std::uint32_t host : seen.members) {
      if (is_removed(host)) require_drained(host);
    }
  }

  /// A step needs half of the members, and a host in service gives way only to one that is too.
  void require_way(const std::string& name, const plant::Plant& to) {
    const std::uint32_t index = plant_.controller_index(name);
    const plant::Controller& old = plant_.controllers[index];
    const plant::Controller& next = to.controllers[to.controller_index(name)];
    std::vector<std::string_view> silent;
    const std::uint8_t counted = status_.controllers[index].counted_seats;
    for (const std::size_t seat : Bits(std::uint64_t{counted})) {
      const std::optional<std::uint32_t> host = old.host_at(seat);
      if (host && !status_.hosts[*host]) silent.push_back(plant_.hosts[*host].name);
    }
    if (2 * std::ssize(silent) > std::popcount(counted)) {
      lines.insert(fmt::format(
          "most hosts of {} do not answer: {}. Start one again, or an empty host under its name",
          name, fmt::join(silent, ", ")));
    }
    const auto leaves_a_host = [&](std::uint32_t host) {
      return !is_removed(host) && status_.hosts[host] &&
             !has_bit(old.closed_seats, *old.seat_of(host)) &&
             !next.seat_of(to.host_index(plant_.hosts[host].name));
    };
    if (!next.pinned || std::ranges::none_of(old.seats, leaves_a_host)) return;
    for (const std::uint32_t host : next.seats) {
      const auto known = std::ranges::find(plant_.hosts, to.hosts[host].name, &plant::Host::name);
      const std::uint32_t at = known - plant_.hosts.begin();
      if (known != plant_.hosts.end() &&
          (old.seat_of(at) || (status_.hosts[at] && !status_.hosts[at]->draining)))
        continue;
      lines.insert(fmt::format(
          "{} cannot move to {}, which is not in service. First {}", name, to.hosts[host].name,
          known == plant_.hosts.end() ? "add that host by a deploy of its own, and start it"
          : status_.hosts[at]         ? "run `vplc drain --undo`"
                                      : "start that host"));
    }
  }

  /// A host takes its disk with it, so those that stay must have the confirmed writes.
  void require_saved(const std::string& name) {
    const std::uint32_t index = plant_.controller_index(name);
    const client::ControllerStatus& seen = status_.controllers[index];
    const auto leaves = [&](std::uint32_t host) { return is_removed(host); };
    if (!seen.primary || !seen.writes_unsaved) return;
    if (std::ranges::none_of(plant_.controllers[index].seats, leaves)) return;
    const std::string& primary = plant_.hosts[*seen.primary].name;
    const auto stays = [&](std::uint32_t host) { return host != seen.primary && !leaves(host); };
    if (plant_.controllers[index].seats.size() <= 2) {
      lines.insert(
          fmt::format("{} has not saved the confirmed writes of {}. Check its disk, and try again",
                      primary, name));
    } else if (std::ranges::none_of(plant_.controllers[index].seats, stays)) {
      lines.insert(name +
                   " would have its confirmed writes on one disk. Remove one host at a time");
    } else if (seen.standbys.empty()) {
      lines.insert(fmt::format(
          "{} has no standby, so its confirmed writes could be left on one disk. Put another of "
          "its hosts in service, with `vplc drain --undo`, and try again once it is protected",
          name));
    } else {
      lines.insert(fmt::format(
          "{} or {} has not saved the confirmed writes of {}. Check their disks, and try again",
          primary, plant_.hosts[seen.standbys.front()].name, name));
    }
  }

  void require_drained(std::uint32_t host) {
    lines.insert(plant_.hosts[host].name + " is in service. Empty it first, with `vplc drain`");
  }

  /// Of one that does not answer, only the primaries can tell.
  void require_no_copies_on(std::uint32_t host) {
    if (status_.hosts[host] && !status_.hosts[host]->vacated) return require_drained(host);
    for (const std::uint32_t index : plant_.all_controllers()) {
      const client::ControllerStatus& seen = status_.controllers[index];
      if (seen.primary == host || std::ranges::count(seen.members, host) > 0)
        return require_drained(host);
      if (status_.hosts[host] || seen.primary || !plant_.controllers[index].seat_of(host)) continue;
      lines.insert(fmt::format("{} does not answer, and may be running {}. Start it, and drain it",
                               plant_.hosts[host].name, plant_.controllers[index].name));
      return;
    }
  }

  std::set<std::string> lines;

 private:
  [[nodiscard]] bool is_removed(std::uint32_t host) const {
    return std::ranges::count(change_.removed_hosts, plant_.hosts[host].name) > 0;
  }

  const Reshaping& change_;
  const plant::Plant& plant_;
  const client::PlantStatus& status_;
};

}  // namespace

std::vector<std::string> objections_to(const Reshaping& change, const plant::Plant& from,
                                       const plant::Plant& to, const client::PlantStatus& status) {
  Objections objections(change, from, status);
  for (const std::string& what : change.need_stop) {
    objections.lines.insert("only a stopped plant can change " + what);
  }
  for (const std::string& name : change.removed) objections.require_halted(name);
  for (const std::string& name : change.rebuilt) {
    objections.require_halted(name);
    objections.require_hosts_of(name);
    objections.require_no_forces(name);
  }
  for (const auto& [name, link] : change.relinked) objections.require_no_scans_on(link, name);
  for (const std::string& name : change.reseated) {
    objections.require_running_elsewhere(name);
    objections.require_saved(name);
    change.changes_seats_live ? objections.require_way(name, to)
                              : objections.require_hosts_of(name);
  }
  for (const std::string& name : change.removed_hosts) {
    const std::uint32_t host = from.host_index(name);
    if (status.hosts[host] && !status.hosts[host]->vacated) objections.require_drained(host);
  }
  for (const std::string& name : change.altered_hosts)
    objections.require_no_copies_on(from.host_index(name));
  for (const plant::Controller& controller : to.controllers) {
    if (controller.restarts_unasked) objections.require_not_lost(controller);
    if (change.changes_seats_live) objections.require_no_wait_for_standby(controller);
    if (change.changes_seats_live || !plant::is_unseated_by_one_death(to, controller)) continue;
    const plant::Controller* const old = from.find_controller(controller.id);
    if (old == nullptr || plant::is_unseated_by_one_death(from, *old)) continue;
    objections.lines.insert(fmt::format(
        "{} would not outlive one host's death, since its {} seats cannot change while it runs. "
        "Run `vplc upgrade --commit` first, or stop it with `vplc stop`{}",
        controller.name, controller.numbered_seats().size(),
        change.removed_hosts.empty() ? "" : ", or add another host in the same deploy"));
  }
  for (const std::string& line : new_flaws(from, to)) objections.lines.insert(line);
  if (!change.text.empty()) {
    for (const std::string& line : device_moves(from, to)) objections.lines.insert(line);
  }
  return {objections.lines.begin(), objections.lines.end()};
}

}  // namespace vplc::deploy
