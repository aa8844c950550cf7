#include "st/front/plcopen/drawing.hpp"

#include <algorithm>
#include <cmath>
#include <span>
#include <unordered_map>

#include "st/front/diagram/wiring.hpp"
#include "st/front/plcopen/nodes.hpp"
#include "st/limits.hpp"

namespace vplc::st {
namespace {

using diagram::Element;
using diagram::Kind;
using diagram::Latch;
using diagram::Pin;
using diagram::Point;
using diagram::Rules;
using diagram::Wire;
using Node = pugi::xml_node;
using plcopen::addition;
using plcopen::get;

Point point_of(Node node, const char* x = "x", const char* y = "y") {
  const Point point{node.attribute(x).as_double(), node.attribute(y).as_double()};
  return std::isfinite(point.x) && std::isfinite(point.y) ? point : Point();
}

/// `side` is "In" or "Out" for a variable that has both.
diagram::Modifier modifier_of(Node node, const std::string& side = "") {
  const std::string_view edge = get(node, ("edge" + side).c_str());
  const std::string_view storage = get(node, ("storage" + side).c_str());
  diagram::Modifier modifier{node.attribute(("negated" + side).c_str()).as_bool()};
  if (edge == "rising") modifier.edge = syntax::Edge::rising;
  if (edge == "falling") modifier.edge = syntax::Edge::falling;
  if (storage == "set") modifier.latch = Latch::set;
  if (storage == "reset") modifier.latch = Latch::reset;
  return modifier;
}

Rules rules_of(const XmlFile& xml) {
  if (xml.tool() == Tool::codesys) return Rules::codesys;
  // Only version 4 of OpenPLC's editor gives this prefix that meaning.
  return get(xml.root(), "xmlns:xsd").ends_with("-instance") ? Rules::openplc4 : Rules::beremiz;
}

class Reader {
 public:
  Reader(const XmlFile& xml, Node body, syntax::Builder& builder)
      : xml_(xml),
        body_(body),
        builder_(builder),
        diagram_{.is_ladder = body.name() == std::string_view("LD"), .rules = rules_of(xml)} {
    for (const Node node : body) {
      if (!add(node) && body.name() != std::string_view("SFC")) refuse(node);
    }
  }

  void add_junction(Node point, const std::string& transition) {
    begin(point, Kind::junction);
    diagram_.elements.back().transition = transition;
    add_input({}, point);
  }

  diagram::Diagram finish() {
    for (const auto& [index, input, point] : points_)
      connect(diagram_.elements[index], input, point);
    if (diagram_.rules == Rules::codesys) {
      for (std::size_t index = 0; index < diagram_.elements.size(); ++index) restore_tree(index);
    } else if (!zero_is_a_turn()) {
      for (Element& element : diagram_.elements) {
        if (element.order == 0U) element.order.reset();
      }
    }
    if (diagram_.rules == Rules::beremiz) take_sequence(xml_.survey());
    return std::move(diagram_);
  }

 private:
  void take_sequence(const plcopen::Survey& survey) {
    if (const Node comment = survey.contradiction())
      builder_.diagnostics().refuse(
          xml_.position(comment),
          "a project has one {order}; remove the other, which is a comment or the setting `order`");
    diagram_.sequence = survey.sequence();
    if (diagram_.sequence == Order::by_position) return;
    for (Element& element : diagram_.elements) {
      if (element.kind == Kind::block) element.globals = survey.globals_of(element.text);
    }
  }

  Element& begin(Node node, Kind kind, std::string_view text = "") {
    // CODESYS puts the number of an FBD's network in each id.
    constexpr std::uint64_t kIdsPerNetwork = 10'000'000'000;
    const pugi::xml_attribute id = node.attribute("localId");
    if (diagram_.rules == Rules::codesys &&
        id.as_ullong() / kIdsPerNetwork > diagram_.networks.size())
      diagram_.networks.resize(
          std::min<std::size_t>(id.as_ullong() / kIdsPerNetwork, diagram_.networks.size() + 8));
    if (!id.empty() && !indexes_.emplace(id.as_ullong(), diagram_.elements.size()).second) {
      const auto scope = builder_.enter(xml_.position(node), "");
      fail(builder_.here(), "two elements have the localId {}; save the file again from its editor",
           id.as_ullong());
    }
    Element& element = diagram_.elements.emplace_back(
        Element{.kind = kind,
                .position = xml_.position(node),
                .text = std::string(trimmed(text)),
                .modifier = modifier_of(node),
                .outputs = {{}},
                .corner = point_of(node.child("position")),
                .size = point_of(node, "width", "height"),
                .network = std::max<std::size_t>(diagram_.networks.size(), 1) - 1});
    if (const pugi::xml_attribute order = node.attribute("executionOrderId"))
      element.order = order.as_ullong();
    return element;
  }

