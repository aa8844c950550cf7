#pragma once

#include <span>
#include <variant>

#include "base/profinet_station.hpp"
#include "plant/gsdml/attributes.hpp"
#include "plant/gsdml/catalog.hpp"

namespace vplc::plant::gsdml {

/// By a parameter's name: a number, the name of a value or the content of a string, or a flag.
using Settings = std::map<std::string, std::variant<Number, std::string, bool>>;

/// A submodule in its place.
struct Fitted {
  pugi::xml_node item;
  /// It has the `default_records` of `item`, in that order.
  ProfinetSubmodule submodule;
};

/// With the defaults, in the order in which they are to be written. Throws InputError.
std::vector<ProfinetRecord> default_records(pugi::xml_node submodule, const Catalog& catalog);

/// Changes the records. Throws InputError, with the names or values that would be right.
void apply(const Settings& settings, std::span<Fitted> submodules, const Catalog& catalog,
           Used& used);

}  // namespace vplc::plant::gsdml
