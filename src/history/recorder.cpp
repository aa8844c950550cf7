#include "history/recorder.hpp"

#include <fmt/core.h>

#include "capture/recorder.hpp"
#include "client/client.hpp"
#include "deploy/archive/watch.hpp"
#include "os/clock.hpp"
#include "st/links.hpp"

namespace vplc::history {
namespace {

constexpr Duration kEvery = std::chrono::seconds(1);
/// After a sign of a loss. It takes two in a row to believe it.
constexpr int kSurveys = 3;
/// Other hosts take as long to call this one down.
constexpr Duration kLongStall = std::chrono::seconds(3);
/// So few hosts cannot swamp each other with surveys.
constexpr int kFewHosts = 8;
constexpr Duration kRestPerHost = std::chrono::milliseconds(200);
constexpr Duration kLongestRest = std::chrono::minutes(1);

/// While many hosts start, some are too busy to answer. Surveys would add to that, and then find
/// controllers lost that have yet to run.
Duration time_to_start(const plant::Plant& plant) {
  constexpr std::ptrdiff_t kHostsThatStartAtOnce = 32;
  const std::ptrdiff_t more = std::ssize(plant.hosts) - kHostsThatStartAtOnce;
  return std::clamp(more * kRestPerHost / 2, Duration(), kLongestRest / 2);
}

}  // namespace

Recorder::Recorder(History& history, const deploy::Installer& installer)
    : history_(history),
      installer_(installer),
      revision_(installer.number() - (installer.began_with_news() ? 1 : 0)),
      rest_until_(os::now() + time_to_start(*installer.plant())),
      writer_(deploy::repeat(kEvery, [this] { history_.tidy(); })),
      surveyor_(deploy::repeat(kEvery, [this] { look_for_losses(); })),
      copier_(keep_copying(
          history, [this] { return installer_.plant(); },
          [this](Neighbours neighbours, bool one_has_died) {
            const std::scoped_lock lock(mutex_);
            neighbours_ = std::move(neighbours);
            if (one_has_died) surveys_left_ = kSurveys;
          })) {
  if (installer.plant()->hosts.size() > 1) history.expect_keeper();
}

void Recorder::follow_revision() {
  if (std::shared_ptr<const plant::Plant> plant = installer_.plant(); plant != plant_) {
    plant_ = std::move(plant);
    controllers_.clear();
    for (const plant::Controller& each : plant_->controllers) controllers_[each.id] = &each;
    std::erase_if(watches_, [&](const auto& each) { return !controllers_.contains(each.first); });
  }
  if (revision_ == installer_.number()) return;
  const deploy::Installer::Stamp stamp = installer_.stamp();
  if (stamp.number <= revision_) return;
  revision_ = stamp.number;
  history_.record({.event = {.kind = "revision",
                             .message = fmt::format("is the first with revision {}", revision_),
                             .revision = revision_,
                             .user = stamp.user},
                   .id = id_for(fmt::format("revision {} {}", revision_, stamp.time))});
}

bool Recorder::stood_still(const host::Snapshot& snapshot, Duration away) const {
  // By period, whether any controller ran for half of that time.
  std::map<Duration, bool> ran;
  for (const replica::SeatStatus& seat : snapshot.seats) {
    const auto watched = watches_.find(seat.controller);
    if (watched == watches_.end()) continue;
    const std::optional<wire::Cycle> before = watched->second.cycle;
    const Duration period = controllers_.at(seat.controller)->period;
    const auto half = static_cast<wire::Cycle>(away / period / 2);
    if (before && half >= 2) ran[period] |= seat.cycle >= *before + half;
  }
  // The few scans since the stall may be as many as a slow controller would have run in it.
  return !ran.empty() && !ran.begin()->second;
}

void Recorder::look(const host::Snapshot& snapshot) {
  follow_revision();
  const Time time = time_now();
  const Instant now = os::now();
  if (const Duration away = now - std::min(std::exchange(looked_, now), now);
      away > kLongStall && stood_still(snapshot, away)) {
    history_.record_stall(time - duration_cast<Time>(away), time);
  }
  for (const replica::SeatStatus& seat : snapshot.seats) {
    const auto found = controllers_.find(seat.controller);
    if (found == controllers_.end()) continue;
    if (seat.role != replica::Role::lost) {
      lost_seats_.erase(seat.controller);
    } else if (lost_seats_.insert(seat.controller).second) {
      surveys_left_ = kSurveys;
    }
    const plant::Controller& controller = *found->second;
    const bool owns = seat.role == replica::Role::primary;
    Watched& watched = watches_[seat.controller];
    watched.cycle = seat.role >= replica::Role::standby ? std::optional(seat.cycle) : std::nullopt;
    std::shared_ptr<const plant::Loaded>& loaded = watched.loaded;
    if (!owns) {
      loaded.reset();
    } else if (std::exchange(watched.edition, seat.edition) != seat.edition || loaded == nullptr) {
      loaded = installer_.host().loaded(seat.controller);
    }
    if (owns && loaded == nullptr) continue;
    watched.watch.update(
        history_,
        {*plant_, controller, seat, time, now,
         owns ? controller.io.driven_by(loaded->rewired) : CouplerSet(0),
         [&] {
           // Sources that differ only in their lines are one edition.
           const auto newest = installer_.host().loaded(seat.controller);
           return describe_fault(controller, newest ? *newest : *loaded, seat.fault);
         },
         owns ? st::senders_of(*loaded->program, seat.silent_feeds) : std::vector<std::string>(),
         [&](capture::Cause cause, wire::Cycle since) {
           return installer_.host().flight_recorder().link(controller.name, cause, since);
         }});
  }
}

Event Recorder::describe_fault(const plant::Controller& controller, const plant::Loaded& loaded,
                               st::Fault fault) const {
  const std::vector<deploy::Laggard> laggards = installer_.laggards();
  const bool lags = std::ranges::count(laggards, controller.name, &deploy::Laggard::name) > 0;
  const std::uint64_t revision = revision_ - (lags && revision_ > 0 ? 1 : 0);
  return {.message = fmt::format(
              "faulted at {} ({})", loaded.program->describe(fault),
              revision == 0 ? "before the first deploy" : fmt::format("revision {}", revision)),
          .revision = revision};
}

void Recorder::alarm(std::string_view name, bool raised, std::string_view cause) {
  history_.record({{.kind = raised ? "alarm" : "alarm_cleared",
                    .message = fmt::format("{}: {}", name, raised ? cause : "cleared")}},
                  fmt::format("alarm/{}", name));
}

void Recorder::look_for_losses() try {
  std::map<std::string, Time> before = std::exchange(missing_, {});
  // When a whole plant stops, its controllers end with their hosts.
  if (surveys_left_ <= 0 || is_stopping(installer_.host().presence())) return;
  if (os::now() < rest_until_) return;
  int left = --surveys_left_;
  const Time time = time_now();
  std::unique_lock lock(mutex_);
  const Neighbours neighbours = neighbours_;
  lock.unlock();
  const std::shared_ptr<const plant::Plant> plant =
      std::ranges::any_of(neighbours, &Neighbours::value_type::second) ? installer_.whole_plant()
                                                                       : installer_.plant();
  std::vector<std::uint32_t> wards{plant->host_index(history_.host())};
  for (const auto& [name, is_down] : neighbours) {
    if (is_down) wards.push_back(plant->host_index(name));
  }
  std::vector<std::uint32_t> asked = client::with_partners(*plant, wards);
  // Those that are up show that this host is not the one that is cut off.
  for (const auto& [name, is_down] : neighbours) {
    const std::uint32_t host = plant->host_index(name);
    if (std::ranges::count(asked, host) == 0) asked.push_back(host);
  }
  client::PlantStatus status = client::Client(*plant, plant::Access::read_only).status_of(asked);
  const auto hosts = std::ssize(asked);
  const auto answered =
      std::ranges::count(status.hosts, true, &std::optional<client::HostReport>::has_value);
  // A plant that is short of CPU must not be given more to do.
  const bool is_swamped =
      hosts > kFewHosts && 2 * (answered + std::ssize(status.not_running)) <= hosts;
  rest_ =
      is_swamped ? std::min(std::max(2 * rest_, hosts * kRestPerHost), kLongestRest) : Duration();
  rest_until_ = os::now() + rest_;
  if (!status.refusals.empty()) return;
  client::mark_unknown(*plant, status);
  if (answered == hosts) {
    // The others have no seat of the controllers in question.
    std::ranges::replace_if(status.hosts, std::logical_not{}, client::HostReport{});
    client::mark_undeployed(*plant, status);
  }
  // To a host that is cut off, every controller seems to be gone.
  const bool sees_most = 2 * answered > hosts;
  bool all_run = true;
  for (const std::uint32_t index : plant->all_controllers()) {
    const plant::Controller& controller = plant->controllers[index];
    if (std::ranges::find_first_of(controller.seats, wards) == controller.seats.end()) continue;
    const client::ControllerStatus& seen = status.controllers[index];
    if (seen.primary) continue;
    all_run = false;
    const bool is_unknown = seen.state == client::State::unknown;
    const bool has_no_copy = seen.state == client::State::lost ||
                             (is_unknown && seen.unasked.empty() && seen.stranded.empty());
    if (!has_no_copy && !(is_unknown && sees_most)) continue;
    // A survey from before a start says nothing of the new run.
    const std::string run = controller.name + ' ' + history_.state_of(run_topic(controller));
    const auto [first, fresh] = before.try_emplace(run, time);
    missing_.insert(*first);
    if (fresh) continue;
    std::string message = has_no_copy ? "has no running copy" : "runs on no host that answers";
    if (!seen.awaited.empty()) {
      message += ". It may start by itself when its hosts are back";
    } else if (controller.restarts_unasked) {
      message += ". It may restart by itself";
    }
    history_.record({{.kind = "lost",
                      .controller = controller.name,
                      .message = std::move(message),
                      .time = first->second},
                     run_topic(controller),
                     "lost"});
    history_.record({{.time = first->second}, loss_topic(controller), "lost"});
  }
  // Unless there has been a new sign meanwhile.
  if (all_run) surveys_left_.compare_exchange_strong(left, 0);
} catch (const std::exception&) {
  // The token cannot be read just now.
  return;
}

}  // namespace vplc::history
