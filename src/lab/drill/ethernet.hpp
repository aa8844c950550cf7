// A plant network inside this machine: a namespace for each host and field, each with a cable to a
// switch, or to each of two. A switch is in the drill's own namespace, which has no way to any
// other network.
#pragma once

#include <set>

#include "lab/drill/net_namespace.hpp"
#include "lab/drill/net_tools.hpp"
#include "lab/drill/scratch.hpp"

namespace vplc::drill {

/// What does not pass at one host's port. With all four, its cable is out.
struct PortCuts {
  bool to_hosts = false;
  bool from_hosts = false;
  bool to_field = false;
  bool from_field = false;

  bool operator==(const PortCuts&) const = default;
};

inline constexpr PortCuts kUnplugged{true, true, true, true};

struct Cuts {
  /// By host. One that is left out has none.
  std::map<std::uint32_t, PortCuts> ports;
  /// By host, the percentages that are lost on the way to simulated stock devices, and from them.
  std::map<std::uint32_t, std::pair<double, double>> device_losses;
  /// Addresses of segments at which nothing answers, not even to ARP.
  std::set<std::uint32_t> dark;
  /// Dark segments whose group has others that are not, by controller's id and post. They share a
  /// port of the switch with those, so it can only drop their replies.
  std::set<std::pair<std::uint32_t, std::size_t>> mute;
  /// The networks whose switch is dead.
  std::set<std::size_t> switches;
  /// Single cables that are out, by host and network.
  std::set<std::pair<std::uint32_t, std::size_t>> cables;
};

class Ethernet {
 public:
  /// Moves this process, which must have one thread, to the switch for good. Throws InputError for
  /// a plant that does not suit, and std::runtime_error for rights or tools that are missing.
  explicit Ethernet(const plant::Plant& described, bool xdp = false);

  /// Hosts and fields are to use AF_XDP on their links.
  [[nodiscard]] bool xdp() const { return xdp_; }

  /// The described plant with its addresses on this network.
  [[nodiscard]] const plant::Plant& plant() const { return plant_; }
  [[nodiscard]] const NetNamespace& host(std::uint32_t index) const { return hosts_.at(index); }
  [[nodiscard]] const NetNamespace& field(std::uint32_t index) const { return fields_.at(index); }
  /// For the simulated stock devices, which the plant must have.
  [[nodiscard]] const NetNamespace& devices() const { return fields_.at(plant_.fields.size()); }

  /// What each machine calls its ports, by network.
  [[nodiscard]] std::vector<std::string> cards() const;

  /// Replaces all cuts. They are in force when it returns, after some milliseconds.
  void cut(const Cuts& cuts);

 private:
  struct Cable;

  [[nodiscard]] std::size_t networks() const { return plant_.networks.are_two() ? 2 : 1; }
  [[nodiscard]] std::size_t subnet_bits() const { return kTestNetworkBits + networks() - 1; }
  [[nodiscard]] std::vector<Cable> cables(std::size_t network) const;
  void build_switch(std::size_t network, const std::vector<Cable>& cables) const;
  void connect(const Cable& cable) const;

  bool xdp_;
  Scratch folder_;
  NetTools tools_;
  plant::Plant plant_;
  std::vector<NetNamespace> hosts_;
  /// To the switch, the simulated stock devices are one more field.
  std::vector<NetNamespace> fields_;
  /// By the names of their ports.
  std::set<std::string> unplugged_;
  std::string rules_;
};

}  // namespace vplc::drill
