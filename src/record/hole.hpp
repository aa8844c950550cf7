#pragma once

#include "record/ring.hpp"
#include "record/write_batch.hpp"

namespace vplc::record {

/// Tells whoever reads that folder, unless it is empty, that the events of this role no longer give
/// the whole picture of the plant that the recording began with.
inline void mark_hole(const std::filesystem::path& folder, Role role) {
  constexpr std::size_t kRingBytes = 64 << 10;
  if (folder.empty()) return;
  RingWriter ring(folder, Source{role, 0, process_life()}, kRingBytes);
  write_batch(ring, kNoController, 0,
              [](wire::Writer& writer) { writer(Reshaped::kKind, Reshaped{}); });
}

}  // namespace vplc::record
