// For a controller that does not run, a revision is in effect only once most of its members have
// it on disk: any start then hears of it, even while etcd is down.
#pragma once

#include "deploy/rollout/proposal.hpp"

namespace vplc::deploy {

/// Leaves `newest` with the stopped hosts of such controllers, where it can. Gives, by name, those
/// of which too few seats have it, each with the reason. The hosts of the `doubted` may be running.
std::map<std::string, std::string> deliver_to_stopped(
    const Proposal& proposal, const Rollout& rollout, const Revision& newest,
    const std::map<std::string, std::string>& doubted);

}  // namespace vplc::deploy
