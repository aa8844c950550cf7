// PLCopen XML (TC6). Its declarations are elements, which are spelt out here as Structured Text.
#include <map>

#include "st/front/plcopen/nodes.hpp"
#include "st/front/xml/bodies.hpp"
#include "st/syntax/findings.hpp"

namespace vplc::st {
namespace {

using Node = pugi::xml_node;
using plcopen::addition;
using plcopen::get;

template <typename Spell>
std::string listed(Node parent, const char* name, const Spell& spell) {
  std::vector<std::string> items;
  for (const Node item : parent.children(name)) items.push_back(spell(item));
  return fmt::to_string(fmt::join(items, ", "));
}

/// They must be in one passage with the token that they stand before.
std::string pragmas_of(Node owner) {
  std::string text;
  for (const Node attribute : addition(owner, "Attributes")) {
    const std::string_view name = get(attribute, "Name");
    // No other value matters, and any other may hold a brace.
    text += fmt::format("{{attribute '{}' := '{}'}} ", name,
                        name == "pack_mode" ? get(attribute, "Value") : "");
  }
  return text;
}

std::string argument_of(Node assignment) {
  const std::string_view name = assignment.child_value("Name");
  return fmt::format("{}{}{}", name, name.empty() ? "" : " := ", assignment.child_value("Value"));
}

std::string range_of(Node range) {
  return fmt::format("{}..{}", get(range, "lower"), get(range, "upper"));
}

std::string enumerator_of(Node value) {
  const std::string_view number = get(value, "value");
  return fmt::format("{}{}{}", get(value, "name"), number.empty() ? "" : " := ", number);
}

std::string value_in(Node holder) {
  if (const Node array = holder.child("arrayValue")) {
    return fmt::format("[{}]", listed(array, "value", [](Node item) {
                         const std::string_view count = get(item, "repetitionValue");
                         return count.empty() ? value_in(item)
                                              : fmt::format("{}({})", count, value_in(item));
                       }));
  }
  if (const Node structure = holder.child("structValue")) {
    return fmt::format("({})", listed(structure, "value", [](Node item) {
                         return fmt::format("{} := {}", get(item, "member"), value_in(item));
                       }));
  }
  return std::string(get(holder.child("simpleValue"), "value"));
}

bool is_excluded(Node object) {
  return addition(object, "BuildProperties").child("ExcludeFromBuild").text().as_bool();
}

std::string_view kind_of_task(Node task) {
  return addition(task, "TaskSettings").attribute("KindOfTask").as_string("Cyclic");
}

/// A constant stands for an event that is no variable, and is refused.
std::string event_of(Node task) {
  if (kind_of_task(task) != "Cyclic" && kind_of_task(task) != "Freewheeling")
    return ", SINGLE := TRUE";
  const std::string_view single = get(task, "single");
  return single.empty() ? "" : fmt::format(", SINGLE := {}", single);
}

/// TwinCAT writes PT0S, whatever the interval is.
bool has_interval_in_settings(Node task) {
  const std::string_view stated = get(task, "interval");
  return (stated.empty() || stated == "PT0S") && kind_of_task(task) == "Cyclic" &&
         !get(addition(task, "TaskSettings"), "Interval").empty();
}

/// CODESYS writes PT0.02S for T#0.02S.
std::string interval_of(Node task) {
  if (has_interval_in_settings(task)) {
    const Node settings = addition(task, "TaskSettings");
    const std::string_view count = get(settings, "Interval");
    const std::string_view unit = get(settings, "IntervalUnit");
    if (count.find('#') != std::string_view::npos) return std::string(count);
    return fmt::format("T#{}{}", count, unit == "µs" ? "us" : unit);
  }
  const std::string_view text = get(task, "interval");
  if (text.starts_with("PT")) return fmt::format("T#{}", text.substr(2));
  return std::string(text.empty() ? "T#0s" : text);
}

class Reader {
 public:
  Reader(const XmlFile& xml, Diagnostics& diagnostics) : xml_(xml), diagnostics_(diagnostics) {}

  /// Looks everywhere, since CODESYS keeps an application's units in the addData of its resource.
  void visit(Node parent) {
    for (const Node node : parent) {
      if (leaves_out(node)) continue;
      const std::string_view kind = node.name();
      const bool is_read = diagnostics_.attempt([&] {
        if (kind == "pou") return add_pou(node, get(node, "pouType"));
        if (kind == "Interface") return add_pou(node, "INTERFACE");
        if (kind == "dataType") return add_data_type(node);
        if (kind == "globalVars") return begin(node), add_section(node);
        if (kind == "configuration") add_configuration(node, "Exported");
        // TwinCAT keeps its one resource outside any configuration.
        if (kind == "data" && !node.child("resource").empty() && xml_.rules() >= Level::k0_8)
          add_configuration(node, syntax::kTaskFiles);
        if (kind == "configVariable") add_wire(node);
        if (kind == "union") xml_.refuse_unsupported(node);
        visit(node);
      });
      if (!is_read) lose(node);
    }
  }

