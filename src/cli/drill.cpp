#include "lab/drill/drill.hpp"

#include <fmt/core.h>

#include "base/error.hpp"
#include "cli/command.hpp"
#include "client/credentials.hpp"
#include "deploy/agent/own_description.hpp"
#include "lab/drill/part/part.hpp"
#include "lab/drill/up.hpp"
#include "lab/verify/report_files.hpp"
#include "plant/description/simulated_devices.hpp"
#include "record/recording.hpp"

namespace vplc::cli {
namespace {

std::string plant_file;
std::string record_folder;
std::uint32_t record_megabytes = verify::MonitorOptions{}.keep_bytes >> 20;
/// Keeps a long drill's recording small, since only the moments around trouble stay. It is off
/// because `vplc verify` and `vplc replay` need every scan. Turn it on to hunt a rare miss for
/// hours with `vplc trace`. See journal/recording.md.
bool only_windows = false;
bool demo = false;
bool accept_loss = false;
bool on_ethernet = false;
bool check_live = false;
bool xdp = false;
std::string report_file;
std::string html_file;
drill::Options options;
drill::PartOptions part;

verify::MonitorOptions recording() {
  if (record_folder.empty()) {
    if (only_windows) throw InputError("--windows needs --record");
    return {};
  }
  return {.keep = only_windows ? verify::Keep::windows : verify::Keep::everything,
          .keep_folder = record_folder,
          .keep_bytes = std::uint64_t{record_megabytes} << 20};
}

int run_up() {
  client::use_no_named_token();
  const os::Descriptor stop = os::catch_stop_signals();
  // Ctrl-C also ends a reader such as `tee`, and the plant must still stop cleanly.
  std::signal(SIGPIPE, SIG_IGN);
  return drill::up(deploy::read_own(plant_file, plant::every_controller).plant, recording(),
                   {demo, accept_loss}, stop)
             ? kDone
             : kFailed;
}

plant::Plant load_for_drill() {
  return plant::load_text(plant_file, plant::read_text(plant_file), plant::every_controller,
                          plant::resolve_by_system,
                          options.upgrade_from.empty() ? kNewestLevel : kPreviousLevel);
}

int run_part(const os::Descriptor& stop) {
  if (record_folder.empty()) throw InputError("--at needs --record");
  if (options.deploys > 0 || options.reshapes > 0 || on_ethernet || xdp || check_live ||
      only_windows) {
    throw InputError(
        "--at does not go with --deploys, --reshapes, --ethernet, --xdp, "
        "--check-live or --windows");
  }
  if (!report_file.empty() || !html_file.empty())
    throw InputError("with --at, the report comes from `vplc verify` of every machine's folder");
  // The shell that started it may be gone.
  std::signal(SIGPIPE, SIG_IGN);
  options.recording = recording();
  const plant::Plant plant = load_for_drill();
  if (plant::has_simulated_devices(plant))
    throw InputError("simulated stock devices are drilled on one machine: leave out --at");
  return drill::run_part(plant, options, part, stop) ? kDone : kFailed;
}

int run_drill() {
  client::use_no_named_token();
  const os::Descriptor stop = os::catch_stop_signals();
  if (part.at != 0) return run_part(stop);
  if (part.overlaps > 0 || !part.desk.empty() || !part.data_folder.empty())
    throw InputError("--overlaps, --desk and --data need --at");
  if (xdp && !on_ethernet) throw InputError("--xdp needs --ethernet");
  const verify::ReportFiles files(report_file, html_file);
  // Every drill begins with the same epochs and cycles.
  if (!record_folder.empty() && record::holds_events(record_folder))
    throw InputError(record_folder + " holds a recording already. Choose another folder");
  options.recording = recording();
  options.recording.check_live = check_live;
  const plant::Plant described = load_for_drill();
  std::optional<drill::Ethernet> ethernet;
  if (on_ethernet || plant::has_simulated_stations(described))
    options.ethernet = &ethernet.emplace(described, xdp);
  const plant::Plant& plant = ethernet ? ethernet->plant() : described;
  const drill::Outcome outcome = drill::run(plant, options, stop);
  files.write(outcome.report, drill::to_json(plant, outcome));
  fmt::print("\n{}", verify::to_text(outcome.report));
  return outcome.report.exit_status();
}

const Argument kRecord{"--record", &record_folder, "Keep every coupler event in this folder"};
const Argument kRecordLimit{"--record-limit", &record_megabytes, "Stop keeping at this many MB"};

const Registration kUp({
    "up",
    "Run every host and field of a plant on this machine, until Ctrl-C",
    {plant_argument(plant_file),
     kRecord,
     kRecordLimit,
     {"--accept-loss", &accept_loss, "Start even if a changed program drops stored values"},
     {"--demo", &demo, "Let the web page kill hosts, and bring each back after 10 s"}},
    run_up,
});

const Registration kDrill({
    "drill",
    "Start a plant afresh, inject faults, and check every promise",
    {
        plant_argument(plant_file),
        {"--duration", &options.duration, "How long to measure, once all are protected"},
        {"--kills", &options.kills,
         "Kill this many hosts silently, one at a time, and restart each"},
        {"--fault", &options.faults,
         "TIME:KIND:TARGET[:AMOUNT][:LENGTH], such as 5s:freeze:host01:300ms; may be repeated"},
        {"--chaos", &options.chaos, "Inject this many random faults of all kinds, one at a time"},
        {"--deploys", &options.deploys,
         "Change every program, or roll back, this many times, and kill a host in each"},
        {"--reshapes", &options.reshapes,
         "Add a controller, replace a host and a coupler, and undo it all, this many times, while "
         "hosts die"},
        {"--rolling-restart", &options.rolling_restart,
         "Drain, stop, start and undrain every host in turn"},
        {"--upgrade-from", &options.upgrade_from,
         "With --rolling-restart: begin on this program of the last release, and commit at the "
         "end"},
        {"--ethernet", &on_ethernet,
         "Give each host and field a network namespace, and join them by a switch"},
        {"--check-live", &check_live,
         "Check a fast plant's scans while measuring, at some cost to its timing"},
        {"--xdp", &xdp, "With --ethernet: hosts and fields use AF_XDP"},
        {"--seed", &options.seed, "Seed for the random faults and the clients"},
        {"--report", &report_file, "Write the report to this file, as JSON"},
        {"--html", &html_file, "Write the report to this file, as a web page"},
        kRecord,
        kRecordLimit,
        {"--windows", &only_windows, "Keep only the events around faults, misses and violations"},
        {"--at", &part.at,
         "Run this machine's part of a drill on several, which measures from this time, in seconds "
         "since 1970"},
        {"--overlaps", &part.overlaps,
         "With --at: stall this many hosts, and meanwhile kill another of the same controller"},
        {"--desk", &part.desk,
         "With --at: the machine that runs the clients, if not the first field's"},
        {"--data", &part.data_folder,
         "With --at: keep the hosts' state here, not in the recording's folder"},
        {"--probe-port", &part.probe_port,
         "With --at: the UDP port on which the machines probe each other"},
    },
    run_drill,
});

}  // namespace
}  // namespace vplc::cli
