#include "record/names.hpp"

#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "base/file.hpp"

namespace vplc::record {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Names::Coupler, name, input_bytes, safe_outputs)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Names::Controller, name, id, period_ns, couplers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Names::Host, name, ip, port, lanes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Names, controllers, hosts)

namespace {

constexpr std::string_view kNamesFile = "names.json";
constexpr std::size_t kMostNamesBytes = std::size_t{1} << 30;

}  // namespace

std::string_view Names::host_at(Address lane) const {
  for (const Host& host : hosts) {
    if (host.ip == lane.ip && lane.port >= host.port && lane.port < host.port + host.lanes) {
      return host.name;
    }
  }
  return {};
}

Names names_of(const plant::Plant& plant) {
  Names names;
  for (const plant::Controller& controller : plant.controllers) {
    names.controllers.push_back({controller.name, controller.id, controller.period.count()});
    for (const CouplerMap& coupler : controller.io.couplers) {
      names.controllers.back().couplers.push_back(
          {coupler.name, coupler.inputs.size, coupler.safe_outputs});
    }
  }
  for (const plant::Host& host : plant.hosts) {
    names.hosts.push_back(
        {host.name, host.address.ip, host.address.port, host.cores * plant::kPeriodClasses});
  }
  return names;
}

void write_names(const std::filesystem::path& folder, const Names& names) {
  if (is_regular_file(folder)) throw InputError(folder.string() + " is not a folder");
  const std::filesystem::path file = folder / kNamesFile;
  if (std::filesystem::exists(file)) {
    if (read_names(folder).controllers == names.controllers) return;
    throw InputError(folder.string() + " holds a recording of another plant");
  }
  // Several processes may begin to record here at once.
  std::filesystem::create_directories(folder);
  const std::filesystem::path draft = file.string() + "." + std::to_string(::getpid());
  write_file(draft, nlohmann::json(names).dump() + "\n");
  std::filesystem::rename(draft, file);
}

Names read_names(const std::filesystem::path& folder) {
  const std::filesystem::path file = folder / kNamesFile;
  if (!std::filesystem::exists(file)) {
    throw InputError(folder.string() + " is not a recording: it has no " + std::string(kNamesFile));
  }
  try {
    return nlohmann::json::parse(read_file(file, kMostNamesBytes)).get<Names>();
  } catch (const nlohmann::json::exception& error) {
    throw InputError(file.string() + " is damaged: " + error.what());
  }
}

}  // namespace vplc::record
