// What an export declares: its tags, programs, add-on instructions and their routines.
#pragma once

#include <functional>

#include "base/time.hpp"
#include "st/dialect.hpp"
#include "st/front/l5x/parser.hpp"
#include "st/front/l5x/types.hpp"
#include "st/syntax/suggestion_budget.hpp"

namespace vplc::st::logix {

template <typename... Arguments>
[[noreturn]] void refuse(Position position, fmt::format_string<Arguments...> format,
                         Arguments&&... arguments) {
  throw CompileError{position, fmt::format(format, std::forward<Arguments>(arguments)...), true};
}

/// The tag that stands for a module in GSV, and as a parameter.
inline std::string module_tag(std::string_view module) {
  return fmt::format("{}:Module", module);
}

/// The period of a Task.
Duration rate_of(pugi::xml_node task);

struct Rung {
  Position position;
  std::string_view comment;
  Series elements;
  /// It is reported when the rung is lowered, as is that of a routine.
  std::optional<CompileError> error;
};

struct Routine {
  /// That of the FUNCTION that it becomes.
  std::string function;
  Position position;
  pugi::xml_node node;
  std::optional<CompileError> error;
  Language language = Language::ladder;
  std::vector<Rung> rungs;
  /// The line of a statement is an index into `lines`.
  syntax::Block statements;
  std::vector<Position> lines;
  std::string_view text;
  /// The operands of its SBR, and those of each RET that has any.
  std::vector<std::string_view> inputs;
  std::vector<std::vector<std::string_view>> results;
  bool has_zones = false;
  struct Call {
    /// The operand that names the subroutine, in the routine's own text.
    std::string_view callee;
    bool is_loop = false;
    /// The prescan has been through that subroutine when it gets here.
    bool is_repeat = false;
  };
  /// Each JSR and FOR, in order.
  std::vector<Call> calls;
  /// It has a BRK, or comes to one by JSRs alone.
  bool may_break = false;
  /// The names of all that it uses, in capitals.
  std::set<std::string> instructions;
  /// Whether a task can come to it, and whether a fault routine can.
  bool runs = false;
  bool handles_faults = false;

  [[nodiscard]] bool is_reached() const { return runs || handles_faults; }
};

/// The controller, a program or an add-on instruction.
struct Scope {
  std::string name;
  Position position;
  pugi::xml_node node;
  /// Of an add-on instruction, only the InOut parameters. The rest are members of `instance`.
  Tags tags;
  const DataType* instance = nullptr;
  std::map<std::string, Routine> routines;
  /// Of a program: its number from 1, and the task that runs it, if any.
  std::int32_t number = 0;
  pugi::xml_node task;
  /// The controller's is the main routine of its fault handler.
  const Routine* fault_routine = nullptr;

  [[nodiscard]] const Routine* find_routine(std::string_view wanted) const {
    const auto found = routines.find(upper(wanted));
    return found == routines.end() ? nullptr : &found->second;
  }
};

/// Reports errors, and leaves out what they concern. Maps are by names in capitals.
class Project {
 public:
  Project(const XmlFile& file, Diagnostics& reports, const Dialect& dialect);

  /// Runs `step`, and reports its error or refusal.
  void attempt(const std::function<void()>& step);

  /// Whether the description leaves this Task to another controller.
  [[nodiscard]] bool leaves_out(pugi::xml_node task) const;

  const XmlFile& xml;
  Level rules;
  Diagnostics& diagnostics;
  Types types;
  Scope controller;
  std::map<std::string, Scope> programs;
  std::map<std::string, Scope> add_ons;
  /// Whether any code names S:N or S:Z. Otherwise no instruction sets them.
  bool reads_flags = false;
  /// The axes whose Actual position a gear or cam follows, each with the first that does.
  std::map<const Tag*, Position> actual_masters;
  /// Whether any routine is known to run, and whether any handles faults.
  bool has_reach = false;
  bool has_fault_routines = false;
  /// Whether add-on instructions are told which program calls them, and the rate of its task.
  bool tells_caller = false;
  /// Those that vplc adds, which no code can name.
  Tags own_tags;
  /// The functions of library/logix_process.st that the code calls.
  std::set<std::string> uses;
  /// While this is set, `attempt` reports nothing, and keeps the first error here.
  std::optional<CompileError>* trial = nullptr;
  /// Whether some code has a UID or UIE, under rules that have slices.
  bool holds_tasks = false;
  SuggestionBudget suggestions;
  /// Until `attempt` has reported something.
  bool is_sound = true;

 private:
  Scope& add_scope(std::map<std::string, Scope>& scopes, pugi::xml_node node);
  void read_add_on(pugi::xml_node node);
  void read_tags(Scope& scope, const std::string& prefix);
  void read_module(pugi::xml_node module);
  void add_module_tag(const std::string& name, pugi::xml_node node);
  void read_routines(Scope& scope);
  void read_rungs(Routine& routine, pugi::xml_node content);
  bool is_running_version(pugi::xml_node rung, Position position);
  void read_lines(Routine& routine, pugi::xml_node content);
  std::string_view keep_code(std::string_view text);
  void refuse_each(pugi::xml_node list, const char* element, std::string_view message);
  void check_left_out();

  std::vector<std::string> left_out_;
};

}  // namespace vplc::st::logix
