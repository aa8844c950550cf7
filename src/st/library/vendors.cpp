#include "st/library/vendors.hpp"

#include <algorithm>
#include <sstream>
#include <utility>

#include "st/embedded_vendors.hpp"
#include "st/library/blocks.hpp"
#include "st/syntax/mentions.hpp"

namespace vplc::st {
namespace {

/// The second word of each paragraph, and each value of an enumeration of PackML.
std::set<std::string> names_in(std::string_view text) {
  std::set<std::string> names;
  std::istringstream lines{upper(text)};
  bool is_first = true;
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line);
    std::string word;
    if (std::exchange(is_first, line.empty()) && words >> word >> word) names.insert(word);
    while (words >> word) {
      if (word.starts_with("EPML") && word.find('_') != std::string::npos && as_name(word) == word)
        names.insert(word);
    }
  }
  return names;
}

std::set<std::string> joined(std::set<std::string> one, std::set<std::string> other) {
  one.merge(other);
  return one;
}

}  // namespace

const std::map<std::string, std::set<std::string>>& vendor_names() {
  static const std::map<std::string, std::set<std::string>> all{
      {"TC2_SYSTEM", joined(names_in(vendors::tc2_system_st), {"T_MAXSTRING", "F_GETSYSTEMTIME"})},
      {"TC2_UTILITIES", joined(names_in(vendors::tc2_utilities_st),
                               {"TIMESTRUCT", "FB_LOCALSYSTEMTIME", "NT_GETTIME"})},
      {"TC2_MATH", names_in(vendors::tc2_math_st)},
      {"TC3_PACKML_V2", names_in(vendors::packml_st)}};
  return all;
}

bool is_vendors_function(const std::string& name) {
  static const std::string all = upper(fmt::format(
      "\n{}\n{}\n{}", vendors::tc2_system_st, vendors::tc2_utilities_st, vendors::tc2_math_st));
  return all.find("\nFUNCTION " + name + " ") != std::string::npos;
}

std::string vendor_library(const syntax::Tree& user, Level rules, Diagnostics& diagnostics) {
  syntax::Mentions mentions;
  mentions.add_roots(user);
  for (const syntax::Declaration& type : user.types) mentions.add(type);
  for (const syntax::Pou& unit : user.pous) {
    mentions.add(unit);
    for (const syntax::Pou& member : unit.members) {
      if (member.is_action) mentions.add(member);
    }
  }
  std::set<std::string> wanted = joined(mentions.called, user.type_names);
  for (const std::string& name : mentions.all) {
    if (name.starts_with("E_PML") || name.starts_with("I_UNITSTATE")) wanted.insert(name);
  }
  for (const syntax::Pou& unit : user.pous) {
    wanted.erase(upper(unit.name.text));
    for (const syntax::Pou& member : unit.members) {
      // Only the code of its own block sees a member in place of a function.
      const std::string name = upper(member.name.text);
      if (rules < Level::k0_9 || !is_vendors_function(name)) wanted.erase(name);
    }
  }
  for (const syntax::Declaration& type : user.types) wanted.erase(upper(type.names.at(0).text));
  for (const syntax::Pou& unit : user.pous) {
    for (const syntax::Declaration& variable : unit.variables) {
      if (upper(variable.type.name.text) != "PML_STATEMACHINE" ||
          !wanted.contains("PML_STATEMACHINE"))
        continue;
      diagnostics.note_unconfirmed(variable.type.name.position,
                                   "the manual leaves open when PML_StateMachine takes a command "
                                   "and waits for subunits; compare docs/vendors.md");
    }
  }
  const std::string names = fmt::to_string(fmt::join(wanted, " "));
  std::string text;
  for (const std::string_view part :
       {vendors::tc2_system_st, vendors::tc2_utilities_st, vendors::tc2_math_st, vendors::util_st})
    text += paragraphs_in_use(part, names);
  if (rules >= Level::k0_9 && (wanted.contains("MEMCPY") || wanted.contains("MEMMOVE")))
    text += fmt::format("\n{}", vendors::copies_of_times_st);
  // Other libraries have types of the same names, among them the next version of this one.
  const auto is_its_own = [&](const std::string& name) {
    return (name.starts_with("PML_") || name.starts_with("EPML") || name.starts_with("ST_PML") ||
            name.starts_with("ST_PACKML")) &&
           vendor_names().at("TC3_PACKML_V2").contains(name);
  };
  const bool has_packml =
      std::ranges::any_of(mentions.all, is_its_own) && !wanted.contains("FB_PMLSTATEMACHINE");
  return has_packml ? text + paragraphs_in_use(vendors::packml_st, names) : text;
}

}  // namespace vplc::st