  void add_input(Pin pin, Node point) {
    std::vector<Pin>& inputs = diagram_.elements.back().inputs;
    points_.emplace_back(diagram_.elements.size() - 1, inputs.size(), point);
    inputs.push_back(std::move(pin));
  }

  /// Returns whether the kind of element is known.
  bool add(Node node) {
    struct Shape {
      Kind kind;
      /// The child or attribute that holds its text.
      const char* text;
      bool has_input;
    };
    static const std::map<std::string_view, Shape> shapes{
        {"leftPowerRail", {Kind::rail, "", false}},
        {"contact", {Kind::contact, "variable", true}},
        {"coil", {Kind::coil, "variable", true}},
        {"inVariable", {Kind::source, "expression", false}},
        {"outVariable", {Kind::sink, "expression", true}},
        {"inOutVariable", {Kind::sink, "expression", true}},
        {"connector", {Kind::junction, "name", true}},
        {"continuation", {Kind::junction, "name", false}},
        {"jump", {Kind::jump, "label", true}},
        {"label", {Kind::label, "label", false}},
        {"return", {Kind::leave, "", true}},
        {"rightPowerRail", {Kind::rail, "", false}}};
    const std::string_view name = node.name();
    if (name == "block") return add_block(node), true;
    if (name == "vendorElement") return add_vendor_element(node);
    if (name == "comment") {
      diagram_.notes.push_back({std::string(trimmed(xml_.text_of(node.child("content")).text)),
                                point_of(node.child("position")).y, diagram_.elements.size()});
    }
    const auto shape = shapes.find(name);
    if (shape == shapes.end())
      return name == "comment" || name == "addData" || name == "documentation";
    const auto [kind, text, has_input] = shape->second;
    Element& element = begin(node, kind, node.attribute(text).as_string(node.child_value(text)));
    if (has_input) add_input({}, node.child("connectionPointIn"));
    if (name == "rightPowerRail") {
      for (const Node point : node.children("connectionPointIn"))
        points_.emplace_back(diagram_.elements.size() - 1, 0, point);
      element.inputs.resize(1);
    }
    if (name == "inOutVariable") {
      element.modifier = modifier_of(node, "In");
      element.outputs[0].modifier = modifier_of(node, "Out");
    }
    return true;
  }

  void add_block(Node node) {
    const Node code = addition(node, "STCode");
    Element& block = begin(node, code.empty() ? Kind::block : Kind::code, get(node, "typeName"));
    if (code.empty()) {
      diagram::name_callee(block, trimmed(get(node, "instanceName")),
                           addition(node, "CallType").child_value());
    } else {
      Passage passage = xml_.text_of(code);
      block.text = std::move(passage.text);
      block.position = passage.start;
    }
    block.outputs.clear();
    for (const std::string_view list : {"inputVariables", "inOutVariables", "outputVariables"}) {
      for (const Node variable : node.child(list.data()).children("variable")) {
        Pin pin{.name = std::string(trimmed(get(variable, "formalParameter"))),
                .modifier = modifier_of(variable),
                .is_in_out = list == "inOutVariables"};
        if (list != "outputVariables") add_input(pin, variable.child("connectionPointIn"));
        if (list == "inputVariables") continue;
        const Node point = variable.child("connectionPointOut");
        // Beremiz lists a VAR_IN_OUT as an input and as an output.
        pin.is_in_out |= !pin.name.empty() && find_pin(block.inputs, pin.name) != nullptr;
        pin.target = trimmed(point.child_value("expression"));
        pin.offset = point_of(point.child("relPosition"));
        block.outputs.push_back(std::move(pin));
      }
    }
  }

