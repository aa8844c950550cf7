#include "st/syntax/mentions.hpp"

namespace vplc::st::syntax {

void Mentions::add(const Expression& expression) {
  if (expression.form != Form::string) all.insert(upper(expression.text));
  if (expression.form == Form::call && !expression.operands.empty()) {
    const Expression& callee = expression.operands[0];
    if (callee.form == Form::name ||
        (callee.form == Form::member &&
         (callee.operands[0].text == "." || is_standard_library(callee.operands[0].text))))
      called.insert(upper(callee.text));
  }
  for (const Expression& operand : expression.operands) add(operand);
}

void Mentions::add(const Block& block) {
  for (const Statement& statement : block) {
    for (const Expression& operand : statement.operands) add(operand);
    for (const Branch& branch : statement.branches) {
      for (const Expression& guard : branch.guards) add(guard);
      add(branch.body);
    }
    add(statement.body);
  }
}

void Mentions::add(const TypeSpec& type) {
  all.insert(upper(type.name.text));
  for (const Expression& argument : type.arguments) add(argument);
  if (type.element) add(*type.element);
  for (const Declaration& field : type.fields) add(field);
}

void Mentions::add(const Declaration& declaration) {
  add(declaration.type);
  if (declaration.initial) add(*declaration.initial);
}

void Mentions::add(const Pou& unit) {
  if (unit.result) add(*unit.result);
  for (const Declaration& variable : unit.variables) add(variable);
  add(unit.body);
  if (unit.base) all.insert(upper(unit.base->text));
  for (const Name& interface : unit.interfaces) all.insert(upper(interface.text));
  for (const Pou& member : unit.members) {
    if (!member.is_action) add(member);
  }
}

void Mentions::add_roots(const Tree& tree) {
  for (const Declaration& global : tree.globals) add(global);
  for (const auto* wires : {&tree.wires, &tree.persistent_paths}) {
    for (const Wire& wire : *wires) {
      add(wire.path);
      add(wire.declaration);
    }
  }
  for (const Configuration& configuration : tree.configurations) {
    for (const Task& task : configuration.tasks) {
      for (const Expression& setting : task.settings) add(setting);
    }
    for (const ProgramInstance& instance : configuration.instances) {
      all.insert(upper(instance.program.text));
      for (const Expression& connection : instance.connections) add(connection);
    }
  }
}

}  // namespace vplc::st::syntax
