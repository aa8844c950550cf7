#pragma once

#include <cstring>

#include "st/wrapped_program.hpp"

namespace vplc::sim {

/// A program whose every scan moves a simulated thread's time on. One with slow tasks and a global
/// LTIME `SimulatedWork` takes as much longer as it adds to that.
class TimedProgram final : public st::WrappedProgram {
 public:
  TimedProgram(std::shared_ptr<const Program> program, Duration cost, Duration& time)
      : WrappedProgram(std::move(program)), cost_(cost), time_(&time) {
    if (!has_slow_tasks()) return;
    for (const st::Tag& tag : tags()) {
      if (tag.name == "SimulatedWork") work_at_ = tag.region.offset;
    }
  }

  st::Fault scan(std::uint8_t* image, Duration time, std::uint8_t* marks) const noexcept override {
    const Duration before = work_in(image);
    const st::Fault fault = WrappedProgram::scan(image, time, marks);
    *time_ += cost_ + work_in(image) - before;
    return fault;
  }

 private:
  [[nodiscard]] Duration work_in(const std::uint8_t* image) const {
    std::int64_t ns = 0;
    if (work_at_ != 0) std::memcpy(&ns, image + work_at_, sizeof ns);
    return Duration(ns);
  }

  std::uint32_t work_at_ = 0;
  Duration cost_;
  Duration* time_;
};

}  // namespace vplc::sim
