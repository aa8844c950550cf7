#include "st/survey/remedies.hpp"

#include <algorithm>
#include <array>

#include "st/library/motion.hpp"

namespace vplc::st {
namespace {

using Kind = Blocker::Kind;

bool has_any(std::string_view text, std::initializer_list<std::string_view> parts) {
  return std::ranges::any_of(
      parts, [&](std::string_view part) { return text.find(part) != std::string_view::npos; });
}

/// Whether it tells of a member that the vendor's axis or block has, and vplc's lacks.
bool is_of_motion(std::string_view problem) {
  const std::string owner = upper(problem.substr(0, problem.find(' ')));
  return has_any(problem, {" has no member ", " has no parameter "}) &&
         (is_motion_name(owner) || owner.starts_with("AXIS_") || owner.starts_with("MOTION_"));
}

/// Whether it tells of one of GuardLogix's instructions, which no ordinary code may replace.
bool is_of_safety(std::string_view problem) {
  static constexpr std::array kInstructions{
      "AVC",  "CBCM",  "CBIM", "CBSSM", "CPM",   "CROUT", "CSM",   "DCA",  "DCAF",  "DCM",
      "DCS",  "DCSRT", "DCST", "DCSTL", "DCSTM", "DIN",   "ENPEN", "EPMS", "ESTOP", "FPMS",
      "FSBM", "LC",    "MMVC", "MVC",   "RIN",   "ROUT",  "SBC",   "SDI",  "SFX",   "SLP",
      "SLS",  "SMAT",  "SOS",  "SS1",   "SS2",   "THRS",  "THRSE", "TSAM", "TSSM"};
  return std::ranges::any_of(kInstructions, [&](const char* name) {
    return problem.starts_with(fmt::format("the instruction {} ", name));
  });
}

/// For a message that names none itself.
std::string_view usual_remedy(std::string_view problem, Kind kind) {
  if (has_any(problem, {"MESSAGE", "a message "}))
    return "exchange the data by a link (docs/links.md) or a device (docs/devices.md), and delete "
           "the message";
  if (has_any(problem, {"GSV of", "SSV of"}))
    return "use an ordinary tag in its place; docs/logix.md lists the attributes that there are";
  if (has_any(problem, {"PowerLossProgram"}))
    return "take the handler out of the project, and give the outputs safe values (docs/io.md)";
  if (is_of_safety(problem))
    return "this is a safety function, so it must stay on a safety controller";
  if (problem.starts_with("the instruction "))
    return "write it with the instructions in docs/logix.md, or as an add-on instruction";
  if (problem.starts_with("put this "))
    return "join the files of a block's methods and properties to that of the block";
  if (is_of_motion(problem))
    return "use the members that docs/motion.md lists, or a variable that the drive's data fills";
  if (problem.starts_with("the type "))
    return "export the whole project if it is a module's, and otherwise use a type of your own";
  if (kind == Kind::setting) return "change that setting, which `vplc survey` has as an option";
  if (kind == Kind::unsupported)
    return "rewrite it with what docs/language.md, docs/logix.md and docs/motion.md list";
  return "correct the code; docs/language.md has the rules";
}

}  // namespace

Blocker blocker_for(const ForeignFile& file) {
  return {
      Kind::file,
      fmt::format("{} ({}) is not supported", file.language, upper(file.path.extension().string())),
      "export it as PLCopen XML or L5X, or rewrite it as Structured Text in a .st file"};
}

Blocker blocker_for(const std::filesystem::path& file, const InputError& error) {
  std::string_view message = error.what();
  const std::string prefix = file.string() + ": ";
  if (message.starts_with(prefix)) message.remove_prefix(prefix.size());
  const std::size_t end = message.find("; ");
  return {
      Kind::file, std::string(message.substr(0, end)),
      std::string(end == std::string_view::npos ? "make it readable, or split it if it is too large"
                                                : message.substr(end + 2))};
}

Blocker blocker_for(const Findings::Error& error) {
  const std::string& message = error.message;
  Kind kind = Kind::error;
  if (has_any(message, {"stand-in", "{stand_in"})) {
    kind = Kind::stand_in;
  } else if (has_any(message,
                     {"--order", "--tool", "--strings", "controller's period", "several PROGRAMs",
                      "`addresses`", "addresses = ", "`tags`", "`leave_out`"})) {
    kind = Kind::setting;
  } else if (error.is_unsupported ||
             has_any(message, {"not supported", "in the file of its block"}) ||
             is_of_motion(message)) {
    kind = Kind::unsupported;
  }
  const std::size_t end = message.find("; ");
  const std::string problem = message.substr(0, end);
  if (end == std::string::npos || is_of_motion(problem))
    return {kind, problem, std::string(usual_remedy(problem, kind))};
  return {kind, problem, message.substr(end + 2)};
}

Blocker blocker_for(const Gap& gap) {
  if (gap.name == kUnknownType) {
    return {Kind::stand_in, "the calls do not show this type or value",
            fmt::format("replace {} with what the library's manual gives", kUnknownType)};
  }
  const std::string_view what = gap.is_interface                            ? "interface"
                                : !gap.is_type && gap.is_called             ? "function"
                                : !gap.is_type                              ? "name"
                                : gap.is_called || gap.is_extended_by_block ? "block"
                                                                            : "type";
  const std::string library = gap.libraries.empty() ? "" : *gap.libraries.begin() + '.';
  return {Kind::library,
          fmt::format("nothing declares the {} {}{}{}", what, library, gap.name,
                      gap.suggestion.empty() ? "" : " (" + gap.suggestion + ')'),
          "add its source to the program's files, or write a stand-in, which --write-stand-ins "
          "FOLDER begins"};
}

}  // namespace vplc::st
