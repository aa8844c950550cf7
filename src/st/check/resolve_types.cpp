#include <algorithm>
#include <utility>

#include "st/check/checker.hpp"
#include "st/check/gap_finder.hpp"
#include "st/check/operations.hpp"
#include "st/front/text/unsupported.hpp"
#include "st/library/motion.hpp"
#include "st/limits.hpp"

namespace vplc::st {

using syntax::Form;
using syntax::TypeForm;

const Type& Checker::resolve(Definition& definition) {
  Type& type = *definition.type;
  if (definition.progress == Progress::started) {
    fail(definition.name.position, "'{}' contains itself", type.name);
  }
  if (definition.progress == Progress::waiting) {
    const NestingGuard guard(resolve_depth_, 2 * kMaxNesting, definition.name.position);
    definition.progress = Progress::started;
    Pou* const outer = std::exchange(scope_, nullptr);
    const bool resolved = diagnostics_.attempt([&] { resolve_declared_type(definition); });
    scope_ = outer;
    definition.progress = resolved ? Progress::done : Progress::failed;
  }
  if (definition.progress == Progress::failed) throw CompileError{};
  return type;
}

void Checker::resolve_declared_type(Definition& definition) {
  Type& type = *definition.type;
  if (Pou* pou = definition.pou) {
    if (pou->kind == PouKind::function) return;
    if (pou->kind == PouKind::interface) {
      type = make_pointer(nothing_type(), Binding::interface);
      type.name = pou->name;
      type.pou = pou;
      module_.has_references = true;
      return;
    }
    for (const Variable& variable : pou->variables) {
      if (variable.storage == Storage::member) diagnostics_.attempt([&] { complete(variable); });
    }
    lay_out(type, pou->variables, pou->position);
    type.kind = Kind::block;
    type.pou = pou;
    pou->instance_type = &type;
    type.holds_instances = true;
    type.holds_pointers |= type.class_mark != 0;
    return;
  }
  const syntax::Declaration& declaration = *definition.declaration;
  const Type& defined = resolve_type(declaration.type);
  if (declaration.type.form == TypeForm::enumeration ||
      declaration.type.form == TypeForm::structure) {
    Type& own = module_.types.back();  // It was made just now, for this declaration alone.
    own.name = type.name;
    own.prints_names = declaration.prints_names;
    own.qualified_only = declaration.qualified_only;
    own.is_strict = declaration.is_strict;
  }
  Type alias = defined;
  alias.name = type.name;
  alias.base = &defined.root();
  if (declaration.initial && defined.needs_start) {
    fail(declaration.initial->position,
         "code sets up {}, so give these values where each variable is declared", defined.name);
  }
  if (!declaration.initial && tool_at(declaration.type.name.position) == Tool::codesys &&
      defined.is_number() && !defined.is_subrange() &&
      initial_bytes(defined) != initial_bytes(defined.root())) {
    fail(declaration.type.name.position,
         "CODESYS does not hand on the initial value of {} to another alias; state one here",
         defined.name);
  }
  if (declaration.initial) alias.initial = make_initial(defined, *declaration.initial);
  type = std::move(alias);
}

const Type& Checker::find_type(syntax::Name name) {
  const std::string key = upper(name.text);
  if (const Type* type = find_elementary(key); type != nullptr && !type->is_untyped()) return *type;
  if (key.starts_with("ANY")) {
    if (!definitions_.contains(key))
      fail(name.position,
           "generic types such as ANY are not supported; write one unit for each type");
  }
  const auto entry = definitions_.find(key);
  if (entry == definitions_.end()) {
    static const std::map<std::string, std::string_view> aliases{
        {"BIT", "BOOL"}, {"__XINT", "LINT"}, {"__UXINT", "ULINT"}, {"__XWORD", "LWORD"}};
    if (aliases.contains(key)) return elementary(aliases.at(key));
    if (key == "__PRESET") return counter_word(Negative::wraps);
    if (key == "__COUNT") return counter_word(Negative::is_zero);
    if (key == "T_MAXSTRING") return string_type(1, UINT8_MAX);
    if (key.find('.') != std::string::npos && !gaps_)
      fail_unsupported(name.position, kOfUnknownLibrary);
    if (is_motion_name(key) && !gaps_) refuse_motion_type(name, dialect_.rules);
    const std::vector<std::string> names = suggestions_.names([&] {
      std::vector<std::string> all = elementary_names();
      for (const auto& [other, definition] : definitions_) all.push_back(definition.type->name);
      return all;
    });
    const auto refuse = [&] { fail_unknown("type", name.text, name.position, names); };
    if (!gaps_) refuse();
    diagnostics_.attempt(refuse);
    return gaps_->placeholder(name);
  }
  if (const Pou* pou = entry->second.pou;
      pou != nullptr && pou->kind != PouKind::block && pou->kind != PouKind::interface) {
    fail(name.position, "'{}' is a {}, not a type", name.text,
         pou->kind == PouKind::function ? "FUNCTION" : "PROGRAM");
  }
  if (is_counter(entry->second.pou)) return resolve(choose_counter(name));
  const Type& type = resolve(entry->second);
  return entry->second.pou != nullptr && entry->second.pou->standard
             ? as_in_its_tool(type, name.position)
             : type;
}

const Type& Checker::as_in_its_tool(const Type& block, Position position) {
  const Tool tool = tool_at(position);
  if (tool == Tool::openplc && block.fields->find("PT") != nullptr)
    diagnostics_.note_new_change(position,
                                 "with a PT of 0, this now takes one scan, as in OpenPLC");
  if (tool == Tool::codesys && block.name == "RTC") {
    diagnostics_.note_new_change(position, "this clock now runs while EN is TRUE, as in CODESYS");
    return resolve(definitions_.at("RTC__CODESYS"));
  }
  if (falls_at_start(tool) || block.name != "F_TRIG") return block;
  diagnostics_.note_new_change(position, kNoFirstFall);
  Type& alias = module_.types.emplace_back(block);
  alias.base = &block;
  alias.initial = initial_bytes(block);
  alias.initial[block.fields->find("M")->offset] = 1;
  return alias;
}

Integer Checker::first_value(Integer first, bool may_be_zero, Position position) {
  if (first == 0 || !may_be_zero || tool_at(position) != Tool::codesys) return first;
  diagnostics_.note_new_change(position, "this type now starts at 0, as in CODESYS");
  return 0;
}

const Type& Checker::resolve_type(const syntax::TypeSpec& spec) {
  const NestingGuard guard(resolve_depth_, 2 * kMaxNesting, spec.name.position);
  if (spec.form == TypeForm::subrange || spec.form == TypeForm::enumeration ||
      spec.form == TypeForm::instances) {
    if (gaps_ && !spec.name.text.empty() && gaps_->is_open(find_type(spec.name)))
      return find_type(spec.name);
    const auto entry = definitions_.find(upper(spec.name.text));
    if (entry != definitions_.end() && entry->second.members.contains("FB_INIT")) {
      return find_type(spec.name);
    }
    if (entry != definitions_.end() && entry->second.pou != nullptr && spec.arguments.empty()) {
      return find_type(spec.name);  // `TON()`.
    }
    if (spec.form == TypeForm::instances ||
        (entry != definitions_.end() && entry->second.pou != nullptr)) {
      fail(spec.name.position, "{} has no method FB_init to take arguments", spec.name.text);
    }
  }
  const bool is_copied = scope_ != nullptr && (scope_->is_class || scope_->owner != nullptr);
  if (!is_copied) return resolve_shared(spec);
  const Type*& type = inherited_types_[&spec];
  if (type == nullptr) type = &resolve_shared(spec);
  return *type;
}

/// Makes the type, which all copies of an inherited declaration then share.
const Type& Checker::resolve_shared(const syntax::TypeSpec& spec) {
  switch (spec.form) {
    case TypeForm::like:
      if (const Type* type = type_suggested_by(spec)) return *type;
      fail(spec.name.position,
           "the type of this result is not known; assign it to a variable, and read that");
    case TypeForm::inferred:
      return elementary("BOOL");  // Until it is assigned.
    case TypeForm::named:
    case TypeForm::instances:
      return find_type(spec.name);
    case TypeForm::string: {
      const Integer length = constant_of(spec.arguments[0], elementary("LINT")).integer;
      if (length < 1 || length > kMaxStringLength) {
        fail(spec.arguments[0].position, "a string holds 1 to {} characters", kMaxStringLength);
      }
      return string_type(find_type(spec.name).character_size(), static_cast<std::uint32_t>(length));
    }
    case TypeForm::subrange:
      return module_.types.emplace_back(resolve_subrange(spec));
    case TypeForm::array:
      return module_.types.emplace_back(resolve_array(spec));
    case TypeForm::structure:
      return module_.types.emplace_back(resolve_structure(spec));
    case TypeForm::enumeration: {
      const Type& type = module_.types.emplace_back(resolve_enumeration(spec));
      for (const Enumerator& value : type.enumerators)
        enumerations_.emplace(upper(value.name), &type);
      return type;
    }
    case TypeForm::pointer:
    case TypeForm::reference:
      break;
  }
  return resolve_pointer(*spec.element,
                         spec.form == TypeForm::pointer ? Binding::raw : Binding::reference);
}

/// A named target is left for later, so that a structure can point to its own kind.
const Type& Checker::resolve_pointer(const syntax::TypeSpec& target, Binding binding) {
  const auto named = definitions_.find(upper(target.name.text));
  const bool deferred = target.form == TypeForm::named && named != definitions_.end() &&
                        !is_counter(named->second.pou) &&
                        (named->second.pou == nullptr || named->second.pou->kind == PouKind::block);
  module_.has_references |= binding != Binding::raw;
  return module_.types.emplace_back(
      make_pointer(deferred ? *named->second.type : resolve_type(target), binding));
}

std::pair<Integer, Integer> Checker::resolve_range(const syntax::Expression& range,
                                                   const Type& type) {
  if (range.form != Form::range) fail(range.position, "expected a range such as 1..10");
  const Integer low = constant_of(range.operands[0], type).integer;
  const Integer high = constant_of(range.operands[1], type).integer;
  if (low > high) fail(range.position, "the range {}..{} is empty", low, high);
  return {low, high};
}

Type Checker::resolve_array(const syntax::TypeSpec& spec) {
  const Position position = spec.name.position;
  const Type* element = &resolve_type(*spec.element);
  if (element->is(Kind::open_array)) fail(position, "ARRAY[*] cannot be an element");
  if (element->is_reference())
    fail(position, "a REFERENCE TO cannot be an element; use POINTER TO");
  const auto is_open = [](const syntax::Expression& range) {
    return range.form == Form::open_range;
  };
  if (std::ranges::all_of(spec.arguments, is_open)) {
    if (spec.arguments.size() > kMaxOpenDimensions) {
      fail(position, "ARRAY[*] has at most {} dimensions", kMaxOpenDimensions);
    }
    Type type{.kind = Kind::open_array, .name = "ARRAY[*] OF " + element->name, .element = element};
    type.rank = spec.arguments.size();
    return type;
  }
  for (std::size_t dimension = spec.arguments.size() - 1;; --dimension) {
    const auto [low, high] = resolve_range(spec.arguments[dimension], elementary("DINT"));
    Type array = make_array(*element, low, high, position);
    for (const syntax::Expression& bound : spec.arguments[dimension].operands) {
      const Type& type = expression(bound, nullptr).type->root();
      if (!type.is(Kind::enumeration)) continue;
      array.has_named_bounds = array.indexed_by == &type;
      array.indexed_by = &type;
    }
    if (dimension == 0) return array;
    element = &module_.types.emplace_back(std::move(array));
  }
}

Type Checker::resolve_subrange(const syntax::TypeSpec& spec) {
  const Type& base = find_type(spec.name);
  if (!base.is_integer() || spec.arguments.size() != 1) {
    fail(spec.name.position, "a subrange is an integer type and one range, such as INT(0..100)");
  }
  Type type = base;
  type.base = &base.root();
  std::tie(type.low, type.high) = resolve_range(spec.arguments[0], base);
  type.name = fmt::format("{}({}..{})", base.name, type.low, type.high);
  type.initial.resize(type.size);
  store(type, {first_value(type.low, type.holds(0), spec.name.position)}, type.initial);
  return type;
}

Type Checker::resolve_enumeration(const syntax::TypeSpec& spec) {
  const Type& base = spec.name.text.empty() ? elementary("INT") : find_type(spec.name).root();
  if (!base.is_integer() || spec.arguments.empty()) {
    fail(spec.name.position, "an enumeration needs values, and an integer type if it names one");
  }
  Type type{Kind::enumeration, "an enumeration", base.size, base.size, base.low, base.high, &base};
  std::set<std::string> seen;
  Integer next = 0;
  for (const syntax::Expression& item : spec.arguments) {
    if (item.form != Form::name && item.form != Form::input) fail(item.position, "expected a name");
    if (!seen.insert(upper(item.text)).second)
      fail(item.position, "'{}' is listed twice", item.text);
    if (item.form == Form::input) next = constant_of(item.operands[0], base).integer;
    if (!base.holds(next)) fail(item.position, "{} is outside the range of {}", next, base.name);
    type.enumerators.push_back({std::string(item.text), next++});
  }
  type.initial.resize(type.size);
  const bool has_zero = std::ranges::count(type.enumerators, 0, &Enumerator::value) > 0;
  store(type, {first_value(type.enumerators.front().value, has_zero, spec.arguments[0].position)},
        type.initial);
  return type;
}

Type Checker::resolve_structure(const syntax::TypeSpec& spec) {
  Variables& fields = module_.field_lists.emplace_back();
  Type type{Kind::structure, "a structure"};
  if (!spec.name.text.empty()) {
    type.extends = &find_type(spec.name);
    if (!type.extends->is(Kind::structure)) {
      fail(spec.name.position, "a structure can only extend a structure");
    }
    for (const Variable& field : *type.extends->fields) {
      charge_inheritance(1 + field.initial.size() / kLineBytes, spec.name.position);
      const Variable& copy = fields.add(field);
      if (declarations_.contains(&field)) declarations_[&copy] = declarations_[&field];
    }
  }
  const std::size_t inherited = fields.size();
  for (const syntax::Declaration& field : spec.fields) {
    if (field.location)
      fail(field.location->position,
           "located structure members are not supported; locate the whole variable");
    declare_variables(field, fields, nullptr);
  }
  for (const Variable& field : fields) {
    if (const auto entry = pending_.find(&field); entry != pending_.end()) {
      entry->second.scope = scope_;
      entry->second.is_field = true;
    }
  }
  complete_all(fields);
  std::set<Position> bits;
  for (const syntax::Declaration& field : spec.fields) {
    if (field.type.form != TypeForm::named || upper(field.type.name.text) != "BIT" ||
        definitions_.contains("BIT"))
      continue;
    for (const syntax::Name& name : field.names) bits.insert(name.position);
  }
  for (Variable& field : fields) {
    if (!bits.contains(field.position)) continue;
    field.location.bit = 0;
    diagnostics_.note_change(field.position,
                             "a BIT now takes one bit of its structure, and not a byte");
  }
  if (inherited < fields.size()) fields[inherited].begins_extension = true;
  lay_out(type, fields, spec.name.position, spec.packing != 0 ? spec.packing : UINT32_MAX);
  if (spec.stated_size == 0) return type;
  for (std::size_t at = 0; at < fields.size(); ++at) {
    fields[at].offset = spec.fields[at].stated_offset;
    fields[at].location.bit = spec.fields[at].stated_bit;
  }
  type.size = spec.stated_size;
  type.is_solid = true;
  type.alignment = spec.packing;
  return type;
}

}  // namespace vplc::st
