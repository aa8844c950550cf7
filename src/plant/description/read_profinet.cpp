#include "plant/description/read_profinet.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>

#include "base/error.hpp"
#include "base/station_name.hpp"
#include "plant/description/forbid.hpp"

namespace vplc::plant {
namespace {

using std::chrono::milliseconds;

constexpr Duration kLongestUsualCycle = milliseconds(64);
/// Outputs may be two apart, the inputs that vouch for them come one later, and one may be lost.
constexpr int kCyclesPerWatchdog = 4;
constexpr int kPeriodsForTakeover = 4;
/// Every station takes this one.
constexpr int kMostCyclesPerTimeout = 255;
constexpr std::uint16_t kLastSlot = 0x7FFF;
constexpr std::uint16_t kLastSubslot = 0x9FFF;
/// "vp", which is among the addresses that no maker is given.
constexpr std::uint64_t kMacPrefix = 0x7670ULL << 32U;

ProfinetRecord read_record(const Value& value) {
  const Table table = value.table({"index", "data"});
  ProfinetRecord record{static_cast<std::uint16_t>(table.require("index").integer(0, UINT16_MAX))};
  const Value data = table.require("data");
  for (const Value& byte : data.list()) record.data.push_back(byte.integer(0, UINT8_MAX));
  if (record.data.size() > kMaxProfinetRecordBytes)
    data.expected(fmt::format("at most {} bytes", kMaxProfinetRecordBytes));
  return record;
}

/// Each part is a count of bytes, or the type of a number. Gives the bytes of all.
std::uint16_t read_data(const std::vector<Value>& parts, std::vector<Region>& numbers) {
  constexpr std::array<std::uint32_t, 11> kSizes{2, 2, 2, 4, 4, 4, 4, 8, 8, 8, 8};
  std::uint32_t size = 0;
  for (const Value& part : parts) {
    if (part.node().is_string()) {
      numbers.push_back(
          {size, kSizes.at(part.choice({"INT", "UINT", "WORD", "DINT", "UDINT", "DWORD", "REAL",
                                        "LINT", "ULINT", "LWORD", "LREAL"}))});
      size = numbers.back().end();
    } else {
      size += part.integer(0, kMaxCouplerBytes);
    }
    if (size > kMaxCouplerBytes) part.expected(fmt::format("at most {} bytes", kMaxCouplerBytes));
  }
  return size;
}

ProfinetSubmodule read_submodule(const Value& value) {
  const Table table = value.table(
      {"api", "slot", "subslot", "module_id", "submodule_id", "inputs", "outputs", "records"});
  ProfinetSubmodule submodule;
  submodule.slot = table.require("slot").integer(0, kLastSlot);
  submodule.module_id = table.require("module_id").integer(0, UINT32_MAX);
  submodule.submodule_id = table.require("submodule_id").integer(0, UINT32_MAX);
  if (const auto api = table.find("api")) submodule.api = api->integer(0, UINT32_MAX);
  if (const auto place = table.find("subslot")) submodule.subslot = place->integer(1, kLastSubslot);
  submodule.inputs = read_data(table.list("inputs"), submodule.input_numbers);
  submodule.outputs = read_data(table.list("outputs"), submodule.output_numbers);
  for (const Value& record : table.list("records"))
    submodule.records.push_back(read_record(record));
  return submodule;
}

void read_as_stated(const Table& table, ProfinetStation& station) {
  station.vendor_id = table.require("vendor_id").integer(0, UINT16_MAX);
  station.device_id = table.require("device_id").integer(0, UINT16_MAX);
  if (const auto instance = table.find("instance"))
    station.instance = instance->integer(0, UINT16_MAX);
  for (const Value& each : table.require("submodules").list())
    station.submodules.push_back(read_submodule(each));
}

/// `size` is 0 if the coupler states none.
void fit_size(const Value& where, std::uint32_t sum, std::string_view key, std::uint32_t& size) {
  if (size != 0 && size != sum) {
    where.refuse(
        fmt::format("'{}' is {}, but the modules have {} bytes. Leave it out", key, size, sum));
  }
  if (sum > kMaxCouplerBytes) {
    where.refuse(
        fmt::format("a station has at most {} bytes of {}, not {}", kMaxCouplerBytes, key, sum));
  }
  size = sum;
}

void lay_out(const Value& where, ProfinetStation& station, CouplerMap& coupler) {
  std::ranges::stable_sort(station.submodules, {}, [](const ProfinetSubmodule& each) {
    return std::pair(each.slot, each.subslot);
  });
  std::uint32_t inputs = 0;
  std::uint32_t outputs = 0;
  const ProfinetSubmodule* last = nullptr;
  for (const ProfinetSubmodule& each : station.submodules) {
    if (last != nullptr && last->slot == each.slot && last->subslot == each.subslot)
      where.refuse(fmt::format("slot {} subslot {} is described twice", each.slot, each.subslot));
    if (last != nullptr && last->slot == each.slot && last->module_id != each.module_id)
      where.refuse(fmt::format("the submodules of slot {} need one 'module_id'", each.slot));
    inputs += each.inputs;
    outputs += each.outputs;
    last = &each;
  }
  if (inputs + outputs == 0) {
    where.refuse(
        "nothing that is plugged into this station has inputs or outputs. Name its 'modules', and "
        "for a drive a telegram among their 'submodules'");
  }
  fit_size(where, inputs, "inputs", coupler.inputs.size);
  fit_size(where, outputs, "outputs", coupler.outputs.size);
  const std::size_t bytes = std::max(station.frame_bytes(true), station.frame_bytes(false));
  if (bytes > kMaxProfinetFrameBytes) {
    where.refuse(fmt::format("with their status bytes, its modules take {} bytes of a frame's {}",
                             bytes, kMaxProfinetFrameBytes));
  }
}

/// The longest that is no longer than `time`, or else the shortest.
Duration cycle_within(Duration time) {
  return milliseconds(std::bit_floor<std::uint64_t>(std::max<long>(time / milliseconds(1), 1)));
}

/// The station takes no cycle below `least`.
void read_times(const Value& where, const Table& table, Duration period, Duration watchdog,
                Duration least, ProfinetStation& station) {
  // Outputs that the station has dropped by itself must not come on again without a trip.
  const Duration timeout = watchdog + kWatchdogPeriods * period;
  const std::optional<Value> stated = table.find("cycle");
  if (stated) {
    station.cycle = stated->duration(least, kLongestProfinetCycle);
    if (station.cycle != cycle_within(station.cycle))
      stated->expected(R"(a power of two of milliseconds, such as "4ms" or "8ms")");
  } else {
    station.cycle = cycle_within(std::min(period / 2, kLongestUsualCycle));
    while (station.cycle < kLongestProfinetCycle &&
           (station.cycle < least || station.cycle * kMostCyclesPerTimeout < timeout)) {
      station.cycle *= 2;
    }
  }
  const Duration needed = kCyclesPerWatchdog * station.cycle + kPeriodsForTakeover * period;
  if (watchdog < needed) {
    stated.value_or(where).refuse(fmt::format(
        "a 'cycle' of {} needs a 'watchdog' of at least {}, and not {}: that is four cycles, and "
        "four periods for a takeover",
        format_duration(station.cycle), format_duration(needed), format_duration(watchdog)));
  }
  const auto cycles = (timeout - Duration(1)) / station.cycle + 1;
  if (cycles * station.cycle > kLongestProfinetTimeout) {
    where.refuse(fmt::format(
        "a station waits for at most {}, but must wait for {}, which is two periods more than its "
        "'watchdog', in whole cycles. Shorten 'watchdog' or the period",
        format_duration(kLongestProfinetTimeout), format_duration(cycles * station.cycle)));
  }
  if (cycles > kMostCyclesPerTimeout) {
    stated.value_or(where).refuse(
        fmt::format("a station waits for at most {} cycles, but must wait for {}, which is two "
                    "periods more than its 'watchdog'. Lengthen 'cycle', or shorten 'watchdog'",
                    kMostCyclesPerTimeout, format_duration(timeout)));
  }
  station.hold_factor = cycles;
}

NamedAddress read_address(const Value& value) {
  in_addr parsed{};
  const std::uint32_t ip =
      inet_pton(AF_INET, value.text().c_str(), &parsed) == 1 ? ntohl(parsed.s_addr) : 0;
  if (ip == 0 || ip >= INADDR_UNSPEC_GROUP)
    value.expected(R"(an IPv4 address with no port, such as "10.0.1.50")");
  return {ip, kProfinetPort};
}

std::uint64_t read_mac(const Value& value) {
  const std::uint64_t mac = parse_mac(value.text()).value_or(0);
  if (mac == 0 || (mac >> 40U & 1U) != 0)
    value.expected(R"(a spare unicast MAC address, such as "76:70:00:00:00:01")");
  return mac;
}

}  // namespace

DeviceMap read_profinet(const Value& value, const Controller& controller, const GsdmlFiles& files,
                        CouplerMap& coupler) {
  value.require_rules(controller.dialect.rules, Level::k0_8);
  const Table table =
      value.table({"station", "address", "cycle", "controller_mac", "vendor_id", "device_id",
                   "instance", "submodules", "gsdml", "access_point", "modules"});
  const Value name = table.require("station");
  if (!is_station_name(name.text())) name.expected(kStationNameRule);
  ProfinetStation station{.name = name.text(), .controller_mac = kMacPrefix | controller.id};
  if (const auto mac = table.find("controller_mac")) station.controller_mac = read_mac(*mac);
  Duration least = milliseconds(1);
  if (table.find("gsdml")) {
    forbid(table, {"vendor_id", "device_id", "instance", "submodules"},
           "comes from the GSDML file: leave it out, and name the 'modules'");
    least = read_from_gsdml(*value.node().as_table(), files, station);
  } else {
    forbid(table, {"access_point", "modules"}, "needs a 'gsdml' file");
    read_as_stated(table, station);
  }
  lay_out(value, station, coupler);
  read_times(value, table, controller.period, coupler.watchdog, least, station);
  const Duration cycle = station.cycle;
  return {.address = read_address(table.require("address")),
          .poll = cycle,
          .profinet = std::move(station)};
}

void check_profinet_stations(const Plant& plant) {
  std::map<std::uint32_t, std::string> addresses;
  std::map<std::string, std::string> names;
  std::map<std::uint64_t, std::string> macs;
  for (const Host& host : plant.hosts) addresses.emplace(host.address.ip, "the host " + host.name);
  for (const Controller& controller : plant.controllers) {
    for (const DeviceMap& device : controller.io.devices) {
      if (device.enip) addresses.emplace(device.enip->originator, "an 'originator'");
    }
  }
  for (const Controller& controller : plant.controllers) {
    const auto refuse = [&](std::string_view what, std::string_view one, std::string_view other) {
      throw InputError(fmt::format("{}:{}: {} belongs to both {} and {}", plant.file.string(),
                                   controller.source_line, what, one, other));
    };
    for (const DeviceMap& device : controller.io.devices) {
      if (!device.profinet) continue;
      const std::string own = controller.name + '/' + controller.io.couplers[device.coupler].name;
      const std::string& name = device.profinet->name;
      const std::uint64_t mac = device.profinet->controller_mac;
      if (!addresses.emplace(device.address.ip, own).second)
        refuse("the address " + format_ip(device.address.ip), own, addresses[device.address.ip]);
      if (!names.emplace(name, own).second) refuse("the station name " + name, own, names[name]);
      if (macs.emplace(mac, controller.name).first->second != controller.name)
        refuse("the 'controller_mac' " + format_mac(mac), controller.name, macs[mac]);
    }
  }
}

}  // namespace vplc::plant
