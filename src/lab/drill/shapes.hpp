// The changes of description that a drill deploys. They are fixed beforehand, for the checker.
#pragma once

#include "deploy/revision/revision.hpp"
#include "lab/verify/lineage.hpp"

namespace vplc::drill {

/// How a round has changed the plant. All but the first have the added controller.
enum class Shape : std::uint8_t {
  described,
  with_controller,
  with_other_host,
  with_other_coupler,
  /// As `with_controller`, except that the other coupler keeps its number.
  with_coupler_back,
  /// The last of those that it can have, with the added controller at half its period, and then at
  /// the whole again.
  with_other_period,
  with_period_back
};

/// In each round, a copy of one controller is added, a host makes way for another, and so does a
/// coupler of the copy, whose period changes too. No index of a host or controller changes.
class Shapes {
 public:
  /// `plant` must outlive it. Throws InputError if it has no host or controller that will serve.
  Shapes(const plant::Plant& plant, std::uint32_t rounds, std::uint64_t seed);

  /// The host that this round replaces. Rounds count from 0.
  [[nodiscard]] std::uint32_t host_of(std::uint32_t round) const { return hosts_[round]; }
  /// Why the copy cannot have the other coupler. Unless it is empty, do not ask for those shapes.
  [[nodiscard]] const std::string& obstacle_to_coupler() const { return obstacle_to_coupler_; }
  /// The same for the other period.
  [[nodiscard]] const std::string& obstacle_to_period() const { return obstacle_to_period_; }
  /// Has no number. Its programs are those of `running`, or else those in the files.
  [[nodiscard]] deploy::Revision revision(std::uint32_t round, Shape shape,
                                          const deploy::Revision& running) const;
  [[nodiscard]] plant::Plant plant_of(const deploy::Revision& revision) const;
  [[nodiscard]] const verify::Lineage& lineage() const { return lineage_; }

 private:
  /// Works out the copy's maps, as `vplc deploy` would. They are the same in every round.
  void plan_couplers();
  void plan_periods();

  const plant::Plant& plant_;
  deploy::Revision described_;
  /// The controller that is copied.
  std::uint32_t model_;
  std::vector<std::uint32_t> hosts_;
  std::map<Shape, IoMap> maps_;
  std::string obstacle_to_coupler_;
  std::string obstacle_to_period_;
  verify::Lineage lineage_;
};

}  // namespace vplc::drill
