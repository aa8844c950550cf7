#include "host/host.hpp"

#include <fmt/core.h>

#include <csignal>
#include <utility>

#include "api/server.hpp"
#include "base/error.hpp"
#include "cli/command.hpp"
#include "cli/left_on.hpp"
#include "client/credentials.hpp"
#include "deploy/agent/converger.hpp"
#include "deploy/agent/installer.hpp"
#include "deploy/archive/etcd_alarm.hpp"
#include "deploy/archive/signs.hpp"
#include "history/captures.hpp"
#include "history/recorder.hpp"
#include "host/devices/troubles.hpp"
#include "host/event_log.hpp"
#include "host/spec.hpp"
#include "host/threads.hpp"
#include "lab/drill/cpu_note.hpp"
#include "lab/faults/faulty_transport.hpp"
#include "mqtt/publisher.hpp"
#include "os/descriptor_table.hpp"
#include "os/log.hpp"
#include "os/stop_signals.hpp"
#include "os/time_zone.hpp"
#include "plant/keys/keys.hpp"
#include "stream/modbus/server.hpp"

namespace vplc::cli {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLeastBetweenLooks = 50ms;
constexpr Duration kMostBetweenLooks = 200ms;
constexpr Duration kReadKeysEvery = 500ms;
constexpr Duration kTryEvery = 1s;
constexpr Duration kLongestShutdown = 3s;
constexpr Duration kLongestDeparture = 1s;
/// So many more are allowed while stock devices are being made safe.
constexpr int kDeparturesForDevices = 11;
constexpr Duration kLongestExit = 20s;
/// For the log and the API: below every lane.
constexpr int kBackgroundNice = 10;

std::string plant_file;
std::string host_name;
std::string record_folder;
std::string data_folder;
std::string revisions_folder;
std::string cpu_list;
std::string fault_board;
bool xdp = false;
std::uint32_t polled_classes = 0;
bool demo = false;
bool accept_loss = false;

void await_vacancy(host::Host& host, replica::Presence presence, Duration longest) {
  host.set_presence(presence);
  // Counted in steps, so that a stall of this host does not use up the time for its handovers.
  constexpr Duration kStep = 5ms;
  for (Duration waited{}; !host.vacated() && waited < longest; waited += kStep) {
    os::sleep_until(os::now() + kStep);
  }
}

/// Returns whether every copy was handed over, given up or ended in time.
bool shut_down(host::Host& host) {
  await_vacancy(host, replica::Presence::shutting_down, kLongestShutdown);
  await_vacancy(host, replica::Presence::departing, kLongestDeparture);
  const auto awaits_devices = [&] {
    return std::ranges::any_of(host.snapshot().seats, &replica::SeatStatus::awaits_safe_devices);
  };
  for (int turn = 0; turn < kDeparturesForDevices && !host.vacated() && awaits_devices(); ++turn)
    await_vacancy(host, replica::Presence::departing, kLongestDeparture);
  return host.vacated();
}

void require_safe_devices(const host::Snapshot& last, const plant::Plant& plant) {
  std::vector<std::string> names;
  for (const replica::SeatStatus& seat : last.seats) {
    const auto found =
        std::ranges::find(plant.controllers, seat.controller, &plant::Controller::id);
    if (found == plant.controllers.end()) continue;
    for (const std::size_t number : Bits(seat.devices_left_on & found->io.all()))
      names.push_back(found->name + '/' + found->io.couplers[number].name);
  }
  require_none_left_on(names);
}

/// Returns whether there are any.
bool tell_of_unended_runs(const host::Snapshot& last, const plant::Plant& plant) {
  bool any = false;
  for (const replica::SeatStatus& seat : last.seats) {
    const bool is_stuck =
        seat.role == replica::Role::lost &&
        (seat.stranded || seat.awaited_copies != 0 || seat.awaited_witnesses != 0);
    if (!is_stuck && seat.role != replica::Role::primary && seat.role != replica::Role::candidate)
      continue;
    const auto found =
        std::ranges::find(plant.controllers, seat.controller, &plant::Controller::id);
    if (found == plant.controllers.end()) continue;
    os::log(fmt::format(
        "vplc: {0} could neither hand {1} over nor end its run. Unless another host runs it, it "
        "will need `vplc resume {1}`",
        host_name, found->name));
    any = true;
  }
  return any;
}

void require_ends_stored(const host::Snapshot& last, std::error_code disk_error) {
  constexpr auto kEnds = static_cast<std::size_t>(replica::Milestone::stopped_cleanly);
  if (!disk_error || last.counters.milestones[kEnds] == 0) return;
  throw std::runtime_error(fmt::format(
      "{} could not store the last states of the controllers that ended here: {}. Unless a standby "
      "has them, those will need `vplc resume`, and go back to older ones",
      host_name, disk_error.message()));
}

/// Several threads write to the data folder as they end, and a disk that hangs would hold each.
void limit_time_to_exit() try {
  std::thread([name = host_name] {
    for (Duration waited{}; waited < kLongestExit; waited += kTryEvery)
      os::sleep_until(os::now() + kTryEvery);
    // The log may be on that disk too.
    os::log(
        fmt::format("vplc: {} ends without waiting for its disk, which hangs. Controllers that "
                    "ended here may need `vplc resume`",
                    name));
    os::sleep_until(os::now() + kTryEvery);
    std::_Exit(kFailed);
  }).detach();
} catch (const std::system_error&) {
  // With no thread to spare, it waits for as long as the disk takes.
}

/// Only for the programs that the host has started with.
void accept_every_loss(host::Host& host) {
  for (const replica::SeatStatus& seat : host.snapshot().seats) {
    host.accept_loss(seat.controller, host::edition_of(*host.loaded(seat.controller)).id);
  }
}

/// Keeps trying while the host needs a revision that it cannot get. Null if it is stopped first.
std::unique_ptr<deploy::Installer> await_revision(const os::Descriptor& stop) {
  const os::BackgroundLog writer;
  std::string said;
  const auto complain = [&](const std::exception& error) {
    if (std::exchange(said, error.what()) == error.what()) return;
    os::log(fmt::format("vplc: {} cannot start yet, and keeps trying: {}", host_name, said));
  };
  do {
    try {
      return std::make_unique<deploy::Installer>(
          deploy::read_own(plant_file, plant::seated_on(host_name)), host_name, data_folder,
          revisions_folder, accept_loss);
    } catch (const deploy::ArchiveDown& error) {
      complain(error);
    } catch (const std::system_error& error) {
      // The revision's sources need room on the disk.
      const int code = error.code().value();
      if (code != ENOSPC && code != EDQUOT && code != EFBIG) throw;
      complain(error);
    }
  } while (!os::asked_to_stop(stop, kTryEvery));
  return nullptr;
}

std::string describe_refusals(const deploy::Installer& installer) {
  std::string text;
  for (const auto& [name, cause] : installer.refusals())
    text += fmt::format("{}{} does not start: {}", text.empty() ? "" : ". ", name, cause);
  return text;
}

/// An alarm from outside the lanes, which the history is to have too.
struct ServerAlarm {
  std::string_view name;
  std::function<std::string()> cause;
  std::string told;

