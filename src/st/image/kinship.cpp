#include "st/image/kinship.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "st/check/module.hpp"
#include "st/image/stored_layout.hpp"
#include "st/syntax/source.hpp"

namespace vplc::st {
namespace {

using nlohmann::json;

std::string root_name(const json& type) {
  return upper(type.value("shape", type.at("name")).get<std::string>());
}

Lineage lineage_of(const json& type) {
  Lineage lineage{.name = root_name(type),
                  .is_solid = type.contains("solid"),
                  .standard_base = type.value("standard_base", "")};
  if (type.contains("standard")) lineage.is_standard = type["standard"].get<bool>();
  for (const json& each : type.value("is_a", json::array()))
    lineage.ancestors.insert(upper(each.get<std::string>()));
  return lineage;
}

/// What a block of the library does, whatever type it counts in and whichever tool's it is.
std::string family_of(std::string name) {
  if (const std::size_t mark = name.rfind('_'); mark != std::string::npos) {
    const std::string last = name.substr(mark + 1);
    const bool is_generic = name.starts_with('C') || name.starts_with('T');
    if (last == "CODESYS" || (is_generic && find_elementary(last) != nullptr))
      name.erase(name.find('_'));
  }
  if (name == "LTON" || name == "LTOF" || name == "LTP") name.erase(0, 1);
  return name == "CTUD" ? "CTU" : name;
}

/// Empty for any type but one of the library's.
std::string family_of(const Lineage& type) {
  const std::string& name = type.name;
  if (type.is_solid) return name == "TIMER" || name == "COUNTER" || name == "CONTROL" ? name : "";
  const std::string family = family_of(name);
  // Layouts of earlier releases do not say which blocks are the library's.
  const bool is_timer = (family == "TON" || family == "TOF" || family == "TP") &&
                        (name == family || name.ends_with("TIME"));
  return type.is_standard.value_or(is_timer) ? family : "";
}

/// The blocks and PROGRAMs.
std::set<std::string> units_of(const json& layout) {
  auto units = layout.value("/declared/blocks"_json_pointer, std::set<std::string>());
  for (const json& each : layout.value("/declared/units"_json_pointer, json::object()))
    units.insert(upper(each.get<std::string>()));
  return units;
}

/// The unit that has the variable for all its instances, and what follows that in its path.
std::pair<std::string, std::string> unit_and_rest(const Naming& variable) {
  const std::size_t dot = variable.path.find('.');
  if (!variable.path.starts_with(':') || dot == std::string::npos) return {};
  return {upper(variable.path.substr(1, dot - 1)), upper(variable.path.substr(dot))};
}

struct Renames {
  const json& old_layout;
  const json& new_layout;
  std::set<std::pair<std::size_t, std::size_t>> seen;
  /// By a block's old name, those that its instances have now.
  std::map<std::string, std::set<std::string>> names;

  void visit(std::size_t old_index, std::size_t new_index) {
    if (!seen.emplace(old_index, new_index).second) return;
    const json& from = old_layout.at("types").at(old_index);
    const json& to = new_layout.at("types").at(new_index);
    if (from.contains("element") && to.contains("element")) visit(from["element"], to["element"]);
    if (!from.contains("members") || !to.contains("members") ||
        are_unrelated(from, old_layout, to, new_layout))
      return;
    if (!from.value("standard", true) && !to.value("standard", true) &&
        !has_block(new_layout, root_name(from)) && !has_block(old_layout, root_name(to)))
      names[root_name(from)].insert(root_name(to));
    visit_all(from["members"], to["members"],
              find_successors_within(namings_of(from, "members"), namings_of(to, "members")));
  }

