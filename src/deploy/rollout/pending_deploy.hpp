// A deploy that is interrupted says nothing, and most of its time passes before it records its
// revision. A rollback would then undo the deploy before it. So each leaves a note while it runs.
#pragma once

#include "plant/plant.hpp"

namespace vplc::deploy {

class PendingDeploy {
 public:
  /// It builds on the revision `newest`. A note that cannot be written is no error.
  PendingDeploy(const plant::Plant& local, std::uint64_t newest);
  /// The command ends in order, and so has said what became of it.
  ~PendingDeploy();
  PendingDeploy(const PendingDeploy&) = delete;
  PendingDeploy& operator=(const PendingDeploy&) = delete;

 private:
  std::filesystem::path note_;
};

/// For a rollback that would undo the revision `last_change`. Throws if this folder's last deploy
/// was interrupted after that. It does so only once, unless `is_dry_run`.
void require_no_pending_deploy(const plant::Plant& local, std::uint64_t last_change,
                               bool is_dry_run);

}  // namespace vplc::deploy
