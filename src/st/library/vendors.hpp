// The parts of TwinCAT's and CODESYS's libraries that vplc has, from the rules of 0.8 on.
#pragma once

#include <map>

#include "base/level.hpp"
#include "st/syntax/tree.hpp"

namespace vplc::st {

/// The names that may follow each library's own. All are in capitals.
const std::map<std::string, std::set<std::string>>& vendor_names();

/// The text of those that `user` uses and does not declare itself.
std::string vendor_library(const syntax::Tree& user, Level rules, Diagnostics& diagnostics);

/// Whether one of those libraries has a FUNCTION of this name, which is in capitals.
bool is_vendors_function(const std::string& name);

}  // namespace vplc::st
