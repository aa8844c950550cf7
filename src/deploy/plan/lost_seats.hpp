// A host that loses a seat takes its disk with it. journal/seats-change-live.md argues when that is
// safe.
#pragma once

#include "client/status.hpp"
#include "deploy/plan/reshaping.hpp"

namespace vplc::deploy {

/// Says which controller of both plants loses a host, which may have its newest values.
std::optional<std::string> stranded_values(const plant::Plant& before, const plant::Plant& after);

/// Gives that number to each controller that loses a host and keeps fewer than three of them. See
/// Revision::reseated_in.
void note_reseated(const std::map<std::string, Placement>& before,
                   const std::map<std::string, Placement>& after, std::uint64_t number,
                   std::map<std::string, std::uint64_t>& reseated_in);

/// A change of the plant `from` into `to`.
struct Passage {
  const Reshaping& change;
  const plant::Plant& from;
  const plant::Plant& to;
  /// That of `from`.
  const client::PlantStatus& status;
  /// All hosts are off.
  bool at_standstill = false;
};

/// Gives `next`, which has its number and placements, the marks that later starts go by: those of
/// `last`, and those of this change.
void mark_changes(const Passage& passage, const Revision& last, Revision& next);

/// Adds to Revision::remains. `runs` is the store::Log::moves of that host.
void note_remains(const std::string& host, const std::map<std::uint32_t, std::uint64_t>& runs,
                  Revision& running);
/// Gives each controller of `to` that has remains a placement on the hosts whose disks have them.
void recall_removed(const plant::Plant& to, Revision& running);

/// The sentence of `stranded_values`, unless the controller has a seat on that host.
std::optional<std::string> lost_seat(const plant::Plant& plant, const plant::Controller& controller,
                                     const std::string& host);

}  // namespace vplc::deploy
