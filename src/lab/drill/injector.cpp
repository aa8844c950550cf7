#include "lab/drill/injector.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "field/admin_socket.hpp"
#include "plant/description/simulated_devices.hpp"
#include "wire/group_messages.hpp"

namespace vplc::drill {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookEvery = 20ms;
constexpr Duration kRetryPause = 200ms;
constexpr Duration kErrandTime = 20s;
/// Linux asks for a dark address once a second, and each host at a moment of its own.
constexpr Duration kTimeForArp = 1200ms;

bool stops_hosts(Kind kind) {
  return kind == Kind::kill || kind == Kind::freeze || kind == Kind::wipe || kind == Kind::rack ||
         kind == Kind::both || kind == Kind::power;
}

bool has(const std::vector<std::uint32_t>& list, std::optional<std::uint32_t> index) {
  return index && std::ranges::count(list, *index) > 0;
}

/// The controllers that have no copy left after the fault.
std::vector<std::uint32_t> lost_by(const plant::Plant& plant, const PlannedFault& fault) {
  if (fault.kind == Kind::both || fault.kind == Kind::power) return fault.controllers;
  std::vector<std::uint32_t> lost;
  if (!stops_hosts(fault.kind) || fault.kind == Kind::freeze) return lost;
  for (std::uint32_t index = 0; index < plant.controllers.size(); ++index) {
    const std::vector<std::uint32_t>& seats = plant.controllers[index].seats;
    if (seats.size() == 1 && has(fault.hosts, seats.front())) lost.push_back(index);
  }
  return lost;
}

void worsen(faults::LinkFault& link, const faults::LinkFault& other) {
  link.loss_percent = std::max(link.loss_percent, other.loss_percent);
  link.delay = std::max(link.delay, other.delay);
}

/// Takes the cuts out of `faults`, and leaves what a switch cannot do.
PortCuts take_cuts(faults::Faults& faults) {
  const auto take = [](faults::LinkFault& link) {
    if (link.loss_percent < faults::kCut.loss_percent) return false;
    link = {};
    return true;
  };
  return {take(faults.to_hosts), take(faults.from_hosts), take(faults.to_field),
          take(faults.from_field)};
}

/// Repeats a call until it is done, since its host may still be starting. Returns a complaint if
/// it never is.
std::string insist(const std::string& what, Instant give_up,
                   const std::function<client::Reply()>& call) {
  for (;; std::this_thread::sleep_for(kRetryPause)) {
    const client::Reply reply = call();
    if (reply.done()) return "";
    if (os::now() >= give_up) return fmt::format("could not {}: {}", what, reply.message);
  }
}

std::string resume(const plant::Plant& plant, const client::Client& client,
                   const std::vector<std::uint32_t>& controllers) {
  std::string complaint;
  const Instant give_up = os::now() + long_enough(plant, kErrandTime);
  for (const std::uint32_t index : controllers) {
    complaint = insist("resume " + plant.controllers[index].name, give_up, [&] {
      return client.resume(index, client::kCallTimeout, {.starts = true});
    });
    if (!complaint.empty()) break;
  }
  return complaint;
}

std::future<std::string> set_draining(const client::Client& client, const PlannedFault& fault,
                                      bool draining) {
  return std::async(std::launch::async, [&client, fault, draining] {
    const std::uint32_t host = fault.hosts.front();
    return insist((draining ? "drain " : "undrain ") + fault.target, os::now() + kErrandTime,
                  [&] { return draining ? client.drain(host) : client.undrain(host); });
  });
}

void darken(const plant::Controller& controller, CouplerSet couplers, Cuts& cuts) {
  const IoMap& io = controller.io;
  for (const DeviceMap& device : io.devices) {
    if (has_bit(couplers, device.coupler)) cuts.dark.insert(device.address.ip);
  }
  std::uint64_t posts = 0;
  for (const std::size_t coupler : Bits(couplers & io.all())) posts |= bit(io.segment_of(coupler));
  for (std::uint64_t left = bit(io.segments.size()) - 1; left != 0;) {
    const std::uint64_t group = wire::first_group_among(left);
    left &= ~group;
    for (const std::size_t post : Bits(group & posts)) {
      cuts.dark.insert(io.segments[post].address.ip);
      if ((group & ~posts) == 0) {
        cuts.dark.insert(wire::group_of(controller.id, io, post).ip);
      } else {
        cuts.mute.emplace(controller.id, post);
      }
    }
  }
}

}  // namespace

