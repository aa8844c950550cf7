// What a project's code shows of the names that it uses and does not declare.
#pragma once

#include "st/syntax/tree.hpp"

namespace vplc::st {

/// Stands in a written declaration for a type or value that no use shows.
inline constexpr std::string_view kUnknownType = "__UNKNOWN";

/// The name of the part that stands for an array's elements.
inline constexpr std::string_view kElement = "Item[]";
/// Begins the name of a parameter that calls give by its place alone.
inline constexpr std::string_view kByPlace = "#";

/// A type, as a declaration would name it. Empty if nothing shows it.
struct Guess {
  std::string name;
  /// Only a literal shows it, so any variable knows better.
  bool is_weak = false;

  void improve(const Guess& other) {
    if (!other.name.empty() && (name.empty() || (is_weak && !other.is_weak))) *this = other;
  }
};

/// A missing name, or a member or parameter of one.
struct Gap {
  std::string name;
  /// Of a value, of a call's result, or what a type with no members is used as.
  Guess type;
  bool is_called = false;
  bool has_result = false;
  /// In the order in which the code first names them.
  std::vector<std::unique_ptr<Gap>> parts;

  /// Of a part. Without a call that shows it, one that is only read is an output.
  Section section = Section::output;

  // The rest are of a missing name.
  std::set<Position> places;
  /// Such as "did you mean 'Level'?".
  std::string suggestion;
  /// The names that qualify it somewhere.
  std::set<std::string> libraries;
  bool is_type = false;
  bool is_library = false;
  bool is_extended_by_block = false;
  bool is_interface = false;
  /// Code writes `Name.Part`, as for an enumeration or a list of globals.
  bool qualifies = false;

  [[nodiscard]] bool is_only_library() const { return is_library && !is_type; }
  Gap& part(std::string_view wanted) {
    const std::string key = upper(wanted);
    for (const auto& each : parts) {
      if (upper(each->name) == key) return *each;
    }
    return *parts.emplace_back(std::make_unique<Gap>(Gap{std::string(wanted)}));
  }
};

}  // namespace vplc::st
