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
  /// has of it.
  void unqualify(std::vector<Token>& tokens);
  /// Reports each unit of a stand-in that has no code, and each variable with a library's name.
  void check(const syntax::Tree& user) const;
  [[nodiscard]] bool has(std::uint32_t file) const { return files_.contains(file); }

 private:
  void check_unit(const syntax::Pou& unit, const std::string& name) const;
  void check_names(const std::vector<syntax::Declaration>& declarations) const;

  Diagnostics& diagnostics_;
  /// With whether each is unfinished.
  std::map<std::uint32_t, bool> files_;
  /// The names in each library. All are in capitals.
  std::map<std::string, std::set<std::string>> libraries_;
  /// Whether vplc's own parts of libraries count, and the first place that qualifies each of those.
  bool has_vendors_;
  std::map<std::string, Position> from_vendors_;
};

}  // namespace vplc::st
