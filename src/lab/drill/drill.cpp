#include "lab/drill/drill.hpp"

#include <fmt/core.h>

#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/error.hpp"
#include "lab/drill/attendant.hpp"
#include "lab/drill/canary.hpp"
#include "lab/drill/clients.hpp"
#include "lab/drill/meter.hpp"
#include "lab/drill/recording_news.hpp"
#include "lab/drill/rolling_restart.hpp"
#include "lab/drill/scratch.hpp"
#include "lab/drill/upgrade_commit.hpp"
#include "lab/drill/vigil.hpp"
#include "lab/verify/chronicle.hpp"
#include "os/clock.hpp"
#include "os/housekeeping.hpp"
#include "os/memory.hpp"
#include "plant/description/simulated_devices.hpp"

namespace vplc::drill {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookEvery = 20ms;
constexpr Duration kTimeToStart = 30s;
constexpr Duration kTimeToRecover = 30s;
constexpr Duration kTimeToCatchUp = 10s;
constexpr int kProgressLines = 30;
constexpr Duration kCheckingLineEvery = 10s;
constexpr std::uint32_t kMostRandomFaults = 100'000;
/// The checker knows the plant of each beforehand.
constexpr std::uint32_t kMostReshapes = 100;
/// The injector's ids begin at 1.
constexpr std::uint32_t kStartUpId = 0;

/// A field that is behind has yet to report the trips up to `end`. Gives how far all have come.
Instant await_watchdogs(const Supervisor& supervisor, Instant end) {
  for (;; std::this_thread::sleep_for(kLookEvery)) {
    const Instant watched = supervisor.field_counters().watched_until;
    if (watched >= end || os::now() >= end + kTimeToCatchUp) return watched;
  }
}

verify::MonitorOptions monitor_options(const Options& options, const Launch& launch,
                                       const std::optional<ChangedPrograms>& changed,
                                       const Shapes* shapes) {
  verify::MonitorOptions monitor = options.recording;
  if (shapes != nullptr) monitor.lineage = &shapes->lineage();
  if (changed) monitor.changed_programs = changed->loaded;
  // Each deploy waits until the checker has seen the one before.
  if (changed) monitor.check_live = true;
  monitor.ring_folder = launch.ring_folder;
  monitor.cpus = launch.cpus.spare;
  monitor.reader_cpus = launch.cpus.readers;
  monitor.borrowed_cpus = launch.cpus.lent;
  // With few spare CPUs, the further threads serve to work off the backlog at the end.
  monitor.threads = std::max(os::allowed_cpus().size() / 3, monitor.cpus.size());
  return monitor;
}

/// A majority of its seats starts a controller, so a host that starts late holds nothing at first.
bool every_host_works(const plant::Plant& plant, const client::PlantStatus& status) {
  std::vector<bool> works(plant.hosts.size());
  for (const client::ControllerStatus& controller : status.controllers) {
    if (controller.primary) works[*controller.primary] = true;
  }
  return std::ranges::all_of(
      plant.controllers, [&](const plant::Controller& each) { return works[each.seats.front()]; });
}

bool are_simulated_devices_heard(const plant::Plant& plant, const client::PlantStatus& status) {
  for (std::size_t index = 0; index < plant.controllers.size(); ++index) {
    if (plant::has_simulated_devices(plant.controllers[index]) &&
        !status.controllers[index].silent_couplers.empty()) {
      return false;
    }
  }
  return true;
}

/// About how much its hosts, their files and the events that wait for the checker come to.
std::uint64_t memory_of_drill(const plant::Plant& plant, Duration duration) {
  constexpr std::uint64_t kPerHost = 200U << 20;
  constexpr std::uint64_t kPerController = 6U << 20;
  constexpr std::uint64_t kPerScan = 800;
  std::uint64_t bytes = kPerHost * plant.hosts.size();
  for (const plant::Controller& controller : plant.controllers)
    bytes += kPerController + kPerScan * static_cast<std::uint64_t>(duration / controller.period);
  return bytes;
}

class Drill {
 public:
  Drill(const plant::Plant& plant, const Options& options, const os::Descriptor& stop)
      : plant_(plant),
        options_(options),
        script_(read_script(plant, options)),
        shapes_(options.reshapes > 0
                    ? std::make_unique<Shapes>(plant, options.reshapes, options.seed)
                    : nullptr),
        programs_(prepare(plant, options.ethernet)),
        changed_(options.deploys > 0 ? std::optional(ChangedPrograms(plant)) : std::nullopt),
        sandbox_(std::filesystem::temp_directory_path()),
        rings_(place_for_rings(plant)),
        launch_{.cpus = prepare_cpus(),
                .log_folder = sandbox_.path(),
                .ring_folder = rings_.path(),
                .sandbox = sandbox_.path(),
                .ethernet = options.ethernet,
                .earlier_release = options.upgrade_from},
        client_(plant, plant::Access::operate),
        monitor_(plant, monitor_options(options, launch_, changed_, shapes_.get())),
        supervisor_(plant, launch_, stop),
        watcher_(plant, client_, launch_.cpus.spare),
        attendant_(plant, client_, launch_.cpus.spare) {
    if (!launch_.cpus.canary.empty()) {
      const Duration shortest =
          std::ranges::min_element(plant.controllers, {}, &plant::Controller::period)->period;
      canary_.emplace(launch_.cpus.canary, shortest / 2, sandbox_.path());
    }
    if (options.recording.keep == verify::Keep::nothing) return;
    chronicle_.emplace(plant, options.recording.keep_folder, deploy::Revision{});
  }

