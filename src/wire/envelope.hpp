// The authenticated wrapper of every datagram:
//
//   version (1) | key name (4) | destination address (4) and port (2) | session (4) |
//   sequence (4) | payload | SipHash-2-4 tag over all of that (16)
//
// A session is one sender's stream to one destination, with a random name. Every version
// keeps this wrapper, so that a host can tell a peer of another version from noise.
#pragma once

#include <array>
#include <optional>

#include "wire/tags.hpp"

namespace vplc::wire {

/// The version of datagrams to and from couplers, as docs/wire.md has it.
inline constexpr std::uint8_t kCouplerProtocol = 1;
/// The version of datagrams between hosts: 1 up to 0.5.0, 2 in 0.6.0. Hosts of different versions
/// do not pair, so it never changes again. See message.hpp and base/level.hpp for what may.
inline constexpr std::uint8_t kHostProtocol = 3;
/// What a 1,500-byte MTU leaves for UDP over IPv4.
inline constexpr std::size_t kMaxDatagramBytes = 1472;
inline constexpr std::size_t kHeaderBytes = 19;
inline constexpr std::size_t kMaxPayloadBytes = kMaxDatagramBytes - kHeaderBytes - kTagBytes;
/// Any other key name is the id of the controller whose coupler key it is.
inline constexpr std::uint32_t kHostKeyName = 0;

constexpr std::uint8_t version_for(std::uint32_t key_name) {
  return key_name == kHostKeyName ? kHostProtocol : kCouplerProtocol;
}

struct Envelope {
  std::uint32_t key_name = kHostKeyName;
  Address destination;
  std::uint32_t session = 0;
  std::uint32_t sequence = 0;
  std::uint8_t version = version_for(key_name);

  /// Moves on to the next datagram. A session that runs out of numbers becomes another.
  void advance() { session += ++sequence == 0 ? 1 : 0; }
};

/// A datagram being built, or ready to send.
struct Datagram {
  Address destination;
  std::size_t size = 0;
  std::array<std::uint8_t, kMaxDatagramBytes> buffer;

  [[nodiscard]] ByteSpan payload_room() { return {buffer.data() + kHeaderBytes, kMaxPayloadBytes}; }
  [[nodiscard]] ByteView bytes() const { return {buffer.data(), size}; }
};

/// Puts the header and tag around the first `payload_bytes` of the datagram's payload room.
void seal(Datagram& datagram, std::size_t payload_bytes, const Envelope& envelope, const Key& key);
/// The same, but leaves the tag to `compute_tags`.
TagJob wrap(Datagram& datagram, std::size_t payload_bytes, const Envelope& envelope,
            const Key& key);

/// The header, not yet authenticated. Nothing if the size is wrong, or the version of a coupler's
/// datagram. The version of a host's datagram is for the caller to check.
std::optional<Envelope> read_envelope(ByteView datagram);

using Tag = std::array<std::uint8_t, kTagBytes>;

/// These need a datagram that `read_envelope` accepted.
bool authentic(ByteView datagram, const Key& key);
/// Finds the tag that the datagram should have.
TagJob tag_job(ByteView datagram, const Key& key, Tag& tag);
ByteView payload_of(ByteView datagram);

/// What became of a datagram.
enum class Receipt : std::uint8_t { accepted, malformed, forged, replayed };
inline constexpr std::size_t kReceiptKinds = 4;

/// Remembers which datagrams of the most recent sessions have arrived. The protocol itself is
/// safe against any repeat, so forgetting a session costs nothing but the count.
class ReplayFilter {
 public:
  /// False for a repeat, and for a datagram that 64 later ones have overtaken.
  bool admit(const Envelope& envelope);
  /// Whether `admit` would refuse it. This notes nothing, so the envelope need not be authentic.
  [[nodiscard]] bool has_seen(const Envelope& envelope) const;

 private:
  struct Window {
    std::uint32_t session = 0;
    std::uint32_t newest = 0;
    std::uint64_t seen = 0;  ///< Bit `i`: `newest - i` has arrived.
  };
  std::array<Window, 12> windows_{};  ///< Most recently used first.
};

/// Checks the tag, the destination and the sequence number, in that order.
Receipt verify(ByteView datagram, const Envelope& envelope, const Key& key, Address self,
               ReplayFilter& replays);
/// The same, with the result of its `tag_job`.
Receipt verify_tag(ByteView datagram, const Envelope& envelope, const Tag& tag, Address self,
                   ReplayFilter& replays);

}  // namespace vplc::wire
