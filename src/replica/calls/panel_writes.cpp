#include "replica/calls/panel_writes.hpp"

#include "replica/calls/write_order.hpp"

namespace vplc::replica {

PanelWrites::PanelWrites(Instant until) {
  entries_.front() = {.place = {0, UINT32_MAX}, .written = until, .changed = until};
}

bool PanelWrites::may_undo_another(const PanelCommand& panel) const {
  // The kernel may date a connection's opening late by a tick.
  constexpr Duration kTick = std::chrono::milliseconds(10);
  const Instant sent_after = panel.heard > panel.opened ? panel.heard : panel.opened - kTick;
  const bool is_repeat = std::ranges::any_of(entries_, [&](const Entry& own) {
    return own.is_of(panel) && own.refused <= panel.heard &&
           own.refused > panel.arrived - kLongestPanelDelay;
  });
  return std::ranges::any_of(entries_, [&](const Entry& other) {
    return other.connection != panel.connection && share_a_place(other.place, panel.written) &&
           (is_repeat ? other.changed : other.written) >= sent_after;
  });
}

void PanelWrites::note_refused(const PanelCommand& panel, Instant now) {
  entry_of(panel).refused = now;
}

void PanelWrites::note_made(const PanelCommand& panel, bool changes, Instant now) {
  Entry& entry = entry_of(panel);
  entry.written = now;
  entry.refused = Instant::min();
  if (changes) entry.changed = now;
}

/// To make room, the two oldest become one that stands for both. So nothing is forgotten.
PanelWrites::Entry& PanelWrites::entry_of(const PanelCommand& panel) {
  auto* const own =
      std::ranges::find_if(entries_, [&](const Entry& each) { return each.is_of(panel); });
  if (own != entries_.end()) return *own;
  std::ranges::partial_sort(entries_, entries_.begin() + 2, {}, &Entry::used);
  Entry& oldest = entries_[0];
  if (Entry& both = entries_[1]; oldest.written != Instant::min()) {
    const std::uint32_t first = std::min(oldest.place.offset, both.place.offset);
    both = {oldest.connection == both.connection ? both.connection : 0,
            {first, std::max(oldest.place.end(), both.place.end()) - first},
            std::max(oldest.written, both.written),
            std::max(oldest.changed, both.changed)};
  }
  return oldest = {panel.connection, panel.written};
}

}  // namespace vplc::replica
