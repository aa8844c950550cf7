#pragma once

#include <atomic>
#include <deque>

#include "record/recording.hpp"
#include "verify/monitor.hpp"

namespace vplc::verify {

/// Writes to disk what one thread of a Monitor reads, one whole pass over the rings at a time.
class Keeper {
 public:
  /// `offered` is shared by the monitor's keepers. Once it passes the limit, none writes more.
  Keeper(const MonitorOptions& options, std::atomic<std::uint64_t>& offered);

  void add(const record::Batch& batch);
  /// `notable`: something happened that is worth a window.
  void end_pass(Instant now, bool notable);

  [[nodiscard]] std::uint64_t kept_bytes() const { return kept_bytes_; }

 private:
  struct Pass {
    Instant ended;
    Bytes batches;
  };

  [[nodiscard]] bool is_active() const { return file_ && offered_ <= options_.keep_bytes; }
  void write(ByteView batches);

  const MonitorOptions& options_;
  std::atomic<std::uint64_t>& offered_;
  std::optional<record::EventFile> file_;
  std::uint64_t kept_bytes_ = 0;
  Bytes batches_;
  /// Passes that a window may still reach back to.
  std::deque<Pass> recent_;
  Instant window_ends_;
};

}  // namespace vplc::verify