  Outcome run();

 private:
  /// Plans them, and has the machine's memory ready if lanes are to spin.
  CpuPlan prepare_cpus();
  void await_protection();
  /// Null if there are to be no deploys.
  std::unique_ptr<Deployer> make_deployer(Injector& injector);
  /// `awaited` is what keeps the drill going after its time, if that is up.
  void show_progress(Duration elapsed, std::string_view awaited) const;
  /// Returns what cut it short, if anything did.
  std::string inject(Instant start, Injector& injector, Campaign& campaign);
  verify::Report check_the_rest(Instant end, const std::vector<verify::Interval>& machine_stops);

  /// First, so that it sees all others come and go.
  Vigil vigil_{"the programs to compile and the processes to start"};
  const plant::Plant& plant_;
  const Options& options_;
  Instant launched_ = os::now();
  os::CpuList all_cpus_ = os::allowed_cpus();
  std::vector<PlannedFault> script_;
  std::unique_ptr<Shapes> shapes_;
  std::vector<plant::Loaded> programs_;
  std::optional<ChangedPrograms> changed_;
  Scratch sandbox_;
  Scratch rings_;
  Launch launch_;
  client::Client client_;
  verify::Monitor monitor_;
  RecordingNews news_{monitor_};
  /// What the report's times count from.
  Instant origin_ = os::now();
  Supervisor supervisor_;
  Watcher watcher_;
  Attendant attendant_;
  std::optional<Canary> canary_;
  std::optional<RollingRestart> rolling_;
  std::optional<UpgradeCommit> commit_;
  std::optional<verify::Chronicle> chronicle_;
};

CpuPlan Drill::prepare_cpus() {
  CpuPlan plan = plan_cpus(plant_, os::most_interrupted_first(all_cpus_), true);
  if (!plan.poll_fields) return plan;
  const Instant began = os::now();
  os::warm_memory(std::min(memory_of_drill(plant_, options_.duration), os::available_memory() / 3),
                  all_cpus_);
  // That is no part of the plant's start.
  launched_ += os::now() - began;
  return plan;
}

void Drill::await_protection() {
  verify::Fault start_up{kStartUpId, "start-up", plant_.name, launched_};
  start_up.excuses_deadlines = true;
  monitor_.tell(start_up);
  const Instant give_up = os::now() + long_enough(plant_, kTimeToStart);
  while (!watcher_.protected_since(launched_) || !attendant_.has_released_all() ||
         (os::now() < give_up && !(every_host_works(plant_, watcher_.status()) &&
                                   are_simulated_devices_heard(plant_, watcher_.status())))) {
    vigil_.await("the plant to start");
    if (supervisor_.deaths() > 0 || os::now() > give_up) {
      throw std::runtime_error(
          "the plant did not start: " + count_states(plant_, watcher_.status()) +
          (attendant_.has_released_all() ? "" : ", with couplers still locked"));
    }
    if (!supervisor_.wait_until(os::now() + kLookEvery)) throw std::runtime_error("interrupted");
  }
  start_up.until = os::now();
  monitor_.tell(start_up);
}

std::unique_ptr<Deployer> Drill::make_deployer(Injector& injector) {
  if (!changed_) return nullptr;
  for (const bool changed : {false, true}) {
    if (chronicle_) chronicle_->keep(changed_->revision(1, changed));
  }
  return std::make_unique<Deployer>(plant_, *changed_, launch_.revisions_folder(), client_,
                                    injector);
}

void Drill::show_progress(Duration elapsed, std::string_view awaited) const {
  const client::PlantStatus status = watcher_.status();
  const verify::MonitorProgress progress = monitor_.progress();
  const auto hosts_up = std::ranges::count_if(
      status.hosts, [](const std::optional<client::HostReport>& host) { return host.has_value(); });
  const std::string checked =
      progress.judging
          ? fmt::format("{} scans checked, {} violations", progress.scans_checked,
                        progress.violations)
          : fmt::format("{} MB of events to check at the end", progress.peak_backlog_bytes >> 20);
  say(elapsed, fmt::format("{} hosts up, {}; {}{}{}", hosts_up, count_states(plant_, status),
                           checked, awaited.empty() ? "" : ". Waiting for ", awaited));
}

std::string Drill::inject(Instant start, Injector& injector, Campaign& campaign) {
  const Instant end = start + options_.duration;
  // A fault with no end, such as a dead host of two, may leave the plant no way back.
  const bool must_recover = std::ranges::all_of(
      script_, [](const PlannedFault& fault) { return fault.length.has_value(); });
  const Duration line_every = std::max<Duration>(1s, options_.duration / kProgressLines);
  for (Instant line_due = start + line_every;;) {
    vigil_.await("a fault to be made or undone");
    while (!script_.empty() && start + script_.back().at <= os::now()) {
      injector.strike(std::move(script_.back()));
      script_.pop_back();
    }
    news_.say_what_is_new();
    if (const verify::MonitorProgress progress = monitor_.progress(); progress.backlog_full) {
      return fmt::format(
          "the drill ended early, because {} MB of unchecked events filled half of the free "
          "memory: drill for a shorter time, or on a larger machine",
          progress.peak_backlog_bytes >> 20);
    }
    if (rolling_) rolling_->advance();
    if (rolling_ && !rolling_->complaint().empty()) return rolling_->complaint();
    if (commit_ && rolling_->finished()) commit_->advance();
    if (commit_ && !commit_->complaint().empty()) return commit_->complaint();
    Instant next = std::min(campaign.advance(), injector.advance());
    if (!campaign.complaint().empty()) return campaign.complaint();
    if (!script_.empty()) next = std::min(next, start + script_.back().at);
    const Instant healed = std::max(injector.healed_since(), campaign.quiet_since());
    const bool waits = (must_recover || !campaign.finished()) && !watcher_.protected_since(healed);
    const bool all_done = script_.empty() && campaign.finished() &&
                          (!rolling_ || rolling_->finished()) && (!commit_ || commit_->finished());
    if (os::now() >= end && all_done && !waits) return "";
    if (os::now() >= line_due) {
      const char* const awaited = line_due <= end    ? ""
                                  : !all_done        ? "the remaining faults"
                                  : healed == kNever ? "the last fault to end"
                                                     : "the plant to recover";
      show_progress(std::exchange(line_due, line_due + line_every) - start, awaited);
    }
    if (waits && healed < os::now() - long_enough(plant_, kTimeToRecover)) {
      return "the plant did not recover: " + count_states(plant_, watcher_.status());
    }
    if (!supervisor_.wait_until(os::now() < end ? std::min(next, end) : next)) {
      return "the drill was interrupted";
    }
  }
}

verify::Report Drill::check_the_rest(Instant end,
                                     const std::vector<verify::Interval>& machine_stops) {
  std::future<verify::Report> report =
      std::async(std::launch::async, [&] { return monitor_.finish(end, machine_stops); });
  for (std::optional<std::uint64_t> before;;) {
    const std::uint64_t checked = monitor_.progress().scans_checked;
    if (before) say(fmt::format("{} scans checked", checked));
    if (std::exchange(before, checked) != checked) vigil_.await("the checker");
    if (report.wait_for(kCheckingLineEvery) == std::future_status::ready) return report.get();
  }
}

Outcome Drill::run() {
  await_protection();
  const Meter first(supervisor_, watcher_);
  const Instant start = first.time;
  say(fmt::format("{} controllers are running on {} hosts after {:.1f} s. Measuring for {}",
                  plant_.controllers.size(), plant_.hosts.size(), to_ms(start - launched_) / 1000,
                  format_duration(options_.duration)));
  Clients clients(plant_, programs_, client_, monitor_, options_.seed, launch_.cpus.spare);
  Injector injector(plant_, supervisor_, client_, monitor_, start);
  const std::unique_ptr<Deployer> deployer = make_deployer(injector);
  std::optional<Reshaper> reshaper;
  if (shapes_) {
    reshaper.emplace(plant_, *shapes_, supervisor_, injector, chronicle_ ? &*chronicle_ : nullptr,
                     start);
  }
  Campaign campaign(plant_, injector, deployer.get(), reshaper ? &*reshaper : nullptr, watcher_,
                    {start, options_.duration, options_.kills, options_.chaos, options_.deploys,
                     options_.reshapes, options_.seed});
  if (options_.rolling_restart) rolling_.emplace(plant_, supervisor_, client_, watcher_, start);
  if (!options_.upgrade_from.empty()) commit_.emplace(plant_, launch_.revisions_folder(), start);
  const std::string cut_short = inject(start, injector, campaign);

  vigil_.await("the last answers and events");
  const Meter last(supervisor_, watcher_);
  const Clients::Totals calls = clients.stop();
  const Instant watched = await_watchdogs(supervisor_, last.time);
  monitor_.tell(verify::Watched{watched});
  // A host may have died since the last look.
  supervisor_.wait_until(last.time);
  monitor_.stop_reading(last.time);
  verify::Report costs;
  add_costs(plant_, first, last, costs);
  const auto stops = canary_ ? canary_->finish({start, last.time}) : std::nullopt;
  vigil_.await("the killed hosts and fields to end");
  supervisor_.kill_all();
  say("The plant has stopped. Checking the remaining scans");
  const Instant stopped = os::now();
  Outcome outcome{check_the_rest(last.time, stops.value_or(std::vector<verify::Interval>{})),
                  campaign.kills()};
  const Duration checking = os::now() - stopped;
  vigil_.await("its last calls to end and its files to be removed");
  std::vector<std::string>& complaints = outcome.report.complaints;
  complaints = injector.complaints();
  for (Kill& kill : outcome.kills) kill.at += start - origin_;
  if (!cut_short.empty()) complaints.push_back(cut_short);
  news_.say_what_is_new();
  if (news_.failed()) complaints.push_back(news_.summary());
  if (supervisor_.deaths() > 0) complaints.emplace_back("a host died unasked");
  // A field that gives no answer may be down by a fault, which the checker judges.
  if (watched < last.time && watched != Instant())
    complaints.emplace_back("a field stopped checking its watchdogs before the end");
  outcome.report.replication_bytes = costs.replication_bytes;
  outcome.report.extra = costs.extra;
  replica::HostWork work = last.traffic.work;
  work.add(first.traffic.work, -1);
  add_scan_costs(plant_, work, outcome.report);
  add_floors(all_cpus_, outcome.report);
  outcome.report.no_canary = stops ? "" : canary_ ? "it died" : "the plant leaves it no three CPUs";
  const auto counted =
      std::ranges::count_if(outcome.kills, [](const Kill& kill) { return kill.hit.counts(); });
  outcome.report.extra.insert({
      {"seconds_to_all_protected", to_ms(start - launched_) / 1000},
      {"seconds_measured", to_ms(last.time - start) / 1000},
      {"seconds_checking_afterwards", to_ms(checking) / 1000},
      {"checker_backlog_peak_mb",
       static_cast<double>(monitor_.progress().peak_backlog_bytes >> 20)},
      {"kills_that_count", static_cast<double>(counted)},
      {"client_reads", static_cast<double>(calls.reads)},
      {"client_writes", static_cast<double>(calls.writes)},
      {"client_calls_failed", static_cast<double>(calls.failed)},
  });
  if (rolling_) {
    outcome.report.extra["hosts_restarted"] = rolling_->hosts_restarted();
    outcome.report.extra["drain_ms_max"] = to_ms(rolling_->longest_drain());
  }
  return outcome;
}

}  // namespace