  std::vector<Excerpt> excerpts;

 private:
  bool leaves_out(Node object) {
    if (!is_excluded(object)) return false;
    diagnostics_.note_new_change(xml_.position(object), kNowExcluded);
    return true;
  }

  void begin(Node node) {
    excerpts.push_back({{{"", xml_.position(node)}}, std::string(get(node, "name"))});
  }

  template <typename... Arguments>
  void add(Node node, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    excerpts.back().passages.push_back(
        {fmt::format(format, std::forward<Arguments>(arguments)...), xml_.position(node), true});
  }

  void add_ancestors(Node owner) {
    // An interface has it as a child of its own.
    const Node own = owner.child("Inheritance");
    if (!own.first_child().empty())
      diagnostics_.note_new_change(xml_.position(own), "this interface now extends its base");
    const Node inheritance = own.empty() ? addition(owner, "Inheritance") : own;
    for (const char* word : {"Extends", "Implements"}) {
      const std::string names =
          listed(inheritance, word, [](Node name) { return name.child_value(); });
      if (!names.empty()) add(inheritance, "{} {}", word, names);
    }
  }

  void add_type_in(Node holder) {
    const Node type = holder.first_child();
    const std::string_view kind = type.name();
    const Node base = type.child("baseType");
    if (kind == "derived") {
      add(type, "{}", get(type, "name"));
    } else if (kind == "array") {
      add(type, "ARRAY[{}] OF", listed(type, "dimension", range_of));
      add_type_in(base);
    } else if (kind == "pointer") {
      add(type, "POINTER TO");
      add_type_in(base);
    } else if (kind == "struct") {
      add(type, "STRUCT");
      add_variables(type);
      add(type, "END_STRUCT");
    } else if (kind == "enum") {
      add(type, "({})", listed(type.child("values"), "value", enumerator_of));
      add_type_in(base);
    } else if (kind.starts_with("subrange")) {
      add_type_in(base);
      add(type, "({})", range_of(type.child("range")));
    } else if (!get(type, "length").empty()) {
      add(type, "{}[{}]", kind, get(type, "length"));
    } else if (!type.empty()) {
      add(type, "{}", upper(kind));
    }
  }

  void add_declaration(Node node, const char* type) {
    const std::string_view address = get(node, "address");
    add(node, "{}{}{} {} {}", pragmas_of(node), get(node, "name"), get(node, "instancePathAndName"),
        address.empty() ? "" : "AT", address);
    add_ancestors(node);
    add(node, ":");
    add_type_in(node.child(type));
    if (const Node arguments = addition(node, "InputAssignments")) {
      add(arguments, "({})", listed(arguments, "InputAssignment", argument_of));
    }
    std::string value = value_in(node.child("initialValue"));
    // OpenPLC's editor, which writes this version, saves a string as it was typed, quoted or not.
    if (!node.child(type).child("string").empty() && !value.empty() && !value.starts_with('\'') &&
        get(xml_.root(), "xmlns").ends_with("tc6_0201")) {
      value = fmt::format("'{}'", value);
    }
    if (!value.empty()) add(node.child("initialValue"), ":= {}", value);
    add(node, ";");
  }

  void add_variables(Node list) {
    for (const Node variable : list.children("variable")) add_declaration(variable, "type");
  }

  void add_section(Node list) {
    static const std::map<std::string_view, std::string_view> sections{
        {"localVars", "VAR"},         {"tempVars", "VAR_TEMP"},    {"inputVars", "VAR_INPUT"},
        {"outputVars", "VAR_OUTPUT"}, {"inOutVars", "VAR_IN_OUT"}, {"externalVars", "VAR_EXTERNAL"},
        {"globalVars", "VAR_GLOBAL"}};
    const auto section = sections.find(list.name());
    if (section == sections.end()) return xml_.refuse_unsupported(list);
    // CODESYS repeats a list whose sections differ, and only the copy says what is retained.
    if (const Node mixed = addition(list, "MixedAttrsVarList")) {
      for (const Node part : mixed) add_section(part);
      return;
    }
    add(list, "{}{}", pragmas_of(list), section->second);
    for (const char* qualifier : {"constant", "retain", "persistent"}) {
      if (list.attribute(qualifier).as_bool()) add(list, "{}", qualifier);
    }
    if (list.attribute("nonretain").as_bool()) add(list, "NON_RETAIN");
    add_variables(list);
    add(list, "END_VAR");
  }

  void add_wire(Node variable) {
    begin(variable);
    add(variable, "VAR_CONFIG");
    add_declaration(variable, "type");
    add(variable, "END_VAR");
  }

