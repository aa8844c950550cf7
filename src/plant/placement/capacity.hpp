// Predicts what a plant asks of each host's cores and link, with all hosts up and with any one
// gone. The costs are those of costs.hpp.
#pragma once

#include <map>

#include "plant/placement/costs.hpp"

namespace vplc::plant {

/// Shares of what there is: 1 is full.
struct Usage {
  double cpu = 0;   ///< Of its busiest core.
  double link = 0;  ///< In the busier direction.
  /// The cores that its stock devices take besides, which may be any of the machine's.
  double devices = 0;
  /// Of the part of the link that one lane may fill with large records and links.
  double lanes_link = 0;
};

/// What a message calls each resource that can run out.
inline constexpr std::array kResources{
    std::pair{&Usage::cpu, "its busiest core"}, std::pair{&Usage::link, "its link"},
    std::pair{&Usage::lanes_link, "the part of its link that one thread may fill"}};

/// Above this, queues make scans late well before the resource is full.
inline constexpr double kComfortable = 0.7;

struct HostLoad {
  std::array<double, kMaxCores> cores{};
  double bits_out = 0;
  double bits_in = 0;
  double devices = 0;
  /// By period class, the most that a lane takes besides its copies.
  std::array<double, kPeriodClasses> lanes{};
  /// By lane, its Work::paced_bits.
  std::map<std::uint32_t, double> paced_bits;

  /// Adds that work of the controller on this host, times `sign`.
  void add(const Plant& plant, std::uint32_t host, const Controller& controller, const Work& work,
           double sign = 1);
  [[nodiscard]] Usage usage(const Host& host) const;
};

struct HostForecast {
  std::uint32_t primaries = 0;
  std::uint32_t standbys = 0;
  Usage usual;
  /// The highest of each, whichever other host is gone.
  Usage worst;
};

/// By host. Each controller's `scan_cost` and `scan_bytes` must have been given or measured.
std::vector<HostForecast> forecast(const Plant& plant);

/// Only HostForecast::usual, which takes a fifth of the time.
std::vector<Usage> usual_usage(const Plant& plant);

/// By name, the controllers whose `scan_cost` is longer than the period of another on their lane,
/// each with a line that says so.
std::map<std::string, std::string> blocking_scans(const Plant& plant);

/// What to add to a line that says that this host has too much to do. It may be empty.
std::string_view how_to_relieve(const Plant& plant, std::size_t host);

struct Assessment {
  /// With any one host gone, every controller still has a host and time to run.
  bool fits = true;
  /// Why the plant cannot keep its periods.
  std::vector<std::string> overloads;
  std::vector<std::string> warnings;
};

/// `longest_scans` has, by controller, the longest that was measured, if any was.
Assessment assess(const Plant& plant, const std::vector<HostForecast>& hosts,
                  std::span<const Duration> longest_scans = {});

}  // namespace vplc::plant
