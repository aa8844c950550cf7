// The Structured Text that a file holds, whichever tool saved it.
#pragma once

#include "st/dialect.hpp"
#include "st/front/diagram/diagram.hpp"
#include "st/front/text/lexer.hpp"
#include "st/front/twincat/exclusions.hpp"
#include "st/syntax/tool.hpp"

namespace vplc::st {

struct Passage {
  std::string text;
  Position start;
  /// Made from XML elements, so all of it stands at `start`.
  bool made = false;
  /// Statements in place of text, which the parser takes away, and what they were made from.
  std::shared_ptr<syntax::Code> code;
  std::vector<diagram::Diagram> diagrams;
};

/// Whole declarations, in passages that are parsed as one text.
struct Excerpt {
  std::vector<Passage> passages;
  /// The name that qualifies its globals.
  std::string list;
  Tool tool = Tool::unknown;
};

/// Tells the kind of file by its content.
std::vector<Excerpt> excerpts_of(const Source& source, std::uint32_t file,
                                 const Exclusions& excluded, const Dialect& dialect,
                                 Diagnostics& diagnostics);
/// The tokens point into `excerpt`.
std::vector<Token> tokenize(const Excerpt& excerpt, Diagnostics& diagnostics);
/// What a pragma among its `tokens` states, or else what the file shows. Reports two that disagree.
Tool tool_of(const Excerpt& excerpt, const std::vector<Token>& tokens, Diagnostics& diagnostics);

}  // namespace vplc::st
