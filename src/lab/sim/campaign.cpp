#include "lab/sim/campaign.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <future>
#include <mutex>

namespace vplc::sim {
namespace {

/// The command that repeats the history on this thread.
thread_local std::string repeat_command;

/// A broken invariant ends the process, and must not take its seed with it.
void name_the_seed(int signal) {
  [[maybe_unused]] const auto written =
      write(STDERR_FILENO, repeat_command.data(), repeat_command.size());
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

struct Totals {
  std::uint64_t histories = 0;
  std::uint64_t failed = 0;
  std::uint64_t scans = 0;
  std::uint64_t takeovers = 0;
  std::uint64_t client_calls = 0;
  std::uint64_t restarts = 0;
  std::uint64_t program_changes = 0;
  std::uint64_t coupler_changes = 0;
  double longest_gap = 0;

  void add(const History& history) {
    const verify::Report& report = history.report;
    ++histories;
    failed += history.failures.empty() ? 0 : 1;
    scans += report.counts.scans_checked;
    takeovers += report.takeovers();
    client_calls += report.counts.reads_checked + report.counts.writes_checked;
    restarts += report.counts.restarts;
    program_changes += report.counts.program_changes;
    coupler_changes += report.counts.coupler_changes;
    const verify::PeriodReport& timing = report.periods.at(0);
    longest_gap = std::max(longest_gap, timing.in_periods(timing.gap_max));
  }
};

void print_failure(const History& history) {
  fmt::print("FAILED {}  {}\n", repeat_command, history.story);
  constexpr std::size_t kMostShown = 3;
  for (std::size_t i = 0; i < std::min(history.failures.size(), kMostShown); ++i) {
    fmt::print("  ! {}\n", history.failures[i]);
  }
  std::fflush(stdout);
}

}  // namespace

void share_out(std::uint64_t count, std::uint32_t jobs,
               const std::function<void(std::uint64_t)>& task) {
  std::atomic<std::uint64_t> next = 0;
  const auto work = [&] {
    for (std::uint64_t number = next++; number < count; number = next++) task(number);
  };
  std::vector<std::future<void>> workers(std::min<std::uint64_t>(jobs, count));
  for (std::future<void>& worker : workers) worker = std::async(std::launch::async, work);
  for (std::future<void>& worker : workers) worker.get();
}

bool run_campaign(const Campaign& campaign) {
  for (const int signal : {SIGABRT, SIGSEGV}) std::signal(signal, name_the_seed);
  std::vector<Totals> totals(campaign.families.size());
  std::mutex mutex;
  share_out(campaign.size(), campaign.jobs, [&](std::uint64_t number) {
    const Family& family = *campaign.families[number % totals.size()];
    const std::uint64_t seed = campaign.first_seed + number / totals.size();
    repeat_command =
        fmt::format("vplc simulate --family {} --seeds {}{}\n", family.name, seed,
                    campaign.standbys == 0 ? "" : fmt::format(" --standbys {}", campaign.standbys));
    const History history = run_history(family, seed, campaign.trace, campaign.standbys);
    const std::lock_guard lock(mutex);
    totals[number % totals.size()].add(history);
    if (!history.failures.empty()) print_failure(history);
  });

  constexpr std::string_view kRow =
      "{:8} {:>9} {:>7} {:>12} {:>10} {:>12} {:>9} {:>9} {:>12} {:>12}\n";
  fmt::print(kRow, "family", "histories", "failed", "scans", "takeovers", "client calls",
             "restarts", "changes", "of couplers", "longest gap");
  bool passed = true;
  for (std::size_t i = 0; i < totals.size(); ++i) {
    const Totals& row = totals[i];
    fmt::print(kRow, campaign.families[i]->name, row.histories, row.failed, row.scans,
               row.takeovers, row.client_calls, row.restarts, row.program_changes,
               row.coupler_changes, fmt::format("{:.2f}", row.longest_gap));
    passed = passed && row.failed == 0;
  }
  return passed;
}

}  // namespace vplc::sim
