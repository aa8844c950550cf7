// Writes the reference load, or that load scaled. docs/internals/reference-load.md describes it.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "plant/placement/placement.hpp"

namespace vplc::plant {

enum class IoKind : std::uint8_t { couplers, enip, modbus, profinet };

struct GenerateOptions {
  std::uint32_t hosts = 30;
  /// How many controllers at each period.
  std::string controllers = "2ms=200,10ms=250,100ms=150";
  /// The mean for each period.
  std::uint32_t couplers = 15;
  /// Most couplers to an address.
  std::uint32_t segment = 16;
  std::uint32_t standbys = kDefaultStandbys;
  std::uint64_t seed = 1;
  /// Multiplies every period, and nothing else.
  double stretch = 1;
  /// 0: as many as the plant needs, and at least one for each of `field_addresses`.
  std::uint32_t fields = 0;
  std::uint32_t cores = 1;
  /// 1 or 2.
  std::uint32_t networks = 1;
  /// Machines, used in turn. Empty: loopback addresses that depend on the folder.
  std::vector<std::string> host_addresses;
  std::vector<std::string> field_addresses;
  /// Entries of the [tuning] table, each "key=value".
  std::vector<std::string> tuning;
  /// Links the machines of each line, and gives it a coordinator. It is off because that is no
  /// longer the reference load. Use it to try links. journal/links.md has what they cost.
  bool interlocks = false;
  /// Stock devices take the place of the couplers, and are simulated.
  IoKind io = IoKind::couplers;
  /// Gives the certificate the addresses of the machines' names, where it knows them.
  Resolver resolve = [](const std::string&) { return std::nullopt; };
};

/// Writes plant.toml, programs and keys into `folder`, and returns the path of plant.toml. It
/// replaces only a description that it wrote itself. Throws InputError.
std::filesystem::path generate(const std::filesystem::path& folder, const GenerateOptions& options);

}  // namespace vplc::plant
