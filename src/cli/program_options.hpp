// The options that say what a program's files do not, for the commands that take files with no
// plant.
#pragma once

#include <map>

#include "cli/command.hpp"
#include "st/program.hpp"

namespace vplc::cli {

class ProgramOptions {
 public:
  /// `own` with these after them.
  std::vector<Argument> after(std::vector<Argument> own);
  /// Throws InputError.
  st::CompileOptions read();

  st::CompileOptions given{.mark_writes = false, .runs_blocks = true};

 private:
  std::map<std::string, std::string> settings_{{"addresses", "bytes"}};
  std::vector<std::string> tags_;
  std::vector<std::string> slices_;
};

}  // namespace vplc::cli
