#include "st/image/kinship.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "st/image/stored_layout.hpp"
#include "st/syntax/source.hpp"

namespace vplc::st {
namespace {

using nlohmann::json;

std::string root_name(const json& type) {
  return upper(type.value("shape", type.at("name")).get<std::string>());
}

/// What a block of the library does, whatever it counts in. Empty for any other type.
std::string family_of(const json& type) {
  const std::string name = root_name(type);
  if (type.contains("solid"))
    return name == "TIMER" || name == "COUNTER" || name == "CONTROL" ? name : "";
  std::string family = name.substr(0, name.find('_'));
  if (family == "LTON" || family == "LTOF" || family == "LTP") family.erase(0, 1);
  if (family == "CTUD") family.pop_back();
  // Layouts of earlier releases do not say which blocks are the library's.
  const bool is_timer = (family == "TON" || family == "TOF" || family == "TP") &&
                        (name == family || name.ends_with("TIME"));
  return type.value("standard", is_timer) ? family : "";
}

bool lists(const json& owner, const char* list, const std::string& name) {
  return std::ranges::any_of(
      owner.value(json::json_pointer(list), json::array()),
      [&](const json& each) { return upper(each.get<std::string>()) == name; });
}

/// Whether one is a block of the library, and the other the program's own.
bool changes_author(const json& from, const json& to) {
  return from.contains("standard") && to.contains("standard") && from["standard"] != to["standard"];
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
        !lists(new_layout, "/declared/blocks", root_name(from)) &&
        !lists(old_layout, "/declared/blocks", root_name(to)))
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

bool are_unrelated(const json& from, const json& old_layout, const json& to,
                   const json& new_layout) {
  if (from.at("name") == to.at("name") && !changes_author(from, to)) return false;
  if (!family_of(from).empty() && !family_of(to).empty()) return family_of(from) != family_of(to);
  const std::string before = root_name(from);
  const std::string after = root_name(to);
  if (before != after && (lists(to, "/is_a", before) || lists(from, "/is_a", after))) return false;
  if (changes_author(from, to)) return true;
  if (before == after) return false;
  return lists(new_layout, "/declared/blocks", before) ||
         lists(old_layout, "/declared/blocks", after);
}

void follow_renamed_blocks(const json& old_layout, std::vector<Naming>& before,
                           const json& new_layout, const std::vector<Naming>& after) {
  const auto blocks = "/declared/blocks"_json_pointer;
  if (!old_layout.contains(blocks) || old_layout[blocks] == new_layout.value(blocks, json()))
    return;
  Renames renames{.old_layout = old_layout, .new_layout = new_layout};
  renames.visit_all(old_layout.at("variables"), new_layout.at("variables"),
                    find_successors(before, after));
  for (Naming& each : before) {
    if (!each.path.starts_with(':') || each.path.find('.') == std::string::npos) continue;
    const std::size_t length = each.path.find('.') - 1;
    const auto now = renames.names.find(upper(each.path.substr(1, length)));
    if (now != renames.names.end() && now->second.size() == 1)
      each.path.replace(1, length, *now->second.begin());
  }
}

}  // namespace vplc::st
