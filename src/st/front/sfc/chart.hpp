// A sequential function chart, whichever tool saved it. All here throws CompileError.
#pragma once

#include "st/front/builder.hpp"

namespace vplc::st::sfc {

enum class Qualifier : std::uint8_t { n, r, s, l, d, p, sd, ds, sl, p1, p0 };

struct Action {
  /// What its state is kept under. For all but an inline one, that is its name.
  std::string key;
  /// Its place names the steps that have it.
  Position position;
  /// A BOOL variable or an ACTION, which only the checker can tell apart. Otherwise `body` runs.
  std::optional<syntax::Expression> target;
  syntax::Block body;
  bool always_runs = false;
};

struct Association {
  std::size_t action = 0;
  Qualifier qualifier = Qualifier::n;
  /// Counts only if the qualifier is timed.
  syntax::Expression duration;
};

/// What a step of CODESYS calls by itself.
struct OwnAction {
  std::string name;
  Position position;
  /// "entry", "main" or "exit".
  std::string_view moment;
};

struct Step {
  std::string name;
  Position position;
  bool is_initial = false;
  std::vector<Association> associations;
  /// Only CODESYS has these.
  std::vector<OwnAction> own_actions;
  std::optional<syntax::Expression> least_time;
  std::optional<syntax::Expression> most_time;
  diagram::Point corner;
};

struct Transition {
  Position position;
  /// Indexes of steps.
  std::vector<std::size_t> from;
  std::vector<std::size_t> to;
  std::optional<std::uint64_t> priority;
  /// Runs before the condition is tested.
  syntax::Block before;
  syntax::Expression condition;
  /// The condition as it is shown. Empty if that is a wire.
  std::string text;
  diagram::Point corner;
};

inline constexpr const char* kJumpFromBranch =
    "the join does not wait for a branch that ends in a jump, which no recording confirms; test it";

struct Chart {
  Tool tool = Tool::unknown;
  std::string pou;
  std::vector<Step> steps;
  /// From left to right.
  std::vector<Transition> transitions;
  std::vector<Action> actions;
  /// Runs in every scan, before the transitions are tested.
  syntax::Block before_transitions;
  /// Those of CODESYS's flags that are in use, such as SFCInit, and whether the chart declares
  /// each.
  std::map<std::string, bool, std::less<>> flags;

  Step& add_step(std::string_view name, syntax::Builder& builder);
  [[nodiscard]] std::size_t find_step(std::string_view name, Position position) const;
  /// Gives the one with that key, which is new unless the chart has it already.
  std::size_t add_action(const std::string& key, Position position);
  /// Gives each action with a target its place, once all steps have their associations.
  void name_actions(syntax::Builder& builder);
  /// For a variable that the POU declares.
  void use_if_flag(std::string_view name);
  /// Such as "transition from Fill to Drain".
  [[nodiscard]] std::string describe(const Transition& transition) const;

  /// By name or key, in capitals.
  std::map<std::string, std::size_t> step_indexes;
  std::map<std::string, std::size_t> action_indexes;
};

/// An empty `qualifier` is N.
Association associate(std::size_t action, std::string_view qualifier,
                      std::optional<syntax::Expression> duration, Position position);
/// Adds `count` to the steps that transitions lead from or to, and fails past the limit.
void count_links(std::size_t& links, std::size_t count, Position position);
/// The type of one of CODESYS's flags. Empty if that is not supported.
std::string_view type_of_flag(std::string_view name);

/// Declares the steps and the state of the actions, and gives what one call of the chart does.
syntax::Block lower(Chart chart, syntax::Builder& builder);

Outline outline_of(const Chart& chart);

}  // namespace vplc::st::sfc
