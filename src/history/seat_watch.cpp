#include "history/seat_watch.hpp"

#include <fmt/ranges.h>

#include <sstream>

#include "base/bits.hpp"
#include "base/number.hpp"
#include "plant/placement/exposure.hpp"
#include "plant/placement/placement.hpp"

namespace vplc::history {
namespace {

using replica::RunState;
using Look = SeatWatch::Look;

std::string topic_of(std::string_view name, const plant::Controller& controller) {
  return fmt::format("{}/{}", name, controller.name);
}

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
  const std::string topic = topic_of(begins, look.controller);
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
                  topic_of("links", look.controller), fmt::to_string(fmt::join(senders, " "))});
}

void record_moves(History& history, const Look& look, const char* kind, const replica::Moves& moves,
                  const replica::Moves& before) {
  if (moves.count == before.count) return;
  const std::optional<std::uint32_t> from = look.controller.host_at(moves.from);
  Event event = event_of(look, kind, std::string(kind_of(kind).summary), look.time);
  if (from) event.from = look.plant.hosts[*from].name;
  if (from) event.message += " from " + event.from;
  event.repeats = moves.count - before.count - 1;
  history.record({std::move(event)}, topic_of(kind, look.controller));
}

constexpr const char* kFaulted = "faulted";
constexpr const char* kLost = "lost";
constexpr const char* kWaiting = "waiting";
constexpr const char* kWaitingForStandby = "waiting for a standby";
/// A primary that was deposed while it stood still finds that out sooner.
constexpr Duration kSurelyPrimary = std::chrono::seconds(1);

std::string run_state(const replica::SeatStatus& seat) {
  if (seat.fault) return kFaulted;
  if (seat.lacks_inputs) return kWaiting;
  if (seat.halts.standby) return kWaitingForStandby;
  return seat.state == RunState::stopped ? "stopped" : "running";
}

Event fault_of(const Look& look, Time time) {
  const Event fault = look.seat.fault ? look.describe_fault()
                                      : Event{.message = "faulted, and was resumed at once"};
  Event event = event_of(look, "fault", fault.message, time);
  event.revision = fault.revision;
  event.capture = look.capture_of(capture::Cause::fault, 0);
  return event;
}

/// With no `kind`, if the change is a call's to tell. A fault here is one that has been told.
Event change_of(const Look& look, const std::string& before, const std::string& state, Time time) {
  if (state == kFaulted && before != kLost)
    return event_of(look, "waiting", "is still faulted, and waits for a resume", time);
  if (state.starts_with(kWaiting)) {
    return event_of(
        look, "waiting",
        fmt::format(
            "is {} {}",
            look.seat.halts.by_operator ? "stopped, and cannot start until" : "halted until",
            state == kWaiting ? "its silent couplers or links are back" : "it has a standby"),
        time);
  }
  if (before == kLost) {
    return event_of(
        look, "running",
        state == "running" ? "has a primary again" : "has a primary again, and is still " + state,
        time);
  }
  if (state == "running" && before.starts_with(kWaiting))
    return event_of(look, "running", "runs again", time);
  return {.time = time};
}

/// The time makes each answer a new state, so that it also covers an earlier loss that comes late.
void answer_loss(History& history, const Look& look, Event event) {
  std::string state = fmt::format("answered {}", event.time.count());
  history.record({std::move(event), loss_topic(look.controller), std::move(state)});
}

}  // namespace

std::string run_topic(const plant::Controller& controller) {
  return topic_of("run", controller);
}

std::string loss_topic(const plant::Controller& controller) {
  return topic_of("loss", controller);
}

std::string trip_topic(const plant::Controller& controller) {
  return topic_of("trip", controller);
}

Time last_trip(const Log& log, const plant::Controller& controller) {
  const std::string state = log.topic(trip_topic(controller)).state;
  return Time(parse_number<Time::rep>(state.substr(0, state.find(' '))).value_or(0));
}

