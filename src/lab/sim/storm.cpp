// The families in which lines may stop, but nothing may be wrong and all must come back.
#include <fmt/core.h>

#include <algorithm>

#include "base/bits.hpp"
#include "lab/sim/families.hpp"
#include "lab/sim/moments.hpp"

namespace vplc::sim {
namespace {

using namespace std::chrono_literals;
using replica::Milestone;
using replica::Presence;
using replica::Role;

class Storm {
 public:
  explicit Storm(Trial& trial)
      : trial_(trial),
        world_(trial.world),
        random_(world_.random()),
        frail_(random_.below(world_.host_count())),
        backup_(world_.host(frail_).disk().contents()) {
    world_.excuse_deadlines();
  }

  /// Strikes this often, at random intervals and whenever the protocol has just moved.
  void rage(std::uint64_t blows);
  /// Ends all faults, and demands that the plant recovers.
  void recover();
  void stop_plant();
  /// The couplers may stay on.
  void cut_power();
  void revive(std::uint32_t host);
  void resume(std::uint32_t host);
  /// Hides a minority of hosts, the primary among them, and resumes the controllers without them.
  /// Returns how much longer they stay hidden. The disk that may forget is any, or the primary's.
  Duration supersede(bool frail_primary);
  /// Stops the plant, and runs it for a while without one host.
  void run_without(std::uint32_t absent);
  /// Starts all hosts that are down, one of them seconds after the rest.
  void boot_with_one_late();
  /// Stops the plant, and starts it on slow disks while hosts stall or are stopped.
  void interrupt_start();

 private:
  struct Blow {
    std::string_view name;
    void (Storm::*strike)(std::uint32_t host);
    int weight;
  };

  std::uint32_t draw_host();
  Machine& draw_machine() { return world_.machine(random_.below(trial_.shape.machines())); }
  Duration draw_length() { return trial_.draw_length(random_.chance(0.7) ? 6 : 300); }
  void await_movement();
  void calm();
  void resume_the_lost(Duration patience);
  void await_restart(std::uint32_t controller);

  void crash(std::uint32_t host);
  void freeze(std::uint32_t host);
  void cut(std::uint32_t host);
  void partition(std::uint32_t host);
  void lose_one_kind(std::uint32_t host);
  void disturb(std::uint32_t host);
  void reboot_coupler(std::uint32_t host);
  void reboot_cabinets(std::uint32_t host);
  void overload_field(std::uint32_t host);
  void spoil_disk(std::uint32_t host);
  void skew_clock(std::uint32_t host);
  void damage(std::uint32_t host);
  void drain(std::uint32_t host);

