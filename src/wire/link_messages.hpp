// What two controllers say to each other about links. docs/internals/protocol.md has the rules.
//
// A receiver asks a sender for a bundle: for each variable, a byte that is its Supply, and then
// its value. The bundle travels in blocks, and only those that the receiver may lack.
#pragma once

#include <array>

#include "wire/message.hpp"

namespace vplc::wire {

enum class Supply : std::uint8_t {
  /// The sender's program has no such variable.
  none,
  value,
  /// See st::Outlet::is_unsent. Only a program with the rules of 0.9 says this.
  unsent,
};

inline constexpr std::size_t kBlockBytes = 64;
inline constexpr std::size_t kBlocksPerFragment = 20;
inline constexpr std::size_t kMostLinkFragments = 256;
inline constexpr std::size_t kMostBundleBytes =
    kMostLinkFragments * kBlocksPerFragment * kBlockBytes;
/// A receiver asks every seat of the sender at least once a second. It is forgotten after this.
inline constexpr Duration kLinkLease = std::chrono::milliseconds(3500);

struct Wanted {
  Digest key;
  std::uint64_t size = 0;

  static void fields(auto& m, auto& io) { io(m.key, m.size); }
};

/// A large bundle counts as so many equal pieces, so that a new stream need not repeat them all.
inline constexpr std::size_t kBundlePieces = 16;

/// A digest of each piece.
struct Pieces {
  std::array<Digest, kBundlePieces> digests{};

  bool operator==(const Pieces&) const = default;
  static void fields(auto& m, auto& io) {
    for (auto& digest : m.digests) io(digest);
  }
};

/// The pieces that a transfer leaves out, since the receiver had them when it last asked.
struct KeptPieces {
  /// A bit for each.
  std::uint16_t pieces = 0;
  /// Of their digests. A receiver that no longer has them all passes the transfer over.
  Digest sum;

  /// A sum with no pieces is that of the whole bundle. The transfer then has only what has changed
  /// since Want::held_cycle, and the receiver checks the result.
  [[nodiscard]] bool is_check_of_result() const { return pieces == 0 && sum != Digest(); }
  bool operator==(const KeptPieces&) const = default;
  static void fields(auto& m, auto& io) { io(m.pieces, m.sum); }
};

enum class Urgency : std::uint8_t {
  routine,
  /// The receiver has not heard lately, and wants an answer now.
  overdue,
  /// It has asked in vain, so the path between the two primaries may be broken.
  unanswered,
  last = unanswered,
};

/// From a receiver's primary to a seat of the sender. It is also the acknowledgement.
struct Want {
  static constexpr Kind kKind = Kind::want;
  std::uint32_t receiver = 0;
  Epoch epoch{};
  /// Stands for the asking seat, its clock and its list.
  std::uint32_t ticket = 0;
  Address lane;
  /// By the receiver's clock.
  Instant asked;
  /// For so long the receiver can do without word that nothing has changed.
  Duration quiet{};
  Urgency urgency = Urgency::routine;
  /// The sender's seat that passed this on, if any. Values then go back that way too.
  SeatIndex relay = kNoSeat;
  /// The bundle that it holds.
  std::uint32_t stream = 0;
  std::uint64_t version = 0;
  /// A bit for each fragment that it lacks of a later one, or nothing.
  ByteView missing;
  /// A run of Wanted. Left out for a seat that has answered this ticket.
  ByteView list;
  /// With the list of a large bundle: what it holds, from whichever stream.
  Pieces held;
  /// With `held`: the sender's cycle that this is from, or 0 if it does not know.
  Cycle held_cycle = 0;

