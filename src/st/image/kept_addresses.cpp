#include "st/image/kept_addresses.hpp"

#include <algorithm>
#include <utility>

#include "st/check/checker.hpp"
#include "st/check/operations.hpp"
#include "st/check/walk.hpp"

namespace vplc::st {
namespace {

bool outlasts_call(const Expression& place) {
  if (place.op == Op::member || place.op == Op::index) return outlasts_call(place.operands[0]);
  return place.op != Op::variable || place.variable->storage != Storage::local;
}

/// Where numbers may go, in any order of the statements. A pointer or a reference stands for all
/// that it may lead to.
class Flows {
 public:
  void visit(const Block& block) {
    for (const Statement& statement : block) {
      if (statement.kind == StatementKind::assignment)
        assign(statement.operands[0], statement.operands[1]);
      for (const Expression& operand : statement.operands) visit(operand);
      for (const Branch& branch : statement.branches) {
        if (branch.condition) visit(*branch.condition);
        visit(branch.body);
      }
      visit(statement.body);
    }
  }

  bool follow_addresses() {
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
    if (value.op == Op::call && value.callee->standard) note_copy(value);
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

  /// A MEMCPY between two variables is as good as an assignment.
  void note_copy(const Expression& call) {
    if (call.callee->name != "MEMCPY" && call.callee->name != "MEMMOVE") return;
    std::map<std::string, const Expression*> ends;
    for (const Expression& argument : call.operands) {
      if (argument.op == Op::argument) ends[argument.variable->name] = addressed_in(argument);
    }
    if (ends["destAddr"] != nullptr && ends["srcAddr"] != nullptr)
      assign(*ends["destAddr"], *ends["srcAddr"]);
  }

  void assign(const Expression& place, const Expression& value) {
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
