#include "lab/verify/monitor.hpp"

#include <algorithm>
#include <future>
#include <thread>
#include <utility>

#include "lab/verify/call_log.hpp"
#include "lab/verify/collector.hpp"
#include "lab/verify/sharing.hpp"
#include "lab/verify/turns.hpp"
#include "os/clock.hpp"
#include "os/memory.hpp"
#include "os/stop_signals.hpp"
#include "os/thread.hpp"
#include "record/names.hpp"

namespace vplc::verify {
namespace {

/// Twenty-five scans of a 2 ms controller then run while its image is in cache.
constexpr Duration kPassInterval = std::chrono::milliseconds(50);
/// While events are not judged, longer blocks pack better.
constexpr Duration kKeepingInterval = std::chrono::milliseconds(100);
constexpr int kPassesPerSweep = 10;
/// Judging can wait, and shares its CPUs with the hosts' disk and API threads. Reading cannot.
constexpr int kJudgeNice = 10;
/// On crowded CPUs the rings would overflow, and the run would prove nothing.
constexpr int kReaderNice = -10;
/// A thread on a borrowed CPU helps only with a shard that has more passes than this waiting.
constexpr std::size_t kPassesWithoutHelp = 1;
/// Its usual turn is this much shorter than the longest that it may take.
constexpr int kTurnsInLongest = 4;
/// How long the field gets, after the end of a run, to write what happened before it.
constexpr Duration kSettling = std::chrono::milliseconds(100);

/// How many passes are waiting, and in which shard.
using Ranking = std::vector<std::pair<std::size_t, std::size_t>>;

void prepare_thread(const os::ThreadSetup& setup) {
  os::block_all_signals();
  // If the CPUs are refused the thread runs on any, which costs timing and never a wrong verdict.
  os::set_up_thread(setup);
}

bool judges_afterwards(const MonitorOptions& options) {
  return !options.borrowed_cpus.empty() && !options.check_live;
}

MonitorOptions with_enough_threads(const plant::Plant& plant, MonitorOptions options) {
  if (options.readers == 0) options.readers = readers_for(plant);
  options.threads = std::max(options.threads, options.readers);
  if (options.borrowed_cpus.empty()) return options;
  // Each has a shard, and every CPU is to help with the backlog at the end.
  options.threads = std::max<std::uint32_t>(options.threads, os::allowed_cpus().size());
  return options;
}

}  // namespace

class Monitor::Workings {
 public:
  Workings(const plant::Plant& plant, const MonitorOptions& options)
      : lineage_(options.lineage != nullptr ? *options.lineage : Lineage(plant)),
        subjects_(options.check ? changing_subjects_of(lineage_, options.changed_programs)
                                : std::vector<Subject>{}),
        shared_{options, os::now()},
        collected_{RingFolder(options.ring_folder, options.readers)},
        sharing_(share_out(lineage_.plant, options.threads)),
        judging_(!judges_afterwards(options)) {
    if (options.keep != Keep::nothing)
      record::write_names(options.keep_folder, record::names_of(plant));
    if (options.keep == Keep::everything) calls_.emplace(options.keep_folder);
    const std::vector<plant::Controller>& controllers = lineage_.plant.controllers;
    for (std::size_t shard = 0; shard < options.threads; ++shard) {
      std::vector<Subject> subjects;
      for (std::size_t index = 0; index < controllers.size(); ++index) {
        if (sharing_.shard_of[index] != shard) continue;
        collected_.shard_of[controllers[index].id] = shard;
        if (options.check) subjects.push_back(subjects_[index]);
      }
      shards_.emplace_back(shared_, std::move(subjects));
    }
    for (std::size_t reader = 0; reader < options.readers; ++reader) {
      collectors_.emplace_back(collected_, shards_, reader, options.readers);
    }
    for (std::size_t reader = 0; reader < options.readers; ++reader) {
      readers_.push_back(std::async(std::launch::async, [this, reader] { follow(reader); }));
    }
    if (options.keep != Keep::nothing) {
      writer_ = std::async(std::launch::async, [this] { write_back(); });
    }
    for (std::size_t thread = 0; thread < options.threads; ++thread) {
      judges_.push_back(std::async(std::launch::async, [this, thread] { judge(thread); }));
    }
    if (options.borrowed_cpus.empty()) return;
    os::keep_freed_memory();
    for (const BorrowedCpu& cpu : options.borrowed_cpus) {
      borrowers_.push_back(std::async(std::launch::async, [this, cpu] { judge_in_turns(cpu); }));
    }
  }

