// The chart is a segment: a list of steps, transitions, jumps, and branches that hold more
// segments.
#include "st/front/sfc/twincat_chart.hpp"

#include "st/front/sfc/xml_parts.hpp"
#include "st/front/twincat/archive.hpp"

namespace vplc::st::sfc {
namespace {

using Node = pugi::xml_node;
using archive::member;
using archive::text_of;
using archive::type_of;

Node items_of(Node object) {
  return member(member(object, "ElementList"), "InnerList");
}

Properties properties_of(Node element) {
  return [element](std::string_view guid) {
    const auto has_guid = [&](Node each) { return text_of(each, "AttributeId").find(guid) == 1; };
    return text_of(member(member(element, "Attributes").find_child(has_guid), "Value"), "Value");
  };
}

std::string name_of(Node element) {
  return properties_of(element)("38391c6d");
}

Node settings_of(Node unit) {
  for (const Node each : unit.child("ObjectProperties")) {
    if (const Node object = each.child("Data").child("o"); type_of(object) == "SFCProperty")
      return object;
  }
  return {};
}

class Reader {
 public:
  Reader(const XmlFile& xml, Node body, syntax::Builder& builder)
      : xml_(xml),
        body_(body),
        pou_(ancestor(body, "POU")),
        settings_(settings_of(body.parent().parent())),
        builder_(builder),
        chart_{Tool::codesys, pou_.attribute("Name").value()} {}

  Chart read() {
    read_flags();
    const Node root = member(body_.child("XmlArchive").child("Data").child("o"), "Root");
    if (root.empty()) fail(builder_.here(), "this chart is damaged; save it again from its editor");
    read_segment(root, {});
    find_targets();
    chart_.name_actions(builder_);
    Conditions conditions(xml_, pou_, chart_, builder_,
                          text_of(settings_, "CalcActiveTransOnly") != "true");
    for (Transition& each : chart_.transitions) {
      const auto scope = builder_.enter(each.position, chart_.describe(each));
      if (each.from.empty() || each.to.empty())
        fail(builder_.here(), "steps and transitions must take turns");
      conditions.read_text({each.text, builder_.here(), true}, each);
    }
    return std::move(chart_);
  }

 private:
  /// What the next element follows.
  struct Ends {
    std::vector<std::size_t> steps;
    std::vector<std::size_t> transitions;
  };

  void read_flags() {
    if (text_of(settings_, "UseDefaults") == "false") {
      for (const Node name : member(settings_, "Flags").children("v")) {
        const Node flag = name.next_sibling();
        if (text_of(flag, "Use") == "true")
          use_flag(name.child_value(), text_of(flag, "Declare") == "true", chart_, builder_);
      }
      return;
    }
    const Passage declaration = xml_.text_of(pou_.child("Declaration"));
    for (const Token& token : tokenize(declaration.text, declaration.start, builder_.diagnostics()))
      chart_.use_if_flag(token.text);
  }

  Ends read_segment(Node segment, Ends ends) {
    for (const Node element : items_of(segment)) {
      const auto scope = builder_.enter(xml_.position(element), "");
      const std::string_view type = type_of(element);
      refuse_if_excluded(properties_of(element), builder_);
      count_links(links_, ends.steps.size() + ends.transitions.size(), builder_.here());
      if (type == "SFCBranch") {
        ends = read_branch(element, ends);
        continue;
      }
      if (type != "SFCStep" && type != "SFCTransition" && type != "SFCJump") refuse_macro(builder_);
      if (!(type == "SFCTransition" ? ends.transitions : ends.steps).empty())
        fail(builder_.here(), "steps and transitions must take turns");
      if (type == "SFCTransition") {
        chart_.transitions.push_back(
            {.position = builder_.here(), .from = std::move(ends.steps), .text = name_of(element)});
        ends = {{}, {chart_.transitions.size() - 1}};
        continue;
      }
      for (const std::size_t transition : ends.transitions)
        targets_.emplace_back(transition, element);
      ends = {};
      if (type == "SFCStep") ends.steps = {read_step(element)};
    }
    return ends;
  }

  void find_targets() {
    for (const auto& [transition, element] : targets_) {
      const auto scope = builder_.enter(xml_.position(element), "");
      chart_.transitions[transition].to.push_back(
          chart_.find_step(name_of(element), builder_.here()));
    }
  }

  Ends read_branch(Node branch, const Ends& before) {
    const bool is_parallel = upper(properties_of(branch)("23bdaa98")) == "TRUE";
    if (!(is_parallel ? before.steps : before.transitions).empty())
      fail(builder_.here(), "parallel branches follow a transition, and alternative ones a step");
    Ends all;
    for (const Node segment : items_of(branch)) {
      const Ends own = read_segment(segment, before);
      if (is_parallel ? !own.transitions.empty() : !own.steps.empty() && !all.steps.empty())
        fail(builder_.here(),
             "a parallel branch ends in a step or a jump, and an alternative one in no step");
      if (is_parallel && own.steps.empty())
        builder_.diagnostics().note_unconfirmed(builder_.here(), kJumpFromBranch);
      count_links(links_, own.steps.size() + own.transitions.size(), builder_.here());
      all.steps.insert(all.steps.end(), own.steps.begin(), own.steps.end());
      all.transitions.insert(all.transitions.end(), own.transitions.begin(), own.transitions.end());
    }
    return all;
  }

  std::size_t read_step(Node element) {
    const auto scope =
        builder_.enter(builder_.here(), fmt::format("step {:.255}", name_of(element)));
    Step& step = chart_.add_step(name_of(element), builder_);
    step.is_initial = upper(properties_of(element)("6844a48e")) == "TRUE";
    read_step_properties(properties_of(element), step, builder_);
    for (const Node each : items_of(element)) {
      const auto inner = builder_.enter(xml_.position(each),
                                        fmt::format("action {}", step.associations.size() + 1));
      refuse_if_excluded(properties_of(each), builder_);
      const std::size_t action = chart_.add_action(name_of(each), builder_.here());
      chart_.actions[action].target.emplace();
      const std::string qualifier = properties_of(each)("e174fc0d");  // Such as "D T#2s".
      const std::size_t gap = std::min(qualifier.find(' '), qualifier.size());
      add_association(step, action, qualifier.substr(0, gap), qualifier.substr(gap), builder_);
    }
    return chart_.steps.size() - 1;
  }

  const XmlFile& xml_;
  Node body_;
  Node pou_;
  Node settings_;
  syntax::Builder& builder_;
  Chart chart_;
  /// Each transition, with a step or jump that follows it.
  std::vector<std::pair<std::size_t, Node>> targets_;
  std::size_t links_ = 0;
};

}  // namespace

syntax::Block read_twincat_chart(const XmlFile& xml, Node chart, syntax::Builder& builder) {
  const auto scope = builder.enter(xml.position(chart), "");
  return lower(Reader(xml, chart, builder).read(), builder);
}

}  // namespace vplc::st::sfc
