// Writes a checked module as C, for the macros of runtime/*.h.
//
// In the C text `m` is the image, `k` the marks, `c` the scan's context and `s` the instance.
// Whatever can fault or has an effect becomes a statement of its own, so the order is fixed here
// and not by the C compiler. What is left in C expressions only reads.
#pragma once

#include <functional>
#include <utility>

#include "st/check/module.hpp"
#include "st/emit/c_types.hpp"
#include "st/emit/image_plan.hpp"
#include "st/emit/stack.hpp"
#include "st/emit/units.hpp"
#include "st/emit/wire_plan.hpp"
#include "st/emit/write_set.hpp"
#include "st/run_copy.hpp"

namespace vplc::st {

struct EmittedProgram {
  CProgram code;
  std::uint32_t image_size = 0;
  std::vector<Position> fault_sites;
  /// For the sites that can say more than the kind of their fault does.
  std::map<std::uint32_t, std::string> causes;
  bool reads_calendar = false;
  StackFrames stack_frames;
  /// See Module::lent.
  std::map<const Variable*, std::uint32_t> lent;
  /// Each task that runs in slices, with the offset of its TaskRecord.
  std::vector<std::pair<const LongTask*, std::uint32_t>> task_records;
  /// See task_views.hpp.
  Region views;
  std::vector<RunCopy> run_copies;
};

class Emitter {
 public:
  /// With `guarded` frames, each call counts its stack, and faults if there is too little.
  Emitter(const Module& module, const ImagePlan& plan, const CompileOptions& options,
          StackFrames guarded = {})
      : module_(module), plan_(plan), options_(options), guarded_(std::move(guarded)) {}

  /// Throws CompileError.
  EmittedProgram emit();

 private:
  /// A write of up to this size is marked once a scan, whether it happens or not. So is a write to
  /// any element of an array of up to this size.
  static constexpr std::uint32_t kSmallBytes = 256;

  /// An array of up to this size is marked whole, before a loop that writes to it and has a round
  /// for each of its lines.
  static constexpr std::uint32_t kSweptBytes = 4096;
  /// The C compiler's time grows faster than the length of a function, so a body with more nodes
  /// than this is divided.
  static constexpr std::uint32_t kLargestBody = 1200;

  /// More steps or rounds than any budget allows.
  static constexpr std::uint64_t kUnbounded = 1ULL << 32;

  /// A round of a loop costs one step, and one more for each so many operations in it.
  static constexpr std::uint64_t kOperationsPerStep = 256;

  /// What a slice counts for going round a loop.
  static constexpr std::uint64_t kWorkPerRound = 4;

  static constexpr std::string_view kUnbound = "this reference is NULL, or what it led to is gone";

  /// The C that is passed for each parameter, by its name in capitals.
  using CArguments = std::map<std::string, std::string>;

  /// How a write to a place gets marked.
  enum class Marking : std::uint8_t { not_needed, in_instance, in_image, before_loop, at_run_time };

  /// Whether a place may be the address of a member that shares it.
  enum class Reach : std::uint8_t { own, address, anywhere };

  struct Place {
    std::string lvalue;
    const Type* type = nullptr;
    Marking marking = Marking::not_needed;
    /// Holds the place, relative to the instance or the image. If `exact`, it is the place.
    Region extent;
    bool exact = true;
    std::string swept;  ///< The array to mark, for `before_loop`.
    bool aligned = false;
    /// Set while a place that a pointer led to has not been checked against the image.
    std::optional<Position> unchecked;
    /// If not null, the place is some bits of `lvalue`, which has this type.
    const Type* whole = nullptr;
    std::uint32_t first_bit = 0;
    bool in_register = false;
    Reach reach = Reach::own;
  };

