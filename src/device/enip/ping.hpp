#pragma once

#include <optional>
#include <span>

#include "base/time.hpp"
#include "os/descriptor.hpp"

namespace vplc::enip {

/// Pings one adapter, in the class of its inputs. Without CAP_NET_RAW nothing is ever answered.
class Ping {
 public:
  /// The time that an answer took lies between these.
  struct Trip {
    Duration least;
    Duration most;
  };

  /// The time, for a question that has only four bytes for it.
  static std::uint32_t stamp(Instant now);
  /// Of an answer that repeats a stamp, and came `after` that time. Nothing if the stamp is absurd.
  static std::optional<Trip> trip_of(std::uint32_t stamp, Instant after, Instant now);
  /// That of IP.
  static std::uint16_t checksum_of(std::span<const std::uint16_t> words);

  explicit Ping(std::uint32_t ip);

  [[nodiscard]] int descriptor() const { return socket_.get(); }
  void send(Instant now) const;
  std::optional<Trip> receive(Instant now);

 private:
  os::Descriptor socket_;
  /// It tells its answers from those of other programs.
  std::uint64_t mark_;
  Instant emptied_at_ = Instant::min();
};

}  // namespace vplc::enip
