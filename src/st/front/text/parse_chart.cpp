// A sequential function chart as text. None of its words is reserved.
#include <algorithm>

#include "st/front/sfc/chart.hpp"
#include "st/front/sfc/units.hpp"
#include "st/front/text/literals.hpp"
#include "st/front/text/parser.hpp"
#include "st/front/text/unsupported.hpp"

namespace vplc::st::syntax {

/// A transition may name a step that comes later.
struct Parser::WrittenTransition {
  sfc::Transition transition;
  std::vector<Name> from;
  std::vector<Name> to;
};

bool Parser::at_step() const {
  return at_heading({"STEP", "INITIAL_STEP"});
}

bool Parser::at_transition() const {
  constexpr std::size_t kAfterPriority = 6;
  return at_heading({"TRANSITION"}) ||
         (at("TRANSITION") && at("PRIORITY", 2) && at("FROM", kAfterPriority));
}

void Parser::parse_chart(Pou& pou) {
  Builder builder(diagnostics_, peek().position, pou.name.text);
  sfc::Chart chart{tool_, std::string(pou.name.text)};
  std::vector<WrittenTransition> transitions;
  // Actions run in the order in which they are written, so those of the steps are found last.
  std::vector<std::pair<std::string, Position>> named;
  for (; at_step() || at_transition(); parse_members(pou)) {
    if (at_step()) {
      parse_step(chart, named, builder);
    } else {
      transitions.push_back(parse_transition());
    }
    accept(";");
  }
  for (const Pou& member : pou.members)
    chart.add_action(std::string(member.name.text), member.name.position);
  for (sfc::Step& step : chart.steps) {
    for (sfc::Association& each : step.associations) {
      each.action = chart.add_action(named[each.action].first, named[each.action].second);
      chart.actions[each.action].target.emplace();
      sfc::put_in_place(each.duration, step.position.place);
    }
  }
  chart.name_actions(builder);
  std::size_t links = 0;
  for (auto& [transition, from, to] : transitions) {
    const auto find = [&](Name step) {
      const auto scope = builder.enter(step.position, "");
      sfc::count_links(links, 1, builder.here());
      return chart.find_step(step.text, builder.here());
    };
    std::ranges::transform(from, std::back_inserter(transition.from), find);
    std::ranges::transform(to, std::back_inserter(transition.to), find);
    const auto scope = builder.enter(transition.position, chart.describe(transition));
    sfc::put_in_place(transition.condition, builder.here().place);
    chart.transitions.push_back(std::move(transition));
  }
  add_code(std::move(*builder.finish(sfc::lower(std::move(chart), builder)).code), pou.body);
}

/// Each association gets an index into `named`.
void Parser::parse_step(sfc::Chart& chart, std::vector<std::pair<std::string, Position>>& named,
                        Builder& builder) {
  const bool is_initial = upper(take().text) == "INITIAL_STEP";
  const Name name = expect_name();
  const auto scope = builder.enter(name.position, fmt::format("step {}", name.text));
  sfc::Step& step = chart.add_step(name.text, builder);
  step.is_initial = is_initial;
  expect(":");
  while (!accept("END_STEP")) {
    if (at_step() || at_transition() || at_top_level()) expect("END_STEP");
    const auto inner = builder.enter(peek().position, "");
    std::string action = accept(".") ? "." : "";
    action += peek().kind == TokenKind::address ? take().text : expect_name().text;
    while (accept(".")) action += fmt::format(".{}", take().text);
    expect("(");
    const std::string_view qualifier = at_any({")", ","}) ? "" : expect_name().text;
    std::optional<Expression> duration;
    if (accept(",")) duration = parse_expression();
    while (accept(",")) parse_expression();  // Indicators are only for show.
    expect(")");
    expect(";");
    step.associations.push_back(
        sfc::associate(named.size(), qualifier, std::move(duration), builder.here()));
    named.emplace_back(action, builder.here());
  }
}

Parser::WrittenTransition Parser::parse_transition() {
  WrittenTransition written{{take().position}};
  if (!at("FROM") && !at("(")) expect_name();
  if (accept("(")) {
    expect("PRIORITY");
    expect(":=");
    if (peek().kind != TokenKind::number) fail_expecting("a number");
    const Token& number = take();
    written.transition.priority = read_integer(number.text, number.position);
    expect(")");
  }
  const auto steps_after = [this](std::string_view word) {
    expect(word);
    const bool is_list = accept("(");
    std::vector<Name> steps{expect_name()};
    while (is_list && accept(",")) steps.push_back(expect_name());
    if (is_list) expect(")");
    return steps;
  };
  written.from = steps_after("FROM");
  written.to = steps_after("TO");
  if (at(":")) fail_unsupported(peek().position, "LD");
  expect(":=");
  const std::size_t first = next_;
  written.transition.condition = parse_expression();
  for (std::size_t each = first; each < next_; ++each) {
    const bool is_apart = each > first && tokens_[each - 1].end != tokens_[each].position;
    written.transition.text += fmt::format("{}{}", is_apart ? " " : "", tokens_[each].text);
  }
  accept(";");
  expect("END_TRANSITION");
  return written;
}

}  // namespace vplc::st::syntax
