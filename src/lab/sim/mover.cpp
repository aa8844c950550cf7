#include "lab/sim/mover.hpp"

#include "base/bits.hpp"
#include "deploy/plan/lost_seats.hpp"
#include "deploy/revision/layout.hpp"
#include "replica/state/holds.hpp"

namespace vplc::sim {

using namespace std::chrono_literals;
using replica::Outcome;

Mover::Mover(World& world, Level level)
    : world_(world), whole_(world.setup().plant), plant_(whole_) {
  plant_.level = level;
  const plant::Controller& controller = whole_.controllers[0];
  revision_.placements[controller.name] = deploy::placement_of(whole_, controller);
}

bool Mover::deploy(std::uint64_t hosts, std::uint64_t gone) {
  plant::Controller controller = whole_.controllers[0];
  const std::string name = controller.name;
  plant::Plant after{.tuning = whole_.tuning, .fields = whole_.fields};
  after.level = plant_.level;
  controller.pinned = true;
  controller.seats.clear();
  for (const std::size_t host : Bits((bit(world_.host_count()) - 1) & ~gone)) {
    if (has_bit(hosts, host)) controller.seats.push_back(after.hosts.size());
    after.hosts.push_back(whole_.hosts[host]);
  }
  if (hosts != 0) after.controllers.push_back(controller);

  std::vector<std::optional<client::HostReport>> reports(plant_.hosts.size());
  for (std::size_t at = 0; at < reports.size(); ++at) {
    const Host& host = world_.host(whole_.host_index(plant_.hosts[at].name));
    if (!host.up()) continue;
    client::HostReport& report = reports[at].emplace();
    report.revision = host.layout() == world_.layout() ? revision_.number : 0;
    if (host.status(0).role != replica::Role::vacant) report.seats.push_back({host.status(0)});
  }
  const bool all_off = std::ranges::none_of(reports, &std::optional<client::HostReport>::has_value);
  const deploy::Reshaping change = deploy::reshape(plant_, revision_.placements, after);
  deploy::Revision next{.number = revision_.number + 1, .holds = revision_.holds};
  change.settle(next);
  deploy::mark_changes({change, plant_, after, client::merge(plant_, std::move(reports)), all_off},
                       revision_, next);
  if (next.stopped_by[name] == next.number)
    next.holds[name] = replica::hold_from(world_.random().next());
  revision_ = std::move(next);
  plant_ = std::move(after);

  plant::Plant layout = whole_;
  layout.controllers[0].seats.clear();
  if (hosts != 0) {
    deploy::put(revision_.placements.at(name), layout, layout.controllers[0]);
    layout.pasts[controller.id] = revision_.moves[name].past_of(layout, layout.controllers[0]);
  }
  world_.set_layout(std::make_shared<const plant::Plant>(std::move(layout)));
  return !change.bereft.empty();
}

void Mover::deliver(std::uint64_t hosts) {
  const plant::Controller& controller = whole_.controllers[0];
  auto without = std::make_shared<plant::Plant>(whole_);
  without->controllers[0].seats.clear();
  for (const std::size_t index : Bits(hosts)) {
    Host& host = world_.host(index);
    if (host.layout()->past_of(controller).move != world_.layout()->past_of(controller).move)
      host.adopt(without);
    host.hear_of(
        {revision_.number, revision_.reseated_in, revision_.left_in_epoch, revision_.holds});
    host.adopt(world_.layout());
  }
  world_.run_for(controller.period);
}

bool Mover::have_former_hosts_let_go(bool force) const {
  const Past past = world_.layout()->past_of(whole_.controllers[0]);
  return std::ranges::all_of(past.former_hosts, [&](std::uint32_t index) {
    const Host& host = world_.host(index);
    return host.up() ? host.layout() == world_.layout() : force;
  });
}

Outcome Mover::resume(bool force) {
  world_.run_for(2s);
  const auto prepare = [&](replica::Request& request) {
    request.kind = replica::Request::Kind::restart;
    request.force = force;
    request.former_hosts_let_go = have_former_hosts_let_go(force);
  };
  Outcome outcome = Outcome::too_few_hosts;
  for (const std::uint32_t host : world_.layout()->controllers[0].seats) {
    if (!world_.host(host).up() || world_.host(host).layout() != world_.layout()) continue;
    outcome = world_.call(host, {0, prepare, 3s, [](Outcome, const replica::Request&) {}});
    if (outcome != Outcome::newer_elsewhere && outcome != Outcome::running) break;
  }
  world_.run_for(500ms);
  return outcome;
}

}  // namespace vplc::sim
