#pragma once

#include "st/wrapped_program.hpp"

namespace vplc::sim {

/// A program whose every scan moves a simulated thread's time on.
class TimedProgram final : public st::WrappedProgram {
 public:
  TimedProgram(std::shared_ptr<const Program> program, Duration cost, Duration& time)
      : WrappedProgram(std::move(program)), cost_(cost), time_(&time) {}

  st::Fault scan(std::uint8_t* image, Duration time, std::uint8_t* marks) const noexcept override {
    *time_ += cost_;
    return WrappedProgram::scan(image, time, marks);
  }

 private:
  Duration cost_;
  Duration* time_;
};

}  // namespace vplc::sim
