#include <algorithm>
#include <utility>

#include "st/front/text/parser.hpp"
#include "st/front/text/unsupported.hpp"
#include "st/limits.hpp"
#include "st/syntax/findings.hpp"

namespace vplc::st::syntax {
namespace {

Statement assignment(Expression target, Expression value) {
  Statement statement{StatementKind::assignment, target.position};
  statement.operands.push_back(std::move(target));
  statement.operands.push_back(std::move(value));
  return statement;
}

Statement when(Position position, Expression condition, Block body) {
  Statement statement{StatementKind::if_then, position};
  statement.branches.push_back({{std::move(condition)}, std::move(body)});
  return statement;
}

bool has_call(const Expression& value) {
  return value.form == Form::call || std::ranges::any_of(value.operands, has_call);
}

}  // namespace

Block Parser::parse_block(bool in_case) {
  const NestingGuard guard(block_depth_, kMaxNesting, peek().position);
  Block block;
  while (!at_top_level() && !at_member_end() && !(in_case && at_case_label()) &&
         !at_misspelt_end() && !at_misspelt_elsif() &&
         !at_any({"ELSE", "ELSIF", "UNTIL", "END_IF", "END_CASE", "END_FOR", "END_WHILE",
                  "END_REPEAT", "END_PROGRAM", "END_FUNCTION", "END_FUNCTION_BLOCK"})) {
    if (accept(";")) continue;
    if (peek().kind == TokenKind::code) {
      add_code(std::move(*take().code), block);
      continue;
    }
    const std::size_t start = next_;
    if (diagnostics_.attempt([&] { block.push_back(parse_statement()); })) continue;
    if (Findings* const findings = diagnostics_.findings()) findings->skip(1);
    if (next_ == start) take();
    skip_past_semicolon();
  }
  return block;
}

Block Parser::parse_statements() {
  Block block = parse_block();
  if (peek().kind != TokenKind::end) fail_expecting("a statement");
  return block;
}

void Parser::add_code(Code code, Block& block) {
  std::ranges::move(code.charts, std::back_inserter(made_charts_));
  std::ranges::move(code.body, std::back_inserter(block));
  for (Declaration& variable : code.variables) {
    (variable.section == Section::temporary ? made_temporaries_ : made_variables_)
        .push_back(std::move(variable));
  }
  saw_eno_ |= code.mentions_eno;
}

void Parser::declare_made_variables(Pou& unit) {
  std::ranges::move(std::exchange(made_charts_, {}), std::back_inserter(unit.charts));
  std::ranges::move(std::exchange(made_temporaries_, {}), std::back_inserter(unit.variables));
  if (unit.role == Role::none)
    std::ranges::move(std::exchange(made_variables_, {}), std::back_inserter(unit.variables));
}

bool Parser::at_case_label() const {
  if (peek().kind == TokenKind::keyword) return at_any({"TRUE", "FALSE"});
  if (peek().kind != TokenKind::name && !at("."))
    return peek().kind != TokenKind::address && !at(";");
  std::size_t after = at(".") ? 0 : 1;
  while (at(".", after)) after += 2;
  return at(":", after) || at(",", after) || at("..", after) || at("+", after) || at("-", after);
}

Statement Parser::parse_statement() {
  Statement statement{.position = peek().position};
  if (accept("IF")) {
    parse_if(statement);
  } else if (accept("CASE")) {
    parse_case(statement);
  } else if (accept("FOR")) {
    parse_for(statement);
  } else if (accept("WHILE")) {
    statement.kind = StatementKind::while_loop;
    statement.operands.push_back(parse_heading("DO"));
    statement.body = parse_block();
    close_statement("END_WHILE", statement);
  } else if (accept("REPEAT")) {
    statement.kind = StatementKind::repeat_loop;
    statement.body = parse_block();
    expect("UNTIL");
    statement.operands.push_back(parse_expression());
    accept(";");
    close_statement("END_REPEAT", statement);
  } else {
    parse_simple(statement);
    expect(";");
  }
  return statement;
}

void Parser::parse_simple(Statement& statement) {
  if (accept("EXIT")) {
    statement.kind = StatementKind::exit_loop;
  } else if (accept("CONTINUE")) {
    statement.kind = StatementKind::continue_loop;
  } else if (accept("RETURN")) {
    statement.kind = StatementKind::return_now;
  } else {
    refuse_unsupported();
    if (peek().kind != TokenKind::name && peek().kind != TokenKind::address && !at(".")) {
      fail_expecting("a statement");
    }
    statement.operands.push_back(parse_postfix());
    if (statement.operands[0].form == Form::call && !at(":=")) return;
    if (at(";"))
      fail(peek().position,
           "expected ':=', but found ';'. A name alone is not supported as a statement; delete it, "
           "or add () to call it");
    if (at("REF") && at("=", 1)) {
      next_ += 2;
      statement.kind = StatementKind::assignment;
      statement.binds = true;
      statement.operands.push_back(parse_expression());
      return;
    }
    at_set_or_reset() ? parse_set_or_reset(statement) : parse_assignment(statement);
  }
}

/// `a := b := c` is `b := c`, and then `a := b`.
void Parser::parse_assignment(Statement& statement) {
  statement.kind = StatementKind::assignment;
  std::vector<Expression>& chain = statement.operands;
  expect(":=");
  do {
    if (chain.size() > 1 && has_call(chain.back())) fail_unsupported(chain.back().position, "(:=)");
    chain.push_back(parse_expression());
  } while (accept(":="));
  if (chain.size() == 2) return;
  Block steps;
  for (std::size_t at = chain.size() - 1; at > 0; --at) {
    steps.push_back(assignment(chain[at - 1], std::move(chain[at])));
    steps.back().is_read_again = at > 1;
  }
  statement =
      when(statement.position, {Form::boolean, statement.position, "TRUE"}, std::move(steps));
}

bool Parser::at_set_or_reset() const {
  return at_any({"S", "R"}) && at("=", 1) && peek().end == peek(1).position;
}

/// In `a S= b R= c`, the last operand sets `a` and resets `b`.
void Parser::parse_set_or_reset(Statement& statement) {
  Expression last = std::move(statement.operands[0]);
  Block steps;
  while (at_set_or_reset()) {
    Expression value{Form::boolean, peek().position, at("S") ? "TRUE" : "FALSE"};
    take();
    take();
    steps.push_back(assignment(std::exchange(last, parse_expression()), std::move(value)));
  }
  statement = when(statement.position, std::move(last), std::move(steps));
}

/// An expression and the keyword after it. Recovers by itself, so that the body is still parsed
/// as a body and its END_ keyword raises no second error.
Expression Parser::parse_heading(std::string_view closing) {
  Expression value;
  if (!diagnostics_.attempt([&] {
        value = parse_expression();
        if (at(":=") && closing != ":=") fail_unsupported(peek().position, "(:=)");
        expect(closing);
      })) {
    while (!at_top_level() && !accept(closing) && !accept(";")) take();
  }
  return value;
}

void Parser::close_statement(std::string_view closing, const Statement& statement) {
  if (accept_end(closing)) return;
  diagnostics_.attempt([&] {
    fail_expecting(fmt::format("{} for the {} on line {}", closing, closing.substr(4),
                               statement.position.line));
  });
}

void Parser::parse_if(Statement& statement) {
  statement.kind = StatementKind::if_then;
  do {
    Branch& branch = statement.branches.emplace_back();
    branch.guards.push_back(parse_heading("THEN"));
    branch.body = parse_block();
  } while (accept_elsif());
  if (accept("ELSE")) statement.branches.push_back({{}, parse_block()});
  close_statement("END_IF", statement);
}

void Parser::parse_case(Statement& statement) {
  statement.kind = StatementKind::case_of;
  statement.operands.push_back(parse_heading("OF"));
  while (peek().kind != TokenKind::end && at_case_label()) {
    Branch& branch = statement.branches.emplace_back();
    branch.guards = parse_list(&Parser::parse_range, ":");
    if (branch.guards.empty()) fail(statement.position, "a branch of this CASE has no label");
    branch.body = parse_block(true);
  }
  if (accept("ELSE")) statement.branches.push_back({{}, parse_block()});
  close_statement("END_CASE", statement);
}

void Parser::parse_for(Statement& statement) {
  statement.kind = StatementKind::for_loop;
  statement.operands.push_back(parse_heading(":="));
  statement.operands.push_back(parse_heading("TO"));
  statement.operands.push_back(parse_expression());
  if (accept("BY")) statement.operands.push_back(parse_expression());
  diagnostics_.attempt([&] { expect("DO"); });
  statement.body = parse_block();
  close_statement("END_FOR", statement);
}

}  // namespace vplc::st::syntax
