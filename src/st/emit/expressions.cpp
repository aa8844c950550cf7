// A scalar's value is a C value, a string's is a view, and any other is a C lvalue.
#include "base/error.hpp"
#include "st/calendar.hpp"
#include "st/check/operations.hpp"
#include "st/emit/emitter.hpp"

namespace vplc::st {

namespace {

/// Whether it can make a not-a-number, as opposed to passing on the bits of one.
bool can_make_nan(const Expression& source) {
  if (source.op != Op::intrinsic || !source.type->is_real()) return false;
  const Expression& first = source.operands[0];
  // These give their first operand if either is not a number.
  if (source.name == "MIN" || source.name == "MAX") return can_make_nan(first);
  return first.type->is_real() && source.name != "SWAP_BYTES";
}

}  // namespace

std::string Emitter::value(const Expression& source) {
  std::string text = unsettled_value(source);
  return can_make_nan(source) ? fmt::format("SETTLE({})", text) : text;
}

std::string Emitter::unsettled_value(const Expression& source) {
  ++routine_.cost;
  has_diagrams_ |= source.position.place != 0;
  switch (source.op) {
    case Op::constant:
      return c_constant(*source.type, source.value);
    case Op::variable:
      if (const auto counter = counters_.find(source.variable); counter != counters_.end()) {
        return counter->second;
      }
      [[fallthrough]];
    case Op::member:
    case Op::index:
    case Op::part:
    case Op::self:
    case Op::dereference:
      if (!is_strict(source)) return read(checked_place(source));
      source.variable->is_strict = true;
      return place(source).lvalue;
    case Op::address: {
      const Place target = place(source.operands[0]);
      return fmt::format("OFFSET_OF({}{})", target.type->is(Kind::open_array) ? "*" : "",
                         target.lvalue + (target.type->is(Kind::open_array) ? ".start" : ""));
    }
    case Op::intrinsic:
    case Op::checked:
    case Op::buffered:
      return intrinsic(source);
    case Op::select:
      return select(source);
    case Op::call:
      return call(source);
    case Op::is_bound:
      return temporary("u8",
                       fmt::format("IS_BOUND({})", temporary("u32", value(source.operands[0]))));
    case Op::query:
      return query(source);
    case Op::enabled:
      return enabled(source);
    case Op::sequence:
      for (const Expression& first : std::span(source.operands).first(source.operands.size() - 1))
        early_[first.value.integer] = hold(value(first.operands[0]), *first.type);
      return value(source.operands.back());
    case Op::early:
      return early_.at(source.value.integer);
    case Op::distribute: {
      const std::string whole = hold(value(source.operands[0]), *source.operands[0].type);
      for (std::size_t at = 1; at < source.operands.size(); ++at)
        deliver(source.operands[at], whole);
      return "";
    }
    default:
      VPLC_INVARIANT(source.op == Op::produced);
      return produced_;
  }
}

/// Not to compare each contact with 0 takes a third off a scan. Text keeps the C that it had.
bool Emitter::is_strict(const Expression& source) const {
  if (source.position.place == 0 || source.type != &elementary("BOOL") || copies_bytes_)
    return false;
  // A structure or array may be a copy of one that is located.
  if (source.op == Op::member) return source.operands[0].type->is(Kind::block);
  return source.op == Op::variable && source.variable->storage != Storage::located &&
         source.variable->storage != Storage::reference;
}

std::string Emitter::hold(std::string_view value, const Type& type) {
  if (type.is_scalar()) return temporary("__auto_type", value);
  const Place copy = scratch(type);
  write(copy, value);
  return read(copy);
}

std::string Emitter::copied(const Expression& source, bool is_held) {
  const Type& type = *source.type;
  // Only these have no stale bytes after the zero. Both functions take the same arguments.
  constexpr std::string_view kUpToZero = "read_text";
  const bool is_whole = module_.copies_whole_strings &&
                        (is_place(source) || source.op == Op::call || source.op == Op::produced);
  const auto widened = [&](std::string text) {
    return is_whole && text.starts_with(kUpToZero) ? text.replace(0, kUpToZero.size(), "view")
                                                   : text;
  };
  std::string text = widened(value(source));
  if (!is_held || (source.is_constant() && module_.copies_whole_strings)) return text;
  return widened(hold(text, type));
}

std::string Emitter::intrinsic(const Expression& source) {
  const std::string c_type = types_.value(*source.type);
  std::vector<std::string> given;
  for (auto operand = source.operands.begin(); operand != source.operands.end(); ++operand) {
    const bool may_change = !operand->is_constant() && !operand->type->is(Kind::open_array) &&
                            std::any_of(operand + 1, source.operands.end(),
                                        [](const Expression& later) { return later.has_call; });
    // A pause would put its bits into the image.
    const bool shows_bits = source.name == "SWAP_BYTES" || (slicing_ && may_change);
    std::string text = shows_bits ? value(*operand) : unsettled_value(*operand);
    given.push_back(may_change ? hold(text, *operand->type) : text);
    if (operand->type->is(Kind::string)) routine_.cost += operand->type->size;
  }
  const std::string arguments =
      fmt::format("{}{}", given.empty() ? "" : ", ", fmt::join(given, ", "));
  const bool fills = source.name == "LOGIX__FILL";
  if ((fills || source.name == "LOGIX__COPY") && options_.dialect.rules >= Level::k0_9 &&
      !module_.start.body.empty() && starting_.contains(pou_))
    line("if ({1} > 0) TELL(wrote, m[(u32){0}], {1});", given[fills ? 1 : 0], given[2]);
  routine_.work += extra_work(source);
  if (source.name == "FIRST_WORD" || source.name == "DURATION_WORDS" ||
      source.name == "JOINED_DIGITS")
    reads_words_ = true;
  if (source.name.starts_with("LOGIX__")) uses_logix_ = true;
  if (source.name.starts_with("CODESYS_")) uses_codesys_ = true;
  if (source.name.starts_with("PC_")) uses_codesys_pc_ = true;
  if (source.name == "ROUND_AWAY") rounds_away_ = true;
  if (source.name == kCalendarIntrinsic) reads_calendar_ = true;
  if (source.name == "FIND") {
    routine_.cost +=
        source.operands[0].type->count() * source.operands[1].type->count() / kLineBytes;
  }
  if (source.op == Op::intrinsic) {
    const bool is_real_sum =
        source.type->is_real() && (source.name == "ADD" || source.name == "SUB");
    return fmt::format("{}{}({}{})", is_real_sum ? "REAL_" : "", source.name, c_type, arguments);
  }
  const std::string first = source.op == Op::checked
                                ? fmt::to_string(site(source.position))
                                : fmt::format("view(&{}, {}, {})", scratch(*source.type).lvalue,
                                              source.type->count(), source.type->character_size());
  std::string result =
      temporary(c_type, fmt::format("{}({}, {}{})", source.name, c_type, first, arguments));
  if (slicing_ && source.name.starts_with("LOGIX__")) spend_steps(kOperationsPerStep);
  return result;
}

std::string Emitter::select(const Expression& source) {
  const Type& type = *source.type;
  const bool is_binary = source.operands[0].type->is(Kind::boolean);
  const bool by_address = !type.is_scalar() && !type.is(Kind::string);
  const std::string selector = value(source.operands[0]);
  std::vector<std::pair<std::string, std::string>> choices;  // Statements, and then a value.
  for (std::size_t at = 1; at < source.operands.size(); ++at) {
    std::string choice;
    std::string statements =
        capture([&] { in_scope([&] { choice = value(source.operands[at]); }); });
    choices.emplace_back(std::move(statements), (by_address ? "&" : "") + choice);
  }
  std::string result;
  // A call that resumes works its addresses out again, and the selector may be gone by then.
  const bool is_kept = slicing_ && by_address;
  if (is_binary && !is_kept && choices[0].first.empty() && choices[1].first.empty()) {
    result = fmt::format("({} ? {} : {})", selector, choices[1].second, choices[0].second);
    if (type.is_scalar()) result = fmt::format("(({}){})", types_.value(type), result);
  } else {
    result = fresh('t');
    line("{} {}{};\nswitch ({}) {{", types_.value(type), by_address ? "*" : "", result, selector);
    for (std::size_t at = 0; at < choices.size(); ++at) {
      line("{}: {{\n{}{} = {};\nbreak; }}",
           is_binary && at == 1 ? "default" : fmt::format("case {}", at), choices[at].first, result,
           choices[at].second);
    }
    if (!is_binary) line("default: FAULT(FAULT_INDEX, {});", site(source.position));
    line("}}");
    note_variable(by_address ? "*" : types_.value(type), result);
  }
  return by_address ? fmt::format("(*{})", result) : result;
}

}  // namespace vplc::st
