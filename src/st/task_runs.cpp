#include "st/task_runs.hpp"

#include <algorithm>

#include "st/carry_plan.hpp"

namespace vplc::st {
namespace {

/// A task that has only been renamed is known by its SINGLE.
const EventTask* forerunner_of(const EventTask& task, std::span<const EventTask> before,
                               std::span<const EventTask> after) {
  const auto named = std::ranges::find(before, task.name, &EventTask::name);
  if (named != before.end()) return &*named;
  const auto renamed = std::ranges::find_if(before, [&](const EventTask& old) {
    return old.single == task.single && std::ranges::count(after, old.name, &EventTask::name) == 0;
  });
  return renamed != before.end() ? &*renamed : nullptr;
}

}  // namespace

void carry_events(const Program& from, const Program& to, CarryPlan& plan) {
  for (const EventTask& task : event_tasks_of(to)) {
    const EventTask* const old = forerunner_of(task, event_tasks_of(from), event_tasks_of(to));
    if (old != nullptr && old->record && task.owed)
      plan.copy({*old->record + std::uint32_t{offsetof(TaskRecord, is_owed)}, 1}, *task.owed);
    if (old != nullptr && old->single == task.single) {
      plan.copy({old->level, 1}, task.level);
    } else if (task.single_bit) {
      plan.refresh({{task.level, 1},
                    static_cast<std::uint32_t>(*task.single_bit / 8),
                    static_cast<std::uint8_t>(*task.single_bit % 8)});
    } else {
      // Its first edge then follows a scan in which it was FALSE.
      plan.convert({}, {task.level, 1}, [](ByteView, ByteSpan level) {
        level[0] = 1;
        return true;
      });
    }
  }
}

}  // namespace vplc::st
