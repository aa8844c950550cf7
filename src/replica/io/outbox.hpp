#pragma once

#include "base/bits.hpp"
#include "base/error.hpp"
#include "base/footprint.hpp"
#include "base/random.hpp"
#include "replica/io/errand.hpp"
#include "replica/platform.hpp"
#include "replica/status.hpp"
#include "schedule/errands.hpp"
#include "wire/message.hpp"

namespace vplc::replica {

/// Gathers a lane's messages into datagrams, and sends them in batches. Errands wait for the next
/// datagram to their peer if it has yet to answer the last, or if the lane's budget is spent.
/// Messages to one peer keep their order.
class Outbox {
 public:
  using ChannelIndex = std::uint32_t;

  Outbox(Platform& platform, Counters& counters, bool share_datagrams)
      : platform_(platform), counters_(counters), share_datagrams_(share_datagrams) {}

  /// Finds or makes the channel to a destination.
  ChannelIndex channel(Address destination, std::uint32_t key_name, const Key& key, Random& random);
  void rekey(std::uint32_t key_name, const Key& key);

  /// A `pressing` message is never held back.
  template <typename Message>
  void post(ChannelIndex channel, std::uint32_t controller, const Message& message,
            bool pressing = false) {
    if (!channels_[channel].waiting.empty()) [[unlikely]]
      take_waiting(channel);
    std::size_t index = channels_[channel].open_datagram;
    if (index == kNone || !append(index, controller, message)) {
      index = start_datagram(channel);
      VPLC_INVARIANT(append(index, controller, message));
    }
    if (pressing || !is_errand(message)) only_errands_ &= ~bit(index);
    if (pressing || kIsOfClaim<Message>) may_wait_ &= ~bit(index);
  }

  /// Sends an empty datagram in a later protocol, which every release answers with an alarm.
  void send_stranger(ChannelIndex channel);

  /// Tells each lane that has been heard `since` that this one, at `self`, runs again.
  void send_word_of_stall(Address self, Instant since);

  void flush();
  /// `gap` is as schedule::ErrandBudget has it, or 0 if nothing is to be held. In a crowded
  /// network, records and acknowledgements are charged and held as errands are.
  void set_pace(Duration gap, bool is_crowded) {
    errand_gap_ = gap;
    is_crowded_ = is_crowded;
  }
  /// When some errands will have waited long enough, and `send_errands` is to be called.
  [[nodiscard]] Instant errands_due() const { return errands_due_; }
  void send_errands(Instant now);
  void outline(Footprint& lines, ChannelIndex channel) const;

  [[nodiscard]] std::size_t channels() const { return channels_.size(); }
  /// When the lane at the far end last sent a record or an acknowledgement, of any controller.
  [[nodiscard]] Instant heard_at(ChannelIndex channel) const { return channels_[channel].heard_at; }
  void note_heard(ChannelIndex channel, Instant arrived) { channels_[channel].heard_at = arrived; }
  /// That lane has sent something, of any kind.
  void note_answer(ChannelIndex channel) { channels_[channel].awaits_answer = false; }
  void note_at_work(Address lane, Instant arrived, bool has_stalled);
  /// When that lane last said that it runs again after a stall.
  [[nodiscard]] Instant back_at(ChannelIndex channel) const { return channels_[channel].back_at; }

 private:
  static constexpr std::size_t kBatch = 64;
  static constexpr std::size_t kNone = kBatch;

  struct Channel {
    wire::Envelope envelope;
    Key key;
    std::size_t open_datagram = kNone;
    Instant heard_at = Instant::min();
    Instant back_at = Instant::min();
    /// The payload of errands that were held back, and when errands may next go by themselves.
    Bytes waiting;
    Instant waiting_since;
    Instant errands_at = Instant::min();
    /// The peer has said nothing since errands last went to it by themselves.
    bool awaits_answer = false;
  };

  /// Until it is sealed, a datagram's size is that of its payload.
  template <typename Message>
  bool append(std::size_t index, std::uint32_t controller, const Message& message) {
    wire::Datagram& datagram = datagrams_[index];
    wire::Writer writer(datagram.payload_room().subspan(datagram.size));
    wire::write_parcel(writer, controller, message);
    if (writer.ok()) datagram.size += writer.written().size();
    return writer.ok();
  }
  std::size_t start_datagram(ChannelIndex channel);
  /// Starts a datagram with the errands that wait for that channel.
  void take_waiting(ChannelIndex channel);
  /// Takes out of the batch each datagram of errands that the budget does not cover.
  void hold_errands_back();
  /// Puts the datagrams for each host side by side, so that a transport can send them as one run.
  void gather_runs();

  Platform& platform_;
  Counters& counters_;
  bool share_datagrams_;
  std::vector<Channel> channels_;
  std::size_t count_ = 0;
  /// The datagrams of the batch that hold only errands.
  std::uint64_t only_errands_ = 0;
  /// Those that hold nothing pressing, and no step of a claim.
  std::uint64_t may_wait_ = 0;
  bool is_crowded_ = false;
  schedule::ErrandBudget errand_budget_;
  Duration errand_gap_{};
  Instant errands_due_ = kNever;
  std::array<ChannelIndex, kBatch> channel_of_{};
  std::array<wire::TagJob, kBatch> tags_;
  std::array<wire::Datagram, kBatch> datagrams_;
};

}  // namespace vplc::replica
