// A layout is JSON: a list of types, and the variables, which name their types by index.
#include "st/image/layout.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "st/check/module.hpp"
#include "st/image/kept_addresses.hpp"
#include "st/image/kinship.hpp"
#include "st/image/namesakes.hpp"

namespace vplc::st {
namespace {

using nlohmann::json;

/// The same for all names that a type has.
std::string shape_of(const Type& type) {
  if (type.is(Kind::array) || type.is(Kind::string))
    return fmt::format("{}{}..{} {}", type.is(Kind::array) ? "" : "'", type.low, type.high,
                       shape_of(*type.element));
  return type.root().name + (type.is(Kind::enumeration) ? ' ' + type.element->name : "");
}

json values_of(const Type& enumeration) {
  json values;
  for (const auto& [name, value] : enumeration.enumerators)
    values[upper(name)] = static_cast<std::int64_t>(value);
  return values;
}

/// What a carry adds to the type's entry.
json notes_on(const Type& type) {
  json notes = json::object();
  if (shape_of(type) != type.name) notes["shape"] = shape_of(type);
  if (type.is(Kind::pointer) && !type.is_interface())
    notes["target_shape"] = shape_of(*type.element);
  if (type.is_solid) notes["solid"] = true;
  if (type.is(Kind::block)) notes["standard"] = type.pou->standard;
  if (const std::string base = type.is(Kind::block) ? lineage_of(type).standard_base : "";
      !base.empty())
    notes["standard_base"] = base;
  if (type.indexed_by != nullptr) {
    notes["indexes"] = values_of(*type.indexed_by);
    notes["indexed_by"] = type.indexed_by->name;
    notes["named_bounds"] = type.has_named_bounds;
  }
  if (type.fields == nullptr) return notes;
  for (const Variable& field : *type.fields) {
    if (!field.keys.empty()) notes["keys"][field.name] = field.keys;
    if (field.is_never_stored) notes["never_stored"].push_back(field.name);
  }
  return notes;
}

class LayoutWriter {
 public:
  explicit LayoutWriter(bool marks_non_retain) : marks_non_retain_(marks_non_retain) {}

  json variable(const std::string& name, const Type& type, std::uint32_t offset, bool retained,
                bool constant) {
    return {{"name", name},
            {"type", index_of(type)},
            {"offset", offset},
            {"retained", retained},
            {"constant", constant}};
  }

  json variables(const std::vector<Tag>& tags) {
    json list = json::array();
    for (const Tag& tag : tags) {
      list.push_back(variable(tag.name, *tag.type, tag.region.offset, tag.retained, tag.constant));
      if (tag.bit) list.back()["bit"] = *tag.bit;
      if (tag.renewed) list.back()["renewed"] = true;
    }
    return list;
  }

  json types = json::array();
  json notes = json::array();

