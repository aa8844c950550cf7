#include "st/image/variables.hpp"

#include <algorithm>

#include "st/check/module.hpp"

namespace vplc::st {
namespace {

Tag declared_at(std::string path, Tag tag) {
  tag.path = std::move(path);
  return tag;
}

Tag global_tag(const Module& module, const Variable& global) {
  const auto list = module.lists.find(&global);
  if (list == module.lists.end())
    return declared_at((global.name.starts_with('%') ? "" : ":") + global.name,
                       make_tag(global, {}, global.name));
  const std::size_t word = global.name.starts_with('%') ? 0 : global.name.rfind('.') + 1;
  return declared_at(list->second + '/' + global.name.substr(word),
                     make_tag(global, {}, global.name));
}

/// Adds the types of which the variable holds a retained value.
void find_retained(const Variable& variable, bool in_retained,
                   std::set<std::pair<const Type*, bool>>& found) {
  const bool retained = variable.retained || (in_retained && !variable.non_retain);
  const Type* type = variable.type;
  while (type->is(Kind::array)) type = type->element;
  if (type->fields == nullptr || !found.emplace(&type->root(), retained).second) return;
  for (const Variable& field : *type->fields) {
    if (field.storage == Storage::member) find_retained(field, retained, found);
  }
}

/// Of a place whose indexes are constant.
std::uint32_t offset_of(const Expression& place) {
  if (place.op == Op::variable) return place.variable->offset;
  const Expression& whole = place.operands[0];
  if (place.op == Op::member) return offset_of(whole) + place.variable->offset;
  return offset_of(whole) + (place.operands[1].value.integer - whole.type->low) * place.type->size;
}

}  // namespace

Tag make_tag(const Variable& variable, const Tag& owner, std::string name) {
  Tag tag{std::move(name)};
  const bool is_located = variable.storage == Storage::located;
  tag.type = variable.is_strict ? &strict_boolean() : variable.type;
  tag.type_name = variable.type->name;
  tag.region = {variable.offset + (is_located ? 0 : owner.region.offset), variable.type->size};
  tag.bit = variable.location.bit;
  tag.declaration = &variable;
  if (is_located) tag.located = &variable;
  tag.retained = (owner.retained && !variable.non_retain) || variable.retained;
  tag.has_address = is_located || owner.has_address;
  tag.renewed = variable.renewed;
  tag.strings = owner.strings;
  tag.constant = owner.constant || variable.constant;
  tag.writable = owner.writable && !variable.constant &&
                 !(is_located && variable.location.area == Area::input);
  return tag;
}

std::vector<Tag> list_tags(const Module& module) {
  std::multimap<Position, Tag> by_position;
  const bool several = std::distance(module.instances.begin(), module.instances.end()) > 1;
  for (const Variable& instance : module.instances) {
    const Tag owner = make_tag(instance, {}, instance.name);
    for (const Variable& variable : *instance.type->fields) {
      if (variable.storage != Storage::member && variable.storage != Storage::located) continue;
      const std::string path = instance.name + "." + variable.name;
      const bool qualified = several || module.globals.find(variable.name) != nullptr;
      Tag tag = declared_at(path, make_tag(variable, owner, qualified ? path : variable.name));
      tag.instance = &instance;
      tag.is_result =
          instance.type->pou->kind == PouKind::block && variable.section == Section::output;
      by_position.emplace(several ? instance.position : variable.position, std::move(tag));
    }
  }
  for (const Variable& global : module.globals)
    by_position.emplace(global.position, global_tag(module, global))->second.is_result =
        global.section == Section::output;
  std::set<std::string> addresses;
  for (const Pou* pou : module.call_order) {
    for (const Variable& direct : pou->direct_variables) {
      if (addresses.insert(direct.name).second)
        by_position.emplace(direct.position, global_tag(module, direct));
    }
  }
  std::vector<Tag> tags;
  tags.reserve(by_position.size());
  for (auto& [position, tag] : by_position) tags.push_back(std::move(tag));
  return tags;
}

std::vector<Tag> list_located_in_blocks(const Module& module) {
  std::set<std::pair<const Type*, bool>> retention;
  for (const Variables* variables : {&module.globals, &module.instances}) {
    for (const Variable& variable : *variables) find_retained(variable, false, retention);
  }
  std::vector<Tag> tags;
  for (const Pou& pou : module.pous) {
    if (pou.kind == PouKind::program) continue;
    const Tag owner{.retained = retention.contains({pou.instance_type, true})};
    for (const Variable& variable : pou.variables) {
      // One in code that never runs has no offset.
      if (variable.storage != Storage::located || variable.offset == 0) continue;
      const std::string name = fmt::format(
          "{}{}.{}", pou.owner != nullptr ? pou.owner->name + "." : "", pou.name, variable.name);
      tags.push_back(declared_at(':' + name, make_tag(variable, owner, name)));
      tags.back().of_block = true;
      tags.back().renewed = false;
    }
  }
  return tags;
}

void separate_names(std::vector<Tag>& tags) {
  std::set<std::string> names;
  // A method and its override, or a GET and its SET, may each declare a located variable of one
  // name.
  std::map<std::string, std::vector<std::uint64_t>> places;
  for (Tag& tag : tags) {
    if (tag.of_block) {
      std::vector<std::uint64_t>& taken = places[upper(tag.name)];
      const std::uint64_t place = 8ULL * tag.region.offset + tag.bit.value_or(0);
      const auto number = std::ranges::find(taken, place) - taken.begin();
      if (number == std::ssize(taken)) taken.push_back(place);
      if (number > 0) tag.name += fmt::format("_{}", number + 1);
    }
    names.insert(upper(tag.name));
  }
  for (Tag& tag : tags) {
    const auto is_taken = [&](const Variable& field) {
      return field.storage == Storage::member && names.contains(upper(tag.name + '.' + field.name));
    };
    if (tag.type->fields == nullptr || std::ranges::none_of(*tag.type->fields, is_taken)) continue;
    const std::string owner = as_name(tag.path.substr(0, tag.path.find_last_of("./")));
    while (names.contains(upper(tag.name)) || std::ranges::any_of(*tag.type->fields, is_taken))
      tag.name.insert(0, owner + '.');
    names.insert(upper(tag.name));
  }
}

std::vector<Twin> list_twins(const Module& module) {
  std::vector<Twin> twins;
  twins.reserve(module.wires.size());
  for (const auto& [place, located] : module.wires) {
    twins.push_back({{offset_of(place), place.type->size},
                     located->offset,
                     located->location.bit,
                     located->location.area == Area::input,
                     located->location.area == Area::memory || module.shared.contains(located)});
  }
  return twins;
}

}  // namespace vplc::st
