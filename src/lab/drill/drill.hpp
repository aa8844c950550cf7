// Starts a plant afresh, injects faults, and checks every promise as it runs.
#pragma once

#include "lab/drill/campaign.hpp"

namespace vplc::drill {

struct Options {
  /// It runs longer if the plant needs that to recover between faults.
  Duration duration = std::chrono::seconds(60);
  std::uint32_t kills = 0;
  /// Random faults of all kinds.
  std::uint32_t chaos = 0;
  /// Changes of every program and rollbacks, in turn, each with a host killed in the middle.
  std::uint32_t deploys = 0;
  /// Rounds in which a controller is added, a host is replaced, and both changes are undone.
  std::uint32_t reshapes = 0;
  std::vector<std::string> faults;
  /// Drain, stop, start and undrain every host in turn.
  bool rolling_restart = false;
  /// With that: the plant begins on this program, each host comes back on the present one, and then
  /// the upgrade is committed. The plant must have been read by that release's rules.
  std::string upgrade_from;
  std::uint64_t seed = 1;
  /// Null for loopback. If it is given, the plant must be its own.
  Ethernet* ethernet = nullptr;
  /// What to keep of the couplers' record, and where. The drill fills in the rest.
  verify::MonitorOptions recording;
};

struct Outcome {
  verify::Report report;
  std::vector<Kill> kills;
};

/// Checks the options, and reads their faults. The last to strike comes first. Throws InputError.
std::vector<PlannedFault> read_script(const plant::Plant& plant, const Options& options);

/// `stop` is from os::catch_stop_signals, and ends the run early. Prints each fault as it strikes.
Outcome run(const plant::Plant& plant, const Options& options, const os::Descriptor& stop);

/// The checker's report, with the kills.
std::string to_json(const plant::Plant& plant, const Outcome& outcome);

}  // namespace vplc::drill