 private:
  std::size_t index_of(const Type& type) {
    if (const auto known = indexes_.find(&type); known != indexes_.end()) return known->second;
    json entry{{"name", type.name}, {"size", type.size}};
    if (&type == &strict_boolean()) entry["strict"] = true;
    if (type.holds_retained) entry["holds_retained"] = true;
    if (type.negative != Negative::misfits)
      entry["counter_wraps"] = type.negative == Negative::wraps;
    if (type.class_mark != 0) {
      entry["is_a"] = {type.pou->name};
      for (const auto& [name, ancestor] : type.pou->ancestors) entry["is_a"].push_back(name);
    }
    for (const Type* base = type.extends; base != nullptr; base = base->extends) {
      entry["is_a"].push_back(base->name);
    }
    if (type.fields != nullptr) {
      entry["members"] = json::array();
      for (const Variable& field : *type.fields) {
        if (field.storage != Storage::member) continue;
        entry["members"].push_back(variable(field.name,
                                            field.is_strict ? strict_boolean() : *field.type,
                                            field.offset, field.retained, field.constant));
        if (field.location.bit) entry["members"].back()["bit"] = *field.location.bit;
        if (field.section == Section::in_out) entry["members"].back()["in_out"] = true;
        if (field.non_retain && marks_non_retain_) entry["members"].back()["non_retain"] = true;
      }
    } else if (type.is(Kind::array)) {
      entry["element"] = index_of(*type.element);
    } else if (type.is(Kind::enumeration) || type.is(Kind::string)) {
      entry["stored_as"] = type.element->name;
      if (!type.enumerators.empty()) entry["values"] = values_of(type);
    } else if (type.is(Kind::pointer)) {
      const Type& target = *type.element;
      entry["points_to"] = type.is_interface() ? type.pou->name : target.name;
      if (type.binding != Binding::raw || target.class_mark != 0) {
        entry["target"] = {{"size", target.size}};
        if (target.is(Kind::string)) entry["target"]["stored_as"] = target.element->name;
        if (target.is_scalar()) entry["target"]["stored_as"] = target.root().name;
      }
    } else {
      entry["stored_as"] = type.root().name;
    }
    if (type.is(Kind::array) || type.is(Kind::string) || type.is_subrange()) {
      entry["range"] = {static_cast<std::int64_t>(type.low), static_cast<std::int64_t>(type.high)};
    }
    types.push_back(std::move(entry));
    notes.push_back(notes_on(type));
    return indexes_[&type] = types.size() - 1;
  }

