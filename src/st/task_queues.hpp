#pragma once

#include "st/program.hpp"

namespace vplc::st {

/// A slow task's queue for one latched bit of %I.
struct TaskQueue {
  std::uint32_t bit = 0;
  /// The place of a BOOL that makes the next scan drop the pulses that wait.
  std::uint32_t drop_at = 0;
  /// The place of the USINT that counts the edges which wait.
  std::uint32_t edges_at = 0;
};

std::span<const TaskQueue> task_queues(const Program& program);

}  // namespace vplc::st
