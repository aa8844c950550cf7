// The order in which a deploy changes controllers. The scan of a change goes over all of a
// controller's variables, and can ship them all. So a host has copies of several that are changing
// only as far as those scans, if they fell together, would make none late on a lane or on its link.
#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <set>

#include "client/status.hpp"

namespace vplc::deploy {

/// Thread-safe. Controllers are indices into the plant's list.
class RolloutQueue {
 public:
  /// `image_bytes` has, by host, the size of its largest image. One with none takes one at a time.
  RolloutQueue(const plant::Plant& plant, const std::set<std::uint32_t>& controllers,
               const client::PlantStatus& status,
               std::map<std::uint32_t, std::size_t> image_bytes = {});

  /// Waits until a controller may change. Nothing once all have been taken.
  std::optional<std::uint32_t> take();
  void release(std::uint32_t controller);
  /// Notes where the copies are now.
  void follow(const client::PlantStatus& status);

 private:
  /// The part that a change takes of a lane, or of something else that a host has. One change may
  /// always have all.
  struct Demand {
    std::size_t resource = 0;
    double part = 1;
  };

  const plant::Plant& plant_;
  const std::map<std::uint32_t, std::size_t> image_bytes_;
  /// By host, the number of its first resource. The last is their count.
  std::vector<std::size_t> first_resources_{0};
  std::mutex mutex_;
  std::condition_variable freed_;
  std::list<std::uint32_t> waiting_;
  /// By controller, those that must have been given their turn before it. Its change may wait for
  /// theirs, and would meanwhile hold a turn that they need.
  std::vector<std::vector<std::uint32_t>> follows_;
  std::vector<bool> has_had_turn_;
  std::set<std::uint32_t> changing_;
  /// By controller, on the hosts that hold a copy or are being given one.
  std::vector<std::vector<Demand>> demands_;
};

}  // namespace vplc::deploy
