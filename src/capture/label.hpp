// What a capture is of, and how many scans it has.
#pragma once

#include <string>

#include "wire/codec.hpp"

namespace vplc::capture {

using wire::Cycle;

/// Files have these numbers.
enum class Cause : std::uint8_t { trip, fault, condition, request, live, last = live };

std::string_view name_of(Cause cause);

/// Rounded up.
constexpr Cycle scans_in(Duration time, Duration period) {
  return (time + period - Duration(1)) / period;
}

/// So many scans are recorded, and are in a saved capture.
constexpr Cycle span_of(Duration period) {
  return std::max<Cycle>(scans_in(std::chrono::seconds(10), period), 10);
}

/// One in so many of those come after the cause.
inline constexpr Cycle kSpanPerAftermath = 5;

struct Label {
  std::string controller;
  Duration period{};
  /// Cycles of different births have nothing to do with each other.
  wire::Digest birth;
  Cause cause = Cause::live;
  /// The condition, or who asked.
  std::string detail;
  /// The scan of the cause, and its time since 1970.
  Cycle cycle = 0;
  Duration time{};
  /// The scans that it has lie in this range.
  Cycle first = 1;
  Cycle last = 0;
  /// Scans are left out because the controller changes too much.
  bool shortened = false;

  [[nodiscard]] std::string id() const;
  [[nodiscard]] Cycle scans() const { return last + 1 - std::min(first, last + 1); }
  /// The scans after the cause that belong to it. The same cause within those shares it.
  [[nodiscard]] Cycle aftermath() const {
    return cause >= Cause::request ? 0 : span_of(period) / kSpanPerAftermath;
  }
  [[nodiscard]] Cycle distance_to(Cycle other) const {
    return std::max(cycle, other) - std::min(cycle, other);
  }
  /// Each copy decides for itself, so one that missed the first of two causes names the second.
  [[nodiscard]] bool stands_for(Cycle other) const { return distance_to(other) <= aftermath(); }
  /// Throws Damaged.
  void check() const;

  static void fields(auto& m, auto& io) {
    io(m.controller, m.period, m.birth, m.cause, m.detail, m.cycle, m.time, m.first, m.last,
       m.shortened);
  }
};

/// A condition that has turned true. It is the label's `detail`.
struct Met {
  Label label;
  /// The cycle in the id of the capture that has that scan, or 0 if none is kept.
  Cycle kept_as = 0;
};

/// The cycle in the id of one of that controller's captures. Throws InputError.
Cycle cycle_in_id(std::string_view id, std::string_view controller);

}  // namespace vplc::capture
