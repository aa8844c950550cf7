#include "st/emit/task_inputs.hpp"

#include <algorithm>

#include "st/check/checker.hpp"
#include "st/check/operations.hpp"
#include "st/emit/reach.hpp"

namespace vplc::st {
namespace {

/// What one program has of one bit of %I.
struct View {
  std::uint32_t bit = 0;
  const InputEvents* coupler = nullptr;
  /// The bit as this scan began, and as the program sees it.
  const Variable* level = nullptr;
  const Variable* shown = nullptr;
  /// Of a latched input: the edges that wait, and the flag of its TaskQueue.
  const Variable* edges = nullptr;
  const Variable* drops = nullptr;
  /// Of news for a LongTask: what its present run sees, while `shown` gathers more.
  const Variable* taken = nullptr;
};

Expression of(const Variable* variable) {
  return make_variable(*variable, variable->position);
}

Expression number(std::string_view type, Integer value) {
  return make_constant(elementary(type), {value}, {});
}

Expression binary(Expression left, std::string_view sign, Expression right) {
  return apply_binary(sign, {}, std::move(left), std::move(right), nullptr);
}

Statement when(Expression condition, Block body) {
  Statement statement{StatementKind::if_then, condition.position};
  statement.size += condition.size + size_of(body);
  statement.branches.push_back({.condition = std::move(condition), .body = std::move(body)});
  return statement;
}

Statement step(const Variable* count, std::string_view sign, Integer by) {
  return assign(*count, convert(binary(of(count), sign, number("USINT", by)), *count->type));
}

/// The interval in scans, if the statement runs a program in a task that has one of over a scan. 1
/// for a continuous task. Otherwise 0.
std::int64_t interval_of(const Statement& statement) {
  if (const LongTask* const task = statement.task) {
    const bool has_only_event = task->trigger == LongTask::Trigger::event && task->every == 1;
    return has_only_event ? 0 : static_cast<std::int64_t>(task->every);
  }
  // Earlier rules than those of 0.8 have no LongTask.
  if (statement.branches.empty() || !statement.branches[0].condition) return 0;
  const Expression& due = *statement.branches[0].condition;
  const Integer scans = due.name.starts_with("DUE") ? due.operands[0].value.integer : 0;
  return scans > 1 ? static_cast<std::int64_t>(scans) : 0;
}

bool has_trigger(const Statement& statement, LongTask::Trigger trigger) {
  return statement.task != nullptr && statement.task->trigger == trigger;
}

/// Whether the code may have the address of an input.
bool points_at_inputs(const Module& module, const BitsInReach& reach, const ImagePlan& plan) {
  const auto has_any = [&](const auto& variables) {
    return std::ranges::any_of(variables, [&](const Variable& each) {
      return each.address_taken && each.storage == Storage::located &&
             each.location.area == Area::input &&
             reach.has(bits_of(of(&each), plan).value_or(BitRange()).first);
    });
  };
  return has_any(module.globals) || has_any(module.start.direct_variables) ||
         std::ranges::any_of(module.pous, [&](const Pou& pou) {
           return has_any(pou.variables) || has_any(pou.direct_variables);
         });
}

class Planner {
 public:
  Planner(Module& module, Level rules, Diagnostics& diagnostics)
      : module_(module), plan_(plan_image(module)), rules_(rules), diagnostics_(diagnostics) {}

  ImagePlan run(std::span<const InputEvents> events) {
    Block& body = module_.scan.body;
    std::map<std::size_t, std::vector<View>> views;
    for (std::size_t at = 0; at < body.size() && !events.empty(); ++at) {
      if (interval_of(body[at]) == 0) continue;
      if (std::vector<View> own = declare(body[at], events); !own.empty())
        views[at] = std::move(own);
    }
    if (views.empty()) return plan_;
    plan_ = plan_image(module_);
    Block first{assign(lost_pulse(), number("UDINT", 0))};
    for (const auto& [at, own] : views) {
      for (const View& view : own) {
        feed(view, own, first);
        show(view, body[at].branches[0].body);
      }
      body[at].size += size_of(body[at].branches[0].body);
    }
    // What sets the program up stays first.
    body.insert(body.begin() + (module_.start.body.empty() ? 0 : 1), first.begin(), first.end());
    return plan_;
  }

