// Which variable of a changed program continues each one of the program before.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace vplc::st {

struct Tag;

struct Naming {
  /// These two are as in a Tag. Members have no paths, nor have layouts of releases up to 0.4.0.
  std::string name;
  std::string path;
  /// The PROGRAM that declares it, if one does.
  std::string unit;
  /// As in syntax::Declaration.
  std::vector<std::string> keys;
  /// Of a located variable, its area and first bit. That tells apart those that have one path.
  std::string address;
};

Naming naming_of(const Tag& tag);

/// For each old variable, the index of its successor among the new ones. None is given twice.
using Successors = std::vector<std::optional<std::size_t>>;

/// What follows the last dot of a name, in capitals. An address stays whole.
std::string last_word(const std::string& name);

/// Whether the compiler has made that variable, for a state that the source does not name.
bool is_hidden(const std::string& name);

Successors find_successors(std::vector<Naming> before, const std::vector<Naming>& after);
/// The same for the members of one instance or structure.
Successors find_successors_within(const std::vector<Naming>& before,
                                  const std::vector<Naming>& after);
/// Whether some hidden state has no successor only because several are alike.
bool leaves_doubt(const std::vector<Naming>& before, const std::vector<Naming>& after,
                  const Successors& successors);

}  // namespace vplc::st
