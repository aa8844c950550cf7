// A field that cannot read the revisions goes on writing to the devices of a controller that has
// moved or was removed. Whoever has that controller's key too tells it.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "net/udp_socket.hpp"
#include "plant/plant.hpp"

namespace vplc::field {

/// As deploy::Revision::former_segments.
using FormerSegments = std::map<std::string, std::set<std::pair<std::uint32_t, std::uint16_t>>>;
/// By a controller's name. Nothing for one that the herald may not speak for.
using KeyOf = std::function<std::optional<Key>(const std::string&)>;

class Herald {
 public:
  explicit Herald(bool loopback_only) : loopback_only_(loopback_only) {}

  /// Call with each new revision.
  void follow(std::uint64_t revision, const FormerSegments& former);
  /// Call now and then.
  void tell(const KeyOf& key_of);

 private:
  bool loopback_only_;
  std::uint64_t revision_ = 0;
  /// By the controller's name, one for each address.
  std::map<std::string, std::vector<wire::Envelope>> errands_;
  std::optional<net::UdpSocket> socket_;
  Instant next_{};
};

}  // namespace vplc::field
