// The right to talk to a controller's devices, which cannot tell one copy from another. This is the
// one place where safety rests on the rates of clocks. spec/lease has the model.
//
// Whoever takes over holds every secure scan, and took it after it began. So it knows by its own
// clock when the last lease of any other copy has ended.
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
    wait_ = length(longest) + margin(longest);
  }

  static Duration length(Duration period) { return period * 23 / 20; }
  /// Between two writers. It is for a request to arrive in, and for clocks to differ by.
  static Duration margin(Duration period) { return period / 4; }

  /// This copy computes the scan.
  void begin(ScanId scan, Instant now) {
    own_ = scan;
    began_ = now;
  }
  [[nodiscard]] bool is_own(ScanId scan) const { return scan == own_; }
  /// The scan is secure. False if that gives nothing new.
  bool renew(ScanId scan) {
    return is_own(scan) && std::exchange(until_, began_ + length_) != began_ + length_;
  }
  /// It has just taken a scan from another copy, or from its disk.
  void take(Instant now) {
    writes_from_ = now + wait_;
    own_ = {};
    until_ = Instant::min();
  }

  /// It may send requests until then, and write outputs from then on.
  [[nodiscard]] Instant until() const { return until_; }
  [[nodiscard]] Instant writes_from() const { return writes_from_; }

 private:
  Duration length_{};
  Duration wait_{};
  ScanId own_;
  Instant began_;
  Instant until_ = Instant::min();
  Instant writes_from_ = kNever;
};

}  // namespace vplc::replica
