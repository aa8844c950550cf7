#include "st/front/sfc/plcopen_links.hpp"

#include <algorithm>

#include "st/front/sfc/chart.hpp"
#include "st/front/sfc/xml_parts.hpp"
#include "st/limits.hpp"

namespace vplc::st::sfc {
namespace {

bool is(pugi::xml_node element, std::string_view kind) {
  return element.name() == kind;
}

void list_elements(pugi::xml_node chart, Position position, int& depth,
                   std::vector<pugi::xml_node>& all) {
  const NestingGuard guard(depth, kMaxNesting, position);
  for (const pugi::xml_node element : chart) {
    all.push_back(element);
    if (is(element, "macroStep")) list_elements(content_of(element), position, depth, all);
  }
}

}  // namespace

pugi::xml_node content_of(pugi::xml_node macro) {
  return macro.child("body").child("SFC");
}

std::vector<pugi::xml_node> elements_of(pugi::xml_node chart, Position position) {
  std::vector<pugi::xml_node> all;
  int depth = 0;
  list_elements(chart, position, depth, all);
  return all;
}

std::string_view step_name(pugi::xml_node element) {
  return element.attribute(is(element, "jumpStep") ? "targetName" : "name").value();
}

DrawnLinks::DrawnLinks(const XmlFile& xml, Node chart, syntax::Builder& builder)
    : xml_(xml), builder_(builder) {
  const std::vector<Node> elements = elements_of(chart, builder.here());
  for (const Node element : elements) index(element);
  for (const Node element : elements) {
    if (is(element, "macroStep")) open_macro(element);
  }
  for (const Node element : elements) {
    if (is(element, "step") || is(element, "transition") || is(element, "jumpStep"))
      follow(element);
    if (!is(element, "actionBlock")) continue;
    const std::vector<Node> owners = sources_of(element);
    if (owners.size() != 1 || !is(owners[0], "step")) refuse(element, "connect this to one step");
    action_blocks.emplace(owners[0], element);
    follow(owners[0]);
  }
  for (const Node transition : transitions) {
    if (ends[transition].from.empty()) refuse(transition, "no step is connected before this");
    if (ends[transition].to.empty()) refuse(transition, "no step is connected after this");
  }
}

void DrawnLinks::index(Node element) {
  const std::string_view id = element.attribute("localId").value();
  if (!id.empty() && !by_id_.emplace(std::pair(element.parent(), id), element).second)
    refuse(element, "another element has the same localId");
  if (is(element, "transition")) transitions.push_back(element);
  if (is(element, "connector"))
    connectors_.emplace(std::pair(element.parent(), upper(step_name(element))), element);
  if (!is(element, "step")) return;
  steps.push_back(element);
  if (!steps_by_name_.emplace(upper(step_name(element)), element).second)
    refuse(element, "another step has the same name");
}

void DrawnLinks::open_macro(Node macro) {
  builder_.diagnostics().note_unconfirmed(
      xml_.position(macro),
      "this macro step runs as if its steps were drawn here, which no recording confirms; test it");
  std::set<Node> continued;
  for (const Node element : content_of(macro)) {
    if (is(element, "actionBlock")) continue;
    for (const Node source : sources_of(element)) continued.insert(source);
  }
  std::vector<Node> firsts;
  std::vector<Node> lasts;
  for (const Node element : content_of(macro)) {
    if (!is(element, "step") && !is(element, "macroStep")) continue;
    if (element.attribute("initialStep").as_bool())
      refuse(element, "an initial step cannot be in a macro step; move it to the chart itself");
    if (sources_of(element).empty()) firsts.push_back(element);
    if (!continued.contains(element)) lasts.push_back(element);
  }
  if (firsts.size() != 1 || lasts.size() != 1)
    refuse(macro, "this must hold a chart that begins with one step and ends with one");
  macro_begun_by_[firsts[0]] = macro;
  last_of_macro_[macro] = lasts[0];
}

void DrawnLinks::refuse(Node element, std::string_view why) const {
  const std::string_view name = step_name(element);
  const auto scope =
      builder_.enter(xml_.position(element),
                     fmt::format("{} {:.255}", element.name(),
                                 name.empty() ? element.attribute("localId").value() : name));
  fail(builder_.here(), "{}", why);
}

std::vector<pugi::xml_node> DrawnLinks::sources_of(Node owner) const {
  std::vector<Node> sources;
  for (const Node point : owner.children("connectionPointIn")) {
    for (const Node connection : point.children("connection")) {
      const auto source =
          by_id_.find({ancestor(owner, "SFC"), connection.attribute("refLocalId").value()});
      if (source == by_id_.end())
        refuse(owner, "a line leads here from an element that is missing");
      sources.push_back(source->second);
    }
  }
  return sources;
}

std::vector<pugi::xml_node> DrawnLinks::before(Node element) {
  const bool wants_steps = is(element, "transition");
  bool has_choice = false;
  std::vector<Node> found;
  std::set<Node> seen;
  std::vector<Node> waiting;
  const auto go_past = [&](Node passed) {
    while (macro_begun_by_.contains(passed)) passed = macro_begun_by_.at(passed);
    std::vector<Node> sources = sources_of(passed);
    count_links(links_, sources.size(), builder_.here());
    // A branch that has jumped away leaves the join no step to wait for.
    if (is(passed, "simultaneousConvergence") &&
        std::erase_if(sources, [](Node source) { return is(source, "jumpStep"); }) > 0)
      builder_.diagnostics().note_unconfirmed(xml_.position(passed), kJumpFromBranch);
    // A join that lacks a branch would not wait for it.
    for (const Node point : passed.children("connectionPointIn")) {
      if (is(passed, "simultaneousConvergence") && point.child("connection").empty())
        refuse(passed, "one of its branches is not connected");
    }
    waiting.insert(waiting.end(), sources.rbegin(), sources.rend());
  };
  go_past(element);
  while (!waiting.empty()) {
    const Node each = waiting.back();
    waiting.pop_back();
    if (!seen.insert(each).second) continue;
    if (is(each, wants_steps ? "step" : "transition")) {
      found.push_back(each);
    } else if (wants_steps && is(each, "macroStep")) {
      waiting.push_back(last_of_macro_.at(each));
    } else if (is(each, "selectionConvergence") ||
               (wants_steps && is(each, "selectionDivergence")) ||
               is(each, wants_steps ? "simultaneousConvergence" : "simultaneousDivergence")) {
      has_choice |= is(each, "selectionConvergence");
      go_past(each);
    } else if (is(each, "continuation")) {
      const auto connector = connectors_.find({each.parent(), upper(step_name(each))});
      if (connector == connectors_.end()) refuse(each, "no connector has this name");
      go_past(connector->second);
    } else if (!is(each, "jumpStep") || !has_choice) {  // CODESYS draws a line on from a jump.
      refuse(element, fmt::format("this follows a {}, but steps and transitions must take turns",
                                  each.name()));
    }
  }
  if (wants_steps && has_choice && found.size() > 1)
    refuse(element, "alternative branches end in steps before this; give each its own transition");
  return found;
}

/// Goes up the chart, depth first, and notes each link on the way back.
void DrawnLinks::follow(Node first) {
  struct Visit {
    Node element;
    std::vector<Node> above;
    std::size_t next = 0;
  };
  std::vector<Visit> path;
  const auto enter = [&](Node element) {
    if (!followed_.insert(element).second) return false;
    if (is(element, "step") && element.attribute("initialStep").as_bool())
      initial_steps_.push_back(element);
    path.push_back({element, before(element)});
    return true;
  };
  enter(first);
  while (!path.empty()) {
    if (path.back().next == path.back().above.size()) {
      path.pop_back();
      continue;
    }
    const Node element = path.back().element;
    const Node above = path.back().above[path.back().next];
    if (enter(above)) continue;
    ++path.back().next;
    if (is(element, "transition")) {
      ends[element].from.push_back(above);
      exits_.emplace(above, element);
    } else {
      ends[above].to.push_back(element);
    }
  }
}

std::vector<pugi::xml_node> DrawnLinks::steps_as_reached() const {
  std::vector<Node> reached;
  std::set<Node> seen;
  std::vector<Node> waiting(steps.rbegin(), steps.rend());
  waiting.insert(waiting.end(), initial_steps_.rbegin(), initial_steps_.rend());
  while (!waiting.empty()) {
    const Node each = waiting.back();
    waiting.pop_back();
    if (!seen.insert(each).second) continue;
    const std::ptrdiff_t older = std::ssize(waiting);
    if (is(each, "transition")) {
      for (const Node target : ends.at(each).to) {
        const auto step = steps_by_name_.find(upper(step_name(target)));
        if (step != steps_by_name_.end()) waiting.push_back(step->second);
      }
    } else {
      reached.push_back(each);
      for (auto [exit, end] = exits_.equal_range(each); exit != end; ++exit)
        waiting.push_back(exit->second);
    }
    std::reverse(waiting.begin() + older, waiting.end());
  }
  return reached;
}

}  // namespace vplc::st::sfc
