#include "st/survey/drafts.hpp"

#include <algorithm>

#include "st/front/stand_ins.hpp"

namespace vplc::st {
namespace {

bool has_methods(const Gap& gap) {
  return std::ranges::any_of(gap.parts, [](const auto& part) { return part->is_called; });
}

/// An output whose members the code assigns is an input.
Section section_of(const Gap& part) {
  const bool is_assigned = std::ranges::any_of(part.parts, [](const auto& inner) {
    return !inner->is_called && section_of(*inner) == Section::input;
  });
  return part.section == Section::output && is_assigned ? Section::input : part.section;
}

const Gap* element_of(const Gap& gap) {
  const auto found = std::ranges::find(gap.parts, kElement, &Gap::name);
  return found == gap.parts.end() ? nullptr : found->get();
}

/// Empty for a parameter that other calls give by its name.
std::string name_of(const Gap& part, const Gap& whole) {
  if (part.name == kElement) return "Item";
  if (!part.name.starts_with(kByPlace)) return part.name;
  const std::string place = part.name.substr(kByPlace.size());
  const auto named = std::ranges::count_if(whole.parts, [](const auto& other) {
    return !other->name.starts_with(kByPlace) && other->section != Section::output;
  });
  return std::stol(place) <= named ? "" : "In" + place;
}

/// Writes one file.
class Draft {
 public:
  /// `values` are those that the code names alone, if it is an enumeration.
  std::string write(const Gap& gap, const std::vector<std::string>& values) {
    std::string heading;
    for (const std::string& library : gap.libraries)
      heading += fmt::format("{} '{}'}}\n", kStandInMark, library);
    if (heading.empty()) heading = fmt::format("{}}}\n", kStandInMark);
    const std::string text = declaration(gap, values);
    return fmt::format(
        "{}// This shows only what the project uses. Check each type, direction and value against "
        "the\n// library's manual, write the code, and then delete the next line.\n{}\n\n{}{}",
        heading, kUnfinishedMark, text, inner_types_);
  }

 private:
  std::string declaration(const Gap& gap, const std::vector<std::string>& values) {
    if (gap.qualifies || !values.empty()) {
      if (gap.is_type || is_enumeration(gap)) return enumeration(gap, values);
      std::string text;
      for (const auto& part : gap.parts) text += global(*part, name_of(*part, gap));
      return text;
    }
    const bool is_named_so = gap.is_type && !gap.is_called && upper(gap.name).starts_with("I_");
    if (gap.is_interface || is_named_so) return interface(gap);
    if (gap.is_type) return type(gap, gap.name);
    if (gap.is_called) return routine("FUNCTION", gap, gap.name);
    return global(gap, gap.name);
  }

  std::string global(const Gap& gap, const std::string& name) {
    const std::string line = fmt::format("{} : {}", name, type_of(gap, "ST_" + name));
    if (section_of(gap) == Section::input || !gap.parts.empty())
      return fmt::format("VAR_GLOBAL\n  {};\nEND_VAR\n", line);
    return fmt::format("VAR_GLOBAL CONSTANT\n  {} := {};\nEND_VAR\n", line, kUnknownType);
  }

  /// A list of globals has parts that are assigned, have members, or meet other types.
  static bool is_enumeration(const Gap& gap) {
    return upper(gap.name).starts_with("E_") ||
           std::ranges::all_of(gap.parts, [&](const auto& part) {
             return part->parts.empty() && part->section == Section::output &&
                    (part->type.name.empty() || part->type.name == gap.name);
           });
  }

  static std::string enumeration(const Gap& gap, std::vector<std::string> values) {
    for (const auto& part : gap.parts) {
      const auto is_it = [&](const std::string& value) {
        return upper(value) == upper(part->name);
      };
      if (std::ranges::none_of(values, is_it)) values.push_back(part->name);
    }
    return fmt::format(
        "// The project does not show these values' numbers.\nTYPE {} : (\n  {}\n);\nEND_TYPE\n",
        gap.name, fmt::join(values, ",\n  "));
  }

