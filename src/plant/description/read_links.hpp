#pragma once

#include "plant/description/table.hpp"
#include "plant/plant.hpp"

namespace vplc::plant {

/// Gathers the [[link]] tables, which may come before the controllers that they name.
class LinkReader {
 public:
  /// `table` is the document, or a later piece of it.
  void read(const Table& table, std::uint32_t lines_before, Level rules);
  /// Gives each controller its ends. Throws InputError.
  void finish(Plant& plant) &&;

 private:
  /// Their `from` and `to` still begin with their controllers' names.
  std::vector<IncomingLink> described_;
};

}  // namespace vplc::plant
