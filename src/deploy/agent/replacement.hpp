// A deploy that finds no copy of the plant's newest revision records one that does not build on it.
// A host follows that only if it leaves nothing behind that the host's own revision knows of.
#pragma once

#include "deploy/heal/amendment.hpp"

namespace vplc::deploy {

/// Says what would be lost or changed, if anything. Both revisions may lack their programs.
std::optional<std::string> lost_by_replacing(const Revision& own, const Revision& next,
                                             const plant::Plant& local,
                                             const std::vector<Amendment>& amendments);

}  // namespace vplc::deploy
