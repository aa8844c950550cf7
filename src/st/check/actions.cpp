// The statements about actions that stand for others, once it is known what their names mean.
#include "st/check/checker.hpp"
#include "st/check/operations.hpp"

namespace vplc::st {

using syntax::Form;

std::optional<Block> Checker::expand_action(const syntax::Statement& source) {
  if (source.is_association) {
    const Expression target = designator(source.operands[0]);
    if (target.op == Op::routine)
      return block(
          source.branches[find_member(target, syntax::Role::method) != nullptr ? 0 : 1].body);
    const Type& type = target.type->is_reference() ? *target.type->element : *target.type;
    if (!type.is(Kind::boolean) && !type.is(Kind::block))
      fail(target.position, "expected an ACTION or a BOOL variable, but this is {}", type.name);
    const Variable* const root =
        target.type->is(Kind::boolean) && is_place(target) ? root_variable(target) : nullptr;
    if (root != nullptr && root->storage != Storage::local && root->storage != Storage::reference &&
        self() != nullptr)
      module_.action_variables.insert(upper(self()->name + '.' + written_path(source.operands[0])));
    if (type.is(Kind::boolean) && self() != nullptr &&
        (root == nullptr || root->storage != Storage::local)) {
      auto& steps =
          module_.action_steps[upper(self()->name) + '.' + upper(source.operands[1].text)];
      for (const syntax::Expression& step : std::span(source.operands).subspan(2))
        steps.insert(upper(step.text));
    }
    return block(source.branches[type.is(Kind::block) ? 0 : 1].body);
  }
  // CODESYS lets the call of an action connect the parameters of its block.
  if (source.kind != StatementKind::call || source.operands[0].operands.size() < 2)
    return std::nullopt;
  const syntax::Expression& callee = source.operands[0].operands[0];
  if (callee.form != Form::member || !action_names_.contains(upper(callee.text)))
    return std::nullopt;
  const Expression routine = designator(callee);
  const Member* member =
      routine.op == Op::routine ? find_member(routine, syntax::Role::method) : nullptr;
  if (member == nullptr || !member->source->is_action || routine.has_call) return std::nullopt;
  syntax::Block inputs;
  syntax::Block outputs;
  syntax::Statement call = source;
  call.operands[0].operands.resize(1);
  for (const syntax::Expression& argument : std::span(source.operands[0].operands).subspan(1)) {
    const syntax::Expression parameter{Form::member, argument.position, argument.text,
                                       callee.operands, callee.depth};
    const bool is_connection = (argument.form == Form::input || argument.form == Form::output) &&
                               !argument.operands.empty();
    if (!is_connection || upper(argument.text) == "EN" || upper(argument.text) == "ENO") {
      call.operands[0].operands.push_back(argument);
    } else if (argument.form == Form::input) {
      inputs.push_back(
          {StatementKind::assignment, argument.position, {parameter, argument.operands[0]}});
    } else {
      outputs.push_back(
          {StatementKind::assignment, argument.position, {argument.operands[0], parameter}});
    }
  }
  inputs.push_back(std::move(call));
  inputs.insert(inputs.end(), outputs.begin(), outputs.end());
  return block(inputs);
}

}  // namespace vplc::st
