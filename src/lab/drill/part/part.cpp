#include "lab/drill/part/part.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "deploy/archive/watch.hpp"
#include "deploy/revision/packing.hpp"
#include "lab/drill/attendant.hpp"
#include "lab/drill/clients.hpp"
#include "lab/drill/part/desk.hpp"
#include "lab/drill/part/prober.hpp"
#include "lab/drill/part/schedule.hpp"
#include "lab/drill/part/turns.hpp"
#include "lab/drill/recording_news.hpp"
#include "lab/drill/scratch.hpp"
#include "lab/drill/vigil.hpp"
#include "lab/verify/chronicle.hpp"

namespace vplc::drill {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kLookEvery = 20ms;
constexpr Duration kTickEvery = 100ms;
constexpr int kTicksPerSync = 10;
constexpr Duration kSayEvery = 5s;
/// A machine's own calendar may be wrong, so it listens for this long before it believes that.
constexpr Duration kTimeToHear = 2s;
constexpr Duration kLongestWait = 24h;
/// Hosts must have recorded every scan that a field has, and must outlast every recording.
constexpr Duration kRecordOn = 600ms;
constexpr Duration kRunOn = 1500ms;

Duration probe_tick(const plant::Plant& plant) {
  const Duration shortest =
      std::ranges::min_element(plant.controllers, {}, &plant::Controller::period)->period;
  return std::clamp<Duration>(shortest / 10, 500us, 4ms);
}

template <typename Thing>
std::vector<std::string> names_of(const std::vector<std::uint32_t>& indexes,
                                  const std::vector<Thing>& things) {
  std::vector<std::string> names(indexes.size());
  std::ranges::transform(indexes, names.begin(), [&](std::uint32_t at) { return things[at].name; });
  return names;
}

std::vector<std::string> formatted(const std::vector<std::uint32_t>& ips) {
  std::vector<std::string> texts(ips.size());
  std::ranges::transform(ips, texts.begin(), format_ip);
  return texts;
}

/// Only etcd can bring a deploy to every machine. Without it the drill runs the files.
plant::Plant followed(plant::Plant described, const fs::path& folder) {
  if (described.etcd.empty()) described.revisions_folder = folder / "none-deployed";
  return described;
}

class Part {
 public:
  Part(const plant::Plant& described, const Options& options, const PartOptions& part,
       const os::Descriptor& stop)
      : options_(options),
        part_(part),
        stop_(stop),
        folder_(fs::absolute(options.recording.keep_folder)),
        watch_(followed(described, folder_)),
        plant_(deploy::plant_of(watch_.first(), watch_.local(), plant::every_controller)),
        schedule_(make_schedule(plant_, options, part.overlaps)),
        stations_(find_stations(plant_, part.desk)),
        earlier_(verify::read_drill_log(folder_)),
        head_(make_head()),
        client_(plant_, plant::Access::operate) {}

  bool run();

 private:
  [[nodiscard]] verify::PartHead make_head() const;
  void check_folder() const;
  [[nodiscard]] Instant origin_by_calendar() const;
  [[nodiscard]] Duration elapsed() const { return os::now() - prober_->origin(); }
  /// Until every other machine has come that far.
  void await(Readiness readiness);
  [[nodiscard]] Launch make_launch();
  void keep_log();
  void note(const verify::Fault& fault);
  void complain(const std::string& text);
  /// False if it was interrupted.
  bool play(Supervisor& supervisor, verify::Monitor& monitor);
  void strike_what_is_due(Injector& injector);
  void wind_down(Supervisor& supervisor, verify::Monitor& monitor);