  Trial& trial_;
  World& world_;
  Random& random_;
  /// The one host whose disk may forget. If most disks forget, nothing can know of a former run.
  std::uint32_t frail_;
  Disk::Contents backup_;
  /// Copies that were destroyed, or that are about to be.
  std::uint32_t losses_ = 0;
  bool disks_sound_ = true;
  bool raging_ = true;
  /// Some fault may still be at work.
  bool struck_ = false;
};

std::uint32_t Storm::draw_host() {
  for (int tries = 0; tries < 4; ++tries) {
    const std::uint32_t host = random_.below(world_.host_count());
    if (world_.host(host).status(0).role >= Role::learner) return host;
  }
  return random_.below(world_.host_count());
}

void Storm::revive(std::uint32_t host) {
  Host& target = world_.host(host);
  if (target.up()) return;
  if (host == frail_ && world_.host_count() > 2 && random_.chance(0.5)) {
    const std::uint64_t fate = random_.below(3);
    trial_.tell(fmt::format("h{}'s disk is {}", host, std::array{"empty", "old", "damaged"}[fate]));
    if (fate == 2) {
      target.disk().flip_a_bit();
    } else {
      target.disk().replace(fate == 0 ? Disk::Contents() : backup_);
    }
    ++losses_;
    disks_sound_ = false;
    world_.auditor().excuse_lost_writes(1);
  }
  target.start();
}

void Storm::crash(std::uint32_t host) {
  ++losses_;
  random_.chance(0.5) ? world_.host(host).crash() : world_.host(host).crash_after(random_.below(6));
  world_.timeline().after(trial_.draw_length(200), [this, host] {
    if (raging_) revive(host);
  });
}

void Storm::freeze(std::uint32_t host) {
  Host& target = world_.host(host);
  const Duration length = draw_length();
  random_.chance(0.5) ? target.freeze(length) : target.freeze_after(random_.below(6), length);
}

void Storm::cut(std::uint32_t host) {
  const Path path = one_of<Path>(
      random_, {world_.from(host), world_.to(host), world_.between_host_and_field(host),
                world_.between_hosts(host, (host + 1) % world_.host_count()),
                world_.from_to(draw_host(), host)});
  world_.cut(path, draw_length());
}

/// Every machine takes a side, the segments too.
void Storm::partition(std::uint32_t /*host*/) {
  const auto side = [salt = random_.next()](const Node* node) {
    std::uint64_t mixed = salt;
    for (const char letter : node->name) mixed = Random(mixed + letter).next();
    return mixed % 2;
  };
  world_.cut([side](const Packet& packet) { return side(packet.from) != side(packet.to); },
             draw_length());
}

void Storm::lose_one_kind(std::uint32_t /*host*/) {
  const auto kind =
      static_cast<wire::Kind>(random_.below(static_cast<int>(wire::Kind::values) + 1));
  world_.network().impair({.affects = carrying(kind),
                           .until = world_.now() + draw_length(),
                           .loss = one_of(random_, {0.5, 1.0})});
}

void Storm::disturb(std::uint32_t host) {
  const Path everywhere = [](const Packet&) { return true; };
  world_.network().impair({.affects = random_.chance(0.5) ? everywhere : world_.around(bit(host)),
                           .until = world_.now() + trial_.draw_length(100),
                           .loss = one_of(random_, {0.0, 0.1, 0.4}),
                           .repeat = one_of(random_, {0.0, 0.3}),
                           .most_delay = trial_.draw_length(20)});
}

void Storm::reboot_coupler(std::uint32_t /*host*/) {
  Machine& machine = draw_machine();
  const std::size_t first = random_.below(machine.coupler_count());
  const std::size_t end = first + 1 + random_.below(machine.coupler_count() - first);
  for (std::size_t i = first; i < end; ++i) {
    machine.set_power(i, false);
    world_.timeline().after(draw_length(), [this, &machine, i] {
      if (raging_) machine.set_power(i, true);
    });
  }
}

void Storm::reboot_cabinets(std::uint32_t /*host*/) {
  draw_machine().reboot();
}

void Storm::overload_field(std::uint32_t /*host*/) {
  Machine& machine = draw_machine();
  for (std::uint64_t segments = 1 + random_.below(3); segments > 0; --segments) {
    machine.set_lag(random_.next(), trial_.draw_length(500), trial_.draw_length(500));
  }
}

void Storm::spoil_disk(std::uint32_t host) {
  Disk& disk = world_.host(host).disk();
  random_.chance(0.5) ? disk.fill() : disk.set_delay(500ms);
  disks_sound_ = false;
}

void Storm::skew_clock(std::uint32_t host) {
  world_.host(host).set_drift(one_of(random_, {-0.01, 0.01}));
}

/// Only a standby's: nothing can tell damage to a primary from the program's own doing.
void Storm::damage(std::uint32_t host) {
  if (world_.host(host).status(0).role != Role::standby) return;
  ++losses_;
  // Every later output depends on this variable, so a takeover with the damage is seen.
  const st::Program& program = *world_.setup().programs[0].program;
  world_.host(host).damage(0, program.find_tag("BatchTarget").region.offset);
}

void Storm::drain(std::uint32_t host) {
  world_.host(host).set_presence(random_.chance(0.7) ? Presence::draining : Presence::serving);
}

/// An impatient operator. Without force, this must be harmless at any moment.
void Storm::resume(std::uint32_t /*host*/) {
  if (world_.resume(random_.below(world_.controller_count()), false, {})) ++losses_;
}

Duration Storm::supersede(bool frail_primary) {
  const std::uint32_t primary = world_.primary(0).value_or(0);
  std::uint64_t hidden = bit(primary);
  const std::optional<std::uint32_t> standby = world_.standby(0);
  if (standby && world_.host_count() > 4 && random_.chance(0.5)) hidden |= bit(*standby);
  const std::uint64_t others = (bit(world_.host_count()) - 1) & ~hidden;
  trial_.tell(fmt::format("hide hosts {:#b}", hidden));
  losses_ += 2;
  if (frail_primary) frail_ = primary;
  backup_ = world_.host(frail_).disk().contents();
  if (std::has_single_bit(hidden)) {
    for (const std::size_t host : Bits(others)) world_.host(host).crash();
    // A client's call makes the primary seal its epoch.
    trial_.run_periods(5);
    if (random_.chance(0.7)) read_tag(world_, 0, "Produced");
  }
  const Duration back_at = world_.now() + (2500ms + trial_.periods(10)) * world_.controller_count();
  // A host that is only frozen finds news of the resume in its socket.
  const std::uint64_t manner = random_.below(4);
  if (manner != 0) world_.cut(world_.around(hidden), back_at - world_.now());
  for (const std::size_t host : Bits(manner != 1 ? hidden : 0)) {
    world_.host(host).freeze(back_at - world_.now());
  }
  for (const std::size_t host : Bits(others)) world_.host(host).start();
  trial_.tell("resume by force");
  for (std::uint32_t i = 0; i < world_.controller_count(); ++i) world_.resume(i, true, 1s);
  world_.run_for(std::max(Duration(), back_at - world_.now() - trial_.periods(3) - 500ms));

  // Each of these takes away something that would tell the old run of the new one.
  if (random_.chance(0.4)) {
    trial_.tell("the new run's hosts go down");
    for (const std::size_t host : Bits(others)) {
      world_.host(host).crash();
      world_.timeline().after(back_at - world_.now() + trial_.draw_length(200), [this, host] {
        if (raging_) revive(host);
      });
    }
  } else if (random_.chance(0.5)) {
    trial_.tell("the two runs cannot hear each other");
    for (const std::size_t one : Bits(hidden)) {
      for (const std::size_t other : Bits(others)) {
        world_.cut(world_.between_hosts(one, other), back_at - world_.now() + draw_length());
      }
    }
  }
  world_.run_for(std::max(Duration(), back_at - world_.now() - trial_.draw_length(3)));
  if (random_.chance(0.7)) {
    trial_.tell("all couplers reboot");
    for (std::uint32_t i = 0; i < world_.controller_count(); ++i) world_.machine(i).reboot();
  }
  return std::max(Duration(), back_at - world_.now());
}

void Storm::run_without(std::uint32_t absent) {
  if (!world_.stop_cleanly()) losses_ += 2;
  trial_.tell(fmt::format("a run without h{}", absent));
  for (std::uint32_t host = 0; host < world_.host_count(); ++host) {
    if (host != absent) world_.host(host).start();
  }
  world_.run_for(1500ms + trial_.periods(20));
  // With three seats it waits for the absent one, until an operator gives that up.
  for (std::uint32_t i = 0; i < world_.controller_count() && world_.host_count() > 2; ++i) {
    if (!world_.primary(i)) world_.resume(i, true);
  }
  struck_ = true;
}

void Storm::boot_with_one_late() {
  const std::uint32_t late = random_.below(world_.host_count());
  trial_.tell(fmt::format("h{} boots late", late));
  for (std::uint32_t host = 0; host < world_.host_count(); ++host) {
    if (host != late) revive(host);
  }
  world_.run_for(between(random_, 1s, 4s));
  revive(late);
}

void Storm::interrupt_start() {
  if (!world_.stop_cleanly()) losses_ += 2;
  trial_.tell("a start on slow disks");
  const Duration delay = one_of<Duration>(random_, {20ms, 500ms, 6s});
  for (std::uint32_t host = 0; host < world_.host_count(); ++host) {
    world_.host(host).disk().set_delay(delay);
  }
  for (std::uint64_t steps = 1 + random_.below(5); steps > 0; --steps) {
    world_.start_hosts();
    world_.run_for(between(random_, {}, delay / 2));
    // From then on it is a run, which other families strike.
    for (std::uint32_t i = 0; i < world_.controller_count(); ++i) {
      if (world_.primary(i)) return;
    }
    const std::uint32_t host = random_.below(world_.host_count());
    const bool stalls = random_.chance(0.4);
    trial_.tell(stalls ? fmt::format("h{} stalls", host) : "all are stopped");
    if (stalls) {
      world_.host(host).freeze(between(random_, {}, 3s));
    } else if (!world_.stop_cleanly()) {
      losses_ += 2;
    }
  }
}

/// Runs until some copy claims, takes over or pairs, so that the next blow strikes the recovery.
void Storm::await_movement() {
  const auto moves = [&] {
    std::uint64_t total = world_.auditor().count(Milestone::regrouped);
    for (auto kind = static_cast<int>(Milestone::claimed);
         kind <= static_cast<int>(Milestone::yielded); ++kind) {
      total += world_.auditor().count(static_cast<Milestone>(kind));
    }
    return total;
  };
  const std::uint64_t before = moves();
  const Duration end = world_.now() + trial_.periods(10);
  while (moves() == before && world_.now() < end) trial_.run_periods(0.02);
}

void Storm::rage(std::uint64_t blows) {
  std::array kinds{
      Blow{"crash", &Storm::crash, 4},
      Blow{"freeze", &Storm::freeze, 6},
      Blow{"cut", &Storm::cut, 4},
      Blow{"partition", &Storm::partition, 4},
      Blow{"lose one kind", &Storm::lose_one_kind, 3},
      Blow{"disturb", &Storm::disturb, 4},
      Blow{"reboot couplers", &Storm::reboot_coupler, 3},
      Blow{"reboot cabinets", &Storm::reboot_cabinets, 1},
      Blow{"overload the field", &Storm::overload_field, 3},
      Blow{"spoil the disk", &Storm::spoil_disk, 1},
      Blow{"skew the clock", &Storm::skew_clock, 1},
      Blow{"damage", &Storm::damage, 1},
      Blow{"drain", &Storm::drain, 2},
      Blow{"resume", &Storm::resume, 1},
  };
  struck_ = true;
  // Each storm leaves some kinds out, so that the rest meet each other more often.
  const std::uint64_t kept = random_.next() | bit(random_.below(kinds.size()));
  for (const std::size_t i : Bits(~kept & (bit(kinds.size()) - 1))) kinds[i].weight = 0;
  for (; blows > 0; --blows) {
    const Blow& blow = draw_by_weight(random_, kinds);
    const std::uint32_t host = draw_host();
    trial_.tell(fmt::format("{} h{}", blow.name, host));
    (this->*blow.strike)(host);
    if (random_.chance(blow.strike == &Storm::drain ? 0.7 : 0.1)) {
      await_step_of_move(trial_, 500ms + trial_.periods(30));
    } else if (random_.chance(0.3)) {
      // A silent member is voted out within this time.
      await_step_of_claim(trial_, 12ms + trial_.periods(3));
    } else if (random_.chance(0.5)) {
      await_movement();
    } else {
      world_.run_for(trial_.draw_length(30));
    }
  }
}

void Storm::cut_power() {
  for (std::uint32_t i = 0; i < world_.host_count(); ++i) world_.host(i).crash();
  losses_ += 2;
}

void Storm::stop_plant() {
  const std::uint64_t manner = random_.below(4);
  trial_.tell(manner == 0 ? "power loss" : "clean stop");
  if (manner == 0) {
    cut_power();
  } else {
    const bool healthy = world_.all_healthy() && losses_ == 0 && !struck_;
    const bool stopped = world_.stop_cleanly();
    if (!healthy || !stopped) losses_ += 2;
  }
  if (manner == 1 || random_.chance(0.3)) {
    for (std::uint32_t i = 0; i < world_.controller_count(); ++i) world_.machine(i).reboot();
  }
  if (random_.chance(0.5)) backup_ = world_.host(frail_).disk().contents();
  if (!disks_sound_) losses_ += 2;
}

void Storm::calm() {
  trial_.tell("calm");
  world_.network().mend();
  for (std::uint32_t i = 0; i < world_.host_count(); ++i) world_.host(i).mend();
  for (std::uint32_t i = 0; i < world_.controller_count(); ++i)
    world_.run_for(world_.machine(i).lag_left());
  // A strike that has fallen takes effect within its pass.
  world_.run_for(trial_.periods(1));
  raging_ = false;
  for (std::uint32_t i = 0; i < world_.host_count(); ++i) {
    revive(i);
    world_.host(i).set_presence(Presence::serving);
  }
  for (std::uint32_t i = 0; i < world_.controller_count(); ++i) {
    for (std::size_t k = 0; i < trial_.shape.machines() && k < trial_.shape.couplers; ++k)
      world_.machine(i).set_power(k, true);
  }
  world_.run_until(
      [&] {
        for (std::uint32_t i = 0; i < world_.host_count(); ++i) {
          if (!world_.host(i).responsive()) return false;
        }
        return true;
      },
      1h);
  world_.let_candidates_retry();
}

/// A controller is halted while its sender is lost, so none can be healthy before all are back.
/// It is started, in case it came back stopped beside a lost disk.
void Storm::await_restart(std::uint32_t controller) {
  if (!world_.run_until([&] { return world_.primary(controller).has_value(); }, 12s)) return;
  if (world_.status(controller).halts.by_operator) world_.keep_starting(controller);
}

void Storm::resume_the_lost(Duration patience) {
  // A primary that is stuck goes on scanning for a while.
  world_.run_for(600ms + trial_.periods(3));
  for (std::uint32_t i = 0; i < world_.controller_count(); ++i) {
    const auto scans = [&] {
      const wire::Cycle before = world_.status(i).cycle;
      trial_.run_periods(25);
      return before != 0 && world_.status(i).cycle > before + 20;
    };
    if (!world_.run_until(scans, patience)) world_.resume(i);
  }
}

void Storm::recover() {
  calm();
  if (trial_.finish_reshaping()) ++losses_;
  const Duration patience = 3s + trial_.periods(50);
  if (trial_.shape.linking == Linking::vital && losses_ > 0) resume_the_lost(patience);
  // A run that has lost a client's force begins stopped, and others may depend on it.
  std::vector<bool> is_started(world_.controller_count());
  const auto start_the_stopped = [&] {
    for (std::uint32_t i = 0; i < world_.controller_count(); ++i) {
      if (is_started[i] || !world_.auditor().has_lost_forces(i) || !world_.primary(i) ||
          !world_.status(i).halts.by_operator)
        continue;
      is_started[i] = true;
      world_.keep_starting(i);
    }
  };
  for (std::uint32_t i = 0; i < world_.controller_count(); ++i) {
    const auto healthy = [&] {
      start_the_stopped();
      world_.machine(i).reset_trips();
      return world_.healthy(i);
    };
    const auto steady = [&] {
      return healthy() && !world_.run_until([&] { return !healthy(); }, trial_.periods(25));
    };
    world_.run_until([&] { return steady() || (world_.lost(i) && !world_.stranded(i)); }, patience);
    if (trial_.shape.restarts_unasked && !healthy()) {
      await_restart(i);
      world_.run_until(steady, patience);
    }
    if (healthy()) continue;
    if (trial_.outwait_late_revision(i) && world_.run_until(healthy, trial_.reprotection()))
      continue;
    trial_.run_periods(3);
    trial_.require(losses_ > 0, "a controller that lost no copy did not come back");
    trial_.require(world_.machine(i).safe(), "a controller neither recovered nor went safe");
    trial_.tell("resume");
    if (!trial_.require(world_.resume(i), "a controller could not be resumed")) return;
    trial_.require(!trial_.shape.restarts_unasked || world_.status(i).restored == 0,
                   "an operator could resume a controller that did not restart by itself");
    trial_.await(steady, patience, "a resumed controller did not recover");
  }
  trial_.drain_clients();
}

void supersede_and_rage(Trial& trial, bool frail_primary) {
  Storm storm(trial);
  const Duration hidden_for = storm.supersede(frail_primary);
  trial.world.run_for(hidden_for + trial.draw_length(30));
  storm.rage(trial.world.random().below(8));
  storm.recover();
}

}  // namespace

void run_storm(Trial& trial) {
  Storm storm(trial);
  storm.rage(2 + trial.world.random().below(20));
  storm.recover();
}

void run_revenants(Trial& trial) {
  supersede_and_rage(trial, false);
}

void run_frail_revenants(Trial& trial) {
  supersede_and_rage(trial, true);
}

void run_late_boots(Trial& trial) {
  Storm storm(trial);
  Random& random = trial.world.random();
  if (random.chance(0.4)) {
    storm.interrupt_start();
  } else {
    storm.run_without(random.below(trial.shape.hosts));
    storm.stop_plant();
    storm.boot_with_one_late();
  }
  storm.recover();
}

void run_squalls(Trial& trial) {
  Storm storm(trial);
  Random& random = trial.world.random();
  for (std::uint64_t rounds = 1 + random.below(4); rounds > 0; --rounds) {
    trial.world.run_for(trial.draw_length(300));
    storm.rage(1 + random.below(6));
    if (!random.chance(0.15)) continue;
    storm.stop_plant();
    for (std::uint32_t host = 0; host < trial.shape.hosts; ++host) {
      trial.world.run_for(random.chance(0.1) ? 1200ms : trial.draw_length(5));
      storm.revive(host);
    }
  }
  storm.recover();
}

void run_power_cuts(Trial& trial) {
  Storm storm(trial);
  Random& random = trial.world.random();
  for (std::uint64_t cuts = random.below(5); cuts > 0; --cuts) {
    trial.tell("power cut");
    storm.cut_power();
    for (std::uint32_t i = 0; i < trial.shape.machines(); ++i) {
      if (random.chance(0.7)) trial.world.machine(i).reboot();
    }
    const std::uint32_t first = random.below(trial.shape.hosts);
    for (std::uint32_t i = 0; i < trial.shape.hosts; ++i) {
      trial.world.run_for(random.chance(0.1) ? 7s : trial.draw_length(5));
      storm.revive((first + i) % trial.shape.hosts);
    }
    trial.world.run_for(trial.draw_length(300));
    if (random.chance(0.1)) storm.resume(first);
  }
  storm.rage(random.below(12));
  storm.recover();
}

void run_restarts(Trial& trial) {
  Storm storm(trial);
  Random& random = trial.world.random();
  for (std::uint64_t rounds = 1 + random.below(3); rounds > 0; --rounds) {
    storm.stop_plant();
    const std::uint32_t first = random.below(trial.shape.hosts);
    for (std::uint32_t i = 0; i < trial.shape.hosts; ++i) {
      trial.world.run_for(random.chance(0.1) ? 1200ms : trial.draw_length(5));
      storm.revive((first + i) % trial.shape.hosts);
      if (random.chance(0.2)) storm.resume(first);
    }
    if (random.chance(0.3)) {
      storm.rage(1 + random.below(4));
      storm.recover();
      return;
    }
    storm.recover();
  }
}

}  // namespace vplc::sim
