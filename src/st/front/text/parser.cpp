// Moving through the tokens.
#include "st/front/text/parser.hpp"

#include <strings.h>

#include <algorithm>

#include "st/front/text/unread.hpp"
#include "st/front/text/unsupported.hpp"
#include "st/syntax/findings.hpp"

namespace vplc::st::syntax {

const Token& Parser::peek(std::size_t ahead) const {
  return tokens_[std::min(next_ + ahead, tokens_.size() - 1)];
}

bool Parser::at(std::string_view word, std::size_t ahead) const {
  const Token& token = peek(ahead);
  return token.text.size() == word.size() && token.kind != TokenKind::type_prefix &&
         strncasecmp(token.text.data(), word.data(), word.size()) == 0;
}

bool Parser::at_any(std::initializer_list<std::string_view> words) const {
  return std::ranges::any_of(words, [this](std::string_view word) { return at(word); });
}

bool Parser::at_top_level() const {
  return peek().kind == TokenKind::end ||
         at_any({"PROGRAM", "FUNCTION", "FUNCTION_BLOCK", "TYPE", "CONFIGURATION", "VAR_GLOBAL",
                 "VAR_CONFIG"}) ||
         at_member() || at_heading({"INTERFACE"});
}

const Token& Parser::take() {
  const Token& token = peek();
  if (token.kind != TokenKind::end) ++next_;
  return token;
}

bool Parser::accept(std::string_view word) {
  if (!at(word)) return false;
  take();
  return true;
}

void Parser::expect(std::string_view word) {
  if (accept(word)) return;
  if (word == ";" && next_ > 0 && tokens_[next_ - 1].end.line < peek().position.line) {
    refuse_foreign_syntax();
    // The next line is probably sound, so carry on with it.
    diagnostics_.report({tokens_[next_ - 1].end, "expected ';' at the end of this line"});
    return;
  }
  fail_expecting(fmt::format("'{}'", word));
}

Name Parser::expect_name() {
  if (peek().kind != TokenKind::name) fail_expecting("a name");
  const Token& token = take();
  return {token.text, token.position};
}

void Parser::fail_expecting(std::string_view wanted) const {
  refuse_foreign_syntax();
  const Token& token = peek();
  if (token.kind == TokenKind::end) fail(token.position, "expected {}, but the text ends", wanted);
  const Token& last = tokens_[next_ > 0 ? next_ - 1 : 0];
  if (token.kind == TokenKind::name && last.kind == TokenKind::number &&
      last.end == token.position) {
    fail(last.position,
         "'{}{:.40}' is not a value; write a time like T#5s, and hexadecimal like 16#FF", last.text,
         token.text);
  }
  fail(token.position, "expected {}, but found {}'{:.40}'", wanted,
       token.kind == TokenKind::keyword ? "the keyword " : "", token.text);
}

/// These words are not reserved, so one counts only where a name could not stand.
void Parser::refuse_unsupported() const {
  const bool word_follows =
      peek(1).kind == TokenKind::name || at("TO", 1) || at("FROM", 1) || at("CONSTANT", 1);
  if (peek().kind != TokenKind::keyword && !(word_follows && peek().kind == TokenKind::name))
    return;
  const bool assigns = at("=", 2) && (at("S", 1) || at("R", 1) || at("REF", 1));
  const std::string word = upper(peek().text);
  if (!assigns && is_unsupported(word)) fail_unsupported(peek().position, word);
}

/// Where parsing has failed, looks for a cause in another tool's language.
void Parser::refuse_foreign_syntax() const {
  const Position position = peek().position;
  const Token& last = tokens_[next_ > 0 ? next_ - 1 : 0];
  const std::string before = upper(last.text);
  if (peek().text.starts_with('"') && (before.starts_with("FUNCTION") || before == "TYPE")) {
    fail_unsupported(position, "#");
  }
  if (at_any({"ACCESS", "DATA_BLOCK", "ORGANIZATION_BLOCK", "IE_VER"})) {
    fail_unsupported(position, upper(peek().text));
  }
  for (const std::string_view word : {"BEGIN", "REGION", "__TRY", "UNION", "LD", "LDN"}) {
    if (before == word && !at("=")) fail_unsupported(last.position, word);
  }
}

void Parser::skip_past_semicolon() {
  while (!at_top_level() && !accept(";")) {
    if (peek().kind == TokenKind::keyword && upper(peek().text).starts_with("END_")) return;
    take();
  }
}

void Parser::parse_file(Tree& tree) {
  while (peek().kind != TokenKind::end) {
    const std::size_t start = next_;
    if (diagnostics_.attempt([&] { parse_top_level(tree); })) continue;
    if (next_ == start) take();
    Findings* const findings = diagnostics_.findings();
    // In a survey, the members of a unit that is lost must not join the one before it.
    while (!at_top_level() || (findings != nullptr && at_member())) take();
    if (findings == nullptr) continue;
    note_unread(std::span(tokens_).subspan(start, next_ - start), *findings);
    if (start == 0) findings->lose(list_);
  }
  tree.type_names.merge(type_names_);
  std::ranges::move(persistent_paths_, std::back_inserter(tree.persistent_paths));
  for (std::size_t index = 0; index < tokens_.size(); ++index) {
    if (tokens_[index].attributes.packing == 0 || used_packings_.contains(index)) continue;
    if (upper(tokens_[index].text) == "FUNCTION_BLOCK") {
      diagnostics_.report({tokens_[index].position,
                           "a pack_mode for a FUNCTION_BLOCK is not supported; leave it out, and "
                           "put the members that must be packed in a STRUCT"});
    }
    diagnostics_.warn(
        tokens_[index].position,
        "the pack_mode before this has no effect; put it before the TYPE of a STRUCT");
  }
}

Expression Parser::parse_value() {
  Expression value = parse_initial_value();
  if (peek().kind != TokenKind::end) fail_expecting("nothing more");
  return value;
}

}  // namespace vplc::st::syntax
