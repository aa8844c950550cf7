#include "st/front/l5x/tasks.hpp"

#include "st/front/l5x/lowering.hpp"
#include "st/front/l5x/reach.hpp"
#include "st/prescan.hpp"

namespace vplc::st::logix {
namespace {

constexpr unsigned kLowestPriority = 15;
constexpr const char* kInhibited = "it is inhibited, so it does not run";

class Planner {
 public:
  Planner(Project& project, syntax::Tree& tree)
      : project_(project), tree_(tree), first_(project.diagnostics, project.controller.position) {
    configuration_.name = {"Controller", first_.here()};
  }

  void plan(Block inputs, Block outputs) {
    const pugi::xml_node root = project_.controller.node;
    for (const char* handler : {"MajorFaultProgram", "PowerLossProgram"}) {
      if (attribute(root, handler).empty() || (handler[0] == 'M' && project_.rules >= Level::k0_8))
        continue;
      project_.attempt([&] { refuse(first_.here(), "a {} is not supported", handler); });
    }
    for (const pugi::xml_node task : root.child("Tasks").children("Task")) {
      if (attribute(task, "Use") != "Reference" && !project_.leaves_out(task))
        project_.attempt([&] { add_task(task); });
    }
    if (is_part(project_)) add_targets();
    if (configuration_.instances.empty() && project_.is_sound) {
      project_.diagnostics.refuse(
          first_.here(), "no task of this export runs a routine; export a project, or a program");
    }
    first_.put(first_.when(first_time(std::string(kPrescanned), first_), std::move(prescans_)));
    for (syntax::Statement& statement : inputs) first_.put(std::move(statement));
    add_instance(first_, kLogixInputs, declare_task(kLogixInputs, {}, 0, first_.here()));
    for (syntax::Statement& statement : outputs) first_.put(std::move(statement));
    add_instance(first_, kLogixOutputs, {});
    tree_.configurations.push_back(std::move(configuration_));
  }

 private:
  /// Its flag is not retained, so a start from disk makes this TRUE once more.
  Expression first_time(const std::string& flag, Coder& coder) {
    tree_.globals.push_back({.names = {{project_.diagnostics.keep(flag), coder.here()}},
                             .type = {.name = {"BOOL", coder.here()}},
                             .section = Section::global,
                             .list = "Controller"});
    Expression is_first = coder.held(coder.negated(coder.name(flag)), "BOOL");
    coder.put("_0 := TRUE;", {coder.name(flag)});
    return is_first;
  }

  syntax::Name declare_task(std::string_view name, Duration rate, unsigned priority,
                            Position position) {
    Coder coder(project_.diagnostics, position);
    const syntax::Name own{project_.diagnostics.keep(name), position};
    configuration_.tasks.push_back(
        {own,
         {coder.input("INTERVAL", coder.code(fmt::format("T#{}ns", rate.count()))),
          coder.input("PRIORITY", coder.number(priority))}});
    return own;
  }

  void add_instance(Coder& coder, std::string_view name, std::optional<syntax::Name> task) {
    const syntax::Name unit = tree_.pous.emplace_back(coder.take_unit(PouKind::program, name)).name;
    configuration_.instances.push_back({unit, task, unit});
  }

  void add_task(pugi::xml_node node) {
    const std::string_view name = attribute(node, "Name");
    const Position position =
        project_.diagnostics.within({}, project_.xml.position(node), fmt::format("task {}", name));
    const std::string type = upper(attribute(node, "Type"));
    if (attribute(node, "Class") == "Safety")
      refuse(position,
             "a safety task is not supported; keep it on a safety controller, and name it in "
             "the controller's `leave_out`");
    const bool is_inhibited = node.attribute("InhibitTask").as_bool();
    if (is_inhibited) project_.diagnostics.warn(position, kInhibited);
    if (node.child("ScheduledPrograms").first_child().empty()) return;
    std::optional<syntax::Name> task;
    if (!is_inhibited && type == "PERIODIC") {
      if (rate_of(node) == Duration::zero()) fail(position, "it has no valid Rate");
      const unsigned priority =
          std::clamp(node.attribute("Priority").as_uint(), 1U, kLowestPriority);
      task = declare_task(name, rate_of(node), priority, position);
    } else if (!is_inhibited && type != "CONTINUOUS") {
      refuse(position, "{} tasks are not supported; make it periodic", type);
    } else if (!is_inhibited && project_.rules >= Level::k0_8) {
      Coder coder(project_.diagnostics, position);
      task = {project_.diagnostics.keep(name), position};
      configuration_.tasks.push_back({*task, {coder.input("CONTINUOUS", coder.boolean(true))}});
    }
    for (const pugi::xml_node scheduled : node.child("ScheduledPrograms")) {
      const auto program = project_.programs.find(upper(attribute(scheduled, "Name")));
      if (program == project_.programs.end())
        fail(position, "there is no program '{}'", attribute(scheduled, "Name"));
      project_.attempt([&] {
        add_program(program->second, attribute(program->second.node, "MainRoutineName"), task,
                    is_inhibited);
      });
    }
  }

  /// A part of a project has no task, so it runs in every scan.
  void add_targets() {
    for (const pugi::xml_node node : project_.controller.node.child("Programs")) {
      const auto program = project_.programs.find(upper(attribute(node, "Name")));
      if (program == project_.programs.end()) continue;
      project_.attempt(
          [&] { add_program(program->second, target_of(program->second), {}, false); });
    }
  }

  void add_program(const Scope& program, std::string_view main, std::optional<syntax::Name> task,
                   bool is_inhibited) {
    if (std::string_view(program.node.attribute("Type").as_string("Normal")) != "Normal")
      refuse(program.position, "equipment phases and sequences are not supported");
    if (project_.rules >= Level::k0_9 && attribute(program.node, "Class") == "Safety")
      refuse(program.position, "a safety program is not supported; keep it on a safety controller");
    if (!is_inhibited && project_.rules < Level::k0_8 &&
        !attribute(program.node, "FaultRoutineName").empty())
      refuse(program.position, "a fault routine is not supported; a fault always stops the scan");
    if (program.node.attribute("Disabled").as_bool()) {
      project_.diagnostics.warn(program.position, kInhibited);
      is_inhibited = true;
    }
    if (main.empty()) return;
    const Routine* routine = program.find_routine(main);
    if (routine == nullptr) fail(program.position, "there is no routine '{}'", main);
    Coder coder(project_.diagnostics, program.position);
    prescans_.push_back(
        coder.run(coder.call(coder.name(function_of(*routine, Pass::prescan)), {})));
    if (is_inhibited) {
      return project_.diagnostics.note_new_change(
          program.position,
          "it is now prescanned though it is inhibited, which turns its coils off");
    }
    const std::string scanned = "__Scanned:" + program.name;
    prescans_.push_back(coder.assign(coder.name(scanned), coder.boolean(false)));
    coder.put(coder.assign(coder.name(kFirstScan), first_time(scanned, coder)));
    // Only the prescan clears it, so a program that a change adds or renames gets no first scan.
    tree_.globals.back().stated_bytes = "\1";
    coder.put(coder.run(coder.call(coder.name(routine->function), {})));
    add_instance(coder, "__Program:" + program.name, task);
  }

  Project& project_;
  syntax::Tree& tree_;
  Coder first_;
  syntax::Configuration configuration_;
  Block prescans_;
};

}  // namespace

void plan_tasks(Project& project, Block inputs, Block outputs, syntax::Tree& tree) {
  Planner(project, tree).plan(std::move(inputs), std::move(outputs));
}

}  // namespace vplc::st::logix