std::optional<std::string> vital_rack(const plant::Plant& plant,
                                      const plant::Controller& controller,
                                      const replica::SeatStatus& primary) {
  plant::Holders holders{.witnesses = primary.witnesses};
  for (const auto seat : {wire::seat_of(primary.epoch), primary.standby, primary.second_standby}) {
    if (seat != wire::kNoSeat) holders.copies |= bit(seat);
  }
  return plant::vital_rack(plant, controller, holders);
}

void SeatWatch::update(History& history, const Look& look) {
  const replica::SeatStatus& seat = look.seat;
  // A seat that a deploy has made anew counts from nothing.
  if (seat.activity.scan_ns < activity_.scan_ns) *this = {};
  record_counts(history, look);
  record_new_faults(history, look);
  activity_ = seat.activity;
  started_ = seat.started;
  cycle_ = seat.cycle;
  if (seat.role == replica::Role::standby) fault_is_old_ = false;
  if (seat.role != replica::Role::primary || seat.state == RunState::starting) {
    states_ = {};
    return;
  }
  const Duration settling = std::max(kSettling, 3 * look.controller.period);
  const std::optional<Time> again = review(history, look, settling);
  const CouplerSet silent = look.driven & ~seat.valid_couplers;
  if (const std::optional<Time> time = states_.silent.update(silent, look, settling, again)) {
    record_couplers(history, look, "couplers_silent", "couplers_back", silent, *time);
  }
  Duration slowest{};
  for (const plant::IncomingLink& link : look.controller.links.incoming) {
    slowest = std::max(slowest, 3 * link.senders_period);
  }
  // A sender that starts at the same time has yet to scan.
  if (const auto time =
          states_.links.update(look.silent_links, look, std::max(settling, slowest), again)) {
    record_links(history, look, *time);
  }
  record_run(history, look, settling, again);

  // A new primary needs six samples to know, and a program that does not run cannot tell.
  const bool runs = is_running(seat.state);
  const CouplerSet locked = look.driven & seat.activity.locked_couplers;
  if (const auto time =
          runs ? states_.locked.update(locked, look, 3 * settling, again) : std::nullopt) {
    record_couplers(history, look, "couplers_locked", "couplers_unlocked", locked, *time);
  }
  if (seat.may_be_deposed && seat.members == 0) {
    states_.degraded = {};
    return;
  }
  const bool alone =
      runs ? seat.state == RunState::degraded : seat.standby == wire::kNoSeat || seat.lacks_witness;
  const bool degraded = alone && plant::usual_standbys(look.controller) > 0;
  if (const std::optional<Time> time = states_.degraded.update(degraded, look, settling, again)) {
    const char* const lack =
        seat.lacks_witness ? "has no third host to let its standby take over" : "has no standby";
    history.record({degraded ? event_of(look, "degraded", lack, *time)
                             : event_of(look, "protected", "has a standby again", *time),
                    topic_of("standby", look.controller), degraded ? "none" : ""});
  }
  if (!alone) record_rack(history, look, settling, again);
}

std::optional<Time> SeatWatch::review(const History& history, const Look& look, Duration settling) {
  if (look.seat.may_be_deposed) {
    states_.told = {};
    return std::nullopt;
  }
  if (look.now < states_.read_at) return std::nullopt;
  states_.read_at = look.now + kSettling;
  std::string told;
  for (const char* name :
       {"run", "loss", "couplers_silent", "couplers_locked", "links", "standby", "rack"})
    told += history.state_of(topic_of(name, look.controller)) + '\n';
  return states_.told.update(told, look, kSurelyPrimary + settling);
}

void SeatWatch::record_rack(History& history, const Look& look, Duration settling,
                            std::optional<Time> again) {
  const std::string rack = vital_rack(look.plant, look.controller, look.seat).value_or("");
  const std::optional<Time> time = states_.rack.update(rack, look, settling, again);
  if (!time) return;
  history.record({rack.empty()
                      ? event_of(look, "outlives_rack", "would outlive any rack again", *time)
                      : event_of(look, "stops_with_rack", "would stop with rack " + rack, *time),
                  topic_of("rack", look.controller), rack});
}

