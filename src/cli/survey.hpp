// For commands that speak for the whole plant. This machine's description may be out of date: etcd
// may be down, or before the first deploy the file may have been edited.
#pragma once

#include "cli/session.hpp"

namespace vplc::cli {

struct Survey {
  std::unique_ptr<const Session> session;
  client::PlantStatus status;
  /// The hosts run a later revision than the one that `session` goes by.
  bool outdated = false;
  /// How that revision's hosts or controllers are known to differ. Empty if they are not.
  std::string doubt;

  /// For the end of a command, which has by then done what it can.
  void require_no_doubt() const;
};

/// What this machine knows before it has asked any host.
struct Known {
  /// By its own description.
  plant::Plant local;
  /// The newest that it can read, and the plant by that.
  deploy::Revision revision;
  plant::Plant plant;
};

Known read_known(const std::string& plant_file);

/// With all of each controller. Throws if the hosts run a revision that cannot be had.
plant::Plant whole_plant(const std::string& plant_file);
/// Goes by the newest description that this machine can get, from the archive or from the hosts.
Survey survey_plant(const std::string& plant_file, plant::Access access);
Survey survey_plant(Known known, plant::Access access);
/// Begins with this revision. `timeout` is asked before each look at the hosts.
Survey survey_plant(const plant::Plant& local, const deploy::Revision& revision,
                    plant::Access access, const std::function<Duration()>& timeout);

/// Nothing unless they run a later one than `known`, and empty if they do not give it.
std::optional<std::string> stored_revision_of_hosts(const plant::Plant& local,
                                                    const deploy::Revision& known);

}  // namespace vplc::cli
