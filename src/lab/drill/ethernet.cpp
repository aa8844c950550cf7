#include "lab/drill/ethernet.hpp"

#include <fmt/format.h>

#include <fstream>

#include "lab/drill/readdress.hpp"
#include "plant/description/simulated_devices.hpp"

namespace vplc::drill {
namespace {

constexpr int kMtu = 1500;
/// Preamble, checksum and the gap between frames.
constexpr int kUnseenFrameBytes = 24;
/// A link that was idle sends this much of a second's bytes at once. With less, the kernel's timers
/// could not keep it at its speed.
constexpr double kBurstSeconds = 100e-6;
constexpr std::uint64_t kLeastBurstBytes = 4096;
/// For each port. It is first come, first served, like a switch that was never told of DSCP.
constexpr int kSwitchBufferBytes = 512 << 10;

/// By network, for the names of a switch and its ports.
constexpr std::array<std::string_view, 2> kSuffixes{"", "b"};

std::string host_port(std::uint32_t host, std::size_t network) {
  return fmt::format("host{}{}", host, kSuffixes.at(network));
}

std::string field_port(std::uint32_t field, std::size_t network) {
  return fmt::format("field{}{}", field, kSuffixes.at(network));
}

std::string mac_of(std::uint32_t ip) {
  return fmt::format("02:00:{:02x}:{:02x}:{:02x}:{:02x}", ip >> 24, ip >> 16 & 255, ip >> 8 & 255,
                     ip & 255);
}

/// A line for `tc`.
std::string limit_speed(const std::string& device, std::uint64_t bits_per_second) {
  const auto burst =
      static_cast<std::uint64_t>(static_cast<double>(bits_per_second) / 8 * kBurstSeconds);
  return fmt::format(
      "qdisc add dev {} root handle 1: tbf rate {}bit burst {} limit {} overhead {}\n", device,
      bits_per_second, std::max(burst, kLeastBurstBytes), kSwitchBufferBytes, kUnseenFrameBytes);
}

/// Before it has any link.
void quieten_namespace() {
  tune_network("ipv6/conf/default/disable_ipv6", 1);
  tune_network("ipv4/conf/all/rp_filter", 0);
  tune_network("ipv4/conf/default/rp_filter", 0);
  // A field asks by its own address, or it would remind the hosts of a segment that is dark.
  tune_network("ipv4/conf/all/arp_announce", 2);
}

/// All namespaces share one table, whose size only the machine's own namespace shows.
void require_room_for_neighbours(const plant::Plant& plant) {
  std::size_t room = 0;
  if (!(std::ifstream("/proc/sys/net/ipv4/neigh/default/gc_thresh3") >> room)) return;
  std::set<std::pair<std::uint32_t, std::uint32_t>> pairs;
  std::size_t needed = 2 * plant.hosts.size() * (1 + plant.fields.size());
  for (const plant::Controller& controller : plant.controllers) {
    needed +=
        controller.seats.size() * (controller.io.segments.size() + controller.io.devices.size());
    for (const std::uint32_t one : controller.seats) {
      for (const std::uint32_t other : controller.seats) pairs.emplace(one, other);
    }
  }
  needed = (needed + pairs.size()) * (plant.networks.are_two() ? 2 : 1);
  if (needed <= room) return;
  throw std::runtime_error(fmt::format(
      "--ethernet needs {} ARP entries for this plant, and Linux allows {}. Raise that: sysctl "
      "net.ipv4.neigh.default.gc_thresh2={} net.ipv4.neigh.default.gc_thresh3={}",
      needed, room, 2 * needed, 4 * needed));
}

/// For `nft`, apart from cables that are out.
std::string rules_for(const Cuts& cuts, const plant::Plant& plant, std::size_t network) {
  const Networks& networks = plant.networks;
  std::string rules;
  const auto lose = [&](double percent, const std::string& from, const std::string& to) {
    if (percent == 0 || !plant::has_simulated_devices(plant)) return;
    rules += fmt::format("iifname \"{}\" oifname \"{}\" numgen random mod 1000000 < {:.0f} drop\n",
                         from, to, percent * 10'000);
  };
  for (const auto& [host, percents] : cuts.device_losses) {
    const std::string devices = field_port(plant.fields.size(), network);
    lose(percents.first, host_port(host, network), devices);
    lose(percents.second, devices, host_port(host, network));
  }
  for (const auto& [host, cut] : cuts.ports) {
    if (cut == kUnplugged) continue;
    const auto drop = [&](bool wanted, std::string_view from, std::string_view to) {
      if (wanted) rules += fmt::format("iifname \"{}\" oifname \"{}\" drop\n", from, to);
    };
    const std::string port = host_port(host, network);
    drop(cut.to_hosts, port, "host*");
    drop(cut.from_hosts, "host*", port);
    drop(cut.to_field, port, "field*");
    drop(cut.from_field, "field*", port);
  }
  for (const auto& [id, post] : cuts.mute) {
    // Bytes 1 to 4 and 26 of the datagram, in bits from its UDP header.
    rules += fmt::format("iifname \"field*\" ip protocol udp @th,72,32 {} @th,272,8 {} drop\n",
                         __builtin_bswap32(id), post);
  }
  if (cuts.dark.empty()) return rules;
  std::vector<std::string> dark(cuts.dark.size());
  std::ranges::transform(cuts.dark, dark.begin(),
                         [&](std::uint32_t ip) { return format_ip(networks.in(network, ip)); });
  // A simulated station's MAC address is 06, a byte, and then its IP address.
  std::vector<std::uint32_t> numbers;
  for (const std::uint32_t ip : cuts.dark) numbers.push_back(networks.in(network, ip));
  if (plant::has_simulated_stations(plant)) {
    rules +=
        fmt::format("@ll,0,8 6 @ll,16,32 {{ {0} }} drop\n@ll,48,8 6 @ll,64,32 {{ {0} }} drop\n",
                    fmt::to_string(fmt::join(numbers, ", ")));
  }
  return rules + fmt::format("ip daddr {{ {0} }} drop\narp daddr ip {{ {0} }} drop\n",
                             fmt::to_string(fmt::join(dark, ", ")));
}

}  // namespace

struct Ethernet::Cable {
  const NetNamespace* place;
  /// Its names at the switch, and in its machine.
  std::string port;
  std::string card;
  std::uint32_t ip;
  /// 0 for a field, which stands for many segments that each have a cable of their own.
  std::uint64_t bits_per_second = 0;
  /// Or those of simulated stock devices.
  std::vector<std::uint32_t> segment_ips;
};

Ethernet::Ethernet(const plant::Plant& described, bool xdp)
    : xdp_(xdp),
      folder_(std::filesystem::temp_directory_path()),
      tools_(folder_.path()),
      plant_(readdress(described, folder_.path())) {
  require_room_for_neighbours(plant_);
  leave_the_machines_network();
  // So that a mistake is reported in the user's own file.
  plant::check_programs(described);
  hosts_.resize(plant_.hosts.size());
  fields_.resize(plant_.fields.size() + (plant::has_simulated_devices(plant_) ? 1 : 0));
  for (const Cable& cable : cables(0)) {
    const NetNamespace::Visit visit(*cable.place);
    quieten_namespace();
  }
  for (std::size_t network = 0; network < networks(); ++network) {
    const std::vector<Cable> all = cables(network);
    build_switch(network, all);
    for (const Cable& cable : all) connect(cable);
  }
}

std::vector<std::string> Ethernet::cards() const {
  std::vector<std::string> names{"eth0", "eth1"};
  names.resize(networks());
  return names;
}

std::vector<Ethernet::Cable> Ethernet::cables(std::size_t network) const {
  const std::string card = cards().at(network);
  const auto here = [&](std::uint32_t ip) { return plant_.networks.in(network, ip); };
  const std::set<Address> one_port(plant_.one_port.begin(), plant_.one_port.end());
  std::vector<Cable> all;
  for (std::uint32_t index = 0; index < fields_.size(); ++index) {
    all.push_back({&fields_[index], field_port(index, network), card, here(field_ip(index))});
  }
  for (const plant::Controller& controller : plant_.controllers) {
    for (const SegmentMap& segment : controller.io.segments) {
      const std::uint32_t ip = here(segment.address.ip);
      if (ip != segment.address.ip && one_port.contains(segment.address)) continue;
      all[controller.field].segment_ips.push_back(ip);
    }
    for (const DeviceMap& device : controller.io.devices) {
      if (here(device.address.ip) == device.address.ip)
        all[plant_.fields.size()].segment_ips.push_back(device.address.ip);
    }
  }
  for (std::uint32_t index = 0; index < hosts_.size(); ++index) {
    const plant::Host& host = plant_.hosts[index];
    all.push_back({&hosts_[index], host_port(index, network), card, here(host.address.ip),
                   host.link_bits_per_second});
  }
  return all;
}

void Ethernet::build_switch(std::size_t network, const std::vector<Cable>& cables) const {
  quieten_namespace();
  for (const char* family : {"ip", "ip6", "arp"}) {
    tune_network(fmt::format("bridge/bridge-nf-call-{}tables", family), 0);
  }
  const std::string name = fmt::format("switch{}", kSuffixes.at(network));
  const std::uint32_t own_ip = plant_.networks.in(network, kDrillIp);
  std::string links = fmt::format(
      "link set lo up\n"
      "link add {0} address {1} up type bridge stp_state 0 forward_delay 0 mcast_snooping 0\n"
      "address add {2}/{3} dev {0}\n",
      name, mac_of(own_ip), format_ip(own_ip), subnet_bits());
  std::string ports;
  std::string speeds;
  const bool has_stations = plant::has_simulated_stations(plant_);
  std::string owners = fmt::format("{} : {}", format_ip(own_ip), mac_of(own_ip));
  for (const Cable& cable : cables) {
    links += fmt::format(
        "link add {0} mtu {1} master {4} up type veth peer name {5} mtu {1} address {2} netns "
        "{3}\n",
        cable.port, kMtu, mac_of(cable.ip), cable.place->path(), name, cable.card);
    // Frames for a dead host would otherwise be copied to every port, on the sender's CPU. Only
    // PROFINET has MAC addresses that are no port's, and a silent station's may be forgotten.
    ports += fmt::format(
        "link set dev {0} learning {2} flood {3}\n"
        "fdb add {1} dev {0} master static\n",
        cable.port, mac_of(cable.ip), has_stations ? "on" : "off",
        has_stations && cable.place == &devices() ? "on" : "off");
    if (cable.bits_per_second > 0) speeds += limit_speed(cable.port, cable.bits_per_second);
    const auto own = [&](std::uint32_t ip) {
      owners += fmt::format(", {} : {}", format_ip(ip), mac_of(cable.ip));
    };
    own(cable.ip);
    std::ranges::for_each(cable.segment_ips, own);
  }
  tools_.run("ip", links);
  tools_.run("bridge", ports);
  tools_.run("tc", speeds);
  // A request of ARP goes only to the port that can answer it. Copying it to 30 ports would take
  // its sender 100 µs, and a host that starts sends hundreds (journal/ethernet.md).
  tools_.run("nft", fmt::format("table bridge cuts\n"
                                "table bridge requests {{\nchain steering {{\n"
                                "type filter hook prerouting priority 0\n"
                                "meta pkttype broadcast ether daddr set arp daddr ip map {{ {} }}\n"
                                "}}\n}}\n",
                                owners));
}

void Ethernet::connect(const Cable& cable) const {
  const NetNamespace::Visit visit(*cable.place);
  if (cable.bits_per_second > 0) {
    tools_.run("tc", limit_speed(cable.card, cable.bits_per_second) +
                         fmt::format("qdisc add dev {} parent 1:1 pfifo_fast\n", cable.card));
  }
  // Or each packet's sender is looked for among thousands of addresses.
  if (!cable.segment_ips.empty()) tune_network("ipv4/conf/all/accept_local", 1);
  std::string script =
      fmt::format("address add {}/{} dev {}\n", format_ip(cable.ip), subnet_bits(), cable.card);
  for (const std::uint32_t ip : cable.segment_ips) {
    script += fmt::format("address add {}/32 dev {}\n", format_ip(ip), cable.card);
  }
  tools_.run("ip", script + fmt::format("link set lo up\nlink set {} up\n", cable.card));
}

void Ethernet::cut(const Cuts& cuts) {
  std::set<std::string> unplugged;
  std::string rules;
  for (std::size_t network = 0; network < networks(); ++network) {
    for (const auto& [host, cut] : cuts.ports) {
      if (cut == kUnplugged) unplugged.insert(host_port(host, network));
    }
    rules += rules_for(cuts, plant_, network);
  }
  for (const std::size_t network : cuts.switches) {
    for (const Cable& cable : cables(network)) unplugged.insert(cable.port);
  }
  for (const auto& [host, network] : cuts.cables) unplugged.insert(host_port(host, network));
  const auto move_cables = [&](const auto& these, const auto& except, std::string_view state) {
    std::string script;
    for (const std::string& port : these) {
      if (!except.contains(port)) script += fmt::format("link set {} {}\n", port, state);
    }
    if (!script.empty()) tools_.run("ip", script);
  };
  // In this order, nothing passes in between that is cut both before and after.
  move_cables(unplugged, unplugged_, "down");
  if (std::exchange(rules_, rules) != rules) {
    // With no cut there is no chain, which would cost every frame some time.
    const std::string chain =
        rules.empty() ? "" : "chain passing {\ntype filter hook forward priority 0\n" + rules + "}";
    tools_.run("nft", "delete table bridge cuts\ntable bridge cuts {\n" + chain + "\n}\n");
  }
  move_cables(unplugged_, unplugged, "up");
  unplugged_ = std::move(unplugged);
}

}  // namespace vplc::drill
