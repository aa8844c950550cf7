// When each watched value was last written, and by whom.
//
// Modbus carries no time. So a panel's write that changes a value is refused if any other client
// has written that value since the connection's last answer, since the panel's may have been sent
// first. A client that writes one value in a cycle would keep out every repeat. So the refused
// panel gets a turn, in which such writes wait or are refused. They change nothing, and are not
// confirmed meanwhile. spec/panels models this.
#pragma once

#include <array>

#include "replica/calls/request.hpp"

namespace vplc::replica {

/// What one primary has seen.
class ValueWrites {
 public:
  /// Anybody may have changed any value until then.
  explicit ValueWrites(Instant until);

  /// Goes by these values from now on. It allocates only if they differ from the last.
  void watch(const std::shared_ptr<const WatchedValues>& values);
  /// Another program has its variables in other places.
  void forget_places();

  /// Whether another client may have written one of the values after the panel sent its `patches`.
  [[nodiscard]] bool may_undo_another(const PanelCommand& panel, ByteView patches) const;
  /// Gives the panel its turn at those of the values that another client writes in a cycle.
  void note_refused(const PanelCommand& panel, ByteView patches, Instant now);
  /// Whether the write would change nothing in `image`, and would spoil a panel's turn.
  [[nodiscard]] bool must_wait(const Request& request, ByteView image, Instant now) const;
  /// Whether such a write would wait for longer than a first turn. It is then refused, since its
  /// client's later commands wait behind it, and one of those may end a movement.
  [[nodiscard]] bool would_wait_too_long(const Request& request, ByteView image, Instant now) const;
  /// Whether the write's stop values are in `image` already, and only go on with a series. Such a
  /// write says nothing of what an operator wants.
  [[nodiscard]] bool has_only_idle_stops(const Request& request, ByteView image, Instant now) const;
  /// Call it before the write enters `image`.
  void note_made(const Request& request, ByteView image, Instant now);

 private:
  struct History {
    /// The PanelCommand::connection of the last write, or 0 for any other client.
    std::uint32_t writer = 0;
    Instant written = Instant::min();
    /// The last write by another than `writer`.
    Instant written_by_other = Instant::min();
    WriteSeries series;
    /// A refused panel has its turn until then, or until the next write.
    Instant turn_ends = Instant::min();
    std::uint32_t turn_of = 0;
    /// Of its stop value, by clients other than panels.
    WriteSeries stops;
    /// The same by the last panel that wrote it, which may connect anew for each write.
    WriteSeries panel_stops;
    std::uint32_t panel_address = 0;

    void note(std::uint32_t connection, bool changes, Instant now);
    void note_stop(const Request& request, bool changes, Instant now);
    /// Whether its stop value, if that is in place, would only go on with a series.
    [[nodiscard]] bool is_idle_stop(const Request& request, Instant now) const;
  };
  struct Refusal {
    std::uint32_t connection = 0;
    Region place;
    Instant time = Instant::min();

    [[nodiscard]] bool is_of(const PanelCommand& panel) const {
      return connection == panel.connection && place == panel.written;
    }
  };

  /// Null while it is not known which values there are.
  std::shared_ptr<const WatchedValues> values_;
  /// One for each of those.
  std::vector<History> histories_;
  /// Of all values as one. Each begins with this, when it comes to be watched.
  History of_any_;
  /// The latest that no write has followed.
  std::array<Refusal, 32> refusals_{};
};

}  // namespace vplc::replica
