#include "st/check/bytes_of_times.hpp"

#include <algorithm>

#include "base/bits.hpp"
#include "st/check/walk.hpp"

namespace vplc::st {
namespace {

bool holds_short_time(const Type& type) {
  if (type.is(Kind::array)) return holds_short_time(*type.element);
  if (type.is_time()) return !type.root().name.starts_with('L');
  return !type.is(Kind::pointer) && type.fields != nullptr &&
         std::ranges::any_of(*type.fields, [](const Variable& field) {
           return field.storage == Storage::member && field.type != nullptr &&
                  holds_short_time(*field.type);
         });
}

/// Lays a type out as the other tools do, as a letter for each step through both layouts. `m` and
/// `s` are times in milliseconds and seconds, `o` and `p` are a byte of padding here and there, and
/// a capital copies bytes: 1 for `A`, 2 for `B`, 4 for `C` and so on.
class ForeignLayout {
 public:
  static constexpr std::size_t kMostSteps = 255;

  /// False if it has what is not known to lie alike, or takes too many steps.
  bool add(const Type& type, std::uint32_t offset) {
    if (offset < own_ || steps.size() > kMostSteps || type.holds_pointers ||
        type.is(Kind::pointer) || type.is(Kind::block) || type.extends != nullptr)
      return false;
    steps.append(offset - own_, 'o');
    own_ = offset;
    if (!holds_short_time(type)) return add_bytes(type.size);
    if (type.is_time()) {
      steps += type.is(Kind::date) || type.is(Kind::date_and_time) ? 's' : 'm';
      own_ += type.size;
      size += kShortTimeBytes;
      return true;
    }
    if (type.is(Kind::array)) {
      for (std::uint32_t at = 0; at < type.size; at += type.element->size) {
        if (!add(*type.element, offset + at)) return false;
      }
      return true;
    }
    const std::uint32_t start = size;
    for (const Variable& field : *type.fields) {
      pad(start, std::min(alignment_of(*field.type), type.alignment));
      if (field.location.bit || !add(*field.type, offset + field.offset)) return false;
    }
    pad(start, alignment_of(type));
    return true;
  }

  std::string steps;
  std::uint32_t size = 0;

 private:
  static constexpr std::uint32_t kShortTimeBytes = 4;

  static std::uint32_t alignment_of(const Type& type) {
    if (!holds_short_time(type)) return type.alignment;
    if (type.is_time()) return kShortTimeBytes;
    if (type.is(Kind::array)) return alignment_of(*type.element);
    std::uint32_t most = 1;
    for (const Variable& field : *type.fields) most = std::max(most, alignment_of(*field.type));
    return std::min(most, type.alignment);
  }

  bool add_bytes(std::uint32_t count) {
    for (const std::size_t power : Bits(std::uint64_t{count}))
      steps += static_cast<char>('A' + power);
    own_ += count;
    size += count;
    return true;
  }

  void pad(std::uint32_t start, std::uint32_t alignment) {
    for (; (size - start) % alignment != 0; ++size) steps += 'p';
  }

  std::uint32_t own_ = 0;
};

/// What a call of MEMCPY, MEMMOVE, MEMCMP or MEMSET is given with ADR.
struct Sides {
  int with_times = 0;
  /// The last that holds times, and the last that does not.
  const Type* own = nullptr;
  const Expression* other = nullptr;
  bool is_to_other = false;
  /// 0 unless it is constant.
  Integer length = 0;
  bool is_copy = false;

  /// Nothing unless it is a copy between a variable with times, whose layout in those tools is
  /// known, and one without.
  [[nodiscard]] std::optional<ForeignLayout> foreign() const {
    ForeignLayout layout;
    if (!is_copy || with_times != 1 || other == nullptr || !layout.add(*own, 0) ||
        layout.steps.size() > ForeignLayout::kMostSteps || layout.size >= own->size)
      return std::nullopt;
    return layout;
  }
};

bool is_call_of(const Expression& value, std::initializer_list<std::string_view> names) {
  return value.callee != nullptr && value.callee->standard &&
         std::ranges::count(names, value.callee->name) != 0;
}

Sides sides_of(const Expression& call) {
  Sides sides{.is_copy = is_call_of(call, {"MEMCPY", "MEMMOVE"})};
  for (const Expression& argument : call.operands) {
    if (argument.variable->name == "n") {
      if (argument.operands[0].is_constant()) sides.length = argument.operands[0].value.integer;
    } else if (const Expression* place = addressed_in(argument)) {
      if (!holds_short_time(*place->type)) {
        sides.other = place;
        continue;
      }
      ++sides.with_times;
      sides.own = place->type;
      sides.is_to_other = argument.variable->name == "srcAddr";
    }
  }
  return sides;
}

struct WaysToTimes {
  bool has_copies = false;
  bool has_others = false;

  void visit(const Expression& value) {
    if (value.op == Op::call &&
        is_call_of(value, {"MEMCPY", "MEMMOVE", "MEMCMP", "MEMSET", kCopyOfTimes})) {
      const Sides sides = sides_of(value);
      const bool is_left = sides.foreign() && sides.length == sides.own->size;
      has_copies = has_copies || is_left;
      if (is_left || sides.with_times == 2 || is_call_of(value, {"MEMSET", kCopyOfTimes})) return;
    }
    // No code can rely on the bytes of an instance, and a reference leads only to its own type.
    const bool gives_address = value.op == Op::address && !value.type->is_reference();
    const bool follows = value.op == Op::dereference && !value.operands[0].type->is_reference();
    const Type& target = gives_address ? *value.operands[0].type : *value.type;
    if ((gives_address || follows) && !target.is(Kind::block) && holds_short_time(target))
      has_others = true;
    for (const Expression& operand : value.operands) visit(operand);
  }
};

}  // namespace

bool only_copies_see_times(const Module& module) {
  WaysToTimes ways;
  for (const Pou* pou : module.call_order) {
    if (!pou->standard)
      for_each_operand(pou->body, [&](const Expression& each) { ways.visit(each); });
  }
  return ways.has_copies && !ways.has_others;
}

std::optional<CopyOfTimes> check_bytes_of_times(const Expression& call, bool converts_all,
                                                Diagnostics& diagnostics) {
  if (!is_call_of(call, {"MEMCPY", "MEMMOVE", "MEMCMP"})) return std::nullopt;
  const std::string& name = call.callee->name;
  const Sides sides = sides_of(call);
  if (sides.with_times != 1) return std::nullopt;
  const Expression* const other = sides.other;
  const Integer length = sides.length;
  if (const std::optional<ForeignLayout> foreign = sides.foreign()) {
    const bool is_whole = other->op == Op::variable;
    const bool fits = !is_whole || other->type->size >= foreign->size;
    const bool fits_only_so = is_whole && other->type->size == foreign->size;
    if (length == foreign->size ||
        (length == sides.own->size && (fits_only_so || (fits && converts_all))))
      return CopyOfTimes{foreign->steps, sides.is_to_other};
  }
  constexpr std::string_view kWay =
      "a time has 8 bytes of nanoseconds here; convert it to a UDINT first, as with TIME_TO_UDINT";
  // An element or a member may be followed by more of the same variable.
  if (other != nullptr && other->op == Op::variable && length > other->type->size) {
    fail(call.position, "this {} runs past the end of '{}', since {}", name, other->variable->name,
         kWay);
  }
  diagnostics.warn(
      call.position,
      fmt::format("this {} sees other bytes than in its own tool, since {}", name, kWay));
  return std::nullopt;
}

}  // namespace vplc::st
