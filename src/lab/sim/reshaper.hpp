// An operator who keeps changing a small plant's description, in the steps of `vplc deploy` and by
// its own rules for what may change when. The setup's plant has all that can ever be described.
#pragma once

#include "deploy/plan/rebalance.hpp"
#include "deploy/plan/seating.hpp"
#include "lab/sim/world.hpp"

namespace vplc::sim {

class Reshaper {
 public:
  /// Gives the hosts, which must be down, a part of the plant. The world must not run once the
  /// reshaper is gone. If it is `hasty`, it also removes controllers and hosts that are not
  /// drained, overlooks hosts that are up, and dies at any step, and some hosts get a revision
  /// late. If it `resizes`, it stops controllers so that they get the number of seats that is due.
  /// That is for Level::k0_7, where seats are fixed.
  Reshaper(World& world, bool hasty, bool resizes, Level level);
  Reshaper(const Reshaper&) = delete;

  void begin();
  /// Call once faults have ended. Makes a last deploy, which has every controller, and starts those
  /// that were stopped.
  void finish();
  /// A host was removed, or a controller, while it held a copy.
  [[nodiscard]] bool destroyed_a_copy() const { return destroyed_a_copy_; }

 private:
  /// Hosts and controllers, by bit.
  struct Description {
    std::uint64_t hosts = 0;
    std::uint64_t controllers = 0;
  };
  using Placements = std::map<std::string, deploy::Placement>;

  struct Deploy {
    Description wanted;
    deploy::Takers takers = deploy::Takers::added_hosts;
    /// How often it may still be refused.
    int tries = 1;
    /// These are set once it has gone ahead.
    std::uint64_t answering = 0;
    deploy::Reshaping change;
    plant::Plant after;
    deploy::Rebalancing plan;
    std::optional<deploy::SeatChanges> seat_changes;
  };

  /// Within so many periods, unless the reshaper has finished by then.
  void soon(double most_periods, std::function<void()> action);
  [[nodiscard]] std::uint32_t any_of(std::uint64_t bits);
  /// Placed as if it had no past.
  [[nodiscard]] plant::Plant read(Description description) const;
  [[nodiscard]] client::PlantStatus survey(std::uint64_t& answering);
  void note(const std::string& event) const;

  void intend();
  void remove_host();
  void remove_controller();
  void stop(std::uint32_t controller);
  /// False if the rules refuse the deploy.
  bool review();
  void attempt();
  /// Waits until the hosts that answered have the newest revision. Says whether all stayed up.
  void await_hosts(const std::function<void(bool)>& then);
  void close_seats();
  void begin_seat_changes();
  /// Records the next layouts, if it is time for them. False once no host has yet to leave.
  bool advance_seats();
  /// Gives up after so many looks.
  void change_seats(int looks);
  void conclude();
  void end();

  void record(Description description, Placements placements);
  void deliver(std::uint32_t host);
  /// Has the host drop its seats of the controllers whose number of seats changes. False if it
  /// stays at its revision, since one of those copies is in service.
  bool drop_resized(Host& host);
  void restart(std::uint32_t controller);

  World& world_;
  const plant::Plant& whole_;
  bool hasty_;
  bool resizes_;
  Level level_;
  Random random_;
  Deploy deploy_;
  bool finished_ = false;

  // The newest revision.
  Description described_;
  Placements placements_;
  LayoutRevision revision_;
  plant::Plant plant_;

  /// What was ever removed.
  Description removed_;
  /// Controllers that were ever told to stop.
  std::uint64_t stopped_ = 0;
  bool destroyed_a_copy_ = false;
};

}  // namespace vplc::sim
