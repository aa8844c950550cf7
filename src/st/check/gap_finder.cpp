#include "st/check/gap_finder.hpp"

#include <utility>

#include "st/check/operations.hpp"

namespace vplc::st {

using syntax::Form;

const Type& GapFinder::placeholder(syntax::Name name) {
  Gap& gap = findings_.miss(name);
  gap.is_type = true;
  const Type*& known = placeholders_[&gap];
  if (known != nullptr) return *known;
  Type& type = checker_.module_.types.emplace_back(Type{Kind::structure, gap.name});
  lay_out(type, checker_.module_.field_lists.emplace_back(), name.position);
  gaps_[&type] = &gap;
  known = &type;
  return type;
}

void GapFinder::note_ancestor(const Pou& heir, syntax::Name name, PouKind kind) {
  Gap& gap = *gap_of(placeholder(name));
  (kind == PouKind::block ? gap.is_extended_by_block : gap.is_interface) = true;
  if (kind == heir.kind) bases_[&heir] = &gap;
}

Gap* GapFinder::gap_of(const Type& type) const {
  const auto found = gaps_.find(&(type.is_reference() ? *type.element : type).root());
  return found == gaps_.end() ? nullptr : found->second;
}

Gap* GapFinder::base_of(const Pou* unit) const {
  if (unit == nullptr) return nullptr;
  if (bases_.contains(unit)) return bases_.at(unit);
  for (const auto& [name, ancestor] : unit->ancestors) {
    if (ancestor->kind == unit->kind && bases_.contains(ancestor)) return bases_.at(ancestor);
  }
  return nullptr;
}

Gap* GapFinder::open_part(const Type& type) const {
  for (const Type* level = &type; level != nullptr; level = level->extends) {
    if (Gap* gap = gap_of(*level)) return gap;
  }
  return base_of(type.pou);
}

/// Vendors begin the names of enumerations with E_, and those of functions with F_, or write them
/// in capitals.
Gap* GapFinder::inherited_from(std::string_view name) const {
  const std::string key = upper(name);
  if (key.starts_with("E_") || key.starts_with("F_") || key == name ||
      findings_.find_gap(name) != nullptr)
    return nullptr;
  return base_of(checker_.origin());
}

void GapFinder::stop_at_placeholder(const Type& type) const {
  if (!is_peeking_ && gap_of(type) != nullptr) throw CompileError{};
}

void GapFinder::stop_if_open(const Pou* unit) const {
  if (base_of(unit) != nullptr) throw CompileError{};
}

void GapFinder::stop_if_inherited(std::string_view name) const {
  if (inherited_from(name) != nullptr) throw CompileError{};
}

void GapFinder::study(const syntax::Statement& statement) {
  std::vector<Found> operands;
  for (const syntax::Expression& operand : statement.operands) {
    const bool drops_result = statement.kind == StatementKind::call && operand.form == Form::call;
    const Guess wanted = operands.empty() ? Guess() : operands[0].type;
    operands.push_back(drops_result ? read_call(operand) : read(operand, wanted));
  }
  if (statement.kind == StatementKind::assignment) {
    match(operands[0], operands[1]);
    if (operands[0].gap != nullptr) operands[0].gap->section = Section::input;
  }
  if (statement.kind == StatementKind::while_loop || statement.kind == StatementKind::repeat_loop) {
    match(operands[0], {{"BOOL"}});
  }
  for (const syntax::Branch& branch : statement.branches) {
    for (const syntax::Expression& guard : branch.guards) {
      statement.kind == StatementKind::case_of ? match(operands[0], read(guard))
                                               : void(read(guard, {"BOOL"}));
    }
  }
}

void GapFinder::study(const Type& type, const syntax::Expression& value) {
  if (value.form != Form::structure_value) return match(found_for(type), read(value));
  for (const syntax::Expression& item : value.operands) {
    if (item.form != Form::input) continue;
    if (type.fields != nullptr && type.fields->find(item.text) != nullptr) continue;
    Gap& part = open_part(type)->part(item.text);
    part.section = Section::input;
    match({part.type, &part}, read(item.operands[0]));
  }
}

GapFinder::Found GapFinder::found_for(const Type& type) const {
  if (type.is_reference()) return found_for(*type.element);
  if (Gap* gap = gap_of(type)) return {{gap->name}, gap, &type};
  if (type.is_untyped()) return {{type.is(Kind::any_integer) ? "DINT" : "LREAL", true}};
  if (&type == &any_pointer_type()) return {{"POINTER TO BYTE"}};
  const bool is_nameless = &type == &nothing_type() || type.name.ends_with("a structure") ||
                           type.name.ends_with("an enumeration") ||
                           type.name.find("__") != std::string::npos;
  return {{is_nameless ? "" : type.name}, nullptr, &type};
}

std::optional<GapFinder::Found> GapFinder::peek(const syntax::Expression& source) {
  const bool outer = std::exchange(is_peeking_, true);
  std::optional<Found> found;
  try {
    found = found_for(checker_.expression(source, nullptr).declared_type());
  } catch (const CompileError&) {
    found.reset();  // The statement has its error already.
  }
  is_peeking_ = outer;
  return found;
}

bool GapFinder::is_declared(std::string_view name) const try {
  const std::string key = upper(name);
  return key == "." || key == "THIS" || key == "SUPER" || checker_.find_variable(name) != nullptr ||
         checker_.has_routine(checker_.origin(), name) || checker_.definitions_.contains(key) ||
         checker_.global_lists_.contains(key) || checker_.enumerations_.contains(key) ||
         checker_.shared_globals_.contains(key) || syntax::is_standard_library(key) ||
         find_elementary(key) != nullptr;
} catch (const CompileError&) {
  return true;  // Its declaration has an error.
}

void GapFinder::match(const Found& one, const Found& other) {
  for (const auto& [learner, teacher] : {std::pair(&one, &other), {&other, &one}}) {
    if (learner->gap == nullptr) continue;
    const bool is_missing_type = teacher->gap != nullptr && teacher->gap->is_type;
    if (!learner->gap->is_type || (!is_missing_type && teacher->gap == nullptr))
      learner->gap->type.improve(teacher->type);
  }
}

GapFinder::Found GapFinder::read(const syntax::Expression& source, const Guess& wanted) {
  Found found;
  if (source.form == Form::unary || source.form == Form::binary) {
    found = read_operation(source, wanted);
  } else if (source.form == Form::string) {
    found.type = {source.text.starts_with('"') ? "WSTRING(255)" : "STRING(255)", true};
  } else if (const std::optional<Found> known = peek(source)) {
    found = *known;
  } else if (source.form == Form::name) {
    found = read_name(source);
  } else if (source.form == Form::member) {
    found = read_member(source);
  } else if (source.form == Form::call) {
    found = read_call(source);
    if (found.gap != nullptr) found.gap->has_result = true;
  } else if (source.form == Form::index) {
    found = read_index(source);
  } else {
    for (const syntax::Expression& operand : source.operands) read(operand);
  }
  match(found, {wanted});
  return found;
}

GapFinder::Found GapFinder::read_operation(const syntax::Expression& source, const Guess& wanted) {
  const bool compares = source.text.find_first_of("<=>") != std::string_view::npos;
  const Guess inner = compares ? Guess() : wanted;
  const Found left = read(source.operands.front(), inner);
  Found result{left.type};
  if (source.form == Form::binary) {
    const Found right = read(source.operands.back(), inner);
    match(left, right);
    result.type.improve(right.type);
  }
  return compares ? Found{{"BOOL"}} : result;
}

GapFinder::Found GapFinder::read_name(const syntax::Expression& source) {
  if (is_declared(source.text)) return {};
  Gap* const base = inherited_from(source.text);
  Gap& gap =
      base != nullptr ? base->part(source.text) : findings_.miss({source.text, source.position});
  return {gap.type, &gap};
}

GapFinder::Found GapFinder::read_member(const syntax::Expression& source) {
  const syntax::Expression& owner = source.operands[0];
  const bool is_own = owner.form == Form::dereference && owner.operands[0].form == Form::name &&
                      upper(owner.operands[0].text) == "SUPER";
  // One that begins with a capital is more likely a type, a list or a library than inherited.
  if (owner.form == Form::name && std::isupper(static_cast<unsigned char>(owner.text[0])) != 0 &&
      !is_declared(owner.text))
    findings_.miss({owner.text, owner.position});
  const Found whole = is_own ? Found{{}, base_of(checker_.origin())} : read(owner);
  Gap* gap = whole.known != nullptr ? open_part(*whole.known) : whole.gap;
  if (gap == nullptr || (whole.known == nullptr && owner.form == Form::call)) return {};
  if (whole.known != nullptr && whole.known->fields != nullptr &&
      whole.known->fields->find(source.text) != nullptr)
    return {};
  if (whole.known != nullptr && checker_.has_routine(whole.known->pou, source.text)) return {};
  const bool is_qualifier = whole.known == nullptr && !is_own && !gap->places.empty();
  // What qualifies an enumeration is a library.
  gap->is_library |= is_qualifier && upper(source.text).starts_with("E_");
  if (gap->is_only_library()) {
    Gap& inner = findings_.miss({fmt::format("{}.{}", gap->name, source.text), source.position});
    return {inner.type, &inner};
  }
  if (Gap* const type = findings_.find_gap(gap->type.name); type != nullptr && !is_qualifier)
    gap = type;
  Gap& part = gap->part(source.text);
  if (!is_qualifier) return {part.type, &part};
  gap->qualifies = true;
  return {{gap->name, !gap->is_type}, &part};
}

GapFinder::Found GapFinder::read_index(const syntax::Expression& source) {
  const Found whole = read(source.operands[0]);
  for (const syntax::Expression& index : std::span(source.operands).subspan(1))
    read(index, {"DINT", true});
  if (whole.known != nullptr && whole.known->is(Kind::array)) {
    const Type* element = whole.known;
    for (std::size_t at = 1; at < source.operands.size() && element->is(Kind::array); ++at)
      element = element->element;
    return found_for(*element);
  }
  if (whole.gap == nullptr || source.operands[0].form == Form::call) return {};
  Gap& element = whole.gap->part(kElement);
  return {element.type, &element};
}

const Pou* GapFinder::own_callee(const syntax::Expression& target) try {
  if (target.form == Form::name && checker_.find_variable(target.text) == nullptr &&
      !checker_.has_routine(checker_.origin(), target.text)) {
    const auto entry = checker_.definitions_.find(upper(target.text));
    return entry != checker_.definitions_.end() ? entry->second.pou : nullptr;
  }
  const Expression callee = checker_.designator(target);
  if (callee.op != Op::routine)
    return (callee.type->is_reference() ? callee.type->element : callee.type)->pou;
  const Checker::Member* member = checker_.find_member(callee, syntax::Role::method);
  return member != nullptr ? &checker_.routine_of(*member->origin, *member) : nullptr;
} catch (const CompileError&) {
  return nullptr;
}

GapFinder::Found GapFinder::read_call(const syntax::Expression& source) {
  const syntax::Expression& target = source.operands[0];
  const auto arguments = std::span(source.operands).subspan(1);
  const std::string key = target.form == Form::name ? upper(target.text) : "";
  const Pou* const callee = own_callee(target);
  const bool is_standard = key == "ADR" || key == "REF" || key == "SIZEOF" ||
                           key.starts_with("__") || find_standard_function(key);
  if (callee == nullptr && !is_standard) {
    // Only a library's name can stand before that of a function.
    if (target.form == Form::member && target.operands[0].form == Form::name) {
      const syntax::Expression& owner = target.operands[0];
      if (!is_declared(owner.text) && inherited_from(owner.text) == nullptr)
        findings_.miss({owner.text, owner.position}).is_library = true;
    }
    if (Gap* const gap = read(target).gap) {
      gap->is_called = true;
      read_arguments(*gap, arguments);
      return gap->is_type ? Found() : Found{gap->type, gap};
    }
  }
  return read_own_call(source, callee);
}

/// With no `callee`, it may be of a standard function.
GapFinder::Found GapFinder::read_own_call(const syntax::Expression& source, const Pou* callee) {
  const auto arguments = std::span(source.operands).subspan(1);
  const std::string key = callee == nullptr ? upper(source.operands[0].text) : "";
  if (callee != nullptr && callee->kind == PouKind::program && checker_.scope_ != nullptr)
    checker_.scope_->calls.try_emplace(label_of(*callee), callee, source.position);
  const std::size_t to = find_standard_function(key) ? key.find("_TO_") : std::string::npos;
  std::vector<const Variable*> inputs;
  if (callee != nullptr) {
    for (const Variable& variable : callee->variables) {
      if (is_parameter(variable) && variable.section != Section::output)
        inputs.push_back(&variable);
    }
  }
  for (std::size_t at = 0; at < arguments.size(); ++at) {
    const syntax::Expression& argument = arguments[at];
    const bool is_named = argument.form == Form::input || argument.form == Form::output;
    const Variable* parameter = at < inputs.size() ? inputs[at] : nullptr;
    if (is_named && callee != nullptr) parameter = callee->variables.find(argument.text);
    if (Gap* const base = base_of(callee); base != nullptr && is_named && parameter == nullptr) {
      read_arguments(*base, arguments.subspan(at, 1));
      continue;
    }
    Found wanted{{to != std::string::npos && find_elementary(key.substr(0, to)) != nullptr
                      ? key.substr(0, to)
                      : ""}};
    if (parameter != nullptr && parameter->type != nullptr) wanted = found_for(*parameter->type);
    const Found given = read(is_named ? argument.operands[0] : argument, wanted.type);
    match(wanted, given);
    if (given.gap != nullptr && parameter != nullptr && parameter->section != Section::input)
      given.gap->section = Section::input;
  }
  if (key == "ADR") return {{"POINTER TO BYTE"}};
  if (key == "SIZEOF") return {{"UDINT", true}};
  if (to != std::string::npos) return {{key.substr(to + 4)}};
  const bool has_result =
      callee != nullptr && callee->result != nullptr && callee->result->type != nullptr;
  return has_result ? found_for(*callee->result->type) : Found();
}

void GapFinder::read_arguments(Gap& callee, std::span<const syntax::Expression> arguments) {
  for (std::size_t at = 0; at < arguments.size(); ++at) {
    const syntax::Expression& argument = arguments[at];
    const bool is_output = argument.form == Form::output || argument.form == Form::negated_output;
    const bool is_named = is_output || argument.form == Form::input;
    const syntax::Expression& value = is_named ? argument.operands[0] : argument;
    // A diagram's wire takes its type from the output that it leaves.
    const auto wire = is_output ? checker_.take_untyped(value) : std::nullopt;
    const Found given = wire ? Found() : read(value);
    if (is_named && (upper(argument.text) == "EN" || upper(argument.text) == "ENO")) continue;
    Gap& part =
        callee.part(is_named ? std::string(argument.text) : fmt::format("{}{}", kByPlace, at + 1));
    const bool is_instance = given.known != nullptr && given.known->holds_instances;
    if (!is_output) part.section = is_instance ? Section::in_out : Section::input;
    // Then it takes a base or an interface that they share.
    if (is_instance && !part.type.name.empty() && part.type.name != given.type.name)
      part.type = {std::string(kUnknownType)};
    match({part.type, &part}, given);
  }
}

}  // namespace vplc::st
