// What the qualifiers make of an action.
#include <xxhash.h>

#include <algorithm>

#include "st/front/sfc/lowering.hpp"

namespace vplc::st::sfc {

using enum Qualifier;

std::string hidden_name(std::string_view role, std::string_view key) {
  const std::string whole = upper(key);
  return fmt::format("__{}_{:016x}", role, XXH3_64bits(whole.data(), whole.size()));
}

bool Lowering::Control::has(std::initializer_list<Qualifier> qualifiers) const {
  return std::ranges::any_of(uses, [&](const Use& use) {
    return std::ranges::count(qualifiers, use.association.qualifier) > 0;
  });
}

/// The charts of one POU share the state of an action, so that one can reset what another has set.
void Lowering::declare_actions() {
  std::vector<std::vector<Use>> uses(chart_.actions.size());
  for (const Step& step : chart_.steps) {
    for (const Association& each : step.associations) uses[each.action].push_back({step, each});
  }
  const auto add = [&](std::size_t index) {
    Action& action = chart_.actions[index];
    if (uses[index].empty() && !action.always_runs) return;
    const bool is_word = action.target && action.target->form == syntax::Form::name;
    const std::string state =
        is_word ? fmt::format("{}{}", is_codesys() ? "_" : "__action_", action.target->text)
                : hidden_name("action", action.key);
    const auto scope = make_.enter(action.position, "");
    controls_.push_back({action, state, std::move(uses[index])});
    syntax::Declaration& declared = make_.declare(state, "SFCActionType", Section::plain);
    declared.is_implied = true;
    declared.is_never_stored = !controls_.back().has({s, r, sd, ds, sl});
  };
  if (is_codesys()) {
    for (const auto& [key, index] : chart_.action_indexes) add(index);
  } else {
    for (std::size_t index = 0; index < uses.size(); ++index) add(index);
  }
}

Expression Lowering::is_due(const Use& use) {
  const auto& [step, association] = use;
  const auto timed = [&use, this](std::string_view sign) {
    return make_.both(is_active(use.step),
                      make_.binary(sign, field(use.step.name, "T"), use.association.duration));
  };
  switch (association.qualifier) {
    case l:
      return timed("<");
    case d:
    case ds:
      return timed(">=");
    case p:
    case p1:
    case sl:
      return is_entered(step);
    case p0:
      return is_left(step);
    default:
      return is_active(step);
  }
}

Expression Lowering::any_due(const Control& control, std::initializer_list<Qualifier> qualifiers,
                             Block& body) {
  std::vector<Expression> terms;
  for (const Use& use : control.uses) {
    if (std::ranges::count(qualifiers, use.association.qualifier) > 0) terms.push_back(is_due(use));
  }
  return joined("OR", std::move(terms), body);
}

Expression Lowering::is_timing(const Control& control, std::string_view timer) {
  return field(control.state, fmt::format("__Has{}", timer));
}

Block Lowering::start_timer(const Control& control, std::string_view timer, const Use& use) {
  return nodes(set(is_timing(control, timer), true),
               make_.assign(field(control.state, fmt::format("__{}Ends", timer)),
                            make_.binary("+", now(), use.association.duration)));
}

Expression Lowering::has_expired(const Control& control, std::string_view timer) {
  return make_.both(
      is_timing(control, timer),
      make_.binary(">=", now(), field(control.state, fmt::format("__{}Ends", timer))));
}

Block Lowering::by_kind(const Control& control, Block for_code, Block for_variable) {
  const Action& action = control.action;
  if (!action.target) return for_code;
  Statement choice{.kind = StatementKind::if_then,
                   .position = make_.here(),
                   .operands = {*action.target},
                   .is_association = true};
  choice.operands.push_back(make_.name(control.state));
  for (const Use& use : control.uses) {
    if (use.association.qualifier != r) choice.operands.push_back(make_.name(use.step.name));
  }
  choice.branches.push_back({{}, std::move(for_code)});
  choice.branches.push_back({{}, std::move(for_variable)});
  return nodes(std::move(choice));
}

Block Lowering::code_of(const Action& action) {
  return action.target ? nodes(make_.run(make_.call(*action.target, {}))) : action.body;
}

Block Lowering::forget(const Control& control) {
  return nodes(set(field(control.state, "__Stored"), false),
               set(is_timing(control, "Delay"), false), set(is_timing(control, "Limit"), false));
}

/// Timers are looked at even if no association starts them, since an online change may have taken
/// that away, or another chart may have it.
void Lowering::control_as_standard(Block& body) {
  Block ending;
  Block running;
  for (const Control& control : controls_) {
    const Action& action = control.action;
    const syntax::Builder::Scope scope(make_, action.position);
    const Expression stored = field(control.state, "__Stored");
    for (const Use& use : control.uses) {
      if (use.association.qualifier == sl)
        body.push_back(make_.when(is_due(use), start_timer(control, "Limit", use)));
      if (use.association.qualifier != sd) continue;
      body.push_back(make_.when(make_.both(is_due(use), make_.negated(is_timing(control, "Delay"))),
                                start_timer(control, "Delay", use)));
    }
    body.push_back(
        make_.when(has_expired(control, "Limit"), nodes(set(is_timing(control, "Limit"), false))));
    Expression sets = make_.either(any_due(control, {s, ds}, body), has_expired(control, "Delay"));
    body.push_back(make_.when(std::move(sets), nodes(set(stored, true))));
    const Expression resets = any_due(control, {r}, body);
    if (control.has({r})) body.push_back(make_.when(resets, forget(control)));
    const auto named = [&](Expression value) {
      Expression wire = make_.temporary("BOOL");
      body.push_back(make_.assign(wire, std::move(value)));
      return wire;
    };
    const Expression is_on = named(make_.both(
        make_.negated(resets), make_.either(any_due(control, {n, l, d, p}, body),
                                            make_.either(stored, is_timing(control, "Limit")))));
    const Expression runs = named(make_.either(is_on, any_due(control, {p1, p0}, body)));
    if (is_codesys()) {
      const Expression was_on = field(control.state, "_X");
      const Expression is_run = field(control.state, "X");
      const Expression ends = named(make_.both(was_on, make_.negated(runs)));
      body.push_back(make_.when(
          make_.either(runs, is_run),
          nodes(make_.assign(is_run, make_.either(runs, ends)), make_.assign(was_on, is_on))));
      append(ending, by_kind(control, nodes(make_.when(ends, code_of(action))), {}));
    }
    if (action.target)
      append(body, by_kind(control, {}, nodes(make_.assign(*action.target, runs))));
    append(running, by_kind(control, nodes(make_.when(runs, code_of(action))), {}));
  }
  append(body, std::move(ending));
  append(body, std::move(running));
}

/// Each association writes in turn, and the last one wins. A variable that none writes keeps its
/// value, so other code may assign it too.
void Lowering::control_as_matiec(Block& body) {
  Block running;
  for (const Control& control : controls_) {
    const Action& action = control.action;
    const syntax::Builder::Scope scope(make_, action.position);
    const auto cleared = [&] {
      Expression wire = make_.temporary("BOOL");
      body.push_back(set(wire, false));
      return wire;
    };
    const Expression is_on = cleared();
    const Expression is_written = cleared();
    const Expression sets = cleared();
    const Expression resets = cleared();
    const auto write = [&](bool value) { return nodes(set(is_on, value), set(is_written, true)); };
    const auto when = [&](Expression condition, Block then) {
      body.push_back(make_.when(std::move(condition), std::move(then)));
    };
    when(has_expired(control, "Delay"), nodes(set(sets, true)));
    when(has_expired(control, "Limit"), nodes(set(resets, true)));
    for (const Use& use : control.uses) {
      const Qualifier qualifier = use.association.qualifier;
      if (qualifier == s || qualifier == r || qualifier == sl) {
        when(is_due(use), nodes(set(qualifier == r ? resets : sets, true)));
        if (qualifier == sl) when(is_due(use), start_timer(control, "Limit", use));
      } else if (qualifier == sd || qualifier == ds) {
        when(is_entered(use.step), start_timer(control, "Delay", use));
        if (qualifier == ds)
          when(is_left(use.step), nodes(set(is_timing(control, "Delay"), false)));
      } else if (qualifier == n || qualifier == d || qualifier == l) {
        when(make_.either(is_left(use.step),
                          qualifier == l ? is_active(use.step) : make_.boolean(false)),
             write(false));
        when(is_due(use), write(true));
      } else {
        append(body, nodes(make_.assign(is_on, is_due(use)), set(is_written, true)));
      }
    }
    const Expression stored = field(control.state, "__Stored");
    when(sets, nodes(set(is_timing(control, "Delay"), false), set(stored, true)));
    when(resets, nodes(set(is_timing(control, "Limit"), false), set(stored, false)));
    if (action.target && control.has({n, d, l})) {
      // An online change may take the action from the step that would have turned it off.
      const Expression was_on = make_.state("held", {action.key}, "BOOL");
      when(make_.either(was_on, is_on), nodes(set(is_written, true), make_.assign(was_on, is_on)));
    }
    if (action.target) {
      Statement assignment = make_.assign(
          *action.target, make_.both(make_.negated(resets), make_.either(sets, is_on)));
      append(body, by_kind(control, {},
                           nodes(make_.when(make_.either(make_.either(sets, resets), is_written),
                                            nodes(std::move(assignment))))));
    }
    append(running,
           action.always_runs
               ? code_of(action)
               : by_kind(control, nodes(make_.when(make_.either(is_on, stored), code_of(action))),
                         {}));
  }
  append(body, std::move(running));
}

}  // namespace vplc::st::sfc
