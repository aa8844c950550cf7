#include "st/library/motion.hpp"

#include <algorithm>
#include <map>
#include <sstream>

#include "st/embedded_motion.hpp"

namespace vplc::st {
namespace {

/// What the tree declares, by its name in capitals.
std::map<std::string, syntax::Name> declared_in(const syntax::Tree& tree) {
  std::map<std::string, syntax::Name> names;
  for (const syntax::Pou& pou : tree.pous) names.emplace(upper(pou.name.text), pou.name);
  for (const syntax::Declaration& type : tree.types) {
    for (const syntax::Name& name : type.names) names.emplace(upper(name.text), name);
  }
  return names;
}

std::string expanded(const std::string& source) {
  constexpr std::string_view kDefine = "{define ";
  std::map<std::string, std::string> words;
  std::string text;
  std::istringstream lines(source);
  for (std::string line; std::getline(lines, line);) {
    std::string defined;
    if (line.starts_with(kDefine)) {
      defined = line.substr(kDefine.size(), line.find('}') - kDefine.size());
      line.erase(0, line.find('}') + 1);
    }
    for (auto open = line.find('{'); open != std::string::npos; open = line.find('{', open)) {
      const std::size_t length = line.find('}', open) - open - 1;
      line.replace(open, length + 2, words.at(line.substr(open + 1, length)));
    }
    if (defined.empty()) {
      text += line + '\n';
    } else {
      words[defined] = line;
    }
  }
  return text;
}

}  // namespace

bool is_motion_name(std::string_view key) {
  return key.starts_with("MC_") || key.starts_with("SMC_") || key.starts_with(kAxisType);
}

std::string motion_library(const syntax::Tree& user, const Dialect& dialect) {
  if (dialect.rules < Level::k0_8 || std::ranges::none_of(user.type_names, is_motion_name))
    return "";
  const auto own = declared_in(user);
  const auto is_lacking = [&](const std::string& key) {
    return is_motion_name(key) && !own.contains(key);
  };
  if (std::ranges::none_of(user.type_names, is_lacking)) return "";
  std::string text;
  for (const std::string_view part :
       {motion::types_st, motion::profile_st, motion::coupling_st, motion::drive_st,
        motion::axis_st, motion::blocks_st, motion::switches_st})
    text += part;
  return expanded(text);
}

void fit_motion_library(syntax::Tree& library, const syntax::Tree& user, Diagnostics& diagnostics) {
  const auto own = declared_in(user);
  // No other part uses the blocks that give orders, which are those with no method.
  std::erase_if(library.pous, [&](const syntax::Pou& pou) {
    const std::string key = upper(pou.name.text);
    return is_motion_name(key) && pou.kind == PouKind::block && pou.members.empty() &&
           (!user.type_names.contains(key) || own.contains(key));
  });
  for (const auto& [key, name] : declared_in(library)) {
    if (!is_motion_name(key) || !own.contains(key)) continue;
    diagnostics.report({own.at(key).position,
                        fmt::format("the motion library, which this program uses, declares {} too; "
                                    "remove this one, or rename it",
                                    name.text)});
  }
  diagnostics.throw_if_broken();
}

void refuse_motion_type(syntax::Name name, Level rules) {
  throw CompileError{
      name.position,
      rules < Level::k0_8
          ? "motion is not supported by the rules of 0.7; give `vplc upgrade --commit` first"
          : fmt::format("{} is not supported; docs/motion.md lists the motion blocks and types",
                        name.text),
      true};
}

void refuse_motion_value(syntax::Name name) {
  const std::string key = upper(name.text);
  for (const std::string_view start : {"MCBLENDING", "MC_BLENDING"}) {
    if (!key.starts_with(start)) continue;
    throw CompileError{
        name.position,
        fmt::format("the buffer mode {} is not supported; abort the move, or buffer the next one",
                    name.text),
        true};
  }
}

}  // namespace vplc::st