Injector::Injector(const plant::Plant& plant, Supervisor& supervisor, const client::Client& client,
                   verify::Monitor& monitor, Instant start)
    : plant_(plant),
      supervisor_(supervisor),
      client_(client),
      monitor_(monitor),
      start_(start),
      hosts_(plant.hosts.size()),
      last_healed_(start) {
  for (std::uint32_t host = 0; host < plant.hosts.size(); ++host) {
    boards_.emplace_back(supervisor.launch().fault_board(host));
  }
}

void Injector::strike(PlannedFault fault, const std::string& remark) {
  if (fault.kind == Kind::both) aim_at_both_copies(fault);
  Active& active = active_[++last_id_];
  active.plan = std::move(fault);
  const PlannedFault& plan = active.plan;
  // A lane sees the board before it next sends, so nothing computed after `from` gets past a cut.
  write_boards(plan.hosts);
  if (plan.kind != Kind::dark && !plan.cuts_couplers) cut_links();
  active.told = to_tell(plan, os::now(), kNever);
  active.told.id = last_id_;
  active.told.blocks_replication = plan.board.to_hosts == faults::kCut;
  if (plan.length) active.heal_at = active.told.from + *plan.length;
  if (active.told.blocks_replication) active.told.until = active.heal_at;
  if (plan.kind == Kind::both) active.told.struck_by = active.told.from;
  tell(active.told);

  if (stops_hosts(plan.kind)) stop_hosts(plan);
  if (plan.kind == Kind::both) {
    active.told.struck_by = os::now();
    // One copy may have been on a host that another fault has stopped.
    for (std::uint32_t host = 0; host < hosts_.size(); ++host) {
      if (hosts_[host].stopped_by > 0 && !has(plan.hosts, host)) active.told.hosts.push_back(host);
    }
    tell(active.told);
  }
  cut_links();
  if (plan.kind == Kind::reboot) switch_couplers(plan, false);
  if (plan.kind == Kind::drain) active.errand = set_draining(client_, plan, true);
  say(active.told.from - start_,
      fmt::format("FAULT: {} {}{}", active.told.kind, plan.target, remark));
}

void Injector::tell(const verify::Fault& fault) {
  monitor_.tell(fault);
  if (listener_) listener_(fault);
}

void Injector::aim_at_both_copies(PlannedFault& fault) const {
  // Asked afresh, since the copies may have moved a moment ago.
  const client::PlantStatus status = client_.status();
  const auto copies_of = [&](std::uint32_t index) {
    const client::ControllerStatus& seen = status.controllers[index];
    std::vector hosts{seen.primary.value_or(plant_.controllers[index].seats.front())};
    std::ranges::copy(seen.members, std::back_inserter(hosts));
    return hosts;
  };
  const std::uint32_t target = fault.controllers.front();
  fault.hosts = copies_of(target);
  // A stall can hide a standby, or put it out for a moment. These are the usual hosts.
  for (const std::uint32_t host : plant_.controllers[target].seats) {
    if (fault.hosts.size() > status.controllers[target].standbys_wanted) break;
    if (!has(fault.hosts, host)) fault.hosts.push_back(host);
  }
  // Other controllers have all of their copies on these hosts as well.
  fault.controllers.clear();
  const auto struck = [&](std::uint32_t host) { return has(fault.hosts, host); };
  for (std::uint32_t index = 0; index < plant_.controllers.size(); ++index) {
    if (std::ranges::all_of(copies_of(index), struck)) fault.controllers.push_back(index);
  }
}