 private:
  std::vector<View> declare(const Statement& program, std::span<const InputEvents> events) {
    const Expression& call = program.branches[0].body[0].operands[0];
    const Variable& instance = *call.operands[0].variable;
    const BitsInReach reach(module_, plan_, call);
    const bool is_long = program.task != nullptr;
    const bool is_plain = !is_long || has_trigger(program, LongTask::Trigger::interval);
    // From the address of one input, a pointer may get to any other.
    const bool reads_all = reach.uses_pointers() && points_at_inputs(module_, reach, plan_);
    std::vector<View> views;
    const auto add = [&](const InputEvents& coupler, std::uint32_t bit, bool is_latched) {
      const auto is_read = [&](std::uint64_t place) { return reach.has(place); };
      const std::vector<std::uint64_t> places = places_of_input(module_, plan_, bit);
      const bool is_named = std::ranges::any_of(places, is_read);
      if (!is_named && (!reads_all || places.empty())) return;
      if (!is_plain || !is_named) {
        if (rules_ < Level::k0_9) return;
        diagnostics_.note_new_rule(Level::k0_9, instance.position,
                                   "this program now sees each latched pulse and trip, and no "
                                   "longer only those of the scans in which its runs begin");
      }
      // An online change carries them by these names.
      const auto hidden = [&](std::string_view role, std::string_view type) {
        const std::string name = fmt::format("{}_IX{}_{}", role, bit / 8, bit % 8);
        return &module_.globals.add({hidden_name(as_name(instance.name), name), instance.position,
                                     &elementary(type), Section::global, Storage::global});
      };
      views.push_back({bit, &coupler, hidden("Level", "BOOL"), hidden("Shown", "BOOL"),
                       is_latched ? hidden("Edges", "USINT") : nullptr,
                       is_latched ? hidden("Drops", "BOOL") : nullptr,
                       !is_latched && is_long ? hidden("Taken", "BOOL") : nullptr});
    };
    for (const InputEvents& coupler : events) {
      for (const std::uint32_t bit : coupler.latched) add(coupler, bit, true);
      for (const std::uint32_t bit : coupler.news) add(coupler, bit, false);
    }
    return views;
  }

  Expression at(std::uint32_t offset, std::string_view type) {
    return of(&module_.aliases.emplace_back(Variable{"", module_.scan.position, &elementary(type),
                                                     Section::global, Storage::global, offset}));
  }

  Expression lost_pulse() { return at(kLostPulseAt, "UDINT"); }

  Expression image_bit(std::uint64_t bit) {
    Expression part = make_node(Op::part, elementary("BOOL"), module_.scan.position,
                                list_of(at(bit / 8, "BYTE")));
    part.value.integer = bit % 8;
    return part;
  }

  void feed(const View& view, const std::vector<View>& all, Block& into) {
    const Expression input = image_bit(8ULL * plan_.inputs.offset + view.bit);
    if (view.edges == nullptr) {
      into.push_back(when(input, {assign(*view.shown, input)}));
    } else {
      Block tell{assign(lost_pulse(), number("UDINT", view.bit + 1))};
      for (const View& other : all) {
        if (!view.coupler->news.empty() && other.bit == view.coupler->news.back())
          tell.push_back(assign(*other.shown, number("BOOL", 1)));
      }
      // A full queue drops a whole pulse, so that the last level shown is still the true one.
      Block drop = tell;
      drop.push_back(step(view.edges, "-", 2));
      const Expression is_full = binary(of(view.edges), "=", number("USINT", UINT8_MAX));
      into.push_back(when(binary(input, "XOR", of(view.level)),
                          {when(is_full, std::move(drop)), step(view.edges, "+", 1)}));
      const Expression one = number("USINT", 1);
      tell.push_back(
          assign(*view.edges, convert(binary(of(view.edges), "AND", one), *view.edges->type)));
      into.push_back(when(of(view.drops), {when(binary(of(view.edges), ">", one), std::move(tell)),
                                           assign(*view.drops, number("BOOL", 0))}));
      plan_.task_queues.push_back({view.bit, view.drops->offset, view.edges->offset});
    }
    into.push_back(assign(*view.level, input));
  }

  void show(const View& view, Block& task) {
    const Variable* const seen = view.taken != nullptr ? view.taken : view.shown;
    const auto put = [&](const Variable* value) {
      Block copies;
      for (const std::uint64_t place : places_of_input(module_, plan_, view.bit))
        copies.push_back(assign(image_bit(place), of(value)));
      return when(binary(of(seen), "XOR", of(view.level)), std::move(copies));
    };
    task.insert(task.begin(), put(seen))->shows_input = true;
    task.push_back(put(view.level));
    const Statement forget = assign(*view.shown, number("BOOL", 0));
    if (view.taken != nullptr) {
      task.insert(task.begin(), {assign(*view.taken, of(view.shown)), forget});
      return;
    }
    if (view.edges == nullptr) return task.push_back(forget);
    const Statement turn = assign(*view.shown, apply_unary("NOT", of(view.shown), nullptr));
    task.insert(task.begin(), when(binary(of(view.edges), ">", number("USINT", 0)),
                                   {step(view.edges, "-", 1), turn}));
  }

  Module& module_;
  ImagePlan plan_;
  Level rules_;
  Diagnostics& diagnostics_;
};

}  // namespace

ImagePlan plan_with_task_inputs(Module& module, const CompileOptions& options,
                                Diagnostics& diagnostics) {
  return Planner(module, options.dialect.rules, diagnostics).run(options.input_events);
}

std::vector<SlowTask> list_slow_tasks(const Module& module, const ImagePlan& plan) {
  std::vector<SlowTask> tasks;
  for (const Statement& statement : module.scan.body) {
    const std::int64_t scans = interval_of(statement);
    if (scans == 0) continue;
    // The statements that show it its inputs may stand around the call.
    for (const Statement& each : statement.branches[0].body) {
      if (each.operands.empty() || each.operands[0].callee == nullptr) continue;
      const BitsInReach reach(module, plan, each.operands[0]);
      tasks.push_back({scans, reach.ranges(), statement.task,
                       has_trigger(statement, LongTask::Trigger::event), reach.uses_pointers()});
    }
  }
  return tasks;
}

}  // namespace vplc::st
