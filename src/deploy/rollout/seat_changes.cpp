#include "deploy/rollout/seat_changes.hpp"

#include <fmt/format.h>

#include "deploy/heal/inquiry.hpp"
#include "deploy/plan/objections.hpp"
#include "deploy/plan/seating.hpp"
#include "deploy/revision/layout.hpp"
#include "os/clock.hpp"
#include "plant/placement/placement.hpp"

namespace vplc::deploy {
namespace {

/// It gives up once no controller has gained or lost a member for so long, and so many periods.
constexpr Duration kPatience = std::chrono::seconds(20);
constexpr int kPatientPeriods = 60;
constexpr Duration kLookEvery = std::chrono::milliseconds(100);

void put_all(const SeatChanges::Placements& placements, plant::Plant& plant) {
  const IndexOfHost index_of_host = remembering_indexes(plant);
  for (plant::Controller& controller : plant.controllers)
    put_by(placements.at(controller.name), index_of_host, controller);
}

std::vector<std::uint8_t> members_of_all(const client::PlantStatus& status) {
  std::vector<std::uint8_t> members;
  members.reserve(status.controllers.size());
  for (const client::ControllerStatus& each : status.controllers)
    members.push_back(each.counted_seats);
  return members;
}

std::string describe(const Unmoved& unmoved) {
  const auto& [name, hosts] = *unmoved.begin();
  return fmt::format("{} has yet to leave {}{}", name, fmt::join(hosts, ", "),
                     unmoved.size() > 1
                         ? fmt::format(", and {} more controllers theirs", unmoved.size() - 1)
                         : "");
}

/// While seats moved, a controller may have been started or lost. `plant` has the seats of now.
void require_still_safe(const Proposal& proposal, const plant::Plant& plant,
                        const client::PlantStatus& status) {
  Reshaping rest = proposal.change;
  rest.reseated.clear();
  const std::vector<std::string> objections = objections_to(rest, plant, proposal.after, status);
  if (objections.empty()) return;
  throw std::runtime_error(
      fmt::format("seats have moved, but the rest of the change was not recorded:\n  {}",
                  fmt::join(objections, "\n  ")));
}

constexpr std::string_view kWhatItTakes =
    "A host leaves once the others have the same revision, and the disks of two of them have all "
    "writes. See `vplc status`";

}  // namespace

Unmoved change_seats(Proposal& proposal, const client::PlantStatus& status,
                     const std::function<const Revision&(Revision)>& record) {
  SeatChanges changes(proposal.before, status, proposal.running.placements,
                      proposal.wanted.placements);
  std::optional<plant::Plant> on_the_way;
  const auto give_to_hosts = [&](const SeatChanges::Placements& placements) {
    // Healing goes on meanwhile, and a revision with other seats would undo it.
    if (on_the_way) require_no_news(*on_the_way, proposal.amendments, placements);
    Revision step = proposal.running;
    step.placements = placements;
    if (!on_the_way) on_the_way = proposal.before;
    const Revision& recorded = record(std::move(step));
    put_all(recorded.placements, *on_the_way);
    Rollout(*on_the_way, *proposal.rollout).announce(recorded.number);
  };
  Duration patience = kPatience;
  for (const plant::Controller& each : proposal.before.controllers)
    patience = std::max(patience, each.period * kPatientPeriods);

  client::PlantStatus seen = status;
  bool has_waited = false;
  Instant give_up = os::now() + patience;
  for (;;) {
    if (changes.advance(on_the_way ? *on_the_way : proposal.before, seen)) {
      give_to_hosts(changes.placements());
      give_up = os::now() + patience;
    }
    if (changes.awaited().empty() || os::now() > give_up) break;
    has_waited = true;
    std::this_thread::sleep_for(kLookEvery);
    client::PlantStatus next =
        client::Client(on_the_way ? *on_the_way : proposal.before, plant::Access::operate)
            .status(client::kStatusTimeout);
    if (members_of_all(next) != members_of_all(seen)) give_up = os::now() + patience;
    seen = std::move(next);
  }
  Unmoved unmoved = changes.awaited();
  const auto needs_a_removed_host = [&](const auto& each) {
    return std::ranges::find_first_of(each.second, proposal.change.removed_hosts) !=
           each.second.end();
  };
  if (std::ranges::any_of(unmoved, needs_a_removed_host)) {
    proposal.running.released = proposal.newest.released;
    give_to_hosts(changes.given_up());
    throw std::runtime_error(
        fmt::format("seats could not be vacated, so the plant keeps its hosts: {}. {}",
                    describe(unmoved), kWhatItTakes));
  }
  changes.finish(proposal.wanted.placements);
  put_all(proposal.wanted.placements, proposal.after);
  const plant::Plant& now = on_the_way ? *on_the_way : proposal.before;
  if (has_waited) {
    require_no_news(now, proposal.amendments, proposal.wanted.placements);
    require_still_safe(proposal, now, Rollout(now, *proposal.rollout).settled_status());
  }
  return unmoved;
}

void await_first_standbys(const Proposal& proposal) {
  const plant::Plant& plant = proposal.after;
  std::vector<std::uint32_t> gaining = plant.all_controllers();
  Duration patience = kPatience;
  std::erase_if(gaining, [&](std::uint32_t index) {
    const plant::Controller& next = plant.controllers[index];
    const plant::Controller* const old = proposal.before.find_controller(next.id);
    patience = std::max(patience, next.period * kPatientPeriods);
    return old == nullptr || plant::usual_standbys(*old) > 0 || plant::usual_standbys(next) == 0;
  });
  if (gaining.empty() || proposal.options.stopped) return;
  const client::Client client(plant, plant::Access::operate);
  for (const Instant give_up = os::now() + patience;; std::this_thread::sleep_for(kLookEvery)) {
    const client::PlantStatus status = client.status();
    // One that does not run, or whose new hosts are not up yet, gets its standby later.
    std::erase_if(gaining, [&](std::uint32_t index) {
      const client::ControllerStatus& seen = status.controllers[index];
      const auto could_stand_by = [&](std::uint32_t host) {
        return host != seen.primary && status.hosts[host] && !status.hosts[host]->draining &&
               !plant.hosts[host].witness;
      };
      return !seen.primary ||
             std::ranges::none_of(plant.controllers[index].seats, could_stand_by) ||
             (!seen.standbys.empty() && !seen.seats_changing);
    });
    if (gaining.empty()) return;
    if (os::now() < give_up) continue;
    throw std::runtime_error(
        fmt::format("the revision is in effect, but {} has no standby yet. See `vplc status`",
                    plant.controllers[gaining.front()].name));
  }
}

void require_all_moved(const Unmoved& unmoved) {
  if (unmoved.empty()) return;
  throw std::runtime_error(
      fmt::format("the revision is in effect, but {}. {}, and then run this again",
                  describe(unmoved), kWhatItTakes));
}

}  // namespace vplc::deploy
