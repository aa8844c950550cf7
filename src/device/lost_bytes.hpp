// Tells an answer that was lost from one that the device has yet to give. Each bare acknowledgement
// of its TCP bears the number of its next byte, so one that is ahead shows that bytes have left it.
// See journal/lost-answers.md.
#pragma once

#include <cstdint>

namespace vplc::device {

/// How many bytes the peer of that TCP socket is known to have sent that have not come. It also
/// prompts the peer with a keepalive, for the next call. Without CAP_NET_ADMIN it is always 0.
/// Throws std::system_error if the socket is of no more use.
std::uint32_t seek_lost_bytes(int socket);

}  // namespace vplc::device
