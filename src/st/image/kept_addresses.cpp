#include "st/image/kept_addresses.hpp"

#include <algorithm>
#include <utility>

#include "st/check/checker.hpp"
#include "st/check/operations.hpp"
#include "st/check/walk.hpp"
#include "st/image/byte_copies.hpp"

namespace vplc::st {
namespace {

/// Adds the holder of each single value in it. For a pointer, that is null.
void add_parts(const Variable* holder, const Type* type, std::set<const Variable*>& parts,
               std::set<const Type*>& seen) {
  while (type->is(Kind::array)) type = type->element;
  if (type->is(Kind::pointer)) {
    parts.insert(nullptr);
  } else if (type->fields == nullptr) {
    if (holder != nullptr) parts.insert(holder);
  } else if (seen.insert(type).second) {
    for (const Variable& field : *type->fields) {
      if (field.storage == Storage::member) add_parts(&field, field.type, parts, seen);
    }
  }
}

std::set<const Variable*> parts_of(const Memory& memory) {
  std::set<const Variable*> parts;
  std::set<const Type*> seen;
  add_parts(memory.holder, memory.type, parts, seen);
  return parts;
}

/// Older code passes addresses in DWORDs.
bool may_lead(const Type& type) {
  return type.is(Kind::pointer) || (type.is_integer() && type.size >= any_pointer_type().size);
}

/// Where numbers may go, in any order of the statements. A pointer or a reference stands for all
/// that it may lead to.
class Flows {
 public:
  void visit(const Block& block) {
    for (const Statement& statement : block) {
      if (statement.kind == StatementKind::assignment) {
        assign(statement.operands[0], statement.operands[1]);
        note_write(statement.operands[0]);
      }
      for (const Expression& operand : statement.operands) visit(operand);
      for (const Branch& branch : statement.branches) {
        if (branch.condition) visit(*branch.condition);
        visit(branch.body);
      }
      visit(statement.body);
    }
  }

  bool follow_addresses() {
    for (const auto& [source, target] : bytes_.all()) copy_bytes(source, target);
    bool is_kept = false;
    // Null stands for the addresses themselves.
    for (std::vector<const Variable*> rest{nullptr}; !rest.empty();) {
      const Variable* const source = rest.back();
      rest.pop_back();
      while (auto flow = flows_.extract(source)) {
        const auto [target, lasts] = flow.mapped();
        is_kept = is_kept || lasts;
        if (target != nullptr && !std::exchange(target->holds_address, true))
          rest.push_back(target);
      }
    }
    return is_kept;
  }

 private:
  struct Target {
    const Variable* holder = nullptr;
    bool lasts = false;
  };

  static Target target_of(const Expression& place) {
    return {holder_of(place), outlasts_call(place)};
  }

  void visit(const Expression& value) {
    if (value.op == Op::call) note_call(value);
    if (value.op == Op::dereference) bytes_.access(value, /*writes=*/false);
    if (value.op == Op::argument) {
      const Variable& parameter = *value.variable;
      if (parameter.section == Section::in_out || parameter.type->is(Kind::pointer)) {
        join(&parameter, holder_of(value.operands[0]));
      } else {
        give({&parameter, parameter.storage != Storage::local}, value.operands[0]);
      }
    }
    if (value.op == Op::output && value.variable != nullptr && value.operands[0].type->is_integer())
      flows_.emplace(value.variable->type->is(Kind::pointer) ? nullptr : value.variable,
                     target_of(value.operands[0]));
    for (const Expression& output : value.operands) {
      if (value.op == Op::distribute && output.op == Op::output)
        assign(output.operands[0], value.operands[0]);
      visit(output);
    }
  }

  void note_call(const Expression& call) {
    const bool is_copy = call.callee->name == "MEMCPY" || call.callee->name == "MEMMOVE";
    std::map<std::string, const Expression*> arguments;
    for (const Expression& argument : call.operands) {
      if (argument.op != Op::argument) continue;
      // The library's functions keep no pointer, so each call of one is judged by itself.
      if (call.callee->standard) {
        arguments[argument.variable->name] = argument.operands.data();
      } else if (may_lead(*argument.variable->type)) {
        bytes_.assign(argument.variable, argument.operands[0]);
      }
    }
    if (is_copy && arguments.contains("srcAddr") && arguments.contains("destAddr"))
      bytes_.copy(*arguments["srcAddr"], *arguments["destAddr"]);
  }

