// Turns one routine into a FUNCTION. That is done twice: for the scans, and for the prescan.
#pragma once

#include "st/front/l5x/operands.hpp"
#include "st/prescan.hpp"

namespace vplc::st::logix {

/// The input that tells a routine which `may_break` whether a FOR is running.
inline constexpr std::string_view kInLoop = "__InLoop";

/// The inputs of an add-on instruction's routines, if the project `tells_caller`.
inline constexpr std::string_view kCaller = "__Caller";
inline constexpr std::string_view kRate = "__Rate";

/// A fault within a fault routine stops the scan, so what those call is lowered once more.
enum class Pass : std::uint8_t { scan, prescan, fault };

inline std::string function_of(const Routine& routine, Pass pass) {
  if (pass == Pass::prescan) return routine.function + std::string(kPrescanSuffix);
  return pass == Pass::fault && routine.runs ? routine.function + " (fault)" : routine.function;
}

/// Whether it has a subscript that varies, and so may fault.
bool is_indirect(std::string_view operand);
/// Those that a call of an add-on instruction gives, in order.
std::vector<pugi::xml_node> required_parameters(const Scope& add_on);

class Lowering : public Operands {
 public:
  Lowering(Project& project, const logix::Scope& scope, const Routine& routine, Pass pass,
           Needs& needs)
      : Operands(project, scope, routine.position, needs), routine_(routine), pass_(pass) {}

  /// Reports errors, and leaves out what they concern.
  syntax::Pou lower();

  // For the instructions. Each of these concerns the present one, and counts its operands from 0.
  [[nodiscard]] bool is_prescan() const { return pass_ == Pass::prescan; }
  [[nodiscard]] bool handles_fault() const { return pass_ == Pass::fault; }
  /// Whether a major fault here runs fault routines.
  [[nodiscard]] bool recovers() const { return pass_ == Pass::scan && project_.has_fault_routines; }
  [[nodiscard]] const logix::Scope& scope() const { return scope_; }
  [[nodiscard]] bool is_rung() const { return routine_.language == Language::ladder; }
  [[nodiscard]] bool is_in_add_on() const { return scope_.instance != nullptr; }
  [[nodiscard]] const std::string& mnemonic() const { return mnemonic_; }
  [[nodiscard]] const std::vector<std::string_view>& texts() const { return element_->operands; }
  [[nodiscard]] Expression parsed(std::size_t at) const;
  Value source(std::size_t at) { return evaluate(parsed(at)); }
  Expression dint(std::size_t at) { return convert(source(at), atomic("DINT")); }
  Value tag(std::size_t at) { return place(parsed(at)); }
  Value tag(std::size_t at, std::string_view type);

  // calls.cpp
  void call_subroutine();
  void repeat_subroutine();
  void return_results();
  void break_loop();
  /// In microseconds, or 0 outside a periodic task.
  Expression task_rate();
  // faults.cpp
  void raise(int fault) { raise(program_number(), number(kOfProgram), number(fault)); }
  /// Runs the fault routines of that program. If they clear the fault, an add-on instruction ends.
  void raise(Expression program, Expression kind, Expression fault);
  void require(Expression condition, int fault);
  // rungs.cpp
  void jump();
  void switch_zone();

  /// The state of the rung. An instruction that does more than test gets one that cannot change.
  Expression power;

 private:
  class Sheets;
  /// The type of a program's faults.
  static constexpr int kOfProgram = 4;

  // rungs.cpp
  void attempt(const std::function<void()>& step);
  void lower_rung(const Rung& rung);
  void lower_series(const Series& series, bool is_followed);
  void lower_branch(const Element& branch, bool is_followed);
  void lower_instruction(const Element& element);
  void settle();
  /// In the prescan, what `write` puts is left out while a subscript is out of range.
  void put_guarded(const std::function<void()>& write);

  Expression all_guards();

  // faults.cpp
  void lower_recovering(const Element& element);
  /// Puts the block, which leaves off at a subscript that is out of range, and raises that fault.
  /// `may_begin` is FALSE if it must not begin at all.
  void put_attempt(Block block, Expression may_begin, const Expression& rung = {});
  /// Whether a fault that is cleared ends the add-on instruction that it is in.
  [[nodiscard]] bool abandons() const { return recovers() && project_.rules >= Level::k0_9; }
  void abandon();
  /// Under the rules of 0.8, which test an instruction's operands whether it reads them or not.
  void lower_after_test(const Element& element);
  /// Whether all their subscripts are.
  Expression in_range(std::span<const Expression> operands);

  // sheets.cpp
  void lower_sheets();

  // statements.cpp
  Block lower_block(const Block& source);
  void lower_statement(const syntax::Statement& source);
  void lower_choice(const syntax::Statement& source);
  Expression case_label(const Expression& source);
  /// `heading` has the counter, start, end and step.
  void put_for(const std::vector<Expression>& heading, Block body);

  // calls.cpp
  Expression program_number();
  const Routine& subroutine();
  Expression invoke(const Routine& callee, Expression is_in_loop);
  void prescan(const Routine& callee);
  void call_add_on(const logix::Scope& add_on);
  void pass_in_out(const Tag& parameter, const Expression& given,
                   std::vector<Expression>& arguments, Block& afterwards);

  const Routine& routine_;
  Pass pass_;
  syntax::Jumps jumps_{*this};
  const Element* element_ = nullptr;
  std::string mnemonic_;
  /// Whether the rungs of the present MCR zone are on.
  Expression zone_;
  bool is_in_zone_ = false;
};

}  // namespace vplc::st::logix
