#include "st/front/l5x/reach.hpp"

#include <utility>

namespace vplc::st::logix {
namespace {

/// Gives whether there is such a routine.
bool mark(Project& project, Scope& first_scope, std::string_view first, bool Routine::*flag) {
  std::vector<std::pair<Scope*, std::string>> rest{{&first_scope, upper(first)}};
  while (!rest.empty()) {
    const auto [scope, name] = std::move(rest.back());
    rest.pop_back();
    const auto found = scope->routines.find(name);
    if (found == scope->routines.end() || std::exchange(found->second.*flag, true)) continue;
    for (const Routine::Call& call : found->second.calls)
      rest.emplace_back(scope, upper(call.callee));
    for (const std::string& instruction : found->second.instructions) {
      const auto add_on = project.add_ons.find(instruction);
      if (add_on == project.add_ons.end()) continue;
      for (const auto& entry : add_on->second.routines)
        rest.emplace_back(&add_on->second, entry.first);
    }
  }
  return first_scope.find_routine(first) != nullptr;
}

Scope* find_program(Project& project, std::string_view name) {
  const auto found = project.programs.find(upper(name));
  return found == project.programs.end() ? nullptr : &found->second;
}

void mark_handler(Project& project, Scope& program, const char* role) {
  const std::string_view name = attribute(program.node, role);
  if (name.empty() || project.rules < Level::k0_8) return;
  project.attempt([&] {
    if (!mark(project, program, name, &Routine::handles_faults))
      fail(program.position, "there is no routine '{}'", name);
    project.has_fault_routines = true;
  });
}

void mark_program(Project& project, Scope& program, std::string_view main) {
  project.has_reach |= mark(project, program, main, &Routine::runs);
  mark_handler(project, program, "FaultRoutineName");
  program.fault_routine = program.find_routine(attribute(program.node, "FaultRoutineName"));
}

}  // namespace

bool is_part(const Project& project) {
  const std::string_view kind = attribute(project.xml.root(), "TargetType");
  return kind == "Program" || kind == "Routine" || kind == "Rung";
}

std::string_view target_of(const Scope& program) {
  const std::string_view main = attribute(program.node, "MainRoutineName");
  if (!main.empty()) return main;
  return attribute(program.node.child("Routines").find_child([](pugi::xml_node routine) {
    return attribute(routine, "Use") == "Target" ||
           !routine.child("RLLContent").find_child_by_attribute("Use", "Target").empty();
  }),
                   "Name");
}

void find_reach(Project& project) {
  std::int32_t number = 0;
  for (auto& [key, program] : project.programs) {
    program.number = ++number;
    if (is_part(project)) mark_program(project, program, target_of(program));
  }
  const pugi::xml_node root = project.controller.node;
  for (const pugi::xml_node task : root.child("Tasks").children("Task")) {
    if (attribute(task, "Use") == "Reference" || project.leaves_out(task)) continue;
    for (const pugi::xml_node scheduled : task.child("ScheduledPrograms")) {
      Scope* const program = find_program(project, attribute(scheduled, "Name"));
      if (program == nullptr) continue;
      program->task = task;
      mark_program(project, *program, attribute(program->node, "MainRoutineName"));
    }
  }
  const std::string_view name = attribute(root, "MajorFaultProgram");
  if (name.empty() || project.rules < Level::k0_8) return;
  Scope* const handler = find_program(project, name);
  project.attempt([&] {
    if (handler == nullptr) fail(project.controller.position, "there is no program '{}'", name);
    mark_handler(project, *handler, "MainRoutineName");
    project.controller.fault_routine =
        handler->find_routine(attribute(handler->node, "MainRoutineName"));
  });
}

}  // namespace vplc::st::logix
