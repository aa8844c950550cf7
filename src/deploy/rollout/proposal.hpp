// The first step of a deploy: find out what runs, and what the user wants in its place.
#pragma once

#include "deploy/agent/own_description.hpp"
#include "deploy/archive/archive.hpp"
#include "deploy/archive/saved_places.hpp"
#include "deploy/folder/snapshot.hpp"
#include "deploy/heal/amendment.hpp"
#include "deploy/plan/preview.hpp"
#include "deploy/plan/rebalance.hpp"
#include "deploy/rollout/options.hpp"
#include "deploy/rollout/pending_deploy.hpp"
#include "deploy/rollout/recovery.hpp"
#include "deploy/rollout/rollout.hpp"

namespace vplc::deploy {

struct Proposal {
  /// Reads the files and the revisions, and asks the hosts. It changes nothing.
  explicit Proposal(Options given);
  /// It only finds out what runs.
  explicit Proposal(OwnDescription given);

  [[nodiscard]] bool runs_unrecorded() const {
    return newest.description.empty() || running.controllers.size() > newest.controllers.size();
  }

  [[nodiscard]] Past past() const { return {own.plant, *archive, newest}; }

  /// `after`, once all the moves of `rebalancing` are made.
  [[nodiscard]] const plant::Plant& balanced() const { return moved_ ? *moved_ : after; }

  const Options options;
  const OwnDescription own;
  const std::unique_ptr<Archive> archive;
  /// The archive's, unless `is_lowered` or `recovery` says otherwise. It has the level that the
  /// hosts know of, if that is higher.
  Revision newest;
  /// The hosts pass over the archive's newest, so `newest` has what they run. See in_force.hpp.
  bool is_lowered = false;
  /// Only for a deploy, and only while no host answers.
  std::optional<Recovery> recovery;
  Maps places;
  /// For a deploy of files.
  std::unique_ptr<PendingDeploy> pending;

  /// By controller, those that `before` and `running` include.
  std::map<std::string, Amendment> amendments;
  plant::Plant before;
  /// For `before`, which it refers to.
  std::unique_ptr<Rollout> rollout;
  /// `newest`, with whatever the hosts run from files.
  Revision running;

  /// The revision that a rollback goes back to, or 0.
  std::uint64_t rollback_goal = 0;
  Revision wanted;
  plant::Plant after;
  Reshaping change;
  /// Of the controllers that change. The review fills it in.
  ProgramPairs programs;
  Rebalancing rebalancing;

 private:
  void find_newest(bool may_recover);
  void find_what_runs();
  void plan_change();

  std::optional<plant::Plant> moved_;
};

}  // namespace vplc::deploy
