// Decides what one scan runs.
#include <algorithm>
#include <numeric>

#include "base/error.hpp"
#include "base/suggest.hpp"
#include "st/check/checker.hpp"
#include "st/check/operations.hpp"
#include "st/limits.hpp"

namespace vplc::st {
namespace {

struct Schedule {
  Integer priority = UINT32_MAX;  ///< Programs with no task run last, in every scan.
  Integer every = 1;
  Position position;
  bool is_used = false;
  /// It is due when the count of scans leaves this remainder.
  std::uint64_t phase = 0;
  const syntax::Task* source = nullptr;
  bool has_interval = false;
  bool is_continuous = false;
  std::optional<Expression> single;
  std::optional<Integer> slice;
  LongTask* long_task = nullptr;
  /// Of an event task: whether it is due in this scan.
  const Variable* fired = nullptr;
};

/// Null for a task that is due in every scan.
LongTask* declare_long_task(const Schedule& schedule, Duration period, Module& module) {
  using enum LongTask::Trigger;
  // A fifth to a half of the period, for most code: see journal/task-slices.md.
  const Integer usual_slice = Integer{period.count()} * 3 / 2;
  constexpr Integer kLargestSlice = INT32_MAX;
  constexpr Duration kLeastGrace = std::chrono::milliseconds(500);
  if (schedule.every == 1 && !schedule.single && !schedule.is_continuous) return nullptr;
  const Integer grace = std::max<Integer>(schedule.every, kLeastGrace / period);
  return &module.long_tasks.emplace_back(LongTask{
      std::string(schedule.source->name.text), schedule.position,
      schedule.single          ? event
      : schedule.is_continuous ? continuous
                               : interval,
      static_cast<std::uint64_t>(schedule.every),
      static_cast<std::uint64_t>(std::min(schedule.slice.value_or(usual_slice), kLargestSlice)),
      !schedule.slice,
      static_cast<std::uint64_t>(std::min<Integer>(schedule.every + grace, UINT32_MAX))});
}

Expression is_due(const Schedule& schedule) {
  const auto count = [&](Integer value) {
    return make_constant(elementary("ULINT"), {value}, schedule.position);
  };
  std::vector<Expression> rhythm = list_of(count(schedule.every));
  if (schedule.phase != 0) rhythm.push_back(count(schedule.phase));
  return make_intrinsic(schedule.phase != 0 ? "DUE_IN_PHASE" : "DUE", elementary("BOOL"),
                        std::move(rhythm));
}

/// As the standard has it: each rising edge of SINGLE, and each interval while it is FALSE.
Block watch_event(Schedule& schedule, Module& module, Level rules) {
  const Position position = schedule.position;
  const auto hidden = [&](std::string_view role) {
    std::string name = hidden_name(schedule.source->name.text, role);
    while (module.globals.find(name) != nullptr) name += '_';
    return &module.globals.add(
        {name, position, &elementary("BOOL"), Section::global, Storage::global});
  };
  const Variable* const level = hidden("Single");
  const Variable* const fired = schedule.fired = hidden("Fired");
  const auto of = [&](const Variable* variable) { return make_variable(*variable, position); };
  const auto but_not = [&](Expression left, const Variable* right) {
    return apply_binary("AND", position, std::move(left), apply_unary("NOT", of(right), nullptr),
                        nullptr);
  };
  Expression due = but_not(of(level), fired);
  if (schedule.has_interval)
    due = apply_binary("OR", position, std::move(due), but_not(is_due(schedule), level), nullptr);
  schedule.long_task->single = schedule.single;
  schedule.long_task->level = level;
  Block watch{assign(*fired, of(level)), assign(*level, schedule.single.value()),
              assign(*fired, std::move(due))};
  if (rules < Level::k0_9) return watch;
  // An event that a deploy has held back gets the first scan that has no other.
  const Variable* const owed = schedule.long_task->owed = hidden("Owed");
  const auto both = [&](std::string_view operation) {
    return apply_binary(operation, position, of(fired), of(owed), nullptr);
  };
  watch.push_back(assign(*fired, both("XOR")));
  watch.push_back(assign(*owed, but_not(of(owed), fired)));
  watch.push_back(assign(*fired, both("OR")));
  return watch;
}

/// Each slow task, from the quickest, takes the first of the phases in which it meets the others
/// least often. So a task that is added moves none that is quicker or more urgent.
void choose_phases(std::deque<Schedule>& schedules) {
  constexpr std::uint64_t kAlways = std::uint64_t{1} << 48U;
  std::vector<Schedule*> slow;
  for (Schedule& each : schedules) {
    if (each.is_used && each.every > 1) slow.push_back(&each);
  }
  std::ranges::stable_sort(
      slow, {}, [](const Schedule* each) { return std::pair(each->every, each->priority); });
  for (std::size_t at = 0; at < slow.size(); ++at) {
    const auto every = static_cast<std::uint64_t>(slow[at]->every);
    std::vector<std::uint64_t> meetings(std::min<std::uint64_t>(every, kTaskPhases));
    for (const Schedule* other : std::span(slow).first(at).last(std::min(at, kTaskPhases))) {
      const auto others = static_cast<std::uint64_t>(other->every);
      const std::uint64_t common = std::gcd(every, others);
      for (std::uint64_t phase = other->phase % common; phase < meetings.size(); phase += common)
        meetings[phase] += kAlways / (others / common);
    }
    slow[at]->phase = std::ranges::min_element(meetings) - meetings.begin();
  }
}

syntax::Name choose_program(const syntax::Tree& user, const Module& module,
                            const CompileOptions& options) {
  const std::string& wanted = options.program_name;
  const bool has_program = std::ranges::count(user.pous, PouKind::program, &syntax::Pou::kind) > 0;
  std::set<std::string_view> called;
  for (const Pou& pou : module.pous) {
    for (const auto& [name, call] : pou.calls) {
      const Pou* unit = call.first->owner != nullptr ? call.first->owner : call.first;
      if (call.first->owner == nullptr || (unit != &pou && unit != pou.owner))
        called.insert(unit->name);
    }
  }
  std::vector<std::string> names;
  syntax::Name last;
  for (const syntax::Pou& pou : user.pous) {
    const bool is_block = pou.kind == PouKind::block && options.runs_blocks;
    if (pou.kind != PouKind::program && !is_block) continue;
    if (pou.modifiers.is_abstract) continue;
    if (upper(pou.name.text) == upper(wanted)) return pou.name;
    if (called.contains(pou.name.text) || (is_block && has_program && wanted.empty())) continue;
    names.emplace_back(pou.name.text);
    last = pou.name;
  }
  if (!wanted.empty())
    fail({}, "there is no PROGRAM called '{}'{}", wanted, suggestion(wanted, names));
  if (names.empty()) fail({}, "there is no PROGRAM to run");
  if (names.size() > 1 && !has_program) {
    fail(last.position, "there is no PROGRAM to run; name a FUNCTION_BLOCK ({}) with --program",
         fmt::join(names, ", "));
  }
  if (names.size() > 1) {
    fail(last.position, "there are several PROGRAMs ({}); name one, or add a CONFIGURATION",
         fmt::join(names, ", "));
  }
  return last;
}

/// TwinCAT's task files make one together, unless the user has written one.
std::vector<syntax::Configuration> configurations_of(const syntax::Tree& user) {
  std::vector<syntax::Configuration> written;
  syntax::Configuration joined;
  for (const syntax::Configuration& each : user.configurations) {
    if (each.name.text != syntax::kTaskFiles) {
      written.push_back(each);
      continue;
    }
    joined.name = each.name;
    const std::size_t resource = joined.tasks.size();
    for (const syntax::Task& task : each.tasks) joined.tasks.emplace_back(task).resource = resource;
    for (const syntax::ProgramInstance& instance : each.instances)
      joined.instances.emplace_back(instance).resource = resource;
  }
  if (written.empty() && !joined.instances.empty()) written.push_back(std::move(joined));
  return written;
}

void require_tasks(const Dialect& dialect, const syntax::Configuration& configuration) {
  std::vector<std::string> names;
  for (const syntax::Task& task : configuration.tasks) names.emplace_back(task.name.text);
  for (const auto& [name, slice] : dialect.slices) {
    const auto is_it = [key = upper(name)](const std::string& each) { return upper(each) == key; };
    if (std::ranges::none_of(names, is_it))
      fail({}, "a slice is given for '{}', but no such task runs{}", name, suggestion(name, names));
  }
}

/// A block that runs by itself has no caller, so each VAR_IN_OUT gets a global of its name.
std::vector<syntax::Expression> connect_in_outs(const Pou& unit, Variables& globals) {
  std::vector<syntax::Expression> connections;
  for (const Variable& each : unit.variables) {
    if (unit.kind != PouKind::block || each.section != Section::in_out) continue;
    if (each.type == nullptr) throw CompileError{};
    if (each.type->is(Kind::open_array))
      fail(each.position, "'{}' has no size of its own; call the block from a PROGRAM", each.name);
    if (globals.find(each.name) == nullptr) {
      globals.add({each.name, each.position,
                   each.storage == Storage::member ? each.type->element : each.type,
                   Section::output, Storage::global});
    }
    connections.push_back({syntax::Form::input,
                           each.position,
                           each.name,
                           {{syntax::Form::name, each.position, each.name}}});
  }
  return connections;
}

}  // namespace

void Checker::plan_scan(const syntax::Tree& user, const CompileOptions& options) {
  scope_ = &module_.scan;
  const std::vector<syntax::Configuration> configurations = configurations_of(user);
  const bool has_tasks = options.program_name.empty() && !configurations.empty();
  require_tasks(dialect_, has_tasks ? configurations[0] : syntax::Configuration());
  if (has_tasks) {
    if (configurations.size() > 1) {
      fail(configurations[1].name.position, "a controller runs one CONFIGURATION");
    }
    return plan_tasks(configurations[0], options.period);
  }
  const syntax::Name program = choose_program(user, module_, options);
  module_.scan.position = program.position;
  const Pou& unit = *definitions_.at(upper(program.text)).pou;
  module_.scan.body.push_back(
      instantiate({program, std::nullopt, program, connect_in_outs(unit, module_.globals)}));
}

Statement Checker::instantiate(const syntax::ProgramInstance& instance) {
  const auto [program, position] = instance.program;
  const auto entry = definitions_.find(upper(program));
  const bool is_named = named_programs_.contains(entry->first);
  if (is_named && (upper(instance.name.text) != entry->first || instance.retained)) {
    fail(position, "code uses {0} by name, so it has one instance; write PROGRAM {0} : {0}",
         program);
  }
  const Variable& variable = is_named
                                 ? *module_.instances.find(program)
                                 : module_.instances.add({.name = std::string(instance.name.text),
                                                          .position = instance.name.position,
                                                          .type = entry->second.type,
                                                          .section = Section::global,
                                                          .storage = Storage::global,
                                                          .retained = instance.retained});
  Arguments arguments;
  for (const syntax::Expression& connection : instance.connections)
    arguments.list.push_back(&connection);
  return {StatementKind::call, position,
          list_of(call_pou(*entry->second.pou, make_variable(variable, position), arguments,
                           position))};
}

void Checker::plan_tasks(const syntax::Configuration& configuration, Duration period) {
  VPLC_INVARIANT(period.count() > 0);
  module_.scan.position = configuration.name.position;
  // A program may name another resource's task, if its own has none of that name.
  std::map<std::string, Schedule*> tasks;
  std::map<std::pair<std::size_t, std::string>, Schedule*> by_resource;
  std::deque<Schedule> schedules(1);
  for (const syntax::Task& task : configuration.tasks) {
    Schedule& schedule = schedules.emplace_back(Schedule{
        .priority = Schedule{}.priority - 1, .position = task.name.position, .source = &task});
    tasks[upper(task.name.text)] = &schedule;
    for (const syntax::Expression& setting : task.settings) {
      const std::string key = setting.form == syntax::Form::input ? upper(setting.text) : "";
      if (key == "PRIORITY") {
        schedule.priority = constant_of(setting.operands[0], elementary("UINT")).integer;
        continue;
      }
      if (key == "SINGLE" || key == "SLICE" || key == "CONTINUOUS") {
        if (dialect_.rules < Level::k0_8)
          fail(setting.position, "{} needs level 0.8. Finish the upgrade first: see `vplc upgrade`",
               key);
        const syntax::Expression& given = setting.operands[0];
        if (key == "SLICE") schedule.slice = constant_of(given, elementary("UDINT")).integer;
        if (key == "SINGLE") schedule.single = expression_as(given, elementary("BOOL"));
        if (key == "CONTINUOUS")
          schedule.is_continuous = constant_of(given, elementary("BOOL")).integer != 0;
        if (schedule.slice == 0) fail(setting.position, "a SLICE needs at least one operation");
        if (schedule.single && schedule.single->is_constant()) {
          fail(setting.position,
               "event tasks are not supported unless their SINGLE is a BOOL variable");
        }
        continue;
      }
      if (key != "INTERVAL")
        fail(setting.position, "expected INTERVAL, PRIORITY, SINGLE, CONTINUOUS or SLICE");
      const Integer interval = constant_of(setting.operands[0], elementary("TIME")).integer;
      if (interval < 0 || interval % period.count() != 0) {
        fail(setting.position, "the interval must be a multiple of the controller's period, {}",
             format_duration(period));
      }
      schedule.every = std::max<Integer>(interval / period.count(), 1);
      schedule.has_interval = interval != 0;
    }
    for (const auto& [name, slice] : dialect_.slices) {
      if (upper(name) == upper(task.name.text)) schedule.slice = slice;
    }
    if (schedule.is_continuous && (schedule.has_interval || schedule.single))
      fail(task.name.position, "a CONTINUOUS task has neither an INTERVAL nor a SINGLE");
    if (schedule.slice && schedule.every == 1 && !schedule.single && !schedule.is_continuous) {
      fail(task.name.position,
           "this task is due in every scan, so it has no SLICE; give it a longer INTERVAL, or "
           "CONTINUOUS := TRUE");
    }
    if (!by_resource.try_emplace({task.resource, upper(task.name.text)}, &schedule).second) {
      fail(task.name.position, "there is already a TASK called '{}'", task.name.text);
    }
  }
  const auto schedule_of = [&](const syntax::ProgramInstance& instance) -> Schedule& {
    if (!instance.task) return schedules.front();
    const auto [task, position] = *instance.task;
    if (!tasks.contains(upper(task))) fail(position, "there is no TASK called '{}'", task);
    const auto own = by_resource.find({instance.resource, upper(task)});
    return *(own != by_resource.end() ? own->second : tasks.at(upper(task)));
  };
  for (const syntax::ProgramInstance& instance : configuration.instances)
    schedule_of(instance).is_used = true;
  choose_phases(schedules);
  std::multimap<Integer, Statement> by_priority;
  for (Schedule& schedule : schedules) {
    if (!schedule.is_used || dialect_.rules < Level::k0_8) continue;
    schedule.long_task = declare_long_task(schedule, period, module_);
    if (!schedule.single) continue;
    for (Statement& each : watch_event(schedule, module_, dialect_.rules))
      by_priority.emplace(schedule.priority, std::move(each));
  }
  for (const syntax::ProgramInstance& instance : configuration.instances) {
    const Schedule& schedule = schedule_of(instance);
    const auto unit = definitions_.find(upper(instance.program.text));
    if (unit == definitions_.end() || unit->second.pou == nullptr ||
        unit->second.pou->kind != PouKind::program) {
      fail(instance.program.position, "there is no PROGRAM called '{}'", instance.program.text);
    }
    Statement when_due{StatementKind::if_then, instance.name.position};
    Branch& branch = when_due.branches.emplace_back();
    if (schedule.phase != 0) {
      module_.has_phases = true;
      diagnostics_.note_change(
          schedule.position,
          fmt::format("this task now runs {} later than it did, apart from other slow ones",
                      format_duration(period * schedule.phase)));
    }
    branch.condition = schedule.fired != nullptr ? make_variable(*schedule.fired, schedule.position)
                                                 : is_due(schedule);
    when_due.task = schedule.long_task;
    branch.body.push_back(instantiate(instance));
    if (schedule.every > 1)
      module_.rhythms[upper(instance.name.text)] = {schedule.every, schedule.phase};
    module_.counts_scans |= schedule.every > 1;
    by_priority.emplace(schedule.priority, std::move(when_due));
  }
  if (by_priority.empty()) fail(configuration.name.position, "this CONFIGURATION runs no PROGRAM");
  for (auto& [priority, when_due] : by_priority) module_.scan.body.push_back(std::move(when_due));
}

}  // namespace vplc::st
