// A panel's write that changes a value is refused if another connection has written that value
// since its own last answer, since it may have been sent first. Its repeat gives way only to a
// change, or a panel that writes in a cycle would keep out all others. spec/panels models this.
#pragma once

#include <array>

#include "replica/calls/stop_order.hpp"

namespace vplc::replica {

/// What one primary has seen of panels' writes, apart from their stops.
class PanelWrites {
 public:
  /// Any connection may have changed any value until then.
  explicit PanelWrites(Instant until);

  /// Whether another connection may have written one of its values after it was sent.
  [[nodiscard]] bool may_undo_another(const PanelCommand& panel) const;
  void note_refused(const PanelCommand& panel, Instant now);
  void note_made(const PanelCommand& panel, bool changes, Instant now);

 private:
  struct Entry {
    /// 0 if it stands for several.
    std::uint32_t connection = 0;
    Region place;
    Instant written = Instant::min();
    Instant changed = Instant::min();
    /// Unless it has been made since.
    Instant refused = Instant::min();

    [[nodiscard]] bool is_of(const PanelCommand& panel) const {
      return connection == panel.connection && place == panel.written;
    }
    [[nodiscard]] Instant used() const { return std::max(written, refused); }
  };

  Entry& entry_of(const PanelCommand& panel);

  std::array<Entry, 32> entries_{};
};

}  // namespace vplc::replica
