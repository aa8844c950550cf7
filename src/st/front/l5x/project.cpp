#include "st/front/l5x/project.hpp"

#include <algorithm>
#include <cmath>

#include "base/number.hpp"
#include "st/front/l5x/call_graph.hpp"
#include "st/front/l5x/reach.hpp"
#include "st/front/l5x/stated_tags.hpp"

namespace vplc::st::logix {
namespace {

constexpr std::string_view kProtected =
    "protected source cannot be read; unlock it, and export it without encoding";
constexpr std::string_view kUnfinished =
    "this has an online edit that is not finished; finalize or cancel it";

void note_instruction(Routine& routine, const Element& element) {
  const std::string name = upper(element.name);
  routine.instructions.insert(name);
  if (name == "SBR") routine.inputs = element.operands;
  if (name == "RET" && !element.operands.empty()) routine.results.push_back(element.operands);
  routine.has_zones |= name == "MCR";
  routine.may_break |= name == "BRK";
  if ((name == "JSR" || name == "FOR") && !element.operands.empty())
    routine.calls.push_back({element.operands[0], name == "FOR"});
  for (const Series& leg : element.legs) {
    for (const Element& each : leg) note_instruction(routine, each);
  }
}

void note_calls(Routine& routine, const syntax::Block& body) {
  for (const syntax::Statement& statement : body) {
    if (statement.kind == StatementKind::call) note_instruction(routine, instruction_of(statement));
    for (const syntax::Branch& branch : statement.branches) note_calls(routine, branch.body);
    note_calls(routine, statement.body);
  }
}

void note_blocks(Routine& routine) {
  for (const pugi::xml_node sheet : routine.node.child("FBDContent")) {
    for (const pugi::xml_node node : sheet) {
      const std::string_view kind = node.name();
      if (kind == "JSR") routine.calls.push_back({attribute(node, "Routine")});
      if (kind == "Block") routine.instructions.insert(upper(attribute(node, "Type")));
      if (kind == "AddOnInstruction") routine.instructions.insert(upper(attribute(node, "Name")));
    }
  }
}

void keep_error(std::optional<CompileError>& kept, const std::function<void()>& step) try {
  step();
} catch (const CompileError& error) {
  kept = error;
}

/// Empty unless the module sits in a chassis or on a rail.
std::string_view slot_of(pugi::xml_node module) {
  const pugi::xml_node port = module.child("Ports").find_child_by_attribute("Upstream", "true");
  const std::string_view address = attribute(port, "Address");
  const bool is_network = upper(attribute(port, "Type")).ends_with("NET");
  return !is_network && parse_number<unsigned>(address) ? address : "";
}

/// An older export shows an I1 or an O2 only in the name of the tag's type.
std::string suffix_of(pugi::xml_node connection, const std::string& side,
                      const std::string& usual) {
  const pugi::xml_node data =
      connection.child(side.c_str()).find_child_by_attribute("Format", "Decorated");
  std::string_view shown = attribute(data.first_child(), "DataType");
  shown = shown.substr(0, shown.rfind(':'));
  shown.remove_prefix(shown.rfind(':') + 1);
  const std::string own =
      shown.size() == 2 && shown.starts_with(usual) ? std::string(shown) : usual;
  return connection.attribute((side + "Suffix").c_str()).as_string(own.c_str());
}

}  // namespace

Duration rate_of(pugi::xml_node task) {
  constexpr double kLongest = 2e6;
  const double milliseconds = task.attribute("Rate").as_double();
  const bool is_valid = milliseconds > 0 && milliseconds <= kLongest;
  return std::chrono::microseconds(is_valid ? std::llround(milliseconds * 1000) : 0);
}

Project::Project(const XmlFile& file, Diagnostics& reports, const Dialect& dialect)
    : xml(file),
      rules(dialect.rules),
      diagnostics(reports),
      types(file, reports, rules),
      left_out_(dialect.left_out) {
  const pugi::xml_node root = xml.root().child("Controller");
  if (root.empty()) fail(xml.position(xml.root()), "this export has no Controller");
  controller = {"Controller", xml.position(root), root};
  for (const pugi::xml_node module : root.child("Modules").children("Module"))
    attempt([&] { read_module(module); });
  read_tags(controller, "");
  add_stated_tags(*this, dialect);
  const pugi::xml_node definitions = root.child("AddOnInstructionDefinitions");
  refuse_each(definitions, "EncodedData", kProtected);
  for (const pugi::xml_node node : definitions.children("AddOnInstructionDefinition"))
    attempt([&] { read_add_on(node); });
  for (const pugi::xml_node node : root.child("Programs").children("Program")) {
    attempt([&] {
      Scope& program = add_scope(programs, node);
      read_tags(program, fmt::format("Program:{}.", program.name));
      read_routines(program);
    });
  }
  refuse_each(root.child("ParameterConnections"), "ParameterConnection",
              "connections of program parameters are not supported; use a controller tag");
  attempt([&] { check_left_out(); });
  find_reach(*this);
  const auto needs_caller = [](const auto& entry) {
    return std::ranges::any_of(entry.second.routines, [](const auto& routine) {
      return routine.second.instructions.contains("LDLG");
    });
  };
  tells_caller = rules >= Level::k0_8 && (std::ranges::any_of(add_ons, needs_caller) ||
                                          std::ranges::any_of(programs, [](const auto& entry) {
                                            return entry.second.fault_routine != nullptr;
                                          }));
}

bool Project::leaves_out(pugi::xml_node task) const {
  return std::ranges::any_of(left_out_, [&](const std::string& name) {
    return upper(name) == upper(attribute(task, "Name"));
  });
}

void Project::check_left_out() {
  for (const std::string& name : left_out_) {
    const pugi::xml_node task = controller.node.child("Tasks").find_child(
        [&](pugi::xml_node each) { return upper(attribute(each, "Name")) == upper(name); });
    if (attribute(task, "Class") != "Safety")
      refuse(controller.position, "`leave_out` names '{}', which is no safety task here", name);
  }
}

void Project::attempt(const std::function<void()>& step) try {
  step();
} catch (const CompileError& error) {
  if (trial != nullptr) {
    if (!*trial || (*trial)->message.empty()) *trial = error;
    return;
  }
  is_sound = false;
  error.unsupported ? diagnostics.refuse(error.position, error.message) : diagnostics.report(error);
}

void Project::refuse_each(pugi::xml_node list, const char* element, std::string_view message) {
  for (const pugi::xml_node node : list.children(element))
    diagnostics.refuse(xml.position(node), message);
}

Scope& Project::add_scope(std::map<std::string, Scope>& scopes, pugi::xml_node node) {
  const std::string name(attribute(node, "Name"));
  const Position position = diagnostics.within({}, xml.position(node), name);
  require_name(name, position);
  const auto [entry, is_new] = scopes.try_emplace(upper(name), Scope{name, position, node});
  if (!is_new) fail_declared_twice(name, position, entry->second.position);
  return entry->second;
}

void Project::read_add_on(pugi::xml_node node) {
  if (node.child("Parameters").empty()) return;  // It is only named, so each call is refused.
  const DataType& instance = types.find(attribute(node, "Name"), xml.position(node));
  Scope& scope = add_scope(add_ons, node);
  scope.instance = &instance;
  std::optional<CompileError> error;
  for (const pugi::xml_node parameter : node.child("Parameters")) {
    if (attribute(parameter, "Usage") != "InOut") continue;
    if (!attribute(parameter, "AliasFor").empty())
      fail(xml.position(parameter), "an InOut parameter cannot be an alias");
    Tag& tag = scope.tags.add(types.read_any_tag(parameter));
    tag.variable = "InOut:" + tag.name;
    std::string objection = objection_to(*tag.type);
    if (objection.empty() || error) continue;
    if (rules >= Level::k0_8 && tag.type->name.find(':') != std::string::npos)
      objection += "; give a module's tag this type in the controller's `tags`, with its members";
    error = {tag.position, std::move(objection), true};
  }
  read_routines(scope);
  if (!error) return;
  if (scope.routines.empty()) throw CompileError(*error);
  for (auto& [key, routine] : scope.routines) routine.error = error;
}

void Project::read_tags(Scope& scope, const std::string& prefix) {
  for (const pugi::xml_node node : scope.node.child("Tags").children("Tag")) {
    attempt([&] {
      Tag& tag = scope.tags.add(types.read_tag(node));
      tag.variable = prefix + tag.name;
      tag.is_connected = attribute(node, "TagType") == "Consumed" ||
                         (!left_out_.empty() && (attribute(node, "Class") == "Safety" ||
                                                 attribute(scope.node, "Class") == "Safety"));
      refuse_each(node.child("AlarmConditions"), "AlarmCondition",
                  "alarms on tags are not supported; raise them in the SCADA system");
      if (attribute(node, "Usage") == "InOut")
        refuse(tag.position, "InOut parameters of programs are not supported; use an alias");
    });
  }
}

void Project::read_module(pugi::xml_node module) {
  const std::string_view parent = attribute(module, "ParentModule");
  const std::string_view slot = slot_of(module);
  const std::string stem = slot.empty() ? fmt::format("{}:", attribute(module, "Name"))
                                        : fmt::format("{}:{}:", parent, slot);
  if (const std::string name = module_tag(attribute(module, "Name")); !name.starts_with(':')) {
    const Position position = xml.position(module);
    const DataType& type = types.find("MODULE", position);
    Tag& tag = controller.tags.add({.name = name,
                                    .type = &type,
                                    .position = position,
                                    .variable = name,
                                    .is_connected = true});
    constexpr int kInhibited = 4;
    if (module.attribute("Inhibited").as_bool())
      tag.presets[type.members.find("Mode")->offset] = kInhibited;
  }
  const pugi::xml_node communications = module.child("Communications");
  add_module_tag(stem + "C", communications.child("ConfigTag"));
  for (const pugi::xml_node connection : communications.child("Connections")) {
    const bool is_status = attribute(connection, "Type") == "DiagnosticInput" ||
                           attribute(connection, "Name") == "Status";
    add_module_tag(stem + suffix_of(connection, "InputTag", is_status ? "S" : "I"),
                   connection.child("InputTag"));
    add_module_tag(stem + suffix_of(connection, "OutputTag", "O"), connection.child("OutputTag"));
    // With a rack connection, its tags are parts of its adapter's.
    for (const auto& [element, suffix] : {std::pair("InAliasTag", "I"), {"OutAliasTag", "O"}}) {
      const Tag* rack = controller.tags.find(fmt::format("{}:{}", parent, suffix));
      if (connection.child(element).empty() || rack == nullptr || rack->type == nullptr) continue;
      const char* member = rack->type->members.find("Slot") != nullptr ? "Slot" : "Data";
      controller.tags.add({.name = stem + suffix,
                           .position = xml.position(connection),
                           .alias_for = fmt::format("{}.{}[{}]", rack->name, member, slot),
                           .variable = stem + suffix});
    }
  }
}

void Project::add_module_tag(const std::string& name, pugi::xml_node node) {
  const pugi::xml_node value = node.find_child_by_attribute("Format", "Decorated").first_child();
  if (value.empty() || name.starts_with(':') || controller.tags.find(name) != nullptr) return;
  const Position position = xml.position(node);
  controller.tags.add({.name = name,
                       .type = &types.find(attribute(value, "DataType"), position),
                       .position = position,
                       .node = node,
                       .variable = name,
                       .is_connected = true});
}

void Project::read_routines(Scope& scope) {
  refuse_each(scope.node.child("Routines"), "EncodedData", kProtected);
  for (const pugi::xml_node node : scope.node.child("Routines").children("Routine")) {
    if (attribute(node, "Use") == "Reference") continue;
    const std::string_view name = attribute(node, "Name");
    const Position position =
        diagnostics.within(scope.position, xml.position(node), fmt::format("routine {}", name));
    const auto [entry, is_new] = scope.routines.try_emplace(
        upper(name),
        Routine{fmt::format("{}{}{}", scope.name, scope.instance != nullptr ? "//" : "/", name),
                position, node});
    Routine& routine = entry->second;
    if (!is_new) fail_declared_twice(name, position, routine.position);
    const std::string_view type = node.attribute("Type").as_string("RLL");
    keep_error(routine.error, [&] {
      if (type == "RLL") return read_rungs(routine, node.child("RLLContent"));
      if (type == "FBD" && rules >= Level::k0_8) {
        if (!node.child("FBDContent").next_sibling("FBDContent").empty())
          refuse(position, "{}", kUnfinished);
        return note_blocks(routine);
      }
      if (type != "ST") {
        refuse(position, "Logix routines in {} are not supported; rewrite them in ladder or ST",
               type);
      }
      if (!node.child("STContent").next_sibling("STContent").empty())
        refuse(position, "{}", kUnfinished);
      read_lines(routine, node.child("STContent"));
    });
  }
  follow_calls(scope);
}

std::string_view Project::keep_code(std::string_view text) {
  const std::string code = upper(text);
  reads_flags |= code.find("S:N") != std::string::npos || code.find("S:Z") != std::string::npos;
  return diagnostics.keep(text);
}

void Project::read_rungs(Routine& routine, pugi::xml_node content) {
  for (const pugi::xml_node node : content.children("Rung")) {
    const Passage text = xml.text_of(node.child("Text").empty() ? node : node.child("Text"));
    const auto number = node.attribute("Number").as_ullong(routine.rungs.size());
    Rung& rung = routine.rungs.emplace_back(
        Rung{diagnostics.within(routine.position, text.start, fmt::format("rung {}", number)),
             node.child_value("Comment")});
    keep_error(rung.error, [&] {
      if (!is_running_version(node, rung.position)) return;
      rung.elements = parse_rung(keep_code(text.text), rung.position);
    });
    for (const Element& element : rung.elements) note_instruction(routine, element);
  }
}

/// An edit that has been accepted but not assembled leaves both versions in the export. The
/// program's TestEdits says which of them its controller ran.
bool Project::is_running_version(pugi::xml_node rung, Position position) {
  const std::string_view type = rung.attribute("Type").as_string("N");
  if (type == "N") return true;
  const pugi::xml_attribute tests = rung.parent().parent().parent().parent().attribute("TestEdits");
  const bool is_new = type == "I" || type == "IR";
  if (rules < Level::k0_8 || tests.empty() || !(is_new || type == "D" || type == "R"))
    refuse(position, "{}", kUnfinished);
  const bool runs = is_new == tests.as_bool();
  diagnostics.warn(position, fmt::format("this is part of an online edit that is not assembled; as "
                                         "in its controller, it {}",
                                         runs ? "runs" : "does not run"));
  diagnostics.note_unconfirmed(position,
                               "no recording confirms which version of an edited rung runs; "
                               "assemble or cancel the edits, and export again");
  return runs;
}

void Project::read_lines(Routine& routine, pugi::xml_node content) {
  routine.language = Language::text;
  std::string text;
  for (const pugi::xml_node node : content.children("Line")) {
    Passage line = xml.text_of(node);
    text += (routine.lines.empty() ? "" : "\n") + line.text;
    for (auto left = std::ranges::count(line.text, '\n'); left >= 0; --left, ++line.start.line) {
      routine.lines.push_back(diagnostics.within(routine.position, line.start,
                                                 fmt::format("line {}", routine.lines.size() + 1)));
    }
  }
  if (!content.text().empty()) fail(routine.position, "this has text outside its Line elements");
  routine.text = keep_code(text);
  try {
    routine.statements = parse_text(routine.text, {.line = 0});
  } catch (CompileError& error) {
    error.position = routine.lines.at(error.position.line);
    throw;
  }
  note_calls(routine, routine.statements);
}

}  // namespace vplc::st::logix
