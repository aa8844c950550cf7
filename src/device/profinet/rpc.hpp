// The datagrams of DCE's connectionless remote calls, as far as PROFINET uses them.
#pragma once

#include <array>
#include <optional>

#include "device/profinet/octets.hpp"

namespace vplc::profinet {

using Uuid = std::array<U8, 16>;

/// By which a station or a controller is called.
Uuid object_of(U16 vendor_id, U16 device_id, U16 instance);

enum class Operation : U8 { connect = 0, read = 2, write = 3, control = 4, read_implicit = 5 };

/// An answer's blocks are at most so long.
inline constexpr U32 kMostAnswerBytes = 4096;

struct Answer {
  /// 0 if all is well.
  U32 status = 0;
  Bytes blocks;
};

/// One call to a station. A long request goes out a fragment at a time.
class Call {
 public:
  struct Outcome {
    /// To be sent at once, unless it is empty.
    Bytes reply;
    std::optional<Answer> answer;
    /// The datagram belongs to this call.
    bool is_taken = false;
  };

  Call(const Uuid& object, const Uuid& activity, U32 number, Operation operation,
       const Bytes& blocks);

  /// What to send first, and again if nothing comes.
  [[nodiscard]] Bytes datagram() const;
  /// Throws std::runtime_error if the station rejects the call.
  Outcome take(ByteView datagram);

 private:
  [[nodiscard]] Bytes packet(U8 type, U8 flags, U16 fragment, ByteView body) const;

  Uuid object_;
  Uuid activity_;
  U32 number_;
  Operation operation_;
  Bytes request_;
  U16 fragment_ = 0;
  Bytes received_;
  U16 next_received_ = 0;
};

/// The blocks of a station's own call of `control`, or nothing if the datagram is no such call.
std::optional<ByteView> read_callback(ByteView datagram);
/// For a datagram that `read_callback` has taken.
Bytes answer_callback(ByteView datagram, const Bytes& blocks);

}  // namespace vplc::profinet
