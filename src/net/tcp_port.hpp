#pragma once

#include "base/address.hpp"
#include "os/descriptor.hpp"

namespace vplc::net {

/// A listening socket that does not block. Port 0 is replaced with the one that the kernel chose.
/// If `shared`, this user's other processes may listen there too. Throws std::system_error.
os::Descriptor listen_on(Address& address, bool shared = false);

}  // namespace vplc::net
