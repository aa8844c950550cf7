#pragma once

#include "replica/calls/clients.hpp"
#include "replica/roles/copy.hpp"

namespace vplc::replica {

struct ScanOrders {
  /// The voters from this scan on.
  const Roster& roster;
  /// Run no program, and end the run.
  bool final = false;
  /// Run no program, for want of a standby.
  bool awaits_standby = false;
  /// The couplers that a waiting change of program adds.
  CouplerSet joining = 0;
  /// No takeover can undo the held scan.
  bool follows_secure = false;
  /// The members from this scan on, if they change.
  std::optional<wire::Members> members;
  /// Its outputs are to wait for no slice of a slow task.
  bool hurries = false;
  /// In a wait for a standby, couplers still hold the outputs of the last scan that ran.
  bool holds_outputs = false;
};

struct Record {
  ByteView changes;
  /// Nothing, if the changes are the whole image.
  ScanId from;
  /// When the scan would have ended, had it begun on time.
  Instant ready_by;
};

/// Takes the input image, runs the program, and moves the copy on to the new scan.
/// Nothing, if the copy's memory turned out to be damaged beyond repair.
std::optional<Record> run_scan(Copy& copy, Clients& clients, const ScanOrders& orders, Instant now);

/// How many periods would lie between the held scan and one that began now.
std::uint32_t periods_missed(const Copy& copy, Instant now);

/// Moves `copy.due` past `now`. Missed periods are never made up.
void schedule_next_scan(Copy& copy, Instant now);

}  // namespace vplc::replica
