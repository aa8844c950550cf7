// Names as CODESYS and TwinCAT qualify them: List.Global, .Global, THIS^.Own and Program.Variable.
#include <algorithm>

#include "base/suggest.hpp"
#include "st/check/checker.hpp"
#include "st/check/gap_finder.hpp"
#include "st/check/operations.hpp"

namespace vplc::st {

using syntax::Form;

/// A global keeps its plain name, unless another list has that name too.
void Checker::declare_globals(const std::vector<syntax::Declaration>& declarations) {
  std::map<std::string, std::set<std::string>> lists;
  for (const syntax::Declaration& declaration : declarations) {
    for (const syntax::Name& name : declaration.names) {
      if (!name.text.starts_with('%')) lists[upper(name.text)].insert(upper(declaration.list));
    }
  }
  for (const syntax::Declaration& declaration : declarations) {
    for (const syntax::Name& name : declaration.names) {
      const bool shared = lists[upper(name.text)].size() > 1;
      const std::string own = shared ? fmt::format("{}.{}", as_name(declaration.list), name.text)
                                     : std::string(name.text);
      const syntax::Declaration& listed = wired(declaration, declaration.list, name.text);
      declare_variable({own, name.position}, shared ? listed : wired(listed, "", name.text),
                       module_.globals, nullptr);
      global_lists_[upper(declaration.list)][upper(name.text)] = module_.globals.find(own);
      module_.lists.emplace(module_.globals.find(own), declaration.list);
      if (shared) shared_globals_.emplace(upper(name.text), own);
    }
  }
}

void Checker::refuse_shared_global(syntax::Name name) const {
  if (const auto shared = shared_globals_.find(upper(name.text)); shared != shared_globals_.end()) {
    fail(name.position, "several files declare the global '{}'; rename one, or write it like {}",
         name.text, shared->second);
  }
}

const Variable* Checker::find_qualified(const syntax::Expression& source) {
  if (source.form != Form::member) return nullptr;
  const syntax::Expression& owner = source.operands[0];
  if (const bool is_super = is_own(owner, "SUPER"); is_super || is_own(owner, "THIS")) {
    const Pou& view = own_view(is_super, owner.position);
    if (has_routine(&view, source.text)) return nullptr;
    if (view.variables.find(source.text) != nullptr) {
      const Variable* variable =
          scope_->owner != nullptr ? find_member_variable(source.text) : find_variable(source.text);
      if (variable != nullptr && variable->section == Section::temporary &&
          has_codesys_corners(source.position)) {
        fail(source.position, "in CODESYS, this is not the VAR_TEMP '{}'; write its name alone",
             variable->name);
      }
      if (variable != nullptr) return &complete(*variable);
    }
    if (gaps_) gaps_->stop_if_open(&view);
    fail(source.position, "{} has no member '{}'", view.name, source.text);
  }
  if (owner.form != Form::name) return nullptr;
  if (owner.text == ".") {
    if (const Variable* global = module_.globals.find(source.text)) return &complete(*global);
    refuse_shared_global({source.text, source.position});
    fail(source.position, "no VAR_GLOBAL declares '{}'", source.text);
  }
  const auto list = global_lists_.find(upper(owner.text));
  if (list == global_lists_.end() || find_variable(owner.text) != nullptr) return nullptr;
  const auto global = list->second.find(upper(source.text));
  // A file may also bear the name of a type, a PROGRAM or a value of an enumeration.
  const auto namesake = definitions_.find(list->first);
  const bool is_type = namesake != definitions_.end() && namesake->second.pou == nullptr;
  if (is_type && std::ranges::any_of(resolve(namesake->second).enumerators, [&](const auto& value) {
        return upper(value.name) == upper(source.text);
      })) {
    return nullptr;
  }
  if (global != list->second.end()) return &complete(*global->second);
  if (namesake != definitions_.end()) return nullptr;
  fail(source.position, "{} has no global '{}'{}", owner.text, source.text,
       suggestion(source.text, suggestions_.names([&] { return module_.globals.names(); })));
}

Expression Checker::program_instance(Definition& program, Position position) {
  if (scope_ == nullptr) fail(position, "this must be a constant");
  const Type& type = resolve(program);
  const Variable* instance = module_.instances.find(program.name.text);
  if (instance == nullptr) {
    instance = &module_.instances.add({std::string(program.name.text), program.name.position, &type,
                                       Section::global, Storage::global});
  }
  named_programs_[upper(program.name.text)].emplace(position, scope_);
  return make_variable(*instance, position);
}

/// Code that never runs may name any PROGRAM.
void Checker::check_named_programs() const {
  const std::set<const Pou*> reached(module_.call_order.begin(), module_.call_order.end());
  std::set<const Pou*> running = reached;
  for (const Pou* pou : reached) {
    if (pou->name != kStarterName) running.insert(pou->owner);
  }
  for (const auto& [name, users] : named_programs_) {
    const Pou* program = definitions_.at(name).pou;
    if (running.contains(program)) continue;
    for (const auto& [position, user] : users) {
      if (!reached.contains(user)) continue;
      fail(position, "the PROGRAM {} never runs; call it, or give it a TASK", program->name);
    }
  }
}

}  // namespace vplc::st
