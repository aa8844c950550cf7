// EXTENDS, IMPLEMENTS, methods, properties and actions. None of their words is reserved.
#include "st/front/text/parser.hpp"
#include "st/front/text/unread.hpp"

namespace vplc::st::syntax {
namespace {

/// A getter returns the property's value, and a setter takes it.
void make_accessor(Pou& accessor, Role role) {
  accessor.role = role;
  if (role == Role::getter || !accessor.result) return;
  accessor.result->section = Section::input;
  accessor.variables.insert(accessor.variables.begin(), std::move(*accessor.result));
  accessor.result.reset();
}

}  // namespace

/// One of these words and then a name, as no statement begins but `Word S= x` and its like.
bool Parser::at_heading(std::initializer_list<std::string_view> words) const {
  return peek().kind == TokenKind::name && peek(1).kind == TokenKind::name && !at("=", 2) &&
         at_any(words);
}

bool Parser::at_member() const {
  return at_heading({"METHOD", "ACTION", "PROPERTY", "PROPERTY_GET", "PROPERTY_SET"});
}

bool Parser::at_member_end() const {
  return at_any(
             {"END_METHOD", "END_ACTION", "END_PROPERTY", "END_GET", "END_SET", "END_INTERFACE"}) &&
         at_stray_name();
}

void Parser::parse_ancestors(Pou& pou) {
  const bool is_interface = pou.kind == PouKind::interface;
  if (!is_interface && at_heading({"EXTENDS"})) {
    take();
    pou.base = parse_type_name();
  }
  if (!at_heading({is_interface ? "EXTENDS" : "IMPLEMENTS"})) return;
  take();
  do {
    // The vendors ask for this one before __QUERYINTERFACE. Here that works on any interface.
    if (at("__SYSTEM") && at(".", 1) && at("IQueryInterface", 2)) {
      next_ += 3;
    } else {
      pou.interfaces.push_back(parse_type_name());
    }
  } while (accept(","));
}

void Parser::parse_members(Pou& owner) {
  while (at_member()) {
    const std::size_t start = next_;
    if (!diagnostics_.attempt([&] { parse_member(owner); })) {
      while (!at_top_level() && !at("END_FUNCTION_BLOCK") && !at("END_PROGRAM")) take();
      if (Findings* const findings = diagnostics_.findings())
        note_unread(std::span(tokens_).subspan(start, next_ - start), *findings);
    }
    while (accept(";")) {
    }
    declare_made_variables(owner);
  }
}

void Parser::parse_member(Pou& owner) {
  Pou member{.kind = PouKind::function,
             .role = Role::method,
             .called_after_init = peek().attributes.after_init};
  const std::string word = upper(take().text);
  member.is_action = word == "ACTION";
  member.modifiers = parse_modifiers();
  member.name = expect_name();
  const bool is_property = word.starts_with("PROPERTY");
  if (is_property && !at(":")) expect(":");
  if (accept(":") && word != "ACTION") member.result = {{member.name}, parse_type()};
  if (word != "PROPERTY") {
    parse_code(member, is_property ? "END_PROPERTY" : "END_" + word);
    if (is_property) make_accessor(member, word == "PROPERTY_GET" ? Role::getter : Role::setter);
    owner.members.push_back(std::move(member));
    return;
  }
  while (accept(";") || parse_section(member.variables)) {
  }
  while (at_any({"GET", "SET"})) {
    const bool is_getter = at("GET");
    Pou accessor = member;
    take();
    if (at_any({"PUBLIC", "PRIVATE", "PROTECTED", "INTERNAL"}) && at_stray_name()) {
      if (at("PRIVATE")) accessor.modifiers.access = Access::owner;
      if (at("PROTECTED")) accessor.modifiers.access = Access::descendants;
      take();
    }
    parse_code(accessor, is_getter ? "END_GET" : "END_SET");
    make_accessor(accessor, is_getter ? Role::getter : Role::setter);
    owner.members.push_back(std::move(accessor));
  }
  if (!accept("END_PROPERTY") && !at_top_level()) fail_expecting("GET, SET or END_PROPERTY");
}

void Parser::parse_code(Pou& member, std::string_view closing) {
  while (accept(";") || parse_section(member.variables)) {
  }
  if (diagnostics_.findings() == nullptr) refuse_unsupported();
  if (!at_member_end()) refuse_misspelt_section();
  member.body = parse_block();
  declare_made_variables(member);
  if (!accept(closing) && !at_top_level() &&
      !at_any({"END_FUNCTION_BLOCK", "END_PROGRAM", "END_INTERFACE"})) {
    expect(closing);
  }
}

}  // namespace vplc::st::syntax
