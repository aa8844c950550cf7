#include "st/library/motion.hpp"

#include <algorithm>
#include <map>
#include <sstream>

#include "base/error.hpp"
#include "st/embedded_motion.hpp"
#include "st/embedded_motion_0_8.hpp"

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

/// Carries out the words in braces, for one maker's names.
class Expander {
 public:
  explicit Expander(std::string_view names) : names_(names) {}

  void add(std::string_view file) {
    std::istringstream lines{std::string(file)};
    bool is_wanted = true;
    for (std::string line; std::getline(lines, line);) {
      if (line.starts_with("{for ")) {
        is_wanted = take_word(line).find(names_) != std::string::npos;
      } else if (is_wanted && is_for_these(line)) {
        add_line(std::move(line));
      }
    }
  }

  [[nodiscard]] const std::string& text() { return words_[""]; }

 private:
  static std::string take_word(std::string& line) {
    const std::size_t end = line.find('}');
    std::string word = line.substr(1, end - 1);
    line.erase(0, end + 1);
    return word;
  }

  bool is_for_these(std::string& line) const {
    const bool is_limited = line.starts_with("{standard") || line.starts_with("{twincat") ||
                            line.starts_with("{codesys");
    return !is_limited || take_word(line).find(names_) != std::string::npos;
  }

  void add_line(std::string line) {
    constexpr std::string_view kDefine = "define ";
    if (line == "{end}") return defined_.clear();
    const bool defines = line.starts_with(fmt::format("{{{}", kDefine));
    if (defines) defined_ = take_word(line).substr(kDefine.size());
    for (auto open = line.find('{'); open != std::string::npos; open = line.find('{', open)) {
      const std::size_t length = line.find('}', open) - open - 1;
      line.replace(open, length + 2, words_.at(line.substr(open + 1, length)));
    }
    words_[defined_] += defines ? line : line + '\n';
    if (defines && !line.empty()) defined_.clear();
  }

  std::string_view names_;
  /// The text itself has the empty name.
  std::map<std::string, std::string> words_;
  std::string defined_;
};

/// Each file comes after those whose words in braces it uses.
std::vector<std::string_view> files_of(Level rules, bool is_of_logix) {
  if (rules < Level::k0_9) {
    using namespace motion_0_8;
    return {types_st,         profile_st,     coupling_st,
            drive_st,         vendor_axes_st, is_of_logix ? logix_axes_st : "",
            axis_st,          blocks_st,      switches_st,
            twincat_blocks_st};
  }
  using namespace motion;
  return {types_st,    profile_st,       coupling_st,
          drive_st,    vendor_axes_st,   is_of_logix ? logix_axes_st : "",
          checks_st,   axis_st,          blocks_st,
          switches_st, twincat_blocks_st};
}

constexpr std::string_view kNeedsCommit =
    "motion is not supported by the rules of 0.7; give `vplc upgrade --commit` first";

}  // namespace

bool is_motion_name(std::string_view key) {
  return key.starts_with("MC_") || key.starts_with("SMC_") || key.starts_with(kAxisType) ||
         key == "NCTOPLC_AXIS_REF" || key == "ST_AXISSTATUS" || key == "ST_MOVEOPTIONS" ||
         key == "E_JOGMODE";
}

std::string motion_library(const syntax::Tree& user, const Dialect& dialect,
                           std::span<const Tool> tools) {
  const bool is_qualified = std::ranges::any_of(user.type_names, is_motion_library);
  if (is_qualified && dialect.rules < Level::k0_8) throw InputError(std::string(kNeedsCommit));
  if (dialect.rules < Level::k0_8 || std::ranges::none_of(user.type_names, is_motion_name))
    return "";
  const auto own = declared_in(user);
  bool is_needed = false;
  bool is_of_codesys = user.type_names.contains("SM3_BASIC");
  for (const std::string& key : user.type_names) {
    if (!is_motion_name(key) || own.contains(key)) continue;
    is_needed = true;
    is_of_codesys |= key.ends_with("_SM3");
  }
  if (!is_needed) return "";
  // TwinCAT has the compiler of CODESYS, so only the type of their axes tells them apart.
  const bool is_of_twincat = is_qualified || std::ranges::count(tools, Tool::codesys) > 0;
  Expander library(is_of_codesys ? "codesys" : is_of_twincat ? "twincat" : "standard");
  for (const std::string_view file :
       files_of(dialect.rules, user.type_names.contains(kLogixMotion)))
    library.add(file);
  return library.text();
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
          ? std::string(kNeedsCommit)
          : fmt::format("{} is not supported; docs/motion.md lists the motion blocks and types",
                        name.text),
      true};
}

void refuse_motion_value(syntax::Name name) {
  const std::string key = upper(name.text);
  for (const std::string_view mode : {"LOW", "PREVIOUS", "NEXT", "HIGH"}) {
    for (const std::string_view start : {"", "MC", "MC_"}) {
      if (key != fmt::format("{}BLENDING{}", start, mode)) continue;
      throw CompileError{
          name.position,
          fmt::format("the buffer mode {} is not supported; abort the move, or buffer the next one",
                      name.text),
          true};
    }
  }
}

}  // namespace vplc::st
