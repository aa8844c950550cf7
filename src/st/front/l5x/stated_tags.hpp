// The tags of modules that a partial export only names, as the controller's `tags` state them.
#pragma once

#include "st/dialect.hpp"
#include "st/front/l5x/project.hpp"

namespace vplc::st::logix {

/// A value of `tags`: "%ID4", "%ID4 : REAL", or a type by itself.
struct Wiring {
  explicit Wiring(std::string_view text);

  /// Both are in capitals, and either may be empty.
  std::string address;
  std::string type;
};

/// Where messages about an entry of `tags` stand.
Position position_of(Project& project, const std::string& path, const std::string& value);

/// Reports errors.
void add_stated_tags(Project& project, const Dialect& dialect);

}  // namespace vplc::st::logix
