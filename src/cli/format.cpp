#include "host/format.hpp"

#include <fmt/core.h>

#include "cli/session.hpp"

namespace vplc::cli {
namespace {

std::string plant_file;
std::string host_name;
std::string data_folder;

int run() {
  const plant::Plant plant = deploy::read_own(plant_file, plant::every_controller).plant;
  const plant::Host& host = plant.hosts[plant.host_index(host_name)];
  const std::string folder = data_folder.empty() ? host.data_folder.string() : data_folder;
  host::format_data_folder(plant, host_name, folder);
  fmt::print("Formatted {} for {}\n", folder, host_name);
  return kDone;
}

const Registration kFormat({
    "format",
    "Mark a host's data folder as new, before its first start",
    {
        plant_argument(plant_file),
        {"HOST", &host_name, "Which host", true},
        {"--data", &data_folder, "Format this folder, not the one that the description says"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
