// Code that goes by the class of an instance, whose mark is its first four bytes.
#include "st/emit/emitter.hpp"

namespace vplc::st {

/// The mark is ordinary memory, so each class is checked to fit the image where the instance lies.
void Emitter::dispatch(const Expression& source, const Place& instance,
                       const CArguments& arguments) {
  const std::uint32_t fault = site(source.position, kUnbound);
  const std::string address = temporary("u8 *", "(u8 *)&" + instance.lvalue);
  line("switch (*(u32 *){}) {{", address);
  const std::uint64_t cost = routine_.cost;
  std::uint64_t highest = cost;
  for (const auto& [type, target] : *source.dispatch) {
    const Place actual{fmt::format("(*({} *){})", types_.stored(*type), address), type,
                       Marking::at_run_time};
    line("case {}U: {{\nCHECK_PLACE({}, {});", type->class_mark, fault, actual.lvalue);
    routine_.cost = cost;
    invoke(*target, &actual, arguments, source.position);
    highest = std::max(highest, routine_.cost);
    line("break; }}");
  }
  routine_.cost = highest;
  line("default: FAULT(FAULT_REFERENCE, {});\n}}", fault);
}

std::string Emitter::query(const Expression& source) {
  const std::string offset = temporary("u32", value(source.operands[0]));
  std::string found = temporary("u8", "0");
  line("if (IS_BOUND({0}) && {0} <= IMAGE_BYTES - 4) switch (AT(u32, {0})) {{", offset);
  for (const auto& [type, target] : *source.dispatch)
    line("case {}U: {} = 1; break;", type->class_mark, found);
  line("}}");
  write(checked_place(source.operands[1]), fmt::format("{} ? {} : 0", found, offset));
  return found;
}

/// An instance stays of its own class, whatever is copied to it.
void Emitter::copy_instance(const Place& target, std::string_view value) {
  const std::string mark = temporary("u32", fmt::format("*(u32 *)&{}", target.lvalue));
  write(target, value);
  line("*(u32 *)&{} = {};", target.lvalue, mark);
}

}  // namespace vplc::st
