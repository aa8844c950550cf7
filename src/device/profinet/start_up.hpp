#pragma once

#include "device/profinet/caller.hpp"

namespace vplc::profinet {

/// The calls that open a connection: it is asked for, the parameters are written, and the station
/// says that it is ready.
class StartUp {
 public:
  /// `coupler` keeps its frames' ids apart from those of the controller's other stations.
  /// Calls go by `ip`, and only the station with that `mac` gets any parameters.
  StartUp(const ProfinetStation& station, std::uint32_t ip, std::uint64_t mac, std::size_t coupler,
          bool is_legacy);

  void await(device::Waits& waits) const;
  /// Throws any obstacle as a std::runtime_error, and may have had a grant by then.
  /// Returns whether a call has been answered.
  bool step(device::Waits& waits, Instant lease, Instant now);

  [[nodiscard]] const Offer& offer() const { return offer_; }
  /// From then on the station has a connection, and needs cyclic frames.
  [[nodiscard]] const std::optional<Grant>& grant() const { return grant_; }
  /// As Caller::last_trip.
  [[nodiscard]] Duration last_trip() const { return caller_.last_trip(); }
  /// It is the one described, and has its parameters.
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  /// It has been slow to say so.
  [[nodiscard]] bool is_overdue(Instant now) const;
  /// It goes on answering the station, which says again that it is ready if an answer is lost.
  Caller finish() && { return std::move(caller_); }

 private:
  void connect(bool is_legacy);
  void take(const Answer& answer, Instant now);
  void take_grant(const Answer& answer);

  const ProfinetStation& station_;
  std::uint32_t ip_;
  std::uint64_t mac_;
  std::size_t coupler_;
  Caller caller_;
  Offer offer_;
  bool has_tried_both_ = false;
  std::optional<Grant> grant_;
  std::vector<std::pair<const ProfinetSubmodule*, const ProfinetRecord*>> records_;
  /// How many calls have followed the grant.
  std::size_t calls_ = 0;
  Instant ended_at_ = kNever;
  Instant remind_at_ = kNever;
  bool is_ready_ = false;
};

}  // namespace vplc::profinet
