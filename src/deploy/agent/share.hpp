// Of a large plant, a host keeps only the controllers that it has to do with. The rest stay packed
// until a client asks about them.
#pragma once

#include <mutex>
#include <set>

#include "plant/plant.hpp"

namespace vplc::deploy {

/// Has the controllers with a seat on that host, those in `also`, the senders of their links, and
/// those with exposed tags. It is `whole` itself if few others are left.
std::shared_ptr<const plant::Plant> share_of(std::shared_ptr<const plant::Plant> whole,
                                             const std::string& host,
                                             const std::set<std::string>& also);

/// Unpacks a share, and keeps the result for as long as it is asked for. Thread-safe.
class WholePlant {
 public:
  /// Those that were left out come back in their places, as outlines, and then `finish` runs.
  std::shared_ptr<const plant::Plant> of(const std::shared_ptr<const plant::Plant>& share,
                                         const std::function<void(plant::Plant&)>& finish = {});
  /// Whether it still keeps that plant for that share.
  [[nodiscard]] bool keeps(const plant::Plant& whole, const plant::Plant& share) const;
  /// Call now and then.
  void forget_if_idle();

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const plant::Plant> share_;
  std::shared_ptr<const plant::Plant> whole_;
  Instant asked_at_;
};

}  // namespace vplc::deploy
