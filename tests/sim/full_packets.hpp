#pragma once

#include "lab/sim/world.hpp"

namespace vplc::sim {

/// What a port with too small an MTU drops on that path.
inline Path full_packets(const Path& path) {
  return [path](const Packet& packet) { return path(packet) && packet.datagram.size > 1300; };
}

}  // namespace vplc::sim
