#include "st/front/text/unread.hpp"

#include "st/syntax/findings.hpp"

namespace vplc::st {

void note_unread(std::span<const Token> tokens, Findings& findings) {
  static const std::set<std::string> headings{"PROGRAM",   "FUNCTION", "FUNCTION_BLOCK", "TYPE",
                                              "INTERFACE", "CLASS",    "METHOD",         "ACTION",
                                              "PROPERTY",  "ABSTRACT", "FINAL",          "PUBLIC",
                                              "PRIVATE",   "INTERNAL", "PROTECTED"};
  bool is_declaring = false;
  std::string before;
  for (std::size_t at = 0; at < tokens.size(); ++at) {
    const std::string word = upper(tokens[at].text);
    const std::string after = at + 1 < tokens.size() ? upper(tokens[at + 1].text) : "";
    if (word == "VAR" || word.starts_with("VAR_") || word == "TYPE") is_declaring = true;
    if (word == "END_VAR" || word == "END_TYPE") is_declaring = false;
    const bool is_listed = after == ":" || after == "AT" || before == "(" || before == "," ||
                           (after == "," && before != ":=");
    if (tokens[at].kind == TokenKind::name &&
        (headings.contains(before) || (is_declaring && is_listed)))
      findings.lose(word);
    const bool ends_simple = word == ";" && before != ";" && !before.starts_with("END_");
    if (!is_declaring &&
        (ends_simple || word == "IF" || word == "CASE" || word == "DO" || word == "REPEAT"))
      findings.skip(1);
    before = word;
  }
}

}  // namespace vplc::st
