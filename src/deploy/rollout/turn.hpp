// Hosts that are told to stop take turns, so that no controller loses its last copies to a patch.
//
// A host raises a claim in its report, and goes only if a later look finds that the plant can spare
// it together with all others that claim. So two never go on the strength of each other. Where
// claims clash, the host that is later in the description drops its own.
#pragma once

#include "client/status.hpp"

namespace vplc::deploy {

struct Turn {
  /// What the host's report is to say from now on.
  bool claims = false;
  bool has_come = false;
  /// Why it has not. Empty if the claim only needs another look.
  std::string obstacle;
};

/// `claimed`: its report had a claim before any host was asked for this status.
Turn judge_turn(const plant::Plant& plant, const client::PlantStatus& status, std::uint32_t host,
                bool claimed);

}  // namespace vplc::deploy