  void note_write(const Expression& place) {
    if (place.op == Op::member || place.op == Op::index) note_write(place.operands[0]);
    if (place.op == Op::dereference) bytes_.access(place, /*writes=*/true);
  }

  /// Any part of the source may land in any part of the target, unless both have the same parts.
  void copy_bytes(const Memory& source, const Memory& target) {
    const bool keeps_parts =
        source.type->fields != nullptr && target.type->fields != nullptr &&
        (suits_reference(*source.type, *target.type) ||
         suits_reference(*target.type, *source.type) || target.type->is(Kind::block));
    if (keeps_parts) return;
    const Variable* const between = &copies_.emplace_back();
    for (const Variable* part : parts_of(source)) flows_.emplace(part, Target{between});
    for (const Variable* part : parts_of(target)) {
      if (part != nullptr) flows_.emplace(between, Target{part, target.lasts});
    }
  }

  void assign(const Expression& place, const Expression& value) {
    if (may_lead(*place.type)) bytes_.assign(holder_of(place), value);
    if (place.type->is(Kind::pointer)) {
      const Expression* const target = addressed_in(value);
      return join(holder_of(place), holder_of(target != nullptr ? *target : value));
    }
    if (place.type->is_integer() || place.type->is(Kind::array)) give(target_of(place), value);
  }

  /// What is stored by one name is read by the other.
  void join(const Variable* one, const Variable* other) {
    if (one == nullptr || other == nullptr) return;
    flows_.emplace(one, Target{other});
    flows_.emplace(other, Target{one});
  }

  void give(Target target, const Expression& value) {
    if (value.type->is(Kind::pointer)) {
      if (!value.is_constant()) flows_.emplace(nullptr, target);
      return;
    }
    if (!value.type->is_integer() && !value.type->is(Kind::array)) return;
    if (const Variable* const holder = holder_of(value)) {
      flows_.emplace(holder, target);
      return;
    }
    if (value.op == Op::dereference) return give_what_it_leads_to(target, value.operands[0]);
    const bool is_difference =
        value.name == "SUB" && std::ranges::all_of(value.operands, is_address);
    if (value.op == Op::checked || is_difference) return;
    for (const Expression& operand : value.operands) give(target, operand);
  }

  /// What is read at a worked-out address, as by `p[i]`, is not that address.
  void give_what_it_leads_to(Target target, const Expression& address) {
    const Variable* const pointer = address.type->is(Kind::pointer) ? holder_of(address) : nullptr;
    if (pointer != nullptr) return void(flows_.emplace(pointer, target));
    for (const Expression& operand : address.operands) give_what_it_leads_to(target, operand);
  }

  std::multimap<const Variable*, Target> flows_;
  ByteCopies bytes_;
  /// Each stands for the bytes of one copy.
  std::deque<Variable> copies_;
};

bool retains_address(const Variable& variable, bool is_retained,
                     std::set<std::pair<const Type*, bool>>& seen) {
  is_retained = variable.retained || (is_retained && !variable.non_retain);
  const Type* type = variable.type;
  while (type->is(Kind::array)) type = type->element;
  if (type->fields == nullptr) return is_retained && variable.holds_address && type->is_integer();
  return seen.emplace(type, is_retained).second &&
         std::ranges::any_of(*type->fields, [&](const Variable& field) {
           return field.storage == Storage::member && retains_address(field, is_retained, seen);
         });
}

}  // namespace

bool find_kept_addresses(const Module& module) {
  Flows flows;
  for (const Pou* pou : module.call_order) flows.visit(pou->body);
  return flows.follow_addresses();
}

bool retains_address(const Variable& variable, bool is_retained) {
  std::set<std::pair<const Type*, bool>> seen;
  return retains_address(variable, is_retained, seen);
}

}  // namespace vplc::st
