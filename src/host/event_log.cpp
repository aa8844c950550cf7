#include "host/event_log.hpp"

#include <fmt/format.h>

#include "base/utc.hpp"

namespace vplc::host {
namespace {

using replica::Role;
using replica::SeatStatus;

/// A seat with news is in every look for so long, plus so many periods. Its states have settled by
/// then, or one could settle and end unseen. See history::SeatWatch.
constexpr Duration kAttention = std::chrono::seconds(1);
constexpr int kPeriodsOfAttention = 9;
constexpr Duration kLookAtAllEvery = std::chrono::milliseconds(500);

constexpr std::array kRoles{"vacant",  "starting", "lost", "learner",
                            "standby", "claimant", "owner"};
constexpr std::array kStates{"starting", "protected", "degraded", "faulted", "stopped"};
static_assert(kRoles.size() == static_cast<std::size_t>(Role::primary) + 1);
static_assert(kStates.size() == static_cast<std::size_t>(replica::RunState::stopped) + 1);

bool at_rest(const SeatStatus& seat) {
  return seat.role == Role::vacant || seat.role == Role::starting;
}

/// A host that cannot rule out that the controller runs, or will, must not call it lost.
std::string_view role_of(const SeatStatus& seat) {
  const bool is_unsure = seat.role == Role::lost && (seat.stranded || seat.misses_seats);
  return is_unsure ? "unknown" : kRoles[static_cast<std::size_t>(seat.role)];
}

auto standing(const SeatStatus& seat) {
  return std::tuple(role_of(seat), seat.epoch, seat.primary, seat.state, seat.standby,
                    seat.second_standby);
}

}  // namespace

std::string describe(const replica::OtherProtocol& other) {
  if (other.version == wire::kHostProtocol) {
    return "it hears a host of an earlier release, which takes no copy since the upgrade was "
           "committed. `vplc upgrade` names it";
  }
  return fmt::format(
      "it hears a host of {} release, and cannot pair with it (protocol {}, not {}). Stop the "
      "plant, and give every host the same release",
      other.version < wire::kHostProtocol ? "an earlier" : "a later", other.version,
      wire::kHostProtocol);
}

EventLog::EventLog(const plant::Plant& plant, std::uint32_t host_index, const Host& host, Sink out,
                   AlarmListener on_alarm)
    : host_name_(plant.hosts[host_index].name),
      host_(host),
      out_(std::move(out)),
      on_alarm_(std::move(on_alarm)) {
  write("started", fmt::format("pid={} seats={}", getpid(), host.snapshot().seats.size()));
  for (const std::string& right : host.shortfalls()) {
    write("not_granted", fmt::format("what={:?}", right));
  }
  follow(plant);
}

void EventLog::follow(const plant::Plant& plant) {
  plant_ = &plant;
  look_at_all_at_ = Instant::min();
  controllers_.clear();
  longest_period_ = {};
  for (const plant::Controller& controller : plant.controllers) {
    if (host_.loaded(controller.id) == nullptr) continue;
    controllers_[controller.id] = &controller;
    longest_period_ = std::max(longest_period_, controller.period);
    for (const plant::IncomingLink& link : controller.links.incoming)
      longest_period_ = std::max(longest_period_, link.senders_period);
  }
  std::erase_if(seats_, [&](const auto& seat) { return !controllers_.contains(seat.first); });
  const std::vector<std::string> losses = host_.retained_losses();
  while (losses_logged_ < losses.size()) {
    write("retained_loss", fmt::format("what={:?}", losses[losses_logged_++]));
  }
}

void EventLog::write(std::string_view event, std::string_view pairs) const {
  out_(fmt::format("time={} host={:?} event={}{}{}", format_utc(os::calendar_now()), host_name_,
                   event, pairs.empty() ? "" : " ", pairs));
}

const Snapshot& EventLog::update() {
  const Instant now = os::now();
  const bool wants_all = now >= look_at_all_at_;
  if (wants_all) look_at_all_at_ = now + kLookAtAllEvery;
  const Duration attention = kAttention + kPeriodsOfAttention * longest_period_;
  Snapshot next = host_.snapshot(wants_all ? Instant::min() : now - attention);
  std::erase_if(next.seats,
                [&](const auto& seat) { return !controllers_.contains(seat.controller); });
  for (const SeatStatus& seat : next.seats) {
    update_seat(std::exchange(seats_[seat.controller], seat), seat);
  }
  update_alarm("disk_full", last_.alarms.full, next.alarms.full, next.disk_error.message());
  update_alarm("disk_slow", last_.alarms.slow, next.alarms.slow, "a write took over a second");
  update_alarm("disk_damaged", last_.alarms.damaged, next.alarms.damaged,
               "part of the log could not be read");
  update_alarm("state_set_aside", last_.alarms.set_aside, next.alarms.set_aside,
               "a controller runs without a state that was stored here: see retained.aside-* or "
               "retained.foreign-*");
  update_alarm("send_errors", last_.sends_fail, next.sends_fail,
               "the kernel refused datagrams: look at the link, the routes and the firewall");
  update_alarm("receive_overflow", last_.overflowing, next.overflowing,
               "datagrams arrived faster than a lane read them");
  for (const auto& [name, cause] : last_.paths.alarms) {
    update_alarm(name, true, next.paths.alarms.contains(name), cause);
  }
  // Anew when its cause changes, or a path that stays down would hide the next.
  for (const auto& [name, cause] : next.paths.alarms) {
    update_alarm(name, last_.paths.alarms[name] == cause, true, cause);
  }
  update_alarm("other_protocol", last_.counters.other_protocol.heard_at.has_value(),
               next.counters.other_protocol.heard_at.has_value(),
               describe(next.counters.other_protocol));
  const auto is_down = [](Role role) { return role == Role::starting || role == Role::lost; };
  if (!awaiting_consent_.empty() || std::ranges::any_of(next.seats, is_down, &SeatStatus::role))
    update_consent();
  constexpr auto kMismatch = static_cast<std::size_t>(replica::Milestone::mismatch);
  if (next.counters.milestones[kMismatch] != last_.counters.milestones[kMismatch]) {
    update_alarm("state_mismatch", false, true, "a copy failed its checksum, and is replaced");
  }
  last_ = std::move(next);
  return last_;
}

void EventLog::update_consent() {
  const auto unaccepted = host_.unaccepted_losses();
  const auto has_ended = [&](std::uint32_t id) { return !unaccepted.contains(id); };
  if (std::erase_if(awaiting_consent_, has_ended) > 0 && awaiting_consent_.empty())
    update_alarm("needs_consent", true, false, "");
  for (const auto& [id, losses] : unaccepted) {
    if (!controllers_.contains(id) || !awaiting_consent_.insert(id).second) continue;
    write("needs_consent",
          fmt::format("controller={:?} cause={:?} advice={:?}", controllers_.at(id)->name,
                      losses.front(), "undo the edit, or give --accept-loss"));
    if (on_alarm_)
      on_alarm_("needs_consent", true, controllers_.at(id)->name + ": " + losses.front());
  }
}

void EventLog::update_seat(const SeatStatus& before, const SeatStatus& seat) const {
  const plant::Controller& controller = *controllers_.at(seat.controller);
  if (seat.started != before.started && seat.started != wire::Epoch::none) {
    write("run_began", fmt::format("controller={:?} epoch={} from={} lost_scans={} unattended={}",
                                   controller.name, wire::number(seat.started),
                                   seat.restored != 0 ? fmt::format("disk cycle={}", seat.restored)
                                                      : "initial_values",
                                   seat.lost_scans, seat.unattended));
  }
  if (standing(seat) != standing(before) && !(at_rest(seat) && at_rest(before))) {
    std::string pairs = fmt::format("controller={:?} role={} epoch={} cycle={}", controller.name,
                                    role_of(seat), wire::number(seat.epoch), seat.cycle);
    const bool owns = seat.role == Role::primary;
    if (owns) pairs += fmt::format(" state={}", kStates[static_cast<std::size_t>(seat.state)]);
    const wire::SeatIndex partner = owns ? seat.standby : seat.primary;
    if (const std::optional<std::uint32_t> host = controller.host_at(partner)) {
      pairs += fmt::format(" partner={:?}", plant_->hosts[*host].name);
    }
    if (const std::optional<std::uint32_t> host = controller.host_at(seat.second_standby)) {
      pairs += fmt::format(" second_partner={:?}", plant_->hosts[*host].name);
    }
    write("role", pairs);
  }
  const std::shared_ptr<const plant::Loaded> loaded =
      seat.fault ? host_.loaded(seat.controller) : nullptr;
  if (loaded != nullptr && seat.fault != before.fault) {
    write("fault", fmt::format("controller={:?} cycle={} cause={:?}", controller.name, seat.cycle,
                               loaded->program->describe(seat.fault)));
  }
}

void EventLog::update_alarm(std::string_view alarm, bool before, bool raised,
                            std::string_view cause) const {
  if (on_alarm_ && raised != before) on_alarm_(alarm, raised, cause);
  if (raised && !before) write("alarm", fmt::format("alarm={} cause={:?}", alarm, cause));
  if (before && !raised) write("alarm_cleared", fmt::format("alarm={}", alarm));
}

}  // namespace vplc::host
