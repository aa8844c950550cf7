// What a PROFINET station is known by: its name and its MAC address.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace vplc {

bool is_station_name(std::string_view name);
inline constexpr std::string_view kStationNameRule =
    R"(a station name such as "valves-1": small letters, digits, and inner hyphens and dots, )"
    R"(but not like "port-001" or an IP address)";

/// As in "76:70:00:00:00:01". The first byte is bits 40 to 47. Hyphens may stand for the colons.
std::optional<std::uint64_t> parse_mac(std::string_view text);
std::string format_mac(std::uint64_t mac);

}  // namespace vplc
