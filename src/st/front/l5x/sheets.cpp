// Routines in FBD. All input references are read first. Each block then runs after those that feed
// it, and otherwise in the order of the file.
#include "st/front/l5x/instructions.hpp"
#include "st/syntax/findings.hpp"

namespace vplc::st::logix {
namespace {

using Node = pugi::xml_node;

bool is(Node node, std::string_view kind) {
  return node.name() == kind;
}

/// What a block does while it is enabled, as a rung in which @ stands for its tag.
std::string rung_of(const std::string& type) {
  static const std::map<std::string_view, std::string_view> rungs{
      {" ADD SUB MUL DIV MOD XPY EXPT AND OR XOR ", "#(@.SourceA,@.SourceB,@.Dest)"},
      {" ABS NEG NOT SQR SQRT TRN TRUNC SIN COS TAN ASN ASIN ACS ACOS ATN ATAN LN LOG DEG RAD ",
       "#(@.Source,@.Dest)"},
      {" EQU EQ NEQ NE LES LT LEQ LE GRT GT GEQ GE ", "#(@.SourceA,@.SourceB)OTE(@.Dest)"},
      {" LIM LIMIT ", "LIM(@.LowLimit,@.Test,@.HighLimit)OTE(@.Dest)"},
      {" MEQ ", "MEQ(@.Source,@.Mask,@.Compare)OTE(@.Dest)"},
      {" BAND ",
       "XIC(@.In1)XIC(@.In2)XIC(@.In3)XIC(@.In4)XIC(@.In5)XIC(@.In6)XIC(@.In7)XIC(@.In8)OTE(@."
       "Out)"},
      {" BOR ",
       "[XIC(@.In1),XIC(@.In2),XIC(@.In3),XIC(@.In4),XIC(@.In5),XIC(@.In6),XIC(@.In7),XIC(@.In8)]"
       "OTE(@.Out)"},
      {" BXOR ", "[XIC(@.In1)XIO(@.In2),XIO(@.In1)XIC(@.In2)]OTE(@.Out)"},
      {" BNOT ", "XIO(@.In)OTE(@.Out)"},
      {" SEL ", "[XIO(@.SelectorIn)MOV(@.In1,@.Out),XIC(@.SelectorIn)MOV(@.In2,@.Out)]"},
      {" SETD ", "[XIC(@.Reset)OTU(@.Out),XIC(@.Set)OTL(@.Out),XIO(@.Out)OTE(@.OutNot)]"},
      {" RESD ", "[XIC(@.Set)OTL(@.Out),XIC(@.Reset)OTU(@.Out),XIO(@.Out)OTE(@.OutNot)]"}};
  for (const auto& [types, pattern] : rungs) {
    if (types.find(' ' + type + ' ') == std::string_view::npos) continue;
    return (pattern.starts_with('#') ? type : "") +
           std::string(pattern.substr(pattern.starts_with('#') ? 1 : 0)) + ';';
  }
  return "";
}

bool computes(const std::string& type) {
  return rung_of(type).ends_with(",@.Dest);");
}

}  // namespace

class Lowering::Sheets {
 public:
  explicit Sheets(Lowering& at) : at_(at) {}

  void lower(Node content) {
    for (const Node sheet : content.children("Sheet")) at_.attempt([&] { read(sheet); });
    for (Item& item : items_) {
      for (Link& link : item.inputs) within(item, [&] { latch(item, link); });
    }
    for (Item& item : items_) within(item, [&] { run(item); });
  }

 private:
  struct Item;
  struct Link {
    Item* from = nullptr;
    Node wire;
    /// Of a reference, and of a wire that assumes that its data is available.
    std::optional<Value> latched;
  };
  struct Item {
    Node node;
    std::vector<Link> inputs;
    bool is_begun = false;
    bool is_done = false;
  };

  void within(const Item& item, const std::function<void()>& step) {
    const auto scope = at_.enter(
        at_.project_.xml.position(item.node),
        fmt::format("sheet {}, {} {:.60}", attribute(item.node.parent(), "Number"),
                    item.node.attribute("Type").as_string(item.node.name()), operand_of(item)));
    const Findings::Statement counted(at_.diagnostics().findings(), at_.here());
    at_.attempt(step);
  }

  static std::string_view operand_of(const Item& item) { return attribute(item.node, "Operand"); }

