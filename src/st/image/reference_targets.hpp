// Where the variables have gone that references of one type may lead to.
#pragma once

#include "st/carry_plan.hpp"
#include "st/image/stored_layout.hpp"

namespace vplc::st {

/// A value that both layouts have, or the first of a run of them.
struct Move {
  Item from;
  Item to;
  /// The outermost first.
  std::vector<Repeat> repeats;
  /// Each of its bytes means what it did.
  bool keeps_bytes = false;
};

class ReferenceTargets {
 public:
  /// `from` and `to` are the reference's types. A variable counts only if it fits each in its time.
  /// In a program that `has_views`, a pointer can lead a reference into any value.
  ReferenceTargets(const nlohmann::json& from, const nlohmann::json& to,
                   const std::vector<Move>& kept, bool has_views);

  /// The new offset of what lay there. Never allocates.
  [[nodiscard]] std::optional<std::size_t> follow(std::size_t offset) const;
  /// Whether it follows all of the old values `there` that a reference of that type may lead to.
  [[nodiscard]] bool covers(const nlohmann::json& from, const std::vector<Move>& there) const;

 private:
  struct Run {
    std::size_t from;
    std::size_t to;
    std::vector<Repeat> repeats;
    /// How far into each value a reference may lead.
    std::size_t reach = 0;
  };

  /// Whether a reference of that type may lead into a value of this one.
  [[nodiscard]] bool may_view(const nlohmann::json& reference, const nlohmann::json& type) const;

  bool has_views_;
  std::map<std::size_t, std::size_t> singles_{{0, 0}};
  std::vector<Run> runs_;
  /// The old offset and size of each value into which it follows a reference.
  std::set<std::pair<std::size_t, std::size_t>> viewed_;
};

}  // namespace vplc::st
