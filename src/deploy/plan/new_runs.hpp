// Which controllers begin a new run for their new settings. That choice goes into the revision, and
// a controller that stands still now may run when its hosts take that up. So one that can change as
// it runs always does, whatever state it is in.
#pragma once

#include "client/status.hpp"
#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

/// Why a running controller could not take its new settings. Each reason names a way that works.
class SettingsObstacles {
 public:
  /// `before` must outlive it.
  explicit SettingsObstacles(const plant::Plant& before) : before_(before) {}

  /// Only a `vplc field` of this release keeps its couplers on while their settings change, and
  /// lengthens their watchdogs at a primary's word. Another maker's coupler notices nothing.
  std::optional<std::string> of_couplers(const plant::Controller& next);
  /// Outputs leave a share of the period after their scan, so a new period shifts the setpoints in
  /// time. A drive that moves takes that for a step.
  [[nodiscard]] std::optional<std::string> of_drives(const plant::Controller& next,
                                                     const st::Program& running) const;

 private:
  const plant::Plant& before_;
  std::optional<std::map<std::string, Level>> field_levels_;
};

/// Those that are stopped, faulted or lost, or that no host is seen to run.
std::set<std::string> halted_in(const plant::Plant& plant, const client::PlantStatus& status);

/// Those of `names` whose settings or couplers change, and that have an obstacle or whose run ends
/// in any case. `after` has its couplers as they are described.
std::set<std::string> with_obstacles(const std::set<std::string>& names, const plant::Plant& before,
                                     const Revision& running, const plant::Plant& after);

}  // namespace vplc::deploy
