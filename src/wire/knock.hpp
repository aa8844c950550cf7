// A standby that is about to claim knocks at its primary's lane, which the kernel then interrupts.
// A lane that is only busy says so. Both are sealed with the host key, have the sender's lane as
// their payload, and have a version of their own, by which the kernel knows a knock.
// A lane that has stood still says unasked that it is at work again. That word has one byte more.
#pragma once

#include "wire/codec.hpp"
#include "wire/envelope.hpp"

namespace vplc::wire {

inline constexpr std::uint8_t kKnock = 0xff;
inline constexpr std::uint8_t kAtWork = 0xfe;

/// Of either kind, once it is known to be authentic.
inline Address sender_of(ByteView payload) {
  Address sender;
  Reader{payload}(sender);
  return sender;
}

/// Of an authentic word that its sender is at work.
inline bool tells_of_stall(ByteView payload) {
  Address sender;
  Reader reader(payload);
  reader(sender);
  return reader.more();
}

inline void seal_word_of_stall(Datagram& datagram, Address lane, Envelope envelope,
                               const Key& key) {
  Writer writer(datagram.payload_room());
  writer(lane, true);
  envelope.version = kAtWork;
  seal(datagram, writer.written().size(), envelope, key);
}

/// One lane's knocks and answers. The two share no state, so either may interrupt the other.
class Door {
 public:
  Door(Address lane, const Key& host_key, std::uint32_t session)
      : lane_(lane), key_(host_key), knocks_{.session = session, .version = kKnock} {}

  Datagram knock_at(Address lane) {
    knocks_.destination = lane;
    knocks_.advance();
    return sealed(knocks_);
  }
  /// Nothing unless it is a new and authentic knock at this lane.
  std::optional<Datagram> answer(ByteView knock) {
    std::optional<Envelope> envelope = read_envelope(knock);
    if (!envelope || envelope->version != kKnock ||
        verify(knock, *envelope, key_, lane_, answered_) != Receipt::accepted) {
      return std::nullopt;
    }
    envelope->destination = sender_of(payload_of(knock));
    envelope->version = kAtWork;
    return sealed(*envelope);
  }

 private:
  [[nodiscard]] Datagram sealed(const Envelope& envelope) const {
    Datagram datagram;
    Writer writer(datagram.payload_room());
    writer(lane_);
    seal(datagram, writer.written().size(), envelope, key_);
    return datagram;
  }

  Address lane_;
  const Key& key_;
  Envelope knocks_;
  ReplayFilter answered_;
};

}  // namespace vplc::wire
