#include "st/front/stand_ins.hpp"

#include <algorithm>
#include <filesystem>

#include "st/front/text/parser.hpp"
#include "st/library/vendors.hpp"
#include "st/limits.hpp"
#include "st/syntax/findings.hpp"

namespace vplc::st {
namespace {

/// Those that begin with `mark`, by their numbers.
std::map<std::uint32_t, std::string_view> lines_with(std::string_view text, std::string_view mark,
                                                     Level rules) {
  std::map<std::uint32_t, std::string_view> lines;
  for (std::uint32_t number = 1; !text.empty(); ++number) {
    const std::string_view line =
        text.substr(0, text.find_first_of(rules >= Level::k0_9 ? "\r\n" : "\n"));
    const std::string_view own = trimmed(line);
    const bool ends_there = mark.ends_with('}') || own.find_first_of(" \t'}") == mark.size();
    if (ends_there && upper(own.substr(0, mark.size())) == upper(mark)) lines[number] = own;
    text.remove_prefix(line.size());
    text.remove_prefix(std::min<std::size_t>(text.starts_with("\r\n") ? 2 : 1, text.size()));
  }
  return lines;
}

/// Empty for {stand_in}.
std::string library_of(std::string_view line, Position position) {
  line.remove_prefix(kStandInMark.size());
  const std::size_t end = line.find('}');
  const std::string_view quoted = trimmed(line.substr(0, end));
  if (end != std::string_view::npos && quoted.empty()) return "";
  if (end == std::string_view::npos || quoted.size() < 3 || !quoted.starts_with('\'') ||
      quoted.find('\'', 1) != quoted.size() - 1)
    fail(position, "write {{stand_in}}, or {{stand_in 'Library'}} on a line for each library");
  return upper(quoted.substr(1, quoted.size() - 2));
}

/// The file's errors are reported when it is parsed with the others.
std::set<std::string> names_in(const std::vector<Source>& sources, std::uint32_t file,
                               std::set<std::string>& functions_and_globals) {
  Findings ignored;
  Diagnostics diagnostics(sources, &ignored);
  syntax::Tree tree;
  syntax::Parser(sources[file].text, file, diagnostics).parse_file(tree);
  std::set<std::string> names;
  for (const syntax::Pou& pou : tree.pous) {
    names.insert(upper(pou.name.text));
    if (pou.kind == PouKind::function) functions_and_globals.insert(upper(pou.name.text));
  }
  for (const syntax::Declaration& global : tree.globals) {
    for (const syntax::Name& name : global.names) functions_and_globals.insert(upper(name.text));
  }
  for (const auto* declarations : {&tree.types, &tree.globals}) {
    for (const syntax::Declaration& declaration : *declarations) {
      for (const syntax::Name& name : declaration.names) names.insert(upper(name.text));
      if (declaration.type.form != syntax::TypeForm::enumeration) continue;
      for (const syntax::Expression& value : declaration.type.arguments)
        names.insert(upper(value.text));
    }
  }
  if (!tree.globals.empty())
    names.insert(upper(std::filesystem::path(sources[file].name).stem().string()));
  return names;
}

}  // namespace

StandIns::StandIns(const std::vector<Source>& sources, Level rules, Diagnostics& diagnostics)
    : diagnostics_(diagnostics),
      has_vendors_(rules >= Level::k0_8),
      has_scopes_(rules >= Level::k0_9) {
  for (std::uint32_t file = 0; file < sources.size(); ++file) {
    const std::string& text = sources[file].text;
    if (is_xml(text)) continue;
    const auto headings = lines_with(text, kStandInMark, rules);
    if (headings.empty()) continue;
    if (rules < Level::k0_8) {
      diagnostics.report({{file, headings.begin()->first},
                          "stand-ins are not supported by the rules of 0.7; give `vplc upgrade "
                          "--commit` first"});
    }
    const std::set<std::string> names = names_in(sources, file, functions_and_globals_);
    for (const auto& heading : headings) {
      diagnostics.attempt([&] {
        const std::string library = library_of(heading.second, {file, heading.first});
        if (library.empty()) return;
        libraries_[library].insert(names.begin(), names.end());
        named_.insert(file);
      });
    }
    const auto marks = lines_with(text, kUnfinishedMark, rules);
    files_[file] = !marks.empty();
    if (marks.empty()) continue;
    diagnostics.refuse({file, marks.begin()->first},
                       "this stand-in is unfinished; check it against the library's manual, write "
                       "its code, and delete the line {unfinished}");
  }
}

bool StandIns::is_in_library(const std::string& library, const std::string& name,
                             Position position) {
  const auto is_in = [&](const auto& libraries) {
    return libraries.contains(library) && libraries.at(library).contains(name);
  };
  if (is_in(libraries_)) return true;
  if (syntax::is_standard_library(library)) from_standard_.try_emplace(name, position);
  if (!has_vendors_ || !is_in(vendor_names())) return false;
  from_vendors_.try_emplace(name, position);
  return true;
}

void StandIns::unqualify(std::vector<Token>& tokens) {
  const auto is_vendor = [](const Token& token) {
    return token.text.size() > 4 && token.text[3] == '_' &&
           vendor_names().contains(upper(token.text));
  };
  if (libraries_.empty() && !(has_vendors_ && std::ranges::any_of(tokens, is_vendor))) return;
  std::vector<Token> kept;
  for (std::size_t at = 0; at < tokens.size(); ++at) {
    const bool begins_path =
        tokens[at].kind == TokenKind::name && (kept.empty() || kept.back().text != ".");
    std::string library;
    for (std::size_t dot = at + 1;
         begins_path && dot + 1 < tokens.size() && tokens[dot].text == "."; dot += 2) {
      library += (library.empty() ? "" : ".") + upper(tokens[dot - 1].text);
      if (library.size() > kMaxNameLength) break;
      const std::string name = upper(tokens[dot + 1].text);
      if (!is_in_library(library, name, tokens[at].position)) continue;
      const bool is_vendors =
          !libraries_.contains(library) || !libraries_.at(library).contains(name);
      if (has_scopes_ &&
          (is_vendors ? is_vendors_function(name) : functions_and_globals_.contains(name)))
        kept.push_back(tokens[dot]);
      at = dot + 1;
      break;
    }
    kept.push_back(tokens[at]);
  }
  tokens = std::move(kept);
}

void StandIns::check(const syntax::Tree& user) const {
  const auto check_own = [&](syntax::Name own) {
    for (const auto* uses : {&from_vendors_, &from_standard_}) {
      const auto other = uses->find(upper(own.text));
      if (!has_scopes_ || other == uses->end() || !named_.contains(own.position.file)) continue;
      diagnostics_.refuse(
          other->second, fmt::format("this library's {0} beside that of another library's stand-in "
                                     "is not supported; rename the stand-in's {0}, or name this "
                                     "library in it too",
                                     own.text));
    }
    const auto use = from_vendors_.find(upper(own.text));
    if (use == from_vendors_.end() || has(own.position.file)) return;
    diagnostics_.refuse(use->second, fmt::format("a library's {0} beside the project's own is not "
                                                 "supported; rename the project's {0}",
                                                 own.text));
  };
  for (const syntax::Declaration& type : user.types) check_own(type.names.at(0));
  for (const syntax::Pou& pou : user.pous) {
    check_own(pou.name);
    for (const syntax::Pou& member : pou.members) {
      const bool keeps_dot = has_scopes_ && is_vendors_function(upper(member.name.text));
      if (!keeps_dot && !has(member.name.position.file)) check_own(member.name);
    }
  }
  if (files_.empty()) return;
  check_names(user.globals);
  for (const syntax::Pou& pou : user.pous) {
    check_names(pou.variables);
    for (const syntax::Pou& member : pou.members) check_names(member.variables);
    const auto file = files_.find(pou.name.position.file);
    if (file != files_.end() && !file->second && pou.kind != PouKind::interface)
      check_unit(pou, std::string(pou.name.text));
  }
}

/// A block that has methods and no inputs needs no body.
void StandIns::check_unit(const syntax::Pou& unit, const std::string& name) const {
  for (const syntax::Pou& member : unit.members)
    check_unit(member, fmt::format("{}.{}", name, member.name.text));
  const bool needs_body =
      unit.members.empty() ||
      std::ranges::count(unit.variables, Section::input, &syntax::Declaration::section) > 0;
  if (!unit.body.empty() || !needs_body || unit.modifiers.is_abstract) return;
  diagnostics_.refuse(
      unit.name.position,
      fmt::format("the stand-in {} is empty; write its code, or RETURN if it must do nothing",
                  name));
}

/// `Name.Member` could then be the variable's member, or the library's.
void StandIns::check_names(const std::vector<syntax::Declaration>& declarations) const {
  for (const syntax::Declaration& declaration : declarations) {
    for (const auto& [name, position] : declaration.names) {
      if (!libraries_.contains(upper(name))) continue;
      diagnostics_.refuse(
          position,
          fmt::format("'{}' is also the name of a stand-in's library; rename this variable", name));
    }
  }
}

}  // namespace vplc::st
