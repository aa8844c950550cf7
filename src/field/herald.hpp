// A field that cannot read the revisions goes on writing to the devices of a controller that has
// moved. The controller's new field has its key too, and tells the old one.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "net/udp_socket.hpp"
#include "plant/plant.hpp"

namespace vplc::field {

/// As deploy::Revision::former_segments.
using FormerSegments = std::map<std::string, std::set<std::pair<std::uint32_t, std::uint16_t>>>;

class Herald {
 public:
  Herald(std::string field, bool loopback_only);

  /// Call with each new revision.
  void follow(const plant::Plant& plant, std::uint64_t revision, const FormerSegments& former);
  /// Call now and then. It speaks only for the controllers, by id, that are known to be here.
  void tell(const std::function<bool(std::uint32_t)>& is_here);

 private:
  struct Errand {
    std::string controller;
    std::uint32_t id = 0;
    wire::Envelope envelope;
  };

  std::string field_;
  bool loopback_only_;
  std::filesystem::path key_file_;
  std::uint64_t revision_ = 0;
  std::vector<Errand> errands_;
  std::optional<net::UdpSocket> socket_;
  Instant next_{};
};

}  // namespace vplc::field
