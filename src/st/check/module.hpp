// A checked program: every name is resolved, and every conversion is spelled out.
#pragma once

#include <set>
#include <span>

#include "st/types/value.hpp"

namespace vplc::st {

enum class Op : std::uint8_t {
  constant,
  variable,
  member,  ///< `variable` of operand 0.
  /// Operand 0 at one index, or at all of an open array's. If `value` is 1, it may reach the
  /// closing zero of a full string.
  index,
  part,  ///< Bits of operand 0, from bit `value.integer`.
  dereference,
  address,
  intrinsic,   ///< The macro `name` of the runtime, applied to the operands.
  checked,     ///< An intrinsic that may fault.
  buffered,    ///< An intrinsic that needs room for the string that it makes.
  select,      ///< Operand 0 chooses the one other operand that is evaluated.
  call,        ///< Of `callee`, with a block's instance first, and then arguments and outputs.
  argument,    ///< Operand 0 for the parameter `variable`.
  output,      ///< After the call, operand 0 := operand 1, which is made from `produced`.
  produced,    ///< The value of the output in question.
  distribute,  ///< Operand 0 is what is `produced` for the other operands, which are outputs.
  /// Operand 1 if EN, operand 0, is true. Any others receive ENO, unless `value` is 1 and the call
  /// is made, since it then sets them.
  enabled,
  /// Its last operand, after the others have been evaluated in turn. Each of those is an `early`.
  sequence,
  early,  ///< Evaluates operand 0, or with no operand gives the value of the one of its `value`.
  self,   ///< THIS^.
  /// The method or property `name` of operand 0, as `callee` knows it. Only within the checker.
  routine,
  is_bound,  ///< Whether the reference in operand 0 can be followed.
  /// Whether operand 0 leads to one of the classes of `dispatch`. If so, operand 1 is set to it.
  query,
};

/// What a call runs for each type that its instance may have.
struct Dispatch {
  std::vector<std::pair<const Type*, const Pou*>> targets;
  const Pou* signature = nullptr;
  /// Makes the choice for all such calls, so that the code does not grow with calls times targets.
  const Pou* router = nullptr;
};

struct Expression {
  Op op = Op::constant;
  const Type* type = nullptr;
  Position position;
  std::vector<Expression> operands;
  Constant value;
  std::string name;
  const Variable* variable = nullptr;
  const Pou* callee = nullptr;
  /// If set, `callee` only gives the parameters.
  const Dispatch* dispatch = nullptr;
  /// Set where the value is carried in a wider `type` than the language gives it: INT + INT is
  /// an INT that is worked out in 32 bits.
  const Type* narrow_type = nullptr;
  std::uint32_t size = 1;  ///< Nodes in this tree.
  std::uint32_t depth = 1;
  bool has_call = false;
  bool can_fault = false;
  /// Its `narrow_type` is unsigned, but what is carried may be less than zero.
  bool goes_negative = false;
  /// It has no type of its own, and its `narrow_type` is only what the context wants.
  bool narrowed_by_hint = false;
  std::uint32_t mark = 0;

  [[nodiscard]] const Type& declared_type() const {
    return narrow_type != nullptr ? *narrow_type : *type;
  }
  [[nodiscard]] bool is_constant() const { return op == Op::constant; }
};

/// A task that need not end in the scan in which it begins: see emit/slices.cpp.
struct LongTask {
  enum class Trigger : std::uint8_t { interval, event, continuous };

  std::string name;
  Position position;
  Trigger trigger = Trigger::interval;
  /// Its interval in scans, or 1.
  std::uint64_t every = 1;
  /// The operations that it may take in one scan.
  std::uint64_t slice = 0;
  /// Those are the scan's, and more urgent tasks take from them first.
  bool shares_slice = false;
  /// A run that needs more slices than this is a fault.
  std::uint64_t most_slices = 0;
  /// Of an event task: its SINGLE, and the hidden BOOLs of st::EventTask.
  std::optional<Expression> single;
  const Variable* level = nullptr;
  const Variable* owed = nullptr;
};

struct Statement;
using Block = std::vector<Statement>;

/// An arm of an IF or CASE. ELSE has neither condition nor labels.
struct Branch {
  std::optional<Expression> condition;
  std::vector<std::pair<Integer, Integer>> labels;
  Block body;
};

struct Statement {
  StatementKind kind = StatementKind::call;
  Position position;
  /// In the order written. A FOR has its counter, start, end and step.
  std::vector<Expression> operands;
  std::vector<Branch> branches;
  Block body;
  std::uint32_t size = 1;        ///< Nodes in this tree.
  bool assigns_counter = false;  ///< The body of this FOR changes the counter.
  bool rereads_limits = false;   ///< This FOR works out its end and step again after each round.
  bool goes_round = false;       ///< It does so, and its counter wraps at the limits of its type.
  bool exits = false;            ///< Holds an EXIT or CONTINUE of an enclosing loop.
  bool returns = false;          ///< Holds a RETURN.
  bool is_charged = true;        ///< The rounds of this FOR count towards the budget of steps.
  /// This IF puts a task's own view of an input in place, where the two differ.
  bool shows_input = false;
  /// This IF of `Module::scan` runs one program of that task.
  const LongTask* task = nullptr;
};

inline std::uint32_t size_of(std::span<const Statement> body) {
  std::uint32_t size = 0;
  for (const Statement& statement : body) size += statement.size;
  return size;
}

/// A program organisation unit: a PROGRAM, FUNCTION, FUNCTION_BLOCK or INTERFACE. A method is a
/// FUNCTION that has an instance, and each block has its own copy of those that it inherits.
struct Pou {
  PouKind kind = PouKind::program;
  std::string name;
  Position position;
  bool standard = false;  ///< From the standard library.
  Variables variables;
  const Variable* result = nullptr;
  const Type* instance_type = nullptr;  ///< Null for a FUNCTION.
  /// The EN that it declares, and the ENO that it declares or has on that account.
  const Variable* enable = nullptr;
  const Variable* enable_out = nullptr;
  bool skipped_if_disabled = false;  ///< By its own EN.
  /// Addresses that statements use directly, such as %IX0.0.
  std::deque<Variable> direct_variables;
  Block body;
  std::map<std::string, std::pair<const Pou*, Position>> calls;
  std::set<std::string> constant_externals;