  void follow(history::Recorder& recorder) {
    const std::string text = cause();
    if (std::exchange(told, text) != text) recorder.alarm(name, !text.empty(), text);
  }
};

/// Little changes between two scans, and a look at all seats costs as much as several.
Duration time_between_looks(const plant::Plant& plant) {
  Duration time = kMostBetweenLooks;
  for (const plant::Controller& each : plant.controllers) time = std::min(time, each.period);
  return std::max(time, kLeastBetweenLooks);
}

/// Until the host is asked to stop, or is removed from the plant.
void keep_log(host::EventLog& log, history::Recorder& recorder, std::span<ServerAlarm> alarms,
              host::Host& host, const deploy::Installer& installer,
              std::shared_ptr<const plant::Plant>& logged_plant, const os::Descriptor& stop) {
  Instant read_keys_at;
  Duration pause = time_between_looks(*installer.plant());
  for (std::uint64_t logged = 0; !os::asked_to_stop(stop, pause); recorder.look(log.update())) {
    os::refresh_time_zone();
    for (ServerAlarm& alarm : alarms) alarm.follow(recorder);
    if (installer.dismissed()) return log.write("removed");
    if (os::now() >= read_keys_at) {
      read_keys_at = os::now() + kReadKeysEvery;
      if (host.follow_keys()) log.write("keys", "id=" + plant::key_id(host.keys().own.hosts));
    }
    if (logged == installer.number()) continue;
    logged = installer.number();
    log.write("revision", "number=" + std::to_string(logged));
    logged_plant = installer.plant();
    log.follow(*logged_plant);
    pause = time_between_looks(*logged_plant);
  }
}

int run() {
  // A takeover opens a socket for each device.
  os::allow_all_descriptors();
  client::use_no_named_token();
  if (polled_classes > plant::kPeriodClasses) {
    throw InputError(fmt::format("--poll must be from 0 to {}", plant::kPeriodClasses));
  }
  host::Options options{.record_folder = record_folder,
                        .cpus = cpu_list.empty() ? os::CpuList{} : os::parse_cpu_list(cpu_list),
                        .polled_classes = polled_classes,
                        .xdp = xdp};
  if (!fault_board.empty()) options.wrap_transport = faults::obeying(fault_board);
  options.hold_starts = true;
  const os::Descriptor stop = os::catch_stop_signals();
  // A closed log or a file size limit must not end the process.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  const std::unique_ptr<deploy::Installer> started = await_revision(stop);
  if (!started) return kDone;
  deploy::Installer& installer = *started;
  const std::shared_ptr<const plant::Plant> first_plant = installer.plant();
  const plant::Plant& plant = *first_plant;
  const std::uint32_t index = plant.host_index(host_name);
  drill::follow_note(plant, index, options);
  // A file can be mended in place, but a revision needs a deploy.
  options.allow_stand_ins = installer.number() > 0;
  options.stopped_by = installer.first_stops();

  os::set_up_thread({.name = "vplc", .cpus = host::shared_cpus(plant.hosts[index].cores, options)});
  const os::BackgroundLog writer;
  os::refresh_time_zone();
  // Before the host writes to its data folder, whose dates tell when an earlier one died.
  history::History history(plant.hosts[index]);
  options.capture_hooks = history::capture_hooks(history);
  host::Host host(plant, index, options);
  client::keep_credentials(plant);
  // Only now, since lanes would inherit it and might not be allowed to undo it.
  os::set_up_thread({.name = "vplc", .nice = kBackgroundNice});
  history::Recorder recorder(history, installer);
  host::EventLog log(plant, index, host, os::log,
                     std::bind_front(&history::Recorder::alarm, &recorder));
  if (accept_loss) accept_every_loss(host);
  const std::jthread follower = installer.follow(host, !fault_board.empty());
  const std::jthread signs =
      deploy::show_signs(plant, deploy::sign_of_host(host_name), [&] { return installer.signs(); });
  const auto description = [&] {
    // In this order, the plant is no older than the number.
    return stream::Description{
        .outdated = installer.missed_revision() != 0 || installer.has_odd_map(),
        .revision = installer.number(),
        .plant = installer.plant()};
  };
  const stream::ModbusServer modbus(description, host_name);
  mqtt::Publisher publisher(description, host_name,
                            [&](const std::string& pairs) { log.write("mqtt", pairs); });
  const deploy::EtcdAlarm etcd(plant);
  std::array alarms{ServerAlarm{"modbus", [&] { return modbus.alarm(); }},
                    ServerAlarm{"mqtt", [&] { return publisher.alarm(); }},
                    ServerAlarm{"etcd", [&] { return etcd.text(); }},
                    ServerAlarm{"devices", host::DeviceTroubles::alarm},
                    ServerAlarm{"program_refused", [&] { return describe_refusals(installer); }}};
  const api::Server server(plant, index, api::backend_of(plant, host, &installer), demo,
                           {alarms[0].cause, alarms[1].cause, alarms[2].cause, alarms[3].cause},
                           &history);
  installer.release_starts();
  const std::jthread converger = deploy::converge(installer);

  std::shared_ptr<const plant::Plant> logged_plant;
  keep_log(log, recorder, alarms, host, installer, logged_plant, stop);
  // A pulse must end while its controller still runs.
  publisher.end();
  const bool vacated = shut_down(host);
  limit_time_to_exit();
  recorder.look(log.update());
  const bool has_unended = tell_of_unended_runs(host.snapshot(), *installer.plant());
  log.write("stopped", vacated ? "vacated=true" : "vacated=false");
  history.close(installer.dismissed() ? "was removed from the plant"
                : vacated             ? "stopped"
                                      : "stopped while a controller still needed it");
  require_ends_stored(host.snapshot(), host.await_flush());
  require_safe_devices(host.snapshot(), *installer.plant());
  return has_unended ? kFailed : kDone;
}

const Registration kHost({
    "host",
    "Run one host of a plant, until SIGINT or SIGTERM",
    {
        plant_argument(plant_file),
        {"NAME", &host_name, "Which host", true},
        {"--accept-loss", &accept_loss, "Start even if an edit drops stored values"},
        {"--data", &data_folder, "Keep retained state here, not where the description says"},
        {"--revisions", &revisions_folder, "Read revisions here, not where the description says"},
        {"--record", &record_folder, "Report every scan to a checker that reads this folder"},
        {"--cpus", &cpu_list, "Run only on these CPUs, such as 2-5,8"},
        {"--poll", &polled_classes,
         "Spin instead of sleeping in this many of the fastest period classes; each takes a CPU"},
        {"--xdp", &xdp, kXdpHelp},
        {"--fault-board", &fault_board, "Let a drill inject faults through this file"},
        {"--demo", &demo, "Let an operator kill this host from the web page"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
