// Puts a station together from the modules that an engineer names.
#pragma once

#include "plant/gsdml/parameters.hpp"

namespace vplc::plant::gsdml {

/// An access point, a module or a submodule.
struct Choice {
  /// Its id, name or order number. "none" empties the place. Without one, it is what the file puts
  /// there.
  std::string name;
  /// Its slot or subslot. Without one, it takes the first after the previous choice's that it fits.
  std::optional<std::uint16_t> place;
  Settings parameters;
  std::vector<Choice> submodules;
};

struct Order {
  Choice access_point;
  std::vector<Choice> modules;
};

/// Gives the station its identity and submodules, and returns the shortest cycle that it takes.
/// Throws InputError, which lists what would be right.
Duration assemble(const Catalog& catalog, const Order& order, ProfinetStation& station, Used& used);

}  // namespace vplc::plant::gsdml
