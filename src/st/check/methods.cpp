// Calls of methods, properties and the bodies of blocks.
//
// Each block gets its own copy of the inherited code that it runs. So a call on THIS^ or on a
// variable is an ordinary call, and only one through an interface or reference asks for the class.
#include <algorithm>

#include "st/check/checker.hpp"
#include "st/check/gap_finder.hpp"
#include "st/check/operations.hpp"

namespace vplc::st {

using syntax::Form;
using syntax::Role;

std::string label_of(const Pou& pou) {
  if (pou.owner == nullptr) return pou.name;
  return fmt::format("{}.{}.{} {}:{}{}", pou.owner->name, pou.origin->name, pou.name,
                     pou.position.line, pou.position.column, pou.result != nullptr ? ":" : "");
}

Pou& Checker::routine_of(const Pou& owner, const Member& member) {
  Pou*& known = routines_[{&owner, member.source}];
  if (known != nullptr) return *known;
  const syntax::Pou& source = *member.source;
  Pou& routine = module_.pous.emplace_back(
      Pou{PouKind::function, std::string(source.name.text), source.name.position});
  known = &routine;
  routine.owner = &owner;
  routine.origin = member.origin;
  routine.instance_type = definition_of(owner).type;
  declare_own_variables(source, routine);
  // Those with errors of their own come first.
  if (&owner == member.origin) {
    unchecked_routines_.emplace_front(&routine, &source);
  } else {
    unchecked_routines_.emplace_back(&routine, &source);
  }
  return routine;
}

void Checker::check_routines() {
  while (!unchecked_routines_.empty()) {
    const auto [routine, source] = unchecked_routines_.front();
    unchecked_routines_.pop_front();
    const bool is_copy = routine->owner != routine->origin;
    if (is_copy && gaps_ && diagnostics_.findings()->has_errors()) continue;
    if (is_copy) diagnostics_.throw_if_any();  // It would repeat them.
    complete_all(routine->variables);
    check_body(*routine, *source);
    if (is_copy) {
      charge_inheritance(size_of(routine->body) + routine->variables.size(), routine->position);
    }
  }
  // A survey still looks at the tasks, unless what they call may not have been read.
  const bool goes_on = gaps_ && module_.start.name.empty() && !diagnostics_.findings()->has_lost();
  if (!goes_on) diagnostics_.throw_if_any();
}

const Pou* Checker::self() const {
  if (scope_ == nullptr || scope_ == &module_.scan || scope_ == &module_.start) return nullptr;
  return scope_->kind == PouKind::function ? scope_->owner : scope_;
}

const Pou* Checker::origin() const {
  return self() != nullptr && scope_->origin != nullptr ? scope_->origin : self();
}

/// The variables that an extension adds do not hide globals from the code of its base.
const Variable* Checker::find_member_variable(std::string_view name) {
  const Variable* declared = scope_->origin->variables.find(name);
  if (declared == nullptr) return nullptr;
  if (declared->storage == Storage::local || declared->storage == Storage::reference) {
    fail(scope_->position, "'{}' lasts for one call of the body of {}, so {} cannot use it",
         declared->name, scope_->origin->name, scope_->name);
  }
  const Variable* edge = scope_->owner->variables.find(hidden_name(name, "edge"));
  return edge != nullptr ? edge : scope_->owner->variables.find(name);
}

bool Checker::has_routine(const Pou* pou, std::string_view name) {
  if (pou == nullptr || !pou->is_class) return false;
  const std::map<std::string, Member>& members = definition_of(*pou).members;
  return std::ranges::any_of(std::array{Role::method, Role::getter, Role::setter},
                             [&](Role role) { return members.contains(key_of(name, role)); });
}

bool Checker::is_own(const syntax::Expression& source, std::string_view word) {
  const syntax::Expression& name = source.form == Form::dereference ? source.operands[0] : source;
  return name.form == Form::name && name.text.size() == word.size() && upper(name.text) == word &&
         find_variable(word) == nullptr && !definitions_.contains(std::string(word));
}

const Pou& Checker::own_view(bool is_super, Position position) {
  if (origin() == nullptr) fail(position, "THIS and SUPER belong in a block or its methods");
  if (!is_super) return *origin();
  if (origin()->base == nullptr && gaps_) gaps_->stop_if_open(origin());
  if (origin()->base == nullptr) fail(position, "{} extends no block", origin()->name);
  return *origin()->base;
}

Expression Checker::own_instance(Position position) {
  own_view(false, position);
  return make_node(Op::self, resolve(definition_of(*self())), position);
}

/// SUPER^ is noted in `value`.
Expression Checker::make_routine(Expression instance, const Pou& view,
                                 const syntax::Expression& name, bool is_super) {
  Expression routine =
      make_node(Op::routine, nothing_type(), name.position, list_of(std::move(instance)));
  routine.name = name.text;
  routine.callee = &view;
  routine.value.integer = is_super ? 1 : 0;
  return routine;
}

const Checker::Member* Checker::find_member(const Expression& routine, Role role) {
  const std::map<std::string, Member>& members = definition_of(*routine.callee).members;
  const auto member = members.find(key_of(routine.name, role));
  return member == members.end() ? nullptr : &member->second;
}

bool Checker::is_polymorphic(const Expression& instance) {
  const bool is_indirect =
      instance.op == Op::dereference ||
      (instance.op == Op::variable && instance.variable->storage == Storage::reference);
  return is_indirect && definition_of(*instance.type->pou).is_extended;
}

Expression Checker::call_member(Expression routine, Role role, Arguments& arguments) {
  const Position position = routine.position;
  if (scope_ == nullptr) fail(position, "this must be a constant");
  const Member* member = find_member(routine, role);
  if (member == nullptr && role == Role::method) {
    fail(position, "'{}' is a property; use it as a variable", routine.name);
  }
  if (member == nullptr && find_member(routine, Role::method) != nullptr) {
    fail(position, "'{0}' is a method; call it as {0}()", routine.name);
  }
  if (member == nullptr) {
    fail(position, "the property {} has no {}", routine.name, role == Role::getter ? "GET" : "SET");
  }
  const syntax::Access access = member->source->modifiers.access;
  const bool is_private = access == syntax::Access::owner;
  if (access != syntax::Access::anyone && origin() != member->origin &&
      (is_private || origin() == nullptr || !origin()->is_a(*member->origin))) {
    fail(position, "'{}' is {} in {}", routine.name, is_private ? "PRIVATE" : "PROTECTED",
         member->origin->name);
  }
  const std::string key = key_of(routine.name, role);
  Expression instance = std::move(routine.operands[0]);
  const Pou& actual = *instance.type->pou;
  const bool is_interface = instance.type->is_interface();
  if (is_interface) {  // All that is known of its instance is the mark of the class.
    instance =
        make_node(Op::dereference, elementary("DWORD"), position, list_of(std::move(instance)));
  }
  if (!is_place(instance)) fail(position, "expected an instance that is a variable");
  const bool is_fixed = is_private || routine.value.integer != 0 || key == "FB_INIT";
  // A private method is not replaced, but what it calls may be.
  if (is_interface || ((!is_fixed || is_private) && is_polymorphic(instance))) {
    Expression call =
        bind_call(routine_of(*member->origin, *member), std::move(instance), arguments, position);
    dispatch(call, actual, key, is_private && !is_interface ? member : nullptr);
    return call;
  }
  if (!is_fixed) member = &definition_of(actual).members.at(key);
  return call_pou(routine_of(actual, *member), std::move(instance), arguments, position);
}

Expression Checker::call_body(Expression instance, Arguments& arguments, Position position) {
  const Pou& block = *instance.type->pou;
  if (!is_polymorphic(instance)) return call_pou(block, std::move(instance), arguments, position);
  Expression call = bind_call(block, std::move(instance), arguments, position);
  dispatch(call, block, "");
  return call;
}

Expression Checker::call_base_body(Arguments& arguments, Position position) {
  const Pou& base = own_view(true, position);
  Expression call = bind_call(base, own_instance(position), arguments, position);
  note_call(call, routine_of(*self(), {definition_of(base).source, &base}));
  return call;
}

Dispatch& Checker::dispatch_of(const Pou& view, const std::string& key, Position position,
                               const Member* fixed) {
  Dispatch*& known = dispatches_[{&view, fixed != nullptr ? fixed->origin->name + "." + key : key}];
  if (known != nullptr) return *known;
  known = &module_.dispatches.emplace_back();
  for (const Definition* kind : definition_of(view).kinds) {
    charge_inheritance(1, position);
    const auto member = kind->members.find(key);
    if (key.empty()) {
      known->targets.emplace_back(kind->type, kind->pou);
    } else if (fixed != nullptr) {
      known->targets.emplace_back(kind->type, &routine_of(*kind->pou, *fixed));
    } else if (member != kind->members.end()) {
      known->targets.emplace_back(kind->type, &routine_of(*kind->pou, member->second));
    }
  }
  return *known;
}

void Checker::dispatch(Expression& call, const Pou& view, const std::string& key,
                       const Member* fixed) {
  Dispatch& choice = dispatch_of(view, key, call.position, fixed);
  if (choice.router == nullptr) {
    Pou& router = module_.pous.emplace_back(
        Pou{PouKind::function, fmt::format("({}.{})", view.name, key), call.position});
    router.routes = &choice;
    choice.router = &router;
    choice.signature = call.callee;
  }
  call.dispatch = &choice;
  call.can_fault = true;
  scope_->calls.try_emplace(choice.router->name, choice.router, call.position);
}

Expression Checker::query(const std::string& function, const Arguments& arguments,
                          Position position) {
  const Type& boolean = elementary("BOOL");
  const std::size_t count = function == "__ISVALIDREF" ? 1 : 2;
  if (arguments.list.size() != count || scope_ == nullptr) {
    fail(position, "{} takes {}", function, count == 1 ? "one variable" : "two variables");
  }
  Expression source = expression(*arguments.list[0], nullptr);
  if (count == 1) {
    if (source.op == Op::dereference && source.operands[0].type->is_reference()) {
      source = Expression(std::move(source.operands[0]));
    } else if (source.op == Op::variable && source.variable->storage == Storage::reference) {
      return make_constant(boolean, {1}, position);
    } else if (!source.type->is_interface()) {
      fail(source.position, "expected a REFERENCE TO, but this is {}", source.type->name);
    }
    return make_node(Op::is_bound, boolean, position, list_of(std::move(source)));
  }
  if (source.type->class_mark == 0 && !source.type->is_interface()) {
    fail(source.position, "expected an interface, but this is {}", source.type->name);
  }
  const Pou& given = *source.type->pou;
  if (!source.type->is_interface()) source = address_of(std::move(source), any_pointer_type());
  module_.has_references = true;
  Expression target = writable_place(*arguments.list[1]);
  const Type& wanted = *target.type;
  const bool wants_interface = function == "__QUERYINTERFACE";
  if (wants_interface ? !wanted.is_interface()
                      : !wanted.holds_raw_pointers || !wanted.is_scalar()) {
    fail(target.position, "expected {}, but this is {}",
         wants_interface ? "an interface" : "a POINTER TO", wanted.name);
  }
  Expression result =
      make_node(Op::query, boolean, position, list_of(std::move(source), std::move(target)));
  result.dispatch = &dispatch_of(wants_interface ? *wanted.pou : given, "", position);
  charge_inheritance(result.dispatch->targets.size(), position);
  return result;
}

}  // namespace vplc::st
