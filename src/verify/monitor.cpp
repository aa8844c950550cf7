#include "verify/monitor.hpp"

#include <algorithm>
#include <future>
#include <numeric>
#include <thread>
#include <utility>

#include "os/clock.hpp"
#include "os/stop_signals.hpp"
#include "os/thread.hpp"
#include "verify/call_log.hpp"
#include "verify/shard.hpp"

namespace vplc::verify {
namespace {

/// Twenty-five scans of a 2 ms controller then run while its image is in cache.
constexpr Duration kPassInterval = std::chrono::milliseconds(50);
constexpr int kPassesPerSweep = 10;
/// Judging can wait, and shares its CPUs with the hosts' disk and API threads. Reading cannot.
constexpr int kJudgeNice = 10;
/// How long the field gets, after the end of a run, to write what happened before it.
constexpr Duration kSettling = std::chrono::milliseconds(100);

/// The share of a core that checking the controller is expected to take.
double load_of(const plant::Controller& controller) {
  constexpr Duration kCheckCost = std::chrono::microseconds(3);
  return to_ms(controller.scan_cost + kCheckCost) / to_ms(controller.period);
}

/// Gives each controller, heaviest first, to the shard with the least load so far.
std::vector<std::size_t> share_out(const plant::Plant& plant, std::size_t shards) {
  std::vector<std::size_t> order(plant.controllers.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater{},
                           [&](std::size_t index) { return load_of(plant.controllers[index]); });
  std::vector<double> loads(shards);
  std::vector<std::size_t> shard_of(order.size());
  for (const std::size_t index : order) {
    const auto lightest = std::ranges::min_element(loads);
    *lightest += load_of(plant.controllers[index]);
    shard_of[index] = lightest - loads.begin();
  }
  return shard_of;
}

void prepare_thread(const os::ThreadSetup& setup) {
  os::block_all_signals();
  // If the CPUs are refused the thread runs on any, which costs timing and never a wrong verdict.
  os::set_up_thread(setup);
}

MonitorOptions with_a_thread(MonitorOptions options) {
  options.threads = std::max(options.threads, 1U);
  return options;
}

}  // namespace

class Monitor::Workings {
 public:
  Workings(const plant::Plant& plant, const MonitorOptions& options)
      : subjects_(options.check ? changing_subjects_of(plant, options.changed_programs)
                                : std::vector<Subject>{}),
        shared_{options, os::now(), RingFolder(options.ring_folder, options.threads)},
        shard_of_(share_out(plant, options.threads)),
        cpus_(options.cpus.begin(), options.cpus.end()) {
    if (options.keep != Keep::nothing)
      record::write_names(options.keep_folder, record::names_of(plant));
    if (options.keep == Keep::everything) calls_.emplace(options.keep_folder);
    for (std::size_t shard = 0; shard < options.threads; ++shard) {
      std::vector<std::uint32_t> ids;
      std::vector<Subject> subjects;
      for (std::size_t index = 0; index < shard_of_.size(); ++index) {
        if (shard_of_[index] != shard) continue;
        ids.push_back(plant.controllers[index].id);
        if (options.check) subjects.push_back(subjects_[index]);
      }
      shards_.emplace_back(shared_, shard, ids, std::move(subjects));
    }
    for (Shard& shard : shards_) {
      readers_.push_back(std::async(std::launch::async, [this, &shard] { follow(shard); }));
      judges_.push_back(std::async(std::launch::async, [this, &shard] { judge(shard); }));
    }
  }

  ~Workings() {
    abandoned_ = true;
    close_backlogs();
  }

  void post_to_all(const Fault& fault) {
    for (Shard& shard : shards_) shard.post(fault);
  }

  void post_call(const auto& call) {
    if (calls_) calls_->add({os::calendar_now(), call});
    shards_[shard_of_.at(call.controller)].post(call);
  }

  [[nodiscard]] MonitorProgress progress() const {
    MonitorProgress sum;
    for (const Shard& shard : shards_) {
      const MonitorProgress part = shard.progress();
      sum.scans_checked += part.scans_checked;
      sum.violations += part.violations;
      sum.misses += part.misses;
      sum.events_lost += part.events_lost;
      sum.kept_bytes += part.kept_bytes;
      sum.peak_backlog_bytes += part.peak_backlog_bytes;
    }
    sum.full = shared_.offered_bytes > shared_.options.keep_bytes;
    return sum;
  }

  void stop_reading(Instant end) {
    if (stopping_) return;
    std::this_thread::sleep_until(std::min(end, os::now()) + kSettling);
    close_backlogs();
    for (std::future<void>& reader : std::exchange(readers_, {})) reader.get();
    shared_.rings.remove_spent();
  }

  Report finish(Instant end) {
    stop_reading(end);
    for (std::future<void>& thread : judges_) thread.get();
    Report report;
    for (Shard& shard : shards_) report.merge(shard.finish(end));
    return report;
  }

 private:
  void close_backlogs() {
    stopping_ = true;
    for (const std::future<void>& reader : readers_) reader.wait();
    closed_ = true;
    for (Shard& shard : shards_) shard.backlog().close();
  }

  void follow(Shard& shard) {
    prepare_thread({"checker-read", cpus_});
    for (int passes = 1; !stopping_; ++passes) {
      const Instant began = os::now();
      if (!shard.backlog().is_full()) shard.read(began);
      if (&shard == &shards_.front() && passes % kPassesPerSweep == 0) shared_.rings.remove_spent();
      std::this_thread::sleep_until(began + kPassInterval);
    }
    // A field's ring is read from the pass after the one that finds it.
    shard.read(os::now());
    shard.read(os::now());
  }

  void judge(Shard& shard) {
    prepare_thread({.name = "checker", .cpus = cpus_, .nice = kJudgeNice});
    while (!closed_ && shard.judge_next()) {
    }
    prepare_thread({.name = "checker", .cpus = all_cpus_, .nice = kJudgeNice});
    while (!abandoned_ && shard.judge_next()) {
    }
  }

  std::vector<Subject> subjects_;
  Shard::Shared shared_;
  std::vector<std::size_t> shard_of_;
  os::CpuList cpus_;
  os::CpuList all_cpus_ = os::allowed_cpus();
  std::optional<CallLog> calls_;
  std::deque<Shard> shards_;
  std::atomic<bool> stopping_ = false;
  /// The readers have ended, so the plant's timing no longer matters.
  std::atomic<bool> closed_ = false;
  /// Nobody will ask for the report.
  std::atomic<bool> abandoned_ = false;
  /// Last, so that the threads have ended before anything else is destroyed.
  std::vector<std::future<void>> readers_;
  std::vector<std::future<void>> judges_;
};

Monitor::Monitor(const plant::Plant& plant, const MonitorOptions& options)
    : workings_(std::make_unique<Workings>(plant, with_a_thread(options))) {}

Monitor::~Monitor() = default;

void Monitor::tell(const Fault& fault) {
  workings_->post_to_all(fault);
}

void Monitor::tell(const ClientRead& read) {
  workings_->post_call(read);
}

void Monitor::tell(const ClientWrite& write) {
  workings_->post_call(write);
}

MonitorProgress Monitor::progress() const {
  return workings_->progress();
}

void Monitor::stop_reading(Instant end) {
  workings_->stop_reading(end);
}

Report Monitor::finish(Instant end) {
  return workings_->finish(end);
}

}  // namespace vplc::verify
