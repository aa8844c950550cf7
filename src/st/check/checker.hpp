// Resolves names and checks types. A declaration is checked when it is first needed, so the order
// of declarations and of files does not matter.
#pragma once

#include "st/check/functions/functions.hpp"
#include "st/check/module.hpp"
#include "st/library/blocks.hpp"
#include "st/program.hpp"
#include "st/syntax/suggestion_budget.hpp"
#include "st/syntax/tool.hpp"

namespace vplc::st {

/// What checks have found out about a program's counters and strings. After one that adds to it,
/// the program must be checked again.
struct CounterNeeds {
  CounterKinds kinds;
  /// Where a declaration names a counter that must count in a WORD.
  std::set<Position> words;
  /// By its declaration, the characters of the longest text that a constant VAR_IN_OUT is given.
  std::map<Position, std::uint32_t> characters;
  /// See only_copies_see_times.
  bool converts_all_times = false;

  bool operator==(const CounterNeeds&) const = default;
};

/// The variable or member that gets a value, and the one that it is a member of. Either may be
/// null.
struct Receiver {
  const Variable* variable = nullptr;
  const Variable* owner = nullptr;
};

bool is_counter(const Pou* block);
/// The variable or member that is, holds or points to this value. Null if there is none.
const Variable* holder_of(const Expression& value);
Receiver receiver_of(const Expression& place);

class GapFinder;
struct CopyOfTimes;

class Checker {
 public:
  /// Only `check` needs the last two. `tools` goes by file.
  Checker(Module& module, Diagnostics& diagnostics, std::vector<Tool> tools = {},
          CounterNeeds* counter_needs = nullptr)
      : module_(module),
        diagnostics_(diagnostics),
        tools_(std::move(tools)),
        counter_needs_(counter_needs) {}

  /// Fills the module. The user's declarations hide those of `library`. Throws InputError.
  void check(const syntax::Tree& user, const syntax::Tree& library, const CompileOptions& options);

  /// Writes a client's value over `bytes`. What it leaves out stays, and so do constants. Throws
  /// CompileError if any part would be cut or wrapped.
  void write_given(const Type& type, const syntax::Expression& value, ByteSpan bytes,
                   OtherConstants constants);
  Expression folded(const syntax::Expression& source, const Type& type);
  Constant constant_of(const syntax::Expression& source, const Type& type);

 private:
  friend class GapFinder;

  enum class Progress : std::uint8_t { waiting, started, done, failed };

  /// A method, an accessor of a property, or the body of a block.
  struct Member {
    const syntax::Pou* source = nullptr;
    const Pou* origin = nullptr;
  };

  /// A TYPE or a POU.
  struct Definition {
    syntax::Name name;
    Type* type = nullptr;
    const syntax::Declaration* declaration = nullptr;
    const syntax::Pou* source = nullptr;
    Pou* pou = nullptr;
    Progress progress = Progress::waiting;
    /// Of finding its ancestors and members.
    Progress descent = Progress::waiting;
    /// Its own and those that it inherits, by `key_of`.
    std::map<std::string, Member> members;
    bool is_extended = false;
    bool has_instances = false;
    /// Itself and those that extend or implement it, if they have instances.
    std::vector<const Definition*> kinds;
    Pou* starter = nullptr;
  };

  struct PendingVariable {
    Variable* variable = nullptr;
    const syntax::Declaration* declaration = nullptr;
    Pou* scope = nullptr;
    Progress progress = Progress::waiting;
    bool is_field = false;  ///< Of a structure.
  };

  /// What decides whether the program depends on `Dialect::strings`.
  struct TextUses {
    /// Those outside ASCII, in the files of CODESYS.
    std::set<Position> literals;
    std::set<Position> wide_literals;
    bool counts = false;   ///< Something goes by the bytes of a STRING.
    bool narrows = false;  ///< Something makes a STRING of a WSTRING.
    /// The first place in those files that copies a string variable.
    std::optional<Position> copy;
  };

  /// A call's arguments, with EN and ENO set apart.
  struct Arguments {
    std::vector<const syntax::Expression*> list;
    const syntax::Expression* enable = nullptr;
    const syntax::Expression* enable_out = nullptr;
  };

