#include "lab/sim/trial.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace vplc::sim {

using namespace std::chrono_literals;

bool Trial::start() {
  for (std::uint32_t i = 0; i < shape.machines(); ++i) world.machine(i).set_switch(false);
  if (shape.reshapes != Deploys::none)
    reshaper_.emplace(world, shape.reshapes == Deploys::hasty, shape.resizes, shape.reshapes_at);
  world.start_hosts();
  // If a spare answers first, the usual standby has to prove itself before it takes its place.
  const Duration limit = 2s + periods(40);
  // A standby whose host is busy with long scans of its own may change places with the other.
  const Duration any_order_from = shape.scan_cost * 4 >= shape.period ? world.now() + 2s : kForever;
  const auto is_ready = [&] {
    return world.all_at_home() || (world.now() >= any_order_from && world.all_complete());
  };
  if (!await(is_ready, limit, "the plant did not start")) return false;
  for (std::uint32_t i = 0; i < shape.clients * shape.controllers; ++i) {
    clients_.emplace_back(world, i % shape.controllers);
  }
  if (shape.deploys != Deploys::none) deployer_.emplace(world, shape.deploys == Deploys::hasty);
  if (reshaper_) reshaper_->begin();
  pulse();
  world.run_for(between(world.random(), periods(3), periods(12)));
  return true;
}

void Trial::pulse() {
  if (!pulsing_) return;
  ++pulses_;
  const auto set_switches = [this](bool closed) {
    for (std::uint32_t i = 0; i < shape.machines(); ++i) world.machine(i).set_switch(closed);
  };
  set_switches(true);
  world.timeline().after(between(world.random(), {}, shape.period), [=] { set_switches(false); });
  world.timeline().after(between(world.random(), periods(2), periods(8)), [this] { pulse(); });
}

void Trial::tell(const std::string& event) {
  story_ += story_.empty() ? event : fmt::format("; {:.3f} ms: {}", to_ms(world.now()), event);
  if (world.timeline().trace) world.timeline().trace(world.now(), "### " + event);
}

Duration Trial::draw_length(double most_periods) {
  constexpr double kLeast = 0.05;
  return periods(kLeast * std::pow(most_periods / kLeast, world.random().fraction()));
}

std::uint32_t Trial::draw_datagrams() {
  return world.random().below(shape.controllers *
                              (2 + shape.standbys + shape.couplers / shape.segment));
}

bool Trial::await(const std::function<bool()>& condition, Duration limit,
                  std::string_view failure) {
  return require(world.run_until(condition, limit), failure);
}

bool Trial::outwait_late_revision(std::uint32_t controller) {
  if (!deployer_) return false;
  const Duration until = deployer_->standby_withheld_until(controller);
  if (until == Duration() || until + periods(10) < world.now()) return false;
  tell("no more deploys");
  deployer_->stop();
  world.run_for(std::max(Duration(), until - world.now()));
  return true;
}

bool Trial::finish_reshaping() {
  if (!reshaper_) return false;
  reshaper_->finish();
  return reshaper_->destroyed_a_copy();
}

void Trial::drain_clients() {
  for (Client& client : clients_) client.stop();
  if (deployer_) deployer_->stop();
  await([&] { return std::ranges::all_of(clients_, &Client::idle); }, 3s + periods(100),
        "a client was never served");
  if (!deployer_) return;
  if (await([&] { return deployer_->idle(); }, 3s + periods(100), "a deploy never ended")) {
    require(deployer_->in_effect(), "a controller went back to an older program");
  }
}

void Trial::count_pulses() {
  pulsing_ = false;
  for (std::uint32_t i = 0; i < shape.machines(); ++i) {
    // Edges that queued up while no scan was released pass at one a scan.
    std::uint32_t counted = 0;
    for (std::uint32_t tries = 0; tries < 8 + pulses_ && counted < pulses_; ++tries) {
      run_periods(2);
      counted = read_tag(world, i, "Produced").value_or(counted);
    }
    require(counted == pulses_, fmt::format("{} pulses were counted as {}", pulses_, counted));
  }
}

verify::Report Trial::finish() {
  for (Client& client : clients_) client.report();
  verify::Report report = world.auditor().finish();
  for (const verify::PeriodReport& timing : report.periods) {
    if (!deadlines_) break;
    // Excused gaps may have crowded a miss out of the list of the worst.
    const std::string when =
        timing.worst.empty() ? "" : fmt::format(" from {:.3f} ms", to_ms(timing.worst[0].from));
    require(timing.misses == 0 && timing.trips == 0,
            fmt::format("a deadline was missed: {:.2f} periods{}, {} trips",
                        timing.in_periods(timing.gap_max), when, timing.trips));
    require(timing.old_outputs == 0, "an output was past the input age");
  }
  if (deadlines_) require(report.counts.link_lapses == 0, "a link timed out");
  if (every_cycle_) require(report.counts.skipped_cycles == 0, "a coupler skipped a cycle");
  return report;
}

}  // namespace vplc::sim
