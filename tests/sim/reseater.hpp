// An operator who takes the first controller to other hosts, by the layouts that a deploy records.
#pragma once

#include "deploy/plan/seating.hpp"
#include "deploy/revision/layout.hpp"
#include "lab/sim/world.hpp"

namespace vplc::sim {

class Reseater {
 public:
  using Hosts = std::vector<std::uint32_t>;

  /// The hosts must be down. The world must not run once this is gone.
  Reseater(World& world, const Hosts& founders) : world_(world), whole_(world.setup().plant) {
    placement_.seats = goal_ = names_of(founders);
    record();
    for (std::uint32_t host = 0; host < world.host_count(); ++host) deliver(host);
    look_soon();
  }
  Reseater(const Reseater&) = delete;

  /// Returns at once.
  void set_out_for(const Hosts& hosts) { goal_ = names_of(hosts); }
  /// Its members are those hosts, and no other has a seat.
  [[nodiscard]] bool has_arrived() const {
    const replica::SeatStatus status = world_.status(0);
    return placement_.preferred() == goal_ && !status.seats_changing &&
           std::cmp_equal(std::popcount(status.counted), goal_.size()) &&
           world_.host(world_.primary(0).value()).layout() == world_.layout();
  }
  bool move_to(const Hosts& hosts, Duration limit = std::chrono::seconds(20)) {
    set_out_for(hosts);
    return world_.run_until([&] { return world_.primary(0) && has_arrived(); }, limit);
  }

  /// These hosts get no further layout, as if they could not reach the archive.
  std::uint64_t uninformed = 0;
  /// If set, it chooses each next layout in place of the goal, given the members.
  std::function<std::optional<deploy::Placement>(std::optional<std::uint8_t>)> steer;

 private:
  [[nodiscard]] std::vector<std::string> names_of(const Hosts& hosts) const {
    std::vector<std::string> names;
    for (const std::uint32_t host : hosts) names.push_back(whole_.hosts[host].name);
    return names;
  }

  void record() {
    auto layout = std::make_shared<plant::Plant>(whole_);
    deploy::put(placement_, *layout, layout->controllers[0]);
    world_.set_layout(std::move(layout));
    if (!world_.timeline().trace) return;
    std::string text = "### layout:";
    for (const std::string& host : placement_.seats) text += ' ' + host + ',';
    world_.timeline().trace(world_.now(), text + " closed " + std::to_string(placement_.closed));
  }

  void deliver(std::uint32_t host) {
    if (world_.host(host).layout() != world_.layout()) world_.host(host).adopt(world_.layout());
  }

  void look_soon() {
    world_.timeline().after(between(world_.random(), {}, 2 * world_.shortest_period()), [this] {
      look();
      look_soon();
    });
  }

  /// Hosts get a layout one by one, in any order.
  void look() {
    std::vector<std::uint32_t> behind;
    for (std::uint32_t host = 0; host < world_.host_count(); ++host) {
      if (has_bit(uninformed, host) || world_.host(host).layout() == world_.layout()) continue;
      world_.host(host).up() ? behind.push_back(host) : deliver(host);
    }
    if (!behind.empty()) return deliver(behind[world_.random().below(behind.size())]);
    const std::optional<std::uint32_t> primary = world_.primary(0);
    if (!primary || !world_.host(*primary).responsive() || !world_.host(*primary).caught_up())
      return;
    const replica::SeatStatus status = world_.status(0);
    const std::optional<std::uint8_t> members = deploy::members_in(
        {.counted_seats = status.counted, .seats_changing = status.seats_changing});
    const deploy::Placement next = steer ? steer(members).value_or(placement_)
                                         : deploy::step_towards(placement_, goal_, members);
    if (next.seats == placement_.seats && next.closed == placement_.closed &&
        next.order == placement_.order)
      return;
    placement_ = next;
    record();
  }

  World& world_;
  const plant::Plant& whole_;
  deploy::Placement placement_;
  std::vector<std::string> goal_;
};

}  // namespace vplc::sim
