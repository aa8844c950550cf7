// A datagram's payload is a run of messages, each for one controller.
//
// Between hosts, a later release may add kinds of messages, and fields at the end of a message,
// without a new kHostProtocol. A host skips both, so such a release can be rolled out host by host.
#pragma once

#include <optional>

#include "wire/codec.hpp"

namespace vplc::wire {

enum class Kind : std::uint8_t {
  frame,
  answer,
  claim,
  vote,
  sync,
  ack,
  dismiss,
  dismissed,
  survey,
  report,
  word,
  want,
  values,
  notice,
  paths,
  device_word,
  saved,
  kept,
  whereabouts,
  last = whereabouts,

  // Of these, only a hail passes between hosts. It then asks a seat to test its multicast.
  shared_frame = 64,
  shared_claim,
  hail,
  here,
  reset,
};

/// The first four kinds are as docs/wire.md has them, even between hosts.
template <typename Message>
concept MayGrow = (Message::kKind > Kind::vote && Message::kKind <= Kind::last);

/// A message whose body is not decoded yet.
struct Parcel {
  /// It may be above Kind::last.
  Kind kind = Kind::frame;
  std::uint32_t controller = 0;
  ByteView body;
};

/// Check `reader.ok()` afterwards.
inline Parcel read_parcel(Reader& reader) {
  Parcel parcel;
  std::uint8_t kind = 0;
  std::uint8_t low = 0;
  std::uint8_t high = 0;
  reader(kind, parcel.controller, low, high);
  parcel.kind = static_cast<Kind>(kind);
  parcel.body = reader.raw(static_cast<std::size_t>(high) << 8 | low);
  return parcel;
}

/// Check `writer.ok()` afterwards.
template <typename Message>
void write_parcel(Writer& writer, std::uint32_t controller, const Message& message) {
  writer(Message::kKind, controller);
  const ByteSpan length = writer.reserve(2);
  const std::size_t start = writer.written().size();
  writer(message);
  if (!writer.ok()) return;
  const std::size_t size = writer.written().size() - start;
  length[0] = static_cast<std::uint8_t>(size);
  length[1] = static_cast<std::uint8_t>(size >> 8);
}

/// The result's byte fields point into `body`.
template <typename Message>
std::optional<Message> decode(ByteView body) {
  Message message;
  Reader reader(body);
  reader(message);
  if (!(MayGrow<Message> ? reader.ok() : reader.complete())) return std::nullopt;
  return message;
}

}  // namespace vplc::wire