  static void fields(auto& m, auto& io) {
    io(m.receiver, m.epoch, m.ticket, m.lane, m.asked, m.quiet, m.urgency, m.relay, m.stream,
       m.version, m.missing, m.list);
    io.trailer(m.held);
    io.trailer(m.held_cycle);
  }
};

/// The released scan that a bundle is from.
struct Origin {
  ScanId scan;
  /// By the calendar. A controller that lost all its disks counts its scans anew.
  Duration run_began{};
  /// When the scan began, by the receiver's clock, or a little earlier.
  Instant began;
  /// 0 if the program ran. Otherwise 1, and 1 more for each link of a ring that the halt has
  /// passed. With kRehearsed, the values are those that the scan would have given, and the rest
  /// counts the links that rehearsals have passed. kDiffers says that no scan has given them.
  std::uint64_t halt = 0;
  static constexpr std::uint64_t kRehearsed = 1U << 30;
  static constexpr std::uint64_t kDiffers = 1U << 29;
  /// Unless 0, the period that its scans may have. Release 0.8.0 says it only once its settings
  /// change. On the wire it is the upper half of `halt`.
  std::uint32_t period_us = 0;

  void pack() { halt |= std::uint64_t{period_us} << 32; }
  void unpack() {
    period_us = halt >> 32;
    halt &= UINT32_MAX;
  }

  static void fields(auto& m, auto& io) { io(m.scan, m.run_began, m.began, m.halt); }
};

/// Where a seat of the sender is to pass Values on to.
struct Onward {
  std::uint32_t receiver = 0;
  Address lane;

  bool operator==(const Onward&) const = default;
  static void fields(auto& m, auto& io) { io(m.receiver, m.lane); }
};

/// From a sender's primary: one fragment of the blocks that changed after version `from`.
struct Values {
  static constexpr Kind kKind = Kind::values;
  std::uint32_t sender = 0;
  /// The one that it comes from, which is the primary unless it is `relayed`.
  SeatIndex senders_seat = 0;
  bool relayed = false;
  std::uint32_t ticket = 0;
  /// Versions count from 1 within a stream, whose name is random.
  std::uint32_t stream = 0;
  std::uint64_t from = 0;
  std::uint64_t version = 0;
  Origin origin;
  std::uint16_t fragment = 0;
  std::uint16_t fragments = 0;
  /// Each block's number, then its bytes. The bundle's last block may be short.
  ByteView blocks;
  Onward onward;
  /// Only where `from` is 0.
  KeptPieces kept;

  /// It has no values. It follows a long message that a receiver has asked for in vain, and shows
  /// it that the sender is alive.
  [[nodiscard]] bool is_only_a_sign() const { return fragments == 0; }

  static void fields(auto& m, auto& io) {
    io(m.sender, m.senders_seat, m.relayed, m.ticket, m.stream, m.from, m.version, m.origin,
       m.fragment, m.fragments, m.blocks);
    io.optional(m.onward);
    io.trailer(m.kept);
  }
};

/// Between two seats of a receiver: where this one's host believes a sender's seats to be. A host
/// that has missed a revision is wrong about that, so a primary that asks in vain compares notes.
struct Whereabouts {
  static constexpr Kind kKind = Kind::whereabouts;
  SeatIndex seat = 0;
  std::uint32_t sender = 0;
  /// A question is answered only by a seat that believes otherwise.
  bool is_answer = false;
  std::array<Address, kMaxSeats> lanes{};

  static void fields(auto& m, auto& io) {
    io(m.seat, m.sender, m.is_answer);
    for (auto& lane : m.lanes) io(lane);
  }
};

inline constexpr std::size_t kMostBlocksBytes = kBlocksPerFragment * (2 + kBlockBytes);

constexpr std::size_t blocks_in(std::size_t bundle_bytes) {
  return (bundle_bytes + kBlockBytes - 1) / kBlockBytes;
}

inline ByteSpan block_of(ByteSpan bundle, std::size_t block) {
  const ByteSpan rest = bundle.subspan(block * kBlockBytes);
  return rest.first(std::min(rest.size(), kBlockBytes));
}

}  // namespace vplc::wire
