#include "st/front/xml/bodies.hpp"

#include "st/front/plcopen/drawing.hpp"
#include "st/front/sfc/plcopen_chart.hpp"
#include "st/front/sfc/twincat_chart.hpp"
#include "st/front/text/unsupported.hpp"
#include "st/front/twincat/cfc.hpp"
#include "st/front/twincat/networks.hpp"

namespace vplc::st {
namespace {

/// The element that names the language, if the body is not empty.
pugi::xml_node language_of(pugi::xml_node holder) {
  // CODESYS exports a CFC as an empty ST, with the chart beside it.
  for (const pugi::xml_node data : holder.child("addData")) {
    if (is_unsupported(XmlFile::word_of(data.first_child()))) return data.first_child();
  }
  return holder.find_child([](pugi::xml_node part) {
    const std::string_view name = part.name();
    return name != "addData" && name != "documentation";
  });
}

}  // namespace

syntax::Block read_body(const XmlFile& xml, pugi::xml_node holder, syntax::Builder& builder) {
  const pugi::xml_node body = language_of(holder);
  const std::string word = XmlFile::word_of(body);
  if (holder.first_child().empty()) return {};
  if (word == "<ST>") {
    const Passage code = xml.text_of(body);
    // It is an inline action, and so among no passages.
    if (builder.diagnostics().keeps_marks()) {
      builder.keep(diagram::Diagram{
          .networks = {""},
          .elements = {{diagram::Kind::code, builder.here(), std::string(trimmed(code.text))}}});
    }
    return builder.statements(code);
  }
  if (word == "<LD>" || word == "<FBD>") return lower(read_drawing(xml, body, builder), builder);
  if (word == "<SFC>" && body.child("XmlArchive").empty())
    return sfc::read_plcopen_chart(xml, body, builder);
  if (word == "<SFC>") return sfc::read_twincat_chart(xml, body, builder);
  if (word == "<NWL>") return diagram::lower(read_networks(xml, body, builder), builder);
  if (word == "<CFC>" && !body.child("XmlArchive").empty() && xml.rules() >= Level::k0_8)
    return diagram::lower(read_cfc(xml, body, builder), builder);
  const auto scope = builder.enter(xml.position(body.empty() ? holder : body), "");
  note_unread(holder, builder.diagnostics());
  builder.diagnostics().refuse(builder.here(),
                               why_unsupported(is_unsupported(word) ? word : "<CFC>"));
  return {};
}

Passage body_passage(const XmlFile& xml, pugi::xml_node holder, syntax::Builder& builder) {
  const pugi::xml_node body = language_of(holder);
  if (XmlFile::word_of(body) == "<ST>") return xml.text_of(body);
  return builder.finish(read_body(xml, holder, builder));
}

}  // namespace vplc::st
