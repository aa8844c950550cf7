#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "lab/verify/monitor.hpp"
#include "record/event_file.hpp"

namespace vplc::verify {

/// The room that a Monitor's keepers share. When it ends for one, it ends for all. Thread-safe.
class Allowance {
 public:
  /// False if those bytes must not be written.
  bool take(std::uint64_t bytes, const MonitorOptions& options);
  /// Only the first call counts.
  void end(Cut cut, const MonitorOptions& options);

  [[nodiscard]] bool has_ended() const { return ended_; }
  [[nodiscard]] std::optional<Cut> cut() const;

 private:
  std::atomic<std::uint64_t> taken_ = 0;
  std::atomic<bool> ended_ = false;
  mutable std::mutex mutex_;
  std::optional<Cut> cut_;
};

/// Writes to disk the events of one shard, one whole pass over the rings at a time.
class Keeper {
 public:
  Keeper(const MonitorOptions& options, Allowance& allowance);

  /// The record::Blocks of one pass. `notable`: something happened that is worth a window.
  void add(Instant now, ByteView blocks, bool notable);
  /// Nothing more will be added. See EventFile::finish.
  void finish(Instant end);
  /// See EventFile::write_back.
  void write_back();

  [[nodiscard]] std::uint64_t kept_bytes() const { return kept_bytes_; }

 private:
  struct Pass {
    Instant ended;
    Bytes blocks;
  };

  [[nodiscard]] bool is_active() const { return file_ && !allowance_.has_ended(); }
  void write(ByteView blocks);
  /// A disk that fails ends the keeping, and neither the checking nor the plant.
  void use_file(const std::function<void(record::EventFile&)>& use);

  const MonitorOptions& options_;
  Allowance& allowance_;
  std::optional<record::EventFile> file_;
  std::uint64_t kept_bytes_ = 0;
  /// Passes that a window may still reach back to.
  std::deque<Pass> recent_;
  Instant window_ends_;
};

}  // namespace vplc::verify
