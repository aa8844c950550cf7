// What a diagram in a project of Beremiz or OpenPLC 3 must know of the rest of that project.
#pragma once

#include <pugixml.hpp>

#include "st/front/diagram/diagram.hpp"

namespace vplc::st::plcopen {

class Survey {
 public:
  Survey(pugi::xml_node project, Order stated);

  [[nodiscard]] Order sequence() const { return sequence_; }
  /// A comment that states another order than the Dialect or an earlier one, if there is any.
  [[nodiscard]] pugi::xml_node contradiction() const { return contradiction_; }
  /// The globals that a unit names, or the instances within it do.
  [[nodiscard]] std::vector<std::string> globals_of(std::string_view unit) const;

 private:
  struct Unit {
    std::set<std::string> globals;
    std::set<std::string> types;
  };

  void read_comment(pugi::xml_node comment);

  Order sequence_;
  pugi::xml_node contradiction_;
  std::map<std::string, Unit> units_;
};

}  // namespace vplc::st::plcopen
