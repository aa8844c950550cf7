#include "lab/drill/readdress.hpp"

#include <fmt/core.h>
#include <toml++/toml.h>

#include <map>
#include <sstream>

#include "base/error.hpp"
#include "base/file.hpp"
#include "lab/drill/toml_list.hpp"
#include "plant/description/simulated_devices.hpp"

namespace vplc::drill {
namespace {

/// A Linux bridge has 1,023 ports.
constexpr std::size_t kMostMachines = 1000;
constexpr std::uint32_t kFirstHostIp = kTestNetwork + (4 << 8) + 1;
constexpr std::uint32_t kFirstSegmentIp = kTestNetwork + (8 << 8) + 1;
constexpr std::size_t kMostSegments = 100'000;

void require_fit(const plant::Plant& plant) {
  std::size_t segments = 0;
  for (const plant::Controller& controller : plant.controllers) {
    // Each adapter may have an originator of its own.
    segments += controller.io.segments.size() + 2 * controller.io.devices.size();
    if (controller.io.devices.empty() || plant::has_simulated_devices(controller)) continue;
    throw InputError(
        fmt::format("--ethernet has a network of its own, and so cannot reach the "
                    "devices of {}. Those of a [[controller.device]] are simulated if the "
                    "controller has a 'model'",
                    controller.name));
  }
  const std::size_t most_segments = kMostSegments / (plant.networks.are_two() ? 2 : 1);
  if (plant.hosts.size() + plant.fields.size() > kMostMachines || segments > most_segments) {
    throw InputError(fmt::format("--ethernet takes at most {} hosts and fields, and {} segments",
                                 kMostMachines, most_segments));
  }
}

/// Gives each of the controller's own devices and originators the next address.
void move_devices(const plant::Plant& plant, const plant::Controller& controller,
                  toml::table& table, const std::function<Address(Address)>& next_for) {
  std::map<std::uint32_t, std::uint32_t> originators;
  for (const DeviceMap& device : controller.io.devices) {
    toml::table& described = *list_at(table, "device").at(device.coupler).as_table();
    toml::table& protocol = *described[device.enip       ? "enip"
                                       : device.profinet ? "profinet"
                                                         : "modbus"]
                                 .as_table();
    const Address address = next_for(device.address);
    protocol.insert_or_assign("address",
                              device.profinet ? format_ip(address.ip) : format_address(address));
    for (const char* key : {"eds", "gsdml"}) {
      const auto name = protocol[key].value<std::string>();
      const auto file = std::filesystem::absolute(plant.file).parent_path() / name.value_or("");
      if (name && exists(file)) protocol.insert_or_assign(key, file.string());
    }
    if (!device.enip || device.enip->originator == 0) continue;
    std::uint32_t& ip = originators[device.enip->originator];
    if (ip == 0) ip = next_for(device.address).ip;
    protocol.insert_or_assign("originator", format_ip(ip));
  }
}

}  // namespace

plant::Plant readdress(const plant::Plant& plant, const std::filesystem::path& folder) {
  require_fit(plant);
  toml::table description = toml::parse(plant::read_text(plant.file));
  for (const char* key : {"keys", "revisions", "etcd"}) description.erase(key);
  description.insert_or_assign("name", plant.name);
  description.insert_or_assign("cache", plant.cache_folder.string());
  if (plant.networks.are_two()) {
    const auto& [a, b] = kTestNetworks.subnets;
    description.insert_or_assign("networks", toml::array{format_subnet(a), format_subnet(b)});
  }
  const auto moved = [&](std::uint32_t ip, Address old) {
    return kTestNetworks.in(plant.networks.index_of(old.ip).value_or(0), Address{ip, old.port});
  };
  const auto move_to = [&](toml::node& table, std::uint32_t ip, Address old) {
    table.as_table()->insert_or_assign("address", format_address(moved(ip, old)));
  };
  for (std::uint32_t host = 0; host < plant.hosts.size(); ++host) {
    move_to(list_at(description, "host").at(host), kFirstHostIp + host, plant.hosts[host].address);
  }
  std::uint32_t next_ip = kFirstSegmentIp;
  for (std::size_t index = 0; index < plant.controllers.size(); ++index) {
    const plant::Controller& controller = plant.controllers[index];
    toml::table& table = *list_at(description, "controller").at(index).as_table();
    toml::array programs;
    for (const std::filesystem::path& file : controller.program_files) {
      programs.push_back(file.string());
    }
    table.insert_or_assign("program", std::move(programs));
    for (std::size_t number = 0; const SegmentMap& segment : controller.io.segments) {
      move_to(list_at(table, "segment").at(number++), next_ip++, segment.address);
    }
    move_devices(plant, controller, table, [&](Address old) { return moved(next_ip++, old); });
  }
  const std::filesystem::path file = folder / "plant.toml";
  write_file(file, (std::ostringstream() << description).str());
  return plant::load_text(file, plant::read_text(file), plant::every_controller,
                          plant::resolve_by_system, plant.rules);
}

}  // namespace vplc::drill
