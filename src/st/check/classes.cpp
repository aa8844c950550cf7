// What blocks and interfaces inherit, and the rules that they must keep in doing so.
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "st/check/checker.hpp"
#include "st/check/gap_finder.hpp"
#include "st/limits.hpp"

namespace vplc::st {
namespace {

using syntax::Role;

std::string describe(const syntax::Pou& member) {
  const std::string_view kind = member.role == Role::method   ? "the method"
                                : member.role == Role::getter ? "the GET of"
                                                              : "the SET of";
  return fmt::format("{} {}", kind, member.name.text);
}

}  // namespace

std::string key_of(std::string_view name, Role role) {
  return upper(name) + (role == Role::getter ? " GET" : role == Role::setter ? " SET" : "");
}

std::vector<Checker::Definition*> Checker::lineage_of(const Pou& pou) {
  std::vector<Definition*> lineage;
  for (const Pou* level = &pou; level != nullptr; level = level->base) {
    lineage.insert(lineage.begin(), &definition_of(*level));
  }
  return lineage;
}

void Checker::charge_inheritance(std::size_t count, Position position) {
  inherited_ += count;
  if (inherited_ <= kMaxInherited) return;
  diagnostics_.report({position, fmt::format("more is inherited than the limit of {} variables, "
                                             "methods and operations",
                                             kMaxInherited)});
  diagnostics_.throw_if_any();
}

void Checker::find_ancestors(Definition& definition) {
  const Position position = definition.name.position;
  if (definition.descent == Progress::started) {
    fail(position, "'{}' extends itself", definition.name.text);
  }
  if (definition.descent == Progress::waiting) {
    const NestingGuard guard(resolve_depth_, kMaxNesting, position);
    definition.descent = Progress::started;
    const bool found = diagnostics_.attempt([&] {
      const syntax::Pou& source = *definition.source;
      if (source.base) inherit(definition, *source.base, PouKind::block);
      for (const syntax::Name& name : source.interfaces)
        inherit(definition, name, PouKind::interface);
      add_members(definition);
    });
    definition.descent = found ? Progress::done : Progress::failed;
  }
  if (definition.descent == Progress::failed) throw CompileError{};
}

void Checker::inherit(Definition& heir, syntax::Name name, PouKind kind) {
  Pou& pou = *heir.pou;
  if (pou.kind != PouKind::block && pou.kind != PouKind::interface) {
    fail(name.position, "only a FUNCTION_BLOCK or an INTERFACE can extend or implement another");
  }
  const auto entry = definitions_.find(upper(name.text));
  if (entry == definitions_.end() && gaps_) return gaps_->note_ancestor(pou, name, kind);
  if (entry == definitions_.end()) find_type(name);
  if (entry == definitions_.end() || entry->second.pou == nullptr ||
      entry->second.pou->kind != kind) {
    fail(name.position, "'{}' is not {}", name.text,
         kind == PouKind::block ? "a FUNCTION_BLOCK" : "an INTERFACE");
  }
  Definition& parent = is_counter(entry->second.pou) ? choose_counter(name) : entry->second;
  find_ancestors(parent);
  if (parent.source->modifiers.is_final) {
    fail(name.position, "{} is FINAL, so it cannot be extended", name.text);
  }
  charge_inheritance(parent.members.size() + parent.pou->ancestors.size(), name.position);
  pou.ancestors.emplace(parent.pou->name, parent.pou);
  pou.ancestors.insert(parent.pou->ancestors.begin(), parent.pou->ancestors.end());
  if (kind == pou.kind) heir.members.insert(parent.members.begin(), parent.members.end());
  if (kind != PouKind::block) return;
  pou.base = parent.pou;
  parent.is_extended = parent.pou->is_class = true;
}

void Checker::add_members(Definition& definition) {
  const syntax::Pou& source = *definition.source;
  if (source.kind == PouKind::function && !source.members.empty()) {
    fail(source.members[0].name.position, "a FUNCTION has no methods, properties or actions");
  }
  if (source.kind == PouKind::interface && (!source.variables.empty() || !source.body.empty())) {
    fail(source.name.position, "an INTERFACE holds only methods and properties");
  }
  for (const syntax::Pou& member : source.members) {
    const auto [name, position] = member.name;
    const std::string key = key_of(name, member.role);
    for (const Role role : {Role::method, Role::getter, Role::setter}) {
      const auto other = definition.members.find(key_of(name, role));
      if (other == definition.members.end()) continue;
      const bool clashes = role == member.role
                               ? other->second.origin == definition.pou
                               : role == Role::method || member.role == Role::method;
      if (clashes) fail_declared_twice(name, position, other->second.source->name.position);
      if (role == member.role && other->second.source->modifiers.is_final) {
        fail(position, "{} is FINAL in {}", describe(member), other->second.origin->name);
      }
    }
    const bool is_abstract = member.modifiers.is_abstract || source.kind == PouKind::interface;
    if (is_abstract && !member.body.empty()) {
      fail(member.body[0].position, "{} is abstract, so it has no code", describe(member));
    }
    if ((key == "FB_EXIT" || key == "FB_REINIT") && !member.body.empty()) {
      diagnostics_.report(
          {position, fmt::format("{} is not supported, since vplc never calls it; give it another "
                                 "name, and call that where it is needed",
                                 name)});
    }
    if (member.is_action) action_names_.insert(key);
    definition.members[key] = {&member, definition.pou};
    definition.type->needs_start |= key == "FB_INIT" || member.called_after_init;
  }
  definition.pou->is_class |= !definition.members.empty() || !definition.pou->ancestors.empty();
  if (const Pou* base = definition.pou->base) {
    definition.type->needs_start |= definition_of(*base).type->needs_start;
  }
}

/// An extension begins with the variables of its base, at the same offsets.
void Checker::declare_class(Definition& definition) {
  Pou& pou = *definition.pou;
  if (pou.kind == PouKind::block && (definition.is_extended || !pou.ancestors.empty())) {
    const std::string key = upper(pou.name);
    std::uint32_t mark = XXH32(key.data(), key.size(), 0);
    while (mark == 0 || !class_marks_.insert(mark).second) ++mark;
    Variable& variable = pou.variables.add({"__class", pou.position, &elementary("DWORD")});
    variable.constant = true;
    variable.initial.resize(sizeof mark);
    store(*variable.type, {mark}, variable.initial);
    definition.type->class_mark = mark;
  }
  const std::vector<Definition*> lineage =
      pou.is_class ? lineage_of(pou) : std::vector<Definition*>();
  for (const Definition* level : lineage) {
    const std::size_t before = pou.variables.size();
    for (const syntax::Declaration& declaration : level->source->variables) {
      if (declaration.section == Section::global || declaration.section == Section::external ||
          declaration.section == Section::temporary) {
        continue;
      }
      declare_variables(declaration, pou.variables, level->pou);
    }
    for (const syntax::Pou& member : level->source->members) {
      for (const syntax::Declaration& declaration : member.variables) {
        if (!declaration.of_instance) continue;
        for (const auto& [name, position] : declaration.names) {
          const std::string own = instance_name(level->pou->name, member.name.text, name);
          declare_variable({own, position}, declaration, pou.variables, level->pou);
          pou.variables[pou.variables.size() - 1].keys = {own, hidden_name(member.name.text, name)};
        }
      }
    }
    level == &definition ? declare_own_variables(*level->source, pou)
                         : declare_enable(*level->source, pou);
    const std::size_t count = pou.variables.size() - before;
    if (count > 0 && level != lineage.front()) pou.variables[before].begins_extension = true;
    if (level != &definition) charge_inheritance(1 + count, pou.position);
  }
  if (!pou.is_class) declare_own_variables(*definition.source, pou);
}

void Checker::check_class(Definition& definition) {
  const Pou& pou = *definition.pou;
  for (const syntax::Pou& source : definition.source->members) {
    const std::string key = key_of(source.name.text, source.role);
    complete_all(routine_of(pou, definition.members.at(key)).variables);
    if (const Variable* variable = pou.variables.find(source.name.text)) {
      fail_declared_twice(source.name.text, source.name.position, variable->position);
    }
  }
  for (const Variable& variable : pou.variables) {
    if (variable.storage == Storage::reference && (definition.is_extended || pou.base != nullptr)) {
      fail(variable.position,
           "ARRAY[*] is not supported in a block that extends or is extended; "
           "make it a VAR_IN_OUT of a method");
    }
  }
  const bool is_concrete =
      pou.kind != PouKind::interface && !definition.source->modifiers.is_abstract;
  for (const auto& [name, ancestor] : pou.ancestors) {
    for (const syntax::Pou& model : definition_of(*ancestor).source->members) {
      charge_inheritance(1 + model.variables.size(), pou.position);
      const std::string key = key_of(model.name.text, model.role);
      const auto member = definition.members.find(key);
      if (member == definition.members.end()) {
        if (is_concrete) fail(pou.position, "{} lacks {} of {}", pou.name, describe(model), name);
        definition.members[key] = {&model, ancestor};
      } else if (ancestor->kind == PouKind::interface ||
                 (key != "FB_INIT" && model.modifiers.access != syntax::Access::owner)) {
        const Member inherited{&model, ancestor};
        diagnostics_.attempt([&] { check_signature(member->second, inherited); });
      }
    }
  }
  for (const auto& [key, member] : definition.members) {
    if (is_concrete && member.source->modifiers.is_abstract) {
      fail(pou.position, "{} lacks the code of {}; add it, or declare the block ABSTRACT", pou.name,
           describe(*member.source));
    }
  }
}

void Checker::check_signature(const Member& member, const Member& model) {
  const Pou& own = routine_of(*member.origin, member);
  const Pou& other = routine_of(*model.origin, model);
  for (const auto& [one, another] : {std::pair{&own, &other}, {&other, &own}}) {
    for (const Variable& variable : one->variables) {
      const bool is_result = &variable == one->result;
      if (!is_parameter(variable) && !is_result) continue;
      const Variable* match = another->variables.find(variable.name);
      if (match != nullptr && match->section == variable.section &&
          is_result == (match == another->result) &&
          same_type(*complete(*match).type, *complete(variable).type) &&
          match->storage == variable.storage) {
        continue;
      }
      fail(own.position, "{} differs from that of {} in {}", describe(*member.source),
           model.origin->name, is_result ? "its result" : fmt::format("'{}'", variable.name));
    }
  }
}

void Checker::note_instance(const Variable& variable) {
  const Type* type = variable.type;
  while (type->is(Kind::array)) type = type->element;
  if (!type->is(Kind::block) || variable.storage == Storage::reference) return;
  Definition& definition = definition_of(*type->pou);
  if (!std::exchange(definition.has_instances, true)) {
    definition.kinds.push_back(&definition);
    for (const auto& [name, ancestor] : type->pou->ancestors)
      definition_of(*ancestor).kinds.push_back(&definition);
  }
  if (definition.source->modifiers.is_abstract) {
    fail(variable.position, "{} is ABSTRACT, so it has no instances; use a block that extends it",
         type->name);
  }
}

}  // namespace vplc::st
