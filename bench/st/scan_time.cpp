// Prints the processor time of one scan of each program, with all checks on and writes marked.
// Each program has a variable Check, whose value after the first round is printed too.
#include <fmt/core.h>

#include <algorithm>
#include <ctime>

#include "st/program.hpp"

namespace {

constexpr int kRounds = 15;
constexpr int kScans = 20'000;

vplc::Duration processor_time() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

void measure(const std::filesystem::path& file) {
  const vplc::st::CompileOptions options;
  const auto program = vplc::st::compile({file}, options);
  vplc::Bytes image(program->initial_image().begin(), program->initial_image().end());
  vplc::Bytes marks(image.size() / vplc::st::kLineBytes);
  const vplc::st::Tag check = program->find_tag("Check");
  std::string result;
  vplc::Duration time{};
  vplc::Duration best = vplc::Duration::max();
  for (int round = 0; round < kRounds; ++round) {
    const vplc::Duration start = processor_time();
    for (int scan = 0; scan < kScans; ++scan, time += options.period) {
      if (const vplc::st::Fault fault = program->scan(image.data(), time, marks.data())) {
        throw std::runtime_error(program->describe(fault));
      }
    }
    best = std::min(best, processor_time() - start);
    if (round == 0)
      result = program->format(check, vplc::ByteView(image).subspan(check.region.offset));
  }
  fmt::print("{} {:.1f} ns, Check = {}\n", file.stem().string(),
             static_cast<double>(best.count()) / kScans, result);
}

}  // namespace

int main(int argc, char** argv) {
  try {
    for (int at = 1; at < argc; ++at) measure(argv[at]);
    return 0;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
