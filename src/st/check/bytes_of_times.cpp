#include "st/check/bytes_of_times.hpp"

#include <algorithm>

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

}  // namespace

void check_bytes_of_times(const Expression& call, Diagnostics& diagnostics) {
  const std::string& name = call.callee->name;
  if (!call.callee->standard || (name != "MEMCPY" && name != "MEMMOVE" && name != "MEMCMP")) return;
  int with_times = 0;
  const Expression* other = nullptr;
  Integer length = 0;
  for (const Expression& argument : call.operands) {
    if (argument.variable->name == "n") {
      if (argument.operands[0].is_constant()) length = argument.operands[0].value.integer;
    } else if (const Expression* place = addressed_in(argument)) {
      holds_short_time(*place->type) ? void(++with_times) : void(other = place);
    }
  }
  if (with_times != 1) return;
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
}

}  // namespace vplc::st
