#include "st/emit/emitter.hpp"
#include "st/emit/task_views.hpp"

namespace vplc::st {
namespace {

/// An arm of a CASE, summed up as one statement.
Statement summary_of(const Branch& arm) {
  return {.size = 1 + size_of(arm.body),
          .exits = std::ranges::any_of(arm.body, &Statement::exits),
          .returns = std::ranges::any_of(arm.body, &Statement::returns)};
}

bool has_constant_limits(const Statement& loop) {
  return std::ranges::all_of(std::span(loop.operands).subspan(1), &Expression::is_constant);
}

/// Of a FOR whose body leaves the counter alone, and whose step is not 0.
Integer most_rounds_of(const Statement& loop) {
  const Type& counter = loop.operands[0].type->root();
  const Expression& start = loop.operands[1];
  const Expression& end = loop.operands[2];
  const Integer step = loop.operands[3].value.integer;
  const auto [near, far] =
      step > 0 ? std::pair(counter.low, counter.high) : std::pair(counter.high, counter.low);
  const Integer first = start.is_constant() ? start.value.integer : near;
  const Integer last = end.is_constant() ? end.value.integer : far;
  return std::max<Integer>((last - first) / step + 1, 0);
}

/// The wider type lets a loop end at the limits of its counter's.
std::string_view count_type(const Statement& loop) {
  const auto is_long = [](const Expression& part) { return part.type->size == 8; };
  return std::ranges::any_of(loop.operands, is_long) ? "i128" : "i64";
}

/// Unless something else may change the counter, the body reads the count instead.
bool has_private_counter(const Statement& loop) {
  const Expression& counter = loop.operands[0];
  return !loop.assigns_counter && counter.op == Op::variable && !counter.variable->address_taken &&
         (counter.variable->storage == Storage::member ||
          counter.variable->storage == Storage::local);
}

/// A slice pays for a short branch whether it is taken or not, so that the C needs no jump.
bool is_paid_ahead(const Statement& choice, const Branch& branch) {
  constexpr std::uint32_t kShort = 10;
  const auto is_plain = [](const Statement& each) {
    return each.kind == StatementKind::assignment && each.operands[0].type->is_scalar() &&
           std::ranges::none_of(each.operands, &Expression::has_call);
  };
  return choice.branches.size() <= 2 && size_of(branch.body) <= kShort &&
         std::ranges::all_of(branch.body, is_plain);
}

/// A statement that keeps `last` within the counter's `type`.
std::string end_within(const Type& type, std::string_view wide, std::string_view step,
                       std::string_view last) {
  return fmt::format("{1} = {0} < 0 ? MAX({2}, {1}, {3}) : MIN({2}, {1}, {4});", step, last, wide,
                     c_constant(type, {type.low}), c_constant(type, {type.high}));
}

}  // namespace

void Emitter::block(const Block& body) {
  if (!outlining_) return statements(body);
  constexpr std::uint32_t kWorthACall = 12;
  for (std::span<const Statement> rest = body; !rest.empty();) {
    std::span<const Statement> run = leading_part(rest, kLargestBody / 2);
    if (size_of(run) >= kWorthACall) {
      outline([&] { statements(run); }, std::ranges::any_of(run, &Statement::returns));
    } else {
      if (run.empty()) run = rest.first(1);
      statements(run);
    }
    rest = rest.subspan(run.size());
  }
}

void Emitter::outline(const std::function<void()>& write, bool returns,
                      const std::string& selector) {
  const std::uint32_t frame_top = frame_top_;
  const Pause pause = slicing_ ? plan_pause() : Pause();
  Pauses outer_pauses = begin_pauses();
  auto outer_counters = std::exchange(counters_, {});
  auto outer_callees = std::exchange(callees_, {});
  outlining_ = false;
  const std::uint64_t outer_bytes = std::exchange(temporary_bytes_, 0);
  const std::string body = capture(write);
  largest_part_ = std::max(largest_part_, std::exchange(temporary_bytes_, outer_bytes));
  outlining_ = true;
  const std::size_t part = add_function(
      true, part_parameters_ + (selector.empty() ? "" : ", u64 " + selector),
      end_pauses(std::move(outer_pauses)) + body + "return 0;\ndone: return RETURNED;\n");
  counters_ = std::move(outer_counters);
  callees_ = std::move(outer_callees);
  const std::string call = fmt::format("{}{}{})", call_of(part), part_arguments_,
                                       selector.empty() ? "" : ", " + selector);
  if (slicing_) resume_at(pause);
  line("{}({});", returns ? "TRY_PART" : "TRY", slicing_ ? pausing_call(pause, call) : call);
  frame_top_ = frame_top;
}

void Emitter::statements(std::span<const Statement> list) {
  const std::size_t outer_live = pauses_.live.size();
  for (const Statement& item : list) {
    if (const auto part = wire_plan_.by_part.find(&item); part != wire_plan_.by_part.end()) {
      for (const Variable* wire : part->second) locals_[wire] = register_place(*wire->type);
    }
    const std::uint32_t frame_top = frame_top_;
    line("{{");
    if (slicing_) {
      // It pays first, since it may jump.
      const std::uint64_t outer = std::exchange(routine_.cost, 0) + std::exchange(routine_.work, 0);
      const std::string code = capture([&] { in_scope([&] { statement(item); }); });
      add_line(spend());
      code_ += code;
      routine_.work = outer;
    } else {
      const std::uint32_t view = view_of(item.task, module_, options_);
      last_view_ = std::max(last_view_, view);
      if (view != 0) line("SWAP_VIEW({});", view);
      sliced_.contains(item.task) ? take_turn(item) : statement(item);
      if (view != 0) line("SWAP_VIEW({});", view);
    }
    line("}}");
    frame_top_ = frame_top;
  }
  pauses_.live.resize(outer_live);
}

void Emitter::statement(const Statement& source) {
  switch (source.kind) {
    case StatementKind::assignment: {
      const Expression& target = source.operands[0];
      const std::string result = copied(source.operands[1], target.has_call);
      if (target.type->class_mark != 0) return copy_instance(checked_place(target), result);
      return write(checked_place(target), result);
    }
    case StatementKind::call:
      value(source.operands[0]);
      return;
    case StatementKind::if_then:
      return if_then(source);
    case StatementKind::case_of:
      return case_of(source);
    case StatementKind::for_loop:
      return for_loop(source);
    case StatementKind::while_loop:
    case StatementKind::repeat_loop:
      return conditional_loop(source);
    case StatementKind::exit_loop:
      return line("goto {}_exit;", loop_labels_.back());
    case StatementKind::continue_loop:
      return line("goto {}_next;", loop_labels_.back());
    case StatementKind::return_now:
      return line("goto done;");
  }
}

/// Jumps to the end, rather than nesting, so that a long chain of ELSIF stays flat.
void Emitter::if_then(const Statement& source) {
  const std::string end = fresh('l');
  for (const Branch& branch : source.branches) {
    // In a later slice, the place holds the input as the run began.
    const std::string_view is_stale = slicing_ && source.shows_input ? "SLICE->is_later || " : "";
    if (branch.condition) line("if ({}{})", is_stale, value(*branch.condition));
    line("{{");
    if (slicing_ && is_paid_ahead(source, branch)) {
      for (const Statement& each : branch.body) in_scope([&] { statement(each); });
    } else {
      block(branch.body);
    }
    line("goto {}; }}", end);
  }
  line("{}:;", end);
}

/// In a divided body, neighbouring arms share a function: one for each would take far longer to
/// build.
void Emitter::case_of(const Statement& source) {
  const Type& type = *source.operands[0].type;
  const std::string selector = temporary("u64", value(source.operands[0]));
  const std::string opening = fmt::format("switch (({}){}) {{", types_.stored(type), selector);
  Block summaries;
  std::ranges::transform(source.branches, std::back_inserter(summaries), summary_of);
  add_line(opening);
  for (std::size_t at = 0; at < summaries.size();) {
    const auto part =
        leading_part(std::span(summaries).subspan(at), outlining_ ? kLargestBody / 2 : 0);
    const auto arms = std::span(source.branches).subspan(at, std::max<std::size_t>(part.size(), 1));
    at += arms.size();
    if (arms.size() == 1) {
      case_arms(arms, type);
      continue;
    }
    for (const Branch& arm : arms) case_labels(arm, type);
    const auto write_switch = [&] {
      add_line(opening);
      case_arms(arms, type);
      line("}}");
    };
    outline(write_switch, std::ranges::any_of(part, &Statement::returns), selector);
    line("break;");
  }
  line("}}");
}

void Emitter::case_labels(const Branch& arm, const Type& type) {
  for (const auto& [low, high] : arm.labels) {
    line("case {} ... {}:", c_constant(type, {low}), c_constant(type, {high}));
  }
  if (arm.labels.empty()) line("default:");
}

void Emitter::case_arms(std::span<const Branch> arms, const Type& type) {
  for (const Branch& arm : arms) {
    case_labels(arm, type);
    block(arm.body);
    line("break;");
  }
}

Emitter::Round Emitter::loop_round(const Statement& source, const std::string& label,
                                   std::uint64_t most_rounds,
                                   const std::function<void()>& opening) {
  const std::uint64_t outer_cost = std::exchange(routine_.cost, 0);
  const std::uint64_t outer_steps = std::exchange(routine_.most_steps, 0);
  const std::uint64_t outer_work = std::exchange(routine_.work, 0);
  const std::uint64_t outer_spent = std::exchange(pauses_.spent, 0);
  const std::size_t outer_live = pauses_.live.size();
  std::string code = capture([&] {
    if (source.kind == StatementKind::while_loop)
      line("if (!{}) break;", value(source.operands[0]));
    if (opening) opening();
    loop_labels_.push_back(label);
    block(source.body);
    loop_labels_.pop_back();
    line("{}_next:;", label);
    if (source.kind == StatementKind::repeat_loop)
      line("if ({}) break;", value(source.operands[0]));
  });
  pauses_.live.resize(outer_live);
  if (slicing_) code.insert(0, spend(kWorkPerRound) + '\n');
  const std::uint64_t cost = std::exchange(routine_.cost, outer_cost);
  const Integer work = slicing_ ? 0 : Integer{most_rounds} * (kWorkPerRound + cost + routine_.work);
  routine_.work = static_cast<std::uint64_t>(std::min<Integer>(outer_work + work, kUnbounded));
  check_cost(cost, source.position);
  const std::uint64_t steps = 1 + cost / kOperationsPerStep;
  routine_.most_steps = static_cast<std::uint64_t>(std::min<Integer>(
      outer_steps + Integer{most_rounds} * (steps + routine_.most_steps), kUnbounded));
  return {std::move(code), steps, std::exchange(pauses_.spent, outer_spent)};
}

/// A pause comes after a round's stores, or the C compiler would keep no variable in a register.
void Emitter::open_loop(std::string_view goes_on, std::string step) {
  if (slicing_) step = fmt::format("({{ {}; {} }})", step, plan_pause_here());
  line("for (;{0}{1};{0}{2}) {{", goes_on.empty() ? "" : " ", goes_on, step);
}

void Emitter::conditional_loop(const Statement& source) {
  const std::string label = fresh('l');
  const auto [round, steps, spent] = loop_round(source, label, kUnbounded);
  open_loop("", "");
  if (!slicing_) line("CHARGE({}, {});", site(source.position), steps);
  line("{}}}\n{}_exit:;", round, label);
}

Emitter::ForHeading Emitter::for_heading(const Statement& source) {
  const Type& type = source.operands[0].type->root();
  const std::string_view wide = count_type(source);
  const std::string count = temporary(wide, value(source.operands[1]));
  std::string last = value(source.operands[2]);
  const Expression& end = source.operands[2];
  const Expression& stride = source.operands[3];
  if (stride.is_constant() && end.is_constant() && type.holds(end.value.integer)) {
    const std::string step = value(stride);
    return {count, fmt::format("({} {} {})", count, stride.value.integer < 0 ? ">=" : "<=", last),
            step, fmt::format("(({} - {}) / {} + 1)", last, count, step), last};
  }
  last = temporary(wide, last);
  const std::string step = temporary(wide, value(stride));
  line("{}", end_within(type, wide, step, last));
  return {count, fmt::format("({0} < 0 ? {1} >= {2} : {1} <= {2})", step, count, last), step,
          fmt::format("(({} - {}) / {} + 1)", last, count, step), last};
}

/// The end is read once the counter has its value for the round, since it may depend on that.
void Emitter::rereading_loop(const Statement& source) {
  const Expression& counter = source.operands[0];
  const Expression& stride = source.operands[3];
  const Type& type = counter.type->root();
  const std::string_view wide = count_type(source);
  const std::string count = temporary(wide, value(source.operands[1]));
  const Place variable = checked_place(counter);
  const std::string current = fmt::format("(({}){})", types_.stored(type), count);
  const bool is_private = has_private_counter(source);
  if (is_private) counters_[counter.variable] = current;
  const std::string label = fresh('l');
  const auto [round, steps, spent] = loop_round(
      source, label,
      is_private && stride.is_constant() && !source.goes_round
          ? static_cast<std::uint64_t>(std::min<Integer>(most_rounds_of(source) + 1, kUnbounded))
          : kUnbounded,
      [&] {
        write(variable, current);
        const std::string last = temporary(wide, value(source.operands[2]));
        const std::string step = temporary(wide, value(stride));
        if (!source.goes_round) line("{}", end_within(type, wide, step, last));
        line("if ({0} < 0 ? {1} < {2} : {1} > {2}) break;", step, count, last);
        if (source.is_charged && !slicing_)
          line("CHARGE({}, {}_steps);", site(source.position), label);
        check_counter(source, count);
      });
  counters_.erase(counter.variable);
  line("const i64 {}_steps = {};", label, steps);
  open_loop("", "");
  add_line(round);
  if (!is_private) line("{} = {};", count, read(variable));
  in_scope([&] { line("{} += {};", count, value(stride)); });
  if (source.goes_round) line("{} = {};", count, current);
  line("}}\n{}_exit:;", label);
}

void Emitter::check_counter(const Statement& loop, const std::string& count) {
  const Type& range = *loop.operands[0].type;
  if (!range.is_subrange()) return;
  line("IN_RANGE(i128, {}, {}, {}, {});", site(loop.position), count,
       c_constant(range.root(), {range.low}), c_constant(range.root(), {range.high}));
}

void Emitter::for_loop(const Statement& source) {
  if (source.rereads_limits) return rereading_loop(source);
  const Expression& counter = source.operands[0];
  const Type& type = counter.type->root();
  const ForHeading heading = for_heading(source);
  const std::string& count = heading.count;
  const Place variable = checked_place(counter);
  const std::string current = fmt::format("(({}){})", types_.stored(type), count);
  const bool is_private = has_private_counter(source);
  if (is_private) counters_[counter.variable] = current;
  const std::string label = fresh('l');
  const std::uint64_t outer_rounds = known_rounds_;
  const bool is_steady = source.operands[3].is_constant();
  const auto rounds = static_cast<std::uint64_t>(
      is_steady ? std::min<Integer>(most_rounds_of(source), kUnbounded) : kUnbounded);
  if (has_constant_limits(source) && rounds > 0) {
    known_rounds_ =
        std::min<std::uint64_t>(std::max<std::uint64_t>(outer_rounds, 1) * rounds, kSweptBytes);
  }
  const auto [round, steps, spent] = loop_round(source, label, is_private ? rounds : kUnbounded);
  counters_.erase(counter.variable);
  known_rounds_ = outer_rounds;
  if (outer_rounds == 0) {
    for (const std::string& array : std::exchange(swept_arrays_, {})) {
      const std::string mark = fmt::format("MARK((u8 *)&{0}, sizeof {0});", array);
      add_line(mark);
      if (slicing_) pauses_.marks += mark + '\n';
    }
  }
  const bool runs_to_end = is_private && is_steady && !source.returns &&
                           !std::ranges::any_of(source.body, &Statement::exits);
  const bool is_charged = source.is_charged && !slicing_;
  if (runs_to_end && is_charged) {
    line("if {} CHARGE({}, {} * {});", heading.goes_on, site(source.position), heading.rounds,
         steps);
  }
  const std::string_view closing =
      open_counted_loop(source, heading, rounds, is_private && is_steady ? spent : kUnbounded);
  if (!runs_to_end && is_charged) line("CHARGE({}, {});", site(source.position), steps);
  check_counter(source, count);
  write(variable, current);
  code_ += round;
  if (!is_private) line("{} = {};", count, read(variable));
  add_line(closing);
  write(variable, current);
  line("{}_exit:;", label);
}

}  // namespace vplc::st
