#include "replica/calls/write_dates.hpp"

#include <algorithm>

#include "replica/calls/press_marks.hpp"

namespace vplc::replica {

void WriteDates::take_news(const Ledger& ledger, ScanId scan, bool is_next, Instant now) {
  const std::uint32_t run = stop_mark_from(ledger.run_from);
  const bool has_new_id = dates_[ledger.write_count % dates_.size()].id !=
                          without_mark(ledger.writes[ledger.write_count % dates_.size()]);
  if (ledger.write_count != write_count_ || has_new_id || run != run_.mark) written_ = now;
  write_count_ = ledger.write_count;
  // A jump may hide another's stop behind a panel's.
  if (of_other_stop(ledger) == kNever || (!is_next && stop_.mark != ledger.stop_mark))
    other_stop_ = now;
  stop_.follow(ledger.stop_mark, now);
  run_.follow(run, now);
  for (std::size_t place = 0; place < kPanelStops; ++place) {
    const PanelStop& stop = ledger.panel_stops[place];
    if (stop.mark != panel_stops_[place].mark && (!is_next || stop.idle == 0))
      pressed_[place] = now;
    panel_stops_[place].follow(stop.mark, now);
  }
  for (std::size_t slot = 0; slot < dates_.size(); ++slot) {
    Date& date = dates_[slot];
    const std::uint64_t id = without_mark(ledger.writes[slot]);
    // After a jump, the same write may have entered another history at another time.
    if (!is_next || date.id != id) date = {id, is_next ? scan : ScanId{}};
  }
}

ScanId WriteDates::of(std::uint64_t id) const {
  const auto* const found = std::ranges::find(dates_, without_mark(id), &Date::id);
  return found != dates_.end() ? found->scan : ScanId{};
}

}  // namespace vplc::replica