  void add_data_type(Node type) {
    begin(type);
    add(type, "TYPE");
    add_declaration(type, "baseType");
    add(type, "END_TYPE");
  }

  void add_heading(Node node, std::string_view word) {
    const Node interface = node.child("interface");
    add(node, "{}{}{}", pragmas_of(node), pragmas_of(interface), word);
    for (const pugi::xml_attribute modifier : addition(interface, "AccessModifiers").attributes()) {
      if (modifier.as_bool()) add(node, "{}", modifier.name());
    }
    add(node, "{}", get(node, "name"));
    add_ancestors(interface);
    add_ancestors(node);
    if (const Node result = interface.child("returnType")) {
      add(result, ":");
      add_type_in(result);
    }
  }

  void add_code(Node node, syntax::Builder& builder) {
    for (const Node list : node.child("interface")) add_section(list);
    add(node, ";");
    for (const Node body : node.children("body")) {
      excerpts.back().passages.push_back(body_passage(xml_, body, builder));
    }
  }

  void add_member(Node member, syntax::Builder& builder) {
    const std::string word = upper(member.name());
    if (word != "METHOD" && word != "PROPERTY" && word != "ACTION") return;
    if (leaves_out(member)) return;
    add_heading(member, word);
    const auto scope = builder.enter(xml_.position(member), std::string(get(member, "name")));
    add_code(member, builder);
    for (const auto& [element, accessor] :
         {std::pair{"GetAccessor", "GET"}, {"SetAccessor", "SET"}}) {
      if (member.child(element).empty() || leaves_out(member.child(element))) continue;
      add(member.child(element), "{}", accessor);
      add_code(member.child(element), builder);
      add(member.child(element), "END_{}", accessor);
    }
    add(member, "END_{}", word);
  }

  void lose(Node unit) {
    if (diagnostics_.findings() == nullptr) return;
    diagnostics_.findings()->lose(get(unit, "name"));
    note_unread(unit, diagnostics_);
  }

  void add_pou(Node pou, std::string_view kind) {
    // A unit that is refused leaves no half of itself to be parsed.
    const std::size_t before = excerpts.size();
    const bool added = diagnostics_.attempt([&] {
      begin(pou);
      add_heading(pou, kind == "functionBlock" ? "FUNCTION_BLOCK" : kind);
      syntax::Builder builder(diagnostics_, xml_.position(pou), get(pou, "name"));
      add_code(pou, builder);
      for (const char* list : {"actions", "Methods", "Properties"}) {
        for (const Node member : pou.child(list)) add_member(member, builder);
      }
      for (const Node data : pou.child("addData")) add_member(data.first_child(), builder);
    });
    if (added) return;
    excerpts.resize(before);
    lose(pou);
  }

  /// CODESYS names only the PROGRAM.
  void add_instances(Node owner, std::string_view task) {
    for (const Node instance : owner.children("pouInstance")) {
      const std::string_view name = get(instance, "name");
      if (is_visualisation(name)) continue;
      const std::string_view type = get(instance, "typeName");
      add(instance, "PROGRAM {} {} {} : {};", name, task.empty() ? "" : "WITH", task,
          type.empty() ? name : type);
    }
  }

  void add_configuration(Node configuration, std::string_view name) {
    const auto is_instance = [](Node node) {
      return std::string_view(node.name()) == "pouInstance";
    };
    if (configuration.find_node(is_instance).empty()) return;
    begin(configuration);
    add(configuration, "CONFIGURATION {}", name);
    if (name == syntax::kTaskFiles) {
      diagnostics_.note_new_rule(Level::k0_8, xml_.position(configuration),
                                 "the tasks here now decide what runs, and how often");
    }
    for (const Node resource : configuration.children("resource")) {
      add(resource, "RESOURCE Each ON PLC");
      for (const Node task : resource.children("task")) {
        const Node first = task.child("pouInstance");
        if (first.empty() || is_excluded(task) ||
            (is_visualisation(get(first, "name")) && first.next_sibling("pouInstance").empty()))
          continue;
        add(task, "TASK {}(INTERVAL := {}, PRIORITY := {}{});", get(task, "name"),
            interval_of(task), task.attribute("priority").as_string("0"), event_of(task));
        if (has_interval_in_settings(task)) {
          diagnostics_.note_new_change(
              xml_.position(task), "this task now runs at its own interval, and not in every scan");
        }
        add_instances(task, get(task, "name"));
      }
      add_instances(resource, "");
    }
    add(configuration, "END_CONFIGURATION");
  }

  const XmlFile& xml_;
  Diagnostics& diagnostics_;
};

}  // namespace

std::vector<Excerpt> read_plcopen(const XmlFile& xml, Diagnostics& diagnostics) {
  Reader reader(xml, diagnostics);
  reader.visit(xml.root());
  return std::move(reader.excerpts);
}

}  // namespace vplc::st
