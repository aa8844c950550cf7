#include "st/image/late_sources.hpp"

#include "st/image/variables.hpp"

namespace vplc::st {
namespace {

struct Reads {
  std::set<const Variable*> variables;
  std::set<const Pou*> pous;
  std::vector<const Pou*> waiting;

  void note(const Pou& pou) {
    if (pous.insert(&pou).second) waiting.push_back(&pou);
  }

  /// With a list, since a chain of calls can be longer than the stack allows.
  void visit_all_from(const Pou& first) {
    for (note(first); !waiting.empty();) {
      const Pou& pou = *waiting.back();
      waiting.pop_back();
      visit(pou.body);
      for (const auto& [callee, position] : pou.callees()) note(*callee);
    }
  }

  void visit(const Block& body) {
    for (const Statement& statement : body) {
      const std::size_t targets = statement.kind == StatementKind::assignment ? 1 : 0;
      for (const Expression& operand : std::span(statement.operands).subspan(targets))
        visit(operand);
      for (const Branch& branch : statement.branches) {
        if (branch.condition) visit(*branch.condition);
        visit(branch.body);
      }
      visit(statement.body);
    }
  }

  void visit(const Expression& value) {
    if (value.op == Op::variable || value.op == Op::member) variables.insert(value.variable);
    if (value.callee != nullptr) note(*value.callee);
    for (const Expression& operand : value.operands) visit(operand);
  }
};

}  // namespace

std::vector<Region> find_late_sources(const Module& module) {
  Reads reads;
  reads.visit_all_from(module.start);
  std::vector<Region> regions;
  const auto add = [&](const Variables& variables, const Tag& owner) {
    for (const Variable& variable : variables) {
      if (variable.starts_late && variable.storage != Storage::local &&
          !variable.type->holds_instances && reads.variables.contains(&variable))
        regions.push_back(make_tag(variable, owner, {}).region);
    }
  };
  add(module.globals, {});
  for (const Variable& instance : module.instances)
    add(*instance.type->fields, make_tag(instance, {}, {}));
  return regions;
}

}  // namespace vplc::st
