// Which numbers a program uses as separate bits, as it does a Logix output card.
#pragma once

#include "st/check/module.hpp"

namespace vplc::st {

/// May take a number for a field of bits that is none, but never the reverse.
class BitFields {
 public:
  explicit BitFields(const Module& module);

  /// Whether code may change a part of an integer that this variable or member holds, and leave the
  /// rest. `is_lent`: a reference or an address may lead to it.
  [[nodiscard]] bool has(const Variable* holder, bool is_lent) const {
    return holders_.contains(holder) || (is_lent && by_reference_);
  }

 private:
  void visit(const Block& block);
  /// `is_test`: the value only goes into a BOOL, so it changes no number that it looks at.
  void visit(const Expression& value, bool is_test);
  void note(const Expression& number);

  std::set<const Variable*> holders_;
  bool by_reference_ = false;
};

}  // namespace vplc::st
