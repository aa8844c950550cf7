#include "api/saved_types.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "st/declarations.hpp"

namespace vplc::api {
namespace {

constexpr std::string_view kTypeOf = "// The type of ";
constexpr std::string_view kIs = " is ";
constexpr std::string_view kBlocks = "// The program's blocks are ";
/// Follows the name of a block of the library.
constexpr std::string_view kStandard = " (library)";

const st::Type& innermost(const st::Type& type) {
  return type.is(st::Kind::array) ? innermost(*type.element) : type;
}

/// Its name, and then those of its ancestors.
std::string text_of(const st::Lineage& type) {
  std::string text = type.name + std::string(type.is_standard.value_or(false) ? kStandard : "");
  for (const std::string& each : type.ancestors)
    text += fmt::format(", {}{}", each, each == type.standard_base ? kStandard : "");
  return text;
}

std::vector<std::string> names_in(std::string_view list) {
  std::vector<std::string> names;
  std::istringstream parts{std::string(list)};
  for (std::string part; std::getline(parts, part, ',');) names.emplace_back(st::trimmed(part));
  return names;
}

st::Lineage read_lineage(std::string_view text) {
  st::Lineage type;
  for (std::string name : names_in(text)) {
    const bool is_standard = name.ends_with(kStandard);
    name = st::upper(name.substr(0, name.size() - (is_standard ? kStandard.size() : 0)));
    if (!type.is_standard) {
      type = {.name = name, .is_standard = is_standard};
      continue;
    }
    if (is_standard) type.standard_base = name;
    type.ancestors.insert(name);
  }
  return type;
}

/// Calls `use` with the rest of each line that has `start`.
void for_each_line(std::string_view text, std::string_view start, const auto& use) {
  for (std::size_t at = 0; (at = text.find(start)) != std::string_view::npos;) {
    text.remove_prefix(at + start.size());
    const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
    text.remove_prefix(line.size());
    use(line);
  }
}

}  // namespace

std::string format_types(const st::Program& program, std::span<const Column> columns) {
  std::map<std::string, const st::Type*> types;
  for (const Column& column : columns) {
    // A plain structure matters only on the way to an instance.
    std::size_t depth = column.chain.size();
    for (; depth > 0; --depth) {
      const st::Type& type = innermost(*column.chain[depth - 1]->type);
      if (type.is(st::Kind::block) || st::is_logix_instruction(type)) break;
    }
    std::string owner;
    for (const st::Variable* each : std::span(column.chain).first(depth)) {
      const st::Type& type = innermost(*each->type);
      types[owner.empty() ? column.root : owner + '/' + each->name] = &type;
      owner = type.root().name;
    }
  }
  std::string text;
  for (const auto& [name, type] : types)
    text += fmt::format("{}{}{}{}\n", kTypeOf, name, kIs, text_of(st::lineage_of(*type)));
  const std::vector<std::string> blocks = st::list_blocks(st::declarations_of(program));
  if (text.empty() || blocks.empty()) return text;
  return fmt::format("{}{}{}\n", text, kBlocks, fmt::join(blocks, ", "));
}

SavedTypes::SavedTypes(const st::Program& program, std::string_view backup) {
  for_each_line(backup, kTypeOf, [&](std::string_view line) {
    if (const std::size_t is = line.find(kIs); is != std::string_view::npos)
      types_[st::upper(line.substr(0, is))] = read_lineage(line.substr(is + kIs.size()));
  });
  for (const auto& [name, type] : types_) {
    if (name.find('/') != std::string::npos) continue;
    const auto [known, is_first] = by_word_.try_emplace(st::last_word(name), &type);
    if (!is_first) known->second = nullptr;
  }
  for_each_line(backup, kBlocks, [&](std::string_view line) {
    for (const std::string& name : names_in(line)) saved_blocks_.insert(st::upper(name));
  });
  for (std::string& name : st::list_blocks(st::declarations_of(program)))
    blocks_.insert(std::move(name));
}

const st::Lineage* SavedTypes::find(const std::string& name) const {
  const auto found = types_.find(st::upper(name));
  return found != types_.end() ? &found->second : nullptr;
}

std::string SavedTypes::misfit_of(const Column& column) const {
  const st::Lineage* saved = find(column.root);
  if (const auto namesake = by_word_.find(st::last_word(column.root));
      saved == nullptr && namesake != by_word_.end())
    saved = namesake->second;
  std::string name = column.root;
  for (std::size_t at = 0; saved != nullptr && at + 1 < column.chain.size(); ++at) {
    const st::Type& type = innermost(*column.chain[at]->type);
    const st::Lineage now = st::lineage_of(type);
    st::Lineage before = *saved;
    before.is_solid = now.is_solid;
    // The text does not tell a structure from one of the program's blocks.
    if (before.is_standard == false && !now.is_standard) before.is_standard.reset();
    const bool coexist = blocks_.contains(before.name) || saved_blocks_.contains(now.name);
    if (st::are_unrelated(before, now, coexist))
      return fmt::format("{} is now {}, and was saved as {}", name, type.name, before.name);
    const std::string& member = column.chain[at + 1]->name;
    saved = find(before.name + '/' + member);
    name += '.' + member;
  }
  return "";
}

}  // namespace vplc::api
