#include <fmt/core.h>

#include "cli/command.hpp"
#include "client/client.hpp"
#include "deploy/agent/level_of_files.hpp"
#include "deploy/agent/own_description.hpp"
#include "deploy/archive/watch.hpp"
#include "lab/drill/clients.hpp"
#include "lab/verify/chronicle.hpp"
#include "os/clock.hpp"
#include "os/stop_signals.hpp"
#include "record/ring.hpp"

namespace vplc::cli {
namespace {

constexpr Duration kLookEvery = std::chrono::milliseconds(200);

std::string plant_file;
std::string ring_folder;
std::string keep_folder;
std::uint32_t megabytes = verify::MonitorOptions{}.keep_bytes >> 20;
bool with_clients = false;

void wait_for_stop(const os::Descriptor& stop, const verify::Monitor& monitor,
                   deploy::Watch& watch) {
  verify::Chronicle chronicle(watch.local(), keep_folder, watch.first());
  while (!os::asked_to_stop(stop, kLookEvery)) {
    if (watch.take()) chronicle.catch_up();
    if (const std::optional<verify::Cut> cut = monitor.progress().cut) {
      throw std::runtime_error("the recording ends here: " + cut->reason);
    }
  }
  chronicle.catch_up();
}

void run_clients(const plant::Plant& plant, verify::Monitor& monitor,
                 const std::function<void()>& wait) {
  const std::vector<plant::Loaded> programs = plant::load_programs(plant, plant.all_controllers());
  const client::Client client(plant, plant::Access::operate);
  drill::Clients clients(plant, programs, client, monitor, record::process_life(), {});
  wait();
  const drill::Clients::Totals calls = clients.stop();
  fmt::print("{} reads and {} writes were done, and {} calls failed\n", calls.reads, calls.writes,
             calls.failed);
}

int run() {
  const os::Descriptor stop = os::catch_stop_signals();
  const plant::Plant local = deploy::read_edited(plant_file, plant::every_controller).plant;
  deploy::Watch watch(deploy::newest_known(local).number > 0 ? local : deploy::files_as_run(local));
  const plant::Plant plant =
      deploy::plant_of(watch.first(), watch.local(), plant::every_controller);
  verify::Monitor monitor(plant, {.ring_folder = ring_folder,
                                  .check = false,
                                  .keep = verify::Keep::everything,
                                  .keep_folder = keep_folder,
                                  .keep_bytes = std::uint64_t{megabytes} << 20});
  const auto wait = [&] { wait_for_stop(stop, monitor, watch); };
  with_clients ? run_clients(plant, monitor, wait) : wait();
  monitor.finish(os::now());
  if (monitor.progress().events_lost == 0) return kDone;
  throw std::runtime_error("the recorder fell behind, so the recording has holes");
}

const Registration kRecord({
    "record",
    "Keep what this machine's hosts and fields report, until Ctrl-C",
    {
        plant_argument(plant_file),
        {"RINGS", &ring_folder, "The folder that they were given with --record", true},
        {"DIR", &keep_folder, "Keep the recording here", true},
        {"--record-limit", &megabytes, "Fail at this many MB"},
        {"--test-clients", &with_clients,
         "Also keep reading and WRITING tags as a drill does, and record that"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
