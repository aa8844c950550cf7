// Steps and transitions.
#include <algorithm>
#include <numeric>

#include "st/front/sfc/lowering.hpp"

namespace vplc::st::sfc {
namespace {

/// The sets of steps that transitions connect.
std::map<std::size_t, std::vector<const Step*>> networks_of(const Chart& chart) {
  std::vector<std::size_t> leaders(chart.steps.size());
  std::iota(leaders.begin(), leaders.end(), 0);
  const auto leader = [&](std::size_t step) {
    while (leaders[step] != step) step = leaders[step] = leaders[leaders[step]];
    return step;
  };
  for (const Transition& transition : chart.transitions) {
    const std::size_t first = leader(transition.from[0]);
    for (const auto* steps : {&transition.from, &transition.to}) {
      for (const std::size_t step : *steps) leaders[leader(step)] = first;
    }
  }
  std::map<std::size_t, std::vector<const Step*>> networks;
  for (std::size_t at = 0; at < leaders.size(); ++at)
    networks[leader(at)].push_back(&chart.steps[at]);
  return networks;
}

void note_rival_branches(const Chart& chart, Diagnostics& diagnostics) {
  std::vector<int> ways_out(chart.steps.size());
  for (const Transition& transition : chart.transitions) {
    for (const std::size_t step : transition.from) {
      if (transition.priority || ++ways_out[step] != 2) continue;
      diagnostics.note_unconfirmed(chart.steps[step].position,
                                   "if two branches from here are taken at once, the chart goes on "
                                   "as in OpenPLC 3, from which the newest Beremiz differs");
    }
  }
}

}  // namespace

Block lower(Chart chart, syntax::Builder& builder) {
  if (chart.steps.empty()) return {};
  if (std::ranges::none_of(chart.steps, &Step::is_initial))
    fail(chart.steps[0].position, "this chart has no initial step");
  if (chart.tool == Tool::openplc) note_rival_branches(chart, builder.diagnostics());
  builder.keep(outline_of(chart));
  return Lowering(std::move(chart), builder).run();
}

Block Lowering::run() {
  declare();
  Block body;
  start_networks(body);
  if (is_codesys()) {
    call_as_codesys(body);
    return body;
  }
  advance_steps(body);
  fire_transitions(body);
  chart_.tool == Tool::openplc ? control_as_matiec(body) : control_as_standard(body);
  return body;
}

void Lowering::declare() {
  for (const Step& step : chart_.steps) {
    const syntax::Builder::Scope scope(make_, step.position);
    make_.declare(step.name, "SFCStepType", Section::plain);
  }
  for (const auto& [name, is_declared] : chart_.flags) {
    if (is_declared) make_.declare(name, type_of_flag(name), Section::input).is_implied = true;
  }
  declare_actions();
}

/// An initial value would not do: after an online change that renames or moves the initial step,
/// that would be active beside the one that the chart has reached.
void Lowering::start_networks(Block& body) {
  const std::string_view mark = is_codesys() ? "_X" : "X";
  for (const auto& [leader, steps] : networks_of(chart_)) {
    const auto first = std::ranges::find_if(steps, &Step::is_initial);
    if (first == steps.end()) {
      make_.diagnostics().warn(steps[0]->position, "no initial step leads to this one");
      continue;
    }
    const std::string begun =
        hidden_name("begun", make_.diagnostics().place_of((*first)->position));
    make_.declare(begun, "BOOL", Section::plain).non_retain = true;
    std::vector<Expression> marks;
    Block activate;
    for (const Step* step : steps) {
      marks.push_back(field(step->name, mark));
      if (step->is_initial) activate.push_back(set(marks.back(), true));
    }
    Block once = nodes(set(make_.name(begun), true));
    Expression any = joined("OR", std::move(marks), once);
    once.push_back(make_.when(make_.negated(std::move(any)), std::move(activate)));
    body.push_back(make_.when(make_.negated(make_.name(begun)), std::move(once)));
  }
}

/// Code or a client may have set a step, by `_X` in CODESYS and otherwise by `X`. A step that rests
/// is not written, so it adds nothing to what the standbys are sent.
void Lowering::advance_steps(Block& body) {
  for (const Step& step : chart_.steps) {
    const auto scope = make_.enter(step.position, "");
    const auto own = [&](std::string_view name) { return field(step.name, name); };
    const Expression leading = own(is_codesys() ? "_X" : "X");
    const Expression following = own(is_codesys() ? "X" : "_X");
    Block timing =
        nodes(make_.when(make_.negated(own("__Was")), nodes(make_.assign(own("_T"), now()))),
              make_.assign(own("T"), make_.binary("-", now(), own("_T"))));
    body.push_back(
        make_.when(make_.either(make_.either(leading, following), own("__Was")),
                   nodes(make_.assign(own("__Was"), following), make_.assign(following, leading),
                         make_.when(leading, std::move(timing)))));
  }
}

Expression Lowering::is_enabled(const Transition& transition, Block& body) {
  std::vector<Expression> terms;
  for (const std::size_t index : transition.from) {
    const Step& step = chart_.steps[index];
    terms.push_back(make_.both(is_active(step), field(step.name, "_X")));
    if (step.least_time)
      terms.push_back(make_.binary(">=", field(step.name, "T"), *step.least_time));
  }
  return joined("AND", std::move(terms), body);
}

/// All conditions see the steps as they were, since only `_X` changes while they are tested.
void Lowering::fire_transitions(Block& body) {
  append(body, std::move(chart_.before_transitions));
  put_flag("SFCTrans", make_.boolean(false), body);
  std::optional<Expression> is_tipped;
  if (has("SFCTipMode")) {
    const Expression last = make_.state("tip", {chart_.steps[0].name}, "BOOL");
    is_tipped = make_.temporary("BOOL");
    body.push_back(make_.assign(*is_tipped, make_.both(flag("SFCTip"), make_.negated(last))));
    body.push_back(make_.assign(last, flag("SFCTip")));
  }
  std::ranges::stable_sort(chart_.transitions, {}, [](const Transition& each) {
    return each.priority.value_or(UINT64_MAX);
  });
  Block leaving;
  Block entering;
  for (Transition& transition : chart_.transitions) {
    const auto scope = make_.enter(transition.position, chart_.describe(transition));
    const Expression fires = make_.temporary("BOOL");
    Block taken = nodes(set(fires, true));
    Block leave;
    Block enter;
    const bool is_exclusive = chart_.tool != Tool::openplc || transition.priority;
    for (const std::size_t index : transition.from) {
      const Step& step = chart_.steps[index];
      (is_exclusive ? taken : leave).push_back(set(field(step.name, "_X"), false));
      if (!is_codesys()) leave.push_back(set(is_active(step), false));
    }
    for (const std::size_t index : transition.to) {
      const Step& step = chart_.steps[index];
      enter.push_back(set(field(step.name, "_X"), true));
      enter.push_back(make_.assign(field(step.name, "_T"), now()));
      if (is_codesys()) continue;
      enter.push_back(set(is_active(step), true));
      enter.push_back(make_.assign(field(step.name, "T"), make_.node(syntax::Form::time, "T#0s")));
    }
    put_flag("SFCTrans", make_.boolean(true), enter);
    if (is_tipped) {
      transition.condition = make_.either(
          make_.both(flag("SFCTipMode"), *is_tipped),
          make_.both(make_.negated(flag("SFCTipMode")), std::move(transition.condition)));
    }
    transition.before.push_back(make_.when(std::move(transition.condition), std::move(taken)));
    body.push_back(set(fires, false));
    Expression enabled = is_enabled(transition, body);
    body.push_back(make_.when(std::move(enabled), std::move(transition.before)));
    if (!leave.empty()) leaving.push_back(make_.when(fires, std::move(leave)));
    entering.push_back(make_.when(fires, std::move(enter)));
  }
  append(body, std::move(leaving));
  append(body, std::move(entering));
}

Expression Lowering::field(std::string_view variable, std::string_view name) {
  return make_.member(make_.name(variable), name);
}

Statement Lowering::set(Expression target, bool value) {
  return make_.assign(std::move(target), make_.boolean(value));
}

/// TIME() wraps in a file of CODESYS.
Expression Lowering::now() {
  return make_.call(make_.name("LTIME"), {});
}

Expression Lowering::is_entered(const Step& step) {
  return make_.both(is_active(step), make_.negated(field(step.name, "__Was")));
}

Expression Lowering::is_left(const Step& step) {
  return make_.both(field(step.name, "__Was"), make_.negated(is_active(step)));
}

Expression Lowering::joined(std::string_view sign, std::vector<Expression> terms, Block& body) {
  constexpr std::size_t kMostInARow = 50;
  if (terms.empty()) return make_.boolean(sign == "AND");
  Expression result = std::move(terms[0]);
  for (std::size_t at = 1; at < terms.size(); ++at) {
    if (at % kMostInARow == 0) {
      const Expression so_far = make_.temporary("BOOL");
      body.push_back(make_.assign(so_far, std::exchange(result, so_far)));
    }
    result = make_.binary(sign, std::move(result), std::move(terms[at]));
  }
  return result;
}

}  // namespace vplc::st::sfc
