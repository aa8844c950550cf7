#include "plant/description/read_enip.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>

#include "base/coupler_identity.hpp"
#include "base/error.hpp"
#include "plant/description/forbid.hpp"
#include "plant/eds/offer.hpp"

namespace vplc::plant {
namespace {

using std::chrono::milliseconds;

constexpr Duration kShortestRpi = milliseconds(2);
constexpr Duration kLongestUsualRpi = milliseconds(100);
constexpr Duration kLongestRpi = std::chrono::seconds(10);
/// Outputs may be two apart, the inputs that vouch for them come one later, and one may be lost.
constexpr int kRpisPerWatchdog = 4;
constexpr int kPeriodsForTakeover = 4;
constexpr int kMostRpisPerTimeout = 4 << kLastEnipTimeoutCode;
/// Forward_Open has nine bits for a size, which includes the count and any header.
constexpr std::uint32_t kMostBytes = 505;

std::optional<Bytes> read_config(const Table& table) {
  if (!table.find("config")) return std::nullopt;
  Bytes bytes;
  for (const Value& byte : table.list("config")) bytes.push_back(byte.integer(0, UINT8_MAX));
  return bytes;
}

eds::Offer offer_in_file(const Value& name, const Table& table, const EdsFiles& files,
                         Level rules) {
  forbid(table,
         {"input_assembly", "output_assembly", "config_assembly", "input_header", "output_header"},
         "comes from the EDS file: leave it out, or choose another 'connection'");
  eds::Choices choices{.config = read_config(table)};
  if (const auto flag = table.find("multicast"))
    choices.multicast = rules >= Level::k0_9 && flag->boolean();
  if (const auto connection = table.find("connection")) choices.connection = connection->text();
  if (const auto parameters = table.find("parameters")) {
    if (!parameters->node().is_table()) parameters->expected("a table");
    for (const auto& [key, node] : *parameters->node().as_table())
      choices.parameters[std::string(key.str())] = Value(node, key.str()).number(-1e15, 1e15);
  }
  try {
    if (!files.contains(name.text())) throw InputError("the description has no copy of it");
    return eds::find_offer(files.at(name.text()), choices);
  } catch (const InputError& error) {
    name.refuse(fmt::format("{}: {}", name.text(), error.what()));
  }
}

eds::Offer offer_as_stated(const Table& table, const CouplerMap& coupler) {
  forbid(table, {"connection", "parameters"}, "needs an 'eds' file");
  eds::Offer offer{{coupler.outputs.size, coupler.outputs.size > 0},
                   {coupler.inputs.size, false},
                   {0x20, 4},
                   read_config(table).value_or(Bytes())};
  const auto add = [&](std::uint8_t segment, const Value& value) {
    const auto number = value.integer(1, UINT16_MAX);
    const auto low = static_cast<std::uint8_t>(number);
    const auto high = static_cast<std::uint8_t>(number >> 8);
    std::ranges::copy(high == 0 ? Bytes{segment, low} : Bytes{++segment, 0, low, high},
                      std::back_inserter(offer.path));
  };
  if (table.find("config_assembly") || !offer.config.empty())
    add(0x24, table.require("config_assembly"));
  add(0x2C, table.require("output_assembly"));
  add(0x2C, table.require("input_assembly"));
  if (const auto flag = table.find("output_header")) offer.outputs.has_header = flag->boolean();
  if (const auto flag = table.find("input_header")) offer.inputs.has_header = flag->boolean();
  return offer;
}

/// `size` is 0 if the coupler states none.
void fit_size(const Value& where, std::uint32_t offered, std::string_view key,
              std::uint32_t& size) {
  if (size != 0 && size != offered) {
    where.refuse(
        fmt::format("'{}' is {}, but the EDS file gives {} bytes. Leave it out, and set any "
                    "size in 'parameters'",
                    key, size, offered));
  }
  if (offered > kMostBytes)
    where.refuse(
        fmt::format("an adapter has at most {} bytes of {}, not {}", kMostBytes, key, offered));
  size = offered;
}

Bytes path_with_config(const Value& where, const eds::Offer& offer) {
  Bytes path = offer.path;
  if (const std::size_t words = (offer.config.size() + 1) / 2; words > 0) {
    path.push_back(0x80);
    path.push_back(words);
    std::ranges::copy(offer.config, std::back_inserter(path));
    if (path.size() % 2 != 0) path.push_back(0);
  }
  if (path.size() > kMaxEnipPathBytes) {
    where.refuse(fmt::format("its configuration is {} bytes too long for a Forward_Open",
                             path.size() - kMaxEnipPathBytes));
  }
  return path;
}

void read_times(const Value& where, const Table& table, const eds::Offer& offer, EnipOwner owner,
                Duration watchdog, EnipConnection& connection) {
  // Outputs that the adapter has dropped by itself must not come on again without a trip.
  const Duration timeout = watchdog + kWatchdogPeriods * owner.period;
  const Duration least = std::max(kShortestRpi, offer.shortest_rpi);
  const Duration most = std::max(least, std::min(kLongestRpi, offer.longest_rpi));
  const Duration usual = std::max(floor<milliseconds>(std::min(owner.period / 2, kLongestUsualRpi)),
                                  ceil<milliseconds>(timeout / kMostRpisPerTimeout));
  const std::optional<Value> stated = table.find("rpi");
  connection.rpi = stated ? floor<std::chrono::microseconds>(stated->duration(least, most))
                          : std::clamp(usual, least, most);
  const Duration needed = kRpisPerWatchdog * connection.rpi +
                          (owner.is_direct ? kPeriodsForTakeover : 0) * owner.period;
  if (watchdog < needed) {
    stated.value_or(where).refuse(fmt::format(
        "an 'rpi' of {} needs a 'watchdog' of at least {}, and not {}: that is four RPIs{}",
        format_duration(connection.rpi), format_duration(needed), format_duration(watchdog),
        owner.is_direct ? ", and four periods for a takeover" : ""));
  }
  if (timeout > kMostRpisPerTimeout * connection.rpi) {
    stated.value_or(where).refuse(
        fmt::format("an adapter waits for at most {} RPIs, but must wait for {}, which is two "
                    "periods more than "
                    "its 'watchdog'. Lengthen 'rpi', or shorten 'watchdog'",
                    kMostRpisPerTimeout, format_duration(timeout)));
  }
  while (connection.timeout() < timeout) ++connection.timeout_code;
}

std::uint32_t read_originator(const Value& where, const Table& table, const NamedAddress& adapter) {
  const std::optional<Value> value = table.find("originator");
  if (!value) {
    where.refuse(
        "enip needs 'originator': a spare IPv4 address in the adapter's network, which moves with "
        "the primary");
  }
  if (value->text() == "host") return 0;
  in_addr parsed{};
  const std::uint32_t ip =
      inet_pton(AF_INET, value->text().c_str(), &parsed) == 1 ? ntohl(parsed.s_addr) : 0;
  if (ip == 0 || ip >= INADDR_UNSPEC_GROUP)
    value->expected(R"(an IPv4 address with no port, such as "10.0.1.200", or "host")");
  if (!adapter.is_unresolved() && is_loopback({ip}) != is_loopback(adapter))
    value->expected("in the adapter's network");
  return ip;
}

}  // namespace

DeviceMap read_enip(const Value& value, EnipOwner owner, const EdsFiles& files, CouplerMap& coupler,
                    AddressBook& addresses) {
  const Table table =
      value.table({"address", "originator", "rpi", "eds", "connection", "parameters", "config",
                   "input_assembly", "output_assembly", "config_assembly", "input_header",
                   "output_header", "multicast"});
  DeviceMap device;
  device.address = addresses.claim_unit(table.require("address"), device.unit);
  const std::optional<Value> file = table.find("eds");
  const eds::Offer offer =
      file ? offer_in_file(*file, table, files, owner.rules) : offer_as_stated(table, coupler);
  if (file && offer.inputs.bytes + offer.outputs.bytes == 0)
    file->refuse("this connection has no inputs or outputs: set its sizes in 'parameters'");
  fit_size(value, offer.inputs.bytes, "inputs", coupler.inputs.size);
  fit_size(value, offer.outputs.bytes, "outputs", coupler.outputs.size);
  if (!owner.is_direct) forbid(table, {"originator"}, "is only for a [[controller.device]]");
  device.enip = {.originator = owner.is_direct ? read_originator(value, table, device.address) : 0,
                 .path = path_with_config(value, offer),
                 .has_output_header = offer.outputs.has_header,
                 .has_input_header = offer.inputs.has_header};
  if (const auto flag = table.find("multicast")) {
    flag->require_rules(owner.rules, Level::k0_8);
    device.enip->multicast = flag->boolean();
    if (device.enip->multicast && device.enip->originator == 0)
      flag->refuse("'multicast' is for the standbys of an 'originator' that moves: leave it out");
  }
  read_times(value, table, offer, owner, coupler.watchdog, *device.enip);
  device.poll = device.enip->rpi;
  return device;
}

void check_enip_addresses(const Plant& plant) {
  std::map<std::uint32_t, std::string> users;
  std::set<std::uint32_t> adapters;
  for (const Host& host : plant.hosts) users.emplace(host.address.ip, "the host " + host.name);
  for (const Controller& controller : plant.controllers) {
    for_each_address(controller.io, [&](Address address) {
      users.try_emplace(address.ip, "a device or segment of " + controller.name);
    });
  }
  for (const Host& host : plant.hosts) {
    if (const auto twin = plant.networks.twin(host.address))
      users.emplace(twin->ip, "the host " + host.name);
  }
  for (const Subnet& subnet : plant.networks.subnets) {
    users.emplace(subnet.first, "its whole network");
    users.emplace(subnet.first | ~subnet.mask, "its whole network");
  }
  for (const Controller& controller : plant.controllers) {
    const auto refuse = [&](const std::string& cause) {
      throw InputError(
          fmt::format("{}:{}: {}", plant.file.string(), controller.source_line, cause));
    };
    for (const DeviceMap& device : controller.io.devices) {
      if (!device.enip) continue;
      if (!device.address.is_unresolved() && !adapters.insert(device.address.ip).second)
        refuse(fmt::format("the adapter at {} is described twice", format_ip(device.address.ip)));
      const std::uint32_t ip = device.enip->originator;
      const std::string own = "the controller " + controller.name;
      if (ip == 0 || users.emplace(ip, own).first->second == own) continue;
      refuse(fmt::format("its 'originator' must be a spare address, but {} belongs to {}",
                         format_ip(ip), users[ip]));
    }
  }
}

}  // namespace vplc::plant
