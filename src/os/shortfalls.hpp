#pragma once

#include <algorithm>
#include <string>
#include <vector>

namespace vplc::os {

/// A sentence for each thing that was asked for and not granted, with its remedy.
using Shortfalls = std::vector<std::string>;

/// Adds those of `more` that are not there yet.
inline void merge(Shortfalls& shortfalls, const Shortfalls& more) {
  for (const std::string& shortfall : more) {
    if (std::ranges::count(shortfalls, shortfall) == 0) shortfalls.push_back(shortfall);
  }
}

}  // namespace vplc::os
