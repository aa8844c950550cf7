#include "plant/address_book.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netdb.h>

#include <cstring>

#include "base/number.hpp"

namespace vplc::plant {

std::optional<std::uint32_t> resolve_by_system(const std::string& name) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  const int error = getaddrinfo(name.c_str(), nullptr, &hints, &found);
  // No mistake in the description, so a service manager should try again.
  if (error == EAI_AGAIN) {
    throw std::runtime_error(fmt::format("cannot look up '{}': {}", name, gai_strerror(error)));
  }
  if (error != 0) return std::nullopt;
  sockaddr_in address{};
  std::memcpy(&address, found->ai_addr, sizeof address);
  freeaddrinfo(found);
  return ntohl(address.sin_addr.s_addr);
}

Address AddressBook::read(const Value& value) {
  const std::string& text = value.text();
  const std::size_t colon = text.find(':');
  const std::uint16_t port = parse_number<std::uint16_t>(text.substr(colon + 1)).value_or(0);
  if (colon == 0 || colon == std::string::npos || port == 0) {
    value.expected(R"(an IPv4 address or a name, and a port, such as "10.0.0.5:4000")");
  }
  return {ip_of(value, text.substr(0, colon)), port};
}

Address AddressBook::claim_unit(const Value& value, std::uint8_t unit) {
  const Address address = read(value);
  const auto [entry, fresh] = unit_claimed_on_line_.emplace(std::pair(address, unit), value.line());
  if (!fresh) {
    value.refuse(fmt::format("unit {} at {} is already a coupler on line {}", unit, value.text(),
                             entry->second));
  }
  return address;
}

Address AddressBook::claim(const Value& value, std::uint32_t ports) {
  const Address first = read(value);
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
  return first;
}

std::uint32_t AddressBook::ip_of(const Value& value, const std::string& machine) {
  if (const auto known = ips_.find(machine); known != ips_.end()) return known->second;
  std::optional<std::uint32_t> ip;
  // The system's resolver would read a mistyped "10.0.5" as 10.0.0.5, and "010" as 8.
  if (machine.find_first_not_of("0123456789.") == std::string::npos) {
    in_addr parsed{};
    if (inet_pton(AF_INET, machine.c_str(), &parsed) == 1) ip = ntohl(parsed.s_addr);
  } else {
    ip = resolve_(machine);
  }
  if (!ip) value.refuse(fmt::format("'{}' is not an IPv4 address or a known name", machine));
  if (*ip == INADDR_ANY || *ip >= INADDR_UNSPEC_GROUP) {
    value.refuse(fmt::format("'{}' is not the address of one machine", machine));
  }
  return ips_[machine] = *ip;
}

}  // namespace vplc::plant
