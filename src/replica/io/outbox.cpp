#include "replica/io/outbox.hpp"

#include <algorithm>
#include <utility>

#include "base/footprint.hpp"
#include "wire/knock.hpp"
#include "wire/padding.hpp"

namespace vplc::replica {
namespace {

constexpr std::size_t kUdpAndIpHeaderBytes = 28;
constexpr std::size_t kUsualDatagramBytes = 512;

/// Writes the messages again as they would be sent so much `later`. A Sync counts the time to the
/// next scan from its sending, and a standby times the outputs by that.
void write_for_later(wire::Writer& writer, ByteView payload, Duration later) {
  for (wire::Reader reader(payload); reader.more();) {
    const wire::Parcel parcel = wire::read_parcel(reader);
    const std::uint8_t* const end = parcel.body.data() + parcel.body.size();
    if (parcel.kind == wire::Kind::sync) {
      wire::Sync sync = wire::decode<wire::Sync>(parcel.body).value();
      sync.next_scan -= later;
      wire::write_parcel(writer, parcel.controller, sync);
    } else {
      writer.raw({payload.data(), end});
    }
    payload = payload.subspan(end - payload.data());
  }
}

}  // namespace

Outbox::ChannelIndex Outbox::channel(Address destination, std::uint32_t key_name, const Key& key,
                                     Random& random) {
  const auto found = std::ranges::find_if(channels_, [&](const Channel& known) {
    return known.envelope.destination == destination && known.envelope.key_name == key_name;
  });
  if (found != channels_.end()) {
    found->key = key;  // It may be from a seat that was gone when the key was replaced.
    return found - channels_.begin();
  }
  channels_.push_back({{key_name, destination, static_cast<std::uint32_t>(random.next())}, key});
  if (key_name == wire::kHostKeyName) channels_.back().waiting.reserve(wire::kMaxPayloadBytes);
  return channels_.size() - 1;
}

void Outbox::rekey(std::uint32_t key_name, const Key& key) {
  for (Channel& channel : channels_) {
    if (channel.envelope.key_name == key_name) channel.key = key;
  }
}

void Outbox::note_at_work(Address lane, Instant arrived, bool has_stalled) {
  for (Channel& channel : channels_) {
    if (channel.envelope.destination != lane) continue;
    channel.heard_at = arrived;
    if (has_stalled) channel.back_at = arrived;
  }
}

std::size_t Outbox::start_datagram(ChannelIndex channel) {
  if (count_ == kBatch) flush();
  // A segment takes one message to a datagram.
  const bool to_host = channels_[channel].envelope.key_name == wire::kHostKeyName;
  if (share_datagrams_ && to_host) channels_[channel].open_datagram = count_;
  channel_of_[count_] = channel;
  only_errands_ |= bit(count_);
  may_wait_ |= bit(count_);
  datagrams_[count_].size = 0;
  if (count_ + 1 < kBatch) prefetch(&datagrams_[count_ + 1], kUsualDatagramBytes);
  return count_++;
}

void Outbox::take_waiting(ChannelIndex channel) {
  wire::Datagram& datagram = datagrams_[start_datagram(channel)];
  Bytes& waiting = channels_[channel].waiting;
  wire::Writer writer(datagram.payload_room());
  write_for_later(writer, waiting, platform_.now() - channels_[channel].waiting_since);
  // The new times may take a few bytes more than there is room for.
  if (!writer.ok()) std::ranges::copy(waiting, datagram.payload_room().begin());
  datagram.size = writer.ok() ? writer.written().size() : waiting.size();
  waiting.clear();
}

void Outbox::hold_errands_back() {
  const Instant now = platform_.now();
  std::size_t kept = 0;
  for (std::size_t index = 0; index < count_; ++index) {
    Channel& channel = channels_[channel_of_[index]];
    // One that is full has nothing to gain by waiting.
    if (has_bit(is_crowded_ ? may_wait_ : only_errands_, index) && channel.open_datagram == index) {
      const bool is_unanswered = channel.awaits_answer && has_bit(only_errands_, index);
      const bool may_hurry = !is_unanswered && errand_budget_.spend(errand_gap_, now);
      if (!may_hurry && now < channel.errands_at) {
        const ByteSpan payload = datagrams_[index].payload_room().first(datagrams_[index].size);
        channel.waiting.assign(payload.begin(), payload.end());
        channel.waiting_since = now;
        channel.open_datagram = kNone;
        errands_due_ = std::min(errands_due_, channel.errands_at);
        continue;
      }
      channel.errands_at = now + errand_gap_;
      channel.awaits_answer = true;
    }
    if (kept != index) {
      channel_of_[kept] = channel_of_[index];
      datagrams_[kept] = datagrams_[index];
    }
    ++kept;
  }
  count_ = kept;
}

void Outbox::send_errands(Instant now) {
  errands_due_ = kNever;
  for (ChannelIndex index = 0; index < channels_.size(); ++index) {
    const Channel& channel = channels_[index];
    if (channel.waiting.empty()) continue;
    if (now >= channel.errands_at) {
      take_waiting(index);
    } else {
      errands_due_ = std::min(errands_due_, channel.errands_at);
    }
  }
  flush();
}

void Outbox::gather_runs() {
  auto* const end = channel_of_.begin() + count_;
  for (std::size_t place = 1; place < count_; ++place) {
    const ChannelIndex channel = channel_of_[place - 1];
    if (channels_[channel].envelope.key_name != wire::kHostKeyName) continue;
    auto* const next = std::find(&channel_of_[place], end, channel);
    if (next == end) continue;
    auto* const datagram = &datagrams_[next - channel_of_.begin()];
    std::rotate(&channel_of_[place], next, next + 1);
    std::rotate(&datagrams_[place], datagram, datagram + 1);
  }
  for (std::size_t first = 0, next = 0; first < count_; first = next) {
    while (next < count_ && channel_of_[next] == channel_of_[first]) ++next;
    if (next > first + 1 && channels_[channel_of_[first]].open_datagram != kNone)
      wire::pad_to_one_size({&datagrams_[first], next - first});
  }
}

void Outbox::send_stranger(ChannelIndex channel) {
  flush();
  channels_[channel].envelope.advance();
  wire::Envelope envelope = channels_[channel].envelope;
  ++envelope.version;
  wire::seal(datagrams_[0], 0, envelope, channels_[channel].key);
  platform_.send({datagrams_.data(), 1});
}

void Outbox::send_word_of_stall(Address self, Instant since) {
  flush();
  std::size_t count = 0;
  for (Channel& channel : channels_) {
    if (channel.heard_at < since) continue;
    channel.envelope.advance();
    wire::seal_word_of_stall(datagrams_[count++], self, channel.envelope, channel.key);
    if (count == kBatch) platform_.send({datagrams_.data(), std::exchange(count, 0)});
  }
  if (count > 0) platform_.send({datagrams_.data(), count});
}

void Outbox::flush() {
  if (count_ == 0) return;
  if (errand_gap_ != Duration() && (only_errands_ != 0 || is_crowded_)) hold_errands_back();
  only_errands_ = 0;
  if (count_ == 0) return;
  gather_runs();
  for (std::size_t i = 0; i < count_; ++i) {
    Channel& channel = channels_[channel_of_[i]];
    channel.open_datagram = kNone;
    channel.envelope.advance();
    tags_[i] = wire::wrap(datagrams_[i], datagrams_[i].size, channel.envelope, channel.key);
    if (channel.envelope.key_name == wire::kHostKeyName) {
      counters_.replication_bytes += datagrams_[i].size + kUdpAndIpHeaderBytes;
    }
  }
  wire::compute_tags({tags_.data(), count_});
  counters_.datagrams_sent += count_;
  platform_.send({datagrams_.data(), std::exchange(count_, 0)});
}

}  // namespace vplc::replica
