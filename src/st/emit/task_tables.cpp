#include "st/emit/task_tables.hpp"

#include "st/emit/reach.hpp"

namespace vplc::st {
namespace {

/// The same for two expressions that are written alike.
std::string spelling_of(const Expression& value) {
  std::string text = fmt::format("{}{} {}(", value.name, value.value.integer,
                                 value.variable != nullptr ? upper(value.variable->name) : "");
  for (const Expression& operand : value.operands) text += spelling_of(operand);
  return text + ')';
}

}  // namespace

std::vector<SlicedTask> list_sliced_tasks(const EmittedProgram& emitted, Level rules) {
  std::vector<SlicedTask> tasks;
  for (const auto& [task, record] : emitted.task_records) {
    const bool is_event = task->trigger == LongTask::Trigger::event;
    tasks.push_back({record, task->every, !is_event || rules >= Level::k0_9});
  }
  return tasks;
}

std::vector<EventTask> list_event_tasks(const Module& module, const ImagePlan& plan,
                                        const EmittedProgram& emitted) {
  std::vector<EventTask> tasks;
  for (const LongTask& task : module.long_tasks) {
    if (!task.single) continue;
    EventTask& listed = tasks.emplace_back(
        EventTask{upper(task.name), spelling_of(*task.single), task.level->offset});
    if (const auto bits = bits_of(*task.single, plan)) listed.single_bit = bits->first;
    if (task.owed != nullptr) listed.owed = task.owed->offset;
    for (const auto& [sliced, record] : emitted.task_records) {
      if (sliced == &task) listed.record = record;
    }
  }
  return tasks;
}

}  // namespace vplc::st
