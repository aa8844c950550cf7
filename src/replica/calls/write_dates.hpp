#pragma once

#include "replica/state/ledger.hpp"

namespace vplc::replica {

/// What one copy has seen of the ledger's past: the scan that each remembered write entered, and
/// the time by which each stop had been made.
class WriteDates {
 public:
  /// The ledger is now that of `scan`. `is_next`: it came from the last one by that scan alone.
  void follow(const Ledger& ledger, ScanId scan, bool is_next, Platform& platform) {
    if (!is_next || ledger.write_count != write_count_ ||
        (ledger.fault() && ledger.stop_mark != stop_.mark)) {
      take_news(ledger, scan, is_next, platform.now());
    }
  }

  /// None if it is not known.
  [[nodiscard]] ScanId of(std::uint64_t id) const;
  /// The latest stop was made no later than this, by this host's clock.
  [[nodiscard]] Instant of_stop(const Ledger& ledger) const { return stop_.of(ledger.stop_mark); }
  /// The same for the latest that was no panel's.
  [[nodiscard]] Instant of_other_stop(const Ledger& ledger) const {
    const auto is_it = [&](const PanelStop& stop) { return stop.mark == ledger.stop_mark; };
    const bool is_new = stop_.mark != ledger.stop_mark;
    return is_new && std::ranges::none_of(ledger.panel_stops, is_it) ? kNever : other_stop_;
  }
  /// The same for the beginning of this run.
  [[nodiscard]] Instant of_run(const Ledger& ledger) const {
    return run_.of(stop_mark_from(ledger.run_from));
  }
  /// The same for the stop at that place of Ledger::panel_stops.
  [[nodiscard]] Instant of_panel_stop(const Ledger& ledger, std::size_t place) const {
    return panel_stops_[place].of(ledger.panel_stops[place].mark);
  }
  /// The same for its latest stop that was not idle.
  [[nodiscard]] Instant of_pressed_stop(const Ledger& ledger, std::size_t place) const {
    const bool is_new = of_panel_stop(ledger, place) == kNever;
    return is_new && ledger.panel_stops[place].idle == 0 ? kNever : pressed_[place];
  }
  /// The same for the latest write of any kind, or else for the beginning of this run.
  [[nodiscard]] Instant of_last_write() const { return written_; }

 private:
  struct Date {
    std::uint64_t id = 0;
    ScanId scan;
  };

  struct Sighting {
    std::uint32_t mark = 0;
    Instant first;

    void follow(std::uint32_t present, Instant now) {
      if (present != mark) *this = {present, now};
    }
    [[nodiscard]] Instant of(std::uint32_t present) const {
      return present == mark ? first : kNever;
    }
  };

  void take_news(const Ledger& ledger, ScanId scan, bool is_next, Instant now);

  std::uint64_t write_count_ = 0;
  Sighting stop_;
  Sighting run_;
  std::array<Sighting, kPanelStops> panel_stops_{};
  Instant other_stop_ = Instant::min();
  Instant written_ = Instant::min();
  std::array<Instant, kPanelStops> pressed_{};
  std::array<Date, kRememberedWrites> dates_{};
};

}  // namespace vplc::replica
