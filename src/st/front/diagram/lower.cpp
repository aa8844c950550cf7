// The turns of a diagram: its coils, assignments, jumps and returns.
#include <algorithm>

#include "st/front/diagram/lowering.hpp"
#include "st/front/diagram/order.hpp"
#include "st/front/diagram/sequence.hpp"
#include "st/limits.hpp"

namespace vplc::st::diagram {
namespace {

using syntax::nodes;

std::string description_of(const Element& element) {
  static const std::map<Kind, std::string_view> words{
      {Kind::rail, "rail"},       {Kind::contact, "contact"}, {Kind::coil, "coil"},
      {Kind::source, "input"},    {Kind::sink, "output"},     {Kind::block, "block"},
      {Kind::junction, "branch"}, {Kind::bypass, "branch"},   {Kind::jump, "jump"},
      {Kind::label, "label"},     {Kind::leave, "return"},    {Kind::code, "block EXECUTE"}};
  if (element.text.empty() || element.kind == Kind::code)
    return std::string(words.at(element.kind));
  return fmt::format("{} {:.80}",
                     element.kind == Kind::junction ? "connector" : words.at(element.kind),
                     element.instance.empty() ? element.text : element.instance);
}

/// The elements that lead straight to a coil or an output variable. None for any other.
std::multiset<std::size_t> sources_of(const Element& element) {
  std::multiset<std::size_t> sources;
  if (element.kind != Kind::coil && element.kind != Kind::sink) return sources;
  for (const Wire& wire : element.inputs[0].wires) sources.insert(wire.element);
  return sources;
}

/// Names the place of each element, and checks what no order of evaluation can mend.
bool complete(Diagram& diagram, const syntax::Builder& builder) {
  Diagnostics& diagnostics = builder.diagnostics();
  if (diagram.networks.empty()) find_networks(diagram);
  bool is_sound = true;
  for (Element& element : diagram.elements) {
    element.position =
        diagnostics.within(builder.here(), element.position,
                           fmt::format("{} {}, {}", diagram.is_ladder ? "rung" : "network",
                                       element.network + 1, description_of(element)));
    // CODESYS leaves this mark at an output that has no variable.
    for (Pin& output : element.outputs) {
      if (output.target == "???") output.target.clear();
    }
    const auto latches = [](const Pin& pin) {
      return pin.modifier.latch != Latch::none && pin.target.empty();
    };
    if (std::ranges::any_of(element.inputs, latches) ||
        std::ranges::any_of(element.outputs, latches) ||
        (element.modifier.latch != Latch::none && element.kind != Kind::coil &&
         element.kind != Kind::sink))
      diagnostics.refuse(element.position,
                         why_unsupported("set or reset with no variable to act on"));
    // CODESYS was seen to run such a coil as a plain one.
    if (diagram.rules == Rules::codesys && element.modifier.edge != syntax::Edge::none &&
        (element.kind == Kind::coil || element.kind == Kind::sink)) {
      diagnostics.refuse(element.position,
                         "an edge on a coil or output is not supported in a file of CODESYS or "
                         "TwinCAT; put an R_TRIG or F_TRIG before it");
    }
    if (diagram.rules == Rules::beremiz && is_connector(element) &&
        element.inputs[0].wires.size() > 1) {
      diagnostics.note_unconfirmed(element.position,
                                   "these branches count as one, as drawn. Beremiz can leave out "
                                   "their brackets, and so give another value");
    }
    is_sound &= diagnostics.attempt([&] {
      if (element.inputs.size() + element.outputs.size() > kMaxPins)
        fail(element.position, "this has more than the limit of {} inputs and outputs", kMaxPins);
      if (element.has_loose_wire && element.kind != Kind::rail)
        fail(element.position, "a wire to this comes from nothing; connect it again in the editor");
    });
  }
  return is_sound && diagnostics.attempt([&] { join_connectors(diagram); });
}

}  // namespace

syntax::Block lower(Diagram diagram, syntax::Builder& builder) {
  if (!complete(diagram, builder)) return {};
  syntax::Block body = Lowering(diagram, builder, false).body();
  builder.keep(std::move(diagram));
  return body;
}

std::vector<Condition> lower_conditions(Diagram diagram, std::size_t count,
                                        syntax::Builder& builder) {
  if (!complete(diagram, builder)) throw CompileError{};
  std::vector<Condition> conditions;
  Lowering lowering(diagram, builder, true);
  for (std::size_t index = diagram.elements.size() - count; index < diagram.elements.size();
       ++index)
    conditions.push_back(lowering.condition(index));
  builder.keep(std::move(diagram));
  return conditions;
}

Lowering::Lowering(const Diagram& diagram, syntax::Builder& builder, bool lasts)
    : diagram_(diagram),
      elements_(diagram.elements),
      wiring_(diagram),
      builder_(builder),
      jumps_(builder),
      lasts_(lasts),
      reads_once_(diagram.rules == Rules::codesys && !lasts),
      has_run_(elements_.size()) {}

syntax::Builder::Scope Lowering::at(std::size_t index) const {
  return {builder_, elements_[index].position};
}

void Lowering::warn(std::size_t index, const std::string& message) const {
  builder_.diagnostics().warn(elements_[index].position, message);
}

syntax::Block Lowering::body() {
  const std::vector<std::size_t> turns = settled_turns(diagram_, wiring_, builder_.diagnostics());
  std::map<std::size_t, std::size_t> last_turns;
  for (const std::size_t index : turns) {
    last_turns[elements_[index].network] = index;
    if (diagram_.rules == Rules::openplc4 && !sources_of(elements_[index]).empty())
      fed_by_[sources_of(elements_[index])].push_back(index);
  }
  for (const std::size_t index : turns) {
    builder_.diagnostics().attempt([&] { run(index); });
    charge();
    if (last_turns[elements_[index].network] == index) change_course();
  }
  for (std::size_t index = 0; index < elements_.size(); ++index) {
    const Kind kind = elements_[index].kind;
    if (kind == Kind::contact && wiring_.uses(index).empty())
      warn(index, "this leads to nothing, so it has no effect");
    if (!has_run_[index] && (kind == Kind::coil || kind == Kind::sink || kind == Kind::block)) {
      builder_.diagnostics().throw_if_broken();
      fail(elements_[index].position, "the wires from this only lead round in a loop");
    }
  }
  return jumps_.resolve(std::move(statements_));
}

Condition Lowering::condition(std::size_t junction) {
  const auto scope = at(junction);
  Expression value = draw(junction, elements_[junction].inputs[0]);
  return {std::exchange(statements_, {}), std::move(value)};
}

void Lowering::run(std::size_t index) {
  if (has_run_[index]) return;
  has_run_[index] = true;
  const auto scope = at(index);
  const Element& element = elements_[index];
  switch (element.kind) {
    case Kind::coil:
    case Kind::sink:
      return run_assignment(index);
    case Kind::block:
      run_block(index);
      return run_results(index);
    case Kind::code:
      return run_code(index);
    case Kind::bypass:
      return run_bypass(index);
    case Kind::label:
      change_course();
      return statements_.push_back(jumps_.label(element.text));
    case Kind::jump:
    case Kind::leave: {
      const Pin& input = element.inputs[0];
      Expression taken = input.wires.empty() ? builder_.boolean(true) : draw(index, input);
      courses_.emplace_back(index, held(modified(std::move(taken), element.modifier, key_of(index)),
                                        builder_.temporary("BOOL")));
      return;
    }
    default:
      if (is_connector(element) && !reads_once_) return prepare_connector(index, {index});
      for (Draw unused{index}; const Pin& input : element.inputs) prepare(input, unused);
  }
}

void Lowering::change_course() {
  for (auto& [index, taken] : std::exchange(courses_, {})) {
    const auto scope = at(index);
    const Element& element = elements_[index];
    statements_.push_back(builder_.when(
        std::move(taken),
        nodes(element.kind == Kind::jump ? jumps_.jump(element.text) : builder_.leave())));
  }
}

void Lowering::run_assignment(std::size_t index) {
  const Element& element = elements_[index];
  const bool is_read = !wiring_.uses(index).empty();
  if (element.inputs[0].wires.empty()) {
    if (!is_read) warn(index, "nothing is connected to this, so it is never assigned");
    return;
  }
  Expression value = draw(index, element.inputs[0]);
  if (reads_once_ && is_read && element.kind == Kind::coil)
    value = outputs_[{index, 0}] = held(std::move(value), builder_.inferred());
  if (const std::vector<std::size_t> others = latches_beside(index); !others.empty()) {
    value = held(std::move(value), builder_.temporary("BOOL"));
    store(element.text, value, element.modifier.latch, {});
    for (const std::size_t other : others) {
      const auto scope = at(other);
      builder_.diagnostics().note_new_change(builder_.here(),
                                             "this now gets the same power as the coil beside it");
      has_run_[other] = true;
      store(elements_[other].text, value, elements_[other].modifier.latch, {});
    }
    return;
  }
  const std::optional<Expression> guard = guard_of(element);
  store(element.text, modified(std::move(value), element.modifier, key_of(index)),
        element.modifier.latch, guard);
}

std::vector<std::size_t> Lowering::latches_beside(std::size_t index) {
  const Element& first = elements_[index];
  if (first.modifier.latch == Latch::none) return {};
  std::vector<std::size_t> others = fed_by_[sources_of(first)];
  std::erase_if(others, [&](std::size_t other) {
    return has_run_[other] || elements_[other].modifier.latch == Latch::none ||
           elements_[other].inputs[0].wires[0].output != first.inputs[0].wires[0].output;
  });
  return others;
}

void Lowering::run_results(std::size_t block) {
  const std::vector<std::size_t>& results = fed_by_[{block}];
  // In a rung that has nothing after its block, nothing can have come between.
  const bool is_last = diagram_.is_ladder && !elements_[block].order &&
                       std::ranges::all_of(wiring_.uses(block), [&](const Wiring::Use& use) {
                         return elements_[use.element].kind == Kind::sink ||
                                elements_[use.element].kind == Kind::rail ||
                                elements_[use.element].kind == Kind::coil;
                       });
  for (const std::size_t index : results) {
    if (!has_run_[index] && !is_last)
      builder_.diagnostics().note_new_change(elements_[index].position,
                                             "this is now assigned right after its block");
    run(index);
  }
}

std::optional<syntax::Expression> Lowering::guard_of(const Element& sink) {
  const std::vector<Wire>& wires = sink.inputs[0].wires;
  const Element& block = elements_[wires[0].element];
  if (sink.kind != Kind::sink || wires.size() != 1 || !has_enable(block)) return std::nullopt;
  const Outlet enabled = enable_out_of(wires[0].element);
  // Beremiz guards even a variable that takes ENO itself, which so never turns FALSE.
  if (diagram_.rules == Rules::codesys &&
      (enabled.second == wires[0].output || enabled.second == block.outputs.size()))
    return std::nullopt;
  return output(enabled, true);
}

void Lowering::store(const std::string& target, Expression value, Latch latch,
                     const std::optional<Expression>& enabled) {
  Expression variable = builder_.expression(target);
  syntax::Statement statement =
      latch == Latch::none
          ? builder_.assign(std::move(variable), std::move(value))
          : builder_.when(
                std::move(value),
                nodes(builder_.assign(std::move(variable), builder_.boolean(latch == Latch::set))));
  statements_.push_back(enabled ? builder_.when(*enabled, nodes(std::move(statement)))
                                : std::move(statement));
}

bool Lowering::has_waiting_block(const Pin& input) {
  std::set<std::size_t> seen;
  for (std::vector rest{&input}; !rest.empty();) {
    const Pin& next = *rest.back();
    rest.pop_back();
    for (const Wire& wire : next.wires) {
      charge();
      const Element& element = elements_[wire.element];
      if (has_run_[wire.element] || !seen.insert(wire.element).second) continue;
      if (element.kind == Kind::code || (element.kind == Kind::block && !is_comparison(element)))
        return true;
      for (const Pin& earlier : element.inputs) rest.push_back(&earlier);
    }
  }
  return false;
}

void Lowering::run_bypass(std::size_t index) {
  const std::vector<Pin>& inputs = elements_[index].inputs;
  Draw start{index};
  prepare(inputs[0], start);
  Pin plain;
  Pin with_blocks;
  for (const Pin& branch : std::span(inputs).subspan(1))
    std::ranges::copy(branch.wires,
                      std::back_inserter((has_waiting_block(branch) ? with_blocks : plain).wires));
  const Expression result = held(plain.wires.empty() ? builder_.boolean(false) : draw(index, plain),
                                 builder_.temporary("BOOL"));
  if (!with_blocks.wires.empty()) {
    syntax::Block outer = std::exchange(statements_, {});
    held(draw(index, with_blocks), result);
    outer.push_back(builder_.when(builder_.negated(result), std::move(statements_)));
    statements_ = std::move(outer);
  }
  outputs_[{index, 0}] = result;
}

}  // namespace vplc::st::diagram
