// Which lines of a text are beyond doubt the same lines after an edit.
#pragma once

#include <map>

#include "deploy/revision/difference.hpp"

namespace vplc::deploy {

/// By its place in `from`, the place in `to` of each line that every shortest edit keeps and pairs
/// alike, and last the two ends. A line that may as well be an equal one nearby is left out.
std::map<std::size_t, std::size_t> certain_lines(const Lines& from, const Lines& to);

}  // namespace vplc::deploy
