#pragma once

#include "replica/context.hpp"
#include "replica/exchange/pieces.hpp"
#include "replica/state/flagged.hpp"
#include "st/links.hpp"
#include "wire/link_messages.hpp"

namespace vplc::replica {

/// What one seat of a receiver keeps of one sender: its newest whole bundle. It keeps these
/// invariants:
///  - The bundle is all of one scan, and is never replaced by an earlier one.
///  - That scan began no earlier than its origin says.
class Intake {
 public:
  Intake(Context& context, const st::Feed& feed);

  /// It asks for what that feed needs.
  [[nodiscard]] bool fits(const st::Feed& feed) const;
  [[nodiscard]] std::uint32_t sender() const { return sender_; }
  /// See Sender::ring.
  [[nodiscard]] std::uint32_t ring() const { return ring_; }
  /// Takes up the sender's addresses from the seat's description.
  void find_sender();

  /// From now on it asks there too, until its own description changes.
  void on_whereabouts(const wire::Whereabouts& answer);

  /// `epoch` is the one that this copy owns. False if the message is malformed.
  bool on_values(const wire::Values& values, Epoch epoch, Instant arrived);
  void poll(Epoch epoch, Instant now);
  [[nodiscard]] Instant deadline(Epoch epoch) const;

  /// Forgets its bundle, and has `fill` write a guess at the sender's of that cycle. That only
  /// spares the sender the parts that are right.
  void guess(Cycle cycle, auto&& fill) {
    fill(ByteSpan(bundle_));
    forget(cycle);
  }
  /// Guesses that the variables which it shares with `other` have the values that they have there.
  void guess_from(const Intake& other);
  /// The sender keeps repeating a transfer, and its full datagrams never arrive.
  [[nodiscard]] bool is_starved() const;
  /// Whether its bundle may need several datagrams.
  [[nodiscard]] bool is_large() const { return !fragments_.empty(); }

  /// Its scan is nothing until a bundle has come.
  [[nodiscard]] const wire::Origin& origin() const { return origin_; }
  [[nodiscard]] ByteView bundle() const { return bundle_; }

  /// Calls `use` with each piece of that part that has arrived since `forget_changes`.
  void for_each_change(Region part, auto&& use) const {
    if (any_changes_) for_each_flagged<wire::kBlockBytes>(changed_.data(), part, use);
  }
  void forget_changes() {
    if (std::exchange(any_changes_, false)) std::ranges::fill(changed_, 0);
  }

 private:
  /// The fragments that have come of a transfer that has several.
  struct Transfer {
    std::uint32_t stream = 0;
    std::uint64_t from = 0;
    std::uint64_t version = 0;
    std::size_t fragments = 0;
    wire::KeptPieces kept;
    std::size_t arrived = 0;
    std::array<std::uint8_t, wire::kMostLinkFragments / 8> missing{};
    std::array<std::uint16_t, wire::kMostLinkFragments> sizes{};
  };

  /// By the sender's seat. Nothing for one that has no address.
  using Channels = std::array<std::optional<Outbox::ChannelIndex>, kMaxSeats>;

  [[nodiscard]] Channels channels_to(std::span<const Address> lanes) const;
  void post(SeatIndex senders_seat, const wire::Want& message);
  /// What is left of the bundle is only a guess at that of this cycle, which may be 0 for none.
  void forget(Cycle cycle);
  /// See wire::Want::held_cycle.
  [[nodiscard]] Cycle held_cycle() const { return origin_.scan ? origin_.scan.cycle : guessed_; }
  /// Calls `use` with each block's number and bytes. False at one that does not fit the bundle.
  bool for_each_block(ByteView blocks, auto&& use);
  void apply(ByteView blocks);
  /// True once the transfer is whole, and applied.
  bool gather(const wire::Values& values, Instant arrived);
  void note_heard_in_vain(Instant arrived);
  [[nodiscard]] Duration patience_with_transfer() const;
  const wire::Pieces& pieces();
  /// For wire::Want::quiet.
  [[nodiscard]] Duration quiet() const;
  [[nodiscard]] Instant overdue_at() const;
  [[nodiscard]] std::int64_t seats() const;
  /// Between two questions to a sender that is silent.
  [[nodiscard]] Duration longest_pause() const;
  void acknowledge(Epoch epoch);
  [[nodiscard]] wire::Want want(Epoch epoch) const;

  Context* context_;
  std::uint32_t sender_;
  std::uint32_t ring_ = 0;
  /// The sender's.
  Duration period_;
  Bytes list_;
  std::uint32_t ticket_;
  /// By this host's description, and by that of another seat which differs from it.
  Channels channels_;
  Channels other_channels_;
  Instant compared_at_ = Instant::min();

  Bytes bundle_;
  /// A flag for each block.
  Bytes changed_;
  bool any_changes_ = false;
  wire::Origin origin_;
  Cycle guessed_ = 0;
  std::uint32_t stream_ = 0;
  std::uint64_t version_ = 0;
  Transfer transfer_;
  Bytes fragments_;
  wire::Pieces pieces_;
  std::uint16_t outdated_pieces_ = kAllPieces;

  /// The sender's seat that it acknowledges to, and when it last heard a primary with no relay.
  SeatIndex source_ = 0;
  Instant heard_straight_at_ = Instant::min();
  Instant values_came_at_ = Instant::min();
  /// The first and the last word of the sender in a series that has brought nothing new.
  Instant in_vain_since_ = kNever;
  Instant in_vain_until_ = Instant::min();
  /// How often it has asked since it last had news.
  std::uint32_t tries_ = 0;
  /// The epoch in which it last asked all seats, since when it has owned that, and when it asked.
  Epoch asked_in_{};
  Instant asking_since_;
  Instant asked_at_;
  Instant tried_at_;
  Instant acknowledged_at_;
};

/// Where that seat's description has the sender.
wire::Whereabouts whereabouts_of(const Context& context, std::uint32_t sender);

/// Whether a scan may take the place of one that is `age` old.
bool may_succeed(const wire::Origin& next, ScanId scan, Duration run_began, Duration age);

}  // namespace vplc::replica
