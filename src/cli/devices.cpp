#include "cli/command.hpp"
#include "lab/devices/simulator.hpp"
#include "os/stop_signals.hpp"

namespace vplc::cli {
namespace {

std::string plant_file;
std::string record_folder;
std::string gauges_file;
std::string cpus;
bool spin = false;

int run() {
  const os::Descriptor stop = os::catch_stop_signals();
  devices::play(
      plant::load(plant_file),
      {record_folder, gauges_file, cpus.empty() ? os::CpuList{} : os::parse_cpu_list(cpus), spin},
      stop);
  return kDone;
}

const Registration kDevices({
    "devices",
    "Simulate the stock devices of each controller that has a model",
    {
        plant_argument(plant_file),
        {"--record", &record_folder, "Hand every device's event to a recorder through this folder"},
        {"--gauges", &gauges_file, "Keep counts in this file, which `vplc up` or a drill has made"},
        {"--cpus", &cpus, "Run a thread on each of these, such as 2-5,8"},
        {"--poll", &spin, "With --cpus: spin instead of sleeping"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
