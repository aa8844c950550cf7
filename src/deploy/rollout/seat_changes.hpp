// The part of a deploy in which running controllers leave the hosts that they are to lose.
#pragma once

#include "deploy/rollout/proposal.hpp"

namespace vplc::deploy {

/// By controller, the hosts that have yet to leave it.
using Unmoved = std::map<std::string, std::vector<std::string>>;

/// Has `record` store each layout on the way as a revision of the running description, and return
/// that. Then it gives the wanted revision and its plant the seats that follow. Throws if a
/// host that the deploy removes is still a member.
Unmoved change_seats(Proposal& proposal, const client::PlantStatus& status,
                     const std::function<const Revision&(Revision)>& record);

/// Throws unless there are none.
void require_all_moved(const Unmoved& unmoved);

/// For the end of a deploy that gives running controllers their first standbys. Until a copy is
/// there, a death would lose them. Throws std::runtime_error if that takes too long.
void await_first_standbys(const Proposal& proposal);

}  // namespace vplc::deploy
