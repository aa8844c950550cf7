#include "verify/shard.hpp"

#include <utility>

#include "record/events.hpp"

namespace vplc::verify {

Shard::Shard(Shared& shared, std::size_t index, std::span<const std::uint32_t> controllers,
             std::vector<Subject> subjects)
    : shared_(shared),
      index_(index),
      subjects_(std::move(subjects)),
      checker_(subjects_, {shared.start}),
      keeper_(shared.options, shared.offered_bytes),
      rings_(shared.rings.list()) {
  for (const std::uint32_t id : controllers) batches_.try_emplace(id);
}

void Shard::pass(Instant now) {
  // A host reports a scan before it sends it. So if the field's rings are measured first, and the
  // hosts' are listed and measured afterwards, no frame is judged before its scan is known.
  std::vector<Reading> readings;
  add_readings(record::Role::field, readings);
  rings_ = shared_.rings.list();
  add_readings(record::Role::host, readings);

  const bool fault = deliver_messages();
  const Progress before = checker_.progress();
  for (const Reading& reading : readings) read(reading);
  // One controller at a time, so that its events, its records and its image stay in cache.
  for (auto& [id, batches] : batches_) {
    judge(batches);
    batches.clear();
  }
  const Progress after = checker_.progress();
  keeper_.end_pass(now,
                   fault || after.misses > before.misses || after.violations > before.violations);
  // Only now, so that a monitor started after this one is killed finds all that was not kept.
  for (const Reading& reading : readings) reading.ring->advance(index_, reading.end);

  const std::scoped_lock lock(mutex_);
  progress_ = {after, events_lost_, keeper_.kept_bytes()};
}

void Shard::add_readings(record::Role role, std::vector<Reading>& readings) {
  for (const auto& ring : rings_) {
    if (ring->reader().source().role == role) readings.push_back({ring, ring->reader().written()});
  }
}

void Shard::read(const Reading& reading) {
  const record::RingReader& ring = reading.ring->reader();
  const record::Source source = ring.source();
  for (std::uint64_t number = reading.ring->cursor(index_); number < reading.end; ++number) {
    const std::uint32_t controller = ring.controller_of(number);
    if (controller == record::kNoController) {
      const record::Batch batch{source, controller, ring.bytes_of(number)};
      checker_.feed(batch);
      if (index_ == 0) keeper_.add(batch);
    } else if (const auto own = batches_.find(controller); own != batches_.end()) {
      own->second.push_back({source, controller, ring.bytes_of(number)});
    }
  }
  if (const std::uint64_t dropped = reading.ring->take_dropped()) {
    std::array<std::uint8_t, record::kEventHeaderBytes> room{};
    wire::Writer writer(room);
    writer(record::Dropped::kKind, record::Dropped{dropped});
    take({source, record::kNoController, writer.written()});
    events_lost_ += dropped;
  }
}

void Shard::judge(std::span<const record::Batch> batches) {
  // Other cores wrote these bytes. Asking for all of them at once overlaps the waits.
  constexpr std::size_t kCacheLine = 64;
  for (const record::Batch& batch : batches) {
    for (std::size_t at = 0; at < batch.bytes.size(); at += kCacheLine)
      __builtin_prefetch(&batch.bytes[at]);
  }
  for (const record::Batch& batch : batches) take(batch);
  checker_.check();
}

void Shard::take(const record::Batch& batch) {
  checker_.feed(batch);
  keeper_.add(batch);
}

bool Shard::deliver_messages() {
  std::vector<Message> messages;
  {
    const std::scoped_lock lock(mutex_);
    messages.swap(messages_);
  }
  bool fault = false;
  for (const Message& message : messages) {
    fault = fault || std::holds_alternative<Fault>(message);
    std::visit([this](const auto& which) { checker_.tell(which); }, message);
  }
  return fault;
}

void Shard::post(Message message) {
  const std::scoped_lock lock(mutex_);
  messages_.push_back(std::move(message));
}

MonitorProgress Shard::progress() const {
  const std::scoped_lock lock(mutex_);
  return progress_;
}

}  // namespace vplc::verify