  ~Workings() {
    abandoned_ = true;
    end_reading();
  }

  void post_to_all(const Message& message) {
    for (Shard& shard : shards_) shard.post(message);
  }

  void post_call(const auto& call) {
    if (calls_) calls_->add({os::calendar_now(), call});
    shards_[sharing_.shard_of.at(call.controller)].post(call);
  }

  [[nodiscard]] MonitorProgress progress() const {
    MonitorProgress sum;
    for (const Shard& shard : shards_) {
      const MonitorProgress part = shard.progress();
      sum.scans_checked += part.scans_checked;
      sum.violations += part.violations;
      sum.misses += part.misses;
      sum.program_changes += part.program_changes;
      sum.kept_bytes += part.kept_bytes;
    }
    sum.events_lost = collected_.events_lost;
    sum.peak_backlog_bytes = shared_.room.peak_bytes();
    sum.backlog_full = shared_.room.is_full();
    sum.judging = judging_;
    sum.cut = shared_.allowance.cut();
    return sum;
  }

  void stop_reading(Instant end) {
    if (stopping_) return;
    std::this_thread::sleep_until(std::min(end, os::now()) + kSettling);
    end_reading();
    for (std::future<void>& reader : std::exchange(readers_, {})) reader.get();
    collected_.rings.remove_spent();
  }

  Report finish(Instant end, std::span<const Interval> machine_stops) {
    stop_reading(end);
    for (std::future<void>& thread : std::exchange(borrowers_, {})) thread.get();
    for (std::future<void>& thread : judges_) thread.get();
    Report report;
    for (Shard& shard : shards_) report.merge(shard.finish(end, machine_stops));
    report.began = os::calendar_now() - (os::now() - shared_.start);
    return report;
  }

 private:
  void end_reading() {
    stopping_ = true;
    for (const std::future<void>& thread : readers_) thread.wait();
    closed_ = true;
    closed_.notify_all();
    begin_judging();
    for (const std::future<void>& thread : borrowers_) thread.wait();
  }

  void begin_judging() {
    judging_ = true;
    judging_.notify_all();
  }

  void follow(std::size_t reader) {
    prepare_thread({"checker-read", shared_.options.reader_cpus, 0, kReaderNice});
    Collector& collector = collectors_[reader];
    for (int passes = 1; !stopping_; ++passes) {
      const Instant began = os::now();
      if (!shared_.room.is_full()) collector.read(began);
      if (!judging_ && shared_.room.is_half_full()) begin_judging();
      if (reader == 0 && passes % kPassesPerSweep == 0) collected_.rings.remove_spent();
      const bool judged = shared_.options.check && judging_;
      std::this_thread::sleep_until(began + (judged ? kPassInterval : kKeepingInterval));
    }
    // A field's ring is read from the pass after the one that finds it.
    collector.read(os::now());
    collector.read(os::now());
  }

  /// Apart from the readers, which a slow disk must not hold up.
  void write_back() {
    prepare_thread({"checker-disk", shared_.options.reader_cpus});
    for (; !stopping_; std::this_thread::sleep_for(kPassInterval)) {
      for (Shard& shard : shards_) shard.write_back();
    }
  }

