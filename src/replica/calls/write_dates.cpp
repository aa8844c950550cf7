#include "replica/calls/write_dates.hpp"

#include <algorithm>

namespace vplc::replica {

void WriteDates::take_news(const Ledger& ledger, ScanId scan, bool is_next, Instant now) {
  write_count_ = ledger.write_count;
  stop_.follow(ledger.stop_mark, now);
  run_.follow(stop_mark_from(ledger.run_from), now);
  for (std::size_t place = 0; place < kPanelStops; ++place) {
    const PanelStop& stop = ledger.panel_stops[place];
    if (stop.mark != panel_stops_[place].mark && (!is_next || stop.idle == 0))
      pressed_[place] = now;
    panel_stops_[place].follow(stop.mark, now);
    const PanelStop& write = ledger.panel_writes[place];
    if (write.mark != panel_writes_[place].mark && write.idle == 0) note_setpoint(write, now);
    panel_writes_[place].follow(write.mark, now);
  }
  for (std::size_t slot = 0; slot < dates_.size(); ++slot) {
    Date& date = dates_[slot];
    // After a jump, the same write may have entered another history at another time.
    if (!is_next || date.id != ledger.writes[slot]) {
      date = {ledger.writes[slot], is_next ? scan : ScanId{}};
    }
  }
}

void WriteDates::note_setpoint(const PanelStop& write, Instant now) {
  const auto worth = [&](const Setpoint& each) {
    const bool is_same = each.address == write.address && each.written.offset == write.first &&
                         each.written.size == write.count;
    return is_same ? Instant::min() : each.made;
  };
  *std::ranges::min_element(setpoints_, {}, worth) = {
      write.address, {write.first, write.count}, now};
}

bool WriteDates::has_later_setpoint(const PanelCommand& panel, Instant after) const {
  return std::ranges::any_of(setpoints_, [&](const Setpoint& each) {
    return each.address != panel.address && each.made >= after && each.made < panel.arrived &&
           each.written.offset < panel.written.end() && panel.written.offset < each.written.end();
  });
}

ScanId WriteDates::of(std::uint64_t id) const {
  const auto* const found = std::ranges::find(dates_, id, &Date::id);
  return found != dates_.end() ? found->scan : ScanId{};
}

}  // namespace vplc::replica
