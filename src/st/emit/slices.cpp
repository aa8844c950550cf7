// A task that may need more than its slice of a period gets a second form of its code, which counts
// operations and can pause: at the start of a call, or between the rounds of a loop. Each C
// function then leaves its variables and the number of that place in the scratch space, and
// returns. The next scan makes the same calls again, and each jumps to its place. Between scans the
// scratch space waits behind the rest of the image, where no pointer reaches. See
// journal/task-slices.md.
#include "st/embedded.hpp"
#include "st/emit/emitter.hpp"
#include "st/emit/io_spans.hpp"
#include "st/emit/task_variables.hpp"
#include "st/limits.hpp"
#include "st/prescan.hpp"

namespace vplc::st {
namespace {

/// What a step of code that cannot pause is taken for, in operations.
constexpr std::uint64_t kWorkPerStep = 16;

bool is_standard(const Pou& pou) {
  return pou.standard || (pou.owner != nullptr && pou.origin != nullptr && pou.origin->standard);
}

void find_calls(const Block& body, std::vector<const Pou*>& callees) {
  for (const Statement& statement : body) {
    if (!statement.operands.empty() && statement.operands[0].callee != nullptr)
      callees.push_back(statement.operands[0].callee);
  }
}

std::uint64_t count_calls(const Expression& value) {
  std::uint64_t count = value.op == Op::call ? 1 : 0;
  for (const Expression& operand : value.operands) count += count_calls(operand);
  return count;
}

/// Loops and calls, which are the places where a unit may pause.
std::uint64_t count_pauses(const Block& body) {
  std::uint64_t count = 0;
  for (const Statement& statement : body) {
    count += statement.body.empty() ? 0 : 1 + count_pauses(statement.body);
    for (const Expression& operand : statement.operands) count += count_calls(operand);
    for (const Branch& branch : statement.branches)
      count += count_pauses(branch.body) + (branch.condition ? count_calls(*branch.condition) : 0);
  }
  return count;
}

}  // namespace

std::uint64_t Emitter::extra_work(const Expression& intrinsic) {
  static const std::map<std::string_view, std::uint64_t> weights{
      {"SIN", 100}, {"COS", 100},   {"TAN", 150},    {"ASIN", 100},   {"ACOS", 100}, {"ATAN", 150},
      {"LN", 100},  {"ATAN2", 150}, {"LOG", 100},    {"EXP", 100},    {"EXPT", 300}, {"SQRT", 12},
      {"DIV", 15},  {"MOD", 15},    {"QUOTIENT", 8}, {"REMAINDER", 8}};
  const auto found = weights.find(intrinsic.name);
  return found != weights.end() ? found->second : 0;
}

/// A standard block never pauses, so that no other task finds an axis or a timer half changed.
bool Emitter::can_pause(const Pou& pou) const {
  const Routine& routine = routines_.at(&pou);
  return pou.cycle == 0 && !is_standard(pou) && routine.cost + routine.work > grain_;
}

const Emitter::Routine& Emitter::routine_of(const Pou& callee) const {
  return slicing_ && can_pause(callee) ? pausing_.at(&callee) : routines_.at(&callee);
}

bool Emitter::has_costly_pauses(const Pou& pou) const {
  // gcc needs about half a second for so many.
  constexpr std::uint64_t kMostSavedLocals = 400;
  const auto is_saved = [](const Variable& each) {
    return each.storage == Storage::local && each.type->is_scalar();
  };
  return options_.dialect.rules >= Level::k0_9 &&
         std::ranges::count_if(pou.variables, is_saved) * count_pauses(pou.body) > kMostSavedLocals;
}

void Emitter::emit_long_tasks() {
  for (const LongTask& task : module_.long_tasks) grain_ = std::min(grain_, task.slice);
  for (const LongTask& task : module_.long_tasks) {
    Pou& whole = task_bodies_.emplace_back(Pou{.name = task.name, .position = task.position});
    for (const Statement& statement : module_.scan.body) {
      if (statement.task != &task) continue;
      std::ranges::copy(statement.branches[0].body, std::back_inserter(whole.body));
    }
    std::vector<const Pou*> programs;
    find_calls(whole.body, programs);
    std::uint64_t most_work = 0;
    std::uint64_t most_steps = 0;
    for (const Pou* program : programs) {
      most_work += routines_.at(program).cost + routines_.at(program).work;
      most_steps += routines_.at(program).most_steps;
      whole.calls.try_emplace(program->name, program, task.position);
    }
    // The step budget would end a run that cannot pause, though its slice has room for it.
    const bool is_over_budget =
        options_.dialect.rules >= Level::k0_9 && most_steps > options_.step_budget;
    if (most_work <= task.slice && !is_over_budget) continue;
    slicing_ = true;
    emit_pausing(whole);
    slicing_ = false;
    sliced_[&task] = {.routine = pausing_.at(&whole)};
  }
}

void Emitter::emit_pausing(const Pou& pou) {
  if (pausing_.contains(&pou)) return;
  for (const auto& [callee, position] : pou.callees()) {
    if (can_pause(*callee)) emit_pausing(*callee);
  }
  auto [parameters, body] = emit_body(pou);
  routine_.function = add_function(false, parameters, std::move(body));
  routine_.can_fault = true;
  pausing_[&pou] = routine_;
}

Emitter::Pauses Emitter::begin_pauses() {
  if (!slicing_) return {};
  return std::exchange(pauses_, {.place_at = reserve(sizeof(std::uint32_t), 1)});
}

std::string Emitter::end_pauses(Pauses outer) {
  if (!slicing_) return "";
  const Pauses own = std::exchange(pauses_, std::move(outer));
  std::string cases;
  for (std::uint32_t place = 0; place < own.count; ++place)
    cases += fmt::format("case {0}: goto r{0};\n", place);
  return fmt::format("if (UNLIKELY(SLICE->resumes)) {{\n{}switch (AT(u32, {})) {{\n{}}} }}\n",
                     own.marks, own.place_at, cases);
}

void Emitter::note_variable(std::string_view c_type, const std::string& name) {
  // A string that outlives a call has been copied to the scratch space.
  if (!slicing_ || c_type == "text") return;
  if (c_type == "open_array")
    return pauses_.live.push_back({"ARRAY", name, 4 + 8 * kMaxOpenDimensions});
  pauses_.live.push_back({c_type.ends_with('*') ? "ADDRESS" : "VALUE", name, 16});
}

Emitter::Pause Emitter::plan_pause() {
  const std::uint32_t place = pauses_.count++;
  pauses_.spent = kUnbounded;
  Pause pause{fmt::format("AT(u32, {}) = {};\n", pauses_.place_at, place),
              fmt::format("r{}:;\n", place)};
  for (const auto& [kind, text, size] : pauses_.live) {
    if (kind.empty()) {
      pause.taking += text + '\n';
      continue;
    }
    const std::uint32_t at = reserve(size, 1);
    pause.keeping += fmt::format("KEEP_{}({}, {});\n", kind, at, text);
    pause.taking += fmt::format("TAKE_{}({}, {});\n", kind, at, text);
  }
  return pause;
}

std::string Emitter::plan_pause_here() {
  const std::uint32_t frame_top = frame_top_;
  const auto [keeping, taking] = plan_pause();
  const std::string label = fresh('l');
  line("if (0) {{\n{}:;\n{}return PAUSED;\n{}SLICE->resumes = 0;\n}}", label, keeping, taking);
  frame_top_ = frame_top;
  return fmt::format("if (IS_SPENT) goto {};", label);
}

void Emitter::resume_at(const Pause& pause) {
  line("if (0) {{\n{}}}", pause.taking);
}

std::string Emitter::pausing_call(const Pause& pause, std::string_view call) {
  return fmt::format("({{ u64 o_ = {};\nif (o_ == PAUSED) {{\n{}}}\no_; }})", call, pause.keeping);
}

std::string Emitter::spend(std::uint64_t more) {
  const std::uint64_t work =
      std::exchange(routine_.cost, 0) + std::exchange(routine_.work, 0) + more;
  pauses_.spent = std::min(pauses_.spent + work, kUnbounded);
  return work != 0 ? fmt::format("SPEND({});", work) : "";
}

void Emitter::spend_steps(std::uint64_t each) {
  line("SPEND_STEPS({});", each);
  if (each != 0) pauses_.spent = kUnbounded;
}

void Emitter::count_whole_call(const Routine& routine) {
  const std::uint64_t most = routine.cost + routine.work;
  routine_.work += std::min(most, kOperationsPerStep);
  if (routine.most_steps != 0) spend_steps(most > kOperationsPerStep ? kWorkPerStep : 0);
}

/// A test after each round keeps the C compiler from unrolling a loop. So
/// the rounds that cannot use the slice up go in one batch, which moves no pause.
std::string_view Emitter::open_counted_loop(const Statement& loop, const ForHeading& heading,
                                            std::uint64_t rounds, std::uint64_t spent) {
  const std::string step = fmt::format("{} += {}", heading.count, heading.step);
  if (!slicing_ || spent == kUnbounded) {
    open_loop(heading.goes_on, step);
    return "}";
  }
  if (Integer{rounds} * spent <= grain_) {
    pauses_.spent = std::min(pauses_.spent + rounds * spent, kUnbounded);
    line("for (; {}; {}) {{", heading.goes_on, step);
    return "}";
  }
  open_loop(heading.goes_on, "");
  const bool goes_up = loop.operands[3].value.integer > 0;
  // This changes nothing, but shows the C compiler which indexes need no check.
  if (const Expression& start = loop.operands[1]; start.is_constant()) {
    line("{0} = {1}(__typeof__({0}), {0}, {2});", heading.count, goes_up ? "MAX" : "MIN",
         c_constant(*start.type, start.value));
  }
  line(
      "for (__auto_type e_ = {0}(__typeof__({1}), {2}, {1} + SPARE_ROUNDS({3}) * "
      "(__typeof__({1})){4});",
      goes_up ? "MIN" : "MAX", heading.count, heading.last, spent, heading.step);
  line("{} {} e_; {}) {{", heading.count, goes_up ? "<=" : ">=", step);
  return "}}";
}

void Emitter::take_turn(const Statement& program) {
  const LongTask& task = *program.task;
  Sliced& sliced = sliced_.at(&task);
  if (std::exchange(sliced.has_turn, true)) return;  // Its first program stands for them all.
  const std::vector<IoSpan> spans = list_io_spans(module_, plan_, options_.dialect.rules);
  std::string listed;
  std::uint32_t io_bytes = 0;
  for (const auto& [region, bits, is_output, width] : spans) {
    listed += fmt::format("{{{}, {}, {}, {:d}, {}}},\n", region.offset, region.size, bits,
                          is_output, width);
    io_bytes += region.size;
  }
  const Routine& routine = sliced.routine;
  const std::uint32_t frame_bytes = routine.frame_end - plan_.scratch;
  const std::uint32_t own = task_bytes_ + kLineBytes;
  const bool is_periodic = task.trigger == LongTask::Trigger::interval;
  // The last eighth of its interval is for a run that needs more than any before it.
  const std::uint64_t spread =
      is_periodic ? std::min<std::uint64_t>(task.every - (task.every + 7) / 8, UINT32_MAX) : 0;
  // The runtime holds no task that it knows to run by an event.
  const bool holds_events = task.owed != nullptr;
  const LongTask::Trigger trigger = holds_events ? LongTask::Trigger::interval : task.trigger;
  records_.emplace_back(&task, task_bytes_);
  frame_top_ = std::max(frame_top_, routine.frame_end);
  callees_.insert(routine.function);
  routine_.most_steps = std::min(routine_.most_steps + routine.most_steps, kUnbounded);
  line("static const io_span spans[] = {{\n{}}};", listed);
  line("const task_plan plan = {{IMAGE_BYTES + {}, IMAGE_BYTES + {}, IMAGE_BYTES + {},",
       task_bytes_, own, own + io_bytes);
  line("IMAGE_BYTES + {}, {}, {}, {}, spans, {}, {}, {:d}, {}, {}, {}, code{}}};",
       own + 2 * io_bytes, frame_bytes, reserve(io_bytes, 1), spans.size(),
       static_cast<int>(trigger), task.slice, task.shares_slice, spread, task.most_slices,
       site(task.position,
            fmt::format("a run of task {} has not ended after {} periods; look for an endless "
                        "loop, or give the task a larger SLICE{}",
                        task.name, task.most_slices,
                        module_.globals.find(kLogixHolds) != nullptr
                            ? ". Or a stretch between UID and UIE is over the step budget"
                            : "")),
       routine.function);
  task_bytes_ = align_up(own + 2 * io_bytes + frame_bytes, kLineBytes);
  if (task_bytes_ > kMaxImageBytes)
    fail(task.position, "the variables exceed the limit of {} bytes", kMaxImageBytes);
  const std::string_view take = holds_events ? "take_event" : "take_turn";
  const std::string is_due = value(program.branches[0].condition.value());
  if (!declare_run_copy(task)) return line("TRY({}(c, m, k, &plan, {}));", take, is_due);
  line("const int is_due = {};", is_due);
  line("const u64 digest = begin_copy(m, k, &plan, &copy, is_due);");
  line("TRY({}(c, m, k, &plan, is_due));", take);
  line("end_copy(m, k, &plan, &copy, digest);");
}

bool Emitter::declare_run_copy(const LongTask& task) {
  if (options_.dialect.rules < Level::k0_9 || run_copies_.size() == kMostRunCopies) return false;
  const auto [kept, shared] = variables_of(task, module_, plan_);
  const RunCopy copy{task_bytes_, kept};
  // A program that is near the limit must not be refused for its copies.
  if (kept.empty() || plan_.scratch + copy.region().end() > kMaxImageBytes / 4 * 3) return false;
  const auto declare = [&](std::string_view name, std::span<const Region> regions) {
    std::string listed;
    for (const auto [offset, size] : regions) listed += fmt::format("{{{}, {}}},\n", offset, size);
    line("static const stretch {}[] = {{\n{}{{0, 0}}}};", name, listed);
  };
  declare("kept", kept);
  declare("shared", shared);
  line("static const run_copy copy = {{IMAGE_BYTES + {}, kept, shared}};", copy.offset);
  task_bytes_ = align_up(copy.region().end(), kLineBytes);
  run_copies_.push_back(copy);
  return true;
}

std::string Emitter::slices_header() const {
  const auto offset_of = [&](std::string_view name) {
    const Variable* const variable = module_.globals.find(name);
    return variable != nullptr ? variable->offset : 0;
  };
  return fmt::format(
      "#define SLICES_MARK {:d}\n#define STACK_COUNT {}\n#define HOLDS_AT {}\n#define "
      "PRESCANNED_AT {}\n{}{}{}",
      options_.mark_writes, kStackCountAt, offset_of(kLogixHolds), offset_of(kPrescanned),
      embedded::slices_h, options_.dialect.rules >= Level::k0_9 ? embedded::held_runs_h : "",
      run_copies_.empty() ? "" : embedded::run_copies_h);
}

/// Most code of a long task is needed only in the form that can pause.
void Emitter::drop_unused_functions() {
  std::vector<bool> is_used(functions_.size());
  is_used.back() = true;
  for (std::size_t at = functions_.size(); at-- > 0;) {
    CFunction& function = functions_[at];
    if (!is_used[at] && !function.is_declared) function = {function.heading, "return 0;\n"};
    for (const std::size_t callee : function.callees) is_used[callee] = true;
  }
}

}  // namespace vplc::st
