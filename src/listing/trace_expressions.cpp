// Places, values and calls.
#include <algorithm>
#include <bit>
#include <numeric>

#include "listing/tracer.hpp"
#include "st/drives.hpp"
#include "st/front/l5x/operands.hpp"
#include "st/prescan.hpp"

namespace vplc::listing {
namespace {

using st::Op;
using st::Storage;
using In = Place::In;

st::Integer number_of(const st::Constant& value, const st::Type& type) {
  return type.is_real() ? std::bit_cast<std::int64_t>(value.real) : value.integer;
}

Place part_of(Place whole, const st::Type& type, std::uint32_t offset,
              std::optional<std::uint8_t> bit) {
  whole.type = &type;
  whole.offset += offset;
  whole.bit = bit;
  return whole;
}

Place anywhere(const st::Type& type, Term pointer = kUnknown) {
  return {.type = &type, .in = In::pointer, .shift = pointer};
}

/// The operand that tells a macro of Logix where to write.
std::optional<std::size_t> destination_of(const st::Expression& source) {
  static const std::map<std::string_view, std::size_t> writers{
      {"LOGIX__COPY", 0},   {"LOGIX__FILL", 1}, {"LOGIX__SHIFT_BITS", 0}, {"LOGIX__CONCAT", 2},
      {"LOGIX__INSERT", 3}, {"LOGIX__MID", 3},  {"LOGIX__DELETE", 3},     {"LOGIX__UPPER", 1},
      {"LOGIX__LOWER", 1},  {"LOGIX__DTOS", 1}, {"LOGIX__RTOS", 1}};
  const auto found = source.op == Op::checked ? writers.find(source.name) : writers.end();
  return found == writers.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace

Place Tracer::variable(const st::Variable& source, Call& call) {
  const st::Type& type = *source.type;
  if (source.storage == Storage::member && call.self)
    return part_of(*call.self, type, source.offset, source.location.bit);
  // An address in code that never runs may lie past the end of its area.
  const Region area = document_.plan.area(source.location.area);
  const bool is_located =
      source.storage == Storage::located && source.location.offset + type.size <= area.size;
  if (const std::uint32_t offset =
          is_located ? area.offset + source.location.offset : source.offset;
      is_located || (source.storage == Storage::global && offset != 0))
    return {
        .type = &type, .bit = source.location.bit, .offset = offset, .whole = offset + type.size};
  const auto [entry, is_new] = call.variables.try_emplace(&source, Place{&type, In::call});
  if (is_new) entry->second.is_temporary = source.storage == Storage::local;
  if (is_new && source.storage == Storage::local && type.is_scalar()) {
    entry->second.whole = locals_.size();
    const Term initial =
        source.is_wire || source.starts_late
            ? kUnknown
            : constant(number_of(st::load(type, initial_bytes(source)), type), type);
    locals_.push_back({initial, &type, call.loop, call.guard, source.is_wire});
  }
  return entry->second;
}

Place Tracer::place(const Expression& source) {
  const Place found = unmarked_place(source);
  for (const Spot& spot : document_.spots_of(call_->is_shown ? source.mark : 0)) {
    if (spot.end != 0) trace_.sightings.push_back({spot, call_->frame, guard_, add(found)});
  }
  return found;
}

Place Tracer::unmarked_place(const Expression& source) {
  const st::Type& type = *source.type;
  switch (source.op) {
    case Op::variable:
      return variable(*source.variable, *call_);
    case Op::self:
      return call_->self.value_or(Place{&type, In::call});
    case Op::member:
      return part_of(place(source.operands[0]), type, source.variable->offset,
                     source.variable->location.bit);
    case Op::part: {
      const auto first = static_cast<std::uint32_t>(source.value.integer);
      return part_of(
          place(source.operands[0]), type, first / 8,
          type.is(st::Kind::boolean) ? std::optional<std::uint8_t>(first % 8) : std::nullopt);
    }
    case Op::index:
      return element(source);
    case Op::dereference:
      return anywhere(type, value(source.operands[0]));
    default:
      value(source);
      return {&type, In::call};
  }
}

Place Tracer::element(const Expression& source) {
  Place found = place(source.operands[0]);
  for (const Expression& subscript : std::span(source.operands).subspan(1)) {
    const Term index = value(subscript);
    const st::Type& array = *found.type;
    if (found.in == In::call) continue;
    const std::uint32_t size = array.element->size;
    found.type = array.element;
    if (const Step& step = trace_.steps[index];
        step.kind == Kind::constant && array.holds(trace_.constants[step.first])) {
      found.offset += static_cast<std::uint32_t>(trace_.constants[step.first] - array.low) * size;
      continue;
    }
    const Term count = macro("SUB", wide_, index, constant(array.low, wide_));
    const Term bytes = macro("MUL", wide_, count, constant(size, wide_));
    found.shift = macro("ADD", wide_, found.shift, bytes);
    found.stride = std::gcd(found.stride, size);
    found.spread += (array.count() - 1 + static_cast<std::uint32_t>(source.value.integer)) * size;
  }
  found.type = source.type;
  return found;
}

Term Tracer::value(const Expression& source) {
  ++depth_;
  const Term result = unmarked_value(source);
  --depth_;
  for (const Spot& spot : document_.spots_of(call_->is_shown ? source.mark : 0)) {
    if (spot.end != 0) continue;
    come_to(spot.site);
    trace_.sightings.push_back({spot, call_->frame, guard_, result});
  }
  return result;
}

Term Tracer::unmarked_value(const Expression& source) {
  const std::vector<Expression>& operands = source.operands;
  switch (source.op) {
    case Op::constant:
      return source.type->is_scalar()
                 ? constant(number_of(source.value, *source.type), *source.type)
                 : kUnknown;
    case Op::variable:
    case Op::self:
    case Op::member:
    case Op::part:
    case Op::index:
    case Op::dereference: {
      const Term loaded = load(place(source), source.position);
      const auto counter = counters_.find(source.variable);
      return source.op == Op::variable && counter != counters_.end() ? counter->second : loaded;
    }
    case Op::address:
      return address(source);
    case Op::intrinsic:
    case Op::checked:
    case Op::buffered:
      return intrinsic(source);
    case Op::select:
      return choice(source);
    case Op::call:
      return invoke(source);
    case Op::enabled:
      return enabled(source);
    case Op::produced:
      return produced_;
    case Op::sequence:
      for (const Expression& first : std::span(operands).first(operands.size() - 1))
        early_[first.value.integer] = value(first.operands[0]);
      return value(operands.back());
    case Op::early:
      return early_[source.value.integer];
    case Op::output: {
      const Term result = value(operands[1]);
      store(place(operands[0]), result, operands[0].position);
      return kUnknown;
    }
    case Op::query:
      value(operands[0]);
      store(place(operands[1]), kUnknown, source.position);
      return kUnknown;
    default:
      for (const Expression& operand : operands) {
        produced_ = kUnknown;
        value(operand);
      }
      return kUnknown;
  }
}

Term Tracer::address(const Expression& source) {
  const Place target = place(source.operands[0]);
  if (target.in == In::call && target.whole != kNone) locals_[target.whole].is_pointed_to = true;
  // Logix has no pointers. Its instructions use addresses at once, and their writes are known.
  note_use(target, document_.is_logix ? Access::reads : Access::points_to, source.position);
  const Term result = target.is_fixed() && !document_.is_logix
                          ? constant(target.offset, *source.type)
                          : add(Step{.type = source.type});
  if (document_.is_logix) targets_[result] = target;
  return result;
}

Term Tracer::pointing(Term result, std::span<const Term> operands) {
  const auto points = [&](Term operand) { return targets_.contains(operand); };
  if (!targets_.empty() && std::ranges::count_if(operands, points) == 1)
    targets_[result] = targets_.at(*std::ranges::find_if(operands, points));
  return result;
}

Term Tracer::intrinsic(const Expression& source) {
  const std::string& name = source.name;
  const st::Type& type = *source.type;
  std::vector<Term> given;
  given.reserve(source.operands.size());
  for (const Expression& operand : source.operands) given.push_back(value(operand));
  if (type.is(st::Kind::boolean) && name == "AND") return both(given[0], given[1]);
  if (type.is(st::Kind::boolean) && name == "OR") return either(given[0], given[1]);
  if (name == "NOW") return add(Step{.kind = Kind::now, .type = &type});
  if (name == "DUE" || name == "DUE_IN_PHASE") {
    task_.every = source.operands[0].value.integer;
    task_.phase = given.size() > 1 ? source.operands[1].value.integer : 0;
    const Term count = add(Step{.kind = Kind::scan_count, .type = &wide_});
    const Term turn = macro("MOD", wide_, count, given[0]);
    return task_.every == 1 ? kTrue : macro("EQ", type, turn, constant(task_.phase, wide_));
  }
  if (const std::optional<std::size_t> at = destination_of(source)) {
    const auto known = targets_.find(given[*at]);
    Place target = known == targets_.end() ? anywhere(type) : known->second;
    if (target.in == In::image) {  // It may go on to the end of the tag.
      target.shift = kUnknown;
      target.stride = 1;
      target.spread = target.whole - target.offset - target.type->size;
    }
    store(target, kUnknown, source.position);
  }
  if (given.size() == 3) return ternary(name, type, given);
  if (given.empty() || given.size() > 2 || !type.is_scalar()) return add(Step{.type = &type});
  // An index that is a counter stays a constant.
  if (const Step step = trace_.steps[given[0]];
      name == "CAST" && step.kind == Kind::constant && step.type->is_integer() && type.is_integer())
    return constant(st::wrap(trace_.constants[step.first], type), type);
  return pointing(macro(name, type, given.front(), given.back()), given);
}

Term Tracer::ternary(std::string_view name, const st::Type& type, std::span<const Term> given) {
  if (name == "IN_RANGE") return given[0];
  if (name == "LOGIX__LIMIT") {
    const Term is_above = macro("GE", type, given[1], given[0]);
    const Term is_below = macro("LE", type, given[1], given[2]);
    return add({Kind::choice, macro("LE", type, given[0], given[2]), both(is_above, is_below),
                either(is_above, is_below), &type});
  }
  if (name != "LOGIX__WITH_BIT") return add(Step{.type = &type});
  const Term bit = macro("SHL", type, kTrue, given[1]);
  const Term with_bit = macro("OR", type, given[0], bit);
  return add({Kind::choice, given[2], with_bit, macro("XOR", type, with_bit, bit), &type});
}

Term Tracer::choice(const Expression& source) {
  const Term selector = value(source.operands[0]);
  const Term entered = guard_;
  Term result = kUnknown;
  for (std::size_t at = 1; at < source.operands.size(); ++at) {
    const Term chosen = macro("EQ", boolean_, selector, constant(at - 1, wide_));
    // What has no effect may be looked at, even if the scan has no need of it.
    guard_ = source.operands[at].has_call ? both(entered, chosen) : entered;
    const Term own = value(source.operands[at]);
    result = at == 1 ? own : add({Kind::choice, chosen, own, result, source.type});
  }
  guard_ = entered;
  return result;
}

Term Tracer::enabled(const Expression& source) {
  const st::Type& type = *source.type;
  const Term enable = value(source.operands[0]);
  const Term entered = std::exchange(guard_, both(guard_, enable));
  const Term result = value(source.operands[1]);
  guard_ = source.value.integer != 0 ? both(entered, negation(enable)) : entered;
  for (const Expression& flag : std::span(source.operands).subspan(2))
    store(place(flag), enable, flag.position);
  guard_ = entered;
  if (!type.is_scalar()) return kUnknown;
  const Term initial = constant(number_of(st::load(type, initial_bytes(type)), type), type);
  return add({Kind::choice, enable, result, initial, &type});
}

Term Tracer::invoke(const Expression& source) {
  std::optional<Place> self;
  if (source.callee->instance_type != nullptr) {
    self = place(source.operands[0]);
    note_use(*self, Access::calls, source.position);
  }
  if (source.dispatch == nullptr) return invoke(source, *source.callee, self);
  const Term entered = std::exchange(guard_, both(guard_, add(Step{.type = &boolean_})));
  for (const auto& [type, target] : source.dispatch->targets) invoke(source, *target, self);
  guard_ = entered;
  return add(Step{.type = source.type});
}

Term Tracer::invoke(const Expression& source, const st::Pou& callee,
                    const std::optional<Place>& self) {
  Call call{&callee, self, guard_, loop_, call_};
  const auto parameter_of = [&](const Expression& argument) -> const st::Variable& {
    const st::Variable* own = callee.variables.find(argument.variable->name);
    return own != nullptr && own->storage >= Storage::local ? *own : *argument.variable;
  };
  const auto arguments = std::span(source.operands).subspan(self ? 1 : 0);
  for (const Expression& argument : arguments) {
    if (argument.op != Op::argument) continue;
    const st::Variable& parameter = parameter_of(argument);
    if (parameter.storage == Storage::reference) {
      const Place given = call.variables[&parameter] = place(argument.operands[0]);
      if (parameter.name == st::logix::kInstance) call.self = given;
    } else {
      const Term given = value(argument.operands[0]);
      store(variable(parameter, call), given, argument.position);
    }
  }
  if (compositor_ != nullptr && self && st::is_axis(*self->type)) {
    // An axis's own code would take up all the steps that a trace may have.
    store(*self, kUnknown, source.position);
    if (document_.is_logix) store(anywhere(wide_), kUnknown, source.position);
    for (const st::Variable& each : callee.variables) {
      if (each.storage == Storage::reference || &each == callee.result)
        store(variable(each, call), kUnknown, source.position);
    }
  } else if (compositor_ != nullptr) {
    enter(call, source.position);
  }
  for (const Expression& output : arguments) {
    if (output.op != Op::output) continue;
    produced_ = load(variable(parameter_of(output), call), output.position);
    value(output);
  }
  if (callee.result == nullptr || compositor_ == nullptr) return kUnknown;
  return load(variable(*callee.result, call), source.position);
}

void Tracer::run(const st::Pou& pou, const std::optional<Place>& self, Term guard) {
  guard_ = guard;
  Call call{&pou, self, guard};
  if (const st::Variable* instance = pou.variables.find(st::logix::kInstance);
      instance != nullptr && self)
    call.variables[instance] = *self;
  enter(call, {});
}

void Tracer::enter(Call& call, st::Position position) {
  const st::Pou& pou = *call.pou;
  if (pou.name.ends_with(st::kPrescanSuffix)) return;
  bool is_open = false;
  for (const Call* outer = call_; outer != nullptr; outer = outer->caller)
    is_open |= outer->pou == &pou || (pou.cycle != 0 && outer->pou->cycle == pou.cycle);
  constexpr int kDeepest = 2000;
  if (depth_ > kDeepest) work_ += kMostSteps;
  trace_.is_whole = !is_full();
  if (call_ != nullptr && (is_open || !trace_.is_whole)) {
    store(anywhere(wide_), kUnknown, position);
    for (const st::Variable& each : pou.variables) store(variable(each, call), kUnknown, position);
    return;
  }
  work_ += 1 + pou.body.size();
  call.is_shown = compositor_ == nullptr || compositor_->shows(pou);
  if (call.is_shown) {
    call.frame = trace_.frames.size();
    trace_.frames.push_back(
        {&author_of(pou), call.self ? add(*call.self) : kNone, task_.every, task_.phase});
  } else if (call_ != nullptr) {
    call.frame = call_->frame;
    call.site = call_->is_shown ? compositor_->locate(position) : call_->site;
  }
  auto counters = std::exchange(counters_, {});
  call_ = &call;
  block(pou.body);
  call_ = call.caller;
  counters_ = std::move(counters);
  guard_ = call.guard;
}

}  // namespace vplc::listing
