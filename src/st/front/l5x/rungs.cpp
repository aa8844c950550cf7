// A rung runs from left to right, and the legs of a branch from the top down. Every instruction
// runs, on a false rung too.
#include <algorithm>

#include "st/front/l5x/instructions.hpp"
#include "st/syntax/findings.hpp"

namespace vplc::st::logix {
namespace {

/// Of the tests that are joined into one expression.
constexpr std::size_t kMostJoined = 40;

/// The tests in it, or more than kMostJoined if it does anything else.
std::size_t count_tests(const Element& element, const Project& project) {
  std::size_t count = element.legs.size();
  for (const Series& leg : element.legs) {
    for (const Element& each : leg) count += count_tests(each, project);
  }
  if (!element.legs.empty()) return count;
  const Instruction* instruction = find_instruction(upper(element.name));
  const bool only_tests = instruction != nullptr && instruction->runs == Runs::as_test &&
                          !project.add_ons.contains(upper(element.name)) &&
                          std::ranges::none_of(element.operands, is_indirect);
  return only_tests ? 1 : kMostJoined + 1;
}

}  // namespace

bool is_indirect(std::string_view operand) {
  for (auto open = operand.find('['); open != std::string_view::npos;
       open = operand.find('[', open + 1)) {
    if (operand.find_first_not_of("0123456789,", open + 1) != operand.find(']', open)) return true;
  }
  return false;
}

syntax::Pou Lowering::lower() {
  if (routine_.error) {
    const bool is_drawn = attribute(routine_.node, "Type") != "ST" && routine_.rungs.empty();
    if (is_drawn && !is_prescan() && project_.trial == nullptr)
      note_unread(routine_.node, diagnostics());
    attempt([&] { throw CompileError(*routine_.error); });
  }
  const auto add_parameter = [&](std::string_view parameter, const DataType& type) -> auto& {
    syntax::Declaration& declared = declare(parameter, "", Section::in_out);
    declared.type = project_.types.spec_of(type, here());
    for (Expression& range : declared.type.arguments) range = node(Form::open_range, "*");
    return declared;
  };
  if (scope_.instance != nullptr) {
    add_parameter(kInstance, *scope_.instance);
    for (const Tag& tag : scope_.tags) {
      add_parameter(tag.variable, *tag.type).constant = tag.is_constant();
      declare(end_parameter(tag), "LINT", Section::input);
    }
    if (project_.tells_caller) {
      for (const std::string_view input : {kCaller, kRate}) declare(input, "DINT", Section::input);
    }
  }
  if (routine_.may_break)
    declare(kInLoop, "BOOL", scope_.instance == nullptr ? Section::input : Section::plain);
  lines_ = routine_.lines;
  zone_ = boolean(!is_prescan());
  if (routine_.has_zones) zone_ = held(zone_, "BOOL");
  Block body = capture([&] {
    for (const Rung& rung : routine_.rungs) lower_rung(rung);
    if (!routine_.error) lower_sheets();
  });
  if (routine_.language == Language::text) body = lower_block(routine_.statements);
  attempt([&] {
    for (syntax::Statement& statement : jumps_.resolve(std::move(body))) put(std::move(statement));
  });
  syntax::Pou unit = take_unit(PouKind::function, function_of(routine_, pass_));
  unit.result = {.names = {unit.name}, .type = {.name = {"DINT", here()}}};
  return unit;
}

/// A routine's first pass has reported all that the others can find.
void Lowering::attempt(const std::function<void()>& step) {
  subscripts_ = Subscripts::plain;
  if (!is_prescan() && !(handles_fault() && routine_.runs)) return project_.attempt(step);
  try {
    step();
  } catch (const CompileError& error) {
    if (project_.is_sound) project_.attempt([&] { throw error; });
  }
}

void Lowering::lower_rung(const Rung& rung) {
  const Scope within(*this, rung.position);
  const Findings::Statement counted(diagnostics().findings(), rung.position);
  if (rung.error) return attempt([&] { throw CompileError(*rung.error); });
  power = is_in_zone_ ? held(shown(zone_), "BOOL") : boolean(!is_prescan());
  Series rest;
  const bool has_label = !rung.elements.empty() && upper(rung.elements[0].name) == "LBL" &&
                         rung.elements[0].operands.size() == 1;
  if (has_label) {
    if (!is_prescan()) attempt([&] { put(jumps_.label(rung.elements[0].operands[0])); });
    rest.assign(rung.elements.begin() + 1, rung.elements.end());
  }
  // A rung is shown to its end, even where its last tests lead to nothing.
  const bool is_shown = diagnostics().keeps_marks();
  attempt([&] { lower_series(has_label ? rest : rung.elements, is_shown); });
  if (is_shown) settle();
}

void Lowering::settle() {
  const bool is_fixed =
      power.form == Form::boolean || (power.form == Form::name && power.text.starts_with("__wire"));
  if (!is_fixed) power = held(std::move(power), "BOOL");
}

void Lowering::lower_series(const Series& series, bool is_followed) {
  for (const Element& element : series) {
    if (power.depth > kMostJoined) settle();
    if (!element.legs.empty()) {
      lower_branch(element, is_followed || &element != &series.back());
      continue;
    }
    const Scope within = enter(
        element.position,
        fmt::format("{}({:.60})", element.name, fmt::to_string(fmt::join(element.operands, ","))));
    Expression after = boolean(false);
    attempt([&] {
      lower_recovering(element);
      if (!is_prescan()) after = std::move(power);
    });
    power = std::move(after);
    if (std::ranges::any_of(element.operands, is_indirect)) settle();
  }
}

void Lowering::lower_branch(const Element& branch, bool is_followed) {
  const bool is_joined = !is_prescan() && count_tests(branch, project_) <= kMostJoined;
  if (!is_joined) settle();
  const Expression entering = power;
  Expression leaving = boolean(false);
  for (const Series& leg : branch.legs) {
    power = is_joined ? boolean(true) : entering;
    lower_series(leg, is_followed);
    if (!is_followed) continue;
    power = either(std::move(leaving), std::move(power));
    if (!is_joined) settle();
    leaving = power;
  }
  power = is_joined ? both(entering, std::move(leaving)) : std::move(leaving);
}

Expression Lowering::all_guards() {
  Expression is_safe = boolean(true);
  for (Expression& guard : guards_)
    is_safe = binary("AND_THEN", std::move(is_safe), std::move(guard));
  return is_safe;
}

void Lowering::put_guarded(const std::function<void()>& write) {
  if (!is_prescan()) return write();
  guards_.clear();
  subscripts_ = Subscripts::guarded;
  Block body = capture(write);
  put_if(all_guards(), [&] {
    for (syntax::Statement& statement : body) put(std::move(statement));
  });
}

void Lowering::lower_instruction(const Element& element) {
  element_ = &element;
  mnemonic_ = upper(element.name);
  const Instruction* instruction = find_instruction(mnemonic_);
  if (const auto add_on = project_.add_ons.find(mnemonic_); add_on != project_.add_ons.end()) {
    settle();
    return call_add_on(add_on->second);
  }
  if (instruction == nullptr || project_.rules < instruction->since ||
      (instruction->needs_axes && !project_.types.has_axes()))
    refuse(here(), "the instruction {} is not supported", mnemonic_);
  if (instruction->operands != kAnyNumber && instruction->operands != element.operands.size())
    fail(here(), "{} takes {} operands", mnemonic_, instruction->operands);
  const auto write = [&] { instruction->lower(*this); };
  if (instruction->runs != Runs::as_test) settle();
  if (instruction->runs == Runs::always) return put_guarded(write);
  if (!is_prescan()) put_if(instruction->runs == Runs::if_true ? power : boolean(true), write);
}

Expression Lowering::parsed(std::size_t at) const {
  return parse_operand(texts().at(at), here(), routine_.language);
}

Value Lowering::tag(std::size_t at, std::string_view type) {
  Value value = tag(at);
  if (value.type->name != type) fail_type(value, fmt::format("a {}", type));
  return value;
}

void Lowering::jump() {
  put(jumps_.jump(texts()[0]));
}

void Lowering::switch_zone() {
  is_in_zone_ = !is_in_zone_;
  put(assign(zone_, is_in_zone_ || is_prescan() ? power : boolean(true)));
}

}  // namespace vplc::st::logix