void Injector::switch_couplers(const PlannedFault& fault, bool on) const {
  for (const std::uint32_t index : fault.controllers) {
    const plant::Controller& controller = plant_.controllers[index];
    if (plant::has_simulated_devices(controller)) {
      std::atomic<std::uint64_t>& off = supervisor_.device_board()->switched_off(controller);
      on ? off &= ~fault.couplers.word(0) : off |= fault.couplers.word(0);
    }
    if (controller.io.segments.empty()) continue;
    const NetNamespace::Visit visit = supervisor_.visit_field(controller.field);
    std::string name;
    if (fault.couplers != kAllCouplers)
      name = controller.io.couplers[width_of(fault.couplers) - 1].name;
    field::operate(plant_, controller, name, on ? field::Switch::on : field::Switch::off);
  }
}

faults::Faults Injector::faults_of(std::uint32_t host) const {
  faults::Faults worst;
  for (const auto& [id, fault] : active_) {
    if (fault.healed != kNever || !has(fault.plan.hosts, host)) continue;
    const faults::Faults& board = fault.plan.board;
    worsen(worst.to_hosts, board.to_hosts);
    worsen(worst.from_hosts, board.from_hosts);
    worsen(worst.to_field, board.to_field);
    worsen(worst.from_field, board.from_field);
    worst.cpu_drag = std::max(worst.cpu_drag, board.cpu_drag);
  }
  return worst;
}

void Injector::write_boards(const std::vector<std::uint32_t>& hosts) {
  for (const std::uint32_t host : hosts) {
    faults::Faults faults = faults_of(host);
    if (supervisor_.launch().ethernet != nullptr) take_cuts(faults);
    boards_[host].set(faults);
  }
}

void Injector::cut_links() {
  Ethernet* const ethernet = supervisor_.launch().ethernet;
  if (ethernet == nullptr) return;
  Cuts cuts;
  for (std::uint32_t host = 0; host < hosts_.size(); ++host) {
    faults::Faults faults = faults_of(host);
    // A machine with no power does not even answer ARP.
    cuts.ports[host] = hosts_[host].killed ? kUnplugged : take_cuts(faults);
    // The fault board does not reach a host's device threads.
    if (faults.to_field.loss_percent > 0 || faults.from_field.loss_percent > 0)
      cuts.device_losses[host] = {faults.to_field.loss_percent, faults.from_field.loss_percent};
  }
  for (const auto& [id, fault] : active_) {
    if (fault.healed != kNever) continue;
    if (fault.plan.kind == Kind::network) cuts.switches.insert(fault.plan.network);
    if (fault.plan.kind == Kind::cable)
      cuts.cables.emplace(fault.plan.hosts.front(), fault.plan.network);
    if (fault.plan.kind != Kind::dark) continue;
    for (const std::uint32_t index : fault.plan.controllers) {
      darken(plant_.controllers[index], fault.plan.couplers, cuts);
    }
  }
  ethernet->cut(cuts);
}

// A stopped process keeps its sockets open, so its kernel tells nobody.
void Injector::stop_hosts(const PlannedFault& fault) {
  for (const std::uint32_t host : fault.hosts) {
    supervisor_.signal(host, SIGSTOP);
    ++hosts_[host].stopped_by;
    hosts_[host].killed |= fault.kind != Kind::freeze;
    hosts_[host].wiped |= fault.kind == Kind::wipe;
  }
}

void Injector::release_hosts(const PlannedFault& fault) {
  for (const std::uint32_t host : fault.hosts) {
    if (--hosts_[host].stopped_by > 0) continue;
    const HostState state = std::exchange(hosts_[host], {});
    cut_links();
    state.killed ? supervisor_.restart(host, state.wiped) : supervisor_.signal(host, SIGCONT);
  }
}

