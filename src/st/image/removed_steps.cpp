#include "st/image/removed_steps.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "st/syntax/source.hpp"

namespace vplc::st {
namespace {

using nlohmann::json;

class Finder {
 public:
  /// A type comes after those that it holds.
  Finder(const json& layout, const KeptSteps& kept) : types_(layout.at("types")), kept_(kept) {
    for (const json& type : types_) {
      bool holds = is_step(type) || is_action(type) ||
                   (type.contains("element") && holds_steps_.at(type["element"]));
      for (const json& member : type.value("members", json::array()))
        holds = holds || holds_steps_.at(member.at("type"));
      holds_steps_.push_back(holds);
    }
    for (const json& variable : layout.at("variables")) {
      const std::string path = variable.value("path", "");
      visit(variable.at("type"), variable.at("offset"), variable.at("name"),
            ':' + path.substr(0, path.find('.')), variable.at("retained"));
    }
  }

  void visit(std::size_t index, std::size_t offset, const std::string& name,
             const std::string& owner, bool retained) {
    if (!holds_steps_.at(index)) return;
    const json& type = types_[index];
    if (is_step(type) || is_action(type)) return add(type, offset, name, owner, retained);
    if (type.contains("members")) {
      for (const json& member : type["members"])
        visit(member.at("type"), offset + member.at("offset").get<std::size_t>(),
              name + '.' + member.at("name").get<std::string>(), name,
              member.at("retained") || (retained && !member.contains("non_retain")));
      return;
    }
    const auto [low, high] = type.at("range").get<std::pair<std::int64_t, std::int64_t>>();
    const std::size_t element = type.at("element");
    const std::size_t size = types_[element].at("size");
    for (auto at = low; at <= high; ++at)
      visit(element, offset + (at - low) * size, fmt::format("{}[{}]", name, at), name, retained);
  }

  std::vector<RemovedStep> finish() {
    std::vector<RemovedStep> steps;
    for (auto& [step, owner] : removed_) {
      step.with_all_others = !owners_that_stay_.contains(owner);
      steps.push_back(std::move(step));
    }
    return steps;
  }

  void clear_siblings(Region image, CarryPlan& plan) {
    std::erase_if(removed_,
                  [](const auto& each) { return each.first.is_action || !each.first.is_retained; });
    for (const auto& [owner, places] : staying_) {
      const auto clear = [siblings = std::make_shared<std::vector<Region>>(places)](ByteView mark,
                                                                                    ByteSpan all) {
        if (mark[0] == 0) return true;
        for (const Region each : *siblings)
          std::ranges::fill(all.subspan(each.offset, each.size), 0);
        return true;
      };
      for (const auto& [step, its_owner] : removed_) {
        if (its_owner != owner) continue;
        for (const auto& [mark, offset] : step.marks)
          plan.convert({static_cast<std::uint32_t>(offset), 1}, image, clear);
      }
    }
  }

 private:
  void add(const json& type, std::size_t offset, const std::string& name, const std::string& owner,
           bool retained) {
    if (!kept_.contains(offset)) {
      removed_.emplace_back(RemovedStep{name, marks_of(type, offset), is_action(type), retained},
                            owner);
      return;
    }
    if (is_step(type)) owners_that_stay_.insert(owner);
    staying_[owner].push_back(kept_.at(offset));
  }

