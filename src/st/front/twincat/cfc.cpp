// The boxes and outputs of a CFC run in the order of its list, and wires name the pins they join.
#include "st/front/twincat/cfc.hpp"

#include "st/front/diagram/wiring.hpp"
#include "st/front/twincat/archive.hpp"

namespace vplc::st {
namespace {

using archive::member;
using archive::text_of;
using archive::type_of;
using diagram::Element;
using diagram::Kind;
using Node = pugi::xml_node;

Node list_of(Node object, const char* name) {
  return member(member(object, name), "InnerList");
}

std::string label_of(Node element) {
  return text_of(member(element, "Text"), "Text");
}

/// Whether the chart's unit says that its order is explicit: "true", "false" or nothing.
std::string_view stated_order(Node body) {
  const auto is_it = [](Node node) {
    return std::string_view(node.attribute("n").value()) == "UseExplicitExecutionOrder";
  };
  return body.parent().parent().child("ObjectProperties").find_node(is_it).child_value();
}

class Reader {
 public:
  Reader(const XmlFile& xml, syntax::Builder& builder) : xml_(xml), builder_(builder) {}

  diagram::Diagram read(Node body) {
    const Node items = list_of(body.child("XmlArchive").child("Data").child("o"), "Items");
    if (items.empty()) refuse(body, "a CFC with no list of items");
    for (const Node item : items) read_item(item);
    for (const Node item : items) {
      if (type_of(item) == "CFCConnection") connect(item);
    }
    if (!is_sound_) return {};
    const auto scope = builder_.enter(xml_.position(body), "");
    const std::string_view is_explicit = xml_.rules() >= Level::k0_9 ? stated_order(body) : "";
    if (is_explicit == "false") {
      builder_.diagnostics().refuse(builder_.here(),
                                    "this CFC runs in the order of its wires, which is not "
                                    "supported; choose Explicit Execution Order in its properties");
    } else if (is_explicit != "true" && may_follow_data_ && xml_.order() != Order::by_file) {
      builder_.diagnostics().refuse(
          builder_.here(),
          "the file does not say in which order this CFC runs; choose Explicit Execution Order in "
          "its properties, and set order = \"file\" for the controller or give `vplc run` --order");
    }
    builder_.diagnostics().note_unconfirmed(
        builder_.here(), "this CFC runs in the order of its file, which no recording confirms");
    return std::move(diagram_);
  }

 private:
  /// An element, and one of its inputs or outputs.
  using End = std::pair<std::size_t, std::size_t>;

  void refuse(Node node, std::string_view what) {
    is_sound_ = false;
    const auto scope = builder_.enter(xml_.position(node), "");
    builder_.diagnostics().refuse(
        builder_.here(), fmt::format("{} is not supported in CFC; draw this part in FBD", what));
  }

  diagram::Modifier modifier_of(Node pin) {
    const std::string latch = text_of(pin, "SetReset");
    const std::string other = text_of(pin, "SetResetRef");
    if ((!other.empty() && other != "None" && other != latch) ||
        !text_of(pin, "ProcessValue").empty())
      refuse(pin, "a pin with REF= or a parameter of its own");
    return {.negated = text_of(pin, "Negated") == "true",
            .latch = latch == "Set"     ? diagram::Latch::set
                     : latch == "Reset" ? diagram::Latch::reset
                                        : diagram::Latch::none};
  }

  void note(std::map<std::string, End>& ends, Node pin, std::size_t number) const {
    ends[text_of(pin, "Id")] = {diagram_.elements.size(), number};
  }

