#pragma once

#include "model/model.hpp"
#include "record/events.hpp"

namespace vplc::record {

/// Gathers what one controller's couplers did in one step of the field, in the order in which it
/// happened. A thread keeps one and reuses it: it allocates only for a step over 64 KB.
/// `coupler` counts from the controller's first coupler, not from its segment's.
class FieldBatch {
 public:
  FieldBatch();

  /// As coupler::Terminals::apply. The couplers of one frame become one event.
  void applied(std::size_t coupler, ByteView outputs, const wire::Frame& frame, Instant arrived);
  void went_safe(std::size_t coupler, coupler::SafeCause cause, Instant when);
  /// Couplers are on when a field process starts.
  void powered(std::size_t coupler, bool on, Instant now);
  /// Every answer that is sent.
  void sampled(const wire::Answer& answer);
  /// Call about ten times a second, or whenever the tally changes.
  void tallied(const model::Tally& tally, Instant now);
  void retired(Instant now);
  void add(const DeviceTook& event);
  void add(const DeviceSent& event);

  [[nodiscard]] bool empty() const { return size_ == 0 && frame_.couplers == 0; }
  /// Forgets a step that did not take effect.
  void clear();
  /// Writes the batch, and clears it. `sequence` counts this controller's batches from 1 in each
  /// life of the field process, with no holes. Batches may be written out of order.
  void write(Sink& sink, std::uint32_t controller, std::uint64_t sequence);

 private:
  template <typename Event>
  void append(const Event& event, std::size_t content_bytes);
  void close_frame();

  Bytes events_;
  std::size_t size_ = 0;
  /// The frame that further couplers may still join, and their outputs so far.
  Applied frame_;
  Bytes outputs_;
};

}  // namespace vplc::record
