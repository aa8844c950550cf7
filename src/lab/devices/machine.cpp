#include "lab/devices/machine.hpp"

#include "model/catalog.hpp"

namespace vplc::devices {

Machine::Machine(const plant::Controller& controller, Instant start)
    : controller_(controller),
      start_(start),
      model_(model::make_model(controller.model.kind, controller.model.seed, controller.io,
                               controller.first_period())),
      state_(model_->initial_state()) {
  for (std::uint32_t device = 0; const CouplerMap& map : controller.io.couplers) {
    outputs_.resize(std::max<std::size_t>(outputs_.size(), map.outputs.end()));
    put(device++, 0, map.safe_outputs);
  }
}

void Machine::put(std::uint32_t device, std::uint32_t offset, ByteView outputs) {
  const Region place = controller_.io.couplers[device].outputs;
  std::ranges::copy(outputs, outputs_.begin() + place.offset + offset);
}

void Machine::apply(std::uint32_t device, std::uint32_t offset, ByteView outputs, Instant arrived) {
  advance(arrived);
  put(device, offset, outputs);
  written_ |= only(device);
  if (offset == 0) ++exchanges_;
  batch_.add(record::DeviceTook{{static_cast<std::uint8_t>(device), offset, arrived, outputs}});
}

void Machine::sense(std::uint32_t device, std::uint32_t offset, ByteSpan inputs, Instant now) {
  advance(now);
  sensed_.resize(controller_.io.couplers[device].inputs.size);
  model_->sense(state_, device, sensed_);
  std::copy_n(sensed_.begin() + offset, inputs.size(), inputs.begin());
  batch_.add(record::DeviceSent{{static_cast<std::uint8_t>(device), offset, now, inputs}});
}

void Machine::fall_back(std::uint32_t device, coupler::SafeCause cause, Instant when) {
  if (!has_bit(written_, device)) return;
  written_ &= ~only(device);
  advance(when);
  put(device, 0, controller_.io.couplers[device].safe_outputs);
  batch_.went_safe(device, cause, when);
}

void Machine::tally(Instant now) {
  advance(now);
  batch_.tallied(state_.tally, now);
}

void Machine::record(record::Sink* sink) {
  if (batch_.empty()) return;
  sink != nullptr ? batch_.write(*sink, controller_.id, ++batches_) : batch_.clear();
}

}  // namespace vplc::devices
