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
};

class ReferenceTargets {
 public:
  /// `from` and `to` are the reference's types. A variable counts only if it fits each in its time.
  ReferenceTargets(const nlohmann::json& from, const nlohmann::json& to,
                   const std::vector<Move>& kept);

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

  std::map<std::size_t, std::size_t> singles_{{0, 0}};
  std::vector<Run> runs_;
};

}  // namespace vplc::st
