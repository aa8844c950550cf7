// The names that a part of a tree has in it, whatever they turn out to mean.
#pragma once

#include "st/syntax/tree.hpp"

namespace vplc::st::syntax {

/// All are in capitals.
struct Mentions {
  void add(const Expression& expression);
  void add(const Block& block);
  void add(const Declaration& declaration);
  /// With its members, but for its actions.
  void add(const Pou& unit);
  /// Its globals, tasks and wires.
  void add_roots(const Tree& tree);

  std::set<std::string> all;
  /// Those that are called with no instance before them.
  std::set<std::string> called;

 private:
  void add(const TypeSpec& type);
};

}  // namespace vplc::st::syntax
