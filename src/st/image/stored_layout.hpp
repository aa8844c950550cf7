// Reads what layout.cpp writes, and what earlier releases wrote.
#pragma once

#include <nlohmann/json.hpp>
#include <set>

#include "st/image/namesakes.hpp"
#include "st/program.hpp"
#include "st/run_copy.hpp"

namespace vplc::st {

/// A value in an image.
struct Item {
  const nlohmann::json& type;
  std::size_t offset;
  /// By the program of that image.
  bool retained = false;
};

/// Whether every variable has the same name, type and place in both.
bool are_alike(const nlohmann::json& from, const nlohmann::json& to);
/// Equal for two layouts only if an address leads to the same variable in both.
std::uint64_t digest_of_places(const std::string& layout);
/// Makes one list of all variables and one of all types, each with all that is known of it.
nlohmann::json unfold(nlohmann::json layout);
/// Of the "variables" of an unfolded layout, or the "members" of a type.
std::vector<Naming> namings_of(const nlohmann::json& owner, const char* list);

/// Notes the values that variables have while their links are not valid. A later program may lack
/// those links, so a start from disk must give them.
std::string with_link_notes(const std::string& layout, std::span<const Piece> unlinked);
/// Removes those notes, and returns them.
std::vector<Piece> take_link_notes(nlohmann::json& layout);

/// Notes where the image has its copies, if it has any.
std::string with_run_copies(std::string layout, std::span<const RunCopy> copies);
/// Removes those notes, and returns them. Throws InputError if one lies outside the image.
std::vector<RunCopy> take_run_copies(nlohmann::json& layout, std::size_t image_bytes);

/// Notes that a program since this one has dropped these, as CarryPlan::dropped names them. A plan
/// from the result leaves a variable of such a name at its initial value.
std::string with_dropped_notes(const std::string& layout, const std::set<std::string>& names);

}  // namespace vplc::st
