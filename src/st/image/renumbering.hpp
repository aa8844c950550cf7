// An enumeration that code uses as a number chooses other elements once its values get other
// numbers.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace vplc::st {

/// The number of each value of an enumeration, by its name in capitals.
using Numbering = std::map<std::string, std::int64_t>;

/// Whether a name has another number now, or has left its number to another name.
bool is_renumbered(const Numbering& before, const Numbering& after);

/// The enumerations of `find_loose_indexes`, in either unfolded layout, that are renumbered.
std::vector<std::string> renumbered_indexes(const nlohmann::json& from, const nlohmann::json& to);

}  // namespace vplc::st