  void visit_all(const json& from, const json& to, const Successors& successors) {
    for (std::size_t at = 0; at < successors.size(); ++at) {
      if (const auto next = successors[at]) visit(from[at].at("type"), to[*next].at("type"));
    }
  }
};

}  // namespace

Lineage lineage_of(const Type& type) {
  Lineage lineage{.name = upper(type.root().name), .is_solid = type.is_solid};
  for (const Type* base = type.extends; base != nullptr; base = base->extends)
    lineage.ancestors.insert(upper(base->name));
  if (!type.is(Kind::block)) return lineage;
  lineage.is_standard = type.pou->standard;
  for (const auto& [name, ancestor] : type.pou->ancestors) lineage.ancestors.insert(upper(name));
  const Pou* base = type.pou;
  while (base != nullptr && !base->standard) base = base->base;
  if (base != nullptr && base != type.pou) lineage.standard_base = upper(base->name);
  return lineage;
}

bool are_unrelated(const Lineage& from, const Lineage& to, bool coexist) {
  if (!family_of(from).empty() && !family_of(to).empty()) return family_of(from) != family_of(to);
  if (!from.standard_base.empty() && !to.standard_base.empty() &&
      family_of(from.standard_base) != family_of(to.standard_base))
    return true;
  const bool is_renamed = from.name != to.name;
  if (is_renamed && (to.ancestors.contains(from.name) || from.ancestors.contains(to.name)))
    return false;
  if (from.is_standard && to.is_standard && from.is_standard != to.is_standard) return true;
  return is_renamed && coexist;
}

bool are_unrelated(const json& from, const json& old_layout, const json& to,
                   const json& new_layout) {
  const Lineage before = lineage_of(from);
  const Lineage after = lineage_of(to);
  // Up to release 0.6.0, a layout does not say what a TYPE stands for.
  if (from.at("name") == to.at("name") && !old_layout.contains("/declared/notes"_json_pointer))
    return false;
  return are_unrelated(before, after,
                       before.name != after.name && (has_block(new_layout, before.name) ||
                                                     has_block(old_layout, after.name)));
}

bool is_logix_instruction(const Type& type) {
  return type.is_solid && type.fields != nullptr && type.fields->find("EnableIn") != nullptr;
}

std::vector<std::string> list_blocks(const Module& module) {
  std::vector<std::string> names;
  for (const Pou& pou : module.pous) {
    if (pou.kind == PouKind::block && !pou.standard) names.push_back(upper(pou.name));
  }
  for (const Type& type : module.types) {
    if (is_logix_instruction(type)) names.push_back(upper(type.name));
  }
  return names;
}

bool has_block(const json& layout, const std::string& name) {
  const auto blocks = "/declared/blocks"_json_pointer;
  return layout.contains(blocks) &&
         std::count(layout[blocks].begin(), layout[blocks].end(), name) > 0;
}

bool is_own_block(const json& type, const json& layout) {
  return !type.value("standard", true) ||
         (type.contains("solid") && has_block(layout, root_name(type)));
}

std::set<std::string> follow_renamed_units(const json& old_layout, std::vector<Naming>& before,
                                           const json& new_layout,
                                           const std::vector<Naming>& after) {
  const std::set<std::string> old_units = units_of(old_layout);
  const std::set<std::string> new_units = units_of(new_layout);
  if (!old_layout.contains("/declared/blocks"_json_pointer) || old_units == new_units) return {};
  Renames renames{.old_layout = old_layout, .new_layout = new_layout};
  renames.visit_all(old_layout.at("variables"), new_layout.at("variables"),
                    find_successors(before, after));
  // A base or a PROGRAM has no instance to show its new name, so it is known by these variables.
  std::set<std::string> explained;
  for (const auto& [old, names] : renames.names) explained.insert(names.begin(), names.end());
  std::multimap<std::string, std::string> added;
  for (const Naming& each : after) {
    const auto [unit, rest] = unit_and_rest(each);
    if (new_units.contains(unit) && !old_units.contains(unit) && !explained.contains(unit))
      added.emplace(rest, unit);
  }
  std::map<std::string, std::set<std::string>> guesses;
  std::map<std::string, std::set<std::string>> claims;
  for (const Naming& each : before) {
    const auto [unit, rest] = unit_and_rest(each);
    if (!old_units.contains(unit) || new_units.contains(unit) || renames.names.contains(unit))
      continue;
    for (auto [heir, end] = added.equal_range(rest); heir != end; ++heir) {
      guesses[unit].insert(heir->second);
      claims[heir->second].insert(unit);
    }
  }
  renames.names.merge(guesses);
  std::set<std::string> doubtful;
  for (Naming& each : before) {
    const std::string unit = unit_and_rest(each).first;
    const auto now = renames.names.find(unit);
    if (now == renames.names.end()) continue;
    if (now->second.size() == 1 && claims[*now->second.begin()].size() <= 1) {
      each.path.replace(1, unit.size(), *now->second.begin());
    } else {
      doubtful.insert(unit);
    }
  }
  return doubtful;
}

}  // namespace vplc::st
