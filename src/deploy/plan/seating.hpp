// The layouts that take a running controller to other hosts. Its primary changes its members to
// follow each, and no layout is unsafe. These only see to it that no member goes before its time.
// See docs/internals/membership.md.
#pragma once

#include "client/status.hpp"
#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

/// The next layout on the way to `hosts`, which are best first. Newcomers get free numbers, and
/// other hosts' seats are closed. A closed one is freed once it is not among the `members`, which
/// are numbers of `now`, or nothing if they are not known.
Placement step_towards(const Placement& now, const std::vector<std::string>& hosts,
                       std::optional<std::uint8_t> members);
/// The layout at the end of that way.
Placement arrived_at(Placement now, const std::vector<std::string>& hosts);

/// For `step_towards`.
std::optional<std::uint8_t> members_in(const client::ControllerStatus& status);

/// The way of all controllers that a deploy takes a host from, or gives one.
class SeatChanges {
 public:
  using Placements = std::map<std::string, Placement>;

  /// `plant` runs with the placements `now`, and has that status. A host that is not in service
  /// there gets its seats only in the end.
  SeatChanges(const plant::Plant& plant, const client::PlantStatus& status, Placements now,
              const Placements& wanted);

  /// Takes the status of a plant that has `placements()`. True if those are others now, which the
  /// hosts are to get.
  bool advance(const plant::Plant& plant, const client::PlantStatus& status);
  /// By controller, the hosts that have yet to leave it.
  [[nodiscard]] std::map<std::string, std::vector<std::string>> awaited() const;
  [[nodiscard]] const Placements& placements() const { return now_; }
  /// Gives `wanted` the seats that follow from where it has got to. Any that are awaited stay, and
  /// are closed.
  void finish(Placements& wanted) const;
  /// The placements with which each controller keeps the hosts that it began with.
  [[nodiscard]] Placements given_up() const;

 private:
  struct Way {
    std::vector<std::string> from;
    std::vector<std::string> to;
    /// Those of `to` that can take part now.
    std::vector<std::string> by;
    std::optional<std::uint8_t> members;
  };

  Placements now_;
  std::map<std::string, Way> ways_;
};

}  // namespace vplc::deploy
