#include "history/seat_watch.hpp"

#include <fmt/ranges.h>

#include <sstream>

#include "base/bits.hpp"
#include "plant/placement.hpp"

namespace vplc::history {
namespace {

using replica::RunState;
using Look = SeatWatch::Look;

Event event_of(const Look& look, std::string kind, std::string message, Time time) {
  return {.kind = std::move(kind),
          .controller = look.controller.name,
          .message = std::move(message),
          .time = time};
}

Event of_couplers(const Look& look, const char* kind, CouplerSet couplers, Time time) {
  Event event = event_of(look, kind, "", time);
  for (const std::size_t number : Bits(couplers & look.controller.io.all())) {
    event.couplers.push_back(look.controller.io.couplers[number].name);
  }
  event.message =
      fmt::format("{} {} {}", event.couplers.size() == 1 ? "coupler" : "couplers",
                  name_some(event.couplers, event.couplers.size()), kind_of(kind).summary);
  return event;
}

std::string to_state(CouplerSet couplers) {
  std::string numbers;
  for (const std::size_t number : Bits(couplers)) numbers += fmt::format("{} ", number);
  return numbers;
}

CouplerSet from_state(const std::string& state) {
  CouplerSet couplers = 0;
  std::istringstream numbers(state);
  for (std::size_t number = 0; numbers >> number && number < kMaxCouplersPerController;) {
    couplers |= only(number);
  }
  return couplers;
}

/// Compares with the history, and not with the last look, since another host may have been the
/// primary when the trouble began.
void record_couplers(History& history, const Look& look, const char* begins, const char* ends,
                     CouplerSet couplers, Time time) {
  const std::string topic = fmt::format("{}/{}", begins, look.controller.name);
  const CouplerSet before = from_state(history.state_of(topic));
  if (const CouplerSet ended = before & ~couplers & look.driven; ended != 0) {
    history.record({of_couplers(look, ends, ended, time), topic, to_state(before & couplers)});
  }
  const CouplerSet begun = couplers & ~before;
  history.record({begun != 0 ? of_couplers(look, begins, begun, time) : Event{.time = time}, topic,
                  to_state(couplers)});
}

void record_links(History& history, const Look& look, Time time) {
  const std::vector<std::string>& senders = look.silent_links;
  const std::string message =
      fmt::format("has no valid values from {}", name_some(senders, senders.size()));
  history.record({senders.empty() ? event_of(look, "links_back", "has valid links again", time)
                                  : event_of(look, "links_silent", message, time),
                  "links/" + look.controller.name, fmt::to_string(fmt::join(senders, " "))});
}

void record_moves(History& history, const Look& look, const char* kind, const replica::Moves& moves,
                  const replica::Moves& before) {
  if (moves.count == before.count) return;
  const std::optional<std::uint32_t> from = look.controller.host_at(moves.from);
  Event event = event_of(look, kind, std::string(kind_of(kind).summary), look.time);
  if (from) event.from = look.plant.hosts[*from].name;
  if (from) event.message += " from " + event.from;
  event.repeats = moves.count - before.count - 1;
  history.record({std::move(event)}, fmt::format("{}/{}", kind, look.controller.name));
}

std::string run_state(const replica::SeatStatus& seat) {
  if (seat.fault) return fmt::format("faulted {} {}", seat.edition, seat.fault.site);
  if (seat.lacks_inputs) return "waiting";
  return seat.state == RunState::stopped ? "stopped" : "running";
}

}  // namespace

std::string run_topic(const plant::Controller& controller) {
  return "run/" + controller.name;
}

void SeatWatch::update(History& history, const Look& look) {
  const replica::SeatStatus& seat = look.seat;
  // A seat that a deploy has made anew counts from nothing.
  if (seat.activity.scan_ns < activity_.scan_ns) *this = {};
  record_counts(history, look);
  activity_ = seat.activity;
  started_ = seat.started;
  if (seat.role != replica::Role::owner || seat.state == RunState::starting) {
    states_ = {};
    return;
  }
  const Duration settling = std::max(kSettling, 3 * look.controller.period);
  const CouplerSet silent = look.driven & ~seat.valid_couplers;
  if (const std::optional<Time> time = states_.silent.update(silent, look, settling)) {
    record_couplers(history, look, "couplers_silent", "couplers_back", silent, *time);
  }
  Duration slowest{};
  for (const plant::IncomingLink& link : look.controller.links.incoming) {
    slowest = std::max(slowest, 3 * link.senders_period);
  }
  // A sender that starts at the same time has yet to scan.
  if (const auto time =
          states_.links.update(look.silent_links, look, std::max(settling, slowest))) {
    record_links(history, look, *time);
  }
  record_run(history, look, settling);
  if (seat.state != RunState::protected_ && seat.state != RunState::degraded) return;

  // A new primary needs six samples to know, and a program that does not run cannot tell.
  const CouplerSet locked = look.driven & seat.activity.locked_couplers;
  if (const auto time = states_.locked.update(locked, look, 3 * settling)) {
    record_couplers(history, look, "couplers_locked", "couplers_unlocked", locked, *time);
  }
  const bool degraded =
      seat.state == RunState::degraded && plant::usual_standbys(look.controller) > 0;
  if (const std::optional<Time> time = states_.degraded.update(degraded, look, settling)) {
    history.record({degraded ? event_of(look, "degraded", "has no standby", *time)
                             : event_of(look, "protected", "has a standby again", *time),
                    "standby/" + look.controller.name, degraded ? "none" : ""});
  }
}

void SeatWatch::record_counts(History& history, const Look& look) const {
  const replica::SeatStatus& seat = look.seat;
  if (seat.started != started_ && seat.started != wire::Epoch::none) {
    Event event =
        event_of(look, "started",
                 seat.restored != 0 ? "started from saved values" : "started from initial values",
                 look.time);
    if (seat.restored != 0) event.cycle = seat.restored;
    history.record({std::move(event), run_topic(look.controller),
                    fmt::format("started {}", look.time.count())});
  }
  record_moves(history, look, "takeover", seat.activity.takeovers, activity_.takeovers);
  record_moves(history, look, "handover", seat.activity.handovers, activity_.handovers);
  if (seat.activity.trips == activity_.trips) return;
  CouplerSet tripped = 0;
  for (std::size_t number = 0; number < kMaxCouplersPerController; ++number) {
    if (seat.activity.trips_of[number] != activity_.trips_of[number]) tripped |= only(number);
  }
  history.record({of_couplers(look, "trip", tripped, look.time)}, "trip/" + look.controller.name);
}

void SeatWatch::record_run(History& history, const Look& look, Duration settling) {
  const std::string state = run_state(look.seat);
  // A fault may be cleared at once, so neither it nor its end waits.
  const auto time = states_.run.update(state, look, state == "waiting" ? settling : Duration());
  if (!time) return;
  const std::string topic = run_topic(look.controller);
  const std::string before = history.state_of(topic);
  Event event{.time = *time};
  if (look.seat.fault) {
    const Event fault = look.describe_fault();
    event = event_of(look, "fault", fault.message, *time);
    event.revision = fault.revision;
  } else if (state == "waiting") {
    event =
        event_of(look, "waiting", "is halted until its silent couplers or links are back", *time);
  } else if (state == "running" && (before == "waiting" || before == "lost")) {
    event =
        event_of(look, "running", before == "lost" ? "has a primary again" : "runs again", *time);
  }
  history.record({std::move(event), topic, state});
}

}  // namespace vplc::history
