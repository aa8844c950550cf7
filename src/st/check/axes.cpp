#include "st/check/axes.hpp"

#include <algorithm>

#include "st/check/checker.hpp"
#include "st/check/operations.hpp"
#include "st/drives.hpp"
#include "st/halt_mark.hpp"
#include "st/library/motion.hpp"
#include "st/task_runs.hpp"

namespace vplc::st {
namespace {

/// As MC__Wiring in library/motion/types.st.
enum class Wiring : std::uint8_t { none, encoder, cyclic_position, cyclic_velocity };

/// The addresses of a drive's members, by their names.
using Wires = std::map<std::string, std::uint32_t>;

/// MC_DRIVE has a bit for each of these in `Inputs`.
constexpr std::array kOptionalInputs{"StatusWord",  "ModeDisplay", "IoStatus",
                                     "ProbeStatus", "ProbeRising", "ProbeFalling"};

void collect(const Expression& place, std::vector<Expression>& axes) {
  const Type& type = *place.type;
  if (!holds_axes(type)) return;
  // So nobody is warned that it is never called.
  if (place.variable != nullptr) place.variable->address_taken = true;
  if (is_axis(type)) return axes.push_back(place);
  if (type.is(Kind::array)) {
    for (Integer index = type.low; index <= type.high; ++index) {
      Expression number = make_constant(elementary("DINT"), {index}, place.position);
      collect(
          make_node(Op::index, *type.element, place.position, list_of(place, std::move(number))),
          axes);
    }
    return;
  }
  for (const Variable& field : *type.fields) {
    if (field.storage == Storage::member && field.type != nullptr)
      collect(make_member(place, field), axes);
  }
}

Position declaration_of(const Expression& place) {
  return place.variable != nullptr ? place.variable->position : declaration_of(place.operands[0]);
}

bool is_of_logix(const Expression& axis) {
  return axis.type->fields->find("Logix") != nullptr;
}

/// The scans that it takes after a start until every task has run. A prescan does not restart their
/// count, so the instructions of Logix go by S:FS instead.
Integer scans_of_first_runs(const Module& module, const Expression& axis) {
  if (is_of_logix(axis)) return 0;
  std::uint64_t last_phase = 0;
  for (const auto& [name, rhythm] : module.rhythms)
    last_phase = std::max(last_phase, rhythm.second);
  return last_phase + 1;
}

bool is_declared_virtual(const Expression& axis) {
  for (const Type* type = axis.type; type != nullptr; type = type->base) {
    if (upper(type->name).starts_with(kVirtualAxisType)) return true;
  }
  return false;
}

Wiring wiring_of(const Expression& axis, const Wires& wired, Diagnostics& diagnostics) {
  const std::string name = name_of_place(axis);
  const Position position = declaration_of(axis);
  const bool is_virtual = is_declared_virtual(axis);
  if (wired.empty() && !is_virtual) {
    diagnostics.note_unwired(name);
    const std::string way =
        is_of_logix(axis) ? "[controller.tags]"
                          : fmt::format("a VAR_CONFIG, or declare it as {}", kVirtualAxisType);
    diagnostics.warn_of_unwired(position, name, [way](auto axes) {
      return fmt::format(
          "'{}' has no drive, so it is only simulated; give its Drive addresses in {}",
          axes.front(), way);
    });
  }
  if (wired.empty()) return Wiring::none;
  if (is_virtual) fail(position, "'{}' is virtual, so it takes no addresses", name);
  const auto require = [&](const char* member, std::initializer_list<const char*> beside) {
    for (const char* other : beside) {
      if (wired.contains(other) && !wired.contains(member))
        fail(position, "{0}.Drive.{1} has an address, so {0}.Drive.{2} needs one", name, other,
             member);
    }
  };
  if (!wired.contains("Position")) fail(position, "{}.Drive.Position needs an address", name);
  require("ControlWord", {"StatusWord", "TargetPosition", "TargetVelocity", "Mode"});
  require("StatusWord", {"ControlWord"});
  require("Mode", {"ModeDisplay"});
  require("ModeDisplay", {"Mode"});
  require("ProbeFunction", {"ProbeStatus", "ProbeRising", "ProbeFalling"});
  require("ProbeStatus", {"ProbeFunction"});
  if (!wired.contains("ControlWord")) return Wiring::encoder;
  if (wired.contains("TargetPosition") == wired.contains("TargetVelocity"))
    fail(position, "give an address to either {0}.Drive.TargetPosition or {0}.Drive.TargetVelocity",
         name);
  return wired.contains("TargetPosition") ? Wiring::cyclic_position : Wiring::cyclic_velocity;
}

/// One number for the addresses that say which drive it is.
Integer addresses_of(const Wires& wired) {
  constexpr Integer kBeyondAddresses = 1U << 21U;
  Integer all = 0;
  for (const char* member : kMembersThatNameADrive) {
    if (wired.contains(member)) all = all * kBeyondAddresses + wired.at(member);
  }
  return all;
}

Integer optional_inputs_in(const Wires& wired) {
  Integer bits = 0;
  for (std::size_t at = 0; at < kOptionalInputs.size(); ++at)
    bits |= wired.contains(kOptionalInputs[at]) ? 1U << at : 0;
  return bits;
}

/// The values are for the method's first variables.
Statement call(Module& module, const Expression& axis, std::string_view name,
               std::vector<Expression> values = {}) {
  const Pou& method = *std::ranges::find_if(
      module.pous, [&](const Pou& pou) { return pou.owner == axis.type->pou && pou.name == name; });
  std::vector<Expression> operands = list_of(axis);
  for (Expression& value : values) {
    const Variable& input = method.variables[operands.size() - 1];
    if (value.is_constant()) value.type = input.type;
    operands.push_back(
        make_node(Op::argument, *input.type, axis.position, list_of(std::move(value))));
    operands.back().variable = &input;
  }
  Expression result = make_node(Op::call, nothing_type(), axis.position, std::move(operands));
  result.callee = &method;
  result.has_call = true;
  module.scan.calls.try_emplace(label_of(method), &method, axis.position);
  return make_call(std::move(result));
}

}  // namespace

std::string name_of_place(const Expression& place) {
  if (place.op == Op::variable) return place.variable->name;
  const std::string whole = name_of_place(place.operands[0]);
  if (place.op == Op::member) return whole + "." + place.variable->name;
  return fmt::format("{}[{}]", whole, place.operands[1].value.integer);
}

void refuse_copy_of_axes(const Type& type, Position position) {
  if (holds_axes(type))
    fail(position, "an axis cannot be copied; pass it as a VAR_IN_OUT or a REFERENCE TO");
}

void connect_axes(Module& module, Level rules, Duration period, Diagnostics& diagnostics) {
  const auto is_of_axes = [](const Pou& pou) { return pou.standard && pou.name == kAxisType; };
  if (std::ranges::none_of(module.pous, is_of_axes)) return;
  diagnostics.throw_if_any();
  for (const Pou& pou : module.pous) {
    if (pou.base != nullptr && is_of_axes(*pou.base))
      fail(pou.position, "a block that extends an axis is not supported; give it one as a member");
  }
  std::vector<Expression> axes;
  for (const Variables* variables : {&module.globals, &module.instances}) {
    for (const Variable& variable : *variables) {
      if (variable.type != nullptr) collect(make_variable(variable, variable.position), axes);
    }
  }
  if (axes.empty()) return;
  if (rules >= Level::k0_9) {
    diagnostics.note_new_rule(Level::k0_9, declaration_of(axes.front()),
                              "stops and slaves now brake in time for an axis's limits, and an "
                              "absolute cam counts the rise of its earlier cycles");
  }
  if (const Variables& members = *axes.front().type->fields;
      is_of_logix(axes.front()) || members.find("NcToPlc") != nullptr ||
      members.find("nAxisState") != nullptr) {
    diagnostics.note_unconfirmed(declaration_of(axes.front()),
                                 "no controller has confirmed this tool's motion; test the cases "
                                 "under \"Unconfirmed\" in docs/motion.md");
  }
  std::map<std::string, Wires> wired;
  for (const auto& [place, located] : module.wires) {
    if (place.op != Op::member || place.operands[0].op != Op::member) continue;
    wired[name_of_place(place.operands[0].operands[0])][place.variable->name] =
        located->location.offset;
  }

  const Position position = module.scan.position;
  const Type& byte = elementary("BYTE");
  const Variable& mark = module.aliases.emplace_back(
      Variable{"", position, &byte, Section::global, Storage::global, kHaltMarkAt});
  const auto with = [&](Expression left, std::string_view sign, std::uint8_t bits) {
    return apply_binary(sign, position, std::move(left), make_constant(byte, {bits}, position),
                        nullptr);
  };
  const Expression bits = make_variable(mark, position);
  const Expression was_halted = with(with(bits, "AND", kAxesHalted), "<>", 0);
  Block before;
  for (const Expression& axis : axes) {
    diagnostics.attempt([&] {
      const Wires& wires = wired[name_of_place(axis)];
      const Wiring wiring = wiring_of(axis, wires, diagnostics);
      const auto constant = [&](const char* type, Integer value) {
        return make_constant(elementary(type), {value}, position);
      };
      std::vector<Expression> facts = list_of(constant("BYTE", static_cast<Integer>(wiring)),
                                              constant("ULINT", addresses_of(wires)), was_halted,
                                              constant("DINT", scans_of_first_runs(module, axis)),
                                              with(with(bits, "AND", kMidFirstRun), "<>", 0));
      if (rules >= Level::k0_9) {
        facts.push_back(constant("BYTE", optional_inputs_in(wires)));
        facts.push_back(constant("LTIME", period.count()));
        facts.push_back(constant("BOOL", is_declared_virtual(axis) ? 1 : 0));
      }
      before.push_back(call(module, axis, "Sense", std::move(facts)));
    });
  }
  before.push_back(assign(
      mark, convert(with(with(bits, "AND", UINT8_MAX ^ kAxesHalted), "OR", kAxesRan), byte)));
  Block& body = module.scan.body;
  for (const Expression& axis : axes) {
    before.push_back(call(module, axis, "Advance"));
    body.push_back(call(module, axis, "Conclude"));
  }
  body.insert(body.begin(), before.begin(), before.end());
}

}  // namespace vplc::st
