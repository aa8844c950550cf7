#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace vplc {

/// "; did you mean 'X'?" for the nearest of `names` in any letter case, or nothing if none is near.
std::string suggestion(std::string_view wanted, const std::vector<std::string>& names);

/// As `suggestion`, but if none is near, "; it has" and the first few of `names`.
std::string suggestion_or_list(std::string_view wanted, const std::vector<std::string>& names);

}  // namespace vplc