  // declarations.cpp
  Definition& define(syntax::Name name);
  void declare_pou(const syntax::Pou& source);
  void declare_own_variables(const syntax::Pou& source, Pou& pou);
  void declare_variables(const syntax::Declaration& declaration, Variables& into, Pou* scope);
  void declare_variable(syntax::Name name, const syntax::Declaration& declaration, Variables& into,
                        Pou* scope);
  /// Whether a POU's variable starts as an address that the set-up cannot give it.
  bool is_set_by_first_call(const syntax::Declaration& declaration, const Pou* scope);
  const Variable& complete(const Variable& variable);
  void complete_all(const Variables& variables);
  void resolve_variable(Variable& variable, const syntax::Declaration& declaration);
  void check_externals(const syntax::Declaration& declaration);
  void check_body(Pou& pou, const syntax::Pou& source);
  void begin_with_declarations(const syntax::Pou& source, bool is_inherited);

  // classes.cpp
  Definition& definition_of(const Pou& pou) { return definitions_.at(upper(pou.name)); }
  /// The blocks that it extends and itself, the base of all first.
  std::vector<Definition*> lineage_of(const Pou& pou);
  void find_ancestors(Definition& definition);
  void inherit(Definition& heir, syntax::Name name, PouKind kind);
  void add_members(Definition& definition);
  void declare_class(Definition& definition);
  void charge_inheritance(std::size_t count, Position position);
  void check_class(Definition& definition);
  void check_signature(const Member& member, const Member& model);
  void note_instance(const Variable& variable);

  // methods.cpp
  /// The copy of a member that runs on `owner`. Its body is checked later.
  Pou& routine_of(const Pou& owner, const Member& member);
  void check_routines();
  const Variable* find_member_variable(std::string_view name);
  [[nodiscard]] bool has_routine(const Pou* pou, std::string_view name);
  /// The block whose instance the present code runs on, and the one whose names it sees. Or null.
  [[nodiscard]] const Pou* self() const;
  [[nodiscard]] const Pou* origin() const;
  /// Whether it is THIS^ or SUPER^, with or without the '^'.
  bool is_own(const syntax::Expression& source, std::string_view word);
  Expression own_instance(Position position);
  /// The block whose members THIS^ or SUPER^ stands for.
  const Pou& own_view(bool is_super, Position position);
  Expression make_routine(Expression instance, const Pou& view, const syntax::Expression& name,
                          bool is_super = false);
  const Member* find_member(const Expression& routine, syntax::Role role);
  Expression call_member(Expression routine, syntax::Role role, Arguments& arguments);
  Expression call_body(Expression instance, Arguments& arguments, Position position);
  Expression call_base_body(Arguments& arguments, Position position);
  /// With `fixed`, each class runs its copy of that member, whatever it has of that name.
  Dispatch& dispatch_of(const Pou& view, const std::string& key, Position position,
                        const Member* fixed = nullptr);
  void dispatch(Expression& call, const Pou& view, const std::string& key,
                const Member* fixed = nullptr);
  bool is_polymorphic(const Expression& instance);
  Expression query(const std::string& function, const Arguments& arguments, Position position);

  // start.cpp
  void plan_start();
  const Pou& starter_of(Definition& definition);
  /// Adds the statements that set up those of `variables` that are stored so to the present body.
  void start_variables(const Variables& variables, Storage storage);
  void start_variable(const Expression& place, const Variable& variable, Block& into);
  void start_instances(const Expression& place, const syntax::TypeSpec* spec, Block& into);
  void call_initialisers(const Expression& instance, std::span<const syntax::Expression> given,
                         Block& into);
  /// Whether code can give this to `starts_late_` as its initial value.
  [[nodiscard]] bool can_start_from(const Expression& value) const;
  [[nodiscard]] bool has_late_part(const syntax::Expression& value) const;
  void assign_late(const Expression& place, const syntax::Expression& value, bool all, Block& into);
  /// Whether CODESYS would pass over this FB_init, or this method with 'call_after_init'.
  bool is_never_called(const Pou& block, const Member& member);
  void call_after_init(const Expression& place, Block& into);

  // wires.cpp
  /// Its own, or with the address that a VAR_CONFIG gives it by one of these names.
  const syntax::Declaration& wired(const syntax::Declaration& declaration, std::string_view owner,
                                   std::string_view name);
  void index_wires(const std::vector<syntax::Wire>& wires);
  void connect_wires();
  /// Call once the overlaps are known.
  void read_shared_outputs();
  void warn_of_unwired_instances();
  Expression wired_place(const syntax::Expression& path);
  void check_persistent_path(const syntax::Wire& line);
  /// Notes that code may change any member of a value of this type without naming it.
  void note_overwritten(const Type& type);
  [[nodiscard]] bool may_change(const Expression& member) const;

