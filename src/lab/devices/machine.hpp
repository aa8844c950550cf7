#pragma once

#include "plant/plant.hpp"
#include "record/field_batch.hpp"

namespace vplc::devices {

/// The machinery behind one controller's devices, and the record of all that passes their
/// terminals.
class Machine {
 public:
  /// `controller` must outlive it.
  Machine(const plant::Controller& controller, Instant start);

  /// `offset` counts from the device's own first byte.
  void apply(std::uint32_t device, std::uint32_t offset, ByteView outputs, Instant arrived);
  void sense(std::uint32_t device, std::uint32_t offset, ByteSpan inputs, Instant now);
  /// The device takes its safe values by itself.
  void fall_back(std::uint32_t device, coupler::SafeCause cause, Instant when);
  void tally(Instant now);
  /// Writes what has happened since the last call. Inputs must be here before they are sent.
  void record(record::Sink* sink);

  [[nodiscard]] const plant::Controller& controller() const { return controller_; }
  /// How often a device has been given outputs.
  [[nodiscard]] std::uint64_t exchanges() const { return exchanges_; }

 private:
  void advance(Instant time) { model_->advance(state_, time - start_, outputs_); }
  void put(std::uint32_t device, std::uint32_t offset, ByteView outputs);

  const plant::Controller& controller_;
  Instant start_;
  std::unique_ptr<model::Model> model_;
  model::State state_;
  Bytes outputs_;
  Bytes sensed_;
  /// The devices that have been given outputs since they last fell back.
  CouplerSet written_ = 0;
  record::FieldBatch batch_;
  std::uint64_t batches_ = 0;
  std::uint64_t exchanges_ = 0;
};

}  // namespace vplc::devices
