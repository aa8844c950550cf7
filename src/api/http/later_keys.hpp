// TLS keys that have been put in place since this process began. While a plant's key is being
// replaced, some parties trust the old one and some the new, so each client says which it wants.
#pragma once

#include <string>

#include "plant/plant.hpp"

struct MHD_Connection;

namespace vplc::api {

/// Looks at the plant's files, and from then on trusts and serves their key beside the earlier
/// ones. Throws InputError if they cannot be used, as in the middle of a copy. Thread-safe.
void take_up_tls_key(const plant::Plant& plant, const std::string& first_pin);

/// Call it before the handshake. A client that names none of the later keys gets the first.
void offer_later_keys(MHD_Connection* connection);

}  // namespace vplc::api
