// An instruction that would fault is left out, and the fault routines run in its place. The scan
// goes on if they clear the fault, and otherwise stops there.
#include "st/front/l5x/faults.hpp"

#include "st/front/l5x/attempt.hpp"
#include "st/front/l5x/instructions.hpp"
#include "st/front/l5x/values.hpp"
#include "st/prescan.hpp"

namespace vplc::st::logix {
namespace {

/// The operands that an instruction works out once, before it does anything.
std::span<const std::string_view> first_operands(const Element& element) {
  const std::string name = upper(element.name);
  const std::span<const std::string_view> all = element.operands;
  if (name == "FAL" || name == "FSC" || name == "FOR" || name == "SIZE" || name == "SBR") return {};
  if (name != "JSR" || all.size() < 2) return all;
  const auto inputs = static_cast<std::size_t>(read_number(all[1], element.position).integer);
  return all.subspan(2, std::min(inputs, all.size() - 2));
}

}  // namespace

const Tag& fault_log(Project& project) {
  if (const Tag* known = project.own_tags.find("__FaultLog")) return *known;
  const Position position = project.controller.position;
  const DataType& dint = atomic("DINT");
  const DataType& integer = atomic("INT");
  const DataType& type = project.types.structure_of(
      "__FaultLog", {{"Time", &atomic("LINT")},
                     {"Kind", &integer},
                     {"Code", &integer},
                     {"Info", &project.types.array_of(dint, "8", position)},
                     {"MajorEvents", &integer},
                     {"MinorEvents", &integer},
                     {"MajorFaultBits", &dint},
                     {"MinorFaultBits", &dint}});
  return project.own_tags.add(
      {.name = type.name, .type = &type, .position = position, .variable = "__Faults"});
}

syntax::Pou fault_function(Project& project) {
  Coder coder(project.diagnostics, project.controller.position);
  for (const char* input : {"Caller", "Kind", "Code"}) coder.declare(input, "DINT", Section::input);
  const Expression log = coder.name(fault_log(project).variable);
  const Expression stands = coder.code("_0.Kind <> 0 OR _0.Code <> 0", {log});
  // All tasks share the record. If a slice ended here, another task's routine could clear this
  // fault.
  project.holds_tasks = true;
  coder.put("_0 := _0 + 1;", {coder.name(kLogixHolds)});
  project.diagnostics.note_unconfirmed(
      coder.here(),
      "no recording confirms which subscripts of a false rung run a fault routine, or the rung's "
      "state after a cleared fault; test them");
  const bool keeps_scan = project.rules >= Level::k0_9;
  if (keeps_scan) coder.put("_0 := TRUE;", {coder.name(kLogixFaulted)});
  coder.put(
      "_0.Time := LDT_TO_LINT(CURRENT_LDT()) / 1000; _0.Kind := TO_INT(Kind); "
      "_0.Code := TO_INT(Code); _0.MajorEvents := _0.MajorEvents + 1; "
      "_0.MajorFaultBits := _0.MajorFaultBits OR SHL(DINT#1, Kind AND 31);",
      {log});
  const auto run_if = [&](Expression condition, const Routine* routine) {
    if (routine == nullptr) return;
    coder.put_if(std::move(condition), [&] {
      coder.put(coder.run(coder.call(coder.name(function_of(*routine, Pass::fault)), {})));
    });
  };
  for (const auto& [key, program] : project.programs)
    run_if(coder.code("Caller = _0", {coder.number(program.number)}), program.fault_routine);
  run_if(stands, project.controller.fault_routine);
  coder.put("_0 := MAX(_0 - 1, 0);", {coder.name(kLogixHolds)});
  if (keeps_scan) {
    coder.put(coder.assign(coder.name(kLogixFaulted), stands));
    project.diagnostics.note_new_rule(Level::k0_9, coder.here(),
                                      "what a fault routine writes now stays if the fault does, "
                                      "and a fault now ends the add-on instruction that it is in");
  }
  coder.put(coder.assign(coder.name(kFault), coder.negated(stands)));
  syntax::Pou unit = coder.take_unit(PouKind::function, kFault);
  unit.result = {.names = {unit.name}, .type = {.name = {"BOOL", coder.here()}}};
  return unit;
}

void Lowering::raise(Expression program, Expression kind, Expression fault) {
  put(fmt::format("LOGIX__REQUIRE({}(_0, _1, _2));", kFault),
      {std::move(program), std::move(kind), std::move(fault)});
  if (abandons()) abandon();
}

void Lowering::abandon() {
  if (is_in_add_on()) put("_0 := _1; RETURN;", {name(routine_.function), number(kAbandoned)});
}

void Lowering::require(Expression condition, int fault) {
  if (!recovers()) return put("LOGIX__REQUIRE(_0);", {std::move(condition)});
  put_if(negated(std::move(condition)), [&] { raise(fault); });
}

Expression Lowering::in_range(std::span<const Expression> operands) {
  guards_.clear();
  subscripts_ = Subscripts::guarded;
  for (const Expression& operand : operands) evaluate(operand);
  subscripts_ = Subscripts::plain;
  return all_guards();
}

void Lowering::put_attempt(Block block, Expression may_begin, const Expression& rung) {
  const Expression is_sound = held(std::move(may_begin), "BOOL");
  put(when(is_sound, Attempt(*this, is_sound, rung).of(std::move(block))));
  put_if(negated(is_sound), [&] { raise(kOutOfRange); });
}

void Lowering::lower_recovering(const Element& element) {
  if (!recovers()) return lower_instruction(element);
  if (project_.rules < Level::k0_9) return lower_after_test(element);
  const std::string key = upper(element.name);
  const Instruction* instruction = project_.add_ons.contains(key) ? nullptr : find_instruction(key);
  const bool is_test = instruction != nullptr && instruction->runs == Runs::as_test;
  std::vector<Expression> indirect;
  for (const std::string_view text : element.operands) {
    if (is_indirect(text)) indirect.push_back(parse_operand(text, here(), routine_.language));
  }
  if (is_test && indirect.empty()) return lower_instruction(element);
  settle();
  const Expression before = power;
  Block block = capture([&] {
    lower_instruction(element);
    settle();
  });
  if (!Attempt::may_fail(block)) {
    for (syntax::Statement& statement : block) put(std::move(statement));
    return;
  }
  const Expression after =
      held(is_test || instruction == nullptr ? boolean(false) : before, "BOOL");
  block.push_back(assign(after, power));
  // These do their work before they store its result, and must be left out as a whole.
  const bool stores_last = instruction == nullptr || key == "OSR" || key == "OSF";
  put_attempt(std::move(block),
              stores_last ? code("NOT _0 OR_ELSE _1", {before, in_range(indirect)}) : boolean(true),
              before);
  power = after;
}

void Lowering::lower_after_test(const Element& element) {
  std::vector<Expression> operands;
  for (const std::string_view text : first_operands(element)) {
    if (is_indirect(text)) operands.push_back(parse_operand(text, here(), routine_.language));
  }
  if (operands.empty()) return lower_instruction(element);
  const std::string key = upper(element.name);
  const Instruction* instruction = project_.add_ons.contains(key) ? nullptr : find_instruction(key);
  const Runs runs = key == "JSR"             ? Runs::if_true
                    : instruction == nullptr ? Runs::as_test
                                             : instruction->runs;
  settle();
  const Expression before = power;
  const Expression after = held(runs == Runs::as_test ? boolean(false) : before, "BOOL");
  Expression is_sound = in_range(operands);
  Block faulty = capture(
      [&] { put_if(runs == Runs::if_true ? before : boolean(true), [&] { raise(kOutOfRange); }); });
  Block sound = capture([&] {
    lower_instruction(element);
    put(assign(after, power));
  });
  put(when(std::move(is_sound), std::move(sound), std::move(faulty)));
  power = after;
}

}  // namespace vplc::st::logix
