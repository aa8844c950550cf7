// Where recorded events go. They travel in batches, each about one controller.
#pragma once

#include <compare>

#include "base/bytes.hpp"

namespace vplc::record {

/// In place of a controller's id, on a batch that is about its source as a whole.
inline constexpr std::uint32_t kNoController = 0;

enum class Role : std::uint8_t { host, field, last = field };

/// The process that wrote a batch.
struct Source {
  Role role = Role::host;
  /// The `source_id` of the host or field. In a simulation or an older recording, its index.
  std::uint32_t index = 0;
  /// The same for all threads of one process, and higher after each restart. A field also has a
  /// higher one for the couplers that it takes up later. Below 2^63.
  std::uint64_t life = 0;

  auto operator<=>(const Source&) const = default;
  static void fields(auto& m, auto& io) { io(m.role, m.index, m.life); }
};

struct Batch {
  Source source;
  /// The controller's id.
  std::uint32_t controller = kNoController;
  ByteView bytes;

  static void fields(auto& m, auto& io) { io(m.source, m.controller, m.bytes); }
};

/// Takes the batches of one thread.
class Sink {
 public:
  virtual ~Sink() = default;
  /// Room for a batch of at most `size` bytes. Empty if there is none, which the sink counts.
  virtual ByteSpan reserve(std::size_t size) = 0;
  /// The first `size` bytes of that room are a batch.
  virtual void commit(std::uint32_t controller, std::size_t size) = 0;
};

}  // namespace vplc::record
