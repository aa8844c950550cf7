#include "st/image/late_sources.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "st/image/variables.hpp"

namespace vplc::st {
namespace {

/// Some bytes of a variable.
struct Part {
  const Variable* variable = nullptr;
  Region bytes;
};

/// Has no variable unless the place is one, or is within one by members and constant indexes.
Part part_at(const Expression& place) {
  if (place.op == Op::variable ||
      (place.op == Op::member && !place.operands[0].type->is(Kind::structure)))
    return {place.variable, {0, place.type->size}};
  const bool is_element = place.op == Op::index && place.operands.size() == 2 &&
                          place.operands[0].type->is(Kind::array) &&
                          place.operands[1].is_constant();
  if (place.op != Op::member && !is_element) return {};
  const Expression& whole = place.operands[0];
  const Integer offset =
      is_element ? (place.operands[1].value.integer - whole.type->low) * place.type->size
                 : place.variable->offset;
  const Part outer = part_at(whole);
  return {outer.variable,
          {outer.bytes.offset + static_cast<std::uint32_t>(offset), place.type->size}};
}

/// Where code passes addresses, whatever the order of its statements and the instance.
class PointerFlows {
 public:
  void add(const Block& body) {
    for (const Statement& statement : body) {
      const std::span<const Expression> operands = statement.operands;
      if (statement.kind == StatementKind::assignment && holder_of(operands[0]) != nullptr) {
        pass(operands[1], *holder_of(operands[0]));
      } else {
        for (const Expression& operand : operands) use(operand);
      }
      for (const Branch& branch : statement.branches) {
        if (branch.condition) use(*branch.condition);
        add(branch.body);
      }
      add(statement.body);
    }
  }

  /// The variables whose addresses the code does more with than pass them on. Nothing if that
  /// cannot be told.
  [[nodiscard]] std::optional<std::set<const Variable*>> reached() const {
    if (is_lost_) return std::nullopt;
    std::set<const Variable*> targets;
    std::set<const Variable*> seen = used_;
    for (std::vector rest(used_.begin(), used_.end()); !rest.empty();) {
      const auto [first, end] = sources_.equal_range(rest.back());
      rest.pop_back();
      if (first == end) return std::nullopt;
      for (auto each = first; each != end; ++each) {
        const auto [variable, is_address] = each->second;
        // Other pointers could be read through this one.
        if (is_address && variable->type->holds_pointers) return std::nullopt;
        if (is_address) targets.insert(variable);
        if (!is_address && seen.insert(variable).second) rest.push_back(variable);
      }
    }
    return targets;
  }

 private:
  /// The address of that variable, or the pointer in it.
  struct Source {
    const Variable* variable = nullptr;
    bool is_address = false;
  };

  /// Null unless it is a pointer variable. Members of a structure may overlap, so they are not.
  static const Variable* holder_of(const Expression& value) {
    const bool is_plain = value.op == Op::variable &&
                          value.variable->storage != Storage::reference &&
                          value.variable->storage != Storage::located;
    return is_plain && value.type->is(Kind::pointer) ? value.variable : nullptr;
  }

  void pass(const Expression& value, const Variable& to) {
    if (value.op == Op::intrinsic && value.name == "CAST") return pass(value.operands[0], to);
    const Variable* const target =
        value.op == Op::address ? part_at(value.operands[0]).variable : nullptr;
    if (target != nullptr && target->storage != Storage::reference) {
      sources_.emplace(&to, Source{target, true});
    } else if (const Variable* const holder = holder_of(value)) {
      sources_.emplace(&to, Source{holder, false});
    } else if (!value.is_constant()) {
      is_lost_ = true;
    }
  }

  void use(const Expression& value) {
    if (value.op == Op::argument && value.variable->type->is(Kind::pointer) &&
        value.variable->storage != Storage::reference && dispatches_ == 0)
      return pass(value.operands[0], *value.variable);
    if (const Variable* const holder = holder_of(value)) {
      used_.insert(holder);
    } else if ((value.type != nullptr && value.type->is(Kind::pointer)) ||
               (value.variable != nullptr && value.variable->storage == Storage::reference) ||
               (value.op == Op::dereference && holder_of(value.operands[0]) == nullptr)) {
      is_lost_ = true;
    }
    // Each method that such a call may run has parameters of its own.
    dispatches_ += value.dispatch != nullptr ? 1 : 0;
    for (const Expression& operand : value.operands) use(operand);
    dispatches_ -= value.dispatch != nullptr ? 1 : 0;
  }

