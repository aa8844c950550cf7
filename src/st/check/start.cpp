// The code that completes the initial image: initial values that name other variables, and FB_init.
//
// It runs once, when the program is loaded. A warm restart or an online change then puts the old
// values over its results, which is the order that CODESYS and TwinCAT keep.
#include <algorithm>
#include <utility>

#include "st/check/checker.hpp"
#include "st/check/operations.hpp"

namespace vplc::st {
namespace {

using syntax::Form;

Expression element_of(Expression array, Expression index) {
  const Type& type = *array.type->element;
  const Position position = array.position;
  return make_node(Op::index, type, position, list_of(std::move(array), std::move(index)));
}

const Type& innermost(const Type& type) {
  return type.is(Kind::array) ? innermost(*type.element) : type;
}

/// The part of an array that has this type, and begins `offset` bytes into it.
Expression element_at(Expression array, std::uint32_t offset, const Type& type) {
  while (array.type != &type) {
    const std::uint32_t stride = array.type->element->size;
    Expression index =
        make_constant(elementary("DINT"), {array.type->low + offset / stride}, array.position);
    array = element_of(std::move(array), std::move(index));
    offset %= stride;
  }
  return array;
}

/// Adds loops over all elements of an array, or takes any other place as it is.
template <typename Visit>
void for_each_element(Pou& scope, const Expression& place, Block& into, const Visit& visit) {
  if (!place.type->is(Kind::array)) return visit(place, into);
  const Type& number = elementary("DINT");
  const Position position = place.position;
  const Expression counter =
      make_variable(scope.variables.add({fmt::format("(element {})", scope.variables.size()),
                                         position, &number, Section::temporary, Storage::local}),
                    position);
  Statement loop{StatementKind::for_loop, position,
                 list_of(counter, make_constant(number, {place.type->low}, position),
                         make_constant(number, {place.type->high}, position),
                         make_constant(number, {1}, position))};
  for_each_element(scope, element_of(place, counter), loop.body, visit);
  loop.size += size_of(loop.body);
  if (!loop.body.empty()) into.push_back(std::move(loop));
}

/// For the arguments of the FB_init of a member of `structure`, which see only outer names here.
void refuse_members(std::span<const syntax::Expression> values, const Type& structure) {
  for (const syntax::Expression& value : values) {
    if (value.form == Form::name && structure.fields->find(value.text) != nullptr) {
      fail(value.position,
           "a member of {} is not supported as an argument of FB_init; give a constant",
           structure.name);
    }
    refuse_members(value.operands, structure);
  }
}

/// Puts the code that gives a variable its initial value before any that reads the variable.
struct StartOrder {
  Block& into;
  std::map<const Variable*, Block*> values;

  void add(Block& body) {
    Block taken = std::exchange(body, {});
    for (const Statement& statement : taken) visit(statement);
    std::ranges::move(taken, std::back_inserter(into));
  }

  void visit(const Statement& statement) {
    for (const Expression& operand : statement.operands) visit(operand);
    for (const Statement& inner : statement.body) visit(inner);
  }

