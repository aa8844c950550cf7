// Source text, positions in it, and the errors that point at them.
#pragma once

#include <fmt/format.h>

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <tuple>
#include <unordered_set>
#include <vector>

#include "base/level.hpp"
#include "st/syntax/warning.hpp"

namespace vplc::st {

struct Source {
  std::string name;
  std::string text;
};

/// Whether this byte continues a UTF-8 character.
inline bool is_continuation(char byte) {
  return (static_cast<unsigned char>(byte) & 0xC0U) == 0x80U;
}

struct Position {
  std::uint32_t file = 0;  ///< Index into the list of sources.
  std::uint32_t line = 1;
  std::uint32_t column = 1;  ///< In characters, from 1.
  /// Outside text, what names the POU, rung or step, and element: see Diagnostics::within.
  std::uint32_t place = 0;

  /// Moves past one byte of the text.
  void pass(char byte) {
    if (byte == '\n') {
      ++line;
      column = 1;
    } else if (!is_continuation(byte)) {
      ++column;
    }
  }
  bool operator==(const Position&) const = default;
  bool operator<(const Position& other) const {
    return std::tie(file, line, column, place) <
           std::tie(other.file, other.line, other.column, other.place);
  }
};

/// Abandons one declaration or statement. With no message, the cause has been reported already.
struct CompileError {
  Position position;
  std::string message;
  /// Names a feature that is not supported. It is reported once, and hides all ordinary errors.
  bool unsupported = false;
  /// A type or function that nothing declares.
  std::string missing;
};

template <typename... Arguments>
[[noreturn]] void fail(Position position, fmt::format_string<Arguments...> format,
                       Arguments&&... arguments) {
  throw CompileError{position, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

[[noreturn]] inline void fail_declared_twice(std::string_view name, Position position,
                                             Position first) {
  fail(position, "'{}' is already declared on line {}{}", name, first.line,
       first.file == position.file ? "" : " of another file");
}

/// `kind` is "type" or "function", and `names` are those that there are.
[[noreturn]] void fail_unknown(std::string_view kind, std::string_view name, Position position,
                               const std::vector<std::string>& names);

bool is_xml(std::string_view text);

/// Ties an expression to what its author wrote or drew, for those who show the program. Marks are
/// numbered from 1, and change no meaning.
struct Mark {
  Position position;
  /// A variable as it was written, without blanks. Of a named constant, also its value.
  std::string_view path;
  std::string_view constant;
  /// Or an output of the element of a diagram that stands at `position`.
  std::optional<std::uint32_t> output;
  /// Further marks of the same expression.
  std::array<std::uint32_t, 2> also{};
};

/// Ends each line of Diagnostics::changes that concerns programs of the last release too.
inline constexpr std::string_view kNewChange = " (since 0.7.0)";
/// Ends each that the rules before `since` give another meaning.
std::string mark_of_rule(Level since);

class Findings;

/// Collects errors, so that several are reported at once.
class Diagnostics {
 public:
  /// In a survey, all errors go to `findings`. None hides another, and only `throw_if_any` stops.
  explicit Diagnostics(const std::vector<Source>& sources, Findings* findings = nullptr)
      : sources_(sources), findings_(findings) {}

  /// Null outside a survey.
  [[nodiscard]] Findings* findings() const { return findings_; }

  [[nodiscard]] const Source& source_of(Position position) const { return sources_[position.file]; }

  /// Keeps a text that is in no source, for a tree to point into.
  std::string_view keep(std::string_view text) { return *texts_.emplace(text).first; }
  /// Counts text that is taken out of a larger file. Throws InputError past the limit for text.
  void count_text(Position position, std::size_t bytes);
  /// `position`, with a place that is named as that of `outer` and then as `part`.
  Position within(Position outer, Position position, std::string part);
  /// Such as "Main, rung 3, coil Motor". Empty in plain text.
  [[nodiscard]] std::string place_of(Position position) const;
  [[nodiscard]] std::uint32_t outer_of(std::uint32_t place) const { return places_[place].first; }

  /// Until this is called, every mark is 0.
  void keep_marks() { marks_.resize(1); }
  [[nodiscard]] bool keeps_marks() const { return !marks_.empty(); }
  std::uint32_t add_mark(const Mark& mark) {
    if (!keeps_marks()) return 0;
    marks_.push_back(mark);
    return marks_.size() - 1;
  }
  [[nodiscard]] const std::vector<Mark>& marks() const { return marks_; }

  /// Reports what is not supported, and has been left out of a tree that is otherwise whole. That
  /// is still checked, so one run lists each such message, with its count and first place.
  void refuse(Position position, std::string_view message);
  /// Whether ordinary errors are hidden, so that no near name need be looked for.
  [[nodiscard]] bool has_refused() const { return !unsupported_.empty(); }
  /// Throws InputError once there are too many to be worth reading.
  void report(const CompileError& error);

  /// Runs `step` and reports its error, if any. Returns whether it succeeded.
  template <typename Step>
  bool attempt(const Step& step) {
    try {
      step();
      return true;
    } catch (const CompileError& error) {
      report(error);
      return false;
    }
  }

  /// Throws InputError with each error, its line and a caret.
  void throw_if_any();
  /// The same, unless all come from `refuse`.
  void throw_if_broken() {
    if (is_broken_) throw_if_any();
  }
  /// Keeps only one for each position.
  void warn(Position position, const std::string& message);
  /// The same, of a variable with no address. Those of one position share its first wording.
  void warn_of_unwired(Position position, std::string name, Warning::Wording word);
  [[nodiscard]] std::vector<Warning> warnings() const;
  /// Notes an input that has no address.
  void note_unwired(std::string name) { unwired_.push_back(std::move(name)); }
  [[nodiscard]] const std::vector<std::string>& unwired() const { return unwired_; }
  /// Notes a place that release 0.5.0 gave another meaning.
  void note_change(Position position, const std::string& message) {
    changes_.try_emplace(position, message);
  }
  /// The same, if release 0.6.0 did too.
  void note_new_change(Position position, std::string_view message);
  /// Notes a place that the rules before `since` give another meaning.
  void note_new_rule(Level since, Position position, std::string_view message);
  [[nodiscard]] std::vector<std::string> changes() const;
  /// Notes a place that may give other values than in its own tool.
  void note_unconfirmed(Position position, const std::string& message) {
    unconfirmed_.try_emplace(position, message);
  }
  [[nodiscard]] std::vector<std::string> unconfirmed() const { return lines_of(unconfirmed_); }

  /// Throws the first CompileError again, if there is one.
  void throw_first() const {
    if (!errors_.empty()) throw CompileError(errors_.front());
  }

 private:
  void add(const CompileError& error);
  [[nodiscard]] std::string placed(Position position, std::string_view message) const;
  [[nodiscard]] std::string missing_names() const;
  [[nodiscard]] std::string line_of(Position position, std::string_view message) const;
  [[nodiscard]] std::vector<std::string> lines_of(
      const std::map<Position, std::string>& notes) const;

  const std::vector<Source>& sources_;
  Findings* findings_;
  std::vector<CompileError> errors_;
  std::map<Position, Warning> warnings_;
  std::vector<std::string> unwired_;
  std::map<Position, std::string> changes_;
  std::map<Position, std::string> new_changes_;
  std::map<Level, std::map<Position, std::string>> new_rules_;
  std::map<Position, std::string> unconfirmed_;
  /// Where each name of a library is used, and where each message of what is not supported applies.
  std::map<std::string, std::set<Position>> from_libraries_;
  std::map<std::string, std::set<Position>> unsupported_;
  bool is_broken_ = false;
  std::size_t text_bytes_ = 0;
  std::unordered_set<std::string> texts_;
  /// Each with the one that it lies within.
  std::vector<std::pair<std::uint32_t, std::string>> places_{{}};
  std::vector<Mark> marks_;
};

/// Counts one level of recursion for as long as it lives, and refuses to go beyond `limit`.
class NestingGuard {
 public:
  NestingGuard(int& depth, int limit, Position position) : depth_(depth) {
    if (depth >= limit) fail(position, "nested deeper than the limit of {} levels", limit);
    ++depth_;
  }
  ~NestingGuard() { --depth_; }
  NestingGuard(const NestingGuard&) = delete;
  NestingGuard& operator=(const NestingGuard&) = delete;

 private:
  int& depth_;
};

/// Without the blanks at its ends.
std::string_view trimmed(std::string_view text);

/// Names are compared in this form, because letter case has no meaning.
std::string upper(std::string_view text);
/// Makes an identifier of a file's name, with `_` for each sign that none can have.
std::string as_name(std::string_view text);
inline char upper(char letter) {
  return letter >= 'a' && letter <= 'z' ? static_cast<char>(letter - 'a' + 'A') : letter;
}

}  // namespace vplc::st
