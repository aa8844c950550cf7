// Code that goes by the class of an instance, whose mark is its first four bytes.
#include "st/emit/emitter.hpp"

namespace vplc::st {

void Emitter::dispatch(const Expression& source, const Place& instance,
                       const CArguments& arguments) {
  const std::string first =
      fmt::format(", {}, (u8 *)&{}", site(source.position, kUnbound), instance.lvalue);
  invoke(*source.dispatch->router, first + listed(*source.callee, arguments), source.position);
}

/// The mark is ordinary memory, so each class is checked to fit the image where the instance lies.
std::string Emitter::route(const Dispatch& choice) {
  std::string parameters = ", u32 site, u8 *s";
  CArguments arguments;
  for (const Variable& variable : choice.signature->variables) {
    const Type& type = *variable.type;
    const bool is_input = variable.storage == Storage::local && variable.section == Section::input;
    if (!is_input && variable.storage != Storage::reference &&
        !is_returned(*choice.signature, variable))
      continue;
    const bool by_value =
        type.is(Kind::open_array) || (is_input && (type.is_scalar() || type.is(Kind::string)));
    const std::string& name = arguments[upper(variable.name)] = fresh('p');
    parameters += fmt::format(", {} {}", by_value ? types_.value(type) : "void *", name);
  }
  line("switch (*(u32 *)s) {{");
  std::uint64_t highest_cost = 0;
  std::uint64_t most_steps = 0;
  std::uint64_t most_work = 0;
  for (const auto& [type, target] : choice.targets) {
    const Place actual{fmt::format("(*({} *)s)", types_.stored(*type)), type, Marking::at_run_time};
    line("case {}U: {{\nCHECK_PLACE(site, {});", type->class_mark, actual.lvalue);
    in_scope([&, &method = *target] {
      mark_parts(actual, routine_of(method).instance_writes);
      invoke(method, ", &" + actual.lvalue + listed(method, arguments), pou_->position);
    });
    if (slicing_) add_line(spend());
    most_work = std::max(most_work, std::exchange(routine_.work, 0));
    highest_cost = std::max(highest_cost, std::exchange(routine_.cost, 0));
    most_steps = std::max(most_steps, std::exchange(routine_.most_steps, 0));
    line("break; }}");
  }
  line("default: FAULT(FAULT_REFERENCE, site);\n}}");
  routine_.cost = highest_cost;
  routine_.most_steps = most_steps;
  routine_.work = most_work;
  routine_.can_fault = true;
  return parameters;
}

std::string Emitter::query(const Expression& source) {
  const std::string offset = temporary("u32", value(source.operands[0]));
  std::string found = temporary("u8", "0");
  line("if (IS_BOUND({0}) && {0} <= IMAGE_BYTES - 4) switch (AT(u32, {0})) {{", offset);
  for (const auto& [type, target] : source.dispatch->targets)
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
