#include "replica/calls/stop_rules.hpp"

namespace vplc::replica {
namespace {

/// Whether all that comes on the connection now was sent after its address's latest stop.
bool has_seen_stop(const PanelCommand& panel, Image& image) {
  const Ledger& ledger = image.ledger();
  const std::size_t place = place_of(ledger.panel_stops, panel.address);
  const PanelStop& stop = ledger.panel_stops[place];
  return stop.mark == kNoStopMark || stop.seen_by == panel.connection ||
         image.write_dates().of_panel_stop(ledger, place) < panel.opened;
}

Instant earliest_sending(const PanelCommand& panel) {
  return std::max({panel.opened, panel.heard, panel.arrived - kLongestPanelDelay});
}

/// Whether the request may have been sent before another client's stop, or before this run.
bool missed_other_stop(const PanelCommand& panel, Image& image) {
  const Ledger& ledger = image.ledger();
  const WriteDates& dates = image.write_dates();
  const Instant sent_after = earliest_sending(panel);
  const std::size_t own = place_of(ledger.panel_stops, panel.address);
  for (std::size_t place = 0; place < kPanelStops; ++place) {
    if (place != own && ledger.panel_stops[place].mark != kNoStopMark &&
        dates.of_pressed_stop(ledger, place) >= sent_after) {
      return true;
    }
  }
  return std::max(dates.of_run(ledger), dates.of_other_stop(ledger)) >= sent_after;
}

bool is_overtaken(const PanelCommand& panel, Image& image) {
  if (panel.retired) return !panel.only_stops();
  return panel.starts && (!has_seen_stop(panel, image) || missed_other_stop(panel, image));
}

}  // namespace

bool is_overtaken(const Request& request, Image& image) {
  if (request.panel && is_overtaken(*request.panel, image)) return true;
  const bool starts = request.command == RunCommand::start || request.command == RunCommand::run ||
                      request.intent.starts;
  return starts && request.stop_mark && request.stop_mark != image.ledger().stop_mark;
}

void note_panel(const PanelCommand& panel, std::uint32_t mark, bool replaces_mark, Image& image) {
  const Ledger& ledger = image.ledger();
  image.set(ledger.presses.panel_mark, mark);
  if (!panel.stops) return;
  const std::size_t place = place_of(ledger.panel_stops, panel.address);
  const bool is_idle = panel.idle && image.write_dates().of_pressed_stop(ledger, place) != kNever;
  // Only a scan's last stop is dated, so this one would hide another client's.
  const bool hides_another = replaces_mark && image.write_dates().of_other_stop(ledger) == kNever;
  const bool has_seen_all = has_seen_stop(panel, image) && !hides_another;
  image.set(ledger.panel_stops[place],
            PanelStop{.address = panel.address,
                      .seen_by = has_seen_all ? panel.connection : 0,
                      .mark = mark,
                      .first = panel.written.offset,
                      .count = static_cast<std::uint16_t>(panel.written.size),
                      .idle = static_cast<std::uint8_t>(is_idle)});
}

}  // namespace vplc::replica
