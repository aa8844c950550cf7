// What a host goes by when it serves clients that have no token.
#pragma once

#include <functional>
#include <memory>

#include "plant/plant.hpp"

namespace vplc::stream {

struct Description {
  /// The plant runs a later revision or another description, which may expose other tags.
  bool outdated = false;
  std::uint64_t revision = 0;
  std::shared_ptr<const plant::Plant> plant;
};

/// Gives the same `plant` while that stays in effect. Thread-safe.
using DescriptionSource = std::function<Description()>;

/// Tells a host that has missed a revision from one that is about to take it up.
class Lateness {
 public:
  /// To be asked all the time.
  bool is_lasting(const Description& description, Instant now) {
    if (!description.outdated) grace_until_ = now + kGrace;
    return now > grace_until_;
  }

 private:
  static constexpr Duration kGrace = std::chrono::seconds(3);

  Instant grace_until_ = Instant::min();
};

}  // namespace vplc::stream
