// What a new description changes besides programs, and where its controllers then sit.
// journal/reshaping.md argues why these changes of seats are safe.
#pragma once

#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

/// Hosts and controllers are named.
struct Reshaping {
  /// For people. Empty if nothing but programs changes.
  std::string text;
  std::vector<std::string> added_hosts;
  std::vector<std::string> removed_hosts;
  /// Another address or number of cores gives their seats other lanes, so they must have no copy.
  std::vector<std::string> altered_hosts;
  std::vector<std::string> added;
  std::vector<std::string> removed;
  /// Added again, so its hosts may still have its values.
  std::vector<std::string> returned;
  /// It returns or is relocated without a host that it had, perhaps the one with the newest values.
  std::vector<std::string> bereft;
  /// Its build changes, so its run has to end.
  std::vector<std::string> rebuilt;
  /// Primaries add and remove seats. See seating.hpp. Then none is resized or relocated.
  bool changes_seats_live = false;
  /// It loses a host, or at Level::k0_7 gains one.
  std::vector<std::string> reseated;
  /// It gets more or fewer seats. Each is also among the two above.
  std::vector<std::string> resized;
  /// Those of them that are rebuilt for no other reason.
  std::set<std::string> only_resized;
  /// It gets hosts that no running controller could change to. Each is rebuilt and reseated too.
  std::vector<std::string> relocated;
  /// By controller, a bit for each coupler that it gains and is to drive at once. So there are none
  /// for one that has returned or is rebuilt, which waits to be resumed.
  std::map<std::string, CouplerSet> new_couplers;
  /// See relinking.hpp. `reshape` leaves it empty, since it knows no programs.
  std::map<std::string, std::string> relinked;
  /// Each change that no running plant can take.
  std::vector<std::string> need_stop;
  std::map<std::string, Placement> placements;
  /// For Sources::io.
  Maps maps;
  Maps former_maps;
  /// Its couplers cannot keep their places, and nobody has agreed to new ones.
  std::vector<std::string> displaced;

  /// Gives the revision these placements and maps.
  void settle(Revision& revision) const;
};

/// Which controllers may get the number of seats that is due, which ends their run.
struct Resizing {
  std::set<std::string> stopped;
  /// Otherwise only where it would cease to outlive a host's death, or the run ends in any case.
  bool always = false;
  /// These hosts get seats last, and none that healing can give them when they return.
  std::set<std::string> down;
  /// These controllers have an amendment. Their seats are left to healing, where they can be.
  std::set<std::string> healed;
};

struct Cabinets {
  /// Revision::former_maps.
  Maps former_maps;
  /// A controller that begins a new run numbers its couplers by the description.
  bool new_places = false;
  /// The controllers that begin a new run if their settings change. See new_runs.hpp.
  std::set<std::string> halted;
  /// So they do if an earlier change has left them on the threads of another period.
  bool new_threads = false;
};

/// `placements` are those of `from`'s revision. `to` comes placed as if it had no past, and is left
/// with the result's placements and maps.
Reshaping reshape(const plant::Plant& from, const std::map<std::string, Placement>& placements,
                  plant::Plant& to, const Resizing& resizing = {}, const Cabinets& cabinets = {});

}  // namespace vplc::deploy