  std::string type(const Gap& gap, const std::string& name) {
    if (gap.is_called || gap.is_extended_by_block || has_methods(gap)) {
      std::string text = fmt::format("FUNCTION_BLOCK {}\n{}", name, parameters(gap, name));
      for (const auto& part : gap.parts) {
        if (part->is_called) text += '\n' + routine("METHOD", *part, name);
      }
      return text + "\nEND_FUNCTION_BLOCK\n";
    }
    if (gap.parts.empty() || element_of(gap) != nullptr)
      return fmt::format("TYPE {} : {};\nEND_TYPE\n", name, type_of(gap, name));
    return fmt::format("TYPE {} :\n{}END_TYPE\n", name, list("STRUCT", gap, name, {}));
  }

  std::string interface(const Gap& gap) {
    std::string text = fmt::format("INTERFACE {}\n", gap.name);
    for (const auto& part : gap.parts) {
      text += part->is_called ? routine("METHOD", *part, gap.name)
                              : fmt::format("PROPERTY {} : {}\nGET END_GET\n{}END_PROPERTY\n",
                                            part->name, type_of(*part, gap.name + '_' + part->name),
                                            part->section == Section::input ? "SET END_SET\n" : "");
    }
    return text + "END_INTERFACE\n";
  }

  std::string routine(std::string_view word, const Gap& gap, const std::string& owner) {
    const std::string_view result = gap.type.name.empty() ? kUnknownType : gap.type.name;
    return fmt::format("{0} {1}{2}\n{3}END_{0}\n", word, gap.name,
                       gap.has_result ? fmt::format(" : {}", result) : "", parameters(gap, owner));
  }

  std::string parameters(const Gap& gap, const std::string& owner) {
    std::string text = list("VAR_INPUT", gap, owner, Section::input);
    text += list("VAR_IN_OUT", gap, owner, Section::in_out);
    return text + list("VAR_OUTPUT", gap, owner, Section::output);
  }

  /// Of the parts in that section, or of all.
  std::string list(std::string_view word, const Gap& gap, const std::string& owner,
                   std::optional<Section> section) {
    std::string lines;
    for (const auto& part : gap.parts) {
      const std::string name = name_of(*part, gap);
      if (name.empty() || (section && (part->is_called || section_of(*part) != *section))) continue;
      lines += fmt::format("  {} : {};\n", name, type_of(*part, fmt::format("{}_{}", owner, name)));
    }
    if (lines.empty()) return "";
    return fmt::format("{}\n{}{}\n", word, lines, word == "STRUCT" ? "END_STRUCT" : "END_VAR");
  }

  /// Declares one of that name for a part that has parts of its own.
  std::string type_of(const Gap& part, const std::string& name) {
    if (!part.type.name.empty() && !(part.type.is_weak && !part.parts.empty()))
      return part.type.name;
    if (const Gap* element = element_of(part))
      return fmt::format("ARRAY[0..{}] OF {}", kUnknownType, type_of(*element, name + "_Item"));
    if (part.parts.empty()) return std::string(kUnknownType);
    const std::string text = type(part, name);
    inner_types_ += '\n' + text;
    return name;
  }

  std::string inner_types_;
};

}  // namespace

std::map<std::string, std::string> draft_stand_ins(const Findings& findings) {
  const auto& gaps = findings.gaps();
  std::map<std::string, std::vector<std::string>> values;
  std::set<std::string> covered{std::string(kUnknownType)};
  for (const auto& [key, gap] : gaps) {
    const auto type = gaps.find(upper(gap.type.name));
    if (type == gaps.end() || gap.is_type || gap.is_called || gap.is_library ||
        !gap.parts.empty() || gap.section != Section::output || findings.is_lost(key))
      continue;
    if (type->second.is_called || type->second.is_interface ||
        (!type->second.parts.empty() && !type->second.qualifies))
      continue;
    values[type->first].push_back(gap.name);
    covered.insert(key);
  }
  std::map<std::string, std::string> files;
  for (const auto& [key, gap] : gaps) {
    if (gap.is_only_library() || findings.is_lost(key) || covered.contains(key)) continue;
    if (as_name(gap.name) == gap.name) files[gap.name + ".st"] = Draft().write(gap, values[key]);
  }
  return files;
}

}  // namespace vplc::st
