// Makes the statements of an instruction leave off where a subscript is out of range, in place of
// faulting there. It goes by the statements themselves, so it tests just the subscripts that they
// would work out.
#pragma once

#include "st/front/l5x/coder.hpp"

namespace vplc::st::logix {

class Attempt {
 public:
  /// `is_sound` is a BOOL that is TRUE before the statements, and that they clear as they leave
  /// off. A test that is joined to `rung` by AND is not made while that is FALSE.
  Attempt(Coder& coder, Expression is_sound, Expression rung)
      : coder_(coder), is_sound_(std::move(is_sound)), rung_(std::move(rung)) {}

  /// Whether it has a subscript or a bit number that varies.
  static bool may_fail(const Block& block);
  Block of(Block block);

 private:
  /// Whether all the subscripts that the expression works out are in range.
  Expression in_range(const Expression& expression);
  Expression in_range(const syntax::Statement& statement);
  Expression and_then(Expression first, Expression second);
  void guard_loop(syntax::Statement& loop);

  Coder& coder_;
  Expression is_sound_;
  Expression rung_;
};

}  // namespace vplc::st::logix
