// Changes the program of every controller of a small plant, and often changes it back, in the steps
// of `vplc deploy`: hosts get the revision, and then each controller is asked until it confirms.
#pragma once

#include "sim/world.hpp"

namespace vplc::sim {

class Deployer {
 public:
  /// Starts at once. The world must not run once the deployer is gone. If it is `hasty`, some hosts
  /// get a revision late, and it does not wait for a standby to have it.
  Deployer(World& world, bool hasty);
  Deployer(const Deployer&) = delete;

  /// Starts no further deploy.
  void stop() { stopping_ = true; }
  [[nodiscard]] bool idle() const { return unconfirmed_.empty(); }
  /// Every controller that has an owner runs the newest revision.
  [[nodiscard]] bool in_effect() const;

 private:
  /// Within so many periods.
  void soon(double most_periods, std::function<void()> action);
  void begin();
  /// Asks each controller that has not confirmed, and comes back until all have.
  void press();
  void ask(std::uint32_t controller);
  const st::CarryPlan& plan_from(const verify::Edition& running);

  World& world_;
  bool hasty_;
  Random random_;
  /// The same for every controller.
  std::span<const verify::Edition> editions_;
  const verify::Edition* newest_;
  const verify::Edition* previous_;
  std::uint64_t revision_ = 0;
  /// Hosts that have not been given the newest revision, by bit.
  std::uint64_t behind_ = 0;
  /// The id of each controller's request.
  std::map<std::uint32_t, std::uint64_t> unconfirmed_;
  std::map<std::pair<std::uint64_t, std::uint64_t>, st::CarryPlan> plans_;
  bool stopping_ = false;
};

}  // namespace vplc::sim
