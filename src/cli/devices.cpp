#include "cli/command.hpp"
#include "deploy/agent/own_description.hpp"
#include "deploy/archive/archive.hpp"
#include "deploy/archive/watch.hpp"
#include "lab/devices/simulator.hpp"
#include "os/stop_signals.hpp"

namespace vplc::cli {
namespace {

std::string plant_file;
std::string record_folder;
std::string board_file;
std::string revisions_folder;
std::string cpus;
std::vector<std::string> ports;
std::string fault_file;

plant::Plant plant_in_effect() {
  const plant::Plant local = deploy::with_archive(
      deploy::read_own(plant_file, plant::every_controller).plant, revisions_folder);
  const deploy::Watch watch(local);
  return deploy::plant_of(watch.first(), watch.local(), plant::every_controller);
}

int run() {
  const os::Descriptor stop = os::catch_stop_signals();
  devices::play(plant_in_effect(),
                {record_folder, board_file, cpus.empty() ? os::CpuList{} : os::parse_cpu_list(cpus),
                 ports, fault_file},
                stop);
  return kDone;
}

const Registration kDevices({
    "devices",
    "Simulate the stock devices of each controller that has a model",
    {
        plant_argument(plant_file),
        {"--record", &record_folder, "Hand every device's event to a recorder through this folder"},
        {"--board", &board_file, "Share counts and power switches with a drill through this file"},
        {"--revisions", &revisions_folder, "Read revisions here, not where the description says"},
        {"--cpus", &cpus, "Run a thread on each of these, such as 2-5,8"},
        {"--port", &ports, "Let PROFINET stations send on this Ethernet port; may be repeated"},
        {"--faults", &fault_file,
         "Give PROFINET stations the faults that this file lists, as it changes"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
