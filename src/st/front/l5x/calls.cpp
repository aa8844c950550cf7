// Subroutines and add-on instructions.
//
// A subroutine's parameters are tags of its program, so the caller copies them. Its FUNCTION gives
// the number of the RET that ended it.
#include "st/front/l5x/faults.hpp"
#include "st/front/l5x/values.hpp"

namespace vplc::st::logix {
namespace {

constexpr int kBroken = -1;
constexpr const char* kBreakChange =
    "a BRK here now ends the running FOR, and otherwise does nothing";

/// One of the routines for other modes, if the definition has turned it on.
const Routine* optional_routine(const Scope& add_on, const std::string& name) {
  const bool is_on = add_on.node.attribute(("Execute" + name).c_str()).as_bool();
  return is_on ? add_on.find_routine(name) : nullptr;
}

}  // namespace

std::vector<pugi::xml_node> required_parameters(const Scope& add_on) {
  std::vector<pugi::xml_node> all;
  for (const pugi::xml_node each : add_on.node.child("Parameters")) {
    if (each.attribute("Required").as_bool() || attribute(each, "Usage") == "InOut")
      all.push_back(each);
  }
  return all;
}

Expression Lowering::program_number() {
  return is_in_add_on() && project_.tells_caller ? name(kCaller) : number(scope_.number);
}

Expression Lowering::task_rate() {
  if (is_in_add_on()) return name(kRate);
  const bool is_periodic = upper(attribute(scope_.task, "Type")) == "PERIODIC";
  return number(is_periodic ? rate_of(scope_.task).count() / 1000 : 0);
}

const Routine& Lowering::subroutine() {
  const Routine* routine = texts().empty() ? nullptr : scope_.find_routine(texts()[0]);
  if (scope_.instance != nullptr) fail(here(), "an add-on instruction cannot call a routine");
  if (routine == nullptr) fail(here(), "{} has no such routine", scope_.name);
  return *routine;
}

Expression Lowering::invoke(const Routine& callee, Expression is_in_loop) {
  std::vector<Expression> arguments;
  if (callee.may_break) arguments.push_back(input(kInLoop, std::move(is_in_loop)));
  return call(name(function_of(callee, pass_)), std::move(arguments));
}

void Lowering::prescan(const Routine& callee) {
  const auto is_this_repeat = [&](const Routine::Call& each) {
    return each.is_repeat && each.callee.data() == texts()[0].data();
  };
  if (std::ranges::none_of(routine_.calls, is_this_repeat))
    return put(run(invoke(callee, boolean(false))));
  const auto has_prescan = [](const auto& entry) {
    return optional_routine(entry.second, "Prescan") != nullptr;
  };
  if (std::ranges::any_of(project_.add_ons, has_prescan))
    diagnostics().note_new_change(here(), "this no longer prescans its subroutine a second time");
}

void Lowering::call_subroutine() {
  const Routine& callee = subroutine();
  if (is_prescan()) return prescan(callee);
  const std::size_t inputs = texts().size() > 1 ? read_number(texts()[1], here()).integer : 0;
  const std::size_t given = std::max<std::size_t>(texts().size(), 2) - 2;
  if (inputs > given || inputs < callee.inputs.size())
    fail(here(), "its SBR takes {} inputs", callee.inputs.size());
  // This is how Logix code shuts its controller down, with a code of 990 to 999.
  if (abandons() && &callee == scope_.fault_routine && inputs > 0 && callee.inputs.empty()) {
    diagnostics().note_new_rule(Level::k0_9, here(), "this now raises a major fault of type 4");
    diagnostics().note_unconfirmed(here(),
                                   "this raises a major fault, which no recording confirms");
    return put_if(power, [&] { raise(program_number(), number(kOfProgram), dint(2)); });
  }
  const auto theirs = [&](std::string_view text) {
    return parse_operand(text, here(), callee.language);
  };
  put_if(power, [&] {
    for (std::size_t at = 0; at < callee.inputs.size(); ++at)
      store(place(theirs(callee.inputs[at])), source(2 + at));
    const Expression ending = held(invoke(callee, name(kInLoop)), "DINT");
    if (callee.may_break) {
      diagnostics().note_new_change(here(), kBreakChange);
      put_if(binary("=", ending, number(kBroken)), [&] { break_loop(); });
    }
    std::int64_t count = 0;
    for (const std::vector<std::string_view>& results : callee.results) {
      if (results.size() < given - inputs)
        fail(here(), "a RET of that routine gives only {} results", results.size());
      put_if(binary("=", ending, number(++count)), [&] {
        for (std::size_t at = 0; at < given - inputs; ++at)
          store(tag(2 + inputs + at), evaluate(theirs(results[at])));
      });
    }
  });
}

void Lowering::return_results() {
  const auto own = std::ranges::find(routine_.results, texts());
  if (own != routine_.results.end())
    put(assign(name(routine_.function), number(own - routine_.results.begin() + 1)));
  put(leave());
}

void Lowering::repeat_subroutine() {
  if (is_prescan()) return prescan(subroutine());
  const Expression invocation = invoke(subroutine(), boolean(true));
  put_if(power, [&] {
    put_for({parsed(1), parsed(2), parsed(3), parsed(4)}, capture([&] {
              put("IF _0 = _1 THEN EXIT; END_IF;", {invocation, number(kBroken)});
            }));
  });
}

void Lowering::break_loop() {
  if (scope_.instance != nullptr ||
      &routine_ == scope_.find_routine(attribute(scope_.node, "MainRoutineName")))
    diagnostics().note_new_change(here(), kBreakChange);
  put("IF _2 THEN _0 := _1; RETURN; END_IF;",
      {name(routine_.function), number(kBroken), name(kInLoop)});
}

void Lowering::pass_in_out(const Tag& parameter, const Expression& given,
                           std::vector<Expression>& arguments, Block& afterwards) {
  const DataType& wanted = *parameter.type;
  if (wanted.is(Shape::unknown)) throw CompileError{};
  const bool is_array = wanted.is(Shape::array);
  const bool names_first = is_array && given.form == Form::index && given.operands.size() == 2 &&
                           given.operands[1].form == Form::number && given.operands[1].text == "0";
  const Value value = wanted.name == "MODULE" ? module(given.text)
                                              : evaluate(names_first ? given.operands[0] : given);
  const DataType& type = *value.type;
  if (is_array
          ? type.element != wanted.element || type.dimensions.size() != wanted.dimensions.size()
          : &type != &wanted)
    fail_type(value, fmt::format("{} for '{}'", wanted.name, parameter.name));
  if (!type.is(Shape::boolean)) {
    arguments.insert(arguments.end(),
                     {value.code, value.root != nullptr ? end_of_tag(value) : address(value)});
    return;
  }
  // A bit has no address. It goes back only if changed, since another parameter may reach it too.
  const Expression before = held(read(value), "BOOL");
  const Expression copy = held(before, "BOOL");
  arguments.insert(arguments.end(), {copy, number(0)});
  if (parameter.is_constant()) return;
  afterwards.push_back(when(binary("<>", copy, before), capture([&] { write(value, copy); })));
}

void Lowering::call_add_on(const logix::Scope& add_on) {
  const std::vector<pugi::xml_node> parameters = required_parameters(add_on);
  if (texts().size() != parameters.size() + 1)
    fail(here(), "{} takes {} operands", add_on.name, parameters.size() + 1);
  const Routine* logic = add_on.find_routine("Logic");
  if (logic == nullptr) refuse(here(), "the export lacks the logic of {}", add_on.name);
  put_guarded([&] {
    if (!is_prescan()) subscripts_ = Subscripts::held;
    const Value instance = tag(0, add_on.instance->name);
    std::vector<Expression> arguments{instance.code};
    Block afterwards;
    // What it has written through its InOut parameters stays, even if a fault ends it.
    Block written;
    for (std::size_t at = 1; at < texts().size(); ++at) {
      const std::string_view parameter = attribute(parameters[at - 1], "Name");
      if (const Tag* in_out = add_on.tags.find(parameter)) {
        Block back;
        pass_in_out(*in_out, parsed(at), arguments, back);
        for (Block* list : {&afterwards, &written})
          list->insert(list->end(), back.begin(), back.end());
      } else if (attribute(parameters[at - 1], "Usage") == "Input") {
        const Value input = member_of(instance, parameter);
        store(input, evaluate(parsed(at), input.type));
      } else {
        const Value target = tag(at);
        std::ranges::move(capture([&] { store(target, member_of(instance, parameter)); }),
                          std::back_inserter(afterwards));
      }
    }
    if (project_.tells_caller) arguments.insert(arguments.end(), {program_number(), task_rate()});
    const auto run_all = [&](const Routine* first, const Routine* second) {
      if (abandons()) {
        const Expression ending = held(call(name(first->function), arguments), "DINT");
        Block abandoned = capture([&] {
          for (const syntax::Statement& statement : written) put(statement);
          put("_0.EnableOut := FALSE;", {instance.code});
          abandon();
        });
        return put(when(binary("=", ending, number(kAbandoned)), std::move(abandoned), afterwards));
      }
      if (first != nullptr) put(run(call(name(function_of(*first, pass_)), arguments)));
      if (second != nullptr) put(run(call(name(second->function), arguments)));
      for (const syntax::Statement& statement : afterwards) put(statement);
    };
    put("_0.EnableIn := _1; _0.EnableOut := _1;", {instance.code, power});
    if (is_prescan()) return run_all(logic, optional_routine(add_on, "Prescan"));
    put_if(power, [&] { run_all(logic, nullptr); });
    const Routine* if_false = optional_routine(add_on, "EnableInFalse");
    if (if_false != nullptr && power.text != "TRUE")
      put_if(negated(power), [&] { run_all(if_false, nullptr); });
    power = shown(member(instance.code, "EnableOut"));
  });
}

}  // namespace vplc::st::logix
