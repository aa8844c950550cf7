#include "st/image/lasting_in_outs.hpp"

namespace vplc::st {
namespace {

struct Uses {
  const Pou& block;
  std::set<std::string>& names;

  void visit(const Block& body) {
    for (const Statement& statement : body) {
      for (const Expression& operand : statement.operands) visit(operand);
      for (const Branch& branch : statement.branches) {
        if (branch.condition) visit(*branch.condition);
        visit(branch.body);
      }
      visit(statement.body);
    }
  }

  void visit(const Expression& value) {
    if ((value.op == Op::variable || value.op == Op::member) &&
        value.variable->section == Section::in_out && value.variable->storage == Storage::member)
      names.insert(upper(block.name + '.' + value.variable->name));
    for (const Expression& operand : value.operands) visit(operand);
  }
};

}  // namespace

std::set<std::string> find_lasting_in_outs(const Module& module) {
  std::set<const Pou*> seen;
  std::vector<const Pou*> waiting;
  const auto note = [&](const Pou* callee) {
    if (callee->owner != nullptr && seen.insert(callee).second) waiting.push_back(callee);
  };
  for (const Pou* caller : module.call_order) {
    for (const auto& [callee, position] : caller->callees()) {
      if (callee->owner != caller && callee->owner != caller->owner) note(callee);
    }
  }
  std::set<std::string> names;
  while (!waiting.empty()) {
    const Pou& method = *waiting.back();
    waiting.pop_back();
    Uses{*method.owner, names}.visit(method.body);
    for (const auto& [callee, position] : method.callees()) note(callee);
  }
  return names;
}

}  // namespace vplc::st
