#pragma once

#include <bitset>

#include "replica/context.hpp"
#include "replica/state/image.hpp"
#include "st/links.hpp"
#include "wire/link_messages.hpp"

namespace vplc::replica {

/// What one seat of a sender keeps for one receiver: the bundle as of a released scan, and how much
/// of that has arrived. Nothing waits for it. A bundle of several fragments stays as it is until it
/// is acknowledged, so a receiver that is slow or dead costs a datagram a scan.
class Delivery {
 public:
  /// Nothing if the list is malformed.
  static std::optional<Delivery> of(const wire::Want& want, Context& context);

  [[nodiscard]] std::uint32_t receiver() const { return receiver_; }
  [[nodiscard]] bool is_wanted(Instant now) const { return now - wire::kLinkLease < heard_at_; }
  /// The asker has been deposed.
  [[nodiscard]] bool outranks(const wire::Want& want) const { return want.epoch < epoch_; }
  /// The message is about this bundle.
  [[nodiscard]] bool serves(const wire::Want& want) const;

  void on_want(const wire::Want& want, Instant arrived);
  /// The image holds that released scan. Its time is by this host's clock. If `captured`, the image
  /// still knows what the scan changed. `rehearsed` stands for its variables, unless it is empty.
  void offer(const Image& image, ByteView rehearsed, bool captured, const wire::Origin& origin,
             Instant now);
  /// Sends what is due.
  void poll(Instant now);
  [[nodiscard]] Instant deadline() const;

 private:
  struct Item {
    std::uint64_t key = 0;
    /// In the bundle, after the byte that says whether it is there.
    Region region;
  };

  explicit Delivery(Context& context) : context_(&context) {}

  /// False if the bundle stays as it was. If the scan `follows_last`, only its changes are
  /// compared.
  bool refresh(const Image& image, ByteView rehearsed, bool follows_last);
  void put(std::uint32_t offset, ByteView bytes);
  /// The sender's variable for that item, or null if its program has none.
  [[nodiscard]] static const st::Outlet* outlet_of(const Item& item, const st::Links* links);
  /// Takes `changed_at_` from the image, which knows of the scans that other primaries made.
  void date_blocks(const Image& image);
  void begin_transfer();
  /// For a stream's first transfer: leaves out what the receiver holds from an earlier stream.
  void leave_out_what_is_held();
  void send(std::size_t fragment);
  void send_sign();
  [[nodiscard]] bool awaits_receiver() const { return fragments_ > 1 && from_ != version_; }

  Context* context_;
  std::uint32_t receiver_ = 0;
  Bytes list_;
  std::vector<Item> items_;

  Epoch epoch_{};
  std::uint32_t ticket_ = 0;
  Address lane_;
  Outbox::ChannelIndex channel_ = 0;
  SeatIndex relay_ = wire::kNoSeat;
  Instant heard_at_ = Instant::min();
  /// The receiver's clock is at least so far ahead of this one.
  Duration clock_lead_{};
  Duration quiet_{};

  std::uint32_t stream_ = 0;
  Bytes bundle_;
  wire::Origin origin_;
  std::uint64_t edition_ = 0;
  std::uint64_t version_ = 0;
  /// For each block, the version that last changed it.
  std::vector<std::uint64_t> changed_in_;
  /// For each block, a cycle after which it has not changed.
  std::vector<Cycle> changed_at_;
  /// `refresh` has changed a block.
  bool stirred_ = false;
  /// The bundle is from a rehearsal, and has a value that the variables do not.
  bool differs_ = false;
  /// When the scan that was last told of began.
  Instant told_ = Instant::min();

  /// The version that the receiver has, and the blocks that changed after it.
  std::uint64_t from_ = 0;
  std::vector<std::uint16_t> blocks_;
  /// What it held when it last asked, and which of that a stream's first transfer leaves out.
  wire::Pieces held_;
  Cycle held_cycle_ = 0;
  wire::KeptPieces kept_;
  std::size_t fragments_ = 0;
  std::bitset<wire::kMostLinkFragments> unsent_;
  Instant sent_at_ = Instant::min();
  Instant retry_at_ = kNever;
  std::uint32_t retries_ = 0;
  /// The receiver has asked in vain. See wire::Values::is_only_a_sign.
  bool owes_sign_ = false;
};

}  // namespace vplc::replica
