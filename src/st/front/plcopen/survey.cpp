#include "st/front/plcopen/survey.hpp"

#include "st/front/plcopen/nodes.hpp"

namespace vplc::st::plcopen {

Survey::Survey(pugi::xml_node project, Order stated) : sequence_(stated) {
  for (const pugi::xml_node pou : project.child("types").child("pous")) {
    Unit& unit = units_[upper(get(pou, "name"))];
    for (const pugi::xml_node list : pou.child("interface")) {
      for (const pugi::xml_node variable : list.children("variable")) {
        if (std::string_view(list.name()) == "externalVars")
          unit.globals.insert(upper(get(variable, "name")));
        unit.types.insert(upper(get(variable.child("type").child("derived"), "name")));
      }
    }
  }
  for (const pugi::xpath_node& text : project.select_nodes(".//comment//text()"))
    read_comment(text.node());
  // OpenPLC's editor went by position too, until it moved to Python 3. It dates all that it saves.
  constexpr std::string_view kPython3 = "2022-12";
  if (sequence_ == Order::unstated &&
      get(project.child("contentHeader"), "modificationDateTime") < kPython3)
    sequence_ = Order::by_position;
}

void Survey::read_comment(pugi::xml_node comment) {
  std::string text = upper(comment.value());
  std::erase(text, ' ');
  for (const auto& [words, stated] :
       {std::pair{"{ORDER'FILE'}", Order::by_file}, {"{ORDER'POSITION'}", Order::by_position}}) {
    if (text.find(words) == std::string::npos) continue;
    if (sequence_ != Order::unstated && sequence_ != stated) contradiction_ = comment;
    sequence_ = stated;
  }
}

std::vector<std::string> Survey::globals_of(std::string_view unit) const {
  std::set<std::string> globals;
  std::set<std::string> seen;
  for (std::vector rest{upper(unit)}; !rest.empty();) {
    const auto next = units_.find(rest.back());
    rest.pop_back();
    if (next == units_.end() || !seen.insert(next->first).second) continue;
    globals.insert(next->second.globals.begin(), next->second.globals.end());
    rest.insert(rest.end(), next->second.types.begin(), next->second.types.end());
  }
  return {globals.begin(), globals.end()};
}

}  // namespace vplc::st::plcopen
