#pragma once

#include "base/error.hpp"
#include "base/footprint.hpp"
#include "base/random.hpp"
#include "replica/platform.hpp"
#include "replica/status.hpp"
#include "wire/message.hpp"

namespace vplc::replica {

/// Gathers a lane's messages into datagrams, and sends them in batches.
class Outbox {
 public:
  using ChannelIndex = std::uint32_t;

  Outbox(Platform& platform, Counters& counters, bool share_datagrams)
      : platform_(platform), counters_(counters), share_datagrams_(share_datagrams) {}

  /// Finds or makes the channel to a destination.
  ChannelIndex channel(Address destination, std::uint32_t key_name, const Key& key, Random& random);
  void rekey(std::uint32_t key_name, const Key& key);

  template <typename Message>
  void post(ChannelIndex channel, std::uint32_t controller, const Message& message) {
    const std::size_t open = channels_[channel].open_datagram;
    if (open != kNone && append(open, controller, message)) return;
    VPLC_INVARIANT(append(start_datagram(channel), controller, message));
  }

  /// Sends an empty datagram in a later protocol, which every release answers with an alarm.
  void send_stranger(ChannelIndex channel);

  /// Tells each lane that has been heard `since` that this one, at `self`, runs again.
  void send_word_of_stall(Address self, Instant since);

  void flush();
  void outline(Footprint& lines, ChannelIndex channel) const;

  [[nodiscard]] std::size_t channels() const { return channels_.size(); }
  /// When the lane at the far end last sent a record or an acknowledgement, of any controller.
  [[nodiscard]] Instant heard_at(ChannelIndex channel) const { return channels_[channel].heard_at; }
  void note_heard(ChannelIndex channel, Instant arrived) { channels_[channel].heard_at = arrived; }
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
  /// Puts the datagrams for each host side by side, so that a transport can send them as one run.
  void gather_runs();

  Platform& platform_;
  Counters& counters_;
  bool share_datagrams_;
  std::vector<Channel> channels_;
  std::size_t count_ = 0;
  std::array<ChannelIndex, kBatch> channel_of_{};
  std::array<wire::TagJob, kBatch> tags_;
  std::array<wire::Datagram, kBatch> datagrams_;
};

}  // namespace vplc::replica
