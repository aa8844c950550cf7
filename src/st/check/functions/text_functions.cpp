// Functions of STRING and WSTRING.
#include <algorithm>

#include "st/check/functions/functions.hpp"

namespace vplc::st {
namespace {

/// Makes the first `count` operands strings of one kind, and the others integers.
/// Returns a string type with room for all of those strings together.
const Type& prepare(StandardCall& call, std::size_t count) {
  const Type& first = *call.operands[0].type;
  const std::uint32_t width = first.is_text() ? first.character_size() : 1;
  std::uint32_t length = 0;
  for (std::size_t at = 0; at < call.operands.size(); ++at) {
    Expression& operand = call.operands[at];
    operand = at < count
                  ? convert(std::move(operand), elementary(width == 1 ? "STRING" : "WSTRING"))
                  : require_integer(std::move(operand), "a length or position");
    if (at < count) length += operand.type->count();
  }
  return string_type(width, length);
}

Expression check_measure(StandardCall& call) {
  prepare(call, call.operands.size());
  return make_intrinsic(call.name, elementary("INT"), std::move(call.operands));
}

Expression check_slice(StandardCall& call) {
  const Type& type = prepare(call, 1);
  return make_intrinsic(call.name, type, std::move(call.operands),
                        call.name == "DELETE" ? Op::buffered : Op::intrinsic);
}

Expression check_splice(StandardCall& call) {
  const Type& type = prepare(call, 2);
  return make_intrinsic(call.name, type, std::move(call.operands), Op::buffered);
}

Expression check_concatenation(StandardCall& call) {
  const Type& type = prepare(call, call.operands.size());
  return make_intrinsic("CONCAT", type, std::move(call.operands), Op::buffered);
}

}  // namespace

FunctionTable text_functions() {
  return {{"LEN", {"IN", check_measure}},
          {"FIND", {"IN1 IN2", check_measure}},
          {"LEFT", {"IN L", check_slice}},
          {"RIGHT", {"IN L", check_slice}},
          {"MID", {"IN L P", check_slice}},
          {"DELETE", {"IN L P", check_slice}},
          {"INSERT", {"IN1 IN2 P", check_splice}},
          {"REPLACE", {"IN1 IN2 L P", check_splice}},
          {"CONCAT", {"IN1...", check_concatenation}}};
}

}  // namespace vplc::st