  void read(Node sheet) {
    std::map<std::string_view, Item*> by_id;
    for (const Node node : sheet) {
      if (node.attribute("ID").empty() || is(node, "TextBox")) continue;
      Item& item = items_.emplace_back(Item{node});
      by_id[attribute(node, "ID")] = &item;
      if (is(node, "OCon")) connectors_[upper(attribute(node, "Name"))] = &item;
    }
    for (const Node wire : sheet) {
      if (!is(wire, "Wire") && !is(wire, "FeedbackWire")) continue;
      const auto from = by_id.find(attribute(wire, "FromID"));
      const auto to = by_id.find(attribute(wire, "ToID"));
      if (from == by_id.end() || to == by_id.end())
        fail(at_.project_.xml.position(wire), "an end of this wire is not on its sheet");
      to->second->inputs.push_back({from->second, wire});
    }
  }

  /// Leads the link through connectors to its true source.
  void latch(const Item& reader, Link& link) {
    bool is_feedback = is(link.wire, "FeedbackWire");
    Link source = link;
    for (std::size_t hops = 0; is(source.from->node, "ICon"); ++hops) {
      const std::string_view name = attribute(source.from->node, "Name");
      const auto other = connectors_.find(upper(name));
      if (other == connectors_.end() || other->second->inputs.empty() || hops == items_.size())
        fail(at_.here(), "nothing feeds the connector '{}'", name);
      source = other->second->inputs[0];
      is_feedback |= is(source.wire, "FeedbackWire");
    }
    // A loop of one block needs no mark.
    is_feedback |= source.from == &reader && at_.project_.rules >= Level::k0_9;
    if (upper(attribute(source.wire, "FromParam")) == "ENABLEOUT" &&
        computes(upper(attribute(source.from->node, "Type")))) {
      const bool is_cleared = at_.project_.rules >= Level::k0_9;
      at_.diagnostics().note_unconfirmed(
          at_.here(), fmt::format("this EnableOut {} after an overflow or a division by 0, and no "
                                  "recording confirms that",
                                  is_cleared ? "is cleared" : "stays set"));
      if (is_cleared)
        at_.diagnostics().note_new_rule(
            Level::k0_9, at_.here(),
            "this EnableOut is now cleared if the result is infinite or not a number");
    }
    sources_[&link] = {source.from, attribute(source.wire, "FromParam")};
    if (at_.is_prescan() || !(is_feedback || is(source.from->node, "IRef"))) return;
    const Value value = output_of(link);
    if (!value.type->is_scalar()) at_.fail_type(value, "a BOOL or a number");
    link.latched = {at_.held(at_.read(value), value.type->name), value.type};
  }

  Value tag_of(const Item& item) {
    return at_.evaluate(parse_operand(operand_of(item), at_.here(), Language::ladder));
  }

  Value output_of(const Link& link) {
    const auto& [from, pin] = sources_.at(&link);
    if (is(from->node, "IRef")) return tag_of(*from);
    if (!is(from->node, "Block") && !is(from->node, "AddOnInstruction"))
      refuse(at_.here(), "a wire from the element {} is not supported", from->node.name());
    return at_.member_of(tag_of(*from), pin);
  }

  void run(Item& item) {
    if (item.is_done || is(item.node, "IRef") || is(item.node, "ICon") || is(item.node, "OCon"))
      return;
    if (std::exchange(item.is_begun, true))
      fail(at_.here(), "this loop of wires needs one that assumes that its data is available");
    const NestingGuard guard(depth_, kLongestChain, at_.here());
    for (const Link& link : item.inputs) {
      if (!sources_.contains(&link)) throw CompileError{};
      Item& from = *sources_.at(&link).first;
      if (link.latched || (at_.is_prescan() && from.is_begun) || from.is_done) continue;
      const auto outer = Builder::Scope(at_, at_.routine_.position);
      within(from, [&] { run(from); });
    }
    item.is_done = true;
    if (is(item.node, "ORef")) {
      if (!at_.is_prescan() && !item.inputs.empty())
        at_.store(tag_of(item), value_of(item.inputs[0]));
      return;
    }
    if (is(item.node, "JSR")) return call_routine(item);
    if (!is(item.node, "Block") && !is(item.node, "AddOnInstruction"))
      refuse(at_.here(), "the element {} of FBD is not supported", item.node.name());
    bool is_gated = false;
    const auto connect = [&] { is_gated = give_inputs(item); };
    at_.project_.rules >= Level::k0_9 ? at_.put_guarded(connect) : connect();
    is(item.node, "Block") ? run_block(item, is_gated) : call_add_on(item);
  }

  Value value_of(const Link& link) { return link.latched.value_or(output_of(link)); }