  bool add_vendor_element(Node node) {
    if (addition(node, "ElementType").child_value() == std::string_view("networktitle")) {
      if (diagram_.is_ladder)
        diagram_.networks.emplace_back(trimmed(xml_.text_of(node.child("alternativeText")).text));
      return true;
    }
    const Node branch = addition(node, "ParallelBranch");
    if (branch.empty()) return !addition(node, "fbdattributes").empty();
    if (get(branch, "mode") != "sce") return true;  // The wires say all.
    begin(node, Kind::bypass);
    add_input({}, branch.child("BranchInput").child("connectionPointIn"));
    for (const Node tree : branch.child("BranchTrees"))
      add_input({}, tree.child("connectionPointIn"));
    return true;
  }

  void refuse(Node node) {
    const auto scope = builder_.enter(xml_.position(node), "");
    const std::string name(trimmed(xml_.text_of(node.child("alternativeText")).text));
    builder_.diagnostics().refuse(builder_.here(),
                                  diagram::why_unsupported(name.empty() ? node.name() : name));
    begin(node, Kind::rail);
  }

  static std::optional<std::size_t> output_of(const Element& from, std::string_view name,
                                              const Wire& wire) {
    const std::vector<Pin>& outputs = from.outputs;
    if (from.kind != Kind::block && from.kind != Kind::code) return 0;
    if (const Pin* named = find_pin(outputs, name); named != nullptr && !name.empty())
      return named - outputs.data();
    if (!name.empty() || outputs.empty()) return std::nullopt;
    if (wire.route.empty() || outputs.size() == 1) return 0;
    // Older files of Beremiz show it only by where the wire ends.
    const auto drawn = std::ranges::find_if(outputs, [&](const Pin& pin) {
      return from.corner.x + pin.offset.x == wire.route.back().x &&
             from.corner.y + pin.offset.y == wire.route.back().y;
    });
    return drawn == outputs.end() ? std::nullopt
                                  : std::optional<std::size_t>(drawn - outputs.begin());
  }

  [[nodiscard]] Node pou() const {
    Node unit = body_;
    while (!unit.empty() && unit.name() != std::string_view("pou")) unit = unit.parent();
    return unit;
  }

  /// Beremiz goes on drawing an input that a function block of the project no longer has. A wire
  /// to it from a missing element has neither end, so nothing is lost with it.
  [[nodiscard]] bool is_former_input(const Element& block, std::size_t input) const {
    const std::string name = upper(block.inputs[input].name);
    if (block.kind != Kind::block || diagram_.rules == Rules::codesys || name == "EN") return false;
    const Node callee = pou().parent().find_child_by_attribute("pou", "name", block.text.c_str());
    for (const Node list : callee.child("interface")) {
      const std::string_view section = list.name();
      const auto is_it = [&](Node variable) { return upper(get(variable, "name")) == name; };
      if ((section == "inputVars" || section == "inOutVars") && !list.find_child(is_it).empty())
        return false;
    }
    return !name.empty() && get(callee, "pouType") == "functionBlock";
  }

  void connect(Element& element, std::size_t input, Node point) {
    element.inputs[input].offset = point_of(point.child("relPosition"));
    if (!trimmed(point.child_value("expression")).empty()) {
      const auto scope = builder_.enter(xml_.position(point), "");
      builder_.diagnostics().refuse(builder_.here(),
                                    diagram::why_unsupported("expression in place of a wire"));
    }
    for (const Node connection : point.children("connection")) {
      const auto found = indexes_.find(connection.attribute("refLocalId").as_ullong(UINT64_MAX));
      if (found == indexes_.end()) {
        element.has_loose_wire = element.has_loose_wire || !is_former_input(element, input);
        continue;
      }
      const Element& from = diagram_.elements[found->second];
      if (from.kind == Kind::source && from.text.empty()) continue;
      Wire wire{found->second};
      for (const Node corner : connection.children("position"))
        wire.route.push_back(point_of(corner));
      std::string_view name = trimmed(get(connection, "formalParameter"));
      // Where a block's first output forks, TwinCAT names the wire after what it leads to.
      if (diagram_.rules == Rules::codesys && find_pin(from.outputs, name) == nullptr &&
          (name == element.text || name == element.inputs[input].name))
        name = "";
      const auto output = output_of(from, name, wire);
      element.has_loose_wire |= !output;
      wire.output = output.value_or(0);
      if (output) element.inputs[input].wires.push_back(std::move(wire));
    }
  }

