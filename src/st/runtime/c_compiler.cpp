#include "st/runtime/c_compiler.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <future>
#include <vector>

#include "base/file.hpp"
#include "st/no_compiler.hpp"

namespace vplc::st {
namespace {

using Options = std::vector<std::string>;

/// These decide what the C means. Fused multiplication and addition would change results.
const Options kMeaning{"-std=gnu11",        "-fwrapv",         "-fno-strict-aliasing",
                       "-ffp-contract=off", "-fno-math-errno", "-fno-trapping-math"};

/// The code must run on any processor of its family, whatever this gcc's own default is.
const Options kOutput{
    "-fPIC",
    "-fno-stack-protector",
    "-fno-plt",
    "-fvisibility=hidden",
    "-ftrack-macro-expansion=0",
    "-fno-asynchronous-unwind-tables",
    "-w",
    "-pipe",
#ifdef __aarch64__
    "-march=armv8-a",
#endif
#ifdef __x86_64__
    "-march=x86-64",
    // The processor's string instructions are slow to start, and most copies are short.
    "-mstringop-strategy=libcall",
#endif
#ifdef VPLC_PROGRAM_SANITIZERS
    "-fsanitize=" VPLC_PROGRAM_SANITIZERS,
    "-fno-sanitize-recover=all",
#endif
};

/// Inlining a block lets gcc use its constant inputs and fixed place. Joining neighbouring stores
/// into vectors made scans slower.
const Options kFullEffort{"-O2",
                          "--param=max-inline-insns-auto=200",
                          "--param=inline-unit-growth=500",
                          "--param=large-function-growth=1000",
                          "-fpeel-loops",
                          "-funroll-loops",
                          "--param=max-unroll-times=4",
                          "-funswitch-loops",
                          "-fno-tree-slp-vectorize"};

/// Without the passes that take the most time for what they gain.
const Options kLightEffort{"-O1",
                           "-fno-tree-pta",
                           "-fno-ipa-modref",
                           "-fno-ipa-pure-const",
                           "-fno-tree-dominator-opts",
                           "-fno-thread-jumps",
                           "-fno-tree-dse",
                           "-fno-dse",
                           "-fno-tree-reassoc",
                           "-fno-tree-sink",
                           "-fno-tree-slsr",
                           "-fno-tree-bit-ccp",
                           "-fno-tree-loop-optimize",
                           "-fno-move-loop-invariants",
                           "-fno-shrink-wrap",
                           "-fno-cprop-registers",
                           "-fno-forward-propagate",
                           "-fno-if-conversion2"};

/// A program of more units than this gets the light effort, which halves the time to build it.
constexpr std::size_t kUnitsAtFullEffort = 12;
/// Rungs take nearly twice as long to run at the light effort. This is about 22,000 of them.
constexpr std::size_t kDiagramUnitsAtFullEffort = 160;

/// Those that this thread, and so each gcc that it starts, may run on.
std::size_t usable_processors() {
  cpu_set_t allowed;
  return sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : 1;
}

/// Returns what it printed.
std::string run_gcc(Options arguments) {
  arguments.insert(arguments.begin(), "gcc");
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0)
    throw std::system_error(errno, std::generic_category(), "pipe");
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, ends[1], STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, ends[1], STDERR_FILENO);
  pid_t child = 0;
  const int error = posix_spawnp(&child, "gcc", &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  close(ends[1]);
  std::string output;
  std::array<char, 4096> chunk{};
  while (const ssize_t count = TEMP_FAILURE_RETRY(read(ends[0], chunk.data(), chunk.size()))) {
    if (count < 0) break;
    output.append(chunk.data(), count);
  }
  close(ends[0]);
  if (error != 0) {
    constexpr const char* kCause =
        "no deploy has brought this machine a program's code for " VPLC_PROCESSOR
        ", so it needs gcc, which cannot be run";
    if (error == ENOENT) throw NoCompiler(error, std::generic_category(), kCause);
    throw std::system_error(error, std::generic_category(), kCause);
  }
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(child, &status, 0));
  if (status != 0)
    throw std::runtime_error(fmt::format("gcc failed on a program:\n{:.2000}", output));
  return output;
}

}  // namespace

std::string c_dialect() {
  return fmt::format("{} {}", VPLC_PROCESSOR, fmt::join(kMeaning, " "));
}

std::string c_compiler_identity() {
  // Asked each time, because gcc may be upgraded under a running host.
  const std::string version = run_gcc({"-dumpfullversion"});
  return fmt::format("{} {} {} {} {}", version, fmt::join(kOutput, " "),
                     fmt::join(kFullEffort, " "), fmt::join(kLightEffort, " "), kUnitsAtFullEffort);
}

std::filesystem::path build_library(const CProgram& program, const std::filesystem::path& folder) {
  const auto object = [&](std::size_t unit) { return folder / fmt::format("{}.o", unit); };
  const std::size_t most = program.has_diagrams ? kDiagramUnitsAtFullEffort : kUnitsAtFullEffort;
  Options options = program.units.size() > most ? kLightEffort : kFullEffort;
  options.insert(options.end(), kMeaning.begin(), kMeaning.end());
  options.insert(options.end(), kOutput.begin(), kOutput.end());
  std::atomic<std::size_t> next = 0;
  const auto compile_units = [&] {
    for (std::size_t unit = next++; unit < program.units.size(); unit = next++) {
      const std::filesystem::path source = object(unit).replace_extension("c");
      write_file(source, program.header + program.units[unit]);
      Options arguments = options;
      arguments.insert(arguments.end(), {"-c", source, "-o", object(unit)});
      run_gcc(arguments);
    }
  };
  std::vector<std::future<void>> helpers(std::min(usable_processors(), program.units.size()) - 1);
  for (std::future<void>& helper : helpers) helper = std::async(std::launch::async, compile_units);
  compile_units();
  for (std::future<void>& helper : helpers) helper.get();

  std::filesystem::path library = folder / "program.so";
  Options arguments{"-shared", "-nostdlib", "-o", library};
  for (std::size_t unit = 0; unit < program.units.size(); ++unit) arguments.push_back(object(unit));
  arguments.emplace_back("-lgcc");
  run_gcc(arguments);
  return library;
}

}  // namespace vplc::st
