#pragma once

#include "st/syntax/findings.hpp"

namespace vplc::st {

/// An unfinished stand-in for each missing name, by the name of its file.
std::map<std::string, std::string> draft_stand_ins(const Findings& findings);

}  // namespace vplc::st