  /// What callers need to know of a POU that has been written.
  struct Routine {
    std::size_t function = 0;
    WriteSet instance_writes;
    std::uint32_t frame_end = 0;  ///< A caller's scratch space lies above that of its callees.
    bool can_fault = false;
    std::uint64_t most_steps = 0;  ///< That one call can be charged, or `kUnbounded`.
    std::uint64_t cost = 0;        ///< Operations in one call, apart from those in loops.
    /// What a slice counts beyond `cost`, at most: loops, and the operations that take longer.
    std::uint64_t work = 0;
  };

  /// What a C function must keep when it pauses. With no `kind`, it is a statement to repeat.
  struct Live {
    std::string_view kind;
    std::string text;
    std::uint32_t size = 0;
  };

  /// Of one C function.
  struct Pauses {
    std::uint32_t place_at = 0;  ///< Where it notes at which of them it is.
    std::uint32_t count = 0;
    std::vector<Live> live;
    /// Statements for wherever it resumes.
    std::string marks;
    /// The most that the present round of a loop can spend, or `kUnbounded` if it can pause.
    std::uint64_t spent = 0;
  };

  /// The C of one round of a loop.
  struct Round {
    std::string code;
    std::uint64_t steps = 0;
    /// As `Pauses::spent`.
    std::uint64_t spent = 0;
  };

  /// The C for leaving at one place, and for coming back to it.
  struct Pause {
    std::string keeping;
    std::string taking;
  };

  struct Sliced {
    Routine routine;
    bool has_turn = false;
  };

  /// The C of a FOR's count, which is kept in a wider type than the counter's.
  struct ForHeading {
    std::string count;
    std::string goes_on;
    std::string step;
    std::string rounds;  ///< If it goes on at all.
    std::string last;
  };

