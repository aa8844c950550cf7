// Whether the state of one type of block means anything to another.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "st/image/namesakes.hpp"

namespace vplc::st {

/// For two types with members, each of its unfolded layout. Blocks may share their members' names
/// and not their meanings. One that is renamed or extended is still related.
bool are_unrelated(const nlohmann::json& from, const nlohmann::json& old_layout,
                   const nlohmann::json& to, const nlohmann::json& new_layout);

/// The path of a block's located or static variable has the block's name. This gives those of
/// `before` the new one. Both lists are of all the variables of their layouts.
void follow_renamed_blocks(const nlohmann::json& old_layout, std::vector<Naming>& before,
                           const nlohmann::json& new_layout, const std::vector<Naming>& after);

}  // namespace vplc::st
