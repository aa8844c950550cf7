#include "host/host.hpp"

#include <fmt/format.h>

#include <csignal>
#include <utility>

#include "api/http/priority.hpp"
#include "api/server.hpp"
#include "base/error.hpp"
#include "cli/command.hpp"
#include "cli/host_stop.hpp"
#include "client/credentials.hpp"
#include "deploy/agent/converger.hpp"
#include "deploy/agent/installer.hpp"
#include "deploy/archive/disk_notes.hpp"
#include "deploy/archive/etcd_alarm.hpp"
#include "deploy/archive/signs.hpp"
#include "deploy/heal/healer.hpp"
#include "history/captures.hpp"
#include "history/courier.hpp"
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
constexpr std::uint32_t kLargestStatus = 255;
/// For the log and the API: below every lane.
constexpr int kBackgroundNice = 10;

bool has_real_time_lanes(const host::Host& host, std::uint32_t cores,
                         const host::Options& options) {
  const auto is_refusal = [](const std::string& each) { return each.starts_with("real-time"); };
  // Device threads have it exactly where lanes that sleep do.
  return host::device_thread_setup(0, cores, options).realtime_priority != 0 &&
         std::ranges::none_of(host.shortfalls(), is_refusal);
}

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
Duration turn_wait{};
std::uint32_t shutdown_status = kDone;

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
void keep_log(host::EventLog& log, history::History& history, history::Recorder& recorder,
              std::span<ServerAlarm> alarms, host::Host& host, const deploy::Installer& installer,
              std::shared_ptr<const plant::Plant>& logged_plant, StopGate& gate) {
  Instant read_keys_at;
  Duration pause = time_between_looks(*installer.plant());
  for (std::uint64_t logged = 0; !gate.opens_within(pause); recorder.look(log.update())) {
    os::refresh_time_zone();
    for (ServerAlarm& alarm : alarms) alarm.follow(recorder);
    for (const auto& [controller, text] : host::DeviceTroubles::take_reports()) {
      history.record({{.kind = "device_report", .controller = controller, .message = text}},
                     "device_report " + controller);
    }
    if (installer.dismissed()) return log.write("removed");
    if (os::now() >= read_keys_at) {
      read_keys_at = os::now() + kReadKeysEvery;
      if (host.follow_keys()) log.write("keys", "id=" + plant::key_id(host.keys().own.hosts));
    }
    if (const std::uint64_t number = installer.number(); std::exchange(logged, number) != number)
      log.write("revision", "number=" + std::to_string(logged));
    if (logged_plant == installer.plant()) continue;
    logged_plant = installer.plant();
    log.follow(*logged_plant);
    pause = time_between_looks(*logged_plant);
  }
}

/// Once a shutdown is ordered, nothing that goes wrong may make a supervisor start the host again.
int exit_status(const api::Departure& departure, int usual) {
  return departure.ordered_by() && shutdown_status != kDone ? static_cast<int>(shutdown_status)
                                                            : usual;
}

