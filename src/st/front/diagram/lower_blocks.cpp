// The calls of a diagram.
#include <algorithm>

#include "st/front/diagram/lowering.hpp"

namespace vplc::st::diagram {
namespace {

bool is_connected(const Pin& input) {
  return !input.wires.empty();
}

/// Whether a function's inputs are only numbered, as CODESYS does for every operator.
bool goes_by_position(const Element& block) {
  std::size_t pins = 0;
  std::size_t operands = 0;
  return block.instance.empty() && std::ranges::all_of(block.inputs, [&](const Pin& input) {
           ++pins;
           if (is_named(input, "EN")) return true;
           ++operands;
           return input.name.empty() ||
                  (is_connected(input) && (input.name == fmt::format("In{}", pins) ||
                                           is_named(input, fmt::format("IN{}", operands))));
         });
}

/// A standard function that matiec calls even if an input is missing.
bool has_fixed_operands(const Element& block) {
  static const std::set<std::string> functions{"MOVE", "SUB", "SEL", "LIMIT", "NE"};
  return functions.contains(upper(block.text));
}

}  // namespace

Lowering::Outlet Lowering::enable_out_of(std::size_t block) const {
  const std::vector<Pin>& outputs = elements_[block].outputs;
  const Pin* pin = find_pin(outputs, "ENO");
  return {block, pin != nullptr ? pin - outputs.data() : outputs.size()};
}

std::vector<syntax::Expression> Lowering::examples_of(Outlet outlet) {
  std::vector<Expression> examples;
  for (const std::string& text : wiring_.examples(outlet.first, outlet.second)) {
    try {
      examples.push_back(builder_.expression(text));
    } catch (const CompileError&) {
      continue;  // A pin with no name gives none.
    }
  }
  return examples;
}

const syntax::Expression& Lowering::output(Outlet outlet, bool lasts) {
  if (const auto known = outputs_.find(outlet); known != outputs_.end()) return known->second;
  const auto scope = at(outlet.first);
  const Element& block = elements_[outlet.first];
  const bool is_flag = outlet == enable_out_of(outlet.first);
  const std::string name = is_flag ? "ENO" : block.outputs[outlet.second].name;
  if (!is_flag && !block.instance.empty())
    return outputs_[outlet] = builder_.member(builder_.expression(block.instance), name);
  if (!lasts)
    return outputs_[outlet] =
               is_flag ? builder_.temporary("BOOL") : builder_.inferred(examples_of(outlet));
  const syntax::StateKey key = key_for(block.text + ' ' + name, outlet.first, block.inputs);
  if (is_flag) {
    // In matiec, an instance's ENO is TRUE before its first call.
    return outputs_[outlet] =
               builder_.state("result", key, "BOOL", builder_.boolean(!block.instance.empty()));
  }
  std::vector<Expression> examples = examples_of(outlet);
  if (upper(block.text) == "NOT") examples.push_back(builder_.boolean(false));
  return outputs_[outlet] = builder_.state_like("result", key, std::move(examples));
}

std::vector<syntax::Expression> Lowering::arguments_of(std::size_t index) {
  const Element& block = elements_[index];
  std::vector<Draw> draws(block.inputs.size(), {index, !block.order || reads_once_});
  std::vector<std::optional<Expression>> values(draws.size());
  const auto evaluate = [&](std::size_t at, const syntax::StateKey& key) {
    return modified(value(block.inputs[at].wires, draws[at]), block.inputs[at].modifier, key);
  };
  for (std::size_t at = 0; at < draws.size(); ++at) {
    const Pin& input = block.inputs[at];
    prepare(input, draws[at]);
    if (is_connected(input) && input.modifier.edge != syntax::Edge::none)
      values[at] = evaluate(at, key_for(block.text + ' ' + input.name, index, {&input, 1}));
  }
  const bool by_position = goes_by_position(block);
  std::vector<Expression> arguments;
  for (std::size_t at = 0; at < draws.size(); ++at) {
    const Pin& input = block.inputs[at];
    if (!is_connected(input) && !input.name.empty()) {
      if (reads_once_ || is_named(input, "EN") || !has_fixed_operands(block)) continue;
      warn(index, fmt::format("nothing is connected to {}, so it is 0", input.name));
      arguments.push_back(builder_.input(input.name, builder_.number(0)));
      continue;
    }
    std::optional<Expression>& edge = values[at];
    Expression given = edge ? std::move(*edge) : evaluate(at, {});
    arguments.push_back(by_position && !is_named(input, "EN")
                            ? std::move(given)
                            : builder_.input(input.name, std::move(given)));
  }
  return arguments;
}

void Lowering::run_block(std::size_t index) {
  const Element& block = elements_[index];
  const std::vector<Wiring::Use>& uses = wiring_.uses(index);
  const std::optional<std::size_t> result = result_of(block);
  if (result && uses.empty() && !reads_once_ && std::ranges::none_of(block.inputs, is_connected))
    return warn(index, "nothing is connected to this, so it is never called");
  std::vector<Expression> arguments = arguments_of(index);
  std::vector<std::size_t> readers(block.outputs.size() + 1);
  for (const Wiring::Use& use : uses) ++readers[use.output];
  const Outlet enabled = enable_out_of(index);
  // In matiec, a function that is not enabled gives 0, but its other outputs stay as they were.
  const bool keeps_outputs = lasts_ || (has_enable(block) && !reads_once_);
  for (std::size_t at = 0; at < block.outputs.size(); ++at) {
    const Pin& pin = block.outputs[at];
    readers[at] += pin.target.empty() ? 0 : 1;
    if (block.instance.empty() && readers[at] > 0 && at != result && at != enabled.second &&
        !pin.is_in_out)
      arguments.push_back(builder_.output(pin.name, output({index, at}, keeps_outputs)));
  }
  if (has_enable(block) || readers[enabled.second] > 0)
    arguments.push_back(builder_.output("ENO", output(enabled, lasts_)));
  const bool has_outputs = !arguments.empty() && arguments.back().form == syntax::Form::output;
  const bool is_plain_name =
      block.instance.empty() && block.text.find_first_of(".^") == std::string::npos;
  Expression call = builder_.call(
      is_plain_name ? builder_.name(block.text)
                    : builder_.expression(block.instance.empty() ? block.text : block.instance),
      std::move(arguments));
  if (!result || readers[*result] == 0) {
    statements_.push_back(builder_.run(std::move(call)));
  } else if (reads_once_ && !diagram_.is_numbered && readers[*result] == 1 && !has_outputs &&
             !outputs_.contains({index, *result})) {
    // CODESYS makes one expression of such boxes, so an INT does not wrap between them.
    outputs_[{index, *result}] = std::move(call);
  } else {
    held(std::move(call), output({index, *result}, lasts_));
  }
  for (std::size_t at = 0; at < block.outputs.size(); ++at) {
    const Pin& pin = block.outputs[at];
    if (pin.target.empty()) continue;
    const bool is_guarded = has_enable(block) && at != enabled.second;
    store(pin.target, draw(index, {.wires = {{index, at}}}), pin.modifier.latch,
          is_guarded ? std::optional(output(enabled, lasts_)) : std::nullopt);
  }
}

void Lowering::run_code(std::size_t index) {
  const Element& box = elements_[index];
  Expression enable = builder_.boolean(true);
  if (has_enable(box)) {
    const Pin& input = *find_pin(box.inputs, "EN");
    enable = modified(draw(index, input), input.modifier, key_of(index));
  }
  enable = held(std::move(enable), output(enable_out_of(index), lasts_));
  statements_.push_back(
      builder_.when(std::move(enable), builder_.statements({box.text, box.position})));
}

}  // namespace vplc::st::diagram
