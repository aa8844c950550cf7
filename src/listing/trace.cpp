// Steps and statements.
#include <algorithm>

#include "listing/tracer.hpp"
#include "st/prescan.hpp"

namespace vplc::listing {
namespace {

using st::StatementKind;
using In = Place::In;

bool calls_instance(const st::Block& body) {
  return std::ranges::any_of(body, [](const st::Statement& each) {
    return each.kind == StatementKind::call || calls_instance(each.body) ||
           std::ranges::any_of(each.branches, calls_instance, &st::Branch::body);
  });
}

}  // namespace

bool Place::may_touch(Bits bits) const {
  if (in != In::image || (st::bit_mask(bit) & bits.mask) == 0) return false;
  std::uint64_t first = offset;
  if (stride != 0 && first + type->size <= bits.region.offset)
    first += ((bits.region.offset - first - type->size) / stride + 1) * stride;
  return first <= offset + spread && first < bits.region.end() &&
         first + type->size > bits.region.offset;
}

Trace trace_scan(const st::Module& module, const Document& document, const Compositor& compositor) {
  Tracer tracer(document, &compositor);
  tracer.run(module.scan, {}, kTrue);
  Trace trace = tracer.finish();
  if (const st::Variable* flag = module.globals.find(st::kPrescanned))
    trace.prescanned_at = flag->offset;
  return trace;
}

Trace trace_names(std::span<const st::Pou* const> code, const std::optional<Place>& instance,
                  const Document& document) {
  Tracer tracer(document, nullptr);
  for (const st::Pou* pou : code) tracer.run(*pou, instance, kUnknown);
  return tracer.finish();
}

Tracer::Tracer(const Document& document, const Compositor* compositor)
    : document_(document), compositor_(compositor) {
  add(Step{.type = &boolean_});
  constant(0, boolean_);
  constant(1, boolean_);
}

Trace Tracer::finish() {
  std::ranges::stable_sort(trace_.sightings, {}, &Sighting::spot);
  trace_.steps.shrink_to_fit();
  trace_.places.shrink_to_fit();
  trace_.sightings.shrink_to_fit();
  return std::move(trace_);
}

Term Tracer::add(Step step) {
  trace_.steps.push_back(step);
  return trace_.steps.size() - 1;
}

std::uint32_t Tracer::add(const Place& place) {
  if (trace_.places.empty() || trace_.places.back() != place) trace_.places.push_back(place);
  return trace_.places.size() - 1;
}

Term Tracer::constant(st::Integer number, const st::Type& type) {
  trace_.constants.push_back(number);
  return add(
      {Kind::constant, static_cast<std::uint32_t>(trace_.constants.size() - 1), 0, 0, &type});
}

Term Tracer::macro(std::string_view name, const st::Type& type, Term left, Term right) {
  std::vector<std::string>& names = trace_.macros;
  const auto index = static_cast<std::uint32_t>(std::ranges::find(names, name) - names.begin());
  if (index == names.size()) names.emplace_back(name);
  return add({Kind::macro, left, right, index, &type});
}

Term Tracer::both(Term left, Term right) {
  if (left == kTrue || right == kFalse) return right;
  return right == kTrue || left == kFalse ? left : add({Kind::both, left, right, 0, &boolean_});
}

Term Tracer::either(Term left, Term right) {
  if (left == kFalse || right == kTrue) return right;
  return right == kFalse || left == kTrue ? left : add({Kind::either, left, right, 0, &boolean_});
}

Term Tracer::negation(Term operand) {
  if (operand == kTrue || operand == kFalse) return operand == kTrue ? kFalse : kTrue;
  return add({Kind::negation, operand, 0, 0, &boolean_});
}

void Tracer::note_use(const Place& place, Access access, st::Position position) {
  if (compositor_ == nullptr || place.in != In::image || call_->frame == kNone) return;
  const Site site = call_->is_shown ? compositor_->locate(position) : call_->site;
  if (site.item != kNone) trace_.uses.push_back({site, call_->frame, add(place), access});
}

Term Tracer::load(const Place& place, st::Position position) {
  note_use(place, Access::reads, position);
  if (place.in == In::call && place.whole != kNone) {
    const Local& local = locals_[place.whole];
    if (local.type == place.type && !local.is_pointed_to && (loop_ == 0 || local.loop == loop_))
      return local.value;
  }
  if (place.in == In::call || loop_ != 0 || !place.type->is_scalar())
    return add(Step{.type = place.type});
  return add({Kind::load, add(place), 0, 0, place.type});
}

void Tracer::store(const Place& place, Term value, st::Position position) {
  note_use(place, Access::writes, position);
  if (!place.type->is_scalar()) value = kUnknown;
  if (place.in != In::call) add({Kind::store, add(place), value, guard_, place.type});
  if (place.in != In::call || place.whole == kNone) return;
  Local& local = locals_[place.whole];
  const bool is_certain = std::exchange(local.is_unset, false) || guard_ == local.guard;
  if (local.type != place.type) {
    value = kUnknown;
  } else if (!is_certain) {
    const Term old = load(place, position);
    value = add({Kind::choice, guard_, value, old, place.type});
  }
  local.value = value;
  local.loop = loop_;
}

void Tracer::block(const st::Block& body) {
  ++depth_;
  for (const st::Statement& each : body) statement(each);
  --depth_;
}

void Tracer::come_to(Site site) {
  const st::diagram::Element* element = document_.element_at(site);
  // A label is looked at even by a jump that passes over it.
  if (element != nullptr && element->kind != st::diagram::Kind::rail &&
      element->kind != st::diagram::Kind::label &&
      std::exchange(call_->rung, site.item) != site.item)
    trace_.sightings.push_back({{{site.item}}, call_->frame, guard_, kTrue});
}

void Tracer::statement(const st::Statement& source) {
  if (compositor_ != nullptr && call_->is_shown && source.position.place != 0)
    come_to(compositor_->locate(source.position));
  switch (source.kind) {
    case StatementKind::assignment: {
      const Term result = value(source.operands[1]);
      return store(place(source.operands[0]), result, source.operands[0].position);
    }
    case StatementKind::call:
      value(source.operands[0]);
      return;
    case StatementKind::if_then:
    case StatementKind::case_of:
      return branches(source);
    case StatementKind::return_now:
      guard_ = kFalse;
      return;
    case StatementKind::exit_loop:
    case StatementKind::continue_loop:
      return;
    default:
      if (!unroll(source)) loop(source);
  }
}

void Tracer::branches(const st::Statement& source) {
  const Term selector = source.operands.empty() ? kUnknown : value(source.operands[0]);
  const Term entered = guard_;
  Term untaken = guard_;
  Term left = kFalse;
  for (const st::Branch& branch : source.branches) {
    guard_ = untaken;
    Term chosen = branch.labels.empty() ? kTrue : kFalse;
    if (branch.condition) chosen = value(*branch.condition);
    for (const auto& [low, high] : branch.labels) {
      const Term is_above = macro("GE", boolean_, selector, constant(low, wide_));
      chosen =
          either(chosen, both(is_above, macro("LE", boolean_, selector, constant(high, wide_))));
    }
    guard_ = both(untaken, chosen);
    if (source.returns || &branch != &source.branches.back())
      untaken = both(untaken, negation(chosen));
    block(branch.body);
    if (source.returns) left = either(left, guard_);
  }
  guard_ = source.returns ? either(left, untaken) : entered;
}

void Tracer::loop(const st::Statement& source) {
  const Term entered = std::exchange(guard_, both(guard_, add(Step{.type = &boolean_})));
  const std::uint32_t outer = std::exchange(loop_, ++loops_);
  for (const Expression& operand : source.operands) value(operand);
  if (source.kind == StatementKind::for_loop)
    store(place(source.operands[0]), kUnknown, source.operands[0].position);
  block(source.body);
  loop_ = outer;
  guard_ = source.returns ? both(entered, kUnknown) : entered;
}

/// An array of instances is most often called by such a loop.
bool Tracer::unroll(const st::Statement& source) {
  constexpr st::Integer kMostRounds = 1000;
  const std::vector<Expression>& heading = source.operands;
  if (source.kind != StatementKind::for_loop || source.assigns_counter || source.goes_round ||
      compositor_ == nullptr ||
      !std::ranges::all_of(std::span(heading).subspan(1), &Expression::is_constant) ||
      heading[0].op != st::Op::variable || heading[0].variable->address_taken ||
      heading[0].variable->storage == st::Storage::global ||
      heading[0].variable->storage == st::Storage::located ||
      std::ranges::any_of(source.body, &st::Statement::exits) || !calls_instance(source.body))
    return false;
  const st::Integer first = heading[1].value.integer;
  const st::Integer step = heading[3].value.integer;
  const st::Integer rounds = (heading[2].value.integer - first + step) / step;
  if (rounds < 1 || rounds > kMostRounds || !heading[0].type->holds(heading[2].value.integer) ||
      work_ + trace_.steps.size() > kMostSteps / 2)
    return false;
  for (st::Integer round = 0; round < rounds && trace_.is_whole; ++round) {
    const Term count = constant(first + round * step, *heading[0].type);
    store(place(heading[0]), counters_[heading[0].variable] = count, heading[0].position);
    block(source.body);
    trace_.is_whole = !is_full();
  }
  counters_.erase(heading[0].variable);
  store(place(heading[0]), kUnknown, heading[0].position);
  return true;
}

}  // namespace vplc::listing
