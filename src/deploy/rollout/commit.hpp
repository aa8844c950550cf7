// The end of an upgrade: a revision raises the plant's level. See docs/upgrading.md.
#pragma once

#include "client/status.hpp"
#include "deploy/agent/own_description.hpp"

namespace vplc::deploy {

/// How far a plant is on its way to the newest level. Each list has names.
struct UpgradeProgress {
  std::vector<std::string> silent_hosts;
  /// They run a release that cannot follow it.
  std::vector<std::string> old_hosts;
  /// They could follow it, and do not yet.
  std::vector<std::string> waiting_hosts;
  std::vector<std::string> waiting_controllers;

  /// What stands in the way of a commit, each with its remedy.
  [[nodiscard]] std::vector<std::string> obstacles() const;
  [[nodiscard]] bool is_switched() const {
    return waiting_hosts.empty() && waiting_controllers.empty();
  }
};

UpgradeProgress progress_of(const plant::Plant& plant, const client::PlantStatus& status);

struct Commit {
  /// 0 if the plant had the level already.
  std::uint64_t revision = 0;
  /// Until then the plant ran from its files.
  bool is_first_revision = false;
  UpgradeProgress progress;
};

/// Turns the newest level on, and waits a while for hosts and controllers to follow. It may be
/// repeated. Throws, and changes nothing, unless every host answers and can follow.
Commit commit_upgrade(const OwnDescription& own);

}  // namespace vplc::deploy
