#pragma once

#include "plant/plant.hpp"
#include "plant/table.hpp"

namespace vplc::plant {

/// Gathers the [[link]] tables, which may come before the controllers that they name.
class LinkReader {
 public:
  /// `table` is the document, or a later piece of it.
  void read(const Table& table, std::uint32_t lines_before);
  /// Gives each controller its ends. Throws InputError.
  void finish(Plant& plant) &&;

 private:
  struct Described {
    /// Its `from` and `to` still begin with their controllers' names.
    IncomingLink link;
    std::uint32_t line = 0;
  };

  std::vector<Described> described_;
};

}  // namespace vplc::plant
