#include <algorithm>

#include "st/check/axes.hpp"
#include "st/check/checker.hpp"
#include "st/check/gap_finder.hpp"
#include "st/check/operations.hpp"
#include "st/front/text/unsupported.hpp"

namespace vplc::st {
namespace {

bool is_written_alike(const syntax::Expression& one, const syntax::Expression& other) {
  return one.form == other.form && upper(one.text) == upper(other.text) &&
         std::ranges::equal(one.operands, other.operands, is_written_alike);
}

void inherit_jumps(Statement& outer, const Block& body) {
  outer.exits |= std::ranges::any_of(body, &Statement::exits);
  outer.returns |= std::ranges::any_of(body, &Statement::returns);
}

/// An EXIT of the loop that has this body.
bool has_exit(const Block& body) {
  return std::ranges::any_of(body, [](const Statement& each) {
    return each.kind == StatementKind::exit_loop ||
           std::ranges::any_of(each.branches, has_exit, &Branch::body);
  });
}

}  // namespace

Block Checker::block(const syntax::Block& source) {
  Block result;
  for (const syntax::Statement& item : source) {
    const Findings::Statement counted(diagnostics_.findings(), item.position);
    diagnostics_.attempt([&] {
      std::optional<Block> several = expand_action(item);
      if (!several) return result.push_back(statement(item));
      std::ranges::move(*several, std::back_inserter(result));
    });
    if (counted.has_failed()) gaps_->study(item);
  }
  return result;
}

Statement Checker::statement(const syntax::Statement& source) {
  Statement result{source.kind, source.position};
  switch (source.kind) {
    case StatementKind::assignment:
      check_assignment(source, result);
      break;
    case StatementKind::call:
      result.operands.push_back(settle(bare(source.operands[0], nullptr), nullptr));
      break;
    case StatementKind::if_then:
      check_if(source, result);
      break;
    case StatementKind::case_of:
      check_case(source, result);
      break;
    case StatementKind::for_loop:
    case StatementKind::while_loop:
    case StatementKind::repeat_loop:
      check_loop(source, result);
      break;
    case StatementKind::exit_loop:
    case StatementKind::continue_loop:
      if (loop_depth_ == 0) fail(source.position, "EXIT and CONTINUE belong inside a loop");
      result.exits = true;
      break;
    case StatementKind::return_now:
      result.returns = true;
      break;
  }
  for (const Expression& operand : result.operands) result.size += operand.size;
  for (const Branch& branch : result.branches) {
    result.size += (branch.condition ? branch.condition->size : 1) + size_of(branch.body);
  }
  result.size += size_of(result.body);
  warn_of_statement(source, result);
  return result;
}

void Checker::check_assignment(const syntax::Statement& source, Statement& result) {
  const Position position = source.operands[0].position;
  type_wire(source);
  Expression target = designator(source.operands[0]);
  // The property that chooses it would be read twice, and might choose another.
  if (source.is_read_again && target.has_call) fail_unsupported(position, "(:=)");
  if (target.op == Op::routine) {
    // A property that is a reference can also be written through.
    const Member* setter = find_member(target, syntax::Role::setter);
    const Member* accessor = setter != nullptr ? setter : find_member(target, syntax::Role::getter);
    const bool refers =
        accessor != nullptr &&
        complete(*routine_of(*accessor->origin, *accessor).variables.begin()).type->is_reference();
    if (source.binds && !refers) fail(position, "REF= needs a REFERENCE TO on its left");
    if (source.binds || !refers) {
      Arguments arguments{{&source.operands[1]}};
      result.kind = StatementKind::call;
      result.operands.push_back(call_member(std::move(target), syntax::Role::setter, arguments));
      return;
    }
  }
  if (source.binds && !target.type->is_reference()) {
    fail(position, "REF= needs a REFERENCE TO on its left");
  }
  target = require_writable(source.binds ? std::move(target) : follow(std::move(target)), position);
  Expression value = expression_as(source.operands[1], *target.type, receiver_of(target));
  // A diagram may lead an in-out pin back to its own variable.
  if (target.has_call || !is_written_alike(source.operands[0], source.operands[1]))
    refuse_copy_of_axes(*target.type, position);
  note_overwritten(*target.type);
  result.operands = list_of(std::move(target), std::move(value));
}

void Checker::check_if(const syntax::Statement& source, Statement& result) {
  for (const syntax::Branch& arm : source.branches) {
    Branch& branch = result.branches.emplace_back();
    if (!arm.guards.empty()) {
      diagnostics_.attempt(
          [&] { branch.condition = expression_as(arm.guards[0], elementary("BOOL")); });
    }
    branch.body = block(arm.body);
    inherit_jumps(result, branch.body);
  }
}

void Checker::check_case(const syntax::Statement& source, Statement& result) {
  const Type* root = nullptr;
  const bool is_sound = diagnostics_.attempt([&] {
    Expression selector = settle(expression(source.operands[0], nullptr), nullptr);
    root = &selector.type->root();
    if (!root->is(Kind::boolean) && !root->is(Kind::character)) {
      selector = require_integer(std::move(selector), "the value of a CASE");
    }
    result.operands.push_back(std::move(selector));
  });
  if (!is_sound) {
    for (const syntax::Branch& arm : source.branches) block(arm.body);
    throw CompileError{};
  }
  const Type& type = *root;
  std::map<Integer, Integer> taken;  // The start of each range, by its end.
  for (const syntax::Branch& arm : source.branches) {
    Branch& branch = result.branches.emplace_back();
    for (const syntax::Expression& label : arm.guards) {
      diagnostics_.attempt([&] {
        const Type& wanted =
            label.form == syntax::Form::number && type.is(Kind::enumeration) ? *type.element : type;
        const Integer single =
            label.form == syntax::Form::range ? 0 : constant_of(label, wanted).integer;
        const auto [low, high] = label.form == syntax::Form::range ? resolve_range(label, wanted)
                                                                   : std::pair(single, single);
        if (const auto other = taken.lower_bound(low);
            other != taken.end() && other->second <= high) {
          fail(label.position, "an earlier label of this CASE covers {}",
               std::max(low, other->second));
        }
        taken[high] = low;
        branch.labels.emplace_back(low, high);
      });
    }
    branch.body = block(arm.body);
    inherit_jumps(result, branch.body);
  }
}

void Checker::check_for_heading(const syntax::Statement& source, Statement& result) {
  Expression counter = writable_place(source.operands[0]);
  const Type& type = counter.type->root();
  if (!type.is_integer() || counter.op == Op::part) {
    fail(counter.position, "the counter of a FOR must be an integer variable, but this is {}",
         type.name);
  }
  const auto limit = [&](const syntax::Expression& value) {
    return require_integer(expression(value, &type), "the end and step of a FOR");
  };
  Expression start = expression_as(source.operands[1], type);
  Expression end = limit(source.operands[2]);
  Expression step = source.operands.size() > 3 ? limit(source.operands[3])
                                               : make_constant(type, {1}, source.position);
  if (step.is_constant() && step.value.integer == 0)
    fail(step.position, "the step of a FOR cannot be 0");
  const Tool tool = tool_at(source.position);
  if (tool == Tool::codesys && step.has_call) {
    fail(step.position,
         "CODESYS makes this call several times in each round; put the step in a variable");
  }
  result.rereads_limits = (tool == Tool::codesys || tool == Tool::openplc) &&
                          !(end.is_constant() && step.is_constant());
  if (result.rereads_limits)
    diagnostics_.note_new_change(source.position, "this now reads its end and step in each round");
  result.operands = list_of(std::move(counter), std::move(start), std::move(end), std::move(step));
}

void Checker::check_loop(const syntax::Statement& source, Statement& result) {
  const bool sound = diagnostics_.attempt([&] {
    if (source.kind == StatementKind::for_loop) return check_for_heading(source, result);
    result.operands.push_back(expression_as(source.operands[0], elementary("BOOL")));
  });
  const Variable* counter =
      sound && source.kind == StatementKind::for_loop ? root_variable(result.operands[0]) : nullptr;
  const std::uint32_t writes_before = counter != nullptr ? counter->writes : 0;
  ++loop_depth_;
  result.body = block(source.body);
  --loop_depth_;
  result.assigns_counter = counter == nullptr || counter->writes != writes_before ||
                           (counter->storage == Storage::member && self()->is_class);
  result.returns = std::ranges::any_of(result.body, &Statement::returns);
  if (sound && source.kind == StatementKind::for_loop && has_codesys_corners(source.position))
    check_for_limit(result);
}

/// In CODESYS the counter goes round. A loop that nothing else ends would hang there, so it can
/// just as well end at the limit.
void Checker::check_for_limit(Statement& loop) {
  const Type& type = loop.operands[0].type->root();
  const Expression& start = loop.operands[1];
  const Expression& end = loop.operands[2];
  const Expression& step = loop.operands[3];
  const Integer stride = step.value.integer;
  const bool has_constant_end = end.is_constant() && step.is_constant();
  if (has_constant_end) {
    Integer after = end.value.integer + stride;
    if (start.is_constant()) after -= (after - start.value.integer) % stride;
    const bool is_skipped = start.is_constant() &&
                            (stride > 0) == (start.value.integer > end.value.integer) &&
                            start.value.integer != end.value.integer;
    if (is_skipped || (stride > 0 ? after <= type.high : after >= type.low)) return;
  }
  if (loop.returns || has_exit(loop.body)) {
    diagnostics_.note_new_rule(
        Level::k0_8, loop.position,
        "at the limit of its type, this counter now goes round, as in CODESYS");
    loop.goes_round = loop.rereads_limits = true;
  } else if (has_constant_end && !loop.assigns_counter) {
    fail(loop.position,
         "this counter passes the limit of {}, where CODESYS goes round; give it a wider type, or "
         "one with a sign",
         type.name);
  }
}

}  // namespace vplc::st
