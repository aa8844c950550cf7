// TwinCAT's .TcPOU, .TcGVL, .TcDUT and .TcIO, which hold the text of its editor's two panes, and
// the tasks in its .TcTTO.
#include "st/front/xml/bodies.hpp"
#include "st/syntax/findings.hpp"

namespace vplc::st {
namespace {

/// Such as `Door.Safe`.
std::string path_of(pugi::xml_node node) {
  const std::string name = node.attribute("Name").value();
  return node.parent().attribute("Name").empty() ? name : path_of(node.parent()) + '.' + name;
}

/// Adds the text of a unit or of one of its members, and then that of the members within.
void add_panes(const XmlFile& xml, pugi::xml_node node, const Exclusions& excluded,
               syntax::Builder& builder, std::vector<Passage>& passages) {
  const auto add = [&](std::string text, pugi::xml_node at) {
    passages.push_back({std::move(text), xml.position(at), true});
  };
  if (const pugi::xml_node declaration = node.child("Declaration")) {
    passages.push_back(xml.text_of(declaration));
  }
  for (const pugi::xml_node body : node.children("Implementation")) {
    passages.push_back(body_passage(xml, body, builder));
  }
  for (const pugi::xml_node part : node) {
    const std::string kind = upper(part.name());
    const bool is_accessor = kind == "GET" || kind == "SET";
    if (kind != "METHOD" && kind != "PROPERTY" && kind != "ACTION" && !is_accessor) continue;
    if (excluded.has_member(path_of(part))) {
      builder.diagnostics().note_new_change(xml.position(part), kNowExcluded);
      continue;
    }
    if (kind == "ACTION") add(fmt::format("ACTION {} :", part.attribute("Name").value()), part);
    if (is_accessor) add(kind, part);
    const auto scope = builder.enter(xml.position(part), part.attribute("Name").value());
    add_panes(xml, part, excluded, builder, passages);
    add("END_" + kind, part);
  }
}

Excerpt read_task(const XmlFile& xml, pugi::xml_node task) {
  const std::string_view name = task.attribute("Name").value();
  Excerpt excerpt;
  excerpt.passages.push_back(
      {fmt::format("CONFIGURATION {} TASK {}(INTERVAL := T#{}us, PRIORITY := {});",
                   syntax::kTaskFiles, name, task.child("CycleTime").text().as_string("0"),
                   task.child("Priority").text().as_string("0")),
       xml.position(task), true});
  for (const pugi::xml_node call : task.children("PouCall")) {
    if (is_visualisation(call.child_value("Name"))) continue;
    excerpt.passages.push_back(
        {fmt::format("PROGRAM {0} WITH {1} : {0};", call.child_value("Name"), name),
         xml.position(call), true});
  }
  if (excerpt.passages.size() == 1) return {{{"", xml.position(task)}}};
  excerpt.passages.push_back({"END_CONFIGURATION", xml.position(task), true});
  return excerpt;
}

Excerpt read_object(const XmlFile& xml, pugi::xml_node object, const Exclusions& excluded,
                    Diagnostics& diagnostics) {
  if (std::string_view(object.name()) == "Task") return read_task(xml, object);
  xml.refuse_unsupported(object);
  for (const pugi::xml_node part : object) xml.refuse_unsupported(part);
  if (object.child("Declaration").empty()) {
    fail(
        xml.position(object),
        "this holds no Structured Text; give the .TcPOU, .TcGVL and .TcDUT files, or their folder");
  }
  Excerpt excerpt{{}, object.attribute("Name").value()};
  syntax::Builder builder(diagnostics, xml.position(object), excerpt.list);
  add_panes(xml, object, excluded, builder, excerpt.passages);
  return excerpt;
}

}  // namespace

std::vector<Excerpt> read_twincat(const XmlFile& xml, const Exclusions& excluded,
                                  Diagnostics& diagnostics) {
  std::vector<Excerpt> excerpts;
  for (const pugi::xml_node object : xml.root()) {
    const bool is_read = diagnostics.attempt(
        [&] { excerpts.push_back(read_object(xml, object, excluded, diagnostics)); });
    if (is_read || diagnostics.findings() == nullptr) continue;
    diagnostics.findings()->lose(object.attribute("Name").value());
    note_unread(object, diagnostics);
  }
  return excerpts;
}

}  // namespace vplc::st
