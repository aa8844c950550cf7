#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "base/address.hpp"
#include "base/error.hpp"
#include "base/station_name.hpp"
#include "cli/command.hpp"
#include "cli/table.hpp"
#include "device/profinet/inquiry.hpp"

namespace vplc::cli {
namespace {

using namespace std::chrono_literals;
using Stations = std::vector<profinet::Identity>;

std::string port;
Duration patience = 2s;
std::string mac;
std::string new_name;
bool renames = false;

std::string remarks_on(const profinet::Identity& station, const Stations& all) {
  if (!station.name.empty() && std::ranges::count(all, station.name, &profinet::Identity::name) > 1)
    return "another has this name";
  if (station.ip != 0 && std::ranges::count(all, station.ip, &profinet::Identity::ip) > 1)
    return "another has this address";
  return "";
}

void print(const Stations& stations) {
  if (stations.empty()) {
    return fmt::print(
        "No PROFINET station answered on {}. Stations answer only within their own VLAN\n", port);
  }
  std::vector<Row> rows{{"station", "MAC address", "address", "vendor_id", "device_id", "type"}};
  for (const profinet::Identity& each : stations) {
    Row& row = rows.emplace_back(
        Row{each.name.empty() ? "-" : each.name, format_mac(each.mac),
            each.ip == 0 ? "-" : fmt::format("{}/{}", format_ip(each.ip), std::popcount(each.mask)),
            fmt::format("0x{:04X}", each.vendor_id), fmt::format("0x{:04X}", each.device_id),
            each.kind});
    if (const std::string remark = remarks_on(each, stations); !remark.empty())
      row.push_back(remark);
  }
  print_table(rows);
}

void give_name(profinet::Inquiry& inquiry, std::uint64_t target, Stations& stations) {
  const auto station = std::ranges::find(stations, target, &profinet::Identity::mac);
  if (station == stations.end()) {
    print(stations);
    throw std::runtime_error(fmt::format("no station with the MAC address {} answered", mac));
  }
  for (const profinet::Identity& other : stations) {
    if (other.name == new_name && other.mac != target)
      throw std::runtime_error(
          fmt::format("{} has the name {} already", format_mac(other.mac), new_name));
  }
  if (!station->name.empty() && station->name != new_name && !renames) {
    throw std::runtime_error(
        fmt::format("that station is called {}, and its controller would lose it. If you mean "
                    "that, add --rename",
                    station->name));
  }
  // Even the same name may end a station's connection.
  if (station->name != new_name) inquiry.give_name(target, new_name, patience);
  station->name = new_name;
}

int run() {
  if (mac.empty() != new_name.empty() || (renames && mac.empty()))
    throw InputError("to name a station, give both --name and its --mac");
  const std::optional<std::uint64_t> target = parse_mac(mac);
  if (!mac.empty() && !target)
    throw InputError("--mac must be an address such as 00:1b:1b:12:34:56");
  if (!mac.empty() && !is_station_name(new_name))
    throw InputError(fmt::format("--name must be {}", kStationNameRule));
  if (patience < 100ms || patience > 1min) throw InputError("--wait must be from 100ms to 1m");
  profinet::Inquiry inquiry(port);
  Stations stations = inquiry.find_all(patience);
  if (target) give_name(inquiry, *target, stations);
  std::ranges::stable_sort(stations, {}, &profinet::Identity::name);
  print(stations);
  return kDone;
}

const Registration kDiscover({
    "discover",
    "List the PROFINET stations on an Ethernet port, or give one its name",
    {
        {"PORT", &port, "The port, such as eth1", true},
        {"--wait", &patience, "How long to wait for answers"},
        {"--name", &new_name, "Give a station this name, which it keeps"},
        {"--mac", &mac, "The MAC address of the station to name"},
        {"--rename", &renames, "Name it even if it has another name"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
