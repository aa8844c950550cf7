#include "record/field_batch.hpp"

#include "base/bits.hpp"
#include "record/write_batch.hpp"

namespace vplc::record {

FieldBatch::FieldBatch() {
  events_.reserve(std::size_t{64} << 10);
  outputs_.reserve(kMaxCouplerBytes);
}

template <typename Event>
void FieldBatch::append(const Event& event, std::size_t content_bytes) {
  const std::size_t needed = size_ + kEventHeaderBytes + content_bytes;
  if (events_.size() < needed) events_.resize(needed);
  wire::Writer writer(ByteSpan(events_).subspan(size_));
  writer(Event::kKind, event);
  size_ += writer.written().size();
}

void FieldBatch::close_frame() {
  if (frame_.couplers == 0) return;
  frame_.outputs = outputs_;
  append(frame_, outputs_.size());
  frame_.couplers = 0;
  outputs_.clear();
}

void FieldBatch::applied(std::size_t coupler, ByteView outputs, const wire::Frame& frame,
                         Instant arrived) {
  const bool joins = frame_.couplers != 0 && width_of(frame_.couplers) <= coupler &&
                     frame_.time == arrived && frame_.scan == frame.scan &&
                     frame_.epoch == frame.epoch && frame_.sampled == frame.sampled &&
                     frame_.primary == frame.primary && frame_.degraded == frame.degraded;
  if (!joins) {
    close_frame();
    frame_ = {frame.epoch, frame.scan, frame.primary, frame.degraded, frame.sampled, arrived};
  }
  frame_.couplers |= only(coupler);
  outputs_.insert(outputs_.end(), outputs.begin(), outputs.end());
}

void FieldBatch::went_safe(std::size_t coupler, coupler::SafeCause cause, Instant when) {
  // Only the order of one coupler's events matters, so a frame that others applied stays open.
  if (has_bit(frame_.couplers, coupler)) close_frame();
  append(WentSafe{static_cast<std::uint8_t>(coupler), static_cast<std::uint8_t>(cause), when}, 0);
}

void FieldBatch::powered(std::size_t coupler, bool on, Instant now) {
  close_frame();
  append(Powered{static_cast<std::uint8_t>(coupler), on, now}, 0);
}

void FieldBatch::sampled(const wire::Answer& answer) {
  close_frame();
  append(Sampled{answer.post, answer.sampled, answer.present, answer.entries},
         answer.entries.size());
}

void FieldBatch::tallied(const model::Tally& tally, Instant now) {
  close_frame();
  append(Tallied{tally.produced, tally.damage, now}, 0);
}

void FieldBatch::retired(Instant now) {
  close_frame();
  append(Retired{now}, 0);
}

void FieldBatch::add(const DeviceTook& event) {
  append(event, event.bytes.size());
}

void FieldBatch::add(const DeviceSent& event) {
  append(event, event.bytes.size());
}

void FieldBatch::clear() {
  size_ = 0;
  frame_.couplers = 0;
  outputs_.clear();
}

void FieldBatch::write(Sink& sink, std::uint32_t controller, std::uint64_t sequence) {
  close_frame();
  write_batch(sink, controller, size_, [&](wire::Writer& writer) {
    writer(sequence);
    writer.raw(ByteView(events_).first(size_));
  });
  clear();
}

}  // namespace vplc::record
