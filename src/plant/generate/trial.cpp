#include "plant/generate/trial.hpp"

#include <algorithm>
#include <cstring>
#include <ctime>
#include <numeric>

#include "model/catalog.hpp"
#include "st/limits.hpp"
#include "st/task_runs.hpp"

namespace vplc::plant {
namespace {

static_assert(__STDCPP_DEFAULT_NEW_ALIGNMENT__ >= 16, "a vector must be able to hold an image");

/// For which a trial follows a run.
constexpr std::uint32_t kMostSlices = 512;
/// The scans for which it waits for the next.
constexpr std::uint64_t kLongestWait = 10'000;

Duration thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::uint64_t count_changes(ByteView before, ByteView after, Region skipped) {
  std::uint64_t changes = 0;
  // Little of an image changes, and comparing a block is far quicker than counting in it.
  constexpr std::size_t kBlockBytes = 256;
  for (std::size_t first = 0; first < before.size(); first += kBlockBytes) {
    const std::size_t end = std::min(first + kBlockBytes, before.size());
    if (std::memcmp(&before[first], &after[first], end - first) == 0) continue;
    for (std::size_t at = first; at < end; ++at) {
      if (before[at] != after[at] && (at < skipped.offset || at >= skipped.end())) ++changes;
    }
  }
  return changes;
}

bool is_mid_run(const Trial& trial) {
  return st::has_run_flag(trial.image, st::kMidRun);
}

/// A task's first run takes whole slices. Later ones are spread over its interval, and each slice
/// changes its temporaries again. So this is the mean over an interval with such a run.
std::uint32_t changes_in_later_runs(Trial& trial, const Controller& controller,
                                    const st::Program& program) {
  std::uint64_t interval = 1;
  for (const st::SlicedTask& task : st::sliced_tasks_of(program))
    interval = std::max(interval, task.every);
  const auto scan = [&] {
    const bool has_ended = !trial.scan();
    trial.drive(trial.outputs(), controller.period);
    trial.sample();
    return has_ended;
  };
  for (std::uint64_t left = std::min(interval, kLongestWait); left > 0 && !is_mid_run(trial);
       --left) {
    if (!scan()) return 0;
  }
  const std::uint64_t scans = std::min<std::uint64_t>(interval, kMostSlices);
  std::uint64_t changes = 0;
  for (std::uint64_t count = 0; count < scans; ++count) {
    const Bytes before = trial.image;
    if (!scan()) return 0;
    changes += count_changes(before, trial.image, program.inputs());
  }
  return static_cast<std::uint32_t>(changes / scans);
}

}  // namespace

Trial::Trial(const Controller& controller, const st::Program& program, Bytes initial_image)
    : image(std::move(initial_image)),
      controller_(controller),
      program_(program),
      model_(model::make_model(controller.model.kind, controller.model.seed, controller.io,
                               controller.period)),
      marks_(image.size() / st::kLineBytes) {
  machine = model_->initial_state();
}

void Trial::sample() {
  const Region area = program_.inputs();
  // A coupler may have more channels than the program declares.
  const auto put = [&](std::uint32_t offset, std::uint8_t byte) {
    if (offset < area.size) image[area.offset + offset] = byte;
  };
  std::array<std::uint8_t, kMaxCouplerBytes> sensed{};
  for (std::uint32_t index = 0; index < controller_.io.couplers.size(); ++index) {
    const CouplerMap& coupler = controller_.io.couplers[index];
    model_->sense(machine, index, ByteSpan(sensed).first(coupler.inputs.size));
    for (std::uint32_t at = 0; at < coupler.inputs.size; ++at) {
      put(coupler.inputs.offset + at, sensed[at]);
    }
    if (coupler.status_offset) put(*coupler.status_offset, kStatusValid);
  }
}

st::Fault Trial::scan() {
  const st::Fault fault = program_.scan(image.data(), scan_time_, marks_.data());
  scan_time_ += controller_.period;
  return fault;
}

Bytes Trial::outputs() const {
  std::uint32_t size = 0;
  for (const CouplerMap& each : controller_.io.couplers) size = std::max(size, each.outputs.end());
  Bytes outputs(size);
  const Region area = program_.outputs();
  std::copy_n(image.begin() + area.offset, std::min(size, area.size), outputs.begin());
  return outputs;
}

void Trial::drive(ByteView outputs, Duration length) {
  model_->advance(machine, machine.time + length, outputs);
}

ScanProfile profile(const Controller& controller, const st::Program& program, Bytes initial_image,
                    std::uint32_t scans) {
  Trial trial(controller, program, std::move(initial_image));
  ScanProfile result;
  std::vector<Duration> costs;
  std::uint64_t changes = 0;
  Bytes before;
  std::vector<Region> sent;
  for (const OutgoingLink& link : controller.links.outgoing) {
    sent.push_back(program.find_tag(link.from).region);
  }
  result.sent.resize(sent.size());
  const auto timed_scan = [&] {
    const Duration used = thread_time();
    const Instant start = std::chrono::steady_clock::now();
    result.fault = trial.scan();
    const Duration passed = std::chrono::steady_clock::now() - start;
    // One clock counts other threads' turns too, and the other its own slow reading.
    return std::min(passed, thread_time() - used);
  };
  const auto note_overrun = [&] {
    if (st::has_run_flag(trial.image, st::kOverran))
      result.overrun_task = st::task_name(program, st::overrun_task(program, trial.image));
  };
  // A link may take an input too, so it compares the ends of two scans.
  Bytes last;
  bool has_long_runs = false;
  for (std::uint32_t scan = 0; scan < scans && !result.fault; ++scan) {
    if (!sent.empty()) last = trial.image;
    trial.sample();
    before = trial.image;
    const Duration cost = timed_scan();
    note_overrun();
    has_long_runs = has_long_runs || is_mid_run(trial);
    if (scan > 0) {
      costs.push_back(cost);
      changes += count_changes(before, trial.image, program.inputs());
      for (std::size_t place = 0; place < sent.size(); ++place) {
        const auto [offset, size] = sent[place];
        add_change(result.sent[place], ByteView(last).subspan(offset, size),
                   ByteView(trial.image).subspan(offset, size), 1.0 / (scans - 1));
      }
    }
    trial.drive(trial.outputs(), controller.period);
  }
  if (costs.empty()) return result;
  result.cost = std::reduce(costs.begin(), costs.end()) / std::ssize(costs);
  result.longest = std::ranges::max(costs);
  result.changed_bytes = static_cast<std::uint32_t>(changes / costs.size());
  // A long run shows only at its end whether it fits its interval.
  for (std::uint32_t scan = 0; scan < kMostSlices && is_mid_run(trial) && !result.fault; ++scan) {
    trial.sample();
    result.longest = std::max(result.longest, timed_scan());
    note_overrun();
    trial.drive(trial.outputs(), controller.period);
  }
  // Only a program with slower tasks counts its scans. Each phase is tried, and then the worst
  // again.
  const ByteSpan count = ByteSpan(trial.image).subspan(st::kScanCount.offset, st::kScanCount.size);
  const bool has_slower_tasks = std::ranges::any_of(count, std::identity());
  std::pair<Duration, std::uint64_t> worst;
  for (std::uint64_t scan = 0; has_slower_tasks && scan < st::kTaskPhases + scans && !result.fault;
       ++scan) {
    const std::uint64_t phase = scan < st::kTaskPhases ? scan : worst.second;
    std::memcpy(count.data(), &phase, sizeof phase);
    trial.sample();
    worst = std::max(worst, {timed_scan(), phase});
    trial.drive(trial.outputs(), controller.period);
  }
  result.longest = std::max(result.longest, worst.first);
  if (has_long_runs && !result.fault) {
    result.changed_bytes =
        std::max(result.changed_bytes, changes_in_later_runs(trial, controller, program));
  }
  return result;
}

}  // namespace vplc::plant
