// Completion for bash, written from the list of commands and their options.
#include <fmt/core.h>

#include "cli/command.hpp"

namespace vplc::cli {
namespace {

int run() {
  std::string names;
  std::string cases;
  for (const Command& command : commands()) {
    names += command.name + ' ';
    cases += fmt::format("      {}) words='", command.name);
    for (const Argument& argument : command.arguments) {
      if (argument.is_option()) cases += argument.name + ' ';
    }
    cases += "--help' ;;\n";
  }
  fmt::print(R"(# Completes vplc's commands and options. Anything else is completed as a file.
_vplc() {{
  local words=
  if ((COMP_CWORD == 1)); then
    words='{}--help --version'
  elif [[ $2 == -* ]]; then
    case ${{COMP_WORDS[1]}} in
{}    esac
  fi
  mapfile -t COMPREPLY < <(compgen -W "$words" -- "$2")
}}
complete -o default -F _vplc vplc
)",
             names, cases);
  return kDone;
}

const Registration kCompletion({"completion", "Print a completion script for bash", {}, run});

}  // namespace
}  // namespace vplc::cli