  bool marks_non_retain_;
  std::map<const Type*, std::size_t> indexes_;
};

/// What a reference may lead to although it has no tag: the located variables of blocks and
/// functions, and the addresses that statements use.
json untagged_targets(const Module& module, LayoutWriter& writer) {
  std::map<std::string, const Variable*> by_name;
  const auto add = [&](const std::string& owner, const auto& variables) {
    for (const Variable& variable : variables) {
      // One in code that never runs has no offset.
      if (variable.storage == Storage::located && variable.address_taken && variable.offset != 0)
        by_name.emplace(owner + variable.name, &variable);
    }
  };
  for (const Pou& pou : module.pous) {
    if (pou.kind != PouKind::program)
      add((pou.owner != nullptr ? pou.owner->name + "." : "") + pou.name + ".", pou.variables);
    add("", pou.direct_variables);
  }
  add("", module.start.direct_variables);
  json targets = json::array();
  for (const auto& [name, variable] : by_name)
    targets.push_back(writer.variable(name, *variable->type, variable->offset, false, false));
  return targets;
}

/// The temporaries of PROGRAMs and blocks that a stored reference may lead to, as a layout of their
/// own. Null if there are none.
json describe_temporaries(const Module& module) {
  LayoutWriter writer(false);
  json variables;
  for (const Pou& pou : module.pous) {
    if (pou.kind != PouKind::program && pou.kind != PouKind::block) continue;
    for (const Variable& variable : pou.variables) {
      const auto lent = module.lent.find(&variable);
      if (lent == module.lent.end()) continue;
      variables.push_back(writer.variable(pou.name + '.' + variable.name, *variable.type,
                                          lent->second, false, false));
    }
  }
  if (variables.is_null()) return nullptr;
  for (std::size_t at = 0; at < writer.notes.size(); ++at)
    writer.types[at].update(writer.notes[at]);
  return {{"types", writer.types}, {"variables", variables}};
}

/// Null unless it is located.
json place_of(const Tag& tag) {
  if (tag.located == nullptr) return nullptr;
  const Location& location = tag.located->location;
  return {{"area", location.area == Area::input    ? "I"
                   : location.area == Area::output ? "Q"
                                                   : "M"},
          {"first", 8 * location.offset + location.bit.value_or(0)},
          {"assigned", may_be_assigned(*tag.located)}};
}

}  // namespace

Layout describe_layout(const Module& module, const std::vector<Tag>& tags,
                       const std::vector<Tag>& of_blocks, const std::vector<Twin>& twins,
                       const OutsideWrites& writes, std::uint32_t scratch,
                       const CompileOptions& options) {
  // Only where it matters, since the layout is part of a program's id.
  LayoutWriter writer(std::ranges::any_of(tags, [](const Tag& tag) {
    return tag.retained ? tag.type->holds_non_retain : tag.type->holds_partly_retained;
  }));
  json variables = writer.variables(tags);
  const json targets = module.has_references ? untagged_targets(module, writer) : json::array();
  json layout{{"version", kLayoutVersion}, {"types", writer.types}};
  layout["variables"] = std::move(variables);
  if (!targets.empty()) layout["untagged"] = targets;
  if (!writes.empty()) layout["outside_writes"] = writes;
  std::string identifying = layout.dump();

  json& declared = layout["declared"];
  declared["located"] = writer.variables(of_blocks);
  const auto own_types = static_cast<std::ptrdiff_t>(layout["types"].size());
  declared["types"] = json(writer.types.begin() + own_types, writer.types.end());
  if (!of_blocks.empty()) identifying += declared.dump();
  declared["notes"] = writer.notes;
  declared["scratch"] = scratch;
  // Whether `outside_writes` has those of MEMCPY and its like.
  if (options.dialect.rules >= Level::k0_9) declared["notes_copies"] = true;
  if (module.keeps_addresses) {
    declared["keeps_addresses"] = true;
    const auto retains = [](const Tag& tag) {
      return retains_address(*tag.declaration, tag.retained);
    };
    if (std::ranges::any_of(tags, retains) || std::ranges::any_of(of_blocks, retains))
      declared["retains_addresses"] = true;
  }
  if (module.has_views && module.has_references) declared["has_views"] = true;
  if (json temporaries = describe_temporaries(module); !temporaries.is_null())
    declared["temporaries"] = std::move(temporaries);
  for (const auto& [name, type] : module.loose_indexes) {
    declared["loose_indexes"].push_back(name);
    declared["loose_values"][name] = values_of(*type);
  }
  if (!module.lasting_in_outs.empty()) declared["lasting_in_outs"] = module.lasting_in_outs;
  if (!module.rhythms.empty()) {
    declared["rhythms"] = module.rhythms;
    declared["period_ns"] = options.period.count();
  }
  if (!module.action_variables.empty()) declared["action_variables"] = module.action_variables;
  if (!module.action_steps.empty()) declared["action_steps"] = module.action_steps;
  declared["paths"] = declared["wires"] = json::array();
  declared["blocks"] = list_blocks(module);
  for (const Variable& instance : module.instances)
    declared["units"][instance.name] = instance.type->name;
  for (const Tag& tag : tags) {
    const Naming naming = naming_of(tag);
    declared["paths"].push_back(naming.path);
    if (!naming.keys.empty()) declared["keys"][naming.name] = naming.keys;
    if (tag.instance == nullptr) continue;
    if (tag.declaration->is_never_stored) declared["never_stored"].push_back(tag.name);
  }
  declared["places"] = json::array();
  for (const std::vector<Tag>* list : {&of_blocks, &tags}) {
    for (const Tag& tag : *list) declared["places"].push_back(place_of(tag));
  }
  for (std::size_t at = 0; at < twins.size(); ++at) {
    const Twin& twin = twins[at];
    if (!twin.both_ways) continue;
    const Variable* address = module.wires[at].second;
    json wire{{"member", twin.member.offset},
              {"size", twin.member.size},
              {"offset", twin.address},
              {"address", upper(address->name)},
              {"assigned", module.covered.contains(address)}};
    if (twin.bit) wire["bit"] = *twin.bit;
    const auto own = std::ranges::find_if(tags, [&](const Tag& tag) {
      return tag.type == address->type && tag.name == address->name;
    });
    wire["variable"] = own - tags.begin();
    declared["wires"].push_back(std::move(wire));
  }
  // A list is named after its file, and that name need not be UTF-8.
  std::string whole = layout.dump(-1, ' ', false, json::error_handler_t::replace);
  whole.shrink_to_fit();  // A host keeps it for as long as the program.
  if (options.dialect.rules >= Level::k0_9) identifying = whole;
  return {std::move(whole), std::move(identifying)};
}

}  // namespace vplc::st
