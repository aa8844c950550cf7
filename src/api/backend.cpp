#include "api/backend.hpp"

#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <thread>

#include "api/failed_disks.hpp"
#include "api/online_change.hpp"
#include "base/bits.hpp"
#include "deploy/agent/installer.hpp"
#include "host/event_log.hpp"
#include "plant/keys/keys.hpp"
#include "replica/maybe_locked.hpp"
#include "st/links.hpp"
#include "st/task_runs.hpp"

namespace vplc::api {
namespace {

using replica::Presence;
using replica::SeatStatus;

std::vector<std::string> describe(const store::Alarms& disk) {
  std::vector<std::string> alarms;
  if (disk.full) alarms.emplace_back("its disk refuses writes");
  if (disk.slow) alarms.emplace_back(client::kSlowDisk);
  if (disk.damaged) alarms.emplace_back("its stored state was damaged when it started");
  if (disk.mixed_up) {
    alarms.emplace_back(
        "its data folder was another host's when it started, and counts as a lost disk");
  }
  if (disk.put_back) {
    alarms.emplace_back(
        "its data folder was an older copy when it started, and counts as a lost disk");
  }
  if (disk.foreign) {
    alarms.emplace_back(
        "its log names another plant than the plant.id of its keys, and is now a file "
        "retained.foreign-ID-* of its data folder. If the keys are wrong, stop it, put that ID "
        "into plant.id, rename the file to retained.log, and move back what foreign-ID-* holds");
  } else if (disk.set_aside) {
    alarms.emplace_back(
        "a controller runs without a state that was stored here, which is now in a file "
        "retained.aside-* of its data folder");
  }
  return alarms;
}

constexpr Duration kAlarmingStandstill = std::chrono::seconds(3);
constexpr Duration kTimeToWake = std::chrono::milliseconds(100);

Duration longest_standstill(const host::Snapshot& snapshot) {
  Duration longest{};
  for (const auto& [controller, time] : snapshot.standstills) longest = std::max(longest, time);
  return longest;
}

/// The whole host may just have woken, and its lanes will then soon have news.
host::Snapshot fresh_snapshot(const host::Host& host) {
  host::Snapshot snapshot = host.snapshot();
  if (longest_standstill(snapshot) <= client::kStatusTimeout) return snapshot;
  std::this_thread::sleep_for(kTimeToWake);
  return host.snapshot();
}

client::Totals totals_of(const replica::Activity& activity) {
  return {activity.scan_ns, activity.late_gaps(), activity.trips, activity.changes};
}

void add_keys(const host::Host& host, const std::vector<SeatStatus>& seats,
              client::HostReport& report) {
  const plant::HostKeys keys = host.keys();
  report.key_id = plant::key_id(keys.own.hosts);
  if (keys.step == plant::KeyStep::settled) {
    // For as long as a field takes the old key, that is in use.
    for (const SeatStatus& seat : seats) {
      const CouplerSet others = seat.valid_couplers & ~seat.activity.single_key_couplers;
      if (seat.role == replica::Role::primary && others != 0)
        report.old_key_ms[seat.controller] = 0;
    }
    return;
  }
  report.key_step = static_cast<std::uint8_t>(keys.step);
  report.spare_key_id = plant::key_id(keys.spare.hosts);
  for (const auto& [controller, age] : host.old_key_ages()) {
    report.old_key_ms[controller] = age / std::chrono::milliseconds(1);
  }
}

class HostBackend final : public Backend {
 public:
  HostBackend(const plant::Plant& plant, host::Host& host, deploy::Installer* installer)
      : plant_(plant), host_(host), installer_(installer) {
    for (const plant::Controller& controller : plant.controllers) {
      if (host.loaded(controller.id) != nullptr) seated_[controller.id] = &controller;
    }
  }

