// Files of the user's own that take the place of a vendor's library. Each has a line {stand_in}, or
// {stand_in 'Library'} for each name that the project qualifies its declarations with.
#pragma once

#include "base/level.hpp"
#include "st/front/text/lexer.hpp"

namespace vplc::st {

inline constexpr std::string_view kStandInMark = "{stand_in";
/// The line that a survey leaves for the engineer to delete.
inline constexpr std::string_view kUnfinishedMark = "{unfinished}";

class StandIns {
 public:
  /// Reports each that is marked as unfinished.
  StandIns(const std::vector<Source>& sources, Level rules, Diagnostics& diagnostics);

  /// Drops the `Library.` before each name that a stand-in for that library declares, or that vplc
  /// has of it. A function or a global keeps the dot, so that no local name or member hides it.
  void unqualify(std::vector<Token>& tokens);
  /// Reports each unit of a stand-in that has no code, and each variable with a library's name.
  void check(const syntax::Tree& user) const;
  [[nodiscard]] bool has(std::uint32_t file) const { return files_.contains(file); }

 private:
  /// Whether the name means one of that library's, and notes it if vplc itself has it.
  bool is_in_library(const std::string& library, const std::string& name, Position position);
  void check_unit(const syntax::Pou& unit, const std::string& name) const;
  void check_names(const std::vector<syntax::Declaration>& declarations) const;

  Diagnostics& diagnostics_;
  /// With whether each is unfinished.
  std::map<std::uint32_t, bool> files_;
  /// The names in each library. All are in capitals.
  std::map<std::string, std::set<std::string>> libraries_;
  /// Those of them that are functions and globals.
  std::set<std::string> functions_and_globals_;
  /// The stand-ins that name their libraries.
  std::set<std::uint32_t> named_;
  /// Whether vplc's own parts of libraries count, and the first place that qualifies each of those.
  bool has_vendors_;
  std::map<std::string, Position> from_vendors_;
  /// The same for the standard libraries, whose names the parser and the checker drop.
  std::map<std::string, Position> from_standard_;
  bool has_scopes_;
};

}  // namespace vplc::st
