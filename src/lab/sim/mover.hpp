// An operator who relocates, removes and brings back the first controller, and replaces its hosts.
// It makes revisions as `vplc deploy` does at that level. Sets of hosts have a bit for each.
#pragma once

#include "deploy/revision/revision.hpp"
#include "lab/sim/world.hpp"

namespace vplc::sim {

class Mover {
 public:
  /// The controller has a seat on every host so far.
  Mover(World& world, Level level);

  /// Records a revision that pins the controller to those hosts, or removes it if there are none.
  /// The plant lacks the hosts that are `gone`. True if that needs consent to a loss.
  bool deploy(std::uint64_t hosts, std::uint64_t gone = 0);
  /// These hosts take up the newest revision, if they are down then once they start.
  void deliver(std::uint64_t hosts);
  /// Asks each seat as a host does for `vplc resume`, and gives the outcome that decides.
  replica::Outcome resume(bool force = false);

 private:
  [[nodiscard]] bool have_former_hosts_let_go(bool force) const;

  World& world_;
  const plant::Plant& whole_;
  plant::Plant plant_;
  deploy::Revision revision_;
};

}  // namespace vplc::sim
