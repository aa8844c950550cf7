// Times loops in a task that runs in slices, beside the same loops in a task that cannot pause. It
// prints the least processor time of several runs, with writes marked as in a plant.
#include <fmt/core.h>

#include <algorithm>
#include <ctime>

#include "base/file.hpp"
#include "st/runtime/temporary_folder.hpp"
#include "st/task_runs.hpp"

namespace vplc::st {
namespace {

constexpr int kRounds = 50'000;
constexpr int kPasses = 40;
constexpr int kRuns = 9;

constexpr auto kLoops = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"a sum of integers", "n := n + Ints[i];"},
    {"a scaled table", "Reals[i] := Reals[i] * 0.5 + 1.0;"},
    {"the largest of a table", "IF Ints[i] > n THEN n := Ints[i]; END_IF;"},
    {"a filter on one real", "x := x * 0.9 + Reals[i];"},
    {"a step of a bubble sort",
     "IF Ints[i] > Ints[i + 1] THEN n := Ints[i]; Ints[i] := Ints[i + 1]; Ints[i + 1] := n; "
     "END_IF;"},
    {"an integer generator", "n := n * 1103515245 + 12345;"},
    {"a CRC, bit by bit",
     "w := w XOR DINT_TO_WORD(i); FOR j := 0 TO 7 DO IF w.0 THEN w := SHR(w, 1) XOR 16#A001; "
     "ELSE w := SHR(w, 1); END_IF; END_FOR;"},
    {"a small function", "x := Mix(x, Reals[i]);"},
    {"a WHILE of four rounds",
     "j := 0; WHILE j < Four DO n := n + Ints[j]; j := j + 1; END_WHILE;"},
    {"SQRT and a sum", "x := x + SQRT(DINT_TO_LREAL(i));"},
    {"SIN and a sum", "x := x + SIN(DINT_TO_LREAL(i));"},
    {"a TON of an array", "Timers[i MOD 100](IN := n = 0, PT := T#1h);"},
});

constexpr std::string_view kSource = R"(
FUNCTION Mix : LREAL VAR_INPUT a, b : LREAL; END_VAR Mix := MAX(a, b) * 0.5; END_FUNCTION
PROGRAM Main
VAR i, j, n, Pass : DINT; Four : DINT := 4; x : LREAL; w : WORD; Timers : ARRAY[0..99] OF TON;
    Ints : ARRAY[0..{0}] OF DINT; Reals : ARRAY[0..{0}] OF LREAL; END_VAR
FOR Pass := 1 TO {1} DO FOR i := 0 TO {0} - 1 DO {2} END_FOR; END_FOR;
END_PROGRAM
CONFIGURATION C TASK T({3}); PROGRAM P WITH T : Main; END_CONFIGURATION
)";

Duration processor_time() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

struct Cost {
  double round_ns = 0;
  double scan_us = 0;
};

Cost measure(std::string_view loop, std::string_view task) {
  const TemporaryFolder folder;
  write_file(folder.path() / "main.st", fmt::format(kSource, kRounds, kPasses, loop, task));
  const auto program = compile({folder.path() / "main.st"},
                               {.period = std::chrono::milliseconds(2), .step_budget = INT32_MAX});
  Bytes image(program->initial_image().begin(), program->initial_image().end());
  Bytes marks(image.size() / kLineBytes);
  Duration best = Duration::max();
  int scans = 0;
  for (int run = 0; run < kRuns; ++run) {
    const Duration start = processor_time();
    scans = 0;
    do {
      if (const Fault fault = program->scan(image.data(), {}, marks.data()))
        throw std::runtime_error(program->describe(fault));
      ++scans;
    } while (has_run_flag(image, kMidRun));
    best = std::min(best, processor_time() - start);
  }
  const auto nanoseconds = static_cast<double>(best.count());
  return {nanoseconds / kRounds / kPasses, nanoseconds / scans / 1000};
}

}  // namespace
}  // namespace vplc::st

int main() {
  try {
    fmt::print(
        "| A round | Whole, ns | In slices, ns | A slice at 2 ms, µs |\n|---|---|---|---|\n");
    for (const auto& [name, loop] : vplc::st::kLoops) {
      const auto whole = vplc::st::measure(loop, "PRIORITY := 1");
      const auto sliced = vplc::st::measure(loop, "CONTINUOUS := TRUE");
      fmt::print("| {} | {:.2f} | {:.2f} | {:.0f} |\n", name, whole.round_ns, sliced.round_ns,
                 sliced.scan_us);
    }
    return 0;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
