#include "cli/program_options.hpp"

#include <fmt/core.h>

#include "base/error.hpp"
#include "base/number.hpp"

namespace vplc::cli {

std::vector<Argument> ProgramOptions::after(std::vector<Argument> own) {
  own.insert(
      own.end(),
      {{"--program", &given.program_name,
        "Which PROGRAM or FUNCTION_BLOCK to run, if there are several"},
       {"--addresses", &settings_["addresses"],
        "What the 3 of %QW3 counts: bytes, words, or openplc"},
       {"--tool", &settings_["tool"],
        "Whose meanings plain text has: codesys, twincat, openplc, beremiz or standard"},
       {"--order", &settings_["order"], "How the rungs of a plc.xml run: by file, or by position"},
       {"--strings", &settings_["strings"],
        "How CODESYS or TwinCAT stores text: windows-1252 or utf-8"},
       {"--tag", &tags_, "Of a Logix export: an entry of `tags`, as Rack:I.Data=%ID0:DINT"},
       {"--leave-out", &given.dialect.left_out, "A safety task that another controller runs"},
       {"--slice", &slices_, "A task's operations in each scan, as MainTask=2000000"},
       {"--step-budget", &given.step_budget, "Loop rounds that one scan may take"}});
  return own;
}

st::CompileOptions ProgramOptions::read() {
  if (given.period <= Duration::zero()) throw InputError("--period must be more than 0");
  for (const auto& [setting, word] : settings_) {
    try {
      if (!word.empty()) given.dialect.choose(setting, word);
    } catch (const InputError& error) {
      throw InputError(fmt::format("--{} {}", setting, error.what()));
    }
  }
  for (const std::string& entry : tags_) {
    const std::size_t sign = entry.find('=');
    if (sign == std::string::npos) throw InputError("--tag needs a tag, a '=' and an address");
    given.dialect.wired_tags.emplace_back(entry.substr(0, sign), entry.substr(sign + 1));
  }
  for (const std::string_view slice : slices_) {
    const std::size_t sign = slice.find('=');
    const auto work = parse_number<std::int32_t>(slice.substr(sign + 1));
    if (sign == std::string_view::npos || !work || *work < 1)
      throw InputError("--slice must be a task and its operations, such as MainTask=2000000");
    given.dialect.slices.emplace_back(slice.substr(0, sign), *work);
  }
  return given;
}

}  // namespace vplc::cli
