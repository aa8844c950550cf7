#pragma once

#include <unordered_map>
#include <variant>

#include "verify/keeper.hpp"
#include "verify/ring_folder.hpp"

namespace vplc::verify {

/// One thread's share of a Monitor: some controllers, and their batches in every ring.
class Shard {
 public:
  using Message = std::variant<Fault, ClientRead, ClientWrite>;

  struct Shared {
    MonitorOptions options;
    Instant start;
    RingFolder rings;
    std::atomic<std::uint64_t> offered_bytes = 0;
  };

  /// `subjects` is empty if the controllers' events are only to be kept.
  Shard(Shared& shared, std::size_t index, std::span<const std::uint32_t> controllers,
        std::vector<Subject> subjects);

  /// Reads what the rings hold now, and judges and keeps it.
  void pass(Instant now);
  Report finish(Instant end) { return checker_.finish(end); }

  /// These two may be called from any thread.
  void post(Message message);
  [[nodiscard]] MonitorProgress progress() const;

 private:
  struct Reading {
    std::shared_ptr<SharedRing> ring;
    std::uint64_t end = 0;
  };

  void add_readings(record::Role role, std::vector<Reading>& readings);
  void read(const Reading& reading);
  void judge(std::span<const record::Batch> batches);
  void take(const record::Batch& batch);
  /// Returns whether one of them was a fault.
  bool deliver_messages();

  Shared& shared_;
  std::size_t index_;
  /// For each of its controllers, by id, the batches of this pass. They point into the rings.
  std::unordered_map<std::uint32_t, std::vector<record::Batch>> batches_;
  std::vector<Subject> subjects_;
  Checker checker_;
  Keeper keeper_;
  /// The rings as the last pass listed them.
  RingFolder::Rings rings_;
  std::uint64_t events_lost_ = 0;

  mutable std::mutex mutex_;
  std::vector<Message> messages_;
  MonitorProgress progress_;
};

}  // namespace vplc::verify