void SeatWatch::record_counts(History& history, const Look& look) {
  const replica::SeatStatus& seat = look.seat;
  if (seat.started != started_ && seat.started != wire::Epoch::none) {
    Event event =
        event_of(look, "started",
                 seat.restored != 0 ? "started from saved values" : "started from initial values",
                 look.time);
    if (seat.unattended)
      event = event_of(look, "restarted", "restarted by itself from saved values", look.time);
    if (seat.lost_scans != 0) {
      event.message += fmt::format(", and lost about {} scan{}", seat.lost_scans,
                                   seat.lost_scans == 1 ? "" : "s");
    }
    if (seat.unattended && seat.halts.by_operator) event.message += ". It is stopped";
    if (seat.restored != 0) event.cycle = seat.restored;
    history.record({.event = std::move(event),
                    .topic = run_topic(look.controller),
                    .state = fmt::format("started {}", look.time.count()),
                    .is_single = true});
    answer_loss(history, look, {.time = look.time});
    fault_is_old_ = seat.restored != 0;
  }
  record_moves(history, look, "takeover", seat.activity.takeovers, activity_.takeovers);
  record_moves(history, look, "handover", seat.activity.handovers, activity_.handovers);
  if (seat.activity.edges_lost_at != activity_.edges_lost_at) {
    history.record({of_couplers(look, "edges_lost", seat.activity.lossy_latches, look.time)},
                   topic_of("edges_lost", look.controller));
  }
  if (seat.activity.trips == activity_.trips) return;
  CouplerSet tripped = 0;
  for (std::size_t number = 0; number < kMaxCouplersPerController; ++number) {
    if (seat.activity.trips_of[number] != activity_.trips_of[number]) tripped |= only(number);
  }
  Event trip = of_couplers(look, "trip", tripped, look.time);
  trip.capture = look.capture_of(capture::Cause::trip, cycle_);
  history.record({std::move(trip), trip_topic(look.controller),
                  fmt::format("{} {}", look.time.count(), seat.activity.trips)});
}

/// A resume and the next fault may both fall between two looks.
void SeatWatch::record_new_faults(History& history, const Look& look) {
  const std::uint32_t faults = look.seat.activity.faults - activity_.faults;
  if (faults == 0 || look.seat.role != replica::Role::primary) return;
  const std::string topic = run_topic(look.controller);
  if (history.state_of(topic).starts_with(kFaulted))
    history.record({{.time = look.time}, topic, "running"});
  Event event = fault_of(look, look.time);
  event.repeats = faults - 1;
  history.record({std::move(event), topic, kFaulted});
  states_.run = {};
}

void SeatWatch::record_run(History& history, const Look& look, Duration settling,
                           std::optional<Time> again) {
  const std::string state = run_state(look.seat);
  // A fault may be cleared at once, so neither it nor its end waits.
  const std::optional<Time> time =
      states_.run.update(state, look, state.starts_with(kWaiting) ? settling : Duration(), again);
  if (!time) return;
  const std::string topic = run_topic(look.controller);
  const std::string before = history.state_of(topic);
  const bool is_new_fault = !std::exchange(fault_is_old_, state == kFaulted) && state == kFaulted;
  // An earlier release has added the fault's place.
  if (state != kFaulted || !before.starts_with(kFaulted)) {
    Event event = is_new_fault ? fault_of(look, *time) : change_of(look, before, state, *time);
    if (time == again && before.starts_with(kFaulted))
      event = event_of(look, "running", "has not faulted on its present primary", *time);
    // Dated with the start, so that it hides no loss that another host has told of since.
    if (event.kind.empty() && before.starts_with("started"))
      event.time = history.log().topic(topic).time;
    history.record({std::move(event), topic, state});
  }
  if (before == kLost) {
    answer_loss(history, look, {.time = *time});
  } else if (again && history.state_of(loss_topic(look.controller)) == kLost) {
    answer_loss(history, look, change_of(look, kLost, state, *time));
  }
}

}  // namespace vplc::history
