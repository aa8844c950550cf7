// Declares every name, and completes variables on demand.
#include <algorithm>
#include <utility>

#include "base/suggest.hpp"
#include "st/check/bytes_of_times.hpp"
#include "st/check/checker.hpp"
#include "st/check/gap_finder.hpp"
#include "st/check/operations.hpp"
#include "st/limits.hpp"

namespace vplc::st {
namespace {

Storage storage_of(const syntax::Declaration& declaration, const Pou* scope) {
  if (declaration.location) return Storage::located;
  if (declaration.section == Section::global) return Storage::global;
  if (declaration.section == Section::in_out) {
    const std::vector<syntax::Expression>& ranges = declaration.type.arguments;
    const bool is_open = !ranges.empty() && ranges[0].form == syntax::Form::open_range;
    return scope != nullptr && scope->is_class && !is_open ? Storage::member : Storage::reference;
  }
  const bool in_function = scope != nullptr && scope->kind == PouKind::function;
  return in_function || declaration.section == Section::temporary ? Storage::local
                                                                  : Storage::member;
}

void locate(Variable& variable, const Type& type, const syntax::Declaration& declaration,
            Addresses addresses) {
  const auto [text, position] = declaration.location.value_or(syntax::Name{});
  variable.location = read_location(text, position, addresses);
  const std::uint32_t bits = variable.location.bits;
  if (declaration.names.size() > 1) fail(position, "an address belongs to one variable");
  if (type.holds_pointers || type.holds_instances) {
    fail(position, "a located variable cannot hold references or function block instances");
  }
  if (variable.section == Section::in_out || variable.section == Section::temporary) {
    fail(position, "VAR_IN_OUT and VAR_TEMP cannot be located");
  }
  const bool fits =
      bits == 1 ? type.is(Kind::boolean) : bits == 8 || !type.is_scalar() || bits == 8 * type.size;
  if (!fits) {
    fail(position, "{} names {} bits, but {} takes {}; a %{}B address suits any type", text, bits,
         type.name, 8 * type.size, text[1]);
  }
  if (variable.location.offset + type.size > kMaxAreaBytes) {
    fail(position, "this ends beyond the limit of {} bytes for an area", kMaxAreaBytes);
  }
}

/// A variable that the compiler added for `name`, or with no `role` that variable itself.
const Variable& companion(const Pou& pou, syntax::Name name, std::string_view role = "") {
  const Variable* variable =
      pou.variables.find(role.empty() ? std::string(name.text) : hidden_name(name.text, role));
  if (variable == nullptr || variable->type == nullptr) throw CompileError{};
  return *variable;
}

/// The body reads an R_EDGE or F_EDGE input through a hidden variable, as R_TRIG or F_TRIG gives
/// it.
void detect_edge(Pou& pou, syntax::Name name, syntax::Edge edge) {
  const Variable& last = companion(pou, name, "last");
  Expression now = convert(make_variable(companion(pou, name), name.position), elementary("BOOL"));
  if (edge == syntax::Edge::falling) now = apply_unary("NOT", std::move(now), nullptr);
  pou.body.push_back(
      assign(companion(pou, name, "edge"),
             apply_binary(">", name.position, now, make_variable(last, name.position), nullptr)));
  pou.body.push_back(assign(last, std::move(now)));
}

/// Makes the assignment in the first call only.
void start_reference(Pou& pou, syntax::Name name, Expression value) {
  const Variable& variable = companion(pou, name);
  const Variable& started = companion(pou, name, "set");
  Statement once{StatementKind::if_then, name.position};
  Branch& branch = once.branches.emplace_back();
  branch.condition = apply_unary("NOT", make_variable(started, name.position), nullptr);
  branch.body.push_back(assign(variable, convert(std::move(value), *variable.type)));
  branch.body.push_back(assign(started, make_constant(*started.type, {1}, name.position)));
  pou.body.push_back(std::move(once));
}

/// Whether that place may depend on what the first call is given.
bool varies(const syntax::Expression& place, const syntax::Pou& unit) {
  using syntax::Form;
  if (place.form == Form::name) {
    return std::ranges::any_of(unit.variables, [&](const syntax::Declaration& each) {
      const auto is_it = [&](syntax::Name name) { return upper(name.text) == upper(place.text); };
      return (each.section == Section::in_out || each.section == Section::temporary ||
              each.type.form == syntax::TypeForm::reference) &&
             std::ranges::any_of(each.names, is_it);
    });
  }
  if (place.form != Form::member && place.form != Form::index) return true;
  const auto is_number = [](const syntax::Expression& index) { return index.form == Form::number; };
  return varies(place.operands[0], unit) ||
         !std::all_of(place.operands.begin() + 1, place.operands.end(), is_number);
}

}  // namespace

bool Checker::is_set_by_first_call(const syntax::Declaration& declaration, const Pou* scope) {
  if (scope == nullptr || !declaration.initial || declaration.initial->form != syntax::Form::call)
    return false;
  const std::string function = upper(declaration.initial->text);
  if (scope->is_class || scope->owner != nullptr || (function != "REF" && function != "ADR") ||
      declaration.constant ||
      (declaration.section != Section::plain && declaration.section != Section::temporary))
    return false;
  const Type* const plain = declaration.type.form == syntax::TypeForm::named
                                ? find_elementary(upper(declaration.type.name.text))
                                : nullptr;
  return (plain != nullptr && plain->is_integer()) ||
         varies(declaration.initial->operands.back(), *definition_of(*scope).source);
}

Statement assign(const Variable& target, Expression value) {
  ++target.writes;
  return {StatementKind::assignment, target.position,
          list_of(make_variable(target, target.position), std::move(value))};
}

Statement assign(Expression target, Expression value) {
  const Position position = target.position;
  const std::uint32_t size = 1 + target.size + value.size;
  return {StatementKind::assignment,
          position,
          list_of(std::move(target), std::move(value)),
          {},
          {},
          size};
}

void Checker::check(const syntax::Tree& user, const syntax::Tree& library,
                    const CompileOptions& options) {
  dialect_ = options.dialect;
  period_ = options.period;
  Findings* const findings = diagnostics_.findings();
  if (findings != nullptr) gaps_ = std::make_shared<GapFinder>(*this, *findings);
  keeps_every_eno_ = reads_eno_as_member();
  for (const syntax::Declaration& declaration : user.types) {
    for (const syntax::Name& type_name : declaration.names) {
      diagnostics_.attempt([&] { define(type_name).declaration = &declaration; });
    }
  }
  index_wires(user.wires);
  declare_globals(user.globals);
  for (const syntax::Pou& pou : user.pous) diagnostics_.attempt([&] { declare_pou(pou); });
  for (const syntax::Declaration& declaration : library.types) {
    const syntax::Name& name = declaration.names.front();
    if (!definitions_.contains(upper(name.text))) define(name).declaration = &declaration;
  }
  for (const syntax::Pou& pou : library.pous) {
    if (definitions_.contains(upper(pou.name.text))) continue;
    declare_pou(pou);
    module_.pous.back().standard = true;
  }
  for (auto& entry : definitions_) {
    if (entry.second.pou != nullptr) diagnostics_.attempt([&] { find_ancestors(entry.second); });
  }
  diagnostics_.throw_if_broken();
  for (Pou& pou : module_.pous) diagnostics_.attempt([&] { declare_class(definition_of(pou)); });
  for (const bool pous : {false, true}) {
    for (auto& entry : definitions_) {
      if ((entry.second.pou != nullptr) != pous) continue;
      diagnostics_.attempt([&] { resolve(entry.second); });
    }
  }
  complete_all(module_.globals);
  // By index, since a mistaken initial value may add a method.
  for (std::size_t at = 0; at < module_.pous.size(); ++at) complete_all(module_.pous[at].variables);
  for (auto& entry : definitions_) {
    if (entry.second.descent == Progress::done)
      diagnostics_.attempt([&] { check_class(entry.second); });
  }
  complete_all(module_.globals);  // Now with each VAR_STAT of a method.
  for (const auto& [key, definition] : definitions_) {
    if (definition.pou != nullptr) check_body(*definition.pou, *definition.source);
  }
  check_routines();
  diagnostics_.attempt([&] {
    plan_scan(user, options);
    if (findings != nullptr) diagnostics_.throw_if_any();
    for (const syntax::Wire& line : user.persistent_paths)
      diagnostics_.attempt([&] { check_persistent_path(line); });
    connect_wires();
    plan_start();
    order_calls();
    check_named_programs();
    require_strings();
  });
  diagnostics_.throw_if_any();
  refuse_implicit_checks();
  warn_of_instances();
  for (const Area area : {Area::input, Area::output, Area::memory}) check_overlaps(area);
  read_shared_outputs();
  diagnostics_.throw_if_any();
  if (dialect_.rules >= Level::k0_9 && counter_needs_ != nullptr && only_copies_see_times(module_))
    counter_needs_->converts_all_times = true;
}

Checker::Definition& Checker::define(syntax::Name name) {
  const std::string key = upper(name.text);
  if (find_elementary(key) != nullptr) fail(name.position, "'{}' is a standard type", name.text);
  const auto [entry, added] = definitions_.try_emplace(key, Definition{name});
  if (!added) fail_declared_twice(name.text, name.position, entry->second.name.position);
  entry->second.type = &module_.types.emplace_back(Type{.name = std::string(name.text)});
  return entry->second;
}

void Checker::declare_pou(const syntax::Pou& source) {
  Definition& definition = define(source.name);
  Pou& pou = module_.pous.emplace_back(
      Pou{source.kind, std::string(source.name.text), source.name.position});
  definition.source = &source;
  definition.pou = &pou;
}

/// Those of a class that methods see are declared with those of its bases.
void Checker::declare_own_variables(const syntax::Pou& source, Pou& pou) {
  const bool is_copy = pou.owner != pou.origin;
  if (source.result) {
    declare_variables(*source.result, pou.variables, &pou);
    pou.result = pou.variables.find(pou.name);
  }
  for (const syntax::Declaration& declaration : source.variables) {
    const bool is_shared = source.role == syntax::Role::none && (pou.is_class || is_copy) &&
                           declaration.section != Section::temporary;
    if (declaration.section == Section::global && is_copy) continue;
    if (declaration.of_instance) {
      if (source.role != syntax::Role::none) continue;
      diagnostics_.report({declaration.names[0].position, "VAR_INST belongs in a METHOD"});
    } else if (declaration.is_static) {
      for (const auto& [name, position] : declaration.names) {
        declare_variable({pou.origin != nullptr ? static_name(pou.origin->name, pou.name, name)
                                                : fmt::format("{}.{}", pou.name, name),
                          position},
                         declaration, module_.globals, &pou);
      }
    } else if (declaration.section == Section::global) {
      declare_variables(declaration, module_.globals, nullptr);
    } else if (declaration.section != Section::external && !is_shared) {
      declare_variables(declaration, pou.variables, &pou);
    }
  }
  const bool is_enabled_method =
      source.role == syntax::Role::method && pou.variables.find("EN") != nullptr;
  if (pou.owner == nullptr || is_enabled_method) declare_enable(source, pou);
}

void Checker::declare_variables(const syntax::Declaration& declaration, Variables& into,
                                Pou* scope) {
  const bool in_program = scope != nullptr && scope->kind == PouKind::program;
  for (const syntax::Name& name : declaration.names) {
    declare_variable(name, in_program ? wired(declaration, scope->name, name.text) : declaration,
                     into, scope);
  }
}

void Checker::declare_variable(syntax::Name name, const syntax::Declaration& declaration,
                               Variables& into, Pou* scope) {
  diagnostics_.attempt([&] {
    Variable& variable = into.add({std::string(name.text), name.position, nullptr,
                                   declaration.section, storage_of(declaration, scope)});
    variable.constant = declaration.constant && declaration.section != Section::input;
    // An axis needs only some of its addresses, which connect_axes sees to.
    if (declaration.open_area && (scope == nullptr || !scope->standard))
      unwired_.emplace(name.position, name.text);
    variable.retained = declaration.retained;
    variable.renewed = declaration.renewed;
    variable.is_wire = declaration.is_wire;
    variable.is_never_stored = declaration.is_never_stored;
    variable.keys = declaration.keys;
    variable.non_retain = declaration.non_retain && !declaration.retained;
    pending_[&variable] = {&variable, &declaration, scope};
    if (declaration.type.form == syntax::TypeForm::inferred)
      untyped_[&variable] = pending_[&variable];
    const auto add_flag = [&](std::string_view role, Storage storage) -> Variable& {
      return into.add(
          {hidden_name(variable.name, role), variable.position, &elementary("BOOL"), {}, storage});
    };
    if (is_set_by_first_call(declaration, scope)) {
      Variable& is_set =
          add_flag("set", variable.storage == Storage::local ? Storage::local : Storage::member);
      is_set.renewed = variable.renewed;
      is_set.non_retain = variable.non_retain;
    }
    if (declaration.edge == syntax::Edge::none) return;
    if (scope == nullptr || variable.storage != Storage::member ||
        variable.section != Section::input) {
      fail(variable.position, "R_EDGE and F_EDGE are for the inputs of a function block");
    }
    Variable& last = add_flag("last", Storage::member);
    last.retained = variable.retained;
    if (declaration.edge == syntax::Edge::falling && !falls_at_start(tool_at(name.position))) {
      last.initial = {1};
      diagnostics_.note_new_change(name.position, kNoFirstFall);
    }
    add_flag("edge", scope->is_class ? Storage::member : Storage::local);
  });
}

const Variable& Checker::complete(const Variable& variable) {
  if (const auto entry = pending_.find(&variable); entry != pending_.end()) {
    PendingVariable& pending = entry->second;
    if (pending.progress == Progress::started) {
      fail(variable.position, "'{}' is defined in terms of itself", variable.name);
    }
    const NestingGuard guard(resolve_depth_, 2 * kMaxNesting, variable.position);
    pending.progress = Progress::started;
    Pou* const outer = std::exchange(scope_, pending.scope);
    Variable* const outer_late = std::exchange(starts_late_, nullptr);
    const Variable* const outer_initialised = std::exchange(initialised_, &variable);
    note_counter(variable, pending.declaration->type);
    diagnostics_.attempt([&] { resolve_variable(*pending.variable, *pending.declaration); });
    initialised_ = outer_initialised;
    starts_late_ = outer_late;
    scope_ = outer;
    pending_.erase(entry);
  }
  if (variable.type == nullptr) throw CompileError{};
  return variable;
}

void Checker::complete_all(const Variables& variables) {
  for (std::size_t at = 0; at < variables.size(); ++at)
    diagnostics_.attempt([&] { complete(variables[at]); });
}

void Checker::resolve_variable(Variable& variable, const syntax::Declaration& declaration) {
  if (variable.section == Section::in_out && variable.storage == Storage::member) {
    if (std::exchange(variable.constant, false)) constant_in_outs_.insert(&variable);
    variable.type = &resolve_pointer(declaration.type, Binding::reference);
    return;
  }
  const Type& declared = resolve_type(declaration.type);
  const bool is_widened = counter_needs_ != nullptr && declared.is(Kind::string) &&
                          counter_needs_->characters.contains(variable.position);
  const Type& type = is_widened ? string_type(declared.element->size,
                                              counter_needs_->characters.at(variable.position))
                                : declared;
  if (type.is(Kind::open_array)) {
    const bool function_input =
        variable.section == Section::input && variable.storage == Storage::local;
    if (variable.storage != Storage::reference && !function_input) {
      fail(variable.position, "ARRAY[*] is for VAR_IN_OUT, and for the inputs of a function");
    }
    variable.storage = Storage::reference;
    variable.constant |= function_input;
  }
  if (variable.storage == Storage::located) locate(variable, type, declaration, dialect_.addresses);
  if (variable.retained && type.holds_raw_pointers) {
    fail(variable.position, "a retained variable cannot hold references");
  }
  if (variable.retained &&
      (variable.storage == Storage::local || variable.storage == Storage::reference)) {
    fail(variable.position, "'{}' lasts for one call, so it cannot be retained", variable.name);
  }
  if (declaration.initial && variable.storage == Storage::reference) {
    fail(variable.position, "'{}' is the caller's variable, so it has no initial value",
         variable.name);
  }
  if (!declaration.initial && variable.constant && !is_parameter(variable) &&
      variable.storage != Storage::located && type.is_number() &&
      tool_at(variable.position) == Tool::codesys && initial_bytes(type) != Bytes(type.size)) {
    fail(variable.position,
         "CODESYS makes this constant 0, whatever its type starts at; give it a value");
  }
  const bool set_by_body = scope_ != nullptr &&
                           scope_->variables.find(variable.name) == &variable &&
                           is_set_by_first_call(declaration, scope_);
  if (declaration.initial && !set_by_body) {
    const bool is_passed = variable.storage == Storage::local && variable.section == Section::input;
    if (!pending_.at(&variable).is_field && !is_passed && !variable.constant &&
        variable.storage != Storage::located)
      starts_late_ = &variable;
    variable.initial = make_initial(type, *declaration.initial);
    if (variable.constant && !is_parameter(variable))
      require_exact(type.root(), *declaration.initial);
  }
  if (!declaration.stated_bytes.empty()) {
    variable.initial.assign(declaration.stated_bytes.begin(), declaration.stated_bytes.end());
    variable.initial.resize(type.size);
  }
  if (variable.starts_late || type.needs_start || declaration.open_area) {
    declarations_[&variable] = &declaration;
  }
  if (!declaration.initial && scope_ != nullptr && scope_->skipped_if_disabled &&
      scope_->enable != nullptr && upper(variable.name) == "EN" &&
      variable.section == Section::input) {
    variable.initial = {1};  // A call that does not connect EN runs.
  }
  variable.type = &type;
  note_instance(variable);
}

void Checker::check_externals(const syntax::Declaration& declaration) {
  const Type& type = resolve_type(declaration.type);
  for (const auto& [text, position] : declaration.names) {
    const Variable* global = module_.globals.find(text);
    if (global == nullptr) {
      refuse_shared_global({text, position});
      fail(position, "no VAR_GLOBAL declares '{}'{}", text,
           suggestion(text, module_.globals.names()));
    }
    fit_external_counter(complete(*global), declaration.type, type);
    if (!same_type(*global->type, type)) {
      fail(position, "the global '{}' is {}, not {}", text, global->type->name, type.name);
    }
    if (declaration.retained && !global->retained) {
      fail(position,
           "the global '{}' is not retained; put RETAIN on its VAR_GLOBAL, or remove it here",
           text);
    }
    if (declaration.non_retain && global->retained) {
      fail(position, "the global '{}' is retained; remove RETAIN there, or NON_RETAIN here", text);
    }
    if (declaration.constant) scope_->constant_externals.insert(global->name);
  }
}

void Checker::check_body(Pou& pou, const syntax::Pou& source) {
  scope_ = &pou;
  diagnostics_.attempt([&] { begin_with_enable(pou); });
  if (pou.base != nullptr) {
    for (const Definition* level : lineage_of(*pou.base))
      begin_with_declarations(*level->source, true);
  }
  begin_with_declarations(source, false);
  start_variables(pou.variables, Storage::local);
  for (Statement& checked : block(source.body)) pou.body.push_back(std::move(checked));
  scope_ = nullptr;
}

void Checker::begin_with_declarations(const syntax::Pou& source, bool is_inherited) {
  for (const syntax::Declaration& declaration : source.variables) {
    diagnostics_.attempt([&] {
      if (declaration.section == Section::external && !is_inherited) check_externals(declaration);
      if (declaration.section == Section::external || scope_->owner != nullptr) return;
      for (const syntax::Name& variable : declaration.names) {
        if (declaration.edge != syntax::Edge::none)
          detect_edge(*scope_, variable, declaration.edge);
        if (declaration.initial && is_set_by_first_call(declaration, scope_)) {
          start_reference(*scope_, variable, expression(*declaration.initial, nullptr));
        }
      }
    });
  }
}

}  // namespace vplc::st
