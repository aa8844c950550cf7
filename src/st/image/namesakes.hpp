// Which variable of a changed program continues each one of the program before.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace vplc::st {

/// As in a Tag. Layouts that releases up to 0.4.0 stored have no paths.
struct Naming {
  std::string name;
  std::string path;
};

/// What follows the last dot of a name, in capitals. An address stays whole.
std::string last_word(const std::string& name);

/// For each of `before`, the index of its successor in `after`. None is given twice.
std::vector<std::optional<std::size_t>> find_successors(const std::vector<Naming>& before,
                                                        const std::vector<Naming>& after);

}  // namespace vplc::st
