#include "st/front/excerpt.hpp"

#include <filesystem>
#include <optional>

#include "st/front/codesys/application.hpp"
#include "st/front/folders.hpp"
#include "st/front/openplc/openplc.hpp"
#include "st/front/xml/xml_file.hpp"

namespace vplc::st {
namespace {

/// OpenPLC's editor ends each program that it generates with these lines.
Tool tool_of_text(std::string_view text, Tool otherwise) {
  const std::size_t resource =
      text.find("RESOURCE Res0 ON PLC", text.find("CONFIGURATION Config0"));
  return resource != std::string_view::npos ? Tool::openplc : otherwise;
}

}  // namespace

std::vector<Excerpt> excerpts_of(const Source& source, std::uint32_t file,
                                 const Exclusions& excluded, const Dialect& dialect,
                                 Diagnostics& diagnostics) {
  std::vector<Excerpt> excerpts;
  if (is_twincat_project(source.name)) return excerpts;
  if (const bool is_unit = is_openplc_unit(source.name);
      is_unit || is_openplc_project(source.name)) {
    diagnostics.attempt([&] {
      excerpts.push_back(is_unit ? read_openplc_unit(source.text, file, diagnostics)
                                 : read_openplc_project(source.text, file));
    });
    return excerpts;
  }
  if (is_codesys_tasks(source.name)) {
    diagnostics.attempt([&] {
      if (dialect.rules < Level::k0_8) {
        throw CompileError{
            {file},
            "CODESYS's tasks are not supported by the rules of 0.7; give `vplc upgrade --commit` "
            "first",
            true};
      }
      excerpts.push_back(read_codesys_tasks(source.text, file));
      diagnostics.note_new_rule(Level::k0_8, {file},
                                "the tasks here now decide what runs, and how often");
    });
    return excerpts;
  }
  if (!is_xml(source.text)) {
    excerpts.push_back({{{source.text, {file}}},
                        std::filesystem::path(source.name).stem(),
                        tool_of_text(source.text, dialect.tool)});
    return excerpts;
  }
  diagnostics.attempt([&] {
    const XmlFile xml(source.text, file, dialect.tool, dialect.order, dialect.rules);
    const std::string_view kind = xml.root().name();
    if (kind == "TcPlcObject") {
      excerpts = read_twincat(xml, excluded, diagnostics);
    } else if (kind == "project" && !xml.root().child("types").empty()) {
      excerpts = read_plcopen(xml, diagnostics);
    } else {
      xml.refuse_unsupported(xml.root());
      fail(
          xml.position(xml.root()),
          "this kind of XML is not supported; export the project as PLCopen XML, or give TwinCAT's "
          ".TcPOU, .TcGVL and .TcDUT files or their folder");
    }
    for (Excerpt& excerpt : excerpts) excerpt.tool = xml.tool();
  });
  return excerpts;
}

std::vector<Token> tokenize(const Excerpt& excerpt, Diagnostics& diagnostics) {
  std::vector<Token> tokens;
  for (const Passage& passage : excerpt.passages) {
    if (!passage.made && excerpt.passages.size() > 1)
      diagnostics.count_text(passage.start, passage.text.size());
    std::vector<Token> more =
        tokenize(passage.text, passage.start, diagnostics, SIZE_MAX, excerpt.tool);
    if (passage.made) {
      for (Token& token : more) token.position = token.end = passage.start;
    }
    if (passage.code) {
      more.insert(
          more.begin(),
          {TokenKind::code, passage.start, "a diagram", passage.start, {}, passage.code.get()});
    }
    if (tokens.empty()) {
      tokens = std::move(more);
    } else {
      tokens.pop_back();
      tokens.insert(tokens.end(), more.begin(), more.end());
    }
  }
  return tokens;
}

Tool tool_of(const Excerpt& excerpt, const std::vector<Token>& tokens, Diagnostics& diagnostics) {
  Tool shown = excerpt.tool;
  std::optional<Tool> stated;
  for (const Token& token : tokens) {
    const Tool tool = token.attributes.tool;
    if (shown == Tool::unknown) shown = tool;
    if (tool == Tool::unknown || tool == Tool::in_doubt) continue;
    if (stated.value_or(tool) != tool)
      diagnostics.report({token.position, "a file has one {tool}; give this part its own file"});
    stated = tool;
  }
  return stated.value_or(shown);
}

}  // namespace vplc::st
