#include "st/runtime/c_compiler.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <future>
#include <thread>
#include <vector>

#include "base/file.hpp"

namespace vplc::st {
namespace {

// There is no -march, so the code runs on any processor of its family. Fused multiplication and
// addition would change results.
const std::vector<std::string> kOptions{

    "-std=gnu11",
    "-fPIC",
    "-fwrapv",
    "-fno-strict-aliasing",
    "-ffp-contract=off",
    "-fno-math-errno",
    "-fno-trapping-math",
    "-fno-stack-protector",
    "-fno-plt",
    "-fvisibility=hidden",
    "-ftrack-macro-expansion=0",
    "-fno-asynchronous-unwind-tables",
    "-w",
    "-pipe",
#ifdef VPLC_PROGRAM_SANITIZERS
    "-fsanitize=" VPLC_PROGRAM_SANITIZERS,
    "-fno-sanitize-recover=all",
#endif
};

/// A program of more units than this is optimised less, which about halves the time to build it.
constexpr std::size_t kUnitsAtFullEffort = 12;

/// Returns what it printed.
std::string run_gcc(std::vector<std::string> arguments) {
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
    throw std::system_error(error, std::generic_category(),
                            "programs are compiled by gcc, which cannot be run");
  }
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(child, &status, 0));
  if (status != 0)
    throw std::runtime_error(fmt::format("gcc failed on a program:\n{:.2000}", output));
  return output;
}

}  // namespace

const std::string& c_compiler_identity() {
  static const std::string identity = fmt::format(
      "{}{}{}", run_gcc({"-dumpfullversion"}), run_gcc({"-dumpmachine"}), fmt::join(kOptions, " "));
  return identity;
}

std::filesystem::path build_library(const CProgram& program, const std::filesystem::path& folder) {
  const auto object = [&](std::size_t unit) { return folder / fmt::format("{}.o", unit); };
  std::atomic<std::size_t> next = 0;
  const auto compile_units = [&] {
    for (std::size_t unit = next++; unit < program.units.size(); unit = next++) {
      const std::filesystem::path source = object(unit).replace_extension("c");
      write_file(source, program.header + program.units[unit]);
      std::vector<std::string> arguments = kOptions;
      arguments.insert(arguments.end(), {program.units.size() > kUnitsAtFullEffort ? "-O1" : "-O2",
                                         "-c", source, "-o", object(unit)});
      run_gcc(arguments);
    }
  };
  std::vector<std::future<void>> helpers(
      std::clamp<std::size_t>(std::thread::hardware_concurrency(), 1, program.units.size()) - 1);
  for (std::future<void>& helper : helpers) helper = std::async(std::launch::async, compile_units);
  compile_units();
  for (std::future<void>& helper : helpers) helper.get();

  std::filesystem::path library = folder / "program.so";
  std::vector<std::string> arguments{"-shared", "-nostdlib", "-o", library};
  for (std::size_t unit = 0; unit < program.units.size(); ++unit) arguments.push_back(object(unit));
  arguments.emplace_back("-lgcc");
  run_gcc(arguments);
  return library;
}

}  // namespace vplc::st