  /// Judges a pass of the shard that is furthest behind, of those that are free and have more than
  /// `left` waiting. `ranking` is room to work in.
  bool judge_one(Duration longest_scan, std::size_t left, Ranking& ranking) {
    ranking.clear();
    for (std::size_t shard = 0; shard < shards_.size(); ++shard) {
      if (sharing_.longest_scan[shard] > longest_scan) break;
      const std::size_t waiting = shards_[shard].passes_waiting();
      if (waiting > left) ranking.emplace_back(waiting, shard);
    }
    // Of equals, the longer scans come first, since fewer threads can take them.
    std::ranges::sort(ranking, std::greater{});
    return std::ranges::any_of(ranking,
                               [&](auto rank) { return shards_[rank.second].judge_next(); });
  }

  void judge(std::size_t thread) {
    const MonitorOptions& options = shared_.options;
    // More threads than CPUs would each hold a shard, and crawl. The rest are for the end.
    const bool needed = options.cpus.empty() || thread < options.cpus.size();
    // Other work is then drawn to these CPUs, and away from those that spin.
    const bool seems_idle = needed && !options.borrowed_cpus.empty();
    prepare_thread({"checker", options.cpus, 0, seems_idle ? os::kIdleNice : kJudgeNice});
    Ranking ranking;
    judging_.wait(false);
    while (needed && !closed_) {
      if (!judge_one(Duration::max(), 0, ranking)) std::this_thread::sleep_for(kPassInterval / 4);
    }
    closed_.wait(false);
    prepare_thread({.name = "checker", .cpus = all_cpus_, .nice = kJudgeNice});
    // A shard is never left behind, because the thread that is judging it looks again afterwards.
    while (!abandoned_ && judge_one(Duration::max(), 0, ranking)) {
    }
  }

  void judge_in_turns(const BorrowedCpu& borrowed) {
    prepare_thread({"checker-turns", shared_.options.reader_cpus});
    judging_.wait(false);
    if (stopping_) return;
    turns = {.length = borrowed.longest_turn / kTurnsInLongest,
             .setup = os::spinning_thread("checker-turns", borrowed.cpu),
             .spare_cpus = shared_.options.cpus};
    prepare_thread(turns.setup);
    for (Ranking ranking; !stopping_;) {
      turns.ends = os::now();
      if (!judge_one(borrowed.longest_turn, kPassesWithoutHelp, ranking)) {
        std::this_thread::sleep_for(kPassInterval / 10);
      }
    }
  }

  Lineage lineage_;
  std::vector<Subject> subjects_;
  Shard::Shared shared_;
  Collector::Shared collected_;
  Sharing sharing_;
  os::CpuList all_cpus_ = os::allowed_cpus();
  std::optional<CallLog> calls_;
  std::deque<Shard> shards_;
  std::deque<Collector> collectors_;
  std::atomic<bool> judging_;
  std::atomic<bool> stopping_ = false;
  /// The readers have ended, so the plant's timing no longer matters.
  std::atomic<bool> closed_ = false;
  /// Nobody will ask for the report.
  std::atomic<bool> abandoned_ = false;
  /// Last, so that the threads have ended before anything else is destroyed.
  std::vector<std::future<void>> readers_;
  std::future<void> writer_;
  std::vector<std::future<void>> judges_;
  std::vector<std::future<void>> borrowers_;
};

Monitor::Monitor(const plant::Plant& plant, const MonitorOptions& options)
    : workings_(std::make_unique<Workings>(plant, with_enough_threads(plant, options))) {}

Monitor::~Monitor() = default;

void Monitor::tell(const Fault& fault) {
  workings_->post_to_all(fault);
}

void Monitor::tell(const Watched& watched) {
  workings_->post_to_all(watched);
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

Report Monitor::finish(Instant end, std::span<const Interval> machine_stops) {
  return workings_->finish(end, machine_stops);
}

}  // namespace vplc::verify
