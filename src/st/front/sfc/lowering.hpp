// Turns a chart into statements. docs/sfc.md has the rules, and library/charts.st the state.
#pragma once

#include "st/front/sfc/chart.hpp"

namespace vplc::st::sfc {

using syntax::Block;
using syntax::Expression;
using syntax::nodes;
using syntax::Statement;

class Lowering {
 public:
  Lowering(Chart chart, syntax::Builder& builder) : chart_(std::move(chart)), make_(builder) {}

  Block run();

 private:
  struct Use {
    const Step& step;
    const Association& association;
  };
  /// An action, the variable that holds its state, and its associations in the order of the steps.
  struct Control {
    Action& action;
    std::string state;
    std::vector<Use> uses;

    [[nodiscard]] bool has(std::initializer_list<Qualifier> qualifiers) const;
  };

  // lower_steps.cpp
  void declare();
  void start_networks(Block& body);
  void advance_steps(Block& body);
  void fire_transitions(Block& body);
  [[nodiscard]] Expression is_enabled(const Transition& transition, Block& body);
  Expression field(std::string_view variable, std::string_view name);
  Statement set(Expression target, bool value);
  Expression now();
  Expression is_active(const Step& step) { return field(step.name, "X"); }
  Expression is_entered(const Step& step);
  Expression is_left(const Step& step);
  /// Joins any number of terms by AND or OR. What that needs first is added to `body`.
  Expression joined(std::string_view sign, std::vector<Expression> terms, Block& body);

  // lower_actions.cpp
  void declare_actions();
  void control_as_standard(Block& body);
  void control_as_matiec(Block& body);
  /// Whether the association acts in this scan.
  Expression is_due(const Use& use);
  Expression any_due(const Control& control, std::initializer_list<Qualifier> qualifiers,
                     Block& body);
  /// `timer` is "Delay" or "Limit".
  Block start_timer(const Control& control, std::string_view timer, const Use& use);
  Expression is_timing(const Control& control, std::string_view timer);
  Expression has_expired(const Control& control, std::string_view timer);
  /// Does the first if the action is code, and the second if it is a variable.
  Block by_kind(const Control& control, Block for_code, Block for_variable);
  Block code_of(const Action& action);
  Block forget(const Control& control);

  // lower_codesys.cpp
  [[nodiscard]] bool is_codesys() const { return chart_.tool == Tool::codesys; }
  [[nodiscard]] bool has(std::string_view flag) const { return chart_.flags.contains(flag); }
  /// `absent` stands for a flag that is not in use.
  Expression flag(std::string_view name, bool absent = false);
  void put_flag(std::string_view name, Expression value, Block& body);
  Expression quoted(std::string_view text);
  void call_as_codesys(Block& body);
  Block reset();
  void run_step_actions(Block& body);
  void check_time(const Step& step, Block& body);

  Chart chart_;
  syntax::Builder& make_;
  std::vector<Control> controls_;
};

/// `key` may be any text.
std::string hidden_name(std::string_view role, std::string_view key);

inline void append(Block& body, Block more) {
  body.insert(body.end(), std::move_iterator(more.begin()), std::move_iterator(more.end()));
}

}  // namespace vplc::st::sfc