  [[nodiscard]] client::HostReport report() const override {
    const host::Snapshot snapshot = fresh_snapshot(host_);
    const bool draining = host_.presence() != Presence::serving;
    client::HostReport report{.pid = getpid(),
                              .draining = draining,
                              .vacated = draining && host_.vacated(),
                              .counters = snapshot.counters,
                              .alarms = describe(snapshot.alarms),
                              .editions = host_.editions()};
    report.release = VPLC_VERSION;
    report.level = snapshot.level;
    report.newest_level = kNewestLevel;
    add_keys(host_, snapshot.seats, report);
    report.disk_damaged = snapshot.alarms.damaged;
    if (snapshot.new_disk_at) {
      report.disk_new_ms =
          ceil<std::chrono::milliseconds>(os::now() - *snapshot.new_disk_at).count();
      for (const SeatStatus& seat : snapshot.seats) {
        if (seat.has_lost_memory) report.disk_new_for.insert(seat.controller);
      }
    }
    report.work = snapshot.work;
    report.send_errors = snapshot.sockets.send_errors;
    report.overflows = snapshot.sockets.overflows;
    if (const replica::OtherProtocol& other = snapshot.counters.other_protocol; other.heard_at) {
      report.alarms.push_back(host::describe(other));
    }
    report.networks = snapshot.paths.networks;
    for (const auto& [name, cause] : snapshot.paths.alarms) report.alarms.push_back(cause);
    if (snapshot.sends_fail) report.alarms.emplace_back("some of its datagrams cannot be sent");
    if (snapshot.overflowing) report.alarms.emplace_back("datagrams overflow its receive buffers");
    if (const std::string trouble = installer_ ? installer_->alarm() : ""; !trouble.empty()) {
      report.alarms.push_back("it cannot follow the revisions: " + trouble);
    }
    if (installer_ != nullptr) add_program_alarms(*installer_, report);
    add_start_alarm(plant_, snapshot.seats, report);
    add_multicast_alarm(snapshot.seats, report);
    if (longest_standstill(snapshot) > kAlarmingStandstill) {
      report.alarms.emplace_back(
          "a scan thread has stood still for over 3 s, so its controllers may not be running");
    }
    if (!snapshot.is_formatted) add_format_alarm(snapshot.seats, report);
    for (const SeatStatus& seat : snapshot.seats) {
      if (seat.role == replica::Role::vacant) {
        report.vacant.push_back(
            {seat.controller, totals_of(seat.activity), seat.epoch != wire::Epoch::none});
      } else {
        report.seats.push_back(explain(seat));
        const auto still = snapshot.standstills.find(seat.controller);
        report.seats.back().stands_still =
            still != snapshot.standstills.end() && still->second > client::kStatusTimeout;
        add_coupler_alarms(seat, report);
        add_task_alarm(seat, report);
      }
    }
    return report;
  }

  [[nodiscard]] SeatStatus seat(std::uint32_t controller) const override {
    return host_.seat(controller);
  }

  [[nodiscard]] std::shared_ptr<const plant::Loaded> loaded(
      std::uint32_t controller) const override {
    return host_.loaded(controller);
  }

  replica::Outcome perform(std::uint32_t controller,
                           const std::shared_ptr<host::Call>& call) override {
    return host_.submit_and_wait(controller, call);
  }

  void submit(std::uint32_t controller, const std::shared_ptr<host::Call>& call) override {
    host_.submit(controller, call);
  }

  void set_draining(bool draining) override {
    if (is_stopping(host_.presence())) return;
    host_.set_presence(draining ? Presence::draining : Presence::serving);
  }

  [[nodiscard]] host::Host* host() const override { return &host_; }
  [[nodiscard]] deploy::Installer* installer() const override { return installer_; }

 private:
  void add_multicast_alarm(const std::vector<SeatStatus>& seats, client::HostReport& report) const {
    std::size_t count = 0;
    std::string example;
    for (const SeatStatus& seat : seats) {
      const bool sends = seat.role == replica::Role::primary || seat.role == replica::Role::standby;
      if (!sends || seat.activity.couplers_without_multicast == 0 ||
          !seated_.contains(seat.controller))
        continue;
      const IoMap& io = seated_.at(seat.controller)->io;
      for (const std::size_t index : Bits(seat.activity.couplers_without_multicast & io.all())) {
        if (count++ > 0) continue;
        example =
            fmt::format("{}/{} at {}", seated_.at(seat.controller)->name, io.couplers[index].name,
                        format_address(io.segments[io.segment_of(index)].address));
      }
    }
    if (count == 0) return;
    report.alarms.push_back(fmt::format(
        "its multicast does not reach {}{}, so it sends each segment frames of its own, which "
        "takes "
        "more CPU. Give the switches an IGMP querier, or set multicast = false in [tuning]",
        example, count > 1 ? fmt::format(" and {} more", count - 1) : ""));
  }

