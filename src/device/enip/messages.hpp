// The few messages of EtherNet/IP that a class 1 connection needs. Nothing here touches a socket.
#pragma once

#include <optional>
#include <string>

#include "base/address.hpp"
#include "base/enip_connection.hpp"

namespace vplc::enip {

inline constexpr std::uint16_t kIoPort = 2222;
/// DSCP 47, which EtherNet/IP gives to scheduled I/O.
inline constexpr int kScheduledTraffic = 47 << 2;

/// What a connection is asked for with.
struct Terms : EnipConnection {
  std::size_t input_bytes = 0;
  std::size_t output_bytes = 0;
};

/// What an adapter has granted.
struct Grant {
  std::uint32_t output_id = 0;
  std::uint32_t input_id = 0;
  Duration output_interval{};
  Duration input_interval{};
  std::uint16_t output_port = kIoPort;
  /// Where its inputs go, if it says.
  Address inputs_to{};
};

struct Reply {
  enum Kind : std::uint8_t { incomplete, malformed, registered, opened, closed, refused };

  Kind kind = incomplete;
  std::uint32_t session = 0;
  Grant grant{};
  /// Of a refusal, in words.
  std::string cause{};
  /// It is refused because a connection with this `serial` is open.
  bool is_duplicate = false;
  /// It is refused because another connection owns the outputs.
  bool has_other_owner = false;
};

Bytes register_session();
/// All hosts and fields are one originator, since an adapter may keep a dead owner's outputs for
/// that one. `serial` tells their connections apart.
Bytes forward_open(std::uint32_t session, const Terms& terms, std::uint16_t serial,
                   std::uint32_t input_id);
Bytes forward_close(std::uint32_t session, const Terms& terms, std::uint16_t serial);
/// `bytes` are all that has come since the last request.
Reply read_reply(ByteView bytes, std::uint16_t serial);

/// Whether an adapter says that an I/O connection is in run mode.
enum class Identity : std::uint8_t { incomplete, malformed, runs, does_not_run };

/// It needs no session.
Bytes list_identity();
Identity read_identity(ByteView bytes);

/// Reuses the room of `packet`.
void write_outputs(Bytes& packet, const Terms& terms, std::uint32_t id, std::uint32_t number,
                   bool runs, ByteView outputs);

struct Inputs {
  std::uint32_t id = 0;
  std::uint32_t number = 0;
  /// The adapter says that its data is not current.
  bool is_idle = false;
  ByteView data;
};

/// Nothing if it is malformed, or of another size.
std::optional<Inputs> read_inputs(ByteView packet, const Terms& terms);

}  // namespace vplc::enip
