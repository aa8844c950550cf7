#include "plant/description/address_book.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netdb.h>

#include <cstring>
#include <future>
#include <mutex>
#include <set>

#include "base/number.hpp"
#include "base/parallel.hpp"
#include "plant/description/awaited_address.hpp"
#include "plant/description/hasty_lookups.hpp"

namespace vplc::plant {
namespace {

constexpr Duration kHastyPatience = std::chrono::milliseconds(500);
constexpr std::size_t kMostLookupsAtOnce = 64;

enum class Haste : std::uint8_t { none, hasty, given_up };
thread_local Haste haste = Haste::none;

struct Lookup {
  /// Of getaddrinfo.
  int error = 0;
  std::uint32_t ip = 0;
};

Lookup ask_system(const std::string& name, std::uint32_t preferred = 0) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(name.c_str(), nullptr, &hints, &found)) return {error};
  Lookup lookup;
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next) {
    sockaddr_in address{};
    std::memcpy(&address, each->ai_addr, sizeof address);
    const std::uint32_t ip = ntohl(address.sin_addr.s_addr);
    if (each == found || ip == preferred) lookup.ip = ip;
  }
  freeaddrinfo(found);
  return lookup;
}

Lookup ask_hastily(const std::string& name) {
  if (haste == Haste::hasty) {
    std::packaged_task<Lookup()> task([name] { return ask_system(name); });
    std::future<Lookup> answer = task.get_future();
    // The call cannot be interrupted, and touches nothing of ours.
    std::thread(std::move(task)).detach();
    if (answer.wait_for(kHastyPatience) == std::future_status::ready) return answer.get();
    haste = Haste::given_up;
  }
  return {EAI_AGAIN};
}

bool is_of_one_machine(std::uint32_t ip) {
  return ip != INADDR_ANY && ip < INADDR_UNSPEC_GROUP;
}

std::pair<std::string, std::uint16_t> machine_and_port(const Value& value) {
  const std::string& text = value.text();
  const std::size_t colon = text.find(':');
  const std::uint16_t port = parse_number<std::uint16_t>(text.substr(colon + 1)).value_or(0);
  if (colon == 0 || colon == std::string::npos || port == 0) {
    value.expected(R"(an IPv4 address or a name, and a port, such as "10.0.0.5:4000")");
  }
  return {text.substr(0, colon), port};
}

}  // namespace

std::optional<std::uint32_t> resolve_afresh(const std::string& name, std::uint32_t preferred) {
  const auto [error, ip] = ask_system(name, preferred);
  return error == 0 && is_of_one_machine(ip) ? std::optional(ip) : std::nullopt;
}

std::optional<std::uint32_t> resolve_by_system(const std::string& name) {
  const auto [error, ip] = haste == Haste::none ? ask_system(name) : ask_hastily(name);
  // A running host must not drop a live partner because a name server has failed.
  static std::mutex mutex;
  // It is never destroyed, since a look-up may still be under way as the process ends.
  static auto& last_known = *new std::map<std::string, std::uint32_t>;
  const std::scoped_lock lock(mutex);
  if (error != 0 && last_known.contains(name)) return last_known[name];
  // No mistake in the description, so a service manager should try again.
  if (error == EAI_AGAIN) {
    throw std::runtime_error(fmt::format("cannot look up '{}': {}", name, gai_strerror(error)));
  }
  if (error != 0) return std::nullopt;
  return last_known[name] = ip;
}

bool has_hasty_lookups() {
  return haste != Haste::none;
}

Plant with_hasty_lookups(const std::function<Plant()>& load) {
  struct Scope {
    Scope() { haste = Haste::hasty; }
    ~Scope() { haste = Haste::none; }
  } const scope;
  Plant plant = load();
  if (haste != Haste::given_up) return plant;
  std::vector<Host*> unresolved;
  for (Host& host : plant.hosts) {
    if (host.is_unresolved()) unresolved.push_back(&host);
  }
  const auto resolve = [&](std::size_t at) {
    const auto ip = try_to_resolve(resolve_by_system, unresolved[at]->machine);
    if (ip && is_of_one_machine(*ip)) unresolved[at]->address.ip = *ip;
  };
  in_parallel(unresolved.size(), resolve, kMostLookupsAtOnce);
  return plant;
}

