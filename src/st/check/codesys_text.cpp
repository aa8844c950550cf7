// An option of a CODESYS project decides which bytes a STRING has for characters outside ASCII, and
// no export shows it. A program that only passes such text on means the same either way. Any other
// must state the option.
#include <algorithm>

#include "st/check/checker.hpp"
#include "st/check/operations.hpp"

namespace vplc::st {
namespace {

bool is_narrow_string(const Expression& value) {
  return value.type->is(Kind::string) && value.type->character_size() == 1;
}

bool leaves_ascii(const Expression& constant) {
  const std::string& bytes = constant.value.bytes;
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    const bool is_high_byte = at % constant.type->character_size() == 1;
    if (static_cast<unsigned char>(bytes[at]) > (is_high_byte ? 0 : INT8_MAX)) return true;
  }
  return false;
}

}  // namespace

Expression Checker::string_literal(const syntax::Expression& source) {
  const bool depends = has_codesys_corners(source.position);
  const std::uint32_t width = source.text.front() == '"' ? 2 : 1;
  // Written text is in Windows-1252 for the whole program, so the literals of all its files are.
  const bool is_covered = depends || dialect_.strings == Strings::windows_1252;
  const std::string bytes =
      read_string(source.text, source.position, is_covered ? dialect_.strings : Strings::unstated);
  const Type& type = string_type(width, bytes.size() / width);
  Bytes stored(type.size);
  store(type, {.bytes = bytes}, stored);
  Expression value = make_constant(type, load(type, stored), source.position);
  if (depends && leaves_ascii(value))
    (width == 1 ? text_uses_.literals : text_uses_.wide_literals).insert(source.position);
  return value;
}

Expression Checker::with_tail(Expression value, const syntax::Expression& source) {
  if (given_ || !value.type->is(Kind::string) || !has_codesys_corners(source.position))
    return value;
  if (!value.is_constant()) {
    if (!text_uses_.copy && (is_place(value) || value.op == Op::call))
      text_uses_.copy = source.position;
    return value;
  }
  std::string whole;
  if (source.form == syntax::Form::string) {
    whole = read_string(source.text, source.position, dialect_.strings);
  } else if (source.form == syntax::Form::name || source.form == syntax::Form::member) {
    const Bytes bytes = constant_bytes(designator(source)).value_or(Bytes());
    if (!bytes.empty()) whole.assign(bytes.begin(), bytes.end() - value.type->character_size());
  }
  std::string& text = value.value.bytes;
  if (!whole.starts_with(text) || whole.find_first_not_of('\0', text.size()) == std::string::npos)
    return value;
  diagnostics_.note_new_rule(Level::k0_8, source.position,
                             "this now also copies what follows its zero, as in CODESYS");
  text = std::move(whole);
  return value;
}

void Checker::note_text_use(const Expression& value) {
  // No other program could tell the difference.
  module_.copies_whole_strings |=
      has_codesys_corners(value.position) &&
      (value.op == Op::index ? value.operands[0].type->is(Kind::string)
                             : value.op == Op::address && !value.type->is_reference());
  if ((value.op == Op::index || value.op == Op::address) && is_narrow_string(value.operands[0]) &&
      (value.op == Op::index || !value.type->is_reference()))
    text_uses_.counts = true;
}

void Checker::note_text_use(const StandardFunction& function, const StandardCall& call) {
  static const FunctionTable of_text = text_functions();
  if (call.operands.empty() || !call.operands[0].type->is(Kind::string)) return;
  const bool is_narrow = is_narrow_string(call.operands[0]);
  if (function.to != nullptr && function.to->is(Kind::string)) {
    (is_narrow ? text_uses_.counts : text_uses_.narrows) |=
        function.to->character_size() != call.operands[0].type->character_size();
  } else {
    text_uses_.counts |= is_narrow && call.name != "CONCAT" && of_text.contains(call.name);
  }
}

void Checker::note_text_use(const Expression& value, const Type& receiver) {
  text_uses_.counts |= is_narrow_string(value) && receiver.is_text() && value.is_constant() &&
                       value.type->size > receiver.size && leaves_ascii(value);
}

void Checker::require_strings() {
  if (module_.copies_whole_strings && text_uses_.copy) {
    diagnostics_.note_new_rule(Level::k0_8, *text_uses_.copy,
                               "each copy of a string now includes what follows its zero, as in "
                               "CODESYS");
  }
  if (dialect_.strings != Strings::unstated) return;
  std::set<Position> open;
  if (text_uses_.counts) open.merge(text_uses_.literals);
  if (text_uses_.narrows) open.merge(text_uses_.wide_literals);
  if (open.empty()) return;
  diagnostics_.report(
      {*open.begin(),
       "this text is outside ASCII, and the program counts, cuts or converts characters, so it "
       "depends on the project's option of UTF-8 for STRING; set strings = \"windows-1252\" for "
       "the "
       "controller if that is off, or \"utf-8\" if it is on, or give `vplc run` --strings"});
}

}  // namespace vplc::st
