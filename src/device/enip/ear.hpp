// An adapter that sends its inputs to a multicast group is heard by all hosts of its controller.
// Each keeps the newest packets, so a successor reads on from the last that a scan has had, and
// misses no pulse. See journal/overheard-inputs.md.
#pragma once

#include <deque>
#include <string>

#include "device/frames.hpp"

namespace vplc::enip {

/// What one thread hears of one adapter.
class Ear {
 public:
  struct Packet {
    Bytes bytes;
    Instant came_at;
    /// It counts them, from 1.
    std::uint64_t number = 0;
  };

  /// It keeps packets for `watchdog`. Throws std::system_error.
  Ear(std::uint32_t adapter, std::uint32_t group, const std::string& interface, Duration watchdog,
      Instant now);

  /// A deploy may change that.
  void set_watchdog(Duration watchdog) { watchdog_ = watchdog; }
  /// It is readable when `listen` has work.
  [[nodiscard]] int descriptor() const { return frames_->descriptor(); }
  /// Takes in what has come.
  void listen(Instant now);
  /// The kernel has room for what comes until then.
  [[nodiscard]] Instant listen_by() const;
  /// The first that it still has after that one, or null. It lasts until the next `listen`.
  [[nodiscard]] const Packet* after(std::uint64_t number) const;
  /// When it last listened, nothing had come for `watchdog`.
  [[nodiscard]] bool is_deaf() const { return heard_at_ <= listened_at_ - watchdog_; }

 private:
  std::uint32_t adapter_;
  Duration watchdog_;
  std::unique_ptr<device::Frames> frames_;
  std::deque<Packet> packets_;
  std::uint64_t count_ = 0;
  Instant listened_at_;
  Instant heard_at_;
};

}  // namespace vplc::enip
