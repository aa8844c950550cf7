// The changes of description that a drill deploys. They are fixed beforehand, for the checker.
#pragma once

#include "deploy/revision.hpp"
#include "verify/lineage.hpp"

namespace vplc::drill {

/// How far a round has changed the plant. Each has the change before it too.
enum class Shape : std::uint8_t { described, with_controller, with_other_host };

/// In each round, a copy of one controller is added, and a host makes way for another. No index of
/// a host or controller changes.
class Shapes {
 public:
  /// `plant` must outlive it. Throws InputError if it has no host or controller that will serve.
  Shapes(const plant::Plant& plant, std::uint32_t rounds, std::uint64_t seed);

  /// The host that this round replaces. Rounds count from 0.
  [[nodiscard]] std::uint32_t host_of(std::uint32_t round) const { return hosts_[round]; }
  /// Has no number. Its programs are those of `running`, or else those in the files.
  [[nodiscard]] deploy::Revision revision(std::uint32_t round, Shape shape,
                                          const deploy::Revision& running) const;
  [[nodiscard]] plant::Plant plant_of(const deploy::Revision& revision) const;
  [[nodiscard]] const verify::Lineage& lineage() const { return lineage_; }

 private:
  const plant::Plant& plant_;
  deploy::Revision described_;
  /// The controller that is copied.
  std::uint32_t model_;
  std::vector<std::uint32_t> hosts_;
  verify::Lineage lineage_;
};

}  // namespace vplc::drill
