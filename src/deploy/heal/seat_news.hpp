// Says what an amendment has done to the seats that a command had planned with.
#pragma once

#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

std::string seat_news(const std::string& controller, const Placement& before, const Placement& now);

}  // namespace vplc::deploy
