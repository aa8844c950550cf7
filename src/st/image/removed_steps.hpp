// Finds the steps of charts that a changed program lacks.
#pragma once

#include <nlohmann/json.hpp>

#include "st/carry_plan.hpp"

namespace vplc::st {

/// For a type of a layout.
bool is_step(const nlohmann::json& type);
bool is_action(const nlohmann::json& type);
/// As in a RemovedStep, for a step or an action that lies at `offset`.
std::vector<std::pair<std::string, std::size_t>> marks_of(const nlohmann::json& type,
                                                          std::size_t offset);

/// By their old offsets, where the steps and actions that are carried lie now.
using KeptSteps = std::map<std::size_t, Region>;

std::vector<RemovedStep> find_removed_steps(const nlohmann::json& layout, const KeptSteps& kept);
/// For a warm restart. An instance that loses an active step begins its charts afresh, since its
/// other branches would wait for that one for good.
void restart_broken_charts(const nlohmann::json& layout, const KeptSteps& kept,
                           std::size_t new_bytes, CarryPlan& plan);

/// What makes the BOOL of that action FALSE in an image of `layout`, if it has one. `owner` is the
/// type of the instance at `offset` that has the action. For that of a PROGRAM it has no members.
std::optional<Piece> turning_off(const nlohmann::json& layout, const nlohmann::json& action,
                                 const nlohmann::json& owner, std::size_t offset);
/// For an action whose BOOL only the code can find, such as a VAR_IN_OUT: what shows that it may be
/// on. The results lack their tags.
std::vector<RemovedStep> keeping_on(const nlohmann::json& layout, const nlohmann::json& action,
                                    const nlohmann::json& owner, std::size_t offset);
void add_tags(const nlohmann::json& layout, std::span<RemovedStep> steps);

}  // namespace vplc::st
