// What CODESYS and TwinCAT add to a chart: their order, the actions of a step itself, and the
// flags.
#include "st/front/sfc/lowering.hpp"

namespace vplc::st::sfc {

Expression Lowering::flag(std::string_view name, bool absent) {
  return has(name) ? make_.name(name) : make_.boolean(absent);
}

void Lowering::put_flag(std::string_view name, Expression value, Block& body) {
  if (has(name)) body.push_back(make_.assign(flag(name), std::move(value)));
}

Expression Lowering::quoted(std::string_view text) {
  return make_.node(syntax::Form::string, fmt::format("'{}'", text));
}

void Lowering::call_as_codesys(Block& body) {
  if (has("SFCInit") || has("SFCReset"))
    body.push_back(make_.when(make_.either(flag("SFCInit"), flag("SFCReset")), reset()));
  if (has("SFCQuitError")) {
    Block quit;
    put_flag("SFCError", make_.boolean(false), quit);
    for (const char* name : {"SFCErrorStep", "SFCErrorPOU"}) put_flag(name, quoted(""), quit);
    for (const Step& step : chart_.steps)
      quit.push_back(make_.assign(field(step.name, "_T"), now()));
    body.push_back(make_.when(flag("SFCQuitError"), std::move(quit)));
  }
  for (const char* name : {"SFCInit", "SFCPause", "SFCQuitError"}) {
    if (has(name)) body.push_back(make_.when(flag(name), nodes(make_.leave())));
  }
  advance_steps(body);
  run_step_actions(body);
  control_as_standard(body);
  fire_transitions(body);
}

/// The manuals do not say what becomes of actions. Here none is left on.
Block Lowering::reset() {
  Block body;
  for (const Step& step : chart_.steps) {
    body.push_back(set(is_active(step), false));
    body.push_back(set(field(step.name, "_X"), step.is_initial));
  }
  for (const Control& control : controls_) {
    append(body, forget(control));
    for (const char* name : {"X", "_X"}) body.push_back(set(field(control.state, name), false));
    if (const auto& target = control.action.target)
      append(body, by_kind(control, {}, nodes(set(*target, false))));
  }
  for (const char* name : {"SFCError", "SFCTrans"}) put_flag(name, make_.boolean(false), body);
  for (const char* name : {"SFCErrorStep", "SFCErrorPOU", "SFCCurrentStep"})
    put_flag(name, quoted(""), body);
  return body;
}

void Lowering::run_step_actions(Block& body) {
  Block entering;
  Block staying;
  for (const Step& step : chart_.steps) {
    const syntax::Builder::Scope scope(make_, step.position);
    Block active;
    put_flag("SFCCurrentStep", quoted(step.name), active);
    check_time(step, active);
    for (const auto& [name, position, moment] : step.own_actions) {
      const syntax::Builder::Scope inner(make_, position);
      const Statement call = make_.run(make_.call(make_.expression(name), {}));
      if (moment == "exit") body.push_back(make_.when(is_left(step), {call}));
      if (moment == "entry") entering.push_back(make_.when(is_entered(step), {call}));
      if (moment == "main") active.push_back(call);
    }
    if (!active.empty()) staying.push_back(make_.when(is_active(step), std::move(active)));
  }
  append(body, std::move(entering));
  append(body, std::move(staying));
}

void Lowering::check_time(const Step& step, Block& body) {
  if (!step.most_time || !has("SFCError")) return;
  Block note = nodes(set(flag("SFCError"), true));
  put_flag("SFCErrorStep", quoted(step.name), note);
  put_flag("SFCErrorPOU", quoted(chart_.pou), note);
  Expression is_watched = make_.both(flag("SFCEnableLimit", true), make_.negated(flag("SFCError")));
  body.push_back(make_.when(
      make_.both(std::move(is_watched), make_.binary(">", field(step.name, "T"), *step.most_time)),
      std::move(note)));
}

}  // namespace vplc::st::sfc
