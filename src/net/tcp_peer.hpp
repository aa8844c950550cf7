// What the kernel knows of the client at the other end of an accepted connection. A request carries
// no time, and may have been held up by the network, or in a host that was frozen.
#pragma once

#include "base/time.hpp"

namespace vplc::net {

/// The kernel gives these times only to a tick. They may be late by that much.
inline constexpr Duration kLongestTick = std::chrono::milliseconds(10);

/// When the client began to connect. Ask before anything is sent to it.
Instant opening_of(int socket);
/// When its latest bytes reached this machine.
Instant last_arrival_at(int socket);

/// A client gives the connection of a stop DSCP 34, since a host can read that before it has paid
/// for a handshake. Anybody can, so it must buy little.
void mark_as_urgent(int socket);
bool is_marked_as_urgent(int accepted);

/// A client's TCP sends a lost request again even after the client has closed, and sends the close
/// only once that is acknowledged. So this acknowledges at once, and says how long the close may
/// then take. That is no time if the request, which was `sent_after` then, cannot have been lost.
Duration prompt_close(int socket, Instant sent_after);

}  // namespace vplc::net