  /// Gives whether a wire leads to its EnableIn.
  bool give_inputs(const Item& item) {
    const Value tag = tag_of(item);
    bool is_gated = false;
    for (const Link& link : item.inputs) {
      const std::string_view pin = attribute(link.wire, "ToParam");
      is_gated |= upper(pin) == "ENABLEIN";
      if (!at_.is_prescan()) at_.store(at_.member_of(tag, pin), value_of(link));
    }
    const Value enable = at_.member_of(tag, "EnableIn");
    if (!is_gated || at_.is_prescan()) at_.write(enable, at_.boolean(!at_.is_prescan()));
    at_.power = is_gated && !at_.is_prescan() ? at_.held(at_.read(enable), "BOOL")
                                              : at_.boolean(!at_.is_prescan());
    if (!tag.type->marks_first_run) at_.write(at_.member_of(tag, "EnableOut"), at_.power);
    return is_gated;
  }

  void run_block(const Item& item, bool is_gated) {
    const std::string type = upper(attribute(item.node, "Type"));
    if (const std::string rung = rung_of(type); !rung.empty()) {
      if (at_.is_prescan()) return;
      std::string text;
      for (const char sign : rung)
        text += sign == '@' ? std::string(operand_of(item)) : std::string(1, sign);
      Series series = parse_rung(at_.diagnostics().keep(text), at_.here());
      return at_.put_if(std::exchange(at_.power, at_.boolean(true)), [&] {
        at_.lower_series(placed(series), false);
        if (computes(type) && at_.project_.rules >= Level::k0_9) judge_result(tag_of(item));
      });
    }
    const Instruction* instruction = find_instruction(type);
    if (instruction == nullptr || !instruction->is_block)
      refuse(at_.here(), "the block {} is not supported", type);
    // These begin afresh when they are enabled again, in ways that differ.
    if (is_gated && instruction->since < Level::k0_8)
      refuse(at_.here(), "a wire to the EnableIn of {} is not supported; use its own input", type);
    Element element{attribute(item.node, "Type"), at_.here(), {operand_of(item)}};
    for (const char* array : {"RampValue", "SoakValue", "SoakTime"}) {
      if (const Node given = item.node.find_child_by_attribute("Array", "Name", array))
        element.operands.push_back(attribute(given, "Operand"));
    }
    at_.lower_instruction(element);
  }

  /// EnableOut says that the block has produced a valid result, which no infinity or NaN is.
  void judge_result(const Value& tag) {
    const Value result = at_.member_of(tag, "Dest");
    if (!result.type->is(Shape::real)) return;
    at_.write(at_.member_of(tag, "EnableOut"), at_.code("_0 - _0 = 0.0", {result.code}));
  }

  /// The rung is in no file, so all of it stands where the block does.
  Series& placed(Series& series) {
    for (Element& element : series) {
      element.position = at_.here();
      for (Series& leg : element.legs) placed(leg);
    }
    return series;
  }

  /// Its inputs and outputs are wired to its tag, so each is its own argument.
  void call_add_on(const Item& item) {
    const std::string_view name = attribute(item.node, "Name");
    const auto add_on = at_.project_.add_ons.find(upper(name));
    if (add_on == at_.project_.add_ons.end())
      refuse(at_.here(), "the instruction {} is not supported", upper(name));
    Element element{name, at_.here(), {operand_of(item)}};
    for (const Node parameter : required_parameters(add_on->second)) {
      const char* const own = parameter.attribute("Name").value();
      element.operands.push_back(
          attribute(parameter, "Usage") == "InOut"
              ? attribute(item.node.find_child_by_attribute("InOutParameter", "Name", own),
                          "Argument")
              : at_.diagnostics().keep(fmt::format("{}.{}", operand_of(item), own)));
    }
    at_.lower_instruction(element);
  }

  void call_routine(const Item& item) {
    if (!item.inputs.empty() || !attribute(item.node, "In").empty() ||
        !attribute(item.node, "Ret").empty())
      refuse(at_.here(), "a JSR with parameters in FBD is not supported; pass them in tags");
    at_.power = at_.boolean(!at_.is_prescan());
    at_.lower_instruction({"JSR", at_.here(), {attribute(item.node, "Routine"), "0"}});
  }

  static constexpr int kLongestChain = 500;

  Lowering& at_;
  std::deque<Item> items_;
  std::map<std::string, Item*> connectors_;
  /// The element and the output that each link comes from.
  std::map<const Link*, std::pair<Item*, std::string_view>> sources_;
  int depth_ = 0;
};

void Lowering::lower_sheets() {
  Sheets(*this).lower(routine_.node.child("FBDContent"));
}

}  // namespace vplc::st::logix
