#include "st/emit/emitter.hpp"
#include "st/limits.hpp"

namespace vplc::st {

std::string Emitter::call(const Expression& source) {
  const Pou& callee = *source.callee;
  std::optional<Place> instance;
  if (callee.instance_type != nullptr) instance = checked_place(source.operands[0]);
  const auto arguments = std::span(source.operands).subspan(instance ? 1 : 0);
  const bool has_calls = std::ranges::any_of(arguments, [](const Expression& argument) {
    return argument.op == Op::argument && argument.has_call;
  });
  std::map<const Variable*, std::string> passed;
  for (const Expression& argument : arguments) {
    if (argument.op != Op::argument) continue;
    const Variable& parameter = *argument.variable;
    if (parameter.storage == Storage::local || parameter.storage == Storage::reference) {
      passed[&parameter] = pass(argument, has_calls);
    } else {
      const std::string given = copied(argument.operands[0]);
      write(instance && parameter.storage == Storage::member ? member_place(*instance, parameter)
                                                             : variable_place(parameter),
            given);
    }
  }
  CArguments list;
  std::map<const Variable*, Place> results;
  for (const Variable& variable : callee.variables) {
    const Type& type = *variable.type;
    const bool is_default =
        variable.storage == Storage::local && variable.section == Section::input;
    if (passed.contains(&variable)) {
      list[upper(variable.name)] = passed[&variable];
    } else if (is_default || is_returned(callee, variable)) {
      const Place& room = results[&variable] =
          type.is_scalar() ? Place{temporary(types_.stored(type), "0"), &type} : scratch(type);
      if (is_default) initialise(room, initial_bytes(variable));
      const bool by_value = is_default && (type.is_scalar() || type.is(Kind::string));
      list[upper(variable.name)] = by_value ? read(room) : "&" + room.lvalue;
    }
  }
  if (slicing_) {
    // A call that resumes has its strings already, and what they were made from is gone.
    for (const Variable& variable : callee.variables) {
      const auto given = list.find(upper(variable.name));
      if (given == list.end() || !variable.type->is(Kind::string) ||
          variable.storage != Storage::local || variable.section != Section::input)
        continue;
      given->second = fmt::format("(SLICE->resumes ? view(m, 0, 1) : {})", given->second);
    }
  }
  const bool sets_up = instance && pou_->name == kStarterName && starting_.contains(pou_) &&
                       callee.name != kStarterName;
  if (sets_up) line("TELL(sets_up, {}, {});", instance->lvalue, instance->type->size);
  if (source.dispatch != nullptr && instance) {
    dispatch(source, *instance, list);
  } else {
    if (instance) mark_parts(*instance, routine_of(callee).instance_writes);
    invoke(callee, (instance ? ", &" + instance->lvalue : "") + listed(callee, list),
           source.position);
  }
  if (sets_up) line("TELL(sets_up, {}, 0);", instance->lvalue);
  for (const Expression& output : arguments) {
    if (output.op != Op::output) continue;
    const Variable& variable = *output.variable;
    deliver(output, read(variable.storage == Storage::located ? variable_place(variable)
                         : instance && variable.storage == Storage::member
                             ? member_place(*instance, variable)
                             : results.at(&variable)));
  }
  return callee.result != nullptr ? read(results.at(callee.result)) : "";
}

void Emitter::invoke(const Pou& callee, const std::string& list, Position position) {
  const Routine& routine = routine_of(callee);
  const bool pauses = slicing_ && can_pause(callee);
  const Pause pause = pauses ? plan_pause() : Pause();
  if (pauses) resume_at(pause);
  if (!slicing_) {
    routine_.cost += routine.cost;
    routine_.work = std::min(routine_.work + routine.work, kUnbounded);
  }
  routine_.can_fault |= routine.can_fault;
  routine_.most_steps = std::min(routine_.most_steps + routine.most_steps, kUnbounded);
  const auto frame = guarded_.find(&callee);
  if (frame != guarded_.end()) {
    line("REQUIRE((AT(u64, {}) += {}) <= {}, FAULT_STEPS, {});", kStackCountAt, frame->second,
         kMaxStackBytes,
         site(position,
              fmt::format("these calls need over the limit of {} bytes of stack", kMaxStackBytes)));
  }
  const std::string call = fmt::format("{}{})", call_of(callee, position), list);
  line("{}({});", routine.can_fault ? "TRY" : "", pauses ? pausing_call(pause, call) : call);
  if (slicing_ && !pauses) count_whole_call(routine);
  if (frame != guarded_.end()) line("AT(u64, {}) -= {};", kStackCountAt, frame->second);
}

std::string Emitter::listed(const Pou& callee, const CArguments& arguments) {
  std::string list;
  for (const Variable& variable : callee.variables) {
    if (variable.storage != Storage::local && variable.storage != Storage::reference) continue;
    const auto argument = arguments.find(upper(variable.name));
    if (argument != arguments.end()) list += ", " + argument->second;
  }
  return list;
}

std::string Emitter::pass(const Expression& argument, bool calls_follow) {
  const Type& type = *argument.type;
  const Expression& given = argument.operands[0];
  if (argument.variable->storage == Storage::reference) {
    if (type.is(Kind::string) && (given.is_constant() || given.type->size < type.size)) {
      const Place copy = scratch(type);
      write(copy, value(given));
      return "(void *)&" + copy.lvalue;
    }
    const Place target = checked_place(given);
    if (type.is(Kind::open_array)) return pass_open_array(type, target);
    if (type.size <= kSmallBytes) mark(target);
    return "(void *)&" + target.lvalue;
  }
  const std::string text = copied(given, calls_follow || type.is_scalar());
  return type.is_scalar() || type.is(Kind::string) ? text : "&" + text;
}

std::string Emitter::pass_open_array(const Type& parameter, const Place& array) {
  if (array.type->is(Kind::open_array)) return array.lvalue;
  std::string bounds;
  const Type* dimension = array.type;
  for (std::uint32_t at = 0; at < parameter.rank; ++at, dimension = dimension->element) {
    bounds += fmt::format("{{{}, {}}}, ", dimension->low, dimension->high);
  }
  return temporary("open_array", fmt::format("{{(u8 *)&{}, {{{}}}}}", array.lvalue, bounds));
}

void Emitter::deliver(const Expression& output, std::string produced) {
  const Place target = checked_place(output.operands[0]);
  produced_ = std::move(produced);
  const std::string result = copied(output.operands[1]);
  if (target.type->class_mark != 0) return copy_instance(target, result);
  write(target, result);
}

/// A call that is not enabled gives the initial value of its type.
std::string Emitter::enabled(const Expression& source) {
  const Type& type = *source.type;
  const std::string enable = temporary("u8", value(source.operands[0]));
  const auto pass_on = [&] {
    for (const Expression& out : std::span(source.operands).subspan(2))
      write(checked_place(out), enable);
  };
  std::optional<Place> result;
  if (!type.is(Kind::nothing)) {
    result = type.is_scalar() ? Place{temporary(types_.stored(type), "0"), &type} : scratch(type);
    initialise(*result, initial_bytes(type));
  }
  line("if ({}) {{", enable);
  in_scope([&] {
    const std::string produced = value(source.operands[1]);
    if (result) write(*result, produced);
  });
  line("}}");
  // Only now, since an input may name the same variable.
  if (source.operands.size() > 2) {
    line("{}{{", source.value.integer != 0 ? "else " : "");
    in_scope(pass_on);
    line("}}");
  }
  return result ? read(*result) : "";
}

}  // namespace vplc::st
