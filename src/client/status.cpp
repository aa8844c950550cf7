#include "client/status.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>
#include <unordered_map>

#include "base/bits.hpp"
#include "plant/placement/exposure.hpp"
#include "plant/placement/placement.hpp"

namespace vplc::client {
namespace {

using replica::Role;
using replica::RunState;

struct Witness {
  std::uint32_t host;
  const SeatReport* seat;
};

bool has(const std::vector<std::uint32_t>& hosts, std::optional<std::uint32_t> host) {
  return std::ranges::count(hosts, host) > 0;
}

/// The primary names only seats. Until the first deploy, an edited description can give a seat to
/// another host than the running plant does, so a standby's own word comes first.
void find_standbys(const plant::Controller& controller, const replica::SeatStatus& primary,
                   const std::vector<Witness>& witnesses, ControllerStatus& status) {
  std::vector<std::uint32_t> by_own_word;
  for (const Witness& each : witnesses) {
    const replica::SeatStatus& seat = each.seat->status;
    if ((primary.state == RunState::protected_ || primary.lacks_witness) &&
        seat.role == Role::standby && seat.epoch == primary.epoch) {
      by_own_word.push_back(each.host);
    }
  }
  std::vector<std::uint32_t> unnamed = by_own_word;
  for (const std::size_t seat : Bits(primary.members)) {
    if (const std::optional<std::uint32_t> host = controller.host_at(seat)) {
      status.members.push_back(*host);
      std::erase(unnamed, *host);
    }
  }
  for (const wire::SeatIndex seat : {primary.standby, primary.second_standby}) {
    std::optional<std::uint32_t> host = controller.host_at(seat);
    if (seat != wire::kNoSeat && !has(by_own_word, host) && !unnamed.empty()) {
      host = unnamed.front();
    }
    if (!host) continue;
    std::erase(unnamed, *host);
    status.standbys.push_back(*host);
    if (!has(status.members, host)) status.members.push_back(*host);
  }
}

ControllerStatus believe_primary(const plant::Controller& controller, const Witness& primary,
                                 const std::vector<Witness>& witnesses) {
  const replica::SeatStatus& seat = primary.seat->status;
  ControllerStatus status{.state = state_of(seat.state),
                          .primary = primary.host,
                          .epoch = seat.epoch,
                          .cycle = seat.cycle,
                          .forces = seat.forces,
                          .edition = seat.edition,
                          .fault = primary.seat->fault,
                          .silent_couplers = primary.seat->silent_couplers,
                          .totals = primary.seat->totals,
                          .writes_unsaved = seat.writes_unsaved,
                          .locked_couplers = primary.seat->locked_couplers};
  status.silent_links = primary.seat->silent_links;
  status.maybe_locked_couplers = primary.seat->maybe_locked_couplers;
  status.unconfirmed_couplers = primary.seat->unconfirmed_couplers;
  status.stand_ins = primary.seat->stand_ins;
  status.stands_still = primary.seat->stands_still;
  if (!is_running(seat.state)) status.halts = seat.halts;
  status.cut_off_seats = seat.cut_off;
  status.witness_seats = seat.witnesses;
  status.counted_seats = seat.counted;
  status.seats_changing = seat.seats_changing;
  status.seats_to_change = seat.seats_to_change;
  status.lacks_inputs = seat.lacks_inputs;
  status.lacks_witness = seat.lacks_witness;
  status.outputs_unknown = seat.outputs_unknown;
  status.standbys_wanted = standbys_wanted(controller, seat);
  find_standbys(controller, seat, witnesses, status);
  return status;
}

/// Hosts answer at different moments. If a learner's primary answers that it has no live copy, and
/// has not restarted, then the copies have moved in between.
bool has_moved(const plant::Controller& controller, const std::vector<Witness>& witnesses,
               const PlantStatus& plant) {
  return std::ranges::any_of(witnesses, [&](const Witness& each) {
    const std::optional<std::uint32_t> primary = controller.host_at(each.seat->status.primary);
    if (each.seat->status.role != Role::learner || !primary || !plant.hosts[*primary]) return false;
    const auto said = std::ranges::find(witnesses, *primary, &Witness::host);
    return said == witnesses.end() || said->seat->status.role == Role::learner;
  });
}

bool has_idle_copy(const std::optional<HostReport>& host, const plant::Controller& controller) {
  return host && std::ranges::any_of(host->vacant, [&](const VacantSeat& seat) {
           return seat.controller == controller.id && seat.has_copy;
         });
}

const replica::SeatStatus* seat_on(const HostReport& host, const plant::Controller& controller) {
  const auto seat = std::ranges::find(
      host.seats, controller.id, [](const SeatReport& each) { return each.status.controller; });
  return seat != host.seats.end() ? &seat->status : nullptr;
}

/// Whether its seat has found that the controller does not start from what its disk has.
bool has_spoken(const HostReport& host, const plant::Controller& controller) {
  if (const auto* seat = seat_on(host, controller)) return seat->role != Role::starting;
  return std::ranges::count(host.vacant, controller.id, &VacantSeat::controller) > 0;
}

/// A stuck copy cannot tell a host that is gone from one that it cannot reach. Their own answers
/// can.
bool may_go_on(const plant::Controller& controller, const replica::SeatStatus& stuck,
               const std::vector<Witness>& witnesses, const PlantStatus& plant) {
  std::uint64_t up = 0;
  std::uint64_t copies = 0;
  for (const wire::SeatIndex seat : Bits(stuck.awaited_witnesses | stuck.awaited_copies)) {
    const std::optional<std::uint32_t> host = controller.host_at(seat);
    if (!host) continue;
    if (plant.hosts[*host]) up |= bit(seat);
    const auto said = std::ranges::find(witnesses, *host, &Witness::host);
    const bool may_have_copy = said != witnesses.end()
                                   ? said->seat->status.epoch != wire::Epoch::none
                                   : has_idle_copy(plant.hosts[*host], controller);
    if (may_have_copy) copies |= bit(seat);
  }
  return stuck.stranded || (stuck.awaited_witnesses & up) != 0 ||
         (stuck.awaited_copies != 0 && (stuck.awaited_copies & ~copies) == 0);
}

/// It drives stock devices with outputs, and some host of it answers, so the plant is not just off.
bool may_have_left_outputs_on(const plant::Controller& controller, const PlantStatus& plant) {
  const auto has_outputs = [](const CouplerMap& each) { return each.outputs.size > 0; };
  const auto answers = [&](std::uint32_t host) { return plant.hosts[host].has_value(); };
  return controller.io.is_direct() && std::ranges::any_of(controller.io.couplers, has_outputs) &&
         std::ranges::any_of(controller.seats, answers);
}

ControllerStatus judge(const plant::Controller& controller, const std::vector<Witness>& witnesses,
                       const PlantStatus& plant) {
  const auto newest = [&](Role role) {
    const Witness* found = nullptr;
    for (const Witness& each : witnesses) {
      if (each.seat->status.role != role) continue;
      if (found == nullptr || each.seat->status.epoch > found->seat->status.epoch) found = &each;
    }
    return found;
  };
  if (const Witness* primary = newest(Role::primary)) {
    ControllerStatus status = believe_primary(controller, *primary, witnesses);
    const auto unaware = std::ranges::find_if(witnesses, [](const Witness& each) {
      const replica::SeatStatus& seat = each.seat->status;
      return (seat.role == Role::starting || seat.role == Role::lost) &&
             seat.epoch == wire::Epoch::none;
    });
    if (unaware != witnesses.end()) status.unaware = unaware->host;
    return status;
  }

  ControllerStatus status{.standbys_wanted = plant::usual_standbys(controller)};
  bool has_heir = false;
  for (const Witness& each : witnesses) {
    status.epoch = std::max(status.epoch, each.seat->status.epoch);
    status.cycle = std::max(status.cycle, each.seat->status.cycle);
    if (each.seat->status.role == Role::learner) {
      has_heir = has_heir || each.seat->status.stranded;
    } else if (may_go_on(controller, each.seat->status, witnesses, plant)) {
      status.stranded.push_back(each.host);
    }
  }
  if (newest(Role::candidate) != nullptr || newest(Role::standby) != nullptr || has_heir ||
      has_moved(controller, witnesses, plant)) {
    status.state = State::degraded;
  } else if (newest(Role::starting) != nullptr && newest(Role::lost) == nullptr) {
    status.state = State::starting;
    const auto doubts = [](const Witness& each) { return each.seat->status.outputs_unknown; };
    status.outputs_unknown =
        std::ranges::any_of(witnesses, doubts) && may_have_left_outputs_on(controller, plant);
  } else {
    status.outputs_unknown = may_have_left_outputs_on(controller, plant);
  }
  return status;
}

Duration period_of(const plant::Controller& controller, const std::vector<Witness>& witnesses,
                   const ControllerStatus& status) {
  Duration period = controller.period;
  for (const Witness& each : witnesses) {
    if (each.seat->period != Duration() && status.primary.value_or(each.host) == each.host)
      period = each.seat->period;
  }
  return period;
}

void note_refusal(const plant::Controller& controller, const PlantStatus& plant,
                  ControllerStatus& status) {
  if (status.state != State::starting && status.state != State::lost) return;
  for (const std::uint32_t host : controller.seats) {
    const std::optional<HostReport>& report = plant.hosts[host];
    if (!report || report->behind || !report->refused.contains(controller.id)) continue;
    status.state = State::refused;
    status.fault = report->refused.at(controller.id);
  }
}

/// A primary learns only at its next scans that a standby has gone, which may be seconds away. A
/// host that has restarted meanwhile may have a learner's copy, which could not take over.
void drop_departed_standbys(const std::vector<Witness>& witnesses, const PlantStatus& plant,
                            ControllerStatus& status) {
  const auto has_departed = [&](std::uint32_t host) {
    const std::optional<HostReport>& report = plant.hosts[host];
    if (!report) return plant.not_running.contains(host);
    const auto said = std::ranges::find(witnesses, host, &Witness::host);
    return report->vacated || said == witnesses.end() || said->seat->status.role < Role::standby;
  };
  if (std::erase_if(status.standbys, has_departed) > 0 && status.standbys.empty()) {
    status.lacks_witness = false;
    if (status.state == State::protected_) status.state = State::degraded;
  }
}

/// A primary learns only some scans later that the host of a witness has stopped.
void note_exposure(const plant::Plant& plant, const plant::Controller& controller,
                   const std::set<std::uint32_t>& not_running, ControllerStatus& status) {
  if (!status.primary || status.standbys.empty()) return;
  plant::Holders holders{.witnesses = status.witness_seats};
  std::uint64_t down = 0;
  for (const std::uint32_t host : controller.seats) {
    const std::uint64_t seat = plant::seat_mask(controller, host);
    if (host == status.primary || has(status.standbys, host)) holders.copies |= seat;
    if (not_running.contains(host)) down |= seat;
  }
  for (const std::size_t seat : Bits(holders.copies)) {
    if (!holders.outlive(down | bit(seat))) status.lacks_witness = true;
  }
  if (status.lacks_witness && status.state == State::protected_) status.state = State::degraded;
  status.stops_with_rack = plant::vital_rack(plant, controller, holders);
}

/// A host cannot see this for itself, since a primary that is content asks nothing of its spares.
void note_missing_programs(const plant::Plant& plant, PlantStatus& status) {
  std::map<std::uint32_t, std::vector<std::string_view>> missing;
  for (std::size_t index = 0; index < plant.controllers.size(); ++index) {
    const std::uint64_t edition = status.controllers[index].edition;
    for (const std::uint32_t host : plant.controllers[index].seats) {
      const std::optional<HostReport>& report = status.hosts[host];
      if (edition == 0 || !report || report->editions.empty()) continue;
      if (std::ranges::binary_search(report->editions, edition)) continue;
      missing[host].emplace_back(plant.controllers[index].name);
    }
  }
  for (const auto& [host, names] : missing) {
    status.hosts[host]->alarms.push_back(fmt::format(
        "it lacks the running program of {}{}, so it takes no copy. If the files were edited, run "
        "`vplc deploy`",
        names.front(), names.size() > 1 ? fmt::format(" and {} more", names.size() - 1) : ""));
  }
}

/// Only a primary knows that the couplers are there to be reached.
void note_cut_off_hosts(const plant::Plant& plant, PlantStatus& status) {
  std::map<std::uint32_t, std::vector<std::string_view>> unreached;
  for (std::size_t index = 0; index < plant.controllers.size(); ++index) {
    for (const std::size_t seat : Bits(status.controllers[index].cut_off_seats)) {
      if (const std::optional<std::uint32_t> host = plant.controllers[index].host_at(seat)) {
        unreached[*host].emplace_back(plant.controllers[index].name);
      }
    }
  }
  for (const auto& [host, names] : unreached) {
    if (!status.hosts[host]) continue;
    status.hosts[host]->alarms.push_back(fmt::format(
        "it cannot reach the couplers of {}{}, so it is no standby. Check its network",
        names.front(), names.size() > 1 ? fmt::format(" and {} more", names.size() - 1) : ""));
  }
}

/// A host that is cut off from a running controller takes it for one that has yet to start.
void correct_start_alarms(const plant::Plant& plant, PlantStatus& status) {
  for (std::optional<HostReport>& report : status.hosts) {
    if (!report || report->start_awaits.empty()) continue;
    SeatsByController waiting = report->start_awaits;
    SeatsByController running;
    for (std::size_t index = 0; index < plant.controllers.size(); ++index) {
      if (status.controllers[index].primary)
        running.insert(waiting.extract(plant.controllers[index].id));
    }
    if (running.empty()) continue;
    std::erase(report->alarms, alarm_of(kCannotStart, plant, report->start_awaits));
    if (const auto alarm = alarm_of(kCannotStart, plant, waiting)) report->alarms.push_back(*alarm);
    if (const auto alarm = alarm_of(
            "it has no copy of {}, since it cannot reach {}. Check its network", plant, running))
      report->alarms.push_back(*alarm);
  }
}

void note_closed_seats(const plant::Plant& plant, PlantStatus& status) {
  std::map<std::uint32_t, std::size_t> closed;
  for (const plant::Controller& controller : plant.controllers) {
    for (const std::size_t seat : Bits(controller.closed_seats)) {
      if (const std::optional<std::uint32_t> host = controller.host_at(seat)) ++closed[*host];
    }
  }
  for (const auto& [host, count] : closed) {
    if (std::optional<HostReport>& report = status.hosts[host]) {
      report->alarms.push_back(
          fmt::format("a deploy or healing has closed {} of its seats. If a deploy was "
                      "interrupted, run it again",
                      count));
    }
  }
}

/// On the host that it would miss most.
void note_unfit_seats(const plant::Plant& plant, PlantStatus& status) {
  std::map<std::uint32_t, std::vector<std::string_view>> unfit;
  for (std::size_t index = 0; index < plant.controllers.size(); ++index) {
    const std::optional<std::uint32_t> primary = status.controllers[index].primary;
    if (primary && plant::is_unseated_by_one_death(plant, plant.controllers[index])) {
      unfit[*primary].emplace_back(plant.controllers[index].name);
    }
  }
  for (const auto& [host, names] : unfit) {
    status.hosts[host]->alarms.push_back(fmt::format(
        "{}{} would not outlive its death, with seats from when the plant had other hosts. {}",
        names.front(), names.size() > 1 ? fmt::format(" and {} more", names.size() - 1) : "",
        plant::how_to_reseat(plant)));
  }
}

/// To a host with another key, the rest only seem to be down.
void note_odd_keys(PlantStatus& status) {
  std::map<std::string, std::size_t> holders;
  std::size_t known = 0;
  for (const std::optional<HostReport>& report : status.hosts) {
    if (!report || report->key_id.empty()) continue;
    ++holders[report->key_id];
    if (!report->spare_key_id.empty()) ++holders[report->spare_key_id];
    ++known;
  }
  for (std::optional<HostReport>& report : status.hosts) {
    if (!report || report->key_id.empty() || 2 * holders[report->key_id] > known) continue;
    report->alarms.push_back(fmt::format(
        "its host.key differs from that of {} of the other hosts, so they drop each other's "
        "datagrams. Give all the same file, and restart those that had another",
        known - holders[report->key_id]));
  }
}

/// All its hosts have answered, at different moments. That proves a loss only if one of them is
/// stuck in a claim, or has had every seat's word. Otherwise this names the hosts to wait for.
void require_proof_of_loss(const plant::Controller& controller, const PlantStatus& plant,
                           ControllerStatus& status) {
  std::vector<std::uint32_t> unsure;
  for (const std::uint32_t host : controller.seats) {
    const std::optional<HostReport>& report = plant.hosts[host];
    const replica::SeatStatus* seat = report ? seat_on(*report, controller) : nullptr;
    if (seat == nullptr || seat->role != Role::lost) continue;
    if (seat->claims || !seat->misses_seats) return;
    unsure.push_back(host);
  }
  if (unsure.empty()) status.awaited = controller.seats;
  status.stranded = std::move(unsure);
}

/// Whether a controller may run on the hosts that could not be asked, though a primary has
/// answered. A rival takes over with the voters, and a majority of the seats can begin a new run.
bool may_run_elsewhere(const plant::Controller& controller, const PlantStatus& plant,
                       const ControllerStatus& status, std::size_t unasked) {
  if (unasked == 0 || !status.primary || !plant.hosts[*status.primary]) return false;
  const replica::SeatStatus* const primary = seat_on(*plant.hosts[*status.primary], controller);
  const bool may_be_deposed = primary != nullptr && primary->may_be_deposed;
  const bool lacks_couplers = !status.silent_couplers.empty();
  // A program that holds its inputs scans on. Its voters may be only late, until those lapse.
  if (status.state == State::protected_ || status.state == State::degraded)
    return may_be_deposed && lacks_couplers;
  if (status.state != State::stopped && status.state != State::faulted) return false;
  return may_be_deposed || (lacks_couplers && 2 * unasked > controller.seats.size());
}

}  // namespace

std::string_view name_of(State state) {
  constexpr std::array kNames{"starting", "protected",  "degraded", "faulted", "stopped",
                              "lost",     "undeployed", "refused",  "unknown"};
  return kNames[static_cast<std::size_t>(state)];
}

State state_of(RunState state) {
  switch (state) {
    case RunState::protected_:
      return State::protected_;
    case RunState::degraded:
      return State::degraded;
    case RunState::faulted:
      return State::faulted;
    case RunState::stopped:
      return State::stopped;
    case RunState::starting:
      break;
  }
  return State::starting;
}

std::uint32_t standbys_wanted(const plant::Controller& controller,
                              const replica::SeatStatus& primary) {
  const bool witness_takes_third_seat = primary.witnesses != 0 && controller.seats.size() <= 3;
  // The file of a plant with no revision is read by the newest rules, which its hosts may lack.
  const bool is_too_early =
      plant::has_seat_for_tie_breaker(controller) && primary.level < Level::k0_9;
  return std::min(plant::usual_standbys(controller),
                  witness_takes_third_seat || is_too_early ? 1U : 2U);
}

std::vector<std::uint32_t> with_partners(const plant::Plant& plant,
                                         const std::vector<std::uint32_t>& hosts) {
  std::set<std::uint32_t> found(hosts.begin(), hosts.end());
  for (const plant::Controller& each : plant.controllers) {
    if (std::ranges::find_first_of(each.seats, hosts) != each.seats.end())
      found.insert(each.seats.begin(), each.seats.end());
  }
  return {found.begin(), found.end()};
}

std::optional<std::string> alarm_of(std::string_view text, const plant::Plant& plant,
                                    const SeatsByController& seats) {
  std::vector<std::string_view> controllers;
  std::set<std::string_view> hosts;
  for (const plant::Controller& controller : plant.controllers) {
    const auto found = seats.find(controller.id);
    if (found == seats.end()) continue;
    controllers.emplace_back(controller.name);
    for (const std::size_t number : Bits(found->second)) {
      if (const auto host = controller.host_at(number)) hosts.insert(plant.hosts[*host].name);
    }
  }
  if (controllers.empty()) return std::nullopt;
  const std::string names = fmt::format(
      "{}{}", controllers.front(),
      controllers.size() > 1 ? fmt::format(" and {} more", controllers.size() - 1) : "");
  return fmt::format(fmt::runtime(text), names, fmt::join(hosts, ", "));
}

PlantStatus merge(const plant::Plant& plant, std::vector<std::optional<HostReport>> hosts,
                  std::set<std::uint32_t> not_running) {
  PlantStatus status{.hosts = std::move(hosts), .not_running = std::move(not_running)};
  std::unordered_map<std::uint32_t, std::vector<Witness>> by_controller(plant.controllers.size());
  for (std::uint32_t host = 0; host < status.hosts.size(); ++host) {
    if (!status.hosts[host]) continue;
    for (const SeatReport& seat : status.hosts[host]->seats) {
      by_controller[seat.status.controller].push_back({host, &seat});
    }
  }
  status.controllers.reserve(plant.controllers.size());
  for (const plant::Controller& controller : plant.controllers) {
    const std::vector<Witness>& witnesses = by_controller[controller.id];
    ControllerStatus& seen = status.controllers.emplace_back(judge(controller, witnesses, status));
    seen.period = period_of(controller, witnesses, seen);
    note_refusal(controller, status, seen);
    drop_departed_standbys(witnesses, status, seen);
    note_exposure(plant, controller, status.not_running, seen);
  }
  note_missing_programs(plant, status);
  note_cut_off_hosts(plant, status);
  correct_start_alarms(plant, status);
  note_closed_seats(plant, status);
  note_unfit_seats(plant, status);
  note_odd_keys(status);
  return status;
}

void mark_unknown(const plant::Plant& plant, PlantStatus& status) {
  for (std::size_t index = 0; index < plant.controllers.size(); ++index) {
    ControllerStatus& controller = status.controllers[index];
    if (controller.stands_still) {
      controller.state = State::unknown;
      controller.unasked = {controller.primary.value()};
    }
    const std::vector<std::uint32_t>& hosts = plant.controllers[index].seats;
    const auto is_unasked = [&](std::uint32_t host) {
      return !status.hosts[host] && !status.not_running.contains(host);
    };
    const std::size_t unasked = std::ranges::count_if(hosts, is_unasked);
    // A host that boots while it is cut off knows nothing of the others' run.
    if ((controller.state == State::starting && 2 * unasked >= hosts.size()) ||
        may_run_elsewhere(plant.controllers[index], status, controller, unasked)) {
      std::ranges::copy_if(hosts, std::back_inserter(controller.unasked), is_unasked);
      controller.state = State::unknown;
    }
    if (controller.state != State::lost) continue;
    for (const std::uint32_t host : hosts) {
      const std::optional<HostReport>& report = status.hosts[host];
      if (is_unasked(host)) {
        controller.unasked.push_back(host);
      } else if (!report || !has_spoken(*report, plant.controllers[index])) {
        controller.awaited.push_back(host);
      }
    }
    const auto is_in_doubt = [&] {
      return !controller.unasked.empty() || !controller.stranded.empty() ||
             !controller.awaited.empty();
    };
    if (!is_in_doubt()) require_proof_of_loss(plant.controllers[index], status, controller);
    if (is_in_doubt()) controller.state = State::unknown;
  }
}

void mark_undeployed(const plant::Plant& plant, PlantStatus& status) {
  std::set<std::uint32_t> seated;
  for (const std::optional<HostReport>& report : status.hosts) {
    if (!report) return;
    for (const VacantSeat& seat : report->vacant) seated.insert(seat.controller);
    for (const SeatReport& seat : report->seats) seated.insert(seat.status.controller);
  }
  for (std::size_t index = 0; index < plant.controllers.size(); ++index) {
    if (seated.contains(plant.controllers[index].id)) continue;
    status.controllers[index].state = State::undeployed;
    status.controllers[index].awaited.clear();
    status.controllers[index].outputs_unknown = false;
  }
}

}  // namespace vplc::client
