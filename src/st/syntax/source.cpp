#include "st/syntax/source.hpp"

#include <algorithm>
#include <numeric>

#include "base/error.hpp"
#include "st/limits.hpp"
#include "st/syntax/unicode.hpp"

namespace vplc::st {
namespace {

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

std::size_t edit_distance(std::string_view from, std::string_view to) {
  std::vector<std::size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : from) {
    std::size_t diagonal = row[0]++;
    for (std::size_t i = 1; i < row.size(); ++i) {
      const std::size_t replaced = diagonal + (letter == to[i - 1] ? 0 : 1);
      diagonal = row[i];
      row[i] = std::min({replaced, row[i] + 1, row[i - 1] + 1});
    }
  }
  return row.back();
}

}  // namespace

void Diagnostics::report(const CompileError& error) {
  if (error.message.empty()) return;
  if (!errors_.empty() && errors_.back().position == error.position) return;
  errors_.push_back(error);
  if (errors_.size() >= kMaxErrors) throw_if_any();
}

void Diagnostics::throw_if_any() {
  if (errors_.empty()) return;
  std::ranges::stable_sort(errors_, std::less(), &CompileError::position);
  std::vector<std::string> lines;
  for (const auto& [position, message] : errors_) {
    const Source& source = sources_.at(position.file);
    lines.push_back(fmt::format("{}:{}:{}: error: {}\n{}", source.name, position.line,
                                position.column, message, excerpt(source, position)));
  }
  if (errors_.size() >= kMaxErrors)
    lines.push_back(fmt::format("stopped at {} errors", kMaxErrors));
  throw InputError(fmt::to_string(fmt::join(lines, "\n")));
}

std::string upper(std::string_view text) {
  std::string result(text);
  for (char& letter : result) letter = upper(letter);
  return result;
}

std::string suggestion(std::string_view wanted, const std::vector<std::string>& names) {
  const std::string key = upper(wanted);
  std::size_t best = std::min<std::size_t>((key.size() + 2) / 3, 3) + 1;
  std::string result;
  for (const std::string& name : names) {
    const std::size_t distance = edit_distance(key, upper(name));
    if (distance < best && distance < key.size()) {
      best = distance;
      result = fmt::format("; did you mean '{}'?", name);
    }
  }
  return result;
}

}  // namespace vplc::st
