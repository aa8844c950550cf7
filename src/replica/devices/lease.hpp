// The right to talk to a controller's devices, which cannot tell one copy from another. This is the
// one place where safety rests on the rates of clocks. spec/lease has the model.
//
// Whoever takes over holds every secure scan, and took it after it began. So it knows by its own
// clock when the last lease of any other copy has ended. After a change to a shorter period, a copy
// that has followed the change knows when the last of the longer leases ends. Any other copy must
// allow for a longer one from the last scan that it took, until a scan says that they have ended.
#pragma once

#include <utility>

#include "replica/spec.hpp"

namespace vplc::replica {

class Lease {
 public:
  explicit Lease(Duration period) { set_period(period, period); }

  /// It holds from the held scan on. Leases of other copies may still be of the `longest`.
  void set_period(Duration period, Duration longest) {
    length_ = length(period);
    margin_ = margin(period);
    longest_wait_ = length(longest) + margin(longest);
  }

  static Duration length(Duration period) { return period * 23 / 20; }
  /// Between two writers. It is for a request to arrive in, and for clocks to differ by.
  static Duration margin(Duration period) { return period / 4; }
  /// After its end, for which latched inputs are still read. The next scan can be late by the claim
  /// that votes a dead standby out. A read changes no output, but may feed a device's watchdog.
  static Duration time_to_read_on(Duration period) { return period / 2; }

  /// This copy computes the scan.
  void begin(ScanId scan, Instant now) {
    own_ = scan;
    began_ = now;
  }
  [[nodiscard]] bool is_own(ScanId scan) const { return scan == own_; }
  /// The scan is secure. False if that gives nothing new.
  bool renew(ScanId scan) {
    secure_ = scan;
    return is_own(scan) && std::exchange(until_, began_ + length_) != began_ + length_;
  }
  /// The copy now holds this scan. If it is not its own, it has just taken it from another copy, or
  /// from its disk. It `is_from_a_peer` only if another seat has made it, in the same run.
  void hold(ScanId scan, bool is_from_a_peer, Instant now) {
    // Another epoch may go on from a scan that this copy never had, unless its last was secure.
    const bool has_followed =
        scan.cycle == held_.cycle + 1 && (scan.epoch == held_.epoch || held_ == secure_);
    held_ = scan;
    const Instant latest = now + longest_wait_;
    all_end_ = is_own(scan) || (has_followed && is_from_a_peer)
                   ? std::min(std::max(all_end_, now + length_ + margin_), latest)
                   : latest;
    if (is_own(scan)) return;
    writes_from_ = all_end_;
    own_ = {};
    until_ = Instant::min();
  }

  /// No lease of a scan that it holds would outlast one that began now.
  [[nodiscard]] bool has_only_short_ones(Instant now) const {
    return all_end_ <= now + length_ + margin_;
  }
  /// It may send requests until then, and write outputs from then on.
  [[nodiscard]] Instant until() const { return until_; }
  [[nodiscard]] Instant writes_from() const { return writes_from_; }

 private:
  Duration length_{};
  Duration margin_{};
  Duration longest_wait_{};
  ScanId held_;
  ScanId secure_;
  /// By then the leases of all scans up to the held one have ended, with their margins.
  Instant all_end_ = kNever;
  ScanId own_;
  Instant began_;
  Instant until_ = Instant::min();
  Instant writes_from_ = kNever;
};

}  // namespace vplc::replica
