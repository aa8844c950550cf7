#include "st/image/renumbering.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

namespace vplc::st {
namespace {

using nlohmann::json;

/// All that the layout tells of, by their names.
std::map<std::string, Numbering> enumerations_in(const json& layout) {
  auto all =
      layout.value("/declared/loose_values"_json_pointer, std::map<std::string, Numbering>());
  for (const json& type : layout.at("types")) {
    if (type.contains("indexes")) all[type.at("indexed_by")] = type["indexes"];
    if (!type.contains("values")) continue;
    const std::string shape = type.value("shape", type.at("name"));
    all[shape.substr(0, shape.rfind(' '))] = type["values"];
  }
  return all;
}

}  // namespace

bool is_renumbered(const Numbering& before, const Numbering& after) {
  std::set<std::int64_t> kept;
  std::set<std::int64_t> taken;
  for (const auto& [name, number] : after) (before.contains(name) ? kept : taken).insert(number);
  return std::ranges::any_of(before, [&](const auto& old) {
    const auto now = after.find(old.first);
    return now != after.end() ? now->second != old.second
                              : taken.contains(old.second) && !kept.contains(old.second);
  });
}

std::vector<std::string> renumbered_indexes(const json& from, const json& to) {
  const auto loose_in = [](const json& layout) {
    return layout.value("/declared/loose_indexes"_json_pointer, std::set<std::string>());
  };
  const std::set<std::string> were_loose = loose_in(from);
  const std::set<std::string> are_loose = loose_in(to);
  std::vector<std::string> names;
  if (were_loose.empty() && are_loose.empty()) return names;
  const auto before = enumerations_in(from);
  const auto after = enumerations_in(to);
  for (const auto& each : after) {
    const std::string& name = each.first;
    const Numbering& values = each.second;
    const auto is_its_past = [&](const auto& old) {
      const auto is_shared = [&](const auto& value) { return values.contains(value.first); };
      // One that is renamed is known by the names of its values.
      return before.contains(name)
                 ? old.first == name
                 : !after.contains(old.first) && std::ranges::any_of(old.second, is_shared);
    };
    if (std::ranges::any_of(before, [&](const auto& old) {
          return is_its_past(old) && (are_loose.contains(name) || were_loose.contains(old.first)) &&
                 is_renumbered(old.second, values);
        }))
      names.push_back(name);
  }
  return names;
}

}  // namespace vplc::st