  /// By the pointer variable that gets them.
  std::multimap<const Variable*, Source> sources_;
  std::set<const Variable*> used_;
  int dispatches_ = 0;
  bool is_lost_ = false;
};

struct Reads {
  /// By variable, each part that is read, with the only one that gets the result.
  std::map<const Variable*, std::vector<std::pair<Region, Part>>> parts;
  /// What the present statement assigns, if it does nothing else.
  Part target;
  /// These count as read only if the code does more with their address than pass it on.
  std::set<const Variable*> addressed;
  bool uses_pointers = false;
  PointerFlows flows;
  std::set<const Pou*> pous;
  std::vector<const Pou*> waiting;

  void note(const Pou& pou) {
    if (pous.insert(&pou).second) waiting.push_back(&pou);
  }

  /// With a list, since a chain of calls can be longer than the stack allows.
  void visit_all_from(const Pou& first) {
    for (note(first); !waiting.empty();) {
      const Pou& pou = *waiting.back();
      waiting.pop_back();
      visit(pou.body);
      flows.add(pou.body);
      for (const auto& [callee, position] : pou.callees()) note(*callee);
    }
  }

  void visit(const Block& body) {
    for (const Statement& statement : body) {
      const std::size_t targets = statement.kind == StatementKind::assignment ? 1 : 0;
      if (targets == 1 && std::ranges::none_of(statement.operands, &Expression::has_call))
        target = part_at(statement.operands[0]);
      for (const Expression& operand : std::span(statement.operands).subspan(targets))
        visit(operand);
      target = {};
      for (const Branch& branch : statement.branches) {
        if (branch.condition) visit(*branch.condition);
        visit(branch.body);
      }
      visit(statement.body);
    }
  }

  /// `whole` is the expression that has `value` as an operand, and `noted` what it has counted.
  void visit(const Expression& value, const Expression* whole = nullptr,
             const Variable* noted = nullptr) {
    const auto is_in = [&](Op op) { return whole != nullptr && whole->op == op; };
    const Part read = part_at(value);
    if (read.variable != nullptr && read.variable != noted) {
      if (read.variable->storage == Storage::reference) uses_pointers = true;
      if (is_in(Op::address)) {
        addressed.insert(read.variable);
      } else {
        parts[read.variable].emplace_back(read.bytes, target);
      }
    }
    const bool is_passed_on =
        whole == nullptr || value.op == Op::argument || is_in(Op::argument) ||
        (is_in(Op::intrinsic) && whole->name == "CAST" && whole->type->is(Kind::pointer));
    if (value.op == Op::dereference || (!is_passed_on && value.type->is(Kind::pointer)))
      uses_pointers = true;
    if (value.callee != nullptr) note(*value.callee);
    for (const Expression& operand : value.operands) visit(operand, &value, read.variable);
  }
};

}  // namespace

std::vector<LateSource> find_late_sources(const Module& module) {
  Reads reads;
  reads.visit_all_from(module.start);
  const std::optional<std::set<const Variable*>> reached = reads.flows.reached();
  for (const Variable* variable : reads.addressed) {
    if (reads.uses_pointers && (!reached || reached->contains(variable)))
      reads.parts[variable].emplace_back(Region{0, variable->type->size}, Part());
  }
  // A variable of a PROGRAM lies in each of its instances.
  std::multimap<const Variable*, std::uint32_t> offsets;
  const auto add = [&](const Variables& variables, const Tag& owner) {
    for (const Variable& variable : variables) {
      if (variable.starts_late && variable.storage != Storage::local &&
          !variable.type->holds_instances)
        offsets.emplace(&variable, make_tag(variable, owner, {}).region.offset);
    }
  };
  add(module.globals, {});
  for (const Variable& instance : module.instances)
    add(*instance.type->fields, make_tag(instance, {}, {}));
  std::vector<LateSource> sources;
  for (const auto& [variable, offset] : offsets) {
    for (const auto& [bytes, reader] : reads.parts[variable]) {
      const Region read{offset + bytes.offset, bytes.size};
      if (!offsets.contains(reader.variable)) sources.push_back({read, {}});
      for (auto [each, end] = offsets.equal_range(reader.variable); each != end; ++each)
        sources.push_back({read, {each->second + reader.bytes.offset, reader.bytes.size}});
    }
  }
  return sources;
}

}  // namespace vplc::st