  /// First, so that it sees all others come and go.
  Vigil vigil_{"the newest revision, and its programs to compile"};
  const Options& options_;
  const PartOptions& part_;
  const os::Descriptor& stop_;
  fs::path folder_;
  deploy::Watch watch_;
  plant::Plant plant_;
  std::vector<PlannedFault> schedule_;
  std::size_t struck_ = 0;
  Stations stations_;
  std::optional<verify::LoggedPart> earlier_;
  verify::PartHead head_;
  client::Client client_;
  std::vector<plant::Loaded> programs_;
  std::optional<Prober> prober_;
  std::optional<verify::DrillLog> log_;
  /// When each fault struck by the drill's clock, which may be corrected before it heals.
  std::map<std::uint32_t, Instant> struck_at_;
  std::atomic<bool> as_asked_ = true;
  std::optional<Desk> desk_;
};

verify::PartHead Part::make_head() const {
  constexpr std::uint64_t kLatest = 4'000'000'000;
  if (part_.at > kLatest) throw InputError("--at takes seconds since 1970, as `date +%s` prints");
  if (part_.probe_port == 0 || part_.probe_port > UINT16_MAX)
    throw InputError("--probe-port must be from 1 to 65535");
  verify::PartHead head{.at = std::chrono::seconds(part_.at),
                        .duration = options_.duration,
                        .addresses = formatted(stations_.local),
                        .all_addresses = formatted(stations_.all),
                        .hosts = names_of(stations_.hosts, plant_.hosts),
                        .fields = names_of(stations_.fields, plant_.fields)};
  head.schedule = hex_digest(
      fmt::format("{} {} {} {} {} {} {} {} {} {} {} {}", part_.at, options_.duration.count(),
                  options_.seed, options_.kills, options_.chaos, part_.overlaps,
                  options_.rolling_restart, options_.upgrade_from.empty(),
                  fmt::join(options_.faults, " "), part_.desk, fmt::join(head.all_addresses, " "),
                  deploy::flatten(deploy::revision_of_files(watch_.local()))));
  return head;
}

void Part::check_folder() const {
  if (earlier_ && earlier_->head.schedule == head_.schedule) {
    if (earlier_->totals)
      throw InputError(folder_.string() + " is of a part that has ended. Begin a new drill");
  } else if (fs::exists(folder_) && !fs::is_empty(folder_)) {
    throw InputError(folder_.string() +
                     " is not empty, and is not of this drill. Name a new folder");
  }
}

Instant Part::origin_by_calendar() const {
  const Duration agreed =
      earlier_ ? earlier_->ticks.back().calendar - earlier_->ticks.back().time.time_since_epoch()
               : head_.at;
  return os::now() + (agreed - os::calendar_now());
}

void Part::await(Readiness readiness) {
  const Instant began = os::now();
  for (Instant say_at = began + kTimeToHear;;) {
    vigil_.await("this machine's disk and processes");
    std::vector<std::string> missing;
    for (const auto& [ip, seen] : prober_->peers()) {
      if (seen >= readiness) continue;
      missing.push_back(describe_station(plant_, ip) +
                        (seen == Readiness::other_schedule
                             ? ", which has other options, programs or another description"
                             : ""));
    }
    const bool listened = os::now() >= began + kTimeToHear;
    // A machine that comes back must not wait for those that are still down.
    if (earlier_ && (prober_->synchronised() || listened)) return;
    if (!earlier_ && (prober_->synchronised() || listened)) {
      if (elapsed() < -kLongestWait) throw InputError("--at is more than a day from now");
      if (elapsed() >= Duration{} && began >= prober_->origin())
        throw InputError(fmt::format("--at was {:.0f} s ago", to_ms(elapsed()) / 1000));
      if (elapsed() >= Duration{})
        throw std::runtime_error(
            fmt::format("the agreed time has come without {}", fmt::join(missing, "; ")));
      if (missing.empty() && prober_->synchronised()) return;
    }
    if (os::now() >= say_at && !missing.empty()) {
      say(elapsed(), fmt::format("Waiting for {}", fmt::join(missing, "; ")));
      say_at += kSayEvery;
    }
    if (os::asked_to_stop(stop_, kLookEvery)) throw std::runtime_error("interrupted");
  }
}

Launch Part::make_launch() {
  // The rings outlive this process, so a part that goes on finds the events that it had not read.
  if (earlier_ && is_rings_folder(earlier_->head.ring_folder)) {
    head_.ring_folder = earlier_->head.ring_folder;
  } else {
    plant::Plant here;
    for (const std::uint32_t host : stations_.hosts) here.hosts.push_back(plant_.hosts[host]);
    head_.ring_folder = make_rings_folder(place_for_rings(here));
  }
  const fs::path data = part_.data_folder.empty() ? folder_ : fs::absolute(part_.data_folder);
  Launch launch{.log_folder = folder_ / (earlier_ ? fmt::format("logs-{}", earlier_->beginnings + 1)
                                                  : "logs"),
                .ring_folder = head_.ring_folder,
                .sandbox = data / ("data-" + head_.schedule),
                .share = Launch::Share{stations_.hosts, stations_.fields}};
  launch.earlier_release = options_.upgrade_from;
  launch.cpus.fields.resize(plant_.fields.size());
  // An earlier attempt at the same drill may have left its own.
  if (!earlier_) fs::remove_all(launch.sandbox);
  fs::create_directories(launch.sandbox);
  for (std::uint32_t host = 0; host < plant_.hosts.size(); ++host)
    fs::remove(launch.fault_board(host));
  return launch;
}

void Part::keep_log() {
  const Duration origin = prober_->origin().time_since_epoch();
  for (verify::Hitch& hitch : prober_->take_hitches()) {
    hitch.time = {hitch.time.from - origin, hitch.time.until - origin};
    if (hitch.time.overlaps(Instant{}, Instant(options_.duration))) log_->add(hitch);
  }
  const Instant now = os::now();
  log_->add(verify::Tick{now - origin, now, os::calendar_now()});
}

void Part::note(const verify::Fault& fault) {
  const Duration origin = prober_->origin().time_since_epoch();
  log_->add(verify::PartFault{fault.kind,
                              fault.target,
                              {struck_at_.try_emplace(fault.id, fault.from - origin).first->second,
                               fault.until == kNever ? kNever : fault.until - origin},
                              names_of(fault.hosts, plant_.hosts),
                              names_of(fault.controllers, plant_.controllers)});
}

void Part::complain(const std::string& text) {
  as_asked_ = false;
  say("FAILED: " + text);
  log_->add_complaint(text);
}

void Part::strike_what_is_due(Injector& injector) {
  for (; struck_ < schedule_.size() && schedule_[struck_].at <= elapsed(); ++struck_) {
    PlannedFault fault = schedule_[struck_];
    std::erase_if(fault.hosts, [&](std::uint32_t host) {
      return std::ranges::count(stations_.hosts, host) == 0;
    });
    std::erase_if(fault.controllers, [&](std::uint32_t index) {
      return fault.kind != Kind::reboot ||
             std::ranges::count(stations_.fields, plant_.controllers[index].field) == 0;
    });
    if (fault.hosts.empty() && fault.controllers.empty()) continue;
    // It ends when the schedule says, and a machine that was down has missed it.
    if (fault.length) *fault.length -= elapsed() - fault.at;
    if (earlier_ && fault.length && *fault.length <= Duration{}) continue;
    injector.strike(std::move(fault));
  }
}

bool Part::play(Supervisor& supervisor, verify::Monitor& monitor) {
  verify::Chronicle chronicle(watch_.local(), folder_, watch_.first());
  // A power cut must take neither the plant's files, which were copied a moment ago, nor what the
  // recording is read by.
  for (const fs::path& path : {fs::absolute(plant_.file), folder_})
    os::checked(syncfs(os::Descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)).get()),
                path.string());
  const std::jthread chronicler = deploy::repeat(1s, [&] {
    if (watch_.take()) chronicle.catch_up();
  });
  Injector injector(plant_, supervisor, client_, monitor, prober_->origin());
  injector.also_tell([this](const verify::Fault& fault) { note(fault); });
  prober_->announce_ready();
  await(Readiness::ready);
  for (const std::uint32_t host : stations_.hosts) supervisor.restart(host, false);
  if (stations_.desk)
    desk_.emplace(plant_, client_, [this] { log_->add_running(Instant(elapsed())); });
  std::optional<Attendant> attendant;
  if (desk_) attendant.emplace(plant_, client_, os::CpuList{});
  say(elapsed(), "Every machine is there. The plant starts");

  RecordingNews news(monitor);
  std::optional<Clients> clients;
  std::optional<Turns> turns;
  if (options_.rolling_restart)
    turns.emplace(plant_, stations_.hosts, supervisor, client_, prober_->origin());
  bool measuring = false;
  for (Instant say_at = os::now() + kSayEvery; elapsed() < options_.duration;) {
    if (elapsed() >= Duration{} && !std::exchange(measuring, true)) prober_->begin_counting();
    if (measuring && desk_ && !clients) {
      if (!earlier_ && !desk_->was_protected())
        complain("the plant was not protected at the agreed time, so give a later --at");
      clients.emplace(plant_, programs_, client_, monitor, options_.seed, os::CpuList{});
    }
    vigil_.await("a fault to be made or undone");
    strike_what_is_due(injector);
    if (turns) turns->advance();
    news.say_what_is_new();
    if (desk_ && os::now() >= say_at) {
      say(elapsed(), count_states(plant_, desk_->status()));
      say_at += kSayEvery;
    }
    const Duration next = struck_ < schedule_.size() ? schedule_[struck_].at : options_.duration;
    if (!supervisor.wait_until(std::min(injector.advance(), prober_->origin() + next)))
      return false;
  }
  injector.advance();
  const bool must_recover = std::ranges::all_of(
      schedule_, [](const PlannedFault& fault) { return fault.length.has_value(); });
  if (desk_ && must_recover && desk_->not_running() > 0)
    complain("the plant did not recover: " + count_states(plant_, desk_->status()));
  for (const std::string& complaint : injector.complaints()) complain(complaint);
  if (turns && !turns->complaint().empty()) complain(turns->complaint());
  // The clients' last calls go on meanwhile.
  const std::jthread stopper([&] { clients.reset(); });
  wind_down(supervisor, monitor);
  news.say_what_is_new();
  const verify::MonitorProgress progress = monitor.progress();
  progress.cut || progress.events_lost > 0 ? complain(news.summary()) : say(news.summary());
  return true;
}