  void visit(const Expression& value) {
    if (value.op == Op::address) return;
    if (const auto read = values.find(value.variable);
        value.op == Op::variable && read != values.end())
      add(*read->second);
    for (const Expression& operand : value.operands) visit(operand);
  }
};

}  // namespace

void Checker::plan_start() {
  Pou& start = module_.start;
  start.name = kStarterName;
  start.position = module_.scan.position;
  scope_ = &start;
  start_variables(module_.globals, Storage::global);
  // The code that is checked here may name more PROGRAMs.
  for (std::size_t at = 0; check_routines(), at < module_.instances.size(); ++at) {
    const Variable& instance = module_.instances[at];
    scope_ = &start;
    start_variable(make_variable(instance, instance.position), instance, start.body);
  }
  if (start.body.empty()) return;
  scope_ = &module_.scan;
  Arguments none;
  Statement first{.kind = StatementKind::if_then, .position = start.position, .returns = true};
  Branch& branch = first.branches.emplace_back();
  branch.condition = make_intrinsic("STARTING", elementary("BOOL"), {});
  branch.body.push_back(make_call(call_pou(start, std::nullopt, none, start.position)));
  branch.body.push_back({.kind = StatementKind::return_now, .returns = true});
  module_.scan.body.insert(module_.scan.body.begin(), std::move(first));
}

const Pou& Checker::starter_of(Definition& definition) {
  if (definition.starter != nullptr) return *definition.starter;
  Pou& starter = module_.pous.emplace_back(
      Pou{PouKind::function, std::string(kStarterName), definition.name.position});
  definition.starter = &starter;
  starter.owner = starter.origin = definition.pou;
  starter.instance_type = definition.type;
  Pou* const outer = std::exchange(scope_, &starter);
  start_variables(definition.pou->variables, Storage::member);
  starter.origin = definition.pou;
  scope_ = outer;
  return starter;
}

void Checker::start_variables(const Variables& variables, Storage storage) {
  std::vector<std::pair<const Variable*, Block>> starts;
  for (std::size_t at = 0; at < variables.size(); ++at) {
    const Variable& variable = variables[at];
    const bool is_passed = storage == Storage::local && variable.section == Section::input;
    if (variable.storage != storage || variable.type == nullptr || is_passed) continue;
    if (storage ==
        Storage::member) {  // Its initial value sees the names of the block that declares it.
      scope_->origin = scope_->owner;
      while (scope_->origin->base != nullptr &&
             scope_->origin->base->variables.find(variable.name) != nullptr) {
        scope_->origin = scope_->origin->base;
      }
    }
    Block body;
    diagnostics_.attempt(
        [&] { start_variable(make_variable(variable, variable.position), variable, body); });
    if (!body.empty()) starts.emplace_back(&variable, std::move(body));
  }
  StartOrder order{.into = scope_->body};
  for (auto& [variable, body] : starts) {
    if (variable->starts_late) order.values.emplace(variable, &body);
  }
  for (auto& [variable, body] : starts) order.add(body);
}

void Checker::start_variable(const Expression& place, const Variable& variable, Block& into) {
  if (!variable.starts_late && !variable.type->needs_start) return;
  const auto entry = declarations_.find(&variable);
  const syntax::Declaration* declaration = entry == declarations_.end() ? nullptr : entry->second;
  start_instances(place, declaration == nullptr ? nullptr : &declaration->type, into);
  if (declaration != nullptr && declaration->initial) {
    assign_late(place, *declaration->initial, variable.type->needs_start, into);
  }
  call_after_init(place, into);
}

void Checker::start_instances(const Expression& place, const syntax::TypeSpec* spec, Block& into) {
  const Type& type = innermost(*place.type);
  if (!type.needs_start) return;
  while (spec != nullptr && spec->form == syntax::TypeForm::array) spec = spec->element.get();
  std::span<const syntax::Expression> given;
  if (spec != nullptr) given = spec->arguments;
  if (spec != nullptr && spec->form == syntax::TypeForm::instances) {
    if (given.size() * type.size != place.type->size) {
      fail(spec->name.position, "expected arguments for each of {} instances",
           place.type->size / type.size);
    }
    for (std::uint32_t at = 0; at < given.size(); ++at) {
      call_initialisers(element_at(place, at * type.size, type), given[at].operands, into);
    }
    return;
  }
  for_each_element(*scope_, place, into, [&](const Expression& element, Block& body) {
    if (type.is(Kind::block)) return call_initialisers(element, given, body);
    for (const Variable& field : *type.fields) {
      charge_inheritance(1, place.position);
      if (const auto entry = declarations_.find(&field);
          entry != declarations_.end() && has_codesys_corners(field.position))
        refuse_members(entry->second->type.arguments, type);
      if (field.type != nullptr) start_variable(make_member(element, field), field, body);
    }
  });
}

/// The members come first, and then each FB_init from the base down, with the arguments that it
/// has.
void Checker::call_initialisers(const Expression& instance,
                                std::span<const syntax::Expression> given, Block& into) {
  const Position position = instance.position;
  const Pou& block = *instance.type->pou;
  Definition& definition = definition_of(block);
  Arguments none;
  Expression members = bind_call(starter_of(definition), instance, none, position);
  note_call(members, *members.callee);
  into.push_back(make_call(std::move(members)));
  const auto last = definition.members.find("FB_INIT");
  if (last == definition.members.end() || is_never_called(block, last->second)) return;
  std::vector<syntax::Expression> named{{Form::boolean, position, "TRUE"},
                                        {Form::boolean, position, "FALSE"}};
  named.insert(named.end(), given.begin(), given.end());
  std::vector<const Variable*> inputs;
  for (const Variable& variable : routine_of(block, last->second).variables) {
    if (variable.section == Section::input) inputs.push_back(&variable);
  }
  if (inputs.size() < 2) {
    fail(last->second.source->name.position,
         "FB_init begins with the inputs bInitRetains and bInCopyCode");
  }
  if (inputs.size() != named.size()) {
    fail(position, "the FB_init of {} takes {} arguments; give them in brackets after the type",
         block.name, inputs.size() - 2);
  }
  for (std::size_t at = 0; at < named.size(); ++at) {
    if (named[at].form == Form::input) continue;
    named[at] = syntax::Expression{Form::input, named[at].position, inputs[at]->name, {named[at]}};
  }
  for (const Definition* level : lineage_of(block)) {
    const auto member = level->members.find("FB_INIT");
    if (member == level->members.end() || member->second.origin != level->pou) continue;
    const Pou& method = routine_of(block, member->second);
    Arguments arguments;
    for (const syntax::Expression& argument : named) {
      const Variable* input = method.variables.find(argument.text);
      if (level->pou == last->second.origin || (input != nullptr && is_parameter(*input))) {
        arguments.list.push_back(&argument);
      }
    }
    into.push_back(make_call(call_pou(method, instance, arguments, position)));
  }
}

bool Checker::has_late_part(const syntax::Expression& value) const {
  return late_values_.contains(&value) ||
         std::ranges::any_of(value.operands, [&](const auto& each) { return has_late_part(each); });
}

/// With `all`, the constants are set again too, since they count for more than what FB_init did.
void Checker::assign_late(const Expression& place, const syntax::Expression& value, bool all,
                          Block& into) {
  const Type& type = *place.type;
  if (!all && !has_late_part(value)) return;
  if (value.form == Form::structure_value) {
    for (const syntax::Expression& item : value.operands) {
      if (const Variable* field = type.fields->find(item.text)) {
        assign_late(make_member(place, *field), item.operands[0], all, into);
        continue;
      }
      Arguments given{{item.operands.data()}};
      into.push_back(make_call(
          call_member(make_routine(place, *type.pou, item), syntax::Role::setter, given)));
    }
  } else if (value.form == Form::array_value) {
    std::uint32_t offset = 0;
    const auto add = [&](const auto& again, std::span<const syntax::Expression> items) -> void {
      for (const syntax::Expression& item : items) {
        charge_inheritance(1, item.position);
        if (item.form != Form::repeat) {
          const Type& part = item.form == Form::array_value ? *type.element : innermost(type);
          assign_late(element_at(place, offset, part), item, all, into);
          offset += part.size;
          continue;
        }
        for (Integer left = read_integer(item.operands[0].text, item.position); left > 0; --left) {
          charge_inheritance(1, item.position);
          if (item.operands.size() == 1) offset += innermost(type).size;
          again(again, std::span(item.operands).subspan(1));
        }
      }
    };
    add(add, value.operands);
  } else {
    into.push_back(assign(place, expression_as(value, type, receiver_of(place))));
  }
}

bool Checker::is_never_called(const Pou& block, const Member& member) {
  const syntax::Pou& method = *member.source;
  if (!has_codesys_corners(method.name.position)) return false;
  const auto has_attribute = [](const Definition* each) { return each->source->called_after_init; };
  if (method.called_after_init ? std::ranges::any_of(lineage_of(block), has_attribute)
                               : block.kind != PouKind::program)
    return false;
  diagnostics_.warn(method.name.position,
                    method.called_after_init
                        ? "as in CODESYS, this is not called unless its block has the attribute "
                          "'call_after_init' too"
                        : "as in CODESYS, the FB_init of a PROGRAM is never called");
  diagnostics_.note_new_rule(Level::k0_8, method.name.position,
                             "this is no longer called, as in CODESYS");
  return true;
}

void Checker::call_after_init(const Expression& place, Block& into) {
  const Type& type = innermost(*place.type);
  if (!type.is(Kind::block)) return;
  for (const auto& [key, member] : definition_of(*type.pou).members) {
    if (!member.source->called_after_init || is_never_called(*type.pou, member)) continue;
    const Pou& method = routine_of(*type.pou, member);
    for_each_element(*scope_, place, into, [&](const Expression& element, Block& body) {
      Arguments none;
      body.push_back(make_call(call_pou(method, element, none, place.position)));
    });
  }
}

}  // namespace vplc::st
