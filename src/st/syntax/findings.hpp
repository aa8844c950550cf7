// All that a survey learns while the compiler goes on past its errors.
#pragma once

#include <functional>

#include "st/syntax/gaps.hpp"

namespace vplc::st {

class Findings {
 public:
  /// Thrown where the compiler cannot go on with a program that has errors.
  struct End {};

  struct Error {
    std::string message;
    bool is_unsupported = false;
  };

  /// Counts one statement or rung. An error while it lasts, outside any inner one, is its own.
  class Statement {
   public:
    /// Does nothing if `findings` is null.
    Statement(Findings* findings, Position position);
    ~Statement();
    Statement(const Statement&) = delete;
    Statement& operator=(const Statement&) = delete;

    [[nodiscard]] bool has_failed() const { return is_sound_ != nullptr && !*is_sound_; }

   private:
    Findings* findings_;
    bool* is_sound_ = nullptr;
    bool* outer_ = nullptr;
  };

  /// Keeps one error for each position. One with no message only fails the present statement.
  void add(const CompileError& error);
  /// Notes a use of a name that nothing declares, which may begin with that of a library.
  Gap& miss(syntax::Name name);
  /// Null unless it has been missed.
  Gap* find_gap(std::string_view name);
  /// Notes a name that a part which could not be read may declare, so its uses are no news.
  void lose(std::string_view name) { lost_.insert(upper(name)); }
  [[nodiscard]] bool is_lost(std::string_view name) const { return lost_.contains(upper(name)); }
  /// Counts the statements of such a part.
  void skip(std::size_t statements) { skipped_ += statements; }

  [[nodiscard]] bool has_errors() const { return has_errors_; }
  [[nodiscard]] bool has_lost() const { return !lost_.empty(); }
  [[nodiscard]] const std::map<Position, Error>& errors() const { return errors_; }
  /// By their names in capitals.
  [[nodiscard]] const std::map<std::string, Gap>& gaps() const { return gaps_; }
  [[nodiscard]] std::size_t statements() const { return is_sound_.size() + skipped_; }
  [[nodiscard]] std::size_t sound_statements() const;
  [[nodiscard]] std::set<Position> counted() const;
  /// Takes what is not the project's own code out of these counts.
  void keep_statements_if(const std::function<bool(Position)>& is_own);

  /// Keeps what `diagnostics` call the places of errors and gaps, for `place_of`.
  void name_places(const Diagnostics& diagnostics);
  [[nodiscard]] const std::string& place_of(Position position) const {
    return places_.at(position.place);
  }

 private:
  [[nodiscard]] bool follows_from_loss(std::string_view message) const;

  std::map<Position, Error> errors_;
  std::map<std::string, Gap> gaps_;
  std::set<std::string> lost_;
  std::map<Position, bool> is_sound_;
  std::map<std::uint32_t, std::string> places_;
  bool* present_ = nullptr;
  std::size_t skipped_ = 0;
  bool has_errors_ = false;
};

}  // namespace vplc::st