void Injector::heal(Active& fault) {
  const PlannedFault& plan = fault.plan;
  fault.healed = os::now();
  write_boards(plan.hosts);
  cut_links();
  if (stops_hosts(plan.kind)) release_hosts(plan);
  // A stock device is back only once its host has connected anew.
  const bool has_rebooted = plan.kind == Kind::reboot && supervisor_.device_board() != nullptr;
  if (plan.kind == Kind::dark || plan.cuts_couplers || has_rebooted) {
    fault.errand = std::async(std::launch::async, [this, &plan] { return await_segments(plan); });
  }
  if (plan.kind == Kind::reboot) switch_couplers(plan, true);
  if (plan.kind == Kind::drain) fault.errand = set_draining(client_, plan, false);
  // On several machines, one of them resumes for all.
  if (supervisor_.launch().share) return;
  if (const std::vector<std::uint32_t> lost = lost_by(plant_, plan); !lost.empty()) {
    fault.errand = std::async(std::launch::async, [this, &fault, lost] {
      std::string complaint = resume(plant_, client_, lost);
      if (!complaint.empty() || fault.plan.kind != Kind::both) return complaint;
      return resume_the_unforeseen(fault.plan.hosts);
    });
  }
}

std::string Injector::resume_the_unforeseen(const std::vector<std::uint32_t>& hosts) const {
  const Instant give_up = os::now() + long_enough(plant_, kErrandTime);
  for (bool waits = true; waits && os::now() < give_up; std::this_thread::sleep_for(kLookEvery)) {
    const client::PlantStatus status = client_.status();
    std::vector<std::uint32_t> lost;
    waits = false;
    for (std::uint32_t index = 0; index < plant_.controllers.size(); ++index) {
      const plant::Controller& controller = plant_.controllers[index];
      const client::ControllerStatus& seen = status.controllers[index];
      const bool struck =
          std::ranges::find_first_of(controller.seats, hosts) != controller.seats.end();
      if (seen.primary || !struck) continue;
      waits = true;
      if (seen.state == client::State::lost) lost.push_back(index);
    }
    if (std::string complaint = resume(plant_, client_, lost); !complaint.empty()) return complaint;
  }
  return "";
}

std::string Injector::await_segments(const PlannedFault& fault) const {
  std::this_thread::sleep_for(kTimeForArp);
  for (const Instant give_up = os::now() + long_enough(plant_, kErrandTime); os::now() < give_up;
       std::this_thread::sleep_for(kRetryPause)) {
    const client::PlantStatus status = client_.status();
    const auto hears_all = [&](std::uint32_t index) {
      return status.controllers[index].primary && status.controllers[index].silent_couplers.empty();
    };
    if (!std::ranges::all_of(fault.controllers, hears_all)) continue;
    // A coupler is heard, then admitted, and only then driven.
    std::this_thread::sleep_for(long_enough(plant_, {}));
    return "";
  }
  return fmt::format("the couplers of {} were not heard again", fault.target);
}

bool Injector::finish_errand(Active& fault) {
  if (!fault.errand.valid()) return true;
  if (fault.errand.wait_for(0s) != std::future_status::ready) return false;
  if (std::string complaint = fault.errand.get(); !complaint.empty()) {
    complaints_.push_back(std::move(complaint));
  }
  return true;
}

Instant Injector::advance() {
  Instant next = os::now() + kLookEvery;
  for (auto entry = active_.begin(); entry != active_.end();) {
    Active& fault = entry->second;
    if (fault.healed == kNever && finish_errand(fault) && os::now() >= fault.heal_at) heal(fault);
    if (fault.healed == kNever || !finish_errand(fault)) {
      if (!fault.errand.valid()) next = std::min(next, fault.heal_at);
      ++entry;
      continue;
    }
    last_healed_ = os::now();
    if (!fault.told.blocks_replication) fault.told.until = last_healed_;
    tell(fault.told);
    entry = active_.erase(entry);
  }
  return next;
}

bool Injector::has_lasting_fault() const {
  return std::ranges::any_of(active_, [](const auto& entry) { return !entry.second.plan.length; });
}

Instant Injector::healed_since() const {
  const auto will_heal = [](const auto& entry) { return entry.second.heal_at != kNever; };
  return std::ranges::any_of(active_, will_heal) ? kNever : last_healed_;
}

}  // namespace vplc::drill
