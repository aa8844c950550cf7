#pragma once

#include "lab/verify/device_check.hpp"
#include "lab/verify/order_check.hpp"
#include "lab/verify/protection_check.hpp"
#include "lab/verify/watchdog_check.hpp"

namespace vplc::verify {

/// Puts one controller's events in order, and hands them to the check of each promise.
class ControllerCheck {
 public:
  ControllerCheck(const Subject& subject, Run& run);

  void feed_host(const record::Batch& batch);
  void feed_field(const record::Batch& batch);
  /// Judges the field's batches, up to the first that has not come yet.
  void check();
  void finish(Instant end);

  [[nodiscard]] bool is_waiting() const { return !batches_.entries().empty(); }
  ClientCheck& clients() { return reference_.clients(); }

 private:
  /// A life of the field, and a sequence number in it.
  using Place = std::pair<std::uint64_t, std::uint64_t>;

  void give_up(const std::string& reason);
  /// Follows all but the newest `left` of the scans that were secure by `time`.
  void follow_secured(std::size_t left, Instant time = kNever);
  void judge_batch(ByteView batch);
  /// Counts the scans that couplers applied after the check was given up.
  void count_unchecked(ByteView batch);
  /// Whether the event can be about this controller's couplers.
  [[nodiscard]] bool fits(const record::FieldEvent& event) const;
  void judge(const record::Applied& frame);
  void judge(const record::WentSafe& event);
  void judge(const record::DeviceTook& event);
  void judge(const record::DeviceSent& sample) { reference_.inputs().sent(sample, next_.first); }
  void judge(const record::Powered& /*event*/) {}
  void judge(const record::Sampled& sample) { reference_.inputs().sent(sample, next_.first); }
  void judge(const record::Tallied& tally) { reference_.counts().tallied(tally, next_.first); }
  void judge(const record::Retired& event);

  Case case_;
  Reference reference_;
  HostNotes notes_;
  OrderCheck order_;
  ProtectionCheck protection_;
  WatchdogCheck watchdogs_;
  DeadlineCheck deadlines_;
  DeviceCheck devices_{case_, deadlines_};
  RecyclingMap<Place, Bytes> batches_;
  Place next_{0, 1};
  /// With no couplers: when each scan became secure. Another host's events may still precede them.
  std::map<ScanId, Instant> secured_;
  /// While the field does not have the couplers, its life in which it last had them, or 0.
  std::optional<std::uint64_t> retired_in_;
  std::uint32_t run_ = 0;
  std::uint32_t clean_stops_ = 0;
  /// The highest cycle that a coupler has applied.
  ScanId newest_;
  /// The couplers' record has a hole. Anything said of what follows could be false.
  bool given_up_ = false;
};

}  // namespace vplc::verify