  // qualified_names.cpp
  void declare_globals(const std::vector<syntax::Declaration>& declarations);
  void refuse_shared_global(syntax::Name name) const;
  /// Null unless `source` is a qualified name of a whole variable.
  const Variable* find_qualified(const syntax::Expression& source);
  /// The one instance of a PROGRAM that code uses by name.
  Expression program_instance(Definition& program, Position position);
  void check_named_programs() const;

  [[nodiscard]] Tool tool_at(Position position) const {
    return position.file < tools_.size() ? tools_[position.file] : Tool::unknown;
  }
  [[nodiscard]] bool has_codesys_corners(Position position) const {
    return dialect_.rules >= Level::k0_8 && tool_at(position) == Tool::codesys;
  }

  // codesys_text.cpp
  Expression string_literal(const syntax::Expression& source);
  /// Gives a constant that is about to be stored what `source` has after its closing zero.
  Expression with_tail(Expression value, const syntax::Expression& source);
  void note_text_use(const Expression& value);
  void note_text_use(const StandardFunction& function, const StandardCall& call);
  void note_text_use(const Expression& value, const Type& receiver);
  void require_strings();

  // counters.cpp
  /// The block that this name of a standard counter stands for.
  Definition& choose_counter(syntax::Name name);
  void note_counter(const Variable& variable, const syntax::TypeSpec& spec);
  /// Null stands for the block whose own code this is.
  void count_in_word(const Variable* counter, Position cause);
  void check_counter_input(const Pou& callee, const Variable* counter,
                           const syntax::Expression& argument);
  void fit_external_counter(const Variable& global, const syntax::TypeSpec& spec, const Type& type);
  void fit_counters(Receiver receiver, const Expression& value);
  [[nodiscard]] bool is_int_preset(const Variable* variable) const;

  // implicit_checks.cpp
  void refuse_implicit_checks();

  // enable.cpp
  void declare_enable(const syntax::Pou& source, Pou& pou) const;
  void begin_with_enable(Pou& pou);

  // resolve_types.cpp
  const Type& resolve(Definition& definition);
  void resolve_declared_type(Definition& definition);
  const Type& find_type(syntax::Name name);
  /// The standard `block` that is named at `position`.
  const Type& as_in_its_tool(const Type& block, Position position);
  /// Of a subrange or an enumeration. CODESYS starts at 0 if it can, and the standard at the first.
  Integer first_value(Integer first, bool may_be_zero, Position position);
  const Type& resolve_type(const syntax::TypeSpec& spec);
  const Type& resolve_pointer(const syntax::TypeSpec& target, Binding binding);
  const Type& resolve_shared(const syntax::TypeSpec& spec);
  Type resolve_array(const syntax::TypeSpec& spec);
  Type resolve_subrange(const syntax::TypeSpec& spec);
  Type resolve_enumeration(const syntax::TypeSpec& spec);
  Type resolve_structure(const syntax::TypeSpec& spec);
  std::pair<Integer, Integer> resolve_range(const syntax::Expression& range, const Type& type);

  // initial_values.cpp
  /// Writes a constant over `bytes`. What it leaves out stays.
  void write_value(const Type& type, const syntax::Expression& value, ByteSpan bytes);
  Constant require_constant(Expression value, Position position) const;
  /// Refuses an integer CONSTANT whose arithmetic leaves its type.
  void require_exact(const Type& type, const syntax::Expression& value);
  std::optional<Integer> exact_value(const syntax::Expression& source, const Type& type);
  /// Whether `item` of the initial value of an instance sets a property, which code then does.
  bool sets_property(const Type& type, const syntax::Expression& item);
  Constant given_value(const Type& type, const syntax::Expression& value);
  void check_given_constant(const Variable& field, const syntax::Expression& item);
  /// Whether the values that a declaration gives such an instance stay out of the first image.
  bool awaits_fb_init(const Type& type);
  Bytes make_initial(const Type& type, const syntax::Expression& value);
  void write_elements(const Type& array, const std::vector<syntax::Expression>& items,
                      std::size_t first, ByteSpan& rest);

