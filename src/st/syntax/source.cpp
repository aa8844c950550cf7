#include "st/syntax/source.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/suggest.hpp"
#include "st/limits.hpp"
#include "st/syntax/findings.hpp"
#include "st/syntax/unicode.hpp"

namespace vplc::st {
namespace {

constexpr std::string_view kLibraries =
    "vendors' libraries are not supported; add to the program's files the source of ";

std::string_view line_of(std::string_view text, std::uint32_t line) {
  for (; line > 1; --line) text.remove_prefix(text.find('\n') + 1);
  return text.substr(0, text.find_first_of("\r\n"));
}

/// The part of the line around the position, and under it a caret.
std::string excerpt(const Source& source, Position position) {
  constexpr std::uint32_t kReach = 100;
  std::string shown;
  std::string indent;
  std::uint32_t column = 0;
  const std::string_view line = line_of(source.text, position.line);
  const bool is_utf8 = to_utf16(line).has_value();
  for (const char byte : line) {
    if (!is_continuation(byte)) ++column;
    if (column + kReach < position.column || column > position.column + kReach) continue;
    const auto code = static_cast<unsigned char>(byte);
    const bool printable = code >= 0x80 ? is_utf8 : code >= ' ' || byte == '\t';
    if (printable || !is_continuation(byte)) shown += printable ? byte : '?';
    if (column < position.column && !is_continuation(byte)) indent += byte == '\t' ? '\t' : ' ';
  }
  return fmt::format("  {}\n  {}^", shown, indent);
}

std::string count_of(const std::set<Position>& places) {
  return places.size() > 1 ? fmt::format(" (the first of {} places)", places.size()) : "";
}

}  // namespace

bool is_xml(std::string_view text) {
  const std::size_t first = text.find_first_not_of(" \t\r\n\xEF\xBB\xBF");
  return first != std::string_view::npos && text[first] == '<';
}

void fail_unknown(std::string_view kind, std::string_view name, Position position,
                  const std::vector<std::string>& names) {
  const std::string near = suggestion(name, names);
  throw CompileError{position, fmt::format("unknown {} '{}'{}", kind, name, near), false,
                     std::string(name)};
}

void Diagnostics::count_text(Position position, std::size_t bytes) {
  text_bytes_ += bytes;
  if (text_bytes_ > kMaxSourceBytes) {
    throw InputError(
        fmt::format("{}: the Structured Text within the files exceeds the limit of {} bytes",
                    source_of(position).name, kMaxSourceBytes));
  }
}

Position Diagnostics::within(Position outer, Position position, std::string part) {
  position.place = part.empty() ? outer.place : places_.size();
  if (!part.empty()) places_.emplace_back(outer.place, std::move(part));
  return position;
}

std::string Diagnostics::place_of(Position position) const {
  std::string text;
  for (std::uint32_t at = position.place; at != 0; at = places_[at].first)
    text.insert(0, places_[at].second + (text.empty() ? "" : ", "));
  return text;
}

std::string Diagnostics::placed(Position position, std::string_view message) const {
  return fmt::format("{}{}{}", place_of(position), position.place == 0 ? "" : ": ", message);
}

void Diagnostics::refuse(Position position, std::string_view message) {
  const CompileError error{position, std::string(message), true};
  findings_ != nullptr ? findings_->add(error) : add(error);
}

void Diagnostics::report(const CompileError& error) {
  if (findings_ != nullptr) return findings_->add(error);
  if (error.message.empty()) return;
  is_broken_ = true;
  // An editor has saved this, so the name is more likely from a library than mistyped.
  if (!error.missing.empty() && is_xml(sources_.at(error.position.file).text)) {
    if (from_libraries_.size() < kMaxUnsupported)
      from_libraries_[error.missing].insert(error.position);
    const bool has_suggestion = error.message.ends_with('?');
    if (!has_suggestion || !unsupported_.empty()) return refuse(error.position, kLibraries);
  }
  add(error);
}

void Diagnostics::add(const CompileError& error) {
  if (error.unsupported) {
    if (unsupported_.empty()) errors_.clear();
    const auto [entry, is_new] = unsupported_.try_emplace(error.message);
    entry->second.insert(error.position);
    if (!is_new) return;
  } else if (!unsupported_.empty() ||
             (!errors_.empty() && errors_.back().position == error.position)) {
    return;
  }
  errors_.push_back(error);
  if (errors_.size() >= (error.unsupported ? kMaxUnsupported : kMaxErrors)) throw_if_any();
}

std::string Diagnostics::missing_names() const {
  std::vector<std::string> names;
  names.reserve(from_libraries_.size());
  for (const auto& [name, uses] : from_libraries_) names.push_back(name);
  std::string text = fmt::to_string(fmt::join(names, ", "));
  for (const auto& [name, uses] : from_libraries_) {
    const Position first = *uses.begin();
    if (names.size() == 1 && uses.size() == 1) break;
    text += fmt::format("\n  {}:{}:{}: {}{}", source_of(first).name, first.line, first.column,
                        placed(first, name), count_of(uses));
  }
  return text;
}

void Diagnostics::throw_if_any() {
  if (findings_ != nullptr && findings_->has_errors()) throw Findings::End();
  if (errors_.empty()) return;
  for (CompileError& error : errors_) {
    if (error.unsupported) error.position = *unsupported_.at(error.message).begin();
  }
  std::ranges::stable_sort(errors_, std::less(), &CompileError::position);
  std::vector<std::string> lines;
  for (auto [position, message, unsupported, missing] : errors_) {
    if (unsupported)
      message += message == kLibraries ? missing_names() : count_of(unsupported_.at(message));
    const Source& source = sources_.at(position.file);
    lines.push_back(fmt::format("{}:{}:{}: error: {}\n{}", source.name, position.line,
                                position.column, placed(position, message),
                                excerpt(source, position)));
  }
  if (errors_.size() >= (unsupported_.empty() ? kMaxErrors : kMaxUnsupported))
    lines.push_back(fmt::format("stopped at {} errors", errors_.size()));
  throw InputError(fmt::to_string(fmt::join(lines, "\n")));
}

void Diagnostics::warn(Position position, const std::string& message) {
  warnings_.try_emplace(position, Warning{.word = [message](auto) { return message; }});
}

void Diagnostics::warn_of_unwired(Position position, std::string name, Warning::Wording word) {
  const auto [found, is_new] = warnings_.try_emplace(position, Warning{.word = std::move(word)});
  if (is_new || !found->second.unwired.empty()) found->second.unwired.push_back(std::move(name));
}

std::vector<Warning> Diagnostics::warnings() const {
  std::vector<Warning> warnings;
  warnings.reserve(warnings_.size());
  for (const auto& [position, warning] : warnings_)
    warnings.emplace_back(warning).place = line_of(position, "");
  return warnings;
}

void Diagnostics::note_new_change(Position position, std::string_view message) {
  new_changes_.try_emplace(position, fmt::format("{}{}", message, kNewChange));
}

std::string mark_of_rule(Level since) {
  return fmt::format(" (since {}.0)", name_of(since));
}

void Diagnostics::note_new_rule(Level since, Position position, std::string_view message) {
  new_rules_[since].try_emplace(position, fmt::format("{}{}", message, mark_of_rule(since)));
}

std::vector<std::string> Diagnostics::changes() const {
  std::vector<std::string> lines = lines_of(changes_);
  std::ranges::move(lines_of(new_changes_), std::back_inserter(lines));
  for (const auto& [since, notes] : new_rules_)
    std::ranges::move(lines_of(notes), std::back_inserter(lines));
  return lines;
}

std::vector<std::string> Diagnostics::lines_of(const std::map<Position, std::string>& notes) const {
  std::vector<std::string> lines;
  lines.reserve(notes.size());
  for (const auto& [position, message] : notes) lines.push_back(line_of(position, message));
  return lines;
}

std::string Diagnostics::line_of(Position position, std::string_view message) const {
  return fmt::format("{}:{}:{}: {}", sources_.at(position.file).name, position.line,
                     position.column, placed(position, message));
}

std::string_view trimmed(std::string_view text) {
  constexpr std::string_view kBlanks = " \t\r\n";
  text.remove_prefix(std::min(text.find_first_not_of(kBlanks), text.size()));
  return text.substr(0, text.find_last_not_of(kBlanks) + 1);
}

std::string as_name(std::string_view text) {
  std::string name;
  for (const unsigned char sign : text) {
    if (sign > INT8_MAX) {
      name += fmt::format("x{:02X}", sign);
    } else {
      name += std::isalnum(sign) != 0 ? static_cast<char>(sign) : '_';
    }
  }
  return name.empty() || std::isdigit(name[0]) != 0 ? '_' + name : name;
}

std::string upper(std::string_view text) {
  std::string result(text);
  for (char& letter : result) letter = upper(letter);
  return result;
}

}  // namespace vplc::st