  const json& types_;
  const KeptSteps& kept_;
  std::vector<bool> holds_steps_;
  std::map<std::string, std::vector<Region>> staying_;
  std::set<std::string> owners_that_stay_;
  std::vector<std::pair<RemovedStep, std::string>> removed_;
};

/// `wanted` is the path of a BOOL, in capitals.
std::optional<Piece> clearing(const json& types, const json& variables, std::size_t offset,
                              const std::string& wanted) {
  for (const json& each : variables) {
    std::string path = upper(each.value("path", ""));
    std::ranges::replace(path, '/', '.');
    const json& type = types.at(each.at("type").get<std::size_t>());
    const auto at = static_cast<std::uint32_t>(offset + each.at("offset").get<std::size_t>());
    for (const std::string& name : {upper(each.value("name", "")), path}) {
      if (wanted.starts_with(name + '.') && type.contains("members"))
        return clearing(types, type["members"], at, wanted.substr(name.size() + 1));
      if (wanted == name && type.value("stored_as", "") == "BOOL")
        return Piece{
            at, each.contains("bit") ? bit_mask(each.value("bit", 0) % 8) : bit_mask({}), {0}};
    }
  }
  return std::nullopt;
}

}  // namespace

bool is_step(const json& type) {
  // A program may have a type of that name for its own ends.
  return type.at("name") == "SFCStepType" && !type.value("members", json::array()).empty() &&
         type["members"].back().at("name") == "__Was";
}

bool is_action(const json& type) {
  return type.at("name") == "SFCActionType" && !type.value("members", json::array()).empty() &&
         type["members"].back().at("name") == "__HasLimit";
}

std::vector<std::pair<std::string, std::size_t>> marks_of(const json& type, std::size_t offset) {
  static const std::set<std::string> of_step{"X", "_X"};
  static const std::set<std::string> of_action{"__Stored", "__HasDelay", "__HasLimit"};
  const std::set<std::string>& names = is_step(type) ? of_step : of_action;
  std::vector<std::pair<std::string, std::size_t>> marks;
  for (const json& member : type.at("members")) {
    if (names.contains(member.at("name")))
      marks.emplace_back(member["name"], offset + member.at("offset").get<std::size_t>());
  }
  return marks;
}

std::optional<Piece> turning_off(const json& layout, const json& action, const json& owner,
                                 std::size_t offset) {
  const std::string path = upper(action.value("path", action.at("name").get<std::string>()));
  const std::size_t start = action.contains("path") ? path.find('.') + 1 : 0;
  constexpr std::string_view kPrefix = "__ACTION_";
  const std::string name =
      path.substr(start + (path.compare(start, kPrefix.size(), kPrefix) == 0 ? kPrefix.size() : 1));
  // An action that is code may have the name of a variable elsewhere.
  const std::string whose =
      upper(owner.contains("members") ? owner.value("name", "") : action.value("unit", ""));
  if (!layout.value("/declared/action_variables"_json_pointer, std::set<std::string>())
           .contains(whose + '.' + name))
    return std::nullopt;
  const json& types = layout.at("types");
  const json& all = layout.at("variables");
  std::optional<Piece> found =
      owner.contains("members") ? clearing(types, owner["members"], offset, name) : std::nullopt;
  const std::string unit =
      owner.contains("members") ? upper(owner.value("name", "")) + '.' : path.substr(0, start);
  if (!found) found = clearing(types, all, 0, unit + name);
  return found ? found : clearing(types, all, 0, name);
}

std::vector<RemovedStep> keeping_on(const json& layout, const json& action, const json& owner,
                                    std::size_t offset) {
  if (!layout.contains("/declared/action_steps"_json_pointer)) return {};
  const auto path_of = [](const json& each) {
    return upper(each.value("path", each.at("name").get<std::string>()));
  };
  const bool is_member = owner.contains("members");
  const std::string path = path_of(action);
  const std::string scope = path.substr(0, path.rfind('.') + 1);
  auto units = owner.value("is_a", std::vector<std::string>());
  units.push_back(is_member ? owner.value("shape", owner.value("name", ""))
                            : action.value("unit", ""));
  std::set<std::string> paths;
  const json& all_steps = layout["declared"]["action_steps"];
  for (const std::string& unit : units) {
    const auto steps = all_steps.find(upper(unit) + '.' + path.substr(scope.size()));
    if (steps == all_steps.end()) continue;
    paths.insert(path);
    for (const json& step : *steps) paths.insert(scope + step.get<std::string>());
  }
  std::vector<RemovedStep> found;
  for (const json& each : is_member ? owner["members"] : layout.at("variables")) {
    if (!paths.contains(path_of(each))) continue;
    const json& type = layout.at("types").at(each.at("type").get<std::size_t>());
    const std::size_t at = offset + each.at("offset").get<std::size_t>();
    found.push_back({.marks = marks_of(type, at), .keeps_on = true});
    // A P0 is on in the scan after its step.
    if (is_step(type))
      found.back().marks.emplace_back("__Was",
                                      at + type["members"].back().at("offset").get<std::size_t>());
  }
  return found;
}

void add_tags(const json& layout, std::span<RemovedStep> steps) {
  if (steps.empty()) return;
  std::map<std::size_t, std::string> by_mark;
  for (const RemovedStep& each : find_removed_steps(layout, {})) {
    if (!each.marks.empty()) by_mark[each.marks.front().second] = each.tag;
  }
  for (RemovedStep& step : steps) step.tag = by_mark[step.marks.at(0).second];
}

std::vector<RemovedStep> find_removed_steps(const json& layout, const KeptSteps& kept) {
  return Finder(layout, kept).finish();
}

void restart_broken_charts(const json& layout, const KeptSteps& kept, std::size_t new_bytes,
                           CarryPlan& plan) {
  Finder(layout, kept).clear_siblings({0, static_cast<std::uint32_t>(new_bytes)}, plan);
}

}  // namespace vplc::st
