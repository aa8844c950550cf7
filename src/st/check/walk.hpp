#pragma once

#include "st/check/module.hpp"

namespace vplc::st {

/// Calls `use` with each operand and condition of the statements, and of those within them.
void for_each_operand(const Block& block, const auto& use) {
  for (const Statement& statement : block) {
    for (const Expression& operand : statement.operands) use(operand);
    for (const Branch& branch : statement.branches) {
      if (branch.condition) use(*branch.condition);
      for_each_operand(branch.body, use);
    }
    for_each_operand(statement.body, use);
  }
}

/// What ADR is taken of in the argument, or null.
inline const Expression* addressed_in(const Expression& argument) {
  if (argument.op == Op::address) return argument.operands.data();
  return argument.operands.size() == 1 ? addressed_in(argument.operands[0]) : nullptr;
}

}  // namespace vplc::st