  const Pou* base = nullptr;
  /// Every block that it extends and every interface that it implements, directly or not.
  std::map<std::string, const Pou*> ancestors;
  /// Has methods, a base or extensions. It keeps each VAR_IN_OUT as a reference, for its methods.
  bool is_class = false;
  /// Of a method: the block that it runs on, and the one whose text it is.
  const Pou* owner = nullptr;
  const Pou* origin = nullptr;
  /// Of a router, which has no body.
  const Dispatch* routes = nullptr;
  /// Shared by those that may come to call each other by a Dispatch, or 0.
  mutable std::size_t cycle = 0;

  [[nodiscard]] bool is_a(const Pou& other) const {
    return this == &other || ancestors.contains(other.name);
  }
  [[nodiscard]] std::vector<std::pair<const Pou*, Position>> callees() const {
    std::vector<std::pair<const Pou*, Position>> all;
    all.reserve(calls.size());
    for (const auto& [key, callee] : calls) all.push_back(callee);
    if (routes == nullptr) return all;
    for (const auto& [type, target] : routes->targets) all.emplace_back(target, position);
    return all;
  }
};

/// A call assigns a block's parameters, and an instance assigns its own members.
inline bool may_be_assigned(const Variable& variable) {
  const Type* innermost = variable.type;
  while (innermost->is(Kind::array)) innermost = innermost->element;
  return variable.writes > 0 || variable.address_taken || innermost->is(Kind::block) ||
         variable.section == Section::input;
}

/// The name of `Module::start`, and of the POU that sets up the members of a block.
inline constexpr std::string_view kStarterName = "(start)";

struct Module {
  std::deque<Type> types;
  std::deque<Variables> field_lists;
  std::deque<Pou> pous;
  Variables globals;
  /// The list that declares each global, which is most often its file.
  std::map<const Variable*, std::string> lists;
  /// The members that a VAR_CONFIG names, each with the variable at its address.
  std::vector<std::pair<Expression, const Variable*>> wires;
  /// Those of these addresses that get all of their member after each scan.
  std::set<const Variable*> covered;
  /// Those of the covered whose member code may change.
  std::set<const Variable*> assigned_wires;
  /// Those of the covered that code may also assign by another name: see ImagePlan::shared. Their
  /// members are copied both ways, at %Q too.
  std::set<const Variable*> shared;
  /// Those of the shared that a pointer or a reference may lead to.
  std::set<const Variable*> pointed_at;
  /// Nameless views of bytes that other variables own, or that lie in the first line.
  std::deque<Variable> aliases;
  /// The instances of the PROGRAMs that run.
  Variables instances;
  /// One scan: calls each instance that is due.
  Pou scan;
  /// Sets references and calls each FB_init. `scan` runs only this, if the image asks for it.
  Pou start;
  std::deque<Dispatch> dispatches;
  /// Empty under the rules of 0.7.
  std::deque<LongTask> long_tasks;
  bool has_references = false;  ///< Some type is a REFERENCE TO or an interface.
  /// Code turns a pointer into an integer, which no change can make follow its variable.
  bool keeps_addresses = false;
  /// By instance, the scans from one run of its slow task to the next, and its phase.
  std::map<std::string, std::pair<std::uint64_t, std::uint64_t>> rhythms;
  /// Each BOOL that a chart has as an action, as UNIT.NAME.
  std::set<std::string> action_variables;
  /// The steps that can turn on such a BOOL, by UNIT.STATE of its action.
  std::map<std::string, std::set<std::string>> action_steps;
  /// See find_lasting_in_outs.
  std::set<std::string> lasting_in_outs;
  /// See find_loose_indexes.
  std::map<std::string, const Type*> loose_indexes;
  /// The offsets of the variables of calls that a reference may lead to.
  std::map<const Variable*, std::uint32_t> lent;
  bool follows_pointers = false;  ///< With `^` or an index.
  bool has_views = false;         ///< A plain pointer is among them, and may lead anywhere.
  /// A copy of a string includes what follows its closing zero, as in CODESYS.
  bool copies_whole_strings = false;
  bool has_phases = false;    ///< Some task is not due in the first scan.
  bool counts_scans = false;  ///< Some task is not due in every scan.
  /// `scan` and all that it can reach, each after those that it calls. Those of a cycle are
  /// together.
  std::vector<const Pou*> call_order;
};

}  // namespace vplc::st