void Part::wind_down(Supervisor& supervisor, verify::Monitor& monitor) {
  const Instant end = prober_->origin() + options_.duration;
  vigil_.await("the recording to be written and the processes to end");
  supervisor.wait_until(end + kRecordOn);
  monitor.finish(os::now());
  supervisor.wait_until(end + kRunOn + 2 * longest_period(plant_));
  if (supervisor.deaths() > 0) complain("a host died unasked");
}

bool Part::run() {
  check_folder();
  // The hosts then find them in the cache.
  programs_ = plant::load_programs(plant_, plant_.all_controllers());
  prober_.emplace(stations_, part_.probe_port, head_.schedule, probe_tick(plant_),
                  origin_by_calendar());
  await(Readiness::present);
  if (stations_.desk) {
    for (const PlannedFault& fault : schedule_) say(describe(fault));
  }
  fs::create_directories(folder_);
  const Launch launch = make_launch();
  log_.emplace(folder_, head_);
  keep_log();
  try {
    const std::jthread scribe = deploy::repeat(kTickEvery, [this, ticks = 0]() mutable {
      try {
        keep_log();
        if (++ticks % kTicksPerSync == 0) log_->sync();
      } catch (const std::system_error& error) {
        if (as_asked_.exchange(false)) say(fmt::format("FAILED: {}", error.what()));
      }
    });
    verify::MonitorOptions recording = options_.recording;
    recording.ring_folder = launch.ring_folder;
    recording.check = false;
    verify::Monitor monitor(plant_, recording);
    Supervisor supervisor(plant_, launch, stop_);
    if (!play(supervisor, monitor)) complain("the drill was interrupted");
  } catch (const std::exception& error) {
    complain(error.what());
  }
  desk_.reset();
  const verify::ProbeTotals totals = prober_->finish();
  keep_log();
  log_->add_end(totals);
  log_->sync();
  fs::remove_all(launch.ring_folder);
  fs::remove_all(launch.sandbox);
  return as_asked_;
}

}  // namespace

bool run_part(const plant::Plant& described, const Options& options, const PartOptions& part,
              const os::Descriptor& stop) {
  return Part(described, options, part, stop).run();
}

}  // namespace vplc::drill
