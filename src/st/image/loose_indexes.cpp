#include "st/image/loose_indexes.hpp"

#include <algorithm>

#include "st/check/checker.hpp"

namespace vplc::st {
namespace {

bool is_named(const Expression& index) {
  return index.declared_type().is(Kind::enumeration) ||
         (index.name == "CAST" && index.operands[0].type->is(Kind::enumeration));
}

struct Flows {
  std::multimap<const Variable*, const Expression*> given;
  std::vector<const Expression*> indexes;

  /// `is_indexed`: only an element of the value is used.
  void visit(const Expression& value, bool is_indexed = false) {
    if (value.op == Op::argument) given.emplace(value.variable, value.operands.data());
    for (std::size_t at = 1; value.op == Op::index && at < value.operands.size(); ++at) {
      const Expression& array = value.operands[0];
      const Variable* const holder = holder_of(array);
      const bool is_own =
          array.op != Op::dereference && holder != nullptr && !is_parameter(*holder);
      const bool is_known =
          array.type->indexed_by == &value.operands[at].declared_type().root() ||
          (value.operands[at].name == "CAST" &&
           array.type->indexed_by == &value.operands[at].operands[0].type->root());
      if (!is_known || !(is_own || array.type->has_named_bounds))
        indexes.push_back(&value.operands[at]);
    }
    const bool is_numbered = value.op == Op::index && std::none_of(value.operands.begin() + 1,
                                                                   value.operands.end(), is_named);
    const bool is_used_whole = value.type->is(Kind::array) && !is_indexed;
    if (is_used_whole || (value.op == Op::index && !is_numbered)) {
      if (const Variable* const holder = holder_of(value)) holder->may_go_by_names = true;
    }
    for (const Expression& operand : value.operands)
      visit(operand, value.op == Op::index && &operand == value.operands.data());
  }

  void visit(const Block& block) {
    for (const Statement& statement : block) {
      if (statement.kind == StatementKind::assignment)
        given.emplace(holder_of(statement.operands[0]), &statement.operands[1]);
      for (const Expression& operand : statement.operands) visit(operand);
      for (const Branch& branch : statement.branches) {
        if (branch.condition) visit(*branch.condition);
        visit(branch.body);
      }
      visit(statement.body);
    }
  }
};

}  // namespace

std::map<std::string, const Type*> find_loose_indexes(const Module& module) {
  Flows flows;
  for (const Pou* pou : module.call_order) flows.visit(pou->body);
  flows.given.erase(nullptr);
  std::map<std::string, const Type*> names;
  for (std::vector<const Expression*>& rest = flows.indexes; !rest.empty();) {
    const Expression& value = *rest.back();
    rest.pop_back();
    if (value.type->is(Kind::enumeration)) names[value.type->root().name] = &value.type->root();
    if (!value.type->is_integer()) continue;
    const Variable* const source = value.op == Op::call ? value.callee->result : holder_of(value);
    while (auto next = flows.given.extract(source)) rest.push_back(next.mapped());
    if (value.op != Op::intrinsic && value.op != Op::checked) continue;
    for (const Expression& operand : value.operands) rest.push_back(&operand);
  }
  return names;
}

}  // namespace vplc::st
