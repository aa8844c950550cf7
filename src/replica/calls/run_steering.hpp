#pragma once

#include "replica/state/image.hpp"

namespace vplc::replica {

/// What a primary tells the tasks that run in slices. It speaks by a patch of the image, as a
/// client's write does, so that a replay does the same.
class RunSteering {
 public:
  /// Has the tasks give up their runs after a fault, wind down while a call `awaits_rest`, or hurry
  /// in a scan that has a `late_mark`. Applies the patches and returns them. They are empty in
  /// nearly every scan, and last until the next call.
  ByteView steer(Image& image, bool awaits_rest, std::optional<std::uint32_t> late_mark);

 private:
  std::array<std::uint8_t, 32> patches_{};
};

}  // namespace vplc::replica
