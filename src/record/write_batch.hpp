#pragma once

#include "base/error.hpp"
#include "record/events.hpp"

namespace vplc::record {

/// Lets `fill` write a batch of one event header and `content_bytes`, if the sink has room.
void write_batch(Sink& sink, std::uint32_t controller, std::size_t content_bytes, auto&& fill) {
  const ByteSpan room = sink.reserve(kEventHeaderBytes + content_bytes);
  if (room.empty()) return;
  wire::Writer writer(room);
  fill(writer);
  VPLC_INVARIANT(writer.ok());
  sink.commit(controller, writer.written().size());
}

inline void write_stall(Sink& sink, const Stalled& stall) {
  write_batch(sink, kNoController, 0, [&](wire::Writer& writer) { writer(Stalled::kKind, stall); });
}

}  // namespace vplc::record
