// A program as it was written. Names are not yet resolved, and point into the source text.
#pragma once

#include <memory>
#include <optional>

#include "st/syntax/outline.hpp"
#include "st/syntax/source.hpp"

namespace vplc::st {

enum class Section : std::uint8_t { plain, input, output, in_out, temporary, global, external };
enum class PouKind : std::uint8_t { program, function, block, interface };
enum class StatementKind : std::uint8_t {
  assignment,
  call,
  if_then,
  case_of,
  for_loop,
  while_loop,
  repeat_loop,
  exit_loop,
  continue_loop,
  return_now,
};

namespace syntax {

struct Name {
  std::string_view text;
  Position position;
};

enum class Form : std::uint8_t {
  number,
  boolean,
  string,
  time,
  typed,  ///< text#operand
  name,
  address,
  unary,
  binary,
  member,  ///< operand.text
  part,    ///< operand.3, operand.%B1
  index,   ///< operand[others]
  dereference,
  call,    ///< operand(others)
  input,   ///< text := operand
  output,  ///< text => operand
  negated_output,
  range,        ///< operand..operand
  open_range,   ///< The * of ARRAY[*].
  array_value,  ///< [operands]
  repeat,       ///< operand(others), in an array value
  structure_value,
};

struct Expression {
  Form form = Form::name;
  Position position;
  std::string_view text;
  std::vector<Expression> operands;
  std::uint16_t depth = 1;
  bool bracketed = false;
  std::uint32_t mark = 0;
};

/// For Mark::path. Empty unless it names a variable or a part of one.
std::string written_path(const Expression& path);
/// Where its first name stands.
Position start_of(const Expression& path);

/// Throws CompileError if it is too deep.
Expression make_expression(Form form, Position position, std::string_view text,
                           std::vector<Expression> operands);

struct Statement;
using Block = std::vector<Statement>;

/// An arm of an IF with its condition, or of a CASE with its labels. ELSE has no guards.
struct Branch {
  std::vector<Expression> guards;
  Block body;
};

struct Statement {
  StatementKind kind = StatementKind::call;
  Position position;
  /// In the order written: a FOR has its counter, start, end and perhaps step.
  std::vector<Expression> operands;
  std::vector<Branch> branches;
  Block body;
  bool binds = false;          ///< An assignment with REF=.
  bool is_read_again = false;  ///< Its target is the value of the next assignment in a chain.
  /// An IF that stands for its first branch if its operand names code, and for its second if that
  /// names a variable. Further operands name the action's state, and the steps that turn it on.
  bool is_association = false;
};

struct Declaration;

enum class TypeForm : std::uint8_t {
  named,
  string,
  subrange,
  enumeration,
  array,
  structure,
  pointer,
  reference,
  instances,  ///< Block[(arguments), (arguments)], as an array's element.
  /// Of a wire: that of the first value assigned. One with no type of its own takes that of the
  /// first of `arguments` that has one.
  inferred,
  like,  ///< That of the first of `arguments` that has one.
};

struct TypeSpec {
  TypeForm form = TypeForm::named;
  Name name;  ///< Of the type, or of the base of a subrange, enumeration or structure.
  /// A string's length, ranges, enumerators as names and inputs, or the arguments of FB_init.
  std::vector<Expression> arguments;
  std::shared_ptr<TypeSpec> element;
  std::vector<Declaration> fields;
  /// Of a structure: the greatest alignment of a member, or 0 for no limit.
  std::uint8_t packing = 0;
  /// Not 0 if a front end has laid the structure out. `packing` is then its alignment.
  std::uint32_t stated_size = 0;
};

enum class Edge : std::uint8_t { none, rising, falling };

/// Of variables, of fields or of a type.
struct Declaration {
  std::vector<Name> names;
  TypeSpec type;
  std::optional<Expression> initial;
  std::optional<Name> location;
  Section section = Section::plain;
  bool constant = false;
  bool retained = false;
  bool non_retain = false;
  Edge edge = Edge::none;
  /// Of a global: the name of its list, which is that of its file.
  std::string_view list;
  bool is_static = false;    ///< A global that only its POU sees.
  bool of_instance = false;  ///< VAR_INST: a member that only its method sees.
  /// The %I of `AT %I*`. The variable is an ordinary one until a VAR_CONFIG gives the address.
  std::optional<Name> open_area;
  /// These three come from its Attributes.
  bool renewed = false;
  bool prints_names = false;
  bool qualified_only = false;
  bool is_strict = false;
  /// A temporary variable that a front end has made, and assigns before it reads it.
  bool is_wire = false;
  /// Of a member of a structure that has a `stated_size`. They come in the order of these.
  std::uint32_t stated_offset = 0;
  std::optional<std::uint8_t> stated_bit;
  /// Its initial value as it lies in memory, if a front end has that.
  std::string_view stated_bytes;
  /// Made by a front end, unless its POU has a variable of that name, which then gets its section.
  bool is_implied = false;
  /// For a variable whose name an unrelated edit may change: what a change of the program knows it
  /// by. The most exact comes first.
  std::vector<std::string> keys;
  /// The state of an action that no chart of its POU stores or resets.
  bool is_never_stored = false;
};

/// Statements that a front end has made, and the variables that they need.
struct Code {
  Block body;
  std::vector<Declaration> variables;
  bool mentions_eno = false;
  std::vector<sfc::Outline> charts;
};

enum class Access : std::uint8_t { anyone, descendants, owner };

struct Modifiers {
  Access access = Access::anyone;
  bool is_abstract = false;
  bool is_final = false;
};

/// What a unit is to the block, PROGRAM or INTERFACE that holds it. An action is a method.
enum class Role : std::uint8_t { none, method, getter, setter };

struct Pou {
  PouKind kind = PouKind::program;
  Name name;
  std::optional<Declaration> result;
  std::vector<Declaration> variables;
  Block body;
  bool mentions_eno = false;
  Modifiers modifiers;
  Role role = Role::none;
  bool called_after_init = false;
  std::optional<Name> base;
  /// Those that it implements, or as an INTERFACE extends.
  std::vector<Name> interfaces;
  std::vector<Pou> members;
  bool is_action = false;
  /// Those of its members too.
  std::vector<sfc::Outline> charts;
};

/// A line of VAR_CONFIG, or an instance path.
struct Wire {
  Expression path;
  Declaration declaration;
};

struct Task {
  Name name;
  std::vector<Expression> settings;
  /// Counts those of its configuration. Each has its own names for tasks.
  std::size_t resource = 0;
};

struct ProgramInstance {
  Name name;
  std::optional<Name> task;
  Name program;
  std::vector<Expression> connections;
  bool retained = false;
  std::size_t resource = 0;
};

struct Configuration {
  Name name;
  std::vector<Task> tasks;
  std::vector<ProgramInstance> instances;
};

/// Everything in all files.
struct Tree {
  std::vector<Declaration> types;
  std::vector<Declaration> globals;
  std::vector<Pou> pous;
  std::vector<Configuration> configurations;
  std::vector<Wire> wires;
  /// The members that CODESYS names again in its list of persistent variables.
  std::vector<Wire> persistent_paths;
  /// Each name that stands for a type somewhere, in capitals.
  std::set<std::string> type_names;
};

/// The name under which each of TwinCAT's task files gives its task.
inline constexpr std::string_view kTaskFiles = "__TaskFiles";

/// Whether it is a name under which CODESYS or TwinCAT has the standard library.
inline bool is_standard_library(std::string_view name) {
  const std::string key = upper(name);
  return key == "STANDARD" || key == "TC2_STANDARD" || key == "UTIL";
}

}  // namespace syntax
}  // namespace vplc::st
