#include <algorithm>
#include <utility>

#include "base/suggest.hpp"
#include "st/check/checker.hpp"
#include "st/check/codesys_rules.hpp"
#include "st/check/functions/functions.hpp"
#include "st/check/gap_finder.hpp"
#include "st/check/operations.hpp"
#include "st/library/motion.hpp"

namespace vplc::st {
namespace {

using syntax::Form;

/// A scalar CONSTANT stands for its value.
Expression variable_value(const Variable& variable, Position position) {
  const bool known = variable.constant && variable.storage != Storage::reference &&
                     variable.storage != Storage::located && !variable.type->is_reference() &&
                     (variable.type->is_scalar() || variable.type->is(Kind::string));
  if (!known) return make_variable(variable, position);
  return make_constant(*variable.type, load(*variable.type, initial_bytes(variable)), position);
}

std::optional<Expression> find_enumerator(const Type& type, const syntax::Expression& source) {
  const std::string key = upper(source.text);
  for (const Enumerator& value : type.enumerators) {
    if (value.name.size() == key.size() && upper(value.name) == key) {
      return make_constant(type, {value.value}, source.position);
    }
  }
  return std::nullopt;
}

std::vector<std::string> enumerator_names(const Type& type) {
  std::vector<std::string> names;
  names.reserve(type.enumerators.size());
  for (const Enumerator& value : type.enumerators) names.push_back(value.name);
  return names;
}

Expression enumerator(const Type& type, const syntax::Expression& source) {
  if (std::optional<Expression> value = find_enumerator(type, source)) return std::move(*value);
  fail(source.position, "{} has no value '{}'{}", type.name, source.text,
       suggestion(source.text, enumerator_names(type)));
}

Expression literal(const syntax::Expression& source) {
  const auto [text, position] = std::pair(source.text, source.position);
  if (source.form == Form::boolean) {
    return make_constant(elementary("BOOL"), {upper(text) == "TRUE" ? 1 : 0}, position);
  }
  if (source.form == Form::time) {
    const std::size_t hash = text.find('#');
    const TimePrefix& prefix = *find_time_prefix(upper(text.substr(0, hash)));
    return make_constant(elementary(prefix.type_name),
                         {read_time(prefix, text.substr(hash + 1), position)}, position);
  }
  if (is_real_literal(text)) {
    return make_constant(elementary("ANY_REAL"), {.real = read_real(text, position)}, position);
  }
  return make_constant(elementary("ANY_INT"), {read_integer(text, position)}, position);
}

/// `word.3`, `word.%X3` or `word.%B1`.
Expression part(Expression whole, const syntax::Expression& source) {
  const std::string text = upper(source.text);
  const bool sized = text.starts_with('%');
  const std::uint32_t width = sized && text.size() > 2 ? width_of_size_letter(text[1]) : 1;
  if (width == 0) fail(source.position, "expected a part such as %X3, %B1 or %W0");
  if (!whole.type->is_integer() || whole.type->is_subrange() || whole.type->is_untyped()) {
    fail(source.position, "{} has no bits to select", whole.type->name);
  }
  const Integer first = read_integer(text.substr(sized ? std::min<std::size_t>(2, text.size()) : 0),
                                     source.position) *
                        width;
  if (first + width > 8 * whole.type->size) {
    fail(source.position, "{} has only bits 0 to {}", whole.type->name, 8 * whole.type->size - 1);
  }
  const Type& type = width == 1 ? elementary("BOOL") : integer_type(Kind::bits, width / 8);
  const Position position = whole.position;
  Expression result = make_node(Op::part, type, position, list_of(std::move(whole)));
  result.value.integer = first;
  return result;
}

Expression note_followed(Module& module, Expression pointer) {
  module.follows_pointers = true;
  module.has_views |= pointer.type->binding == Binding::raw;
  return pointer;
}

/// `pointer[index]`, which counts in elements from the one that it points to.
Expression pointed_element(Expression pointer, Expression index) {
  const Type& type = *pointer.type;
  const Position position = pointer.position;
  const Type& wide = elementary("LINT");
  // An index so large that it would wrap round to a sound place is made to lead outside instead.
  const auto number = [&](Integer value) { return make_constant(wide, {value}, position); };
  const auto apply = [&](std::string_view name, Expression left, Expression right) {
    return make_intrinsic(name, wide, list_of(std::move(left), std::move(right)));
  };
  const auto clamp = [&](Expression value, Integer low, Integer high) {
    return apply("MAX", apply("MIN", std::move(value), number(high)), number(low));
  };
  Expression steps = clamp(convert_explicitly(require_integer(std::move(index), "an index"), wide),
                           INT32_MIN, INT32_MAX);
  // Following it first makes NULL fault, whatever the index.
  Expression first =
      make_node(Op::address, type, position, list_of(dereference(std::move(pointer))));
  Expression offset = apply("ADD", convert_explicitly(std::move(first), wide),
                            apply("MUL", std::move(steps), number(type.element->size)));
  return dereference(
      make_intrinsic("CAST", type, list_of(clamp(std::move(offset), 0, UINT32_MAX))));
}

/// Whether it is a shift or rotation of a number, or made only of those and numbers.
bool shifts_literal(const syntax::Expression& source) {
  static const std::set<std::string, std::less<>> shifts{"SHL", "SHR", "ROL", "ROR"};
  const auto has_no_type = [](const syntax::Expression& operand) {
    return operand.form == Form::number || shifts_literal(operand);
  };
  if (source.form == Form::unary || source.form == Form::binary) {
    bool any = false;
    for (const syntax::Expression& operand : source.operands) {
      if (!has_no_type(operand)) return false;
      any |= operand.form != Form::number;
    }
    return any;
  }
  if (source.form != Form::call || source.operands.size() != 3 ||
      source.operands[0].form != Form::name || !shifts.contains(upper(source.operands[0].text))) {
    return false;
  }
  for (const syntax::Expression& argument : std::span(source.operands).subspan(1)) {
    if (argument.form != Form::input) return has_no_type(argument);
    if (upper(argument.text) == "IN")
      return !argument.operands.empty() && has_no_type(argument.operands[0]);
  }
  return false;
}

/// Whether a real value has a type that the program states, and not one that its operands give it.
bool has_stated_type(const syntax::Expression& source, const Expression& value) {
  if (source.form != Form::call) return source.form != Form::unary && source.form != Form::binary;
  if (value.op == Op::enabled) return has_stated_type(source, value.operands[1]);
  return value.op == Op::call || value.op == Op::dereference ||
         find_conversion(upper(source.operands[0].text));
}

/// Whether a pointer to BOOLs is made to lead to numbers, or the other way round.
bool mixes_booleans(const Expression& pointer, const Type& to) {
  if (!pointer.type->is(Kind::pointer) || !to.is(Kind::pointer) || pointer.is_constant())
    return false;
  const auto innermost = [](const Type* type) {
    while (type != nullptr && type->is(Kind::array)) type = type->element;
    return type;
  };
  const Type* given =
      innermost(pointer.op == Op::address ? pointer.operands[0].type : pointer.type->element);
  const Type* wanted = innermost(to.element);
  return given != nullptr && wanted != nullptr &&
         ((given->is(Kind::boolean) && wanted->is_integer()) ||
          (given->is_integer() && wanted->is(Kind::boolean)));
}

/// Hands on the marks of `source`, and gives a variable one of its own.
void put_marks(Expression& value, const syntax::Expression& source, Diagnostics& diagnostics) {
  if (!diagnostics.keeps_marks()) return;
  Mark mark{.position = start_of(source), .also = {source.mark, value.mark}};
  if (const std::string path = written_path(source); !path.starts_with("__"))
    mark.path = diagnostics.keep(path);
  if (!mark.path.empty() && value.is_constant() && !value.type->is_untyped() &&
      !value.type->is(Kind::enumeration)) {
    Bytes bytes(value.type->size);
    store(*value.type, value.value, bytes);
    mark.constant = diagnostics.keep(format_value(*value.type, bytes));
  }
  if (!mark.path.empty() || source.mark != 0) value.mark = diagnostics.add_mark(mark);
}

}  // namespace

const Variable* root_variable(const Expression& place) {
  if (place.op == Op::variable) return place.variable;
  return place.op == Op::dereference || place.op == Op::self ? nullptr
                                                             : root_variable(place.operands[0]);
}

Expression make_member(Expression whole, const Variable& field) {
  const Position position = whole.position;
  Expression result = make_node(Op::member, *field.type, position, list_of(std::move(whole)));
  result.variable = &field;
  return result;
}

Expression Checker::expression(const syntax::Expression& source, const Type* hint) {
  const std::uint32_t of_others = std::exchange(real_sizes_, 0);
  Expression value = follow(bare(source, hint));
  if (!value.type->is(Kind::real)) {
    real_sizes_ = 0;
  } else if (has_stated_type(source, value)) {
    real_sizes_ = value.type->size;
  }
  real_sizes_ |= of_others;
  note_sign(value);
  note_text_use(value);
  put_marks(value, source, diagnostics_);
  return value;
}

Expression Checker::follow(Expression value) {
  if (value.op == Op::routine) {
    Arguments none;
    value = call_member(std::move(value), syntax::Role::getter, none);
  }
  if (gaps_) gaps_->stop_at_placeholder(*value.type);
  return value.type->is_reference() ? dereference(std::move(value)) : value;
}

Expression Checker::bare(const syntax::Expression& source, const Type* hint) {
  switch (source.form) {
    case Form::number:
    case Form::boolean:
      return literal(source);
    case Form::string:
      return string_literal(source);
    case Form::time: {
      Expression time = literal(source);
      const Integer rest = time.value.integer % time.type->unit;
      if (rest != 0 && time.type->is(Kind::time_of_day) && has_codesys_corners(source.position)) {
        diagnostics_.note_new_rule(Level::k0_8, source.position,
                                   "this now has whole milliseconds, as in CODESYS");
        time.value.integer -= rest;
      }
      return time;
    }
    case Form::typed:
      return typed_literal(source, hint);
    case Form::name:
      return name(source, hint);
    case Form::address:
      return direct_address(source);
    case Form::unary: {
      Expression operand = expression(source.operands[0], hint);
      if (tool_at(source.position) != Tool::codesys)
        return apply_unary(upper(source.text), std::move(operand), hint);
      return CodesysRules(diagnostics_, source.position, dialect_)
          .unary(upper(source.text), std::move(operand), hint);
    }
    case Form::binary:
      return binary(source, hint);
    case Form::member:
      return member(source);
    case Form::part:
      return part(expression(source.operands[0], nullptr), source);
    case Form::index:
      return index(source);
    case Form::dereference:
      if (is_own(source, "THIS")) return own_instance(source.position);
      return dereference(note_followed(module_, expression(source.operands[0], nullptr)));
    case Form::call:
      return call(source, hint);
    default:
      fail(source.position, "expected a single value");
  }
}

Expression Checker::expression_as(const syntax::Expression& source, const Type& type,
                                  Receiver receiver) {
  if (gaps_) gaps_->stop_at_placeholder(type);
  Expression value = type.is_reference() ? follow(designator(source)) : expression(source, &type);
  fit_counters(receiver, value);
  note_text_use(value, type);
  if (type.is_reference()) return to_reference(std::move(value), type);
  if (tool_at(source.position) == Tool::codesys && mixes_booleans(value, type)) {
    diagnostics_.note_unconfirmed(source.position,
                                  "a BOOL that this pointer makes more than 1 is simply TRUE, and "
                                  "in CODESYS it is not equal to TRUE");
  }
  if (tool_at(source.position) == Tool::codesys && codesys_takes_bits(value, type))
    return make_intrinsic("CAST", type.root(), list_of(settle(std::move(value), nullptr)));
  // TRUNC has no type of its own, so it stops at the limits of the one that takes it.
  if (type.is_integer() && !type.is_subrange() && value.name == "TRUNC" &&
      source.form == Form::call && upper(source.operands[0].text) == "TRUNC") {
    value.type = &type.root();
    value.narrow_type = nullptr;
  }
  return with_tail(convert(std::move(value), type), source);
}

Expression Checker::designator(const syntax::Expression& source) {
  const Variable* variable =
      source.form == Form::name ? find_variable(source.text) : find_qualified(source);
  Expression value =
      variable != nullptr ? make_variable(*variable, source.position) : bare(source, nullptr);
  put_marks(value, source, diagnostics_);
  return value;
}

Expression Checker::place(const syntax::Expression& source) {
  Expression result = follow(designator(source));
  if (!is_place(result)) fail(source.position, "expected a variable that is not a constant");
  return result;
}

Expression Checker::writable_place(const syntax::Expression& source) {
  return require_writable(follow(designator(source)), source.position);
}

Expression Checker::require_writable(Expression value, Position position) {
  if (!is_place(value)) fail(position, "expected a variable that is not a constant");
  note_text_use(value);
  const Expression* whole = &value;
  while (whole->op == Op::member || whole->op == Op::index || whole->op == Op::part)
    whole = whole->operands.data();
  if (whole->op == Op::dereference && constant_in_outs_.contains(whole->operands[0].variable))
    fail(position, "'{}' is a constant", whole->operands[0].variable->name);
  for (const Expression* step = &value; step->op != Op::dereference && step->op != Op::self;
       step = &step->operands[0]) {
    const Variable* variable = step->variable;
    if (variable != nullptr &&
        (variable->constant || (scope_ != nullptr && variable->section == Section::global &&
                                scope_->constant_externals.contains(variable->name)))) {
      fail(position, "'{}' is a constant", variable->name);
    }
    if (variable == nullptr) continue;
    if (step->op == Op::variable) {
      ++variable->writes;
      break;
    }
    variable->assigned_as_member = true;
    if (step->operands[0].type->is(Kind::block) && variable->section != Section::input) {
      fail(position, "only the inputs of a function block can be set from outside it");
    }
  }
  return value;
}

const Variable* Checker::find_variable(std::string_view name) {
  const Variable* variable = nullptr;
  if (scope_ != nullptr) {
    variable = scope_->variables.find(hidden_name(name, "edge"));
    if (variable == nullptr) variable = scope_->variables.find(name);
    if (variable == nullptr && scope_->owner != nullptr) {
      const std::string& block = scope_->origin->name;
      variable = scope_->owner->variables.find(instance_name(block, scope_->name, name));
      if (variable == nullptr)
        variable = module_.globals.find(static_name(block, scope_->name, name));
      if (variable == nullptr) variable = find_member_variable(name);
    }
    // A VAR_STAT.
    for (const Pou* level = scope_->origin != nullptr ? scope_->origin : scope_;
         level != nullptr && variable == nullptr; level = level->base) {
      variable = module_.globals.find(fmt::format("{}.{}", level->name, name));
    }
    if (variable == nullptr && has_routine(origin(), name)) return nullptr;
  }
  if (variable == nullptr) variable = module_.globals.find(name);
  return variable == nullptr ? nullptr : &complete(*variable);
}

Expression Checker::name(const syntax::Expression& source, const Type* hint) {
  const Variable* variable = find_variable(source.text);
  const bool wants_enumerator = hint != nullptr && hint->is(Kind::enumeration);
  if (wants_enumerator && (variable == nullptr || !same_type(*variable->type, *hint))) {
    if (std::optional<Expression> value = find_enumerator(*hint, source)) {
      if (variable == nullptr) return std::move(*value);
      if (hint->root().qualified_only) {
        diagnostics_.note_change(source.position,
                                 "with 'qualified_only', this now names the variable");
      } else if (tool_at(source.position) == Tool::codesys && variable->type->is_integer()) {
        fail(source.position,
             "in CODESYS, '{0}' here is the variable; rename that, or write {1}.{0}", source.text,
             hint->name);
      } else {
        return std::move(*value);
      }
    }
  }
  if (variable != nullptr) return variable_value(*variable, source.position);
  if (has_routine(origin(), source.text)) {
    return make_routine(own_instance(source.position), *origin(), source);
  }
  const std::string key = upper(source.text);
  if (enumerations_.count(key) > 1) {
    fail(source.position, "several enumerations have '{0}'; write it like {1}#{0}", source.text,
         enumerations_.find(key)->second->name);
  }
  if (enumerations_.contains(key)) return enumerator(*enumerations_.find(key)->second, source);
  if (key == "NULL") return make_constant(any_pointer_type(), {}, source.position);
  if (key == "THIS") {
    Expression instance = own_instance(source.position);
    note_overwritten(*instance.type);
    return address_of(std::move(instance), any_pointer_type());
  }
  if (key == "SUPER") fail(source.position, "write SUPER^(), or SUPER^ and a member of the base");
  refuse_motion_value({source.text, source.position});
  if (diagnostics_.has_refused()) throw CompileError{};
  refuse_shared_global({source.text, source.position});
  if (gaps_) gaps_->stop_if_inherited(source.text);
  const std::vector<std::string> names = suggestions_.names([&] {
    std::vector<std::string> all =
        wants_enumerator ? enumerator_names(*hint) : module_.globals.names();
    if (scope_ != nullptr) std::ranges::move(scope_->variables.names(), std::back_inserter(all));
    return all;
  });
  if (gaps_) fail_unknown("name", source.text, source.position, names);
  fail(source.position, "unknown name '{}'{}", source.text, suggestion(source.text, names));
}

Expression Checker::typed_literal(const syntax::Expression& source, const Type* hint) {
  // A client's value is checked with no names in scope.
  const bool as_hinted = hint != nullptr && upper(hint->name) == upper(source.text);
  const Type& type = as_hinted ? *hint : find_type({source.text, source.position});
  const syntax::Expression& text = source.operands[0];
  if (gaps_) gaps_->stop_at_placeholder(type);
  if (type.is(Kind::enumeration)) return enumerator(type, text);
  Expression value = expression(text, &type);
  const bool is_code = type.is(Kind::character) && value.type->is(Kind::any_integer);
  if (is_code) {
    value =
        convert_explicitly(convert(std::move(value), integer_type(Kind::bits, type.size)), type);
  }
  value = convert(std::move(value), type);
  if (!value.is_constant()) fail(text.position, "expected a literal after '#'");
  return value;
}

std::vector<Expression> Checker::evaluate_first(std::vector<Expression*> operands) {
  std::erase_if(operands, [](const Expression* each) { return each->is_constant(); });
  std::vector<Expression> first;
  if (operands.size() < 2 || std::ranges::none_of(operands, &Expression::has_call)) return first;
  first.reserve(operands.size());
  for (Expression* operand : operands) first.push_back(hold(*operand));
  return first;
}

Expression Checker::hold(Expression& operand) {
  Expression later = make_node(Op::early, *operand.type, operand.position);
  later.value.integer = ++early_values_;
  later.narrow_type = operand.narrow_type;
  later.goes_negative = operand.goes_negative;
  later.narrowed_by_hint = operand.narrowed_by_hint;
  Expression first =
      make_node(Op::early, *later.type, later.position, list_of(std::exchange(operand, later)));
  first.value = later.value;
  return first;
}

Expression after(std::vector<Expression> first, Expression result) {
  if (first.empty()) return result;
  const Type& type = *result.type;
  const Type* const narrow_type = result.narrow_type;
  const Position position = result.position;
  first.push_back(std::move(result));
  Expression whole = make_node(Op::sequence, type, position, std::move(first));
  whole.narrow_type = narrow_type;
  return whole;
}

void Checker::round_for_comparison(Expression& side) {
  if (real_sizes_ != sizeof(float) || !side.type->is(Kind::real) ||
      side.type->size == sizeof(float))
    return;
  diagnostics_.note_change(
      side.position,
      "this side of the comparison is now worked out as an LREAL, and then rounded to a REAL");
  side = convert(std::move(side), elementary("REAL"));
}

void Checker::round_difference(Expression& left, Expression& right) {
  const Type& real = elementary("REAL");
  if (real_sizes_ != real.size || (&left.type->root() == &real) == (&right.type->root() == &real))
    return;
  Expression& other = &left.type->root() == &real ? right : left;
  if (!other.type->is(Kind::real)) return;
  diagnostics_.note_new_change(
      other.position, "this is now rounded to a REAL before its sum is compared with zero");
  other = convert(std::move(other), real);
}

Expression Checker::binary(const syntax::Expression& source, const Type* hint) {
  const std::string sign = upper(source.text);
  if (const syntax::Expression& last = source.operands[1];
      sign.starts_with("OR") && last.form == Form::binary && !last.bracketed &&
      upper(last.text) == "XOR" && tool_at(source.position) == Tool::codesys) {
    fail(last.position,
         "CODESYS works out the OR before this XOR, and the standard after it; add brackets");
  }
  if (is_comparison(sign)) hint = &compared_type();
  const bool meets_zero = &source == beside_zero_ && (sign == "+" || sign == "-");
  for (std::size_t side = 0; side < 2 && is_comparison(sign); ++side) {
    const syntax::Expression& other = source.operands[1 - side];
    if (other.form == Form::number && other.text.find_first_not_of("0.") == std::string_view::npos)
      beside_zero_ = &source.operands[side];
  }
  const bool is_compared = hint == &compared_type();
  const bool is_free = hint == nullptr || is_compared;
  // A shifted literal takes its width from the other operand, on whichever side that is.
  std::optional<Expression> typed;
  if (is_free && sign != "**" && shifts_literal(source.operands[0]) &&
      !shifts_literal(source.operands[1]))
    typed = expression(source.operands[1], &elementary("DINT"));
  const bool is_guided = typed && typed->type->is_integer() && !typed->type->is_untyped() &&
                         (is_comparison(sign) || typed->declared_type().size >= 4);
  Expression left = expression(source.operands[0], is_guided ? &typed->declared_type() : hint);
  const bool stays_wide = is_compared && &left.type->root() == &elementary("REAL");
  const Type* guide = is_free && !left.type->is_untyped() ? &left.declared_type() : hint;
  if (stays_wide) guide = &elementary("LREAL");
  Expression right = typed ? std::move(*typed) : expression(source.operands[1], guide);
  warn_of_operands(source, left, right, hint);
  if (meets_zero) round_difference(left, right);
  if (is_comparison(sign)) {
    round_for_comparison(left);
    round_for_comparison(right);
  } else if (stays_wide && right.type == guide && real_sizes_ == sizeof(float)) {
    diagnostics_.note_change(right.position, "in a comparison, this is now worked out as an LREAL");
  }
  std::vector<Expression> first;
  if (left.type->is_time() || right.type->is_time()) {
    if (sign == "+" || sign == "*") first = evaluate_first({&left, &right});
  }
  if (tool_at(source.position) == Tool::codesys) {
    CodesysRules rules(diagnostics_, source.position, dialect_);
    return after(std::move(first), rules.binary(sign, std::move(left), std::move(right), hint));
  }
  return after(std::move(first),
               apply_binary(sign, source.position, std::move(left), std::move(right), hint));
}

Expression Checker::member(const syntax::Expression& source) {
  if (const Variable* variable = find_qualified(source))
    return variable_value(*variable, source.position);
  const syntax::Expression& owner = source.operands[0];
  if (const bool is_super = is_own(owner, "SUPER"); is_super || is_own(owner, "THIS")) {
    return make_routine(own_instance(owner.position), own_view(is_super, owner.position), source,
                        is_super);
  }
  Definition* program = nullptr;
  if (owner.form == Form::name && find_variable(owner.text) == nullptr &&
      !has_routine(origin(), owner.text)) {
    const auto entry = definitions_.find(upper(owner.text));
    if (entry != definitions_.end() && entry->second.pou == nullptr) {
      return enumerator(resolve(entry->second), source);
    }
    if (entry != definitions_.end() && entry->second.pou->kind == PouKind::program)
      program = &entry->second;
  }
  Expression whole =
      program != nullptr ? program_instance(*program, owner.position) : expression(owner, nullptr);
  const Type& type = *whole.type;
  if (type.is_integer()) {  // A named constant may number a bit.
    const std::string number = fmt::to_string(
        constant_of({Form::name, source.position, source.text}, elementary("LINT")).integer);
    return part(std::move(whole), {Form::part, source.position, number});
  }
  if (has_routine(type.pou, source.text)) return make_routine(std::move(whole), *type.pou, source);
  const Variable* field =
      type.fields == nullptr
          ? nullptr
          : type.fields->find(type.is(Kind::block) && tool_at(source.position) == Tool::codesys
                                  ? standard_name(*type.pou, source.text)
                                  : source.text);
  if (field == nullptr) {
    if (gaps_ && gaps_->is_open(type)) throw CompileError{};
    std::vector<std::string> names;
    if (type.fields != nullptr) names = type.fields->names();
    if (type.pou != nullptr && scope_ != nullptr) {
      for (const auto& [key, routine] : definition_of(*type.pou).members) {
        if (!key.empty()) names.emplace_back(routine.source->name.text);
      }
    }
    fail(source.position, "{} has no member '{}'{}", type.name, source.text,
         suggestion(source.text, names));
  }
  if (program != nullptr && field->storage == Storage::located)
    return make_variable(complete(*field), source.position);
  if (field->storage != Storage::member) {
    fail(source.position, "'{}' can be used only inside {}", field->name, type.name);
  }
  const Position position = whole.position;
  if (field->section == Section::output && is_place(whole) && program == nullptr) {
    if (const Variable* root = root_variable(whole)) consulted_.try_emplace(root, position);
  }
  return make_member(std::move(whole), complete(*field));
}

Expression Checker::index(const syntax::Expression& source) {
  Expression array = expression(source.operands[0], nullptr);
  if (source.operands.size() == 1) fail(source.position, "expected an index between the brackets");
  for (std::size_t next = 1; next < source.operands.size();) {
    const Type& type = *array.type;
    if (type.is(Kind::pointer) && !type.is_interface()) {
      array = pointed_element(note_followed(module_, std::move(array)),
                              expression(source.operands[next++], nullptr));
      continue;
    }
    if (type.element == nullptr || type.is_scalar()) {
      fail(source.operands[next].position, "{} cannot be indexed", type.name);
    }
    const std::size_t count = type.is(Kind::open_array) ? type.rank : 1;
    if (next + count > source.operands.size()) fail(source.position, "expected {} indexes", count);
    std::vector<Expression> operands = list_of(std::move(array));
    while (operands.size() <= count) {
      Expression index = expression(source.operands[next++], nullptr);
      if (type.is(Kind::array) && type.indexed_by == nullptr && index.type->is(Kind::enumeration))
        type.indexed_by = &index.type->root();
      operands.push_back(require_integer(std::move(index), "an index"));
    }
    const Type* element = type.element;
    if (type.is(Kind::string) && tool_at(source.position) == Tool::codesys) {
      diagnostics_.note_new_change(source.position, "this now counts from 0, as in CODESYS");
      element = &integer_type(Kind::bits, element->size);
      operands[1] = apply_binary("+", source.position, std::move(operands[1]),
                                 make_constant(elementary("LINT"), {1}, source.position), nullptr);
    }
    const bool known = operands[1].is_constant() && !type.is(Kind::open_array);
    const int beyond = type.is(Kind::string) && has_codesys_corners(source.position) ? 1 : 0;
    if (known && !type.holds(operands[1].value.integer) &&
        operands[1].value.integer != type.high + beyond) {
      const int added = element == type.element ? 0 : 1;
      fail(operands[1].position, "the index {} is outside {}..{}",
           operands[1].value.integer - added, type.low - added, type.high - added + beyond);
    }
    array = make_node(Op::index, *element, source.position, std::move(operands));
    if (beyond != 0 && !known)
      diagnostics_.note_new_rule(Level::k0_8, source.position,
                                 "this may now reach a full string's closing zero");
    array.value.integer = beyond;
    array.can_fault |= !known;
  }
  return array;
}

Expression Checker::direct_address(const syntax::Expression& source) {
  const Location location = read_location(source.text, source.position, dialect_.addresses);
  const Type& type =
      location.bit ? elementary("BOOL") : integer_type(Kind::bits, location.bits / 8);
  // A variable declared with no name gives its address a type.
  if (const Variable* declared = find_variable(source.text))
    return make_variable(*declared, source.position);
  if (scope_ == nullptr) fail(source.position, "this must be a constant");
  scope_->direct_variables.push_back(
      {upper(source.text), source.position, &type, Section::global, Storage::located, 0, location});
  return make_variable(scope_->direct_variables.back(), source.position);
}

}  // namespace vplc::st
