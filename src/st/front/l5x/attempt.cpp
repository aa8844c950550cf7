#include "st/front/l5x/attempt.hpp"

#include <span>

namespace vplc::st::logix {
namespace {

using syntax::Branch;
using syntax::Statement;

bool is_true(const Expression& value) {
  return value.form == Form::boolean && value.text == "TRUE";
}

bool varies(const Expression& subscript) {
  return subscript.form != Form::number;
}

/// Its operands are the function, the number and the count of bits.
bool is_bit_number(const Expression& expression) {
  return expression.form == Form::call && expression.operands[0].text == "LOGIX__INDEX";
}

bool has_subscript(const Expression& expression) {
  const std::span operands = expression.operands;
  return is_bit_number(expression) || std::ranges::any_of(operands, has_subscript) ||
         (expression.form == Form::index && std::ranges::any_of(operands.subspan(1), varies));
}

bool has_any_subscript(const Statement& statement) {
  const auto in_branch = [](const Branch& branch) {
    return std::ranges::any_of(branch.guards, has_subscript) || Attempt::may_fail(branch.body);
  };
  return std::ranges::any_of(statement.operands, has_subscript) ||
         std::ranges::any_of(statement.branches, in_branch) || Attempt::may_fail(statement.body);
}

}  // namespace

bool Attempt::may_fail(const Block& block) {
  return std::ranges::any_of(block, has_any_subscript);
}

Block Attempt::of(Block block) {
  Block all;
  bool may_have_failed = false;
  for (Statement& statement : block) {
    const bool may_fail_here = has_any_subscript(statement);
    for (Branch& branch : statement.branches) branch.body = of(std::move(branch.body));
    statement.body = of(std::move(statement.body));
    if (statement.kind == StatementKind::while_loop) {
      if (may_fail_here) guard_loop(statement);
    } else if (Expression test = in_range(statement); !is_true(test)) {
      all.push_back(coder_.assign(is_sound_, and_then(is_sound_, std::move(test))));
      may_have_failed = true;
    }
    all.push_back(may_have_failed ? coder_.when(is_sound_, {std::move(statement)})
                                  : std::move(statement));
    may_have_failed |= may_fail_here;
  }
  return all;
}

/// The condition moves into the body, where it can be tested before each round.
void Attempt::guard_loop(Statement& loop) {
  const Expression condition = std::exchange(loop.operands[0], is_sound_);
  Block heading = coder_.capture([&] {
    coder_.put("_0 := _1; IF NOT _0 OR_ELSE NOT _2 THEN EXIT; END_IF;",
               {is_sound_, in_range(condition), condition});
  });
  loop.body.insert(loop.body.begin(), heading.begin(), heading.end());
}

/// Of its own operands and conditions, and not of the statements within it.
Expression Attempt::in_range(const Statement& statement) {
  Expression all = coder_.boolean(true);
  for (const Expression& operand : statement.operands)
    all = and_then(std::move(all), in_range(operand));
  std::optional<Expression> choice;
  for (const Branch& branch : statement.branches) {
    for (const Expression& condition : branch.guards)
      choice = choice ? coder_.binary("OR_ELSE", std::move(*choice), condition) : condition;
  }
  return choice ? and_then(std::move(all), in_range(*choice)) : all;
}

Expression Attempt::in_range(const Expression& expression) {
  const std::vector<Expression>& operands = expression.operands;
  Expression all = coder_.boolean(true);
  if (!has_subscript(expression)) return all;
  if (expression.form == Form::binary && has_subscript(operands[1])) {
    const bool is_on_rung = operands[0].form == rung_.form && operands[0].text == rung_.text;
    const bool is_and = expression.text == "AND_THEN" || (expression.text == "AND" && is_on_rung);
    if (is_and || expression.text == "OR_ELSE") {
      const Expression decides = is_and ? coder_.negated(operands[0]) : operands[0];
      return and_then(in_range(operands[0]),
                      coder_.binary("OR_ELSE", decides, in_range(operands[1])));
    }
  }
  for (const Expression& operand : operands) all = and_then(std::move(all), in_range(operand));
  if (is_bit_number(expression))
    return and_then(all, coder_.code("TO_UDINT(_0) < TO_UDINT(_1)", {operands[1], operands[2]}));
  for (std::size_t at = 1; expression.form == Form::index && at < operands.size(); ++at) {
    if (!varies(operands[at])) continue;
    const Expression dimension = coder_.number(static_cast<std::int64_t>(at));
    all = and_then(all, coder_.code("TO_ULINT(TO_LINT(_0)) <= TO_ULINT(UPPER_BOUND(_1, _2))",
                                    {operands[at], operands[0], dimension}));
  }
  return all;
}

Expression Attempt::and_then(Expression first, Expression second) {
  if (is_true(first)) return second;
  if (is_true(second)) return first;
  return coder_.binary("AND_THEN", std::move(first), std::move(second));
}

}  // namespace vplc::st::logix
