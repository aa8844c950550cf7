#include "st/emit/task_views.hpp"

#include <utility>

#include "st/button_readers.hpp"
#include "st/presses.hpp"

namespace vplc::st {

std::uint32_t view_of(const LongTask* task, const Module& module, const CompileOptions& options) {
  const auto has_view = [&](const LongTask& each) {
    return each.every == 1 ? each.trigger == LongTask::Trigger::continuous
                           : std::cmp_less_equal(each.every, kLongestPress / options.period);
  };
  if (options.dialect.rules < Level::k0_9 || task == nullptr || !has_view(*task)) return 0;
  std::uint32_t view = 1;
  bool is_earlier = true;
  for (const LongTask& other : module.long_tasks) {
    is_earlier = is_earlier && &other != task;
    if (has_view(other) && other.every < task->every + (is_earlier ? 1 : 0)) ++view;
  }
  return std::min(view, kViews - 1);
}

}  // namespace vplc::st
