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

}  // namespace

std::optional<CopyOfTimes> check_bytes_of_times(const Expression& call, Diagnostics& diagnostics) {
  const std::string& name = call.callee->name;
  if (!call.callee->standard || (name != "MEMCPY" && name != "MEMMOVE" && name != "MEMCMP"))
    return std::nullopt;
  int with_times = 0;
  const Type* own = nullptr;
  bool is_to_other = false;
  const Expression* other = nullptr;
  Integer length = 0;
  for (const Expression& argument : call.operands) {
    if (argument.variable->name == "n") {
      if (argument.operands[0].is_constant()) length = argument.operands[0].value.integer;
    } else if (const Expression* place = addressed_in(argument)) {
      if (!holds_short_time(*place->type)) {
        other = place;
        continue;
      }
      ++with_times;
      own = place->type;
      is_to_other = argument.variable->name == "srcAddr";
    }
  }
  if (with_times != 1) return std::nullopt;
  if (ForeignLayout foreign; name != "MEMCMP" && other != nullptr && foreign.add(*own, 0) &&
                             foreign.steps.size() <= ForeignLayout::kMostSteps &&
                             foreign.size < own->size) {
    const bool fits_only_so = other->op == Op::variable && other->type->size == foreign.size;
    if (length == foreign.size || (length == own->size && fits_only_so))
      return CopyOfTimes{foreign.steps, is_to_other};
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
