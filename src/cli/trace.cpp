#include "record/trace.hpp"

#include <fmt/core.h>

#include "cli/command.hpp"

namespace vplc::cli {
namespace {

std::vector<std::string> folders;
std::string controller;

int run() {
  const std::vector<std::filesystem::path> paths(folders.begin(), folders.end());
  const record::Recording recording(paths);
  const std::string lacks = record::print_trace(recording, controller, stdout);
  fmt::print(stderr, "{}{}", recording.cuts(), lacks);
  return kDone;
}

const Registration kTrace({
    "trace",
    "Print what the couplers did in a recording, as CSV",
    {
        {"DIR", &folders, "The recording, or one from each machine", true},
        {"--controller", &controller, "Only this controller's couplers"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