  // expressions.cpp
  Expression expression(const syntax::Expression& source, const Type* hint);
  /// The same, but a reference is not followed, and a property is not read.
  Expression bare(const syntax::Expression& source, const Type* hint);
  /// As `bare`, but a constant stays a variable.
  Expression designator(const syntax::Expression& source);
  Expression follow(Expression value);
  Expression expression_as(const syntax::Expression& source, const Type& type,
                           Receiver receiver = {});
  /// An expression that names something in memory.
  Expression place(const syntax::Expression& source);
  Expression writable_place(const syntax::Expression& source);
  Expression require_writable(Expression value, Position position);
  const Variable* find_variable(std::string_view name);
  Expression name(const syntax::Expression& source, const Type* hint);
  Expression typed_literal(const syntax::Expression& source, const Type* hint);
  /// For operands that will not stay in this order. Replaces each, if the order matters, and
  /// returns what to give to `after`.
  std::vector<Expression> evaluate_first(std::vector<Expression*> operands);
  /// Replaces one operand in that way.
  Expression hold(Expression& operand);
  /// Both sides of a comparison are worked out in LREAL, unless their operands say otherwise. If
  /// those include a REAL and no LREAL, each result is then rounded to a REAL.
  void round_for_comparison(Expression& side);
  /// To compare `Level - x` with zero is to compare `Level` with `x`.
  void round_difference(Expression& left, Expression& right);
  Expression binary(const syntax::Expression& source, const Type* hint);
  Expression member(const syntax::Expression& source);
  Expression index(const syntax::Expression& source);
  Expression direct_address(const syntax::Expression& source);

  // calls.cpp
  Expression call(const syntax::Expression& source, const Type* hint);
  Expression call_pou(const Pou& callee, std::optional<Expression> instance, Arguments& arguments,
                      Position position);
  /// As `call_pou`, for a call that may run other code than `callee`.
  /// Replaces a call of MEMCPY or MEMMOVE.
  Expression copy_times(Expression call, const CopyOfTimes& copy);
  Expression bind_call(const Pou& callee, std::optional<Expression> instance, Arguments& arguments,
                       Position position);
  void note_call(Expression& call, const Pou& callee);
  Expression bind(const Variable& parameter, const syntax::Expression& argument,
                  const Variable* instance);
  Expression call_standard(const syntax::Expression& function, const Arguments& arguments,
                           const Type* hint);
  Expression byte_count(const syntax::Expression& source);
  static Arguments split_arguments(const std::vector<syntax::Expression>& list, std::size_t first,
                                   const Pou* callee);

  // value_names.cpp
  Expression name_of_value(Expression value, const Type& text);

  // openplc_rules.cpp
  [[nodiscard]] bool is_of_openplc4(Position position) const;
  /// In OpenPLC each instance has an ENO, which the text that its editor generates reads.
  [[nodiscard]] bool reads_eno_as_member() const;
  /// What must hold for this call of a standard function to be made, besides its EN.
  std::optional<Expression> precondition(const syntax::Expression& function,
                                         const Arguments& arguments);

  // statements.cpp
  Block block(const syntax::Block& source);
  Statement statement(const syntax::Statement& source);
  void check_assignment(const syntax::Statement& source, Statement& result);
  void check_if(const syntax::Statement& source, Statement& result);
  void check_case(const syntax::Statement& source, Statement& result);
  void check_loop(const syntax::Statement& source, Statement& result);
  /// Where the counter of a FOR would pass the limit of its type.
  void check_for_limit(Statement& loop);
  void check_for_heading(const syntax::Statement& source, Statement& result);

  // actions.cpp
  /// Gives nothing for an ordinary statement.
  std::optional<Block> expand_action(const syntax::Statement& source);

  // made_wires.cpp
  /// The wire that `target` names, if that has no type yet. The caller gives it one.
  std::optional<PendingVariable> take_untyped(const syntax::Expression& target);
  void type_wire(const syntax::Statement& assignment);
  /// Null if it has none. `Function.Input` is an example too.
  const Type* type_suggested_by(const syntax::Expression& example);
  const Type* type_suggested_by(const syntax::TypeSpec& examples);

  // configuration.cpp
  void plan_scan(const syntax::Tree& user, const CompileOptions& options);
  Statement instantiate(const syntax::ProgramInstance& instance);
  void plan_tasks(const syntax::Configuration& configuration, Duration period);

  // call_order.cpp
  void order_calls();

  // warnings.cpp
  void warn_of_operands(const syntax::Expression& source, const Expression& left,
                        const Expression& right, const Type* hint);
  void warn_of_statement(const syntax::Statement& source, const Statement& checked);
  void warn_of_instances();

  // overlaps.cpp
  void check_overlaps(Area area);

