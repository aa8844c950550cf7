// VAR_CONFIG, which gives addresses to the variables that are declared with %I*, %Q* or %M*.
//
// A global or a variable of a PROGRAM is simply located. A member of an instance or a structure
// cannot be, so an input is copied to it before each scan, and an output from it afterwards.
#include <algorithm>

#include "st/check/axes.hpp"
#include "st/check/checker.hpp"
#include "st/check/operations.hpp"
#include "st/drives.hpp"

namespace vplc::st {
namespace {

using syntax::Form;

std::string text_of(const syntax::Expression& path) {
  if (path.form == Form::member) {
    const std::string owner = text_of(path.operands[0]);
    return (owner == "." ? "" : owner) + "." + upper(path.text);
  }
  if (path.form != Form::index)
    return path.form == Form::name ? upper(path.text) : "?" + upper(path.text);
  std::string text = text_of(path.operands[0]);
  for (std::size_t at = 1; at < path.operands.size(); ++at) {
    const syntax::Expression& index = path.operands[at];
    text += fmt::format("[{}{}]", index.text, index.operands.empty() ? "" : index.operands[0].text);
  }
  return text;
}

std::string no_address(std::string_view name) {
  return fmt::format("'{}' has no address, so no coupler reaches it; give it one in a VAR_CONFIG",
                     name);
}

void check_area(const syntax::Declaration& declared, const syntax::Wire& wire) {
  const syntax::Name address = wire.declaration.location.value_or(syntax::Name{});
  const std::string area = upper(declared.open_area.value_or(syntax::Name{}).text);
  if (!upper(address.text).starts_with(area)) {
    fail(address.position, "this variable is declared with {}*", area);
  }
}

bool is_retained(const Expression& place) {
  const Variable* variable = place.variable;
  if (variable != nullptr && (variable->retained || variable->non_retain))
    return variable->retained;
  return place.op != Op::variable && is_retained(place.operands[0]);
}

}  // namespace

void Checker::note_overwritten(const Type& type) {
  if (type.is(Kind::array) || type.is(Kind::open_array)) return note_overwritten(*type.element);
  if (type.fields != nullptr) overwritten_.insert(&type.root());
}

/// Whether code names it as a target in any instance, or reaches it by a pointer or a copy.
bool Checker::may_change(const Expression& member) const {
  if (member.variable->writes > 0 || member.variable->assigned_as_member) return true;
  for (const Expression* step = &member; step->op != Op::variable;) {
    step = &step->operands[0];
    const auto reaches = [&](const Type* type) { return suits_reference(*type, *step->type); };
    if (std::ranges::any_of(overwritten_, reaches)) return true;
  }
  return false;
}

/// The line only repeats a declaration, so it must agree with that.
void Checker::check_persistent_path(const syntax::Wire& line) {
  const syntax::Expression* first = &line.path;
  while (!first->operands.empty()) first = &first->operands[0];
  const auto unit = definitions_.find(upper(first->text));
  const bool never_runs = unit != definitions_.end() && unit->second.pou != nullptr &&
                          unit->second.pou->kind == PouKind::program &&
                          module_.instances.find(first->text) == nullptr;
  if (never_runs) return;
  const Expression place = wired_place(line.path);
  if (!is_retained(place))
    fail(first->position, "'{}' is not retained; declare it in a VAR PERSISTENT",
         name_of_place(place));
  const std::optional<syntax::Expression>& value = line.declaration.initial;
  if (value && (place.variable == nullptr ||
                make_initial(*place.type, *value) != initial_bytes(*place.variable))) {
    fail(
        value->position,
        "an instance path cannot change the initial value; give it where the instance is declared");
  }
}

void Checker::index_wires(const std::vector<syntax::Wire>& wires) {
  for (const syntax::Wire& wire : wires) {
    const std::string path = text_of(wire.path);
    if (!wires_.emplace(wire.path.form == Form::name ? "." + path : path, &wire).second) {
      diagnostics_.report({wire.path.position, "this variable has been given an address already"});
    }
  }
}

const syntax::Declaration& Checker::wired(const syntax::Declaration& declaration,
                                          std::string_view owner, std::string_view name) {
  if (!declaration.open_area) return declaration;
  const auto entry = wires_.find(upper(fmt::format("{}.{}", owner, name)));
  if (entry == wires_.end()) return declaration;
  const syntax::Wire& wire = *entry->second;
  wires_.erase(entry);
  diagnostics_.attempt([&] { check_area(declaration, wire); });
  syntax::Declaration& located = wired_declarations_.emplace_back(declaration);
  located.names.resize(1);
  located.location = wire.declaration.location;
  located.open_area.reset();
  return located;
}

Expression Checker::wired_place(const syntax::Expression& path) {
  if (path.form != Form::name && path.form != Form::member && path.form != Form::index) {
    fail(path.position, "expected the name of a variable");
  }
  if (const Variable* global = find_qualified(path)) return make_variable(*global, path.position);
  if (path.form != Form::index) {
    // The name of a resource may stand before that of a PROGRAM's instance.
    const bool is_first =
        path.form == Form::name ||
        (path.operands[0].form == Form::name && find_variable(path.operands[0].text) == nullptr &&
         module_.instances.find(path.operands[0].text) == nullptr);
    const Variable* instance = is_first ? module_.instances.find(path.text) : nullptr;
    if (instance != nullptr) return make_variable(*instance, path.position);
    if (path.form == Form::name) return designator(path);
  }
  Expression whole = wired_place(path.operands[0]);
  if (path.form == Form::index) {
    for (const syntax::Expression& index : std::span(path.operands).subspan(1)) {
      const Type& array = *whole.type;
      Expression number =
          make_constant(elementary("DINT"), constant_of(index, elementary("DINT")), index.position);
      if (!array.is(Kind::array) || !array.holds(number.value.integer)) {
        fail(index.position, "{} has no such element", array.name);
      }
      whole = make_node(Op::index, *array.element, path.position,
                        list_of(std::move(whole), std::move(number)));
    }
    return whole;
  }
  const Variable* field =
      whole.type->fields == nullptr ? nullptr : whole.type->fields->find(path.text);
  if (field == nullptr || field->storage != Storage::member) {
    fail(path.position, "{} has no member '{}' that can take an address", whole.type->name,
         path.text);
  }
  return make_member(std::move(whole), *field);
}

/// Warns of the members that some instances have an address for, and others not. Notes every input
/// with no address that the running programs have.
void Checker::warn_of_unwired_instances() {
  std::map<Position, std::set<std::string>> wired;
  for (const auto& [place, located] : module_.wires)
    wired[place.variable->position].insert(name_of_place(place));
  const auto visit = [&](const auto& again, const Variable& variable, const Type& type,
                         const std::string& name) -> void {
    const auto names = wired.find(variable.position);
    const auto declared = declarations_.find(&variable);
    if (const auto area =
            declared != declarations_.end() ? declared->second->open_area : std::nullopt) {
      if (names != wired.end() && names->second.contains(name)) return;
      if (upper(area->text) == "%I") diagnostics_.note_unwired(name);
      const bool is_in_all = unwired_.contains(variable.position);
      return diagnostics_.warn_of_unwired(
          variable.position, name, [is_in_all, member = variable.name](auto instances) {
            return no_address(is_in_all ? member : instances.front());
          });
    }
    const Type* innermost = &type;
    while (innermost->is(Kind::array)) innermost = innermost->element;
    if (innermost->fields == nullptr || is_axis(*innermost)) return;
    for (Integer index = type.low; type.is(Kind::array) && index <= type.high; ++index)
      again(again, variable, *type.element, fmt::format("{}[{}]", name, index));
    if (type.is(Kind::array)) return;
    for (const Variable& field : *type.fields) {
      if (field.storage == Storage::member && field.type != nullptr)
        again(again, field, *field.type, name + "." + field.name);
    }
  };
  if (wired.empty() && unwired_.empty()) return;
  for (const Variables* variables : {&module_.globals, &module_.instances}) {
    for (const Variable& variable : *variables) {
      if (variable.type != nullptr) visit(visit, variable, *variable.type, variable.name);
    }
  }
}

void Checker::connect_wires() {
  Block inputs;
  Block last;
  std::vector<std::pair<Expression, const Variable*>> outputs;
  for (const auto& entry : wires_) {
    const syntax::Wire& wire = *entry.second;
    diagnostics_.attempt([&] {
      Expression place = wired_place(wire.path);
      const auto declared = declarations_.find(place.variable);
      if (declared == declarations_.end() || !declared->second->open_area) {
        fail(wire.path.position, "this is not declared with %I*, %Q* or %M*");
      }
      check_area(*declared->second, wire);
      if (place.variable->location.bit)
        fail(wire.path.position, "a BIT of a structure cannot take an address; declare it as BOOL");
      declare_variables(wire.declaration, module_.globals, nullptr);
      const Variable& located = complete(*module_.globals.find(wire.declaration.names[0].text));
      if (!same_type(*located.type, *place.type)) {
        fail(wire.declaration.type.name.position, "this variable is {}", place.type->name);
      }
      unwired_.erase(place.variable->position);
      module_.wires.emplace_back(place, &located);
      const Expression address = make_variable(located, wire.path.position);
      if (located.location.area != Area::output) {
        inputs.push_back(assign(place, convert(address, *place.type)));
      }
      if (located.location.area == Area::input) return;
      const bool changes = may_change(place);
      if (changes) module_.assigned_wires.insert(&located);
      if (located.location.area == Area::memory) last.push_back(assign(place, address));
      if (changes || located.location.area == Area::output)
        outputs.emplace_back(std::move(place), &located);
    });
  }
  connect_axes(module_, dialect_.rules, period_, diagnostics_);
  // The widest comes first, so that it does not cover a member that lies within it.
  std::ranges::stable_sort(outputs, std::greater{}, [](const auto& output) {
    return output.second->location.bit ? 0 : output.second->type->size;
  });
  for (auto& [place, located] : outputs) {
    module_.scan.body.push_back(assign(*located, std::move(place)));
    module_.covered.insert(located);
  }
  module_.scan.body.insert(module_.scan.body.begin(), inputs.begin(), inputs.end());
  module_.scan.body.insert(module_.scan.body.end(), last.begin(), last.end());
  warn_of_unwired_instances();
  for (const auto& [position, name] : unwired_) diagnostics_.warn(position, no_address(name));
}

/// Between scans, links, forces and deploys reach the other variables there by the address.
void Checker::read_shared_outputs() {
  Block copies;
  for (const auto& [place, located] : module_.wires) {
    if (located->location.area == Area::output && module_.shared.contains(located))
      copies.push_back(assign(place, make_variable(*located, place.position)));
  }
  Block& body = module_.scan.body;
  // What sets the program up stays first.
  body.insert(body.begin() + (module_.start.body.empty() ? 0 : 1), copies.begin(), copies.end());
  body.insert(body.end(), copies.begin(), copies.end());
}

}  // namespace vplc::st
