// Carries out a call on this host's own seat of a controller.
#pragma once

#include "api/audit_log.hpp"
#include "api/backend.hpp"
#include "client/transport.hpp"

namespace vplc::api {

/// Waits for scans and disks. Throws InputError for a tag or value that the program does not take.
/// Calls that start or resume one controller must come one at a time. A stop overtakes the
/// one that is under way, whose fingerprint is `open_start`.
client::Reply call_seat(Backend& backend, AuditLog& audit, const plant::Plant& plant,
                        const client::Credentials& credentials, const client::Call& call,
                        std::uint64_t open_start = 0);

}  // namespace vplc::api
