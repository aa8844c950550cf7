#include "st/offline/run.hpp"

#include <fmt/core.h>

#include <cmath>
#include <iostream>

#include "base/error.hpp"
#include "base/number.hpp"
#include "cli/program_options.hpp"

namespace vplc::cli {
namespace {

std::vector<std::string> files;
std::string inputs;
std::string expected;
std::string tolerance;
ProgramOptions program_options;
st::OfflineRun offline;

st::Tolerance read_tolerance() {
  if (expected.empty()) throw InputError("--tolerance needs --expect");
  const bool is_share = tolerance.ends_with('%');
  const auto amount = parse_number<double>(
      std::string_view(tolerance).substr(0, tolerance.size() - (is_share ? 1 : 0)));
  if (!amount || !std::isfinite(*amount) || *amount < 0)
    throw InputError("--tolerance must be a difference such as 0.001, or a share such as 0.1%");
  return is_share ? st::Tolerance{.share = *amount / 100} : st::Tolerance{.difference = *amount};
}

int run() {
  if (inputs.empty() ? offline.scans == 0 && expected.empty() : offline.scans != 0)
    throw InputError("give either --inputs FILE, with a row for each scan, or --scans N");
  const st::CompileOptions options = program_options.read();
  if (!tolerance.empty()) offline.tolerance = read_tolerance();
  offline.period = options.period;
  offline.inputs = inputs;
  offline.expected = expected;
  const auto program = st::compile({files.begin(), files.end()}, options);
  for (const std::string& text : program->warnings()) fmt::print(stderr, "warning: {}\n", text);
  st::run_offline(*program, offline, std::cout);
  if (!std::cout.flush()) throw std::runtime_error("cannot write the results");
  return kDone;
}

const Registration kRun({
    "run",
    "Run one program offline, and print its outputs as CSV",
    program_options.after(
        {{"FILE", &files, "Structured Text, TwinCAT, PLCopen or L5X files, or their folders", true},
         {"--period", &program_options.given.period, "Time from one scan to the next"},
         {"--inputs", &inputs, "CSV with a row for each scan, whose header names input variables"},
         {"--expect", &expected, "CSV of the right results. The first that differs ends the run"},
         {"--tolerance", &tolerance,
          "How far a real may be from the expected one, as 0.001 or 0.1%"},
         {"--scans", &offline.scans, "Run this many scans with no inputs"},
         {"--clock", &offline.clock, "The date and time of the first scan"},
         {"--watch", &offline.watched, "Print this variable too"}}),
    run,
});

}  // namespace
}  // namespace vplc::cli
