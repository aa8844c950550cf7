#include "st/emit/emitter.hpp"

namespace vplc::st {
namespace {

/// A round of a loop costs one step, and one more for each so many operations in it.
constexpr std::uint64_t kOperationsPerStep = 256;

/// Of a FOR whose start, end and step are constants. Otherwise 0.
std::uint64_t count_rounds(const Statement& loop) {
  const auto limits = std::span(loop.operands).subspan(1);
  if (!std::ranges::all_of(limits, &Expression::is_constant)) return 0;
  const Integer rounds =
      (limits[1].value.integer - limits[0].value.integer) / limits[2].value.integer + 1;
  return static_cast<std::uint64_t>(std::clamp<Integer>(rounds, 0, UINT32_MAX));
}

}  // namespace

void Emitter::block(const Block& body) {
  if (!outlining_) return statements(body);
  constexpr std::uint32_t kWorthACall = 12;
  for (std::span<const Statement> rest = body; !rest.empty();) {
    std::size_t count = 0;
    std::uint32_t size = 0;
    while (count < rest.size() && !rest[count].exits &&
           size + rest[count].size <= kLargestBody / 2) {
      size += rest[count++].size;
    }
    const std::span<const Statement> run = rest.first(std::max<std::size_t>(count, 1));
    size >= kWorthACall ? outline(run) : statements(run);
    rest = rest.subspan(run.size());
  }
}

/// Writes statements as a function of their own, which returns whether they met a RETURN.
void Emitter::outline(std::span<const Statement> list) {
  auto outer_counters = std::exchange(counters_, {});
  auto outer_callees = std::exchange(callees_, {});
  outlining_ = false;
  const std::string body = capture([&] { statements(list); });
  outlining_ = true;
  const std::size_t part =
      add_function("APART int", part_parameters_, body + "return 0;\ndone: return 1;\n");
  counters_ = std::move(outer_counters);
  callees_ = std::move(outer_callees);
  const bool returns = std::ranges::any_of(list, &Statement::returns);
  line("if ({}{})) {};", call_of(part), part_arguments_, returns ? "goto done" : "");
}

void Emitter::statements(std::span<const Statement> list) {
  for (const Statement& item : list) {
    const std::uint32_t frame_top = frame_top_;
    line("{{");
    statement(item);
    line("}}");
    frame_top_ = frame_top;
  }
}

void Emitter::statement(const Statement& source) {
  switch (source.kind) {
    case StatementKind::assignment: {
      const Expression& target = source.operands[0];
      std::string result = value(source.operands[1]);
      if (target.has_call) result = hold(result, *source.operands[1].type);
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
    if (branch.condition) line("if ({})", value(*branch.condition));
    line("{{");
    block(branch.body);
    line("goto {}; }}", end);
  }
  line("{}:;", end);
}

void Emitter::case_of(const Statement& source) {
  const Type& type = *source.operands[0].type;
  line("switch ({}) {{", value(source.operands[0]));
  for (const Branch& branch : source.branches) {
    for (const auto& [low, high] : branch.labels) {
      line("case {} ... {}:", c_constant(type, {low}), c_constant(type, {high}));
    }
    if (branch.labels.empty()) line("default:");
    block(branch.body);
    line("break;");
  }
  line("}}");
}

std::pair<std::string, std::uint64_t> Emitter::loop_round(const Statement& source,
                                                          const std::string& label) {
  const std::uint64_t outer_cost = std::exchange(routine_.cost, 0);
  std::string code = capture([&] {
    if (source.kind == StatementKind::while_loop)
      line("if (!{}) break;", value(source.operands[0]));
    loop_labels_.push_back(label);
    block(source.body);
    loop_labels_.pop_back();
    line("{}_next:;", label);
    if (source.kind == StatementKind::repeat_loop)
      line("if ({}) break;", value(source.operands[0]));
  });
  const std::uint64_t cost = std::exchange(routine_.cost, outer_cost);
  check_cost(cost, source.position);
  return {std::move(code), 1 + cost / kOperationsPerStep};
}

void Emitter::conditional_loop(const Statement& source) {
  const std::string label = fresh('l');
  const auto [round, steps] = loop_round(source, label);
  line("for (;;) {{\nCHARGE({}, {});\n{}}}\n{}_exit:;", site(source.position), steps, round, label);
}

/// The count is kept in a wider type than the counter's, so it ends at the limits of that type.
void Emitter::for_loop(const Statement& source) {
  const Expression& counter = source.operands[0];
  const Type& type = counter.type->root();
  const auto is_long = [](const Expression& part) { return part.type->size == 8; };
  const std::string_view wide = std::ranges::any_of(source.operands, is_long) ? "i128" : "i64";
  const std::string count = temporary(wide, value(source.operands[1]));
  const std::string end = temporary(wide, value(source.operands[2]));
  const std::string step = temporary(wide, value(source.operands[3]));
  const std::string last = temporary(
      wide, fmt::format("{0} < 0 ? MAX({1}, {2}, {3}) : MIN({1}, {2}, {4})", step, wide, end,
                        c_constant(type, {type.low}), c_constant(type, {type.high})));
  const Place variable = checked_place(counter);
  const std::string current = fmt::format("(({}){})", types_.stored(type), count);
  // Unless something else may change the counter, the body reads the count instead.
  const bool is_private =
      !source.assigns_counter && counter.op == Op::variable && !counter.variable->address_taken &&
      (counter.variable->storage == Storage::member || counter.variable->storage == Storage::local);
  if (is_private) counters_[counter.variable] = current;
  const std::string label = fresh('l');
  const std::uint64_t outer_rounds = known_rounds_;
  if (const std::uint64_t rounds = count_rounds(source); rounds > 0) {
    known_rounds_ =
        std::min<std::uint64_t>(std::max<std::uint64_t>(outer_rounds, 1) * rounds, kSweptBytes);
  }
  const auto [round, steps] = loop_round(source, label);
  counters_.erase(counter.variable);
  known_rounds_ = outer_rounds;
  if (outer_rounds == 0) {
    for (const std::string& array : std::exchange(swept_arrays_, {}))
      line("MARK((u8 *)&{0}, sizeof {0});", array);
  }
  const bool runs_to_end = is_private && source.operands[3].is_constant() && !source.returns &&
                           !std::ranges::any_of(source.body, &Statement::exits);
  const std::string goes_on = fmt::format("({0} < 0 ? {1} >= {2} : {1} <= {2})", step, count, last);
  if (runs_to_end) {
    line("if {} CHARGE({}, (({} - {}) / {} + 1) * {});", goes_on, site(source.position), last,
         count, step, steps);
  }
  line("for (; {}; {} += {}) {{", goes_on, count, step);
  if (!runs_to_end) line("CHARGE({}, {});", site(source.position), steps);
  write(variable, current);
  code_ += round;
  if (!is_private) line("{} = {};", count, read(variable));
  line("}}");
  write(variable, current);
  line("{}_exit:;", label);
}

}  // namespace vplc::st
