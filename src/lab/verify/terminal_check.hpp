#pragma once

#include <deque>

#include "lab/verify/deadline_check.hpp"

namespace vplc::verify {

/// Checks what simulated stock devices say that they took. They know no cycles, so outputs are
/// matched with the history by value. Of equal scans, order goes by the oldest that fits, and
/// freshness by the newest, since a device cannot tell them apart.
class TerminalCheck {
 public:
  TerminalCheck(Case& which, DeadlineCheck& deadlines) : case_(which), deadlines_(deadlines) {}

  /// For each scan of the history in turn.
  void add(const PastScan& scan);
  /// These two wait until the history has passed them.
  void add(const record::DeviceTook& event);
  void add(const record::WentSafe& event);
  /// A primary has given the device up, which tells a trip from a halt.
  void tripped(std::size_t device, Cycle cycle);
  /// Gives the trips, each from the device's last outputs on.
  std::vector<Interval> finish(Instant end);

 private:
  struct Event {
    std::uint8_t device = 0;
    std::uint32_t offset = 0;
    Instant time;
    Bytes outputs;
    /// If it took its safe values by itself.
    std::optional<coupler::SafeCause> fell_back;
  };
  struct Device {
    /// By offset: the oldest scan that can have given what that part of its outputs last took.
    std::map<std::uint32_t, Cycle> oldest;
    /// Its newest scan, and when that arrived. kNever while it is safe.
    Cycle cycle = 0;
    Instant driven_at = kNever;
    /// The scans in which a primary gave it up.
    std::deque<Cycle> trips;
  };
  using Scans = std::deque<PastScan>;

  /// Judges the events until then.
  void judge_until(Instant time);
  void judge_outputs(const Event& event, const Scans::const_iterator& end);
  void judge_age(const Event& event, const PastScan& scan);
  void went_safe(const Event& event, const Scans::const_iterator& end);
  [[nodiscard]] ByteView outputs_in(const PastScan& scan, const Event& event) const;
  /// How many scans no device can need any more.
  [[nodiscard]] std::size_t spent_scans() const;

  Case& case_;
  DeadlineCheck& deadlines_;
  /// Oldest first.
  Scans scans_;
  std::deque<Event> waiting_;
  std::vector<Device> devices_{case_.controller.io.couplers.size()};
  std::vector<Interval> trips_;
};

}  // namespace vplc::verify
