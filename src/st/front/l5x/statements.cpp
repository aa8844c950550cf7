// The Structured Text of Logix.
#include "st/front/l5x/attempt.hpp"
#include "st/front/l5x/faults.hpp"
#include "st/syntax/findings.hpp"

namespace vplc::st::logix {

Block Lowering::lower_block(const Block& source) {
  return capture([&] {
    for (const syntax::Statement& statement : source) {
      const Scope within(*this, routine_.lines.at(statement.position.line));
      const Findings::Statement counted(diagnostics().findings(), here());
      attempt([&] { lower_statement(statement); });
    }
  });
}

void Lowering::lower_statement(const syntax::Statement& source) {
  if (source.kind == StatementKind::call) {
    power = boolean(!is_prescan());
    return lower_recovering(instruction_of(source));
  }
  if (source.kind == StatementKind::assignment) {
    if (is_prescan() && !source.binds) return;
    const auto write = [&] {
      const Value target = place(source.operands[0]);
      const Expression nothing = target.type->capacity != 0 ? node(Form::string, "''") : number(0);
      store_result(target, evaluate(is_prescan() ? nothing : source.operands[1], target.type));
    };
    if (!recovers()) return put_guarded(write);
    if (project_.rules >= Level::k0_9) {
      Block block = capture(write);
      if (Attempt::may_fail(block)) return put_attempt(std::move(block), boolean(true));
      for (syntax::Statement& each : block) put(std::move(each));
      return;
    }
    Expression is_sound = in_range(source.operands);
    if (is_sound.form == Form::boolean) return write();
    Block faulty = capture([&] { raise(kOutOfRange); });
    return put(when(std::move(is_sound), capture(write), std::move(faulty)));
  }
  if (!source.branches.empty()) return lower_choice(source);
  Block body = lower_block(source.body);
  if (is_prescan()) {
    for (syntax::Statement& each : body) put(std::move(each));
  } else if (source.kind == StatementKind::for_loop) {
    put_for(source.operands, std::move(body));
  } else if (source.kind == StatementKind::exit_loop) {
    put({source.kind, here()});
  } else if (source.kind != StatementKind::case_of) {
    put({source.kind, here(), {truth(evaluate(source.operands[0]))}, {}, std::move(body)});
  }
}

/// The prescan goes through every arm.
void Lowering::lower_choice(const syntax::Statement& source) {
  syntax::Statement choice{source.kind, here()};
  for (const syntax::Branch& arm : source.branches) {
    Block& body = choice.branches.emplace_back(syntax::Branch{{}, lower_block(arm.body)}).body;
    if (!is_prescan()) continue;
    for (syntax::Statement& each : body) put(std::move(each));
  }
  if (is_prescan()) return;
  const bool is_case = source.kind == StatementKind::case_of;
  if (is_case) choice.operands.push_back(case_label(source.operands[0]));
  for (std::size_t at = 0; at < source.branches.size(); ++at) {
    for (const Expression& guard : source.branches[at].guards)
      choice.branches[at].guards.push_back(is_case ? case_label(guard) : truth(evaluate(guard)));
  }
  put(std::move(choice));
}

Expression Lowering::case_label(const Expression& source) {
  if (source.form == Form::range)
    return node(Form::range, "", {case_label(source.operands[0]), case_label(source.operands[1])});
  const Value value = evaluate(source);
  if (value.type->is(Shape::real)) refuse(here(), "a CASE of a REAL is not supported; use IF");
  return convert(value, atomic("LINT"));
}

/// The end and the step are read again in each round.
void Lowering::put_for(const std::vector<Expression>& heading, Block body) {
  const Value counter = place(heading[0]);
  if (!counter.type->is(Shape::integer)) fail_type(counter, "an integer to count in");
  const Value end = evaluate(heading[2]);
  const Expression step = convert(evaluate(heading[3]), atomic("DINT"));
  store(counter, evaluate(heading[1]));
  const Value next = evaluate(binary("+", heading[0], heading[3]));
  body.push_back(assign(counter.code, convert(next, *counter.type)));
  const Expression goes_on =
      code("SEL(_0 < 0, _1, _2)", {step, compare("<=", counter, end), compare(">=", counter, end)});
  put({StatementKind::while_loop, here(), {goes_on}, {}, std::move(body)});
}

}  // namespace vplc::st::logix
