#include "plant/generate/generate.hpp"

#include <fmt/core.h>

#include <sstream>

#include "base/error.hpp"
#include "cli/command.hpp"

namespace vplc::cli {
namespace {

std::string folder;
std::string io = "couplers";
std::string host_addresses;
std::string field_addresses;
plant::GenerateOptions options;

std::vector<std::string> split_at_commas(const std::string& text) {
  std::vector<std::string> parts;
  std::istringstream stream(text);
  for (std::string part; std::getline(stream, part, ',');) parts.push_back(part);
  return parts;
}

plant::IoKind read_io_kind() {
  if (io == "enip") return plant::IoKind::enip;
  if (io == "modbus") return plant::IoKind::modbus;
  if (io == "profinet") return plant::IoKind::profinet;
  if (io == "couplers") return plant::IoKind::couplers;
  throw InputError(fmt::format("--io must be couplers, enip, modbus or profinet, not '{}'", io));
}

int run() {
  options.io = read_io_kind();
  options.host_addresses = split_at_commas(host_addresses);
  options.field_addresses = split_at_commas(field_addresses);
  options.resolve = plant::resolve_by_system;
  fmt::print("Wrote {}, its programs and its keys\n", plant::generate(folder, options).string());
  return kDone;
}

const Registration kGenerate({
    "generate",
    "Write the reference bottling plant, or that plant scaled",
    {
        {"DIR", &folder, "Where to write it", true},
        {"--hosts", &options.hosts, "Hosts, in three racks"},
        {"--controllers", &options.controllers, "Controllers at each period"},
        {"--couplers", &options.couplers, "Mean couplers to a controller"},
        {"--io", &io, "What they are: couplers, or the stock devices of enip, modbus or profinet"},
        {"--segment", &options.segment, "Most couplers to an address"},
        {"--standbys", &options.standbys, "Standbys for each controller: 0, 1 or 2"},
        {"--seed", &options.seed, "Seed for sizes, costs and recipes"},
        {"--stretch", &options.stretch, "Multiply every period by this"},
        {"--fields", &options.fields, "Field processes; 0 for as many as needed"},
        {"--cores", &options.cores, "Cores for each host"},
        {"--networks", &options.networks, "Networks that every datagram takes: 1 or 2"},
        {"--host-addresses", &host_addresses, "Machines for the hosts, used in turn: a,b,..."},
        {"--field-addresses", &field_addresses, "Machines for the fields, used in turn: a,b,..."},
        {"--interlocks", &options.interlocks,
         "Link the machines of each line, so that they block and starve each other"},
        {"--tuning", &options.tuning, "An entry of [tuning], as key=value; may be repeated"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
