#include "st/image/late_sources.hpp"

#include <map>
#include <set>

#include "st/image/variables.hpp"

namespace vplc::st {
namespace {

struct Reads {
  std::set<const Variable*> variables;
  /// The members that are read, by the variable of their structure.
  std::map<const Variable*, std::set<const Variable*>> members;
  /// These count as read only if the code does more with a pointer than pass it on.
  std::set<const Variable*> addressed;
  bool uses_pointers = false;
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

  /// `whole` is the expression that has `value` as an operand.
  void visit(const Expression& value, const Expression* whole = nullptr) {
    const auto is_in = [&](Op op) { return whole != nullptr && whole->op == op; };
    if (value.op == Op::variable || value.op == Op::member) {
      if (value.variable->storage == Storage::reference) uses_pointers = true;
      if (is_in(Op::address)) {
        addressed.insert(value.variable);
      } else if (is_in(Op::member) && value.type->is(Kind::structure)) {
        members[value.variable].insert(whole->variable);
      } else {
        variables.insert(value.variable);
      }
    }
    const bool is_passed_on =
        whole == nullptr || value.op == Op::argument || is_in(Op::argument) ||
        (is_in(Op::intrinsic) && whole->name == "CAST" && whole->type->is(Kind::pointer));
    if (value.op == Op::dereference || (!is_passed_on && value.type->is(Kind::pointer)))
      uses_pointers = true;
    if (value.callee != nullptr) note(*value.callee);
    for (const Expression& operand : value.operands) visit(operand, &value);
  }
};

}  // namespace

std::vector<Region> find_late_sources(const Module& module) {
  Reads reads;
  reads.visit_all_from(module.start);
  if (reads.uses_pointers) reads.variables.merge(reads.addressed);
  std::vector<Region> regions;
  const auto add = [&](const Variables& variables, const Tag& owner) {
    for (const Variable& variable : variables) {
      if (!variable.starts_late || variable.storage == Storage::local ||
          variable.type->holds_instances)
        continue;
      const Region whole = make_tag(variable, owner, {}).region;
      if (reads.variables.contains(&variable)) regions.push_back(whole);
      for (const Variable* member : reads.members[&variable])
        regions.push_back({whole.offset + member->offset, member->type->size});
    }
  };
  add(module.globals, {});
  for (const Variable& instance : module.instances)
    add(*instance.type->fields, make_tag(instance, {}, {}));
  return regions;
}

}  // namespace vplc::st