std::optional<std::uint32_t> try_to_resolve(const Resolver& resolve, const std::string& name) {
  try {
    return resolve(name);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

std::set<std::string> unresolved_names(const Plant& plant) {
  std::set<std::string> names;
  for (const Host& host : plant.hosts) {
    if (host.is_unresolved()) names.insert(host.machine);
  }
  for (const Controller& each : plant.controllers) names.merge(vplc::unresolved_names(each.io));
  return names;
}

std::map<std::string, std::uint32_t> resolve_again(const Plant& plant, const Resolver& resolve) {
  std::map<std::string, std::uint32_t> found;
  for (const std::string& name : unresolved_names(plant)) {
    const std::optional<std::uint32_t> ip = try_to_resolve(resolve, name);
    if (ip && is_of_one_machine(*ip)) found[name] = *ip;
  }
  return found;
}

std::optional<std::uint32_t> moved_address(const Host& host) {
  if (host.machine.empty() || host.is_unresolved()) return std::nullopt;
  const std::optional<std::uint32_t> ip = try_to_resolve(resolve_by_system, host.machine);
  return ip && *ip != host.address.ip && is_of_one_machine(*ip) ? ip : std::nullopt;
}

void set_addresses(Plant& plant, const std::map<std::string, std::uint32_t>& by_name) {
  for (Host& host : plant.hosts) {
    if (by_name.contains(host.machine)) host.address.ip = by_name.at(host.machine);
  }
  const auto set = [&](NamedAddress& address) {
    if (address.is_unresolved() && by_name.contains(address.machine))
      address.ip = by_name.at(address.machine);
  };
  for (Controller& controller : plant.controllers) for_each_address(controller.io, set);
  std::ranges::for_each(plant.one_port, set);
}

NamedAddress AddressBook::read(const Value& value) {
  const auto [machine, port] = machine_and_port(value);
  return {{ip_of(value, machine), port}, is_numeric(machine) ? "" : machine};
}

Address AddressBook::key_of(const NamedAddress& address) const {
  return {address.is_unresolved() ? unresolved_.at(address.machine) : networks_.in(0, address.ip),
          address.port};
}

void AddressBook::claim_for(Host& host, const Value& value) {
  const NamedAddress first = claim(value, host.lanes());
  if (networks_.are_two() && first.machine.empty() && !networks_.index_of(first.ip)) {
    value.refuse(fmt::format("a host's address must be in {} or {}, which are the `networks`",
                             format_subnet(networks_.subnets[0]),
                             format_subnet(networks_.subnets[1])));
  }
  host.address = {first.ip, first.port};
  host.machine = first.machine;
}

NamedAddress AddressBook::claim_unit(const Value& value, std::uint8_t unit) {
  NamedAddress address = read(value);
  const auto [entry, fresh] =
      unit_claimed_on_line_.emplace(std::pair(key_of(address), unit), value.line());
  if (!fresh) {
    value.refuse(fmt::format("unit {} at {} is already a coupler on line {}", unit, value.text(),
                             entry->second));
  }
  return address;
}

NamedAddress AddressBook::claim_second(const Value& value, std::uint8_t unit,
                                       const NamedAddress& first) {
  const NamedAddress second = read(value);
  return networks_.twin(first) == Address{second.ip, second.port} ? second
                                                                  : claim_unit(value, unit);
}

NamedAddress AddressBook::claim(const Value& value, std::uint32_t ports) {
  NamedAddress first = read(value);
  take_ports(value, key_of(first), ports);
  return first;
}

NamedAddress AddressBook::claim_segment(const Table& segment) {
  NamedAddress address = claim(segment.require("address"), 1);
  if (const auto flag = segment.find("one_port"); flag && flag->boolean())
    one_port_.push_back(address);
  return address;
}

void AddressBook::take_ports(const Value& value, Address first, std::uint32_t ports) {
  if (first.port + ports - 1 > UINT16_MAX) {
    value.refuse(fmt::format("the {} ports from {} on do not all exist", ports, first.port));
  }
  for (Address address = first; ports > 0; --ports, ++address.port) {
    const auto [entry, fresh] = claimed_on_line_.emplace(address, value.line());
    if (fresh) continue;
    value.refuse(
        fmt::format("port {} of {} is already used on line {} (a host uses {} ports for each core)",
                    address.port, value.text().substr(0, value.text().find(':')), entry->second,
                    kPeriodClasses));
  }
}

std::uint32_t AddressBook::ip_of(const Value& value, const std::string& machine) {
  if (const auto known = ips_.find(machine); known != ips_.end()) return known->second;
  std::optional<std::uint32_t> ip;
  // The system's resolver would read a mistyped "10.0.5" as 10.0.0.5, and "010" as 8.
  if (is_numeric(machine)) {
    in_addr parsed{};
    if (inet_pton(AF_INET, machine.c_str(), &parsed) != 1) {
      value.refuse(fmt::format("'{}' is not an IPv4 address", machine));
    }
    ip = ntohl(parsed.s_addr);
  } else {
    ip = try_to_resolve(resolve_, machine);
  }
  if (!ip) {
    unresolved_.emplace(machine, INADDR_UNSPEC_GROUP + unresolved_.size());
  } else if (!is_of_one_machine(*ip)) {
    value.refuse(fmt::format("'{}' is not the address of one machine", machine));
  }
  return ips_[machine] = ip.value_or(0);
}

}  // namespace vplc::plant