std::vector<PlannedFault> read_script(const plant::Plant& plant, const Options& options) {
  if (options.duration <= Duration{}) throw InputError("--duration must be more than 0");
  if (std::max({options.kills, options.chaos, options.deploys}) > kMostRandomFaults) {
    throw InputError(
        fmt::format("--kills, --chaos and --deploys are at most {} each", kMostRandomFaults));
  }
  if (options.reshapes > kMostReshapes) {
    throw InputError(fmt::format("--reshapes is at most {}", kMostReshapes));
  }
  if (options.rolling_restart &&
      options.kills + options.chaos + options.deploys + options.reshapes > 0) {
    throw InputError(
        "--rolling-restart goes with --fault, but not with --kills, --chaos, --deploys or "
        "--reshapes");
  }
  if (!options.upgrade_from.empty() && !options.rolling_restart)
    throw InputError("--upgrade-from needs --rolling-restart");
  if (!options.upgrade_from.empty() && !std::filesystem::is_regular_file(options.upgrade_from))
    throw InputError("--upgrade-from: there is no program " + options.upgrade_from);
  if (plant.controllers.empty()) throw InputError("the plant has no controller to drill");
  std::vector<PlannedFault> script;
  for (const std::string& text : options.faults) {
    script.push_back(parse_fault(plant, text));
    if (script.back().at < options.duration) continue;
    throw InputError(
        fmt::format("--fault {}: the drill ends at {}", text, format_duration(options.duration)));
  }
  std::ranges::stable_sort(script, {}, &PlannedFault::at);
  std::ranges::reverse(script);
  return script;
}

Outcome run(const plant::Plant& plant, const Options& options, const os::Descriptor& stop) {
  return Drill(plant, options, stop).run();
}

std::string to_json(const plant::Plant& plant, const Outcome& outcome) {
  using Json = nlohmann::ordered_json;
  Json report = Json::parse(verify::to_json(outcome.report));
  report["kills"] = Json::array();
  for (const Kill& kill : outcome.kills) {
    Json primaries = Json::array();
    for (const auto& [period, count] : kill.hit.primaries) {
      primaries.push_back({{"period_ms", to_ms(period)}, {"count", count}});
    }
    report["kills"].push_back({{"time_ms", to_ms(kill.at)},
                               {"host", plant.hosts[kill.hit.host].name},
                               {"primaries", primaries},
                               {"counts", kill.hit.counts()}});
  }
  return report.dump(2) + '\n';
}

}  // namespace vplc::drill
