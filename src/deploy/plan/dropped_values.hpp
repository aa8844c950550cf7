#pragma once

#include "client/status.hpp"
#include "deploy/plan/preview.hpp"

namespace vplc::deploy {

/// Keeps up Moves::dropped_in for a deploy that changes these programs. Hosts carry a stored state
/// straight to the newest program, and see none of those between. A controller that runs needs no
/// such notes. A rollback goes back to those of its `goal`, and so has back the values that were
/// dropped since then and are still stored.
void note_dropped_values(const plant::Plant& before, const client::PlantStatus& status,
                         const ProgramPairs& programs, const std::optional<Revision>& goal,
                         Revision& next);

}  // namespace vplc::deploy
