#include "lab/sim/world.hpp"

#include <algorithm>

#include "base/bits.hpp"

namespace vplc::sim {

using namespace std::chrono_literals;
using replica::Outcome;
using replica::Role;

Path carrying(wire::Kind kind) {
  return [kind](const Packet& packet) {
    return std::ranges::any_of(parcels_of(packet.datagram), [&](const wire::Parcel& parcel) {
      return parcel.kind == kind ||
             (kind == wire::Kind::frame && parcel.kind == wire::Kind::shared_frame) ||
             (kind == wire::Kind::claim && parcel.kind == wire::Kind::shared_claim);
    });
  };
}

World::World(Setup setup)
    : setup_(std::move(setup)),
      layout_(Layout(), &setup_.plant),
      random_(setup_.seed),
      network_(timeline_, random_.next(), setup_.latency),
      auditor_(setup_, timeline_) {
  network_.lay_out(setup_.plant);
  const Surroundings surroundings{setup_, timeline_, network_, auditor_, cpus_, stock_};
  for (std::uint32_t i = 0; i < setup_.plant.hosts.size(); ++i) {
    hosts_.push_back(std::make_unique<Host>(surroundings, i, layout_, random_.next()));
  }
  for (const plant::Controller& each : setup_.plant.controllers) {
    machines_.push_back(std::make_unique<Machine>(surroundings, machines_.size(), random_.next()));
    shortest_period_ = std::min(shortest_period_, each.period);
  }
}

void World::start_hosts() {
  for (const auto& each : hosts_) each->start();
}

bool World::run_until(const std::function<bool()>& condition, Duration limit) {
  for (const Duration end = now() + limit; !condition(); run_for(shortest_period_)) {
    if (now() >= end) return false;
  }
  return true;
}

bool World::run_until_sent(Path path, Duration limit, std::uint32_t count) {
  // The watch outlives this call.
  const auto left = std::make_shared<std::uint32_t>(count);
  network_.watch(
      [this, left, path = std::move(path)](const Packet& packet) {
        if (*left > 0 && path(packet) && --*left == 0) timeline_.interrupt();
      },
      now() + limit);
  run_for(limit);
  return *left == 0;
}

std::optional<std::uint32_t> World::primary(std::uint32_t controller) const {
  std::optional<std::uint32_t> found;
  wire::Epoch newest{};
  for (const std::uint32_t seat_host : setup_.plant.controllers[controller].seats) {
    const replica::SeatStatus view = hosts_[seat_host]->status(controller);
    if (view.role != Role::primary || view.epoch < newest) continue;
    found = seat_host;
    newest = view.epoch;
  }
  return found;
}

replica::SeatStatus World::status(std::uint32_t controller) const {
  const std::optional<std::uint32_t> found = primary(controller);
  return found ? hosts_[*found]->status(controller) : replica::SeatStatus{};
}

std::optional<std::uint32_t> World::standby(std::uint32_t controller) const {
  const replica::SeatStatus view = status(controller);
  const bool runs =
      view.state == replica::RunState::protected_ || view.state == replica::RunState::degraded;
  if (!runs || view.standby == wire::kNoSeat) return {};
  const Layout& primaries_layout = hosts_[primary(controller).value_or(0)]->layout();
  const auto found = primaries_layout->controllers[controller].host_at(view.standby);
  if (!found) return {};
  const replica::SeatStatus partner = hosts_[*found]->status(controller);
  if (partner.role != Role::standby || partner.epoch != view.epoch) return {};
  return found;
}

const verify::Edition& World::edition_at(std::uint32_t host, std::uint32_t controller) const {
  const verify::Subject& subject = auditor_.subject(controller);
  // Asking a lane takes it a little simulated time.
  if (subject.editions.size() == 1) return subject.editions.front();
  const verify::Edition* edition = subject.find_edition(hosts_[host]->status(controller).edition);
  return edition != nullptr ? *edition : subject.editions.front();
}

bool World::lost(std::uint32_t controller) const {
  return std::ranges::all_of(layout_->controllers[controller].seats, [&](std::uint32_t host) {
    return hosts_[host]->status(controller).role == Role::lost;
  });
}

bool World::stranded(std::uint32_t controller) const {
  return std::ranges::any_of(layout_->controllers[controller].seats, [&](std::uint32_t host) {
    return hosts_[host]->status(controller).stranded;
  });
}

void World::let_candidates_retry() {
  const Duration from = now();
  for (std::uint32_t i = 0; i < controller_count(); ++i) {
    const Duration retry = 10ms + setup_.plant.controllers[i].period;
    // A host that has only just started has yet to say so.
    const auto says_lost = [&](std::uint32_t host) {
      return hosts_[host]->status(i).role == Role::lost;
    };
    run_until([&] { return std::ranges::none_of(layout_->controllers[i].seats, says_lost); },
              from + retry - now());
  }
}

bool World::healthy(std::uint32_t controller) const {
  const bool alone = setup_.plant.controllers[controller].seats.size() == 1;
  const IoMap& io = setup_.plant.controllers[controller].io;
  CouplerSet couplers = io.all();
  if (const auto host = io.added != 0 ? primary(controller) : std::nullopt) {
    couplers = io.driven_by(edition_at(*host, controller).loaded.rewired) &
               ~auditor_.couplers_not_yet_due(controller);
  }
  // With no couplers, only its secure scans show that it still has a witness.
  if (io.couplers.empty() && status(controller).cycle > auditor_.last_applied(controller) + 2)
    return false;
  return machines_[controller]->driven(couplers) &&
         (alone ? primary(controller) : standby(controller));
}

bool World::all_healthy() const {
  for (std::uint32_t i = 0; i < controller_count(); ++i) {
    if (!healthy(i)) return false;
  }
  return true;
}

bool World::all_complete() const {
  for (std::uint32_t i = 0; i < controller_count(); ++i) {
    const plant::Controller& placed = layout_->controllers[i];
    const auto is_up = [&](std::uint32_t host) { return hosts_[host]->up(); };
    // With no couplers, one host is needed as a witness.
    const bool needs_two = placed.standbys > 1 && std::ranges::count_if(placed.seats, is_up) >
                                                      (placed.io.segments.empty() ? 3 : 2);
    if (!healthy(i)) return false;
    if (!needs_two) continue;
    const auto second = placed.host_at(status(i).second_standby);
    if (!second || hosts_[*second]->status(i).role != Role::standby) return false;
  }
  return true;
}

bool World::all_at_home() const {
  for (std::uint32_t i = 0; i < controller_count(); ++i) {
    const std::vector<std::uint32_t>& seats = layout_->controllers[i].seats;
    if (seats.empty()) continue;
    if (primary(i) != seats[0] || (seats.size() > 1 && standby(i) != seats[1])) return false;
    if (!healthy(i)) return false;
    const plant::Controller& placed = layout_->controllers[i];
    if (placed.standbys > 1 && seats.size() > (placed.io.segments.empty() ? 3 : 2) &&
        placed.host_at(status(i).second_standby) != seats[2]) {
      return false;
    }
  }
  return true;
}

Path World::from(std::uint32_t host) const {
  return [node = &hosts_[host]->node()](const Packet& packet) { return packet.from == node; };
}

Path World::to(std::uint32_t host) const {
  return [node = &hosts_[host]->node()](const Packet& packet) { return packet.to == node; };
}

Path World::from_to(std::uint32_t sender, std::uint32_t receiver) const {
  return [out = from(sender), in = to(receiver)](const Packet& packet) {
    return out(packet) && in(packet);
  };
}

Path World::around(std::uint64_t hosts) const {
  std::vector<const Node*> inside;
  for (const std::size_t i : Bits(hosts)) inside.push_back(&hosts_[i]->node());
  return [inside](const Packet& packet) {
    return std::ranges::count(inside, packet.from) != std::ranges::count(inside, packet.to);
  };
}

Path World::between_hosts(std::uint32_t one, std::uint32_t other) const {
  return [first = around(bit(one)), second = around(bit(other))](const Packet& packet) {
    return first(packet) && second(packet);
  };
}

Path World::between_host_and_field(std::uint32_t host) const {
  return [own = around(bit(host)), all = around(bit(host_count()) - 1)](const Packet& packet) {
    return own(packet) && all(packet);
  };
}

void World::cut(Path path, Duration length) {
  network_.impair({.affects = std::move(path), .until = now() + length, .loss = 1});
}

void World::excuse_deadlines() {
  excuse_ = {.id = auditor_.new_fault_id(), .from = Instant(now()), .excuses_deadlines = true};
  auditor_.checker().tell(excuse_);
}

void World::hold_deadlines() {
  excuse_.until = Instant(now());
  auditor_.checker().tell(excuse_);
}

Outcome World::call(std::uint32_t host, Call request) {
  // The answer may come after this function has given up.
  const auto outcome = std::make_shared<std::optional<Outcome>>();
  request.answered = [outcome, answered = std::move(request.answered)](
                         Outcome result, const replica::Request& finished) {
    if (!*outcome && answered) answered(result, finished);
    *outcome = result;
  };
  const Duration limit = 2 * request.patience;
  hosts_[host]->submit(std::move(request));
  if (!run_until([&] { return outcome->has_value(); }, limit)) *outcome = Outcome::timed_out;
  return outcome->value_or(Outcome::timed_out);
}

bool World::resume(std::uint32_t controller, bool force, Duration limit) {
  verify::Fault permission = auditor_.permit_loss(controller);
  std::uint64_t off_posts = 0;
  bool is_stopped = false;
  // Until it has caught up, a host that a deploy gave a seat counts as a lost disk. This operator
  // knows better and insists, which excuses no lost write while one of its disks is sound.
  const bool is_reshaped = layout_.get() != &setup_.plant;
  bool insists = false;
  const Call restart{
      controller,
      [&](replica::Request& request) {
        request.kind = replica::Request::Kind::restart;
        request.off_posts = off_posts;
        request.force = std::exchange(insists, false) || force;
      },
      3s,
      [&](Outcome outcome, const replica::Request& request) {
        const bool gives_up = force || (request.force && auditor_.may_lack_both_disks(controller));
        if (outcome == Outcome::done)
          auditor_.resumed(controller, request.scan.cycle, gives_up, request.silent_seats != 0);
        // This operator declares silent couplers off, even if they are only cut off.
        if (outcome == Outcome::silent_couplers) off_posts |= request.silent_posts;
        insists = is_reshaped && outcome == Outcome::state_on_lost_disks;
        is_stopped = outcome == Outcome::done && request.begins_stopped();
      }};
  const auto starts_at = [&](std::uint32_t seat_host) {
    const auto succeeds = [&] { return call(seat_host, restart) == Outcome::done; };
    return hosts_[seat_host]->responsive() && (succeeds() || (insists && succeeds()));
  };
  // A host that has just heard from a dead primary takes it for alive for a little longer.
  const bool started = run_until(
      [&] { return std::ranges::any_of(setup_.plant.controllers[controller].seats, starts_at); },
      limit);
  const wire::Cycle released = auditor_.last_applied(controller);
  if (started && is_stopped) keep_starting(controller);
  if (started) run_until([&] { return !machines_[controller]->safe(); }, 1s);
  // A resume that was refused excuses nothing.
  permission.may_lose_state = started;
  auditor_.end_permission(permission, started ? std::optional(released) : std::nullopt);
  return started;
}

void World::keep_starting(std::uint32_t controller) {
  const auto is_done = std::make_shared<bool>(false);
  const auto prepare = [this](replica::Request& request) {
    request.kind = replica::Request::Kind::write;
    request.id = now().count();
    request.command = replica::RunCommand::start;
  };
  if (const std::optional<std::uint32_t> host = primary(controller)) {
    hosts_[*host]->submit(
        {controller, prepare, 200ms, [=](Outcome outcome, const replica::Request&) {
           *is_done = outcome == Outcome::done || outcome == Outcome::faulted;
         }});
  }
  timeline_.after(200ms, [=, this] {
    if (!*is_done) keep_starting(controller);
  });
}

bool World::stop_cleanly() {
  for (const auto& each : hosts_) each->set_presence(replica::Presence::shutting_down);
  const bool vacated = run_until(
      [&] {
        for (const auto& each : hosts_) {
          if (each->vacated()) each->stop();
        }
        return std::ranges::none_of(hosts_, &Host::up);
      },
      10s);
  for (const auto& each : hosts_) each->stop();
  return vacated;
}

}  // namespace vplc::sim