  void add_coupler_alarms(const SeatStatus& seat, client::HostReport& report) const {
    if (seat.role != replica::Role::primary || !seated_.contains(seat.controller)) return;
    const IoMap& io = seated_.at(seat.controller)->io;
    const auto add = [&](CouplerSet couplers, std::string_view text) {
      std::vector<std::string_view> names;
      for (const std::size_t index : Bits(couplers & io.all()))
        names.push_back(io.couplers[index].name);
      if (names.empty()) return;
      report.alarms.push_back(fmt::format(fmt::runtime(text), seated_.at(seat.controller)->name,
                                          fmt::join(names, ", ")));
    };
    add(seat.activity.mismatched_couplers,
        "the field of {} has another description of {}, so those couplers stay safe, as do later "
        "ones of their segment. Let the field reach the revisions, or restart it or the hosts on "
        "the right description");
    add(seat.activity.latches_in_alarm(os::now()),
        "{} may have missed pulses on the latched inputs of {}, so its counts may be short");
  }

  void add_task_alarm(const SeatStatus& seat, client::HostReport& report) const {
    if (seat.role != replica::Role::primary || !seat.activity.has_lately_overrun(os::now())) return;
    const std::shared_ptr<const plant::Loaded> loaded = host_.loaded(seat.controller);
    if (loaded == nullptr || !seated_.contains(seat.controller)) return;
    const std::string task = st::task_name(*loaded->program, seat.activity.overrun_task);
    if (task.empty()) return;  // A deploy has replaced it.
    report.alarms.push_back(fmt::format(
        "task {} of {} came due before its last run had ended, so it runs late. Give it less work, "
        "a longer INTERVAL or a larger SLICE",
        task, seated_.at(seat.controller)->name));
  }

  [[nodiscard]] client::SeatReport explain(const SeatStatus& seat) const {
    client::SeatReport report{.status = seat, .totals = totals_of(seat.activity)};
    // The host may have been reshaped since this request began.
    const std::shared_ptr<const plant::Loaded> loaded = host_.loaded(seat.controller);
    if (loaded == nullptr || !seated_.contains(seat.controller)) return report;
    report.period = period_in_force(*seated_.at(seat.controller), *loaded);
    if (seat.role != replica::Role::primary) return report;
    if (seat.fault) report.fault = loaded->program->describe(seat.fault);
    report.silent_links = st::senders_of(*loaded->program, seat.silent_feeds);
    const IoMap& io = seated_.at(seat.controller)->io;
    // A start must wait for one that only reads too, or it would cost that one its permit.
    const CouplerSet ready = seat.valid_couplers & ~seat.activity.reading_couplers;
    for (const std::size_t index : Bits(io.driven_by(loaded->rewired) & ~ready)) {
      report.silent_couplers.push_back(io.couplers[index].name);
    }
    for (const std::size_t index :
         Bits(io.driven_by(loaded->rewired) & seat.activity.locked_couplers)) {
      report.locked_couplers.push_back(io.couplers[index].name);
    }
    if (seat.state == replica::RunState::stopped || seat.fault) {
      for (const std::size_t index : Bits(io.driven_by(loaded->rewired) & ~seat.safe_couplers)) {
        if (io.couplers[index].outputs.size > 0)
          report.unconfirmed_couplers.push_back(io.couplers[index].name);
      }
    }
    // The locks of the devices that it drives itself are in its state.
    const CouplerSet watched = io.is_direct() ? CouplerSet() : io.driven_by(loaded->rewired);
    for (const std::size_t index : Bits(maybe_locked(seat.activity, watched & ready))) {
      if (io.couplers[index].stay_safe)
        report.maybe_locked_couplers.push_back(io.couplers[index].name);
    }
    return report;
  }

  const plant::Plant& plant_;
  host::Host& host_;
  deploy::Installer* installer_;
  std::map<std::uint32_t, const plant::Controller*> seated_;
};

}  // namespace

std::unique_ptr<Backend> backend_of(const plant::Plant& plant, host::Host& host,
                                    deploy::Installer* installer) {
  return std::make_unique<HostBackend>(plant, host, installer);
}

}  // namespace vplc::api
