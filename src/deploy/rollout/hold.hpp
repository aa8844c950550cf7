// A controller with no running copy has no scan that could take a stop. So its seats store a hold,
// which has its next run begin stopped. If most of its hosts are off, a revision that changes
// nothing else brings them one. See replica/state/holds.hpp.
#pragma once

#include "client/reply.hpp"
#include "deploy/agent/own_description.hpp"

namespace vplc::deploy {

/// It waits for silent hosts several times, and for other holds.
inline constexpr Duration kTimeToHold = std::chrono::minutes(2);

/// What a host answers to client::Verb::keep_hold. Its second value is a SeatView.
inline constexpr const char* kHoldIsSaved = "saved";
/// Two hosts of three might start on their couplers' word, so the third must save it too.
inline constexpr const char* kHoldNeedsAll = "saved, needs all";
inline constexpr const char* kHoldIsUnsaved = "unsaved";
inline constexpr const char* kCopyMayGoOn = "stuck";
inline constexpr const char* kCopyRuns = "running";

/// It needs operate.token, so a host does it for anyone else. `own` and `user` are for a revision.
/// It is refused as `not_lost` if a run has begun, which a stop can now reach.
client::Reply hold(const plant::Plant& plant, const std::function<OwnDescription()>& own,
                   const std::string& controller, const std::string& user);

/// Records a revision that holds them all. Throws std::runtime_error.
void record_holds(const OwnDescription& own, const std::set<std::string>& controllers,
                  const std::string& user = {});

/// Follows up a stop that found no running copy, until that or a hold has an outcome.
client::Reply hold_or_stop(client::Reply failure, const std::function<client::Reply()>& hold,
                           const std::function<client::Reply()>& stop);

}  // namespace vplc::deploy
