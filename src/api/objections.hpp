#pragma once

#include "api/status.hpp"
#include "deploy/reshaping.hpp"

namespace vplc::api {

/// A line for each reason why the running plant `from` cannot become `to` now, with what to do.
std::vector<std::string> objections_to(const deploy::Reshaping& change, const plant::Plant& from,
                                       const plant::Plant& to, const PlantStatus& status);

}  // namespace vplc::api