  void read_item(Node item) {
    const std::string_view type = type_of(item);
    if (type == "CFCConnection" || type == "CFCCommentElement") return;
    if (type == "CFCInputElement") {
      const Node pin = member(item, "Output");
      sources_[text_of(pin, "Id")] = {.kind = Kind::source,
                                      .position = xml_.position(item),
                                      .text = label_of(item),
                                      .modifier = modifier_of(pin),
                                      .outputs = {{}}};
      return;
    }
    Element element;
    if (type == "CFCOutputElement") {
      const Node pin = member(item, "Input");
      note(inputs_, pin, 0);
      element = {.kind = Kind::sink,
                 .text = label_of(item),
                 .modifier = modifier_of(pin),
                 .inputs = {{}},
                 .outputs = {{}}};
    } else if (type == "CFCBoxElement") {
      element = read_box(item);
    } else {
      return refuse(item, fmt::format("the element {:.40}", type));
    }
    element.position = xml_.position(item);
    element.order = diagram_.elements.size();
    diagram_.elements.push_back(std::move(element));
  }

  /// Its texts are the names of its inputs, those of its outputs, its type and its instance.
  Element read_box(Node item) {
    may_follow_data_ |= !member(item, "IsFeedbackStart").empty();
    if (text_of(item, "EnEno") == "true") refuse(item, "a box with EN");
    if (!list_of(item, "Parameters").first_child().empty()) refuse(item, "a box with parameters");
    Element box{.kind = Kind::block};
    Node text = list_of(item, "Texts").first_child();
    const auto next_text = [&] {
      if (text.empty()) refuse(item, "a box that lacks some of its names");
      return text_of(std::exchange(text, text.next_sibling()), "Text");
    };
    for (const Node pin : list_of(item, "Inputs")) {
      note(inputs_, pin, box.inputs.size());
      box.inputs.push_back({next_text(), modifier_of(pin)});
    }
    for (const Node pin : list_of(item, "Outputs")) {
      note(outputs_, pin, box.outputs.size());
      box.outputs.push_back({next_text(), modifier_of(pin)});
    }
    box.text = next_text();
    const std::string instance = next_text();
    if (!text.empty()) refuse(item, "a box with more names than pins");
    diagram::name_callee(box, instance, text_of(item, "KindOfCall"));
    return box;
  }

  void connect(Node wire) {
    const auto to = inputs_.find(text_of(wire, "DestPinId"));
    const std::string pin = text_of(wire, "SourcePinId");
    const auto from = outputs_.find(pin);
    if (to == inputs_.end() || (from == outputs_.end() && !sources_.contains(pin))) {
      if (is_sound_) refuse(wire, "a wire with a loose end");
      return;
    }
    std::vector<Element>& elements = diagram_.elements;
    End source{elements.size(), 0};
    if (from == outputs_.end()) {
      elements.push_back(sources_.at(pin));  // Each reader takes the value that it has by then.
    } else if (from->second.first < to->second.first) {
      source = from->second;
    } else {
      // The box has yet to run, so this is its output of the last scan.
      const Element& later = elements[from->second.first];
      if (later.instance.empty()) return refuse(wire, "a wire from a function that runs later");
      const diagram::Pin& output = later.outputs[from->second.second];
      Element kept{.kind = Kind::source,
                   .position = later.position,
                   .text = later.instance + '.' + output.name,
                   .modifier = output.modifier,
                   .outputs = {{}}};
      elements.push_back(std::move(kept));
    }
    elements[to->second.first].inputs[to->second.second].wires.push_back(
        {source.first, source.second});
  }

  const XmlFile& xml_;
  syntax::Builder& builder_;
  diagram::Diagram diagram_{.rules = diagram::Rules::codesys, .is_numbered = true};
  /// All by the ids of pins.
  std::map<std::string, End> inputs_;
  std::map<std::string, End> outputs_;
  std::map<std::string, Element> sources_;
  /// The editor that saved it can order a chart by its wires, and then saves no order.
  bool may_follow_data_ = false;
  bool is_sound_ = true;
};

}  // namespace

diagram::Diagram read_cfc(const XmlFile& xml, Node body, syntax::Builder& builder) {
  return Reader(xml, builder).read(body);
}

}  // namespace vplc::st