  // emitter.cpp
  void find_starting();
  void emit_pou(const Pou& pou);
  /// Returns the C parameters and the C body.
  std::pair<std::string, std::string> emit_body(const Pou& pou);
  std::string declare_variable(const Variable& variable, std::string& closing);
  void emit_entry();
  static void check_cost(std::uint64_t cost, Position position);
  /// Adds a function that calls those in `callees_`, and returns its index.
  std::size_t add_function(bool apart, std::string_view parameters, std::string body);
  /// The start of a call, up to its own arguments.
  std::string call_of(std::size_t function);
  template <typename... Arguments>
  void line(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    add_line(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  void add_line(std::string_view text);
  /// Returns the code that `write` emits, instead of keeping it.
  template <typename Write>
  std::string capture(const Write& write) {
    std::string outer = std::exchange(code_, {});
    write();
    return std::exchange(code_, std::move(outer));
  }
  /// For what `write` emits between braces.
  template <typename Write>
  void in_scope(const Write& write) {
    const std::size_t outer = pauses_.live.size();
    write();
    pauses_.live.resize(outer);
  }
  std::string fresh(char prefix) { return fmt::format("{}{}", prefix, names_used_++); }
  std::string temporary(std::string_view c_type, std::string_view value);
  Place register_place(const Type& type);
  /// Returns an offset in the scratch space.
  std::uint32_t reserve(std::uint32_t size, std::uint32_t alignment);
  Place scratch(const Type& type);
  std::uint32_t site(Position position, std::string_view cause = "");

  // frames.cpp
  [[nodiscard]] bool is_lent(const Variable& variable) const;
  void plan_loans();
  /// Takes one POU, or a whole cycle, off the front.
  static std::span<const Pou* const> take_group(std::span<const Pou* const>& rest);
  [[nodiscard]] std::string loan_offset(std::uint32_t within) const;
  Place loan(const Type& type);
  [[nodiscard]] std::string flag_loans(bool live) const;
  void emit_cycle(std::span<const Pou* const> members);
  std::string call_of(const Pou& callee, Position position);

  // slices.cpp
  static std::uint64_t extra_work(const Expression& intrinsic);
  [[nodiscard]] bool can_pause(const Pou& pou) const;
  /// In the form that the present code calls.
  [[nodiscard]] const Routine& routine_of(const Pou& callee) const;
  /// Whether saving its locals at each place where it can pause would take the C compiler too long.
  [[nodiscard]] bool has_costly_pauses(const Pou& pou) const;
  void emit_long_tasks();
  void emit_pausing(const Pou& pou);
  /// These go around a C function. The second takes what the first gave, and returns its opening.
  Pauses begin_pauses();
  std::string end_pauses(Pauses outer);
  void note_variable(std::string_view c_type, const std::string& name);
  Pause plan_pause();
  /// Returns a statement that pauses if the slice is spent. The next slice goes on from here, so a
  /// loop that has it keeps only one way in, which the C compiler needs to optimise it.
  std::string plan_pause_here();
  void resume_at(const Pause& pause);
  static std::string pausing_call(const Pause& pause, std::string_view call);
  /// Returns a statement that pays for the operations emitted since the last.
  std::string spend(std::uint64_t more = 0);
  void spend_steps(std::uint64_t each);
  void count_whole_call(const Routine& routine);
  /// Opens a FOR that has a steady step and at most so many rounds. Returns what closes it.
  std::string_view open_counted_loop(const Statement& loop, const ForHeading& heading,
                                     std::uint64_t rounds, std::uint64_t spent);
  void take_turn(const Statement& program);
  /// Declares the task's `run_copy`, and makes room for it. False if it gets none.
  bool declare_run_copy(const LongTask& task);
  [[nodiscard]] std::string slices_header() const;
  void drop_unused_functions();

  // dispatch.cpp
  void dispatch(const Expression& source, const Place& instance, const CArguments& arguments);
  /// Writes the body of a router, and returns its C parameters.
  std::string route(const Dispatch& choice);
  std::string query(const Expression& source);
  void copy_instance(const Place& target, std::string_view value);

  // places.cpp
  Place place(const Expression& source);
  Place variable_place(const Variable& variable);
  Place element_place(const Expression& source);
  Place open_element_place(const Expression& source);
  Place member_place(Place owner, const Variable& member);
  /// A place that is known to lie in the image.
  Place checked_place(const Expression& source);
  std::string read(const Place& place);
  /// As `value`, for one that is to be stored. See Module::copies_whole_strings.
  std::string copied(const Expression& source, bool is_held = false);
  void write(const Place& place, std::string_view value);
  void initialise(const Place& place, const Bytes& bytes);
  void mark(const Place& place);
  void mark_parts(const Place& place, const WriteSet& parts);

  // wires.cpp
  /// Calls that function of wires.h, if there may be a member at the place.
  void copy_wires(std::string_view function, const Place& place);

  // expressions.cpp
  std::string value(const Expression& source);
  /// The same, but a not-a-number may have any bits. For operations that do not show them.
  std::string unsettled_value(const Expression& source);
  /// Copies a value, so that a later call cannot change it.
  std::string hold(std::string_view value, const Type& type);
  /// Whether this place is a BOOL in a diagram, and nothing can give its byte a value above 1.
  [[nodiscard]] bool is_strict(const Expression& source) const;
  std::string intrinsic(const Expression& source);
  std::string select(const Expression& source);

  // calls.cpp
  std::string call(const Expression& source);
  /// Each with a comma before it, in the order that `callee` takes them.
  static std::string listed(const Pou& callee, const CArguments& arguments);
  void invoke(const Pou& callee, const std::string& list, Position position);
  std::string pass(const Expression& argument, bool calls_follow);
  std::string pass_open_array(const Type& parameter, const Place& array);
  void deliver(const Expression& output, std::string produced);
  std::string enabled(const Expression& source);

  // statements.cpp
  void block(const Block& body);
  void statements(std::span<const Statement> list);
  /// Puts what `write` emits in a function of its own, and calls that. `returns` says whether it
  /// holds a RETURN. It may use the temporary `selector`, if one is named.
  void outline(const std::function<void()>& write, bool returns, const std::string& selector = "");
  void statement(const Statement& source);
  void if_then(const Statement& source);
  void case_of(const Statement& source);
  void case_labels(const Branch& arm, const Type& type);
  void case_arms(std::span<const Branch> arms, const Type& type);
  void conditional_loop(const Statement& source);
  void for_loop(const Statement& source);
  /// Returns the code of one round, and the steps that it is charged.
  Round loop_round(const Statement& source, const std::string& label, std::uint64_t most_rounds,
                   const std::function<void()>& opening = {});
  void open_loop(std::string_view goes_on, std::string step);
  ForHeading for_heading(const Statement& source);
  void rereading_loop(const Statement& source);
  void check_counter(const Statement& loop, const std::string& count);

  const Module& module_;
  const ImagePlan& plan_;
  const CompileOptions& options_;
  const StackFrames guarded_;
  StackFrames stack_frames_;
  CTypes types_;
  std::vector<CFunction> functions_;
  std::string code_;
  std::size_t emitted_bytes_ = 0;
  std::vector<Position> sites_;
  std::map<const Pou*, Routine> routines_;
  WriteSet image_writes_;
  bool follows_pointers_ = false;
  std::map<std::uint32_t, std::string> causes_;
  /// The end of the header.
  std::string declarations_;
  /// The scratch space begins with the variables that a reference may lead to: see references.h.
  std::map<const Pou*, Region> loans_;
  std::map<const Variable*, std::uint32_t> lent_;
  std::uint32_t loans_end_ = 0;
  std::uint32_t first_frame_ = 0;
  bool reads_calendar_ = false;
  bool reads_words_ = false;
  bool uses_logix_ = false;
  bool rounds_away_ = false;
  bool uses_codesys_ = false;
  bool uses_codesys_pc_ = false;
  bool has_diagrams_ = false;
  /// Whether a pointer or an address may put any byte into a BOOL that is not located.
  bool copies_bytes_ = false;
  /// The number of each list of wires in `declarations_`, by its entries.
  std::map<std::string, std::size_t> wire_lists_;
  /// Those that can run while the program is set up.
  std::set<const Pou*> starting_;
  /// The code being written can pause.
  bool slicing_ = false;
  /// A call or a loop that takes no more work than this has no pause in it.
  std::uint64_t grain_ = kOperationsPerStep;
  std::map<const Pou*, Routine> pausing_;
  std::deque<Pou> task_bodies_;
  std::map<const LongTask*, Sliced> sliced_;
  /// Their part of the image follows the scratch space, and these offsets count from there.
  std::vector<std::pair<const LongTask*, std::uint32_t>> records_;
  std::vector<RunCopy> run_copies_;
  std::uint32_t task_bytes_ = 0;
  std::uint32_t last_view_ = 0;

  // Of the POU being written.
  const Pou* pou_ = nullptr;
  Routine routine_;
  std::set<std::size_t> callees_;
  /// Whether its statements are being divided among functions, and what each of those is passed.
  bool outlining_ = false;
  bool keeps_locals_in_scratch_ = false;
  std::string part_parameters_;
  std::string part_arguments_;
  WirePlan wire_plan_;
  Pauses pauses_;
  std::map<const Variable*, Place> locals_;
  std::map<const Variable*, std::string> counters_;
  std::vector<std::string> loop_labels_;
  /// Rounds of the enclosing loops whose counts are known, or 0 if there is none.
  std::uint64_t known_rounds_ = 0;
  std::set<std::string> swept_arrays_;
  std::string produced_;
  std::map<Integer, std::string> early_;
  std::uint32_t frame_top_ = 0;
  std::uint32_t lent_bytes_ = 0;
  std::uint32_t names_used_ = 0;
  /// The stack that the C variables of its own function take, and of the largest of its parts.
  std::uint64_t temporary_bytes_ = 0;
  std::uint64_t largest_part_ = 0;
};

/// Whether a variable of a function is handed back through a pointer after the call.
bool is_returned(const Pou& pou, const Variable& variable);

}  // namespace vplc::st
