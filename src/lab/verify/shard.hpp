#pragma once

#include "lab/verify/backlog.hpp"
#include "lab/verify/keeper.hpp"
#include "record/block.hpp"

namespace vplc::verify {

/// A share of a Monitor: some controllers, and their events. A Collector brings those, and another
/// thread judges them, so slow judging does not leave the rings to overflow.
class Shard {
 public:
  struct Shared {
    MonitorOptions options;
    Instant start;
    Allowance allowance;
    Room room{options.backlog_bytes};
  };

  /// `subjects` is empty if the controllers' events are only to be kept.
  Shard(Shared& shared, std::vector<Subject> subjects);

  /// For its collector: those posted since the last call.
  std::vector<Message> take_messages();
  /// For its collector. Keeps the pass, adds it to the backlog, or both.
  void add(Pass pass);

  /// Judges the oldest pass of the backlog. False if there is none, or another thread is judging.
  bool judge_next();
  Report finish(Instant end, std::span<const Interval> machine_stops = {}) {
    keeper_.finish(end);
    return checker_.finish(end, machine_stops);
  }

  /// These three may be called from any thread.
  [[nodiscard]] std::size_t passes_waiting() const { return backlog_.passes(); }
  void post(Message message);
  [[nodiscard]] MonitorProgress progress() const;
  /// From one thread. See record::EventFile::write_back.
  void write_back() { keeper_.write_back(); }

 private:
  void feed(ByteView blocks);
  void keep(const Pass& pass, bool notable);

  Shared& shared_;
  Backlog backlog_;
  /// The collector's if everything is kept, or else the judge's.
  Keeper keeper_;

  // The judge's, who holds `judging_`.
  std::mutex judging_;
  record::Unpacker unpacker_;
  std::vector<Subject> subjects_;
  Checker checker_;

  mutable std::mutex mutex_;
  std::vector<Message> messages_;
  MonitorProgress progress_;
};

}  // namespace vplc::verify