  /// Undoes two things that CODESYS does as it exports.
  void restore_tree(std::size_t index) {
    Element& element = diagram_.elements[index];
    for (Pin& input : element.inputs) {
      // The modifier of a lone contact is repeated on the input that it leads to.
      if (input.wires.size() == 1) {
        const Element& from = diagram_.elements[input.wires[0].element];
        if (from.kind == Kind::contact && from.modifier == input.modifier && is_at_rail(from))
          input.modifier = {};
      }
      // What follows a bypass is wired to its branches.
      while (lead_through_bypass(input.wires)) {
      }
    }
    if (element.kind == Kind::bypass && element.inputs.size() > 2 &&
        !element.inputs[1].wires.empty())
      bypasses_[element.inputs[1].wires[0].element] = index;
  }

  [[nodiscard]] bool is_at_rail(const Element& contact) const {
    const std::vector<Wire>& wires = contact.inputs[0].wires;
    return wires.size() == 1 && diagram_.elements[wires[0].element].kind == Kind::rail;
  }

  bool lead_through_bypass(std::vector<Wire>& wires) const {
    if (wires.size() > kMaxPins) return false;
    for (const Wire& first : wires) {
      const auto found = bypasses_.find(first.element);
      if (found == bypasses_.end()) continue;
      std::set<std::size_t> ends;
      for (const Pin& branch : std::span(diagram_.elements[found->second].inputs).subspan(1)) {
        for (const Wire& wire : branch.wires) ends.insert(wire.element);
      }
      const auto is_end = [&](const Wire& wire) { return ends.contains(wire.element); };
      if (ends.size() < 2 || std::ranges::count_if(wires, is_end) != std::ssize(ends)) continue;
      std::erase_if(wires, is_end);
      wires.push_back({found->second});
      return true;
    }
    return false;
  }

  /// Until this day, Beremiz wrote 0 for an element that has no number. OpenPLC's editors still do.
  [[nodiscard]] bool zero_is_a_turn() const {
    constexpr std::string_view kFirstDay = "2026-11-03";
    const auto is_zero = [](const Element& element) { return element.order == 0U; };
    const auto is_numbered = [](Node node) {
      return node.attribute("executionOrderId").as_ullong() > 0;
    };
    const auto zeros = std::ranges::count_if(diagram_.elements, is_zero);
    const std::string_view saved = get(xml_.root().child("contentHeader"), "modificationDateTime");
    if (zeros == 0 || diagram_.rules == Rules::openplc4 || (!saved.empty() && saved < kFirstDay))
      return false;
    if (pou().find_node(is_numbered).empty()) return false;
    if (zeros > 1) {
      builder_.diagnostics().warn(
          std::ranges::find_if(diagram_.elements, is_zero)->position,
          "several elements have the execution order 0, so they run first, as in Beremiz, but "
          "OpenPLC's editor runs them last; give each a number");
    }
    return true;
  }

  const XmlFile& xml_;
  Node body_;
  syntax::Builder& builder_;
  diagram::Diagram diagram_;
  std::unordered_map<std::uint64_t, std::size_t> indexes_;
  /// Each <connectionPointIn>, with its element and input.
  std::vector<std::tuple<std::size_t, std::size_t, Node>> points_;
  /// By the end of their first branch.
  std::map<std::size_t, std::size_t> bypasses_;
};

}  // namespace

diagram::Diagram read_drawing(const XmlFile& xml, Node body, syntax::Builder& builder) {
  return Reader(xml, body, builder).finish();
}

std::vector<diagram::Condition> read_conditions(
    const XmlFile& xml, Node chart, const std::vector<std::pair<Node, std::string>>& points,
    syntax::Builder& builder) {
  if (points.empty()) return {};
  Reader reader(xml, chart, builder);
  for (const auto& [point, transition] : points) reader.add_junction(point, transition);
  return lower_conditions(reader.finish(), points.size(), builder);
}

}  // namespace vplc::st
