#pragma once

#include <nlohmann/json.hpp>

#include "st/carry_plan.hpp"

namespace vplc::st {

/// Tasks are due by the count of scans. If their rhythms differ between the layouts, the count is
/// moved so that none waits longer than its old interval and its new, unless that moves another.
/// The plan warns of each that may then wait longer.
void carry_scan_count(const nlohmann::json& from, const nlohmann::json& to, CarryPlan& plan);

}  // namespace vplc::st
