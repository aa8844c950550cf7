#include "verify/monitor.hpp"

#include <pthread.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <numeric>
#include <thread>

#include "os/clock.hpp"
#include "os/thread.hpp"
#include "verify/call_log.hpp"
#include "verify/shard.hpp"

namespace vplc::verify {
namespace {

/// Twenty-five scans of a 2 ms controller then run while its image is in cache.
constexpr Duration kPassInterval = std::chrono::milliseconds(50);
constexpr int kPassesPerSweep = 10;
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

void prepare_thread(const std::vector<int>& cpus) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // If the CPUs are refused the thread runs on any, which costs timing and never a wrong verdict.
  os::set_up_thread({"checker", os::CpuList(cpus.begin(), cpus.end())});
}

MonitorOptions with_a_thread(MonitorOptions options) {
  options.threads = std::max(options.threads, 1U);
  return options;
}

}  // namespace

class Monitor::Workings {
 public:
  Workings(const plant::Plant& plant, const MonitorOptions& options)
      : subjects_(options.check ? subjects_of(plant) : std::vector<Subject>{}),
        shared_{options, os::now(), RingFolder(options.ring_folder, options.threads)},
        shard_of_(share_out(plant, options.threads)) {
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
      threads_.push_back(std::async(std::launch::async, [this, &shard] { follow(shard); }));
    }
  }

  ~Workings() { stopping_ = true; }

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
    }
    sum.full = shared_.offered_bytes > shared_.options.keep_bytes;
    return sum;
  }

  Report finish(Instant end) {
    std::this_thread::sleep_until(std::min(end, os::now()) + kSettling);
    stopping_ = true;
    for (std::future<void>& thread : threads_) thread.get();
    shared_.rings.remove_spent();
    Report report;
    for (Shard& shard : shards_) report.merge(shard.finish(end));
    return report;
  }

 private:
  void follow(Shard& shard) {
    prepare_thread(shared_.options.cpus);
    for (int passes = 1; !stopping_; ++passes) {
      const Instant began = os::now();
      shard.pass(began);
      if (&shard == &shards_.front() && passes % kPassesPerSweep == 0) shared_.rings.remove_spent();
      std::this_thread::sleep_until(began + kPassInterval);
    }
    // A field's ring is read from the pass after the one that finds it.
    shard.pass(os::now());
    shard.pass(os::now());
  }

  std::vector<Subject> subjects_;
  Shard::Shared shared_;
  std::vector<std::size_t> shard_of_;
  std::optional<CallLog> calls_;
  std::deque<Shard> shards_;
  std::atomic<bool> stopping_ = false;
  /// Last, so that the threads have ended before anything else is destroyed.
  std::vector<std::future<void>> threads_;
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

Report Monitor::finish(Instant end) {
  return workings_->finish(end);
}

}  // namespace vplc::verify
