// The two ends of a link change at different moments, and a program cannot tell that the value of a
// vital link is old. So a receiver changes only once its new links have values, and a sender goes
// on offering what its receivers needed until then. See journal/live-links.md.
#pragma once

#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

/// Gives the senders of `to` what they must go on offering. The `silent` ones will give no values.
/// Returns, by the name of a receiver that both plants have, a link that cannot change as it runs.
std::map<std::string, std::string> relink(const plant::Plant& before, const Revision& from,
                                          const plant::Plant& after, Revision& to,
                                          const std::set<std::string>& silent);

}  // namespace vplc::deploy
