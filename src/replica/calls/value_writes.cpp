#include "replica/calls/value_writes.hpp"

namespace vplc::replica {
namespace {

/// A panel's write that waits so long is still made within its second.
constexpr Duration kFirstTurn = std::chrono::milliseconds(400);

std::uint32_t writer_of(const Request& request) {
  return request.panel ? request.panel->connection : 0;
}

bool changes(const wire::Patch& patch, ByteView image) {
  for (std::size_t at = 0; at < patch.bytes.size(); ++at) {
    if (((image[patch.offset + at] ^ patch.bytes[at]) & patch.mask) != 0) return true;
  }
  return false;
}

bool is_stop_value(const Request& request, std::uint32_t index) {
  return std::ranges::binary_search(request.intent.stop_values, index);
}

}  // namespace

void ValueWrites::History::note(std::uint32_t connection, bool changes, Instant now) {
  series.note(changes, now);
  turn_ends = Instant::min();
  if (connection != writer) written_by_other = written;
  writer = connection;
  written = now;
}

void ValueWrites::History::note_stop(const Request& request, bool changes, Instant now) {
  if (request.panel && request.panel->address != panel_address) {
    panel_address = request.panel->address;
    panel_stops = {};
  }
  (request.panel ? panel_stops : stops).note(changes, now);
}

bool ValueWrites::History::is_idle_stop(const Request& request, Instant now) const {
  if (!request.panel) return stops.would_go_on(now);
  // Its host counts for each connection, so several panels may write one value in a cycle.
  return request.panel->idle ||
         (request.panel->address == panel_address && panel_stops.would_go_on(now));
}

ValueWrites::ValueWrites(Instant until) : of_any_{.written = until, .written_by_other = until} {}

void ValueWrites::watch(const std::shared_ptr<const WatchedValues>& values) {
  if (values == values_) return;
  if (values_ == nullptr || *values != *values_) histories_.assign(values->size(), of_any_);
  values_ = values;
}

void ValueWrites::forget_places() {
  values_ = nullptr;
}

bool ValueWrites::may_undo_another(const PanelCommand& panel, ByteView patches) const {
  // The kernel may date a connection's opening late by a tick.
  constexpr Duration kTick = std::chrono::milliseconds(10);
  const Instant sent_after = panel.heard > panel.opened ? panel.heard : panel.opened - kTick;
  const auto is_later = [&](const History& history) {
    const Instant others =
        history.writer == panel.connection ? history.written_by_other : history.written;
    return others >= sent_after;
  };
  if (values_ == nullptr) return is_later(of_any_);
  bool any = false;
  for_each_written(*values_, patches, [&](std::uint32_t index, const wire::Patch& /*part*/) {
    any = any || is_later(histories_[index]);
  });
  return any;
}

void ValueWrites::note_refused(const PanelCommand& panel, ByteView patches, Instant now) {
  const auto rank = [&](const Refusal& each) { return std::pair(!each.is_of(panel), each.time); };
  Refusal& last = *std::ranges::min_element(refusals_, {}, rank);
  // A panel that was too slow for its last turn gets one that is long enough.
  const bool is_repeat = last.is_of(panel) && last.time > now - kLongestPanelDelay;
  const Duration turn = kFirstTurn + (is_repeat ? now - last.time : Duration());
  last = {panel.connection, panel.written, now};
  if (values_ == nullptr) return;
  for_each_written(*values_, patches, [&](std::uint32_t index, const wire::Patch& /*part*/) {
    History& history = histories_[index];
    if (!history.series.would_go_on(now) || history.turn_ends > now + turn) return;
    history.turn_ends = now + turn;
    history.turn_of = panel.connection;
  });
}

bool ValueWrites::must_wait(const Request& request, ByteView image, Instant now) const {
  if (values_ == nullptr || request.command != RunCommand::none || !request.presses.empty())
    return false;
  bool spoils_a_turn = false;
  for_each_written(*values_, request.bytes, [&](std::uint32_t index, const wire::Patch& /*part*/) {
    const History& history = histories_[index];
    spoils_a_turn |= now < history.turn_ends && history.turn_of != writer_of(request) &&
                     !is_stop_value(request, index);
  });
  // A stop that is no part of a cycle must order the starts at once.
  return spoils_a_turn && wire::change_nothing(request.bytes, image) &&
         (!request.intent.stops || has_only_idle_stops(request, image, now));
}

bool ValueWrites::would_wait_too_long(const Request& request, ByteView image, Instant now) const {
  return must_wait(request, image, now + kFirstTurn);
}

bool ValueWrites::has_only_idle_stops(const Request& request, ByteView image, Instant now) const {
  if (values_ == nullptr || request.intent.stop_values.empty()) return false;
  bool is_idle = true;
  for_each_written(*values_, request.bytes, [&](std::uint32_t index, const wire::Patch& part) {
    if (!is_stop_value(request, index)) return;
    is_idle = is_idle && !changes(part, image) && histories_[index].is_idle_stop(request, now);
  });
  return is_idle;
}

void ValueWrites::note_made(const Request& request, ByteView image, Instant now) {
  const std::uint32_t writer = writer_of(request);
  for (Refusal& refusal : std::span(refusals_).first(request.panel ? refusals_.size() : 0)) {
    if (refusal.is_of(*request.panel)) refusal = {};
  }
  if (values_ == nullptr) {
    if (!request.bytes.empty() && !request.is_only_stop())
      of_any_.note(writer, !wire::change_nothing(request.bytes, image), now);
    return;
  }
  for_each_written(*values_, request.bytes, [&](std::uint32_t index, const wire::Patch& part) {
    History& history = histories_[index];
    const bool is_change = changes(part, image);
    // A start that may be older than a stop is refused by stop_order.hpp.
    if (is_stop_value(request, index)) return history.note_stop(request, is_change, now);
    history.stops = history.panel_stops = {};
    history.note(writer, is_change || !request.presses.empty(), now);
    of_any_.note(writer, true, now);
  });
}

}  // namespace vplc::replica
