// Datagrams as text, for traces.
#pragma once

#include <string>

#include "wire/envelope.hpp"
#include "wire/message.hpp"

namespace vplc::sim {

/// "epoch:cycle".
std::string describe(wire::ScanId scan);
/// Every message in it. Nothing is authenticated.
std::string describe(const wire::Datagram& datagram);

bool carries(const wire::Datagram& datagram, wire::Kind kind);

}  // namespace vplc::sim
