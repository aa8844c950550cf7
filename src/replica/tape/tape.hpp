// Carries the scans that a lane's copies hold to the flight recorder. One thread writes and one
// reads, and neither waits for the other.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "wire/ids.hpp"

namespace vplc::replica {

struct TapedScan {
  std::uint32_t controller = 0;
  /// Its bytes are the state itself, and not the changes since the controller's last taped scan.
  bool whole = false;
  /// The last taped scan has been undone, and the changes lead on from the one before it.
  bool undoes = false;
  /// No takeover can undo the scans before it.
  bool follows_secure = false;
  wire::ScanId scan;
  Instant at;
  /// These three are the ledger's.
  std::uint64_t edition = 0;
  wire::Cycle tripped_in = 0;
  wire::Cycle faulted_in = 0;
};

class Tape {
 public:
  static constexpr std::size_t kLeastBytes = 512U << 10;
  static constexpr std::size_t kMostBytes = 16U << 20;

  explicit Tape(std::size_t bytes);
  ~Tape();

  /// For the writer. False if there is no room.
  bool append(const TapedScan& scan, ByteView bytes);

  /// For the reader. If the tape was nearly full, the writer is given a longer one.
  void read(const std::function<void(const TapedScan&, ByteView)>& take);
  /// For the reader. It should not put off `read`.
  [[nodiscard]] bool is_filling() const;
  /// For the reader, once it has lost track. Each copy's next scan is whole.
  void begin_anew() { ++beginnings_; }
  [[nodiscard]] std::uint32_t beginnings() const {
    return beginnings_.load(std::memory_order_relaxed);
  }

 private:
  struct Ring;

  std::unique_ptr<Ring> read_;
  std::unique_ptr<Ring> longer_;
  /// One of those two.
  Ring* written_;
  std::atomic<std::uint32_t> beginnings_ = 0;
};

}  // namespace vplc::replica
