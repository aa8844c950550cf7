// Each machine's own description gives `name`, `etcd` and the folders, whatever a revision says. So
// those lines are no part of a change, and a pull leaves them alone.
#pragma once

#include <string>
#include <string_view>

namespace vplc::deploy {

std::string without_own_keys(std::string_view description);
/// `shared` has none of those lines, and gets those of `own`.
std::string with_own_keys(std::string_view shared, std::string_view own);

}  // namespace vplc::deploy
