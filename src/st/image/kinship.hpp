// Whether the state of one type of block means anything to another.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <set>

#include "st/image/namesakes.hpp"

namespace vplc::st {

struct Module;
struct Type;

/// What a type with members is, whatever a TYPE calls it. All names are in capitals.
struct Lineage {
  std::string name;
  /// Whether it is a block of the library. Empty for a structure, and where a layout does not say.
  std::optional<bool> is_standard;
  /// It is a structure of Logix.
  bool is_solid = false;
  /// The types that it extends or implements.
  std::set<std::string> ancestors;
  /// The block of the library that it extends, if any.
  std::string standard_base;
};

Lineage lineage_of(const Type& type);

/// Blocks may share their members' names and not their meanings. One that is renamed or extended is
/// still related. `coexist`: one of the two programs has both types, so it is no new name.
bool are_unrelated(const Lineage& from, const Lineage& to, bool coexist);
/// The same for two types with members, each of its unfolded layout.
bool are_unrelated(const nlohmann::json& from, const nlohmann::json& old_layout,
                   const nlohmann::json& to, const nlohmann::json& new_layout);

/// Whether it is the structure of an add-on instruction, or of a predefined one with such pins.
bool is_logix_instruction(const Type& type);
/// The types whose members are the state of some code: the program's own blocks, and those
/// instructions. In capitals.
std::vector<std::string> list_blocks(const Module& module);
/// Whether a layout lists that name among those, and whether this type of it is one.
bool has_block(const nlohmann::json& layout, const std::string& name);
bool is_own_block(const nlohmann::json& type, const nlohmann::json& layout);

/// The path of a unit's located or static variable has the unit's name. This gives those of
/// `before` the new one. Both lists are of all the variables of their layouts. Returns the old
/// names that may have become several new ones.
std::set<std::string> follow_renamed_units(const nlohmann::json& old_layout,
                                           std::vector<Naming>& before,
                                           const nlohmann::json& new_layout,
                                           const std::vector<Naming>& after);

}  // namespace vplc::st
