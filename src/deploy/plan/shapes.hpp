#pragma once

#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

/// Whether they serve other things to panels, or over MQTT.
bool differ_for_scada(const plant::Plant& one, const plant::Plant& other);

/// Whether hosts that were started from these two would disagree on a controller's seats, on the
/// build of one that is no outline, or on what they serve to panels and over MQTT.
bool differ_in_shape(const plant::Plant& one, const plant::Plant& other);

/// What every host of a plant should be running.
class Shapes {
 public:
  /// `plant` must outlive it.
  explicit Shapes(const plant::Plant& plant);

  /// Says how the plant differs from what the host runs, if it does. Healing may be moving the
  /// seats of the `healed` controllers, so those do not count.
  [[nodiscard]] std::optional<std::string> change_from(std::uint32_t host, const Holdings& holdings,
                                                       const std::set<std::string>& healed) const;

 private:
  const plant::Plant& plant_;
  /// By controller.
  std::vector<plant::Build> shapes_;
  /// By host, the controllers that have a seat there.
  std::vector<std::vector<std::uint32_t>> seated_;
};

}  // namespace vplc::deploy