int serve(const std::shared_ptr<api::Departure>& shared_departure) {
  // A takeover opens a socket for each device.
  os::allow_all_descriptors();
  client::use_no_named_token();
  if (polled_classes > plant::kPeriodClasses) {
    throw InputError(fmt::format("--poll must be from 0 to {}", plant::kPeriodClasses));
  }
  if (shutdown_status > kLargestStatus) {
    throw InputError(fmt::format("--shutdown-status must be from 0 to {}", kLargestStatus));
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
  options.allow_stand_ins = true;
  options.stopped_by = installer.first_stops();
  // No line should wait twice for an etcd that is down.
  options.log_reached = deploy::noted_position(plant, host_name, installer.trouble().empty());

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
  const history::Courier courier(history, host.post_office());
  host::EventLog log(plant, index, host, os::log,
                     std::bind_front(&history::Recorder::alarm, &recorder));
  if (accept_loss) accept_every_loss(host);
  const std::jthread follower = installer.follow(host, !fault_board.empty());
  const std::jthread signs =
      deploy::show_signs(plant, deploy::sign_of_host(host_name), [&] { return installer.signs(); });
  const std::jthread notes =
      deploy::note_positions(plant, host_name, [&] { return host.log_position(); });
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
  api::Departure& departure = *shared_departure;
  StopGate gate(stop, turn_wait, installer, host_name, departure);
  deploy::Healer healer(
      installer, host_name, [&](const std::string& controller, const std::string& message) {
        history.record({{.kind = "healed", .controller = controller, .message = message}});
      });
  std::array alarms{ServerAlarm{"modbus", [&] { return modbus.alarm(); }},
                    ServerAlarm{"mqtt", [&] { return publisher.alarm(); }},
                    ServerAlarm{"etcd", [&] { return etcd.text(); }},
                    ServerAlarm{"devices", host::DeviceTroubles::alarm},
                    ServerAlarm{"awaits_turn", [&] { return gate.alarm(); }},
                    ServerAlarm{"healing", [&] { return healer.alarm(); }},
                    ServerAlarm{"program_refused", [&] { return describe_refusals(installer); }}};
  if (has_real_time_lanes(host, plant.hosts[index].cores, options)) api::outrank_other_programs();
  const api::Server server(plant, index, api::backend_of(plant, host, &installer), demo,
                           {alarms[0].cause, alarms[1].cause, alarms[2].cause, alarms[3].cause,
                            alarms[4].cause, alarms[5].cause},
                           &history, &departure, &healer);
  // The server waits for its requests as it ends, also if an error ends this host.
  const std::unique_ptr<api::Departure, void (*)(api::Departure*)> last_answer(
      &departure, [](api::Departure* left) { left->conclude({.message = "it has failed"}); });
  const std::jthread healing = healer.start();
  installer.release_starts();
  const std::jthread converger = deploy::converge(installer);

  std::shared_ptr<const plant::Plant> logged_plant;
  keep_log(log, history, recorder, alarms, host, installer, logged_plant, gate);
  departure.is_under_way = true;
  // A pulse must end while its controller still runs.
  publisher.end();
  const bool vacated = vacate(host);
  const std::vector<std::string> heirs = heirs_of(host, *installer.plant());
  limit_time_to_exit(host_name,
                     [shared_departure] { return exit_status(*shared_departure, kFailed); });
  recorder.look(log.update());
  log.write("stopped", vacated ? "vacated=true" : "vacated=false");
  const std::optional<std::string> orderer = departure.ordered_by();
  history.close(installer.dismissed() ? "was removed from the plant"
                : !vacated            ? "stopped while a controller still needed it"
                : orderer             ? "was shut down by " + *orderer
                                      : "stopped");
  const std::error_code disk_error = host.await_flush();
  const std::vector<std::string> troubles =
      troubles_of_stop(host, *installer.plant(), host_name, disk_error);
  for (const std::string& trouble : troubles) os::log("vplc: " + trouble);
  departure.conclude({.result = client::Result::done,
                      .message = fmt::to_string(fmt::join(troubles, ". ")),
                      .values = heirs,
                      .unsaved = static_cast<bool>(disk_error)});
  return troubles.empty() ? kDone : kFailed;
}

int run() {
  const auto departure = std::make_shared<api::Departure>();
  try {
    return exit_status(*departure, serve(departure));
  } catch (const std::exception& error) {
    if (!departure->ordered_by()) throw;
    os::log(fmt::format("vplc: {}", error.what()));
    return exit_status(*departure, kFailed);
  }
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
        {"--turn-wait", &turn_wait,
         "Once told to stop, go on for up to this long while the plant cannot spare this host"},
        {"--shutdown-status", &shutdown_status,
         "Exit with this after `vplc shutdown`, so that a supervisor does not start it again"},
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
