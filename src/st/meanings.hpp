// Whose meanings a program has been given, for `vplc check`.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "st/syntax/tool.hpp"

namespace vplc::st {

class Program;

struct Meanings {
  /// The names of its files. Empty for an export of Logix.
  std::map<Tool, std::vector<std::string>> files;
  /// "file:line:column: cause" for each place that may give other values than in its own tool.
  std::vector<std::string> unconfirmed;

  /// Such as "the meanings of OpenPLC and Beremiz, but those of the standard in extra.st".
  [[nodiscard]] std::string describe() const;
};

/// Takes what `compile` gave.
const Meanings& meanings_of(const Program& program);

}  // namespace vplc::st
