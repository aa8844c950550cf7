// The two ends of a link change at different moments, and in between the receiver has an old value.
// Its program cannot tell if the link is vital.
#pragma once

#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

/// By the name of a controller that both plants have, a vital link to it that is added, removed or
/// given another type, or a link that would hold the value of a new variable.
std::map<std::string, std::string> changed_vital_links(const plant::Plant& before,
                                                       const Revision& from,
                                                       const plant::Plant& after,
                                                       const Revision& to);

}  // namespace vplc::deploy
