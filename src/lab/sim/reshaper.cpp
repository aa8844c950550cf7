#include "lab/sim/reshaper.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/bits.hpp"
#include "deploy/plan/lost_seats.hpp"
#include "deploy/plan/objections.hpp"
#include "deploy/plan/seat_count.hpp"
#include "deploy/revision/layout.hpp"
#include "deploy/rollout/drain.hpp"
#include "lab/sim/client.hpp"
#include "plant/placement/placement.hpp"

namespace vplc::sim {

using namespace std::chrono_literals;
using replica::Presence;
using replica::Request;
using replica::Role;

namespace {

constexpr int kMostTries = 40;
/// About a period apart.
constexpr int kMostLooks = 400;

}  // namespace

Reshaper::Reshaper(World& world, bool hasty, bool resizes, Level level)
    : world_(world),
      whole_(world.setup().plant),
      hasty_(hasty),
      resizes_(resizes),
      level_(level),
      random_(world.random().next()) {
  const std::uint32_t fewest = hasty && random_.chance(0.1) ? 2 : 3;
  const std::uint32_t later = hasty && random_.chance(0.3) ? 1 : 0;
  const Description first{bit(fewest + random_.below(world.host_count() - fewest)) - 1,
                          bit(world.controller_count() - later) - 1};
  const plant::Plant plant = read(first);
  Placements placements;
  for (const plant::Controller& controller : plant.controllers) {
    placements[controller.name] = deploy::placement_of(plant, controller);
  }
  record(first, std::move(placements));
  for (std::uint32_t host = 0; host < world.host_count(); ++host) deliver(host);
}

void Reshaper::soon(double most_periods, std::function<void()> action) {
  const Duration most = scaled(whole_.controllers.front().period, most_periods);
  world_.timeline().after(between(random_, {}, most), [this, action = std::move(action)] {
    if (!finished_) action();
  });
}

std::uint32_t Reshaper::any_of(std::uint64_t bits) {
  Bits each(bits);
  for (std::uint64_t skip = random_.below(std::popcount(bits)); skip > 0; --skip) ++each;
  return *each;
}

plant::Plant Reshaper::read(Description description) const {
  plant::Plant plant{.tuning = whole_.tuning, .fields = whole_.fields};
  for (const std::size_t host : Bits(description.hosts)) plant.hosts.push_back(whole_.hosts[host]);
  for (const std::size_t index : Bits(description.controllers)) {
    plant.controllers.emplace_back(whole_.controllers[index]).seats.clear();
  }
  plant.level = level_;
  plant::assign_seats(plant);
  return plant;
}

client::PlantStatus Reshaper::survey(std::uint64_t& answering) {
  answering = 0;
  std::vector<std::optional<client::HostReport>> reports;
  for (const std::uint32_t index : Bits(described_.hosts)) {
    const Host& host = world_.host(index);
    if (!host.responsive() || (hasty_ && !finished_ && random_.chance(0.03))) {
      reports.emplace_back();
      continue;
    }
    answering |= bit(index);
    client::HostReport report{.draining = host.draining(),
                              .vacated = host.draining() && host.vacated()};
    for (std::uint32_t controller = 0; controller < world_.controller_count(); ++controller) {
      const replica::SeatStatus seat = host.status(controller);
      if (seat.role != Role::vacant) report.seats.push_back({seat});
    }
    reports.emplace_back(std::move(report));
  }
  return client::merge(plant_, std::move(reports));
}

void Reshaper::note(const std::string& event) const {
  const Timeline& timeline = world_.timeline();
  if (timeline.trace) timeline.trace(timeline.now(), "### " + event);
}

void Reshaper::begin() {
  soon(random_.chance(0.7) ? 5 : 100, [this] { intend(); });
}

void Reshaper::intend() {
  deploy_ = {.wanted = described_};
  const std::uint64_t other_hosts = (bit(world_.host_count()) - 1) & ~described_.hosts;
  const std::uint64_t other_controllers =
      (bit(world_.controller_count()) - 1) & ~described_.controllers;
  if (other_hosts != 0 && random_.chance(0.6)) {
    deploy_.wanted.hosts |= bit(any_of(other_hosts));
  }
  if (random_.chance(0.4)) remove_host();
  if (random_.chance(0.3)) deploy_.takers = deploy::Takers::all_hosts;
  if (other_controllers != 0 && random_.chance(0.3)) {
    deploy_.wanted.controllers |= bit(any_of(other_controllers));
  } else if (hasty_ && std::popcount(described_.controllers) > 1 && random_.chance(0.1)) {
    remove_controller();
  }
  if (resizes_ && random_.chance(0.3)) stop(any_of(described_.controllers));
  // A drain is seen to end only some round trips after it began.
  world_.timeline().after(whole_.controllers.front().period,
                          [this] { soon(1, [this] { attempt(); }); });
}

void Reshaper::remove_host() {
  if (std::popcount(deploy_.wanted.hosts) < 3) return;
  const std::uint32_t host = any_of(described_.hosts);
  if (!hasty_ || random_.chance(0.6)) {
    const std::uint32_t index = plant_.host_index(whole_.hosts[host].name);
    if (deploy::objection_to_draining(plant_, survey(deploy_.answering), index)) return;
    world_.host(host).set_presence(Presence::draining);
  }
  deploy_.wanted.hosts &= ~bit(host);
  deploy_.tries = kMostTries;
}

void Reshaper::remove_controller() {
  const std::uint32_t controller = any_of(described_.controllers);
  stop(controller);
  deploy_.wanted.controllers &= ~bit(controller);
}

void Reshaper::stop(std::uint32_t controller) {
  const auto prepare = [&](Request& request) {
    request.kind = Request::Kind::write;
    request.id = random_.next() | 1;
    request.command = replica::RunCommand::stop;
  };
  world_.host(world_.primary(controller).value_or(0))
      .submit({controller, prepare, 100ms, [](replica::Outcome, const Request&) {}});
  stopped_ |= bit(controller);
  deploy_.tries = kMostTries;
}

bool Reshaper::review() {
  const client::PlantStatus status = survey(deploy_.answering);
  plant::Plant after = read(deploy_.wanted);
  deploy::Resizing resizing;
  if (resizes_ && !finished_) {
    resizing = {deploy::stopped_in(plant_, status), deploy_.takers == deploy::Takers::all_hosts};
  }
  const deploy::Reshaping change = deploy::reshape(plant_, placements_, after, resizing);
  if (!deploy::objections_to(change, plant_, after, status).empty()) return false;
  // This operator never accepts a loss, so every controller must be able to come back with none.
  plant::Plant all = read({deploy_.wanted.hosts, bit(world_.controller_count()) - 1});
  if (!change.bereft.empty() || !deploy::reshape(after, change.placements, all).bereft.empty()) {
    return false;
  }
  deploy_.change = change;
  deploy_.after = after;
  deploy_.plan = deploy::plan_rebalancing(change, plant_, after, status, deploy_.takers);
  note("a deploy begins\n" + change.text + deploy::describe(deploy_.plan.moves));
  return true;
}

void Reshaper::attempt() {
  if (review()) {
    if (deploy_.change.text.empty() && deploy_.plan.moves.empty()) return end();
    return await_hosts([this](bool all) {
      if (!all) return end();
      if (!deploy_.change.changes_seats_live) return close_seats();
      begin_seat_changes();
      change_seats(kMostLooks);
    });
  }
  if (--deploy_.tries == 0) return end();
  soon(3 + 30ms / whole_.controllers.front().period, [this] { attempt(); });
}

void Reshaper::await_hosts(const std::function<void(bool)>& then) {
  soon(2, [this, then] {
    if (hasty_ && random_.chance(0.03)) return end();  // The command dies.
    bool ready = true;
    for (const std::uint32_t index : Bits(deploy_.answering)) {
      const Host& host = world_.host(index);
      if (!host.up()) return then(false);
      if (host.responsive()) deliver(index);
      ready = ready && host.layout() == world_.layout() && host.caught_up();
    }
    ready ? then(true) : await_hosts(then);
  });
}

void Reshaper::close_seats() {
  Placements closing = placements_;
  if (!deploy::close_seats(deploy_.change, deploy_.plan.moves, closing)) return conclude();
  record(described_, std::move(closing));
  await_hosts([this](bool all) {
    const deploy::Reshaping& change = deploy_.change;
    const client::PlantStatus status = survey(deploy_.answering);
    deploy::confirm(deploy_.plan, plant_, status);
    if (!all || !deploy::objections_to(change, plant_, deploy_.after, status).empty()) {
      deploy_.plan = {};
      if (!change.removed_hosts.empty() || !change.removed.empty() || !change.rebuilt.empty()) {
        deploy::close_seats({}, {}, placements_);
        record(described_, placements_);
        return end();
      }
    }
    soon(2, [this] { conclude(); });
  });
}

void Reshaper::begin_seat_changes() {
  deploy::carry_out(deploy_.plan.moves, deploy_.change.placements, deploy_.after);
  deploy_.seat_changes.emplace(plant_, survey(deploy_.answering), placements_,
                               deploy_.change.placements);
}

bool Reshaper::advance_seats() {
  deploy::SeatChanges& changes = deploy_.seat_changes.value();
  if (changes.advance(plant_, survey(deploy_.answering))) record(described_, changes.placements());
  return !changes.awaited().empty();
}

void Reshaper::change_seats(int looks) {
  if (advance_seats() && looks > 0)
    return await_hosts([this, looks](bool /*all*/) { change_seats(looks - 1); });
  const deploy::SeatChanges& changes = deploy_.seat_changes.value();
  const auto needs_a_removed_host = [&](const auto& each) {
    return std::ranges::find_first_of(each.second, deploy_.change.removed_hosts) !=
           each.second.end();
  };
  if (std::ranges::any_of(changes.awaited(), needs_a_removed_host)) {
    record(described_, changes.given_up());
  } else {
    changes.finish(deploy_.change.placements);
    record(deploy_.wanted, deploy_.change.placements);
  }
  end();
}

void Reshaper::conclude() {
  deploy::carry_out(deploy_.plan.moves, deploy_.change.placements, deploy_.after);
  for (const std::string& name : deploy_.change.reseated) {
    const std::vector<std::string> hosts = placements_.at(name).preferred();
    if (hosts.size() == 2 &&
        std::ranges::find_first_of(hosts, deploy_.change.removed_hosts) != hosts.end())
      world_.auditor().left_with_one_disk(whole_.controller_index(name));
  }
  record(deploy_.wanted, deploy_.change.placements);
  end();
}

void Reshaper::end() {
  // A host that was drained in vain goes back into service.
  for (const std::uint32_t host : Bits(described_.hosts & ~deploy_.wanted.hosts)) {
    world_.host(host).set_presence(Presence::serving);
  }
  begin();
}

void Reshaper::record(Description description, Placements placements) {
  removed_.hosts |= described_.hosts & ~description.hosts;
  removed_.controllers |= described_.controllers & ~description.controllers;
  described_ = description;
  deploy::note_reseated(placements_, placements, ++revision_.number, revision_.reseated_in);
  placements_ = std::move(placements);
  plant_ = read(description);
  plant::Plant layout = whole_;
  for (plant::Controller& controller : layout.controllers) controller.seats.clear();
  std::string text = "a revision is recorded:";
  for (plant::Controller& controller : plant_.controllers) {
    const deploy::Placement& placement = placements_.at(controller.name);
    deploy::put(placement, plant_, controller);
    deploy::put(placement, whole_, layout.controllers[whole_.controller_index(controller.name)]);
    text += fmt::format(" {} on {} closed {:b};", controller.name, fmt::join(placement.seats, ","),
                        placement.closed);
  }
  note(text);
  world_.set_layout(std::make_shared<const plant::Plant>(std::move(layout)));
  for (std::uint32_t host = 0; host < world_.host_count(); ++host) {
    soon(hasty_ && random_.chance(0.15) ? 300 : 3, [this, host] { deliver(host); });
  }
}

bool Reshaper::drop_resized(Host& host) {
  auto between = std::make_shared<plant::Plant>(*host.layout());
  bool any = false;
  for (std::uint32_t controller = 0; controller < world_.controller_count(); ++controller) {
    plant::Controller& had = between->controllers[controller];
    const plant::Controller& next = world_.layout()->controllers[controller];
    if (had.seats.empty() || next.seats.empty() ||
        had.numbered_seats().size() == next.numbered_seats().size()) {
      continue;
    }
    if (host.status(controller).in_service) return false;
    had.seats.clear();
    had.seat_numbers.clear();
    any = true;
  }
  if (!any) return true;
  note(host.node().name + " drops the seats that are resized");
  destroyed_a_copy_ = true;
  host.adopt(std::move(between));
  return true;
}

void Reshaper::deliver(std::uint32_t index) {
  Host& host = world_.host(index);
  if (host.layout() == world_.layout()) return;
  if (resizes_ && !drop_resized(host)) return soon(10, [this, index] { deliver(index); });
  for (std::uint32_t controller = 0; controller < world_.controller_count(); ++controller) {
    const bool stays = host.layout()->controllers[controller].seat_of(index) ==
                       world_.layout()->controllers[controller].seat_of(index);
    if (stays || (resizes_ && host.layout()->controllers[controller].seats.empty())) continue;
    const replica::SeatStatus seat = host.status(controller);
    // A learner may be an heir, whose word its primary needs if the voters have gone. So may a
    // stuck candidate, which says that it is lost.
    const bool stuck = seat.role == Role::lost && seat.cycle != 0;
    destroyed_a_copy_ = destroyed_a_copy_ || seat.role >= Role::learner || stuck;
    if (seat.role != Role::primary && world_.standby(controller) != index) continue;
    world_.auditor().require(
        hasty_ && (has_bit(removed_.hosts, index) || has_bit(removed_.controllers, controller)),
        "a seat changed host while it held a copy");
  }
  host.hear_of(revision_);
  host.adopt(world_.layout());
  // It is as good as stopped now, and should be in service if it is added again.
  if (!has_bit(described_.hosts, index) && host.draining()) host.set_presence(Presence::serving);
}

void Reshaper::finish() {
  if (std::exchange(finished_, true)) return;
  const auto deliver_all = [&] {
    for (std::uint32_t host = 0; host < world_.host_count(); ++host) {
      deliver(host);
      world_.host(host).set_presence(Presence::serving);
    }
    world_.run_for(whole_.controllers.front().period);
  };
  deliver_all();
  deploy_ = {.wanted = {described_.hosts, bit(world_.controller_count()) - 1}};
  if (!world_.auditor().require(world_.run_until([&] { return review(); }, 1s),
                                "the last deploy was refused")) {
    return;
  }
  if (deploy_.change.changes_seats_live) {
    begin_seat_changes();
    for (int looks = 0; looks < kMostLooks && advance_seats(); ++looks) deliver_all();
    deploy_.seat_changes.value().finish(deploy_.change.placements);
  }
  record(deploy_.wanted, deploy_.change.placements);
  deliver_all();
  for (const std::uint32_t controller : Bits(stopped_)) restart(controller);
}

void Reshaper::restart(std::uint32_t controller) {
  const auto started = [&] {
    world_.run_until([&] { return world_.primary(controller) || world_.lost(controller); }, 3s);
    world_.machine(controller).reset_trips();
    if (!world_.primary(controller)) world_.resume(controller);
    return world_.primary(controller) &&
           write_tag(world_, controller, "Churn", 1, replica::RunCommand::start) ==
               replica::Outcome::done;
  };
  world_.auditor().require(world_.run_until(started, 20s), "a stopped controller did not start");
}

}  // namespace vplc::sim
