#include <algorithm>

#include "base/suggest.hpp"
#include "st/check/axes.hpp"
#include "st/check/bytes_of_times.hpp"
#include "st/check/checker.hpp"
#include "st/check/codesys_rules.hpp"
#include "st/check/functions/functions.hpp"
#include "st/check/gap_finder.hpp"
#include "st/check/operations.hpp"
#include "st/front/text/unsupported.hpp"
#include "st/library/motion.hpp"
#include "st/limits.hpp"

namespace vplc::st {
namespace {

using syntax::Form;

bool is_named(const syntax::Expression& argument) {
  return argument.form == Form::input || argument.form == Form::output ||
         argument.form == Form::negated_output;
}

const syntax::Expression& value_of(const syntax::Expression& argument) {
  return is_named(argument) ? argument.operands[0] : argument;
}

/// The `IN` of `IN = a AND b`, or null.
const syntax::Expression* first_operand_name(const syntax::Expression& argument) {
  if (argument.form != Form::binary) return nullptr;
  const syntax::Expression& first = argument.operands[0];
  return first.form == Form::name ? &first : first_operand_name(first);
}

/// The place of a standard function's input. Some vendors have other names for those of strings.
std::size_t slot_of(const std::vector<std::string>& names, const std::string& name) {
  static const std::map<std::string, std::string> others{
      {"STR", "IN"}, {"STR1", "IN1"}, {"STR2", "IN2"}, {"SIZE", "L"}, {"LEN", "L"}, {"POS", "P"}};
  auto found = std::ranges::find(names, name);
  if (found == names.end() && others.contains(name))
    found = std::ranges::find(names, others.at(name));
  return found - names.begin();
}

/// The parameter that an argument is for. Unnamed ones take inputs in order, and then outputs.
const Variable& find_parameter(const Pou& callee, const syntax::Expression& argument,
                               std::size_t index) {
  if (is_named(argument)) {
    const Variable* named = callee.variables.find(standard_name(callee, argument.text));
    if (named != nullptr && is_parameter(*named)) return *named;
  }
  std::vector<const Variable*> parameters;
  std::vector<std::string> names;
  for (const Variable& variable : callee.variables) {
    if (!is_parameter(variable)) continue;
    parameters.push_back(&variable);
    names.push_back(variable.name);
  }
  if (is_named(argument)) {
    fail(argument.position, "{} has no parameter '{}'{}", callee.name, argument.text,
         suggestion(argument.text, names));
  }
  if (index >= parameters.size()) fail(argument.position, "too many arguments for {}", callee.name);
  std::stable_partition(parameters.begin(), parameters.end(), [](const Variable* parameter) {
    return parameter->section != Section::output;
  });
  return *parameters[index];
}

/// Whether the minimum of a LIMIT may be above its maximum.
bool may_be_crossed(const StandardCall& call) {
  const auto is_ordered = [](const Expression& each) {
    return each.type->is_number() || each.type->is_time();
  };
  if (!std::ranges::all_of(call.operands, is_ordered)) return false;
  const Expression& low = call.operands[0];
  const Expression& high = call.operands[2];
  const auto number = [](const Expression& each) {
    return static_cast<long double>(each.value.integer) + each.value.real;
  };
  return !low.is_constant() || !high.is_constant() || number(low) > number(high);
}

/// The operands are used twice.
Expression limit_as_matiec(const StandardFunction& limit, StandardCall& call) {
  StandardCall least = call;
  least.operands[2] = call.operands[0];
  Expression is_above =
      apply_binary(">", call.position, call.operands[1], call.operands[0], nullptr);
  Expression usual = limit.check(call);
  const Type* const narrow_type = usual.narrow_type;
  const bool goes_negative = usual.goes_negative;
  Expression low = convert_explicitly(limit.check(least), *usual.type);
  Expression result = make_select(std::move(is_above), list_of(std::move(low), std::move(usual)));
  result.narrow_type = narrow_type;
  result.goes_negative = goes_negative;
  result.position = call.position;
  return result;
}

}  // namespace

std::string_view standard_name(const Pou& callee, std::string_view name) {
  static const std::map<std::string, std::string_view> names{
      {"RESET", "R"}, {"RESET1", "R1"}, {"SET", "S"}, {"SET1", "S1"}, {"LOAD", "LD"}};
  const bool is_other = callee.standard && callee.variables.find(name) == nullptr;
  const auto entry = is_other ? names.find(upper(name)) : names.end();
  return entry == names.end() ? name : entry->second;
}

bool is_parameter(const Variable& variable) {
  return variable.section == Section::input || variable.section == Section::in_out ||
         variable.section == Section::output;
}

Statement make_call(Expression call) {
  const Position position = call.position;
  const std::uint32_t size = 1 + call.size;
  return {StatementKind::call, position, list_of(std::move(call)), {}, {}, size};
}

Checker::Arguments Checker::split_arguments(const std::vector<syntax::Expression>& list,
                                            std::size_t first, const Pou* callee) {
  Arguments arguments;
  // A declared EN is passed like any input, and the callee sees to it: see enable.cpp.
  const bool own_enable = callee != nullptr && callee->variables.find("EN") != nullptr;
  for (std::size_t at = first; at < list.size(); ++at) {
    const syntax::Expression& argument = list[at];
    if (argument.form == Form::input && upper(argument.text) == "EN" && !own_enable) {
      arguments.enable = &argument;
    } else if (argument.form == Form::output && upper(argument.text) == "ENO") {
      arguments.enable_out = &argument;
    } else {
      arguments.list.push_back(&argument);
    }
  }
  return arguments;
}

Expression Checker::call(const syntax::Expression& source, const Type* hint) {
  // Nothing of the caller's own hides a function that is written like `.Name`.
  const syntax::Expression& written = source.operands[0];
  const bool is_global = dialect_.rules >= Level::k0_9 && written.form == Form::member &&
                         written.operands[0].text == "." &&
                         module_.globals.find(written.text) == nullptr;
  const syntax::Expression alone{Form::name, written.position, written.text};
  const syntax::Expression& target = is_global ? alone : written;
  if (target.form == Form::member && target.operands[0].form == Form::name &&
      syntax::is_standard_library(target.operands[0].text) &&
      find_variable(target.operands[0].text) == nullptr &&
      !definitions_.contains(upper(target.operands[0].text)) &&
      !global_lists_.contains(upper(target.operands[0].text))) {
    syntax::Expression plain = source;
    plain.operands[0] = {Form::name, target.position, target.text};
    return call(plain, hint);
  }
  const Variable* variable =
      target.form == Form::name && !is_global ? find_variable(target.text) : nullptr;
  const bool in_library =
      scope_ != nullptr && (scope_->owner != nullptr ? scope_->origin : scope_)->standard;
  const Type* named = variable == nullptr || (in_library && variable->storage == Storage::global)
                          ? nullptr
                          : variable->type;
  if (named != nullptr && named->is_reference()) named = named->element;
  if (named != nullptr && gaps_ && named->pou == nullptr && gaps_->is_open(*named))
    throw CompileError{};
  const bool is_super = is_own(target, "SUPER");
  std::optional<Expression> instance;
  std::optional<Expression> method;
  const Pou* callee = nullptr;
  if (is_super) {
    callee = &own_view(true, target.position);
  } else if (target.form != Form::name || (named != nullptr && named->is(Kind::block))) {
    instance = designator(target);
    if (instance->op == Op::routine && find_member(*instance, syntax::Role::method) != nullptr) {
      method.swap(instance);
    } else {
      instance = follow(std::move(*instance));
      if (!is_place(*instance)) fail(target.position, "expected a variable that is not a constant");
      if (!instance->type->is(Kind::block))
        fail(target.position, "{} cannot be called", instance->type->name);
      callee = instance->type->pou;
    }
  } else if (!is_global && has_routine(origin(), target.text)) {
    method = make_routine(own_instance(target.position), *origin(), target);
  } else if (const auto entry = definitions_.find(upper(target.text));
             entry != definitions_.end() &&
             (!in_library || is_motion_name(entry->first) || entry->first.starts_with("PML__"))) {
    callee = entry->second.pou;
    if (callee != nullptr && callee->kind == PouKind::program) {
      instance = program_instance(entry->second, target.position);
    }
    // A data type cannot be called, so it hides no standard function.
    const bool is_standard =
        callee == nullptr && dialect_.rules >= Level::k0_9 && find_standard_function(entry->first);
    if (!is_standard && (callee == nullptr || callee->kind == PouKind::block ||
                         callee->kind == PouKind::interface)) {
      fail(target.position, "'{}' is a type; declare a variable of it, and call that", target.text);
    }
  }
  if (const Member* member = method ? find_member(*method, syntax::Role::method) : nullptr) {
    callee = &routine_of(*member->origin, *member);
  }
  Arguments arguments = split_arguments(source.operands, 1, callee);
  // The body sets the instance's ENO, but not when it is skipped.
  std::optional<Expression> own_enable_out;
  if (instance && !instance->has_call && arguments.enable != nullptr &&
      callee->enable_out != nullptr) {
    own_enable_out = make_node(Op::member, elementary("BOOL"), source.position, list_of(*instance));
    own_enable_out->variable = callee->enable_out;
  }
  Expression result;
  if (is_super) {
    result = call_base_body(arguments, source.position);
  } else if (method) {
    result = call_member(std::move(*method), syntax::Role::method, arguments);
  } else if (instance) {
    result = call_body(std::move(*instance), arguments, source.position);
  } else {
    result = callee != nullptr ? call_pou(*callee, std::nullopt, arguments, source.position)
                               : call_standard(target, arguments, hint);
  }
  const std::optional<Expression> works = callee == nullptr && result.type->is_number()
                                              ? precondition(target, arguments)
                                              : std::nullopt;
  if (arguments.enable == nullptr && arguments.enable_out == nullptr && !works) return result;
  const bool sets_enable_out = callee != nullptr && callee->variables.find("ENO") != nullptr;
  if (arguments.enable_out != nullptr && !sets_enable_out && result.dispatch != nullptr) {
    for (const auto& [type, extension] : result.dispatch->targets) {
      if (extension->variables.find("ENO") == nullptr) continue;
      fail(arguments.enable_out->position,
           "{} has an ENO that this call cannot reach; declare ENO as an output of {}", type->name,
           callee->name);
    }
  }
  const Type& boolean = elementary("BOOL");
  std::vector<Expression> operands =
      list_of(arguments.enable != nullptr ? expression_as(value_of(*arguments.enable), boolean)
                                          : make_constant(boolean, {1}, source.position),
              settle(std::move(result), hint));
  if (works)
    operands[0] =
        make_select(operands[0], list_of(make_constant(boolean, {}, source.position), *works));
  if (arguments.enable_out != nullptr) {
    operands.push_back(writable_place(value_of(*arguments.enable_out)));
    if (!operands[2].type->is(Kind::boolean)) fail(operands[2].position, "ENO needs a BOOL");
  }
  if (own_enable_out) operands.push_back(std::move(*own_enable_out));
  const Type& type = *operands[1].type;
  result = make_node(Op::enabled, type, source.position, std::move(operands));
  result.value.integer = sets_enable_out ? 1 : 0;
  return result;
}

Expression Checker::call_pou(const Pou& callee, std::optional<Expression> instance,
                             Arguments& arguments, Position position) {
  Expression result = bind_call(callee, std::move(instance), arguments, position);
  note_call(result, callee);
  if (dialect_.rules < Level::k0_9) return result;
  const std::optional<CopyOfTimes> copy = check_bytes_of_times(
      result, counter_needs_ != nullptr && counter_needs_->converts_all_times, diagnostics_);
  return copy ? copy_times(std::move(result), *copy) : result;
}

Expression Checker::copy_times(Expression call, const CopyOfTimes& copy) {
  const Position position = call.position;
  diagnostics_.note_new_rule(Level::k0_9, position,
                             "this copy now has four bytes for each time, as in its own tool");
  const Pou& callee = *definitions_.at(kCopyOfTimes).pou;
  std::vector<Expression> operands;
  const auto give = [&](const char* name, const auto& value_for) {
    const Variable& parameter = complete(*callee.variables.find(name));
    operands.push_back(
        make_node(Op::argument, *parameter.type, position, list_of(value_for(*parameter.type))));
    operands.back().variable = &parameter;
  };
  for (Expression& argument : call.operands) {
    if (argument.variable->name == "n") continue;
    const bool is_own = (argument.variable->name == "srcAddr") == copy.is_to_other;
    give(is_own ? "Own" : "Other", [&](const Type&) { return std::move(argument.operands[0]); });
  }
  give("Steps",
       [&](const Type& type) { return make_constant(type, {.bytes = copy.steps}, position); });
  give("IsToOther",
       [&](const Type& type) { return make_constant(type, {copy.is_to_other ? 1 : 0}, position); });
  Expression result = make_node(Op::call, *call.type, position, std::move(operands));
  note_call(result, callee);
  return result;
}

void Checker::note_call(Expression& call, const Pou& callee) {
  call.callee = &callee;
  scope_->calls.try_emplace(label_of(callee), &callee, call.position);
}

Expression Checker::bind_call(const Pou& callee, std::optional<Expression> instance,
                              Arguments& arguments, Position position) {
  if (scope_ == nullptr) fail(position, "this must be a constant");
  if (const Variable* root = instance ? root_variable(*instance) : nullptr) {
    ++root->writes;
    called_.insert(root);
  }
  // The body of a base shares each VAR_IN_OUT with that of its extension.
  const bool is_own_body = instance && instance->op == Op::self;
  if (arguments.enable_out != nullptr && callee.variables.find("ENO") != nullptr) {
    arguments.list.push_back(arguments.enable_out);
  }
  const Variable* const holder = instance ? holder_of(*instance) : nullptr;
  std::vector<Expression> operands;
  if (instance) operands.push_back(std::move(*instance));
  std::set<const Variable*> given;
  for (const syntax::Expression* argument : arguments.list) {
    if (const syntax::Expression* first = first_operand_name(*argument);
        first != nullptr && find_variable(first->text) == nullptr &&
        !has_routine(origin(), first->text) && !enumerations_.contains(upper(first->text))) {
      const Variable* meant = callee.variables.find(first->text);
      if (meant != nullptr && is_parameter(*meant)) {
        fail(first->position, "'{}' is a parameter of {}; connect it with '{}'", meant->name,
             callee.name, meant->section == Section::output ? "=>" : ":=");
      }
    }
    if (gaps_ && is_named(*argument) && callee.variables.find(argument->text) == nullptr)
      gaps_->stop_if_open(&callee);
    if (is_named(*argument)) check_counter_input(callee, holder, *argument);
    const Variable& parameter = complete(find_parameter(callee, *argument, given.size()));
    if (!given.insert(&parameter).second)
      fail(argument->position, "'{}' is given twice", parameter.name);
    if (&parameter == callee.enable && !callee.skipped_if_disabled && !callee.standard) {
      diagnostics_.warn(argument->position,
                        fmt::format("{} uses EN in its own code, so it runs even while EN is FALSE",
                                    callee.name));
    }
    operands.push_back(bind(parameter, *argument, holder));
  }
  const bool in_order = !arguments.list.empty() && !is_named(*arguments.list.front());
  for (const Variable& parameter : callee.variables) {
    const bool needed =
        parameter.storage == Storage::reference ||
        (parameter.section == Section::in_out && !is_own_body) ||
        (in_order && callee.kind == PouKind::function && parameter.section == Section::input &&
         complete(parameter).initial.empty());
    if (needed && !given.contains(&parameter)) {
      fail(position, "this call of {} needs a value for '{}'", callee.name, parameter.name);
    }
  }
  const Type& type = callee.result != nullptr ? *complete(*callee.result).type : nothing_type();
  Expression result = make_node(Op::call, type, position, std::move(operands));
  result.callee = &callee;
  return result;
}

Expression Checker::bind(const Variable& parameter, const syntax::Expression& argument,
                         const Variable* instance) {
  const Type& type = *parameter.type;
  if (gaps_) gaps_->stop_at_placeholder(type);
  const bool is_output = parameter.section == Section::output;
  if (is_named(argument) && is_output == (argument.form == Form::input)) {
    fail(argument.position, "'{}' is an {}; connect it with '{}'", parameter.name,
         is_output ? "output" : "input", is_output ? "=>" : ":=");
  }
  const syntax::Expression& source = value_of(argument);
  std::vector<Expression> operands;
  if (is_output) {
    if (const auto wire = take_untyped(source))
      wire->variable->type = type.is_reference() ? type.element : &type;
    operands.push_back(writable_place(source));
    refuse_copy_of_axes(*operands[0].type, source.position);
    note_overwritten(*operands[0].type);
    fit_counters({&parameter}, operands[0]);
    Expression value = make_node(Op::produced, type, argument.position);
    if (type.is_reference()) value = dereference(std::move(value));
    if (argument.form == Form::negated_output)
      value = apply_unary("NOT", std::move(value), nullptr);
    operands.push_back(convert(std::move(value), *operands[0].type));
  } else if (parameter.storage == Storage::reference && parameter.constant &&
             type.is(Kind::string)) {
    // A literal, or a shorter string, is passed as a copy.
    Expression given = source.form == Form::string ? expression(source, &type) : place(source);
    if (is_place(given)) take_address(given);
    // With no length of its own it takes any. So it is given room for the longest, and the program
    // is checked again.
    if (dialect_.rules >= Level::k0_9 && counter_needs_ != nullptr &&
        given.type->is(Kind::string) && type.count() == kDefaultStringLength &&
        given.type->count() > type.count()) {
      std::uint32_t& most = counter_needs_->characters[parameter.position];
      most = std::max<std::uint32_t>(most, given.type->count());
    }
    if (!given.type->is(Kind::string) || given.type->element != type.element ||
        (given.is_constant() && given.type->size > type.size)) {
      fail(source.position, "'{}' needs a {}, but this is {}", parameter.name, type.name,
           given.type->name);
    }
    operands.push_back(std::move(given));
  } else if (parameter.storage == Storage::reference) {
    operands.push_back(parameter.constant ? place(source) : writable_place(source));
    fit_counters({&parameter}, operands[0]);
    if (!suits_reference(type, *operands[0].type)) {
      fail(source.position, "'{}' needs a variable of type {}, but this is {}", parameter.name,
           type.name, operands[0].type->name);
    }
    take_address(operands[0]);
  } else {
    operands.push_back(expression_as(source, type, {&parameter, instance}));
    refuse_copy_of_axes(type, source.position);
    if (parameter.storage == Storage::member) note_overwritten(type);
  }
  if (!is_output && parameter.storage == Storage::reference) require_room(type, operands[0]);
  Expression result = make_node(is_output ? Op::output : Op::argument, type, argument.position,
                                std::move(operands));
  result.variable = &parameter;
  if (!is_output) parameter.assigned_as_member = true;
  return result;
}

Expression Checker::byte_count(const syntax::Expression& source) {
  const Variable* variable = source.form == Form::name ? find_variable(source.text) : nullptr;
  const Type& type = source.form == Form::name && variable == nullptr
                         ? find_type({source.text, source.position})
                         : *place(source).type;
  if (type.is(Kind::open_array))
    fail(source.position, "use LOWER_BOUND and UPPER_BOUND for ARRAY[*]");
  return make_constant(elementary("ANY_INT"), {type.size}, source.position);
}

Expression Checker::call_standard(const syntax::Expression& function, const Arguments& arguments,
                                  const Type* hint) {
  const std::string key = upper(function.text);
  const Position position = function.position;
  if (key.starts_with("ANY_TO_") && dialect_.rules >= Level::k0_8 &&
      find_standard_function(key.substr(4)))
    return call_standard({Form::name, position, function.text.substr(4)}, arguments, hint);
  if (key == "SIZEOF" || key == "ADR" || key == "REF") {
    if (arguments.list.size() != 1) fail(position, "{} takes one argument", key);
    if (key == "SIZEOF") return byte_count(value_of(*arguments.list[0]));
    Expression target = place(value_of(*arguments.list[0]));
    take_address(target);
    // The pointer may be moved on to any other part of the same variable.
    for (const Expression* step = &target;; step = &step->operands[0]) {
      note_overwritten(*step->type);
      if (step->op != Op::member && step->op != Op::index) break;
    }
    if (const Variable* root = root_variable(target)) ++root->writes;
    if (target.op == Op::dereference && target.operands[0].type->is_reference()) {
      return address_of(std::move(target), any_pointer_type());
    }
    return make_node(Op::address, any_pointer_type(), position, list_of(std::move(target)));
  }
  if (key == "__ISVALIDREF" || key == "__QUERYINTERFACE" || key == "__QUERYPOINTER") {
    return query(key, arguments, position);
  }
  const std::optional<StandardFunction> standard = find_standard_function(key);
  if (!standard) {
    if (key.starts_with("__") && is_unsupported(key)) fail_unsupported(position, key);
    if (gaps_) gaps_->stop_if_inherited(function.text);
    if (diagnostics_.has_refused()) fail_unknown("function", function.text, position, {});
    const std::vector<std::string> names = suggestions_.names([&] {
      std::vector<std::string> all = standard_function_names();
      for (const Pou& pou : module_.pous) all.push_back(pou.name);
      if (scope_ != nullptr) std::ranges::move(scope_->variables.names(), std::back_inserter(all));
      return all;
    });
    if (find_variable(key) != nullptr)
      fail(position, "'{}' is a variable, and cannot be called", function.text);
    fail_unknown("function", function.text, position, names);
  }
  const std::vector<std::string> names = parameter_names(*standard, arguments.list.size());
  if (names.size() != arguments.list.size()) {
    fail(position, "{} takes ({})", key, fmt::join(names, ", "));
  }
  StandardCall checked{key, position, std::vector<Expression>(names.size()), hint};
  const bool compares = is_comparing_function(key);
  const bool selects = key == "SEL" || key == "MUX";
  std::vector<Expression*> as_written;
  for (std::size_t at = 0; at < names.size(); ++at) {
    const syntax::Expression& argument = *arguments.list[at];
    const std::size_t slot = is_named(argument) ? slot_of(names, upper(argument.text)) : at;
    if (slot == names.size() || checked.operands[slot].type != nullptr) {
      fail(argument.position, "{} takes ({})", key, fmt::join(names, ", "));
    }
    const bool is_output = slot >= names.size() - standard->outputs;
    const Type* wanted = compares ? &compared_type() : standard->hint(hint);
    // The selector is not of the result's type, so no value of that hides a variable there.
    if (selects && slot == 0 && hint != nullptr && hint->is(Kind::enumeration)) wanted = nullptr;
    checked.operands[slot] =
        is_output ? writable_place(value_of(argument)) : expression(value_of(argument), wanted);
    const Type& given = *checked.operands[slot].type;
    if (!is_output && (given.is_scalar() || given.is(Kind::string)))
      as_written.push_back(&checked.operands[slot]);
  }
  if (standard->to != nullptr && standard->to->is(Kind::string) &&
      (standard->from == nullptr || tool_at(position) == Tool::codesys) &&
      checked.operands[0].type->is(Kind::enumeration) &&
      checked.operands[0].type->root().prints_names)
    return name_of_value(std::move(checked.operands[0]), *standard->to);
  for (Expression& operand : checked.operands) {
    if (compares) round_for_comparison(operand);
  }
  note_text_use(*standard, checked);
  const auto is_time = [](const Expression* operand) { return operand->type->is_time(); };
  const bool keeps_order =
      std::ranges::is_sorted(as_written) &&
      (std::ranges::none_of(as_written, is_time) || (key != "ADD" && key != "MUL"));
  std::vector<Expression> first;
  if (!selects && !keeps_order) first = evaluate_first(as_written);
  if (standard->rounds && tool_at(position) == Tool::in_doubt &&
      checked.operands[0].type->is_real())
    fail(position, "CODESYS and TwinCAT round a tie away from zero, {}", kStateTheTool);
  if (standard->rounds && is_of_openplc4(position) && standard->to->is_integer() &&
      checked.operands[0].type->is_real()) {
    diagnostics_.note_new_change(position, "this now rounds a tie away from zero, as in OpenPLC 4");
    checked.operands[0] = round_away_from_zero(std::move(checked.operands[0]), standard->from);
  }
  if (auto seconds = standard->converts && tool_at(position) == Tool::openplc
                         ? convert_in_seconds(checked)
                         : std::nullopt) {
    if (is_xml(diagnostics_.source_of(position).text)) {
      diagnostics_.note_change(position, "this now counts seconds, as in OpenPLC 3 and Beremiz");
      return std::move(*seconds);
    }
    diagnostics_.warn(position,
                      "this counts milliseconds, as OpenPLC does since June 2026; for the seconds "
                      "of earlier versions, give the project's plc.xml");
  }
  const bool is_constant = std::ranges::all_of(checked.operands, &Expression::is_constant);
  if (key == "LIMIT" && tool_at(position) == Tool::openplc && !is_of_openplc4(position) &&
      (!is_constant || dialect_.rules >= Level::k0_8) && may_be_crossed(checked)) {
    const char* const change =
        "if MN is above MX, this now gives MN for any IN up to MN, as in OpenPLC 3";
    is_constant ? diagnostics_.note_new_rule(Level::k0_8, position, change)
                : diagnostics_.note_new_change(position, change);
    for (Expression& operand : checked.operands) {
      if (!operand.is_constant()) first.push_back(hold(operand));
    }
    return after(std::move(first), limit_as_matiec(*standard, checked));
  }
  Expression result = tool_at(position) == Tool::codesys
                          ? CodesysRules(diagnostics_, position, dialect_).call(*standard, checked)
                          : standard->check(checked);
  result.position = position;
  return after(std::move(first), std::move(result));
}

}  // namespace vplc::st