  Module& module_;
  Diagnostics& diagnostics_;
  std::vector<Tool> tools_;
  CounterNeeds* counter_needs_;
  /// Null outside a survey.
  std::shared_ptr<GapFinder> gaps_;
  Dialect dialect_;
  Duration period_{};
  SuggestionBudget suggestions_;
  TextUses text_uses_;
  bool keeps_every_eno_ = false;
  /// Set while the value is a client's, and not the program's own.
  std::optional<OtherConstants> given_;
  std::map<std::string, Definition> definitions_;
  std::set<std::string> action_names_;
  std::map<const Variable*, PendingVariable> pending_;
  std::map<const Variable*, PendingVariable> untyped_;
  /// The enumerations that have a value of this name.
  std::multimap<std::string, const Type*> enumerations_;
  /// Variables that hold instances: those that are called, and where each has an output read first.
  std::set<const Variable*> called_;
  std::map<const Variable*, Position> consulted_;
  std::map<std::string, std::map<std::string, const Variable*>> global_lists_;
  /// Names that several lists declare, each with one of its qualified names.
  std::map<std::string, std::string> shared_globals_;
  /// The PROGRAMs that code uses by name, and where it does.
  std::map<std::string, std::multimap<Position, const Pou*>> named_programs_;
  std::map<std::pair<const Pou*, const syntax::Pou*>, Pou*> routines_;
  std::deque<std::pair<Pou*, const syntax::Pou*>> unchecked_routines_;
  /// By the block or interface, and the member's key.
  std::map<std::pair<const Pou*, std::string>, Dispatch*> dispatches_;
  std::map<const syntax::TypeSpec*, const Type*> inherited_types_;
  /// By the enumeration, and the type of text.
  std::map<std::pair<const Type*, const Type*>, Pou*> namers_;
  std::set<std::uint32_t> class_marks_;
  std::size_t inherited_ = 0;
  /// Of the variables that code sets up, or that a VAR_CONFIG may name.
  std::map<const Variable*, const syntax::Declaration*> declarations_;
  /// The variable whose initial value is being worked out, if that may leave parts to code.
  Variable* starts_late_ = nullptr;
  std::set<const syntax::Expression*> late_values_;
  /// The lines of VAR_CONFIG that have not yet been used, by their paths.
  std::map<std::string, const syntax::Wire*> wires_;
  std::deque<syntax::Declaration> wired_declarations_;
  /// The variables that are declared with %I* or the like, and have no address so far.
  std::map<Position, std::string> unwired_;
  /// For each variable that is, holds or points to a counter, where that block is named.
  std::map<const Variable*, Position> counter_names_;
  /// The variable or member whose initial value is being worked out.
  const Variable* initialised_ = nullptr;
  std::set<const Type*> overwritten_;
  /// Those of classes, which keep them as references.
  std::set<const Variable*> constant_in_outs_;
  /// The sizes, 4 and 8 as bits, of the real variables and results that the present expression is
  /// worked out from. Literals and integers add none.
  std::uint32_t real_sizes_ = 0;
  /// What was last compared with a plain zero.
  const syntax::Expression* beside_zero_ = nullptr;
  Pou* scope_ = nullptr;
  int resolve_depth_ = 0;
  int loop_depth_ = 0;
  int early_values_ = 0;
  std::size_t initial_bytes_ = 0;
};

/// The name of a variable that the compiler adds beside `name`.
inline std::string hidden_name(std::string_view name, std::string_view role) {
  return fmt::format("__{}_{}", name, role);
}

/// What tells the members of a block apart. Its body has the empty key.
std::string key_of(std::string_view name, syntax::Role role);
/// What tells POUs apart, and each copy of a method from the others.
std::string label_of(const Pou& pou);
/// The name among the globals, or in the instance, of a VAR_STAT or VAR_INST of a method.
inline std::string static_name(std::string_view origin, std::string_view method,
                               std::string_view name) {
  return fmt::format("{}.{}_{}", origin, method, name);
}
inline std::string instance_name(std::string_view origin, std::string_view method,
                                 std::string_view name) {
  return hidden_name(fmt::format("{}_{}", origin, method), name);
}

/// Some vendors spell out the inputs of the standard counters and bistables.
std::string_view standard_name(const Pou& callee, std::string_view name);
bool is_parameter(const Variable& variable);

Statement assign(const Variable& target, Expression value);
Statement assign(Expression target, Expression value);
Expression after(std::vector<Expression> first, Expression result);
Statement make_call(Expression call);
Expression make_member(Expression whole, const Variable& field);

/// The variable that a place is a part of, or null if it is reached through a pointer.
const Variable* root_variable(const Expression& place);

}  // namespace vplc::st
