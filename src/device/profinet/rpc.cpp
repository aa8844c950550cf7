#include "device/profinet/rpc.hpp"

#include <fmt/core.h>

#include <stdexcept>

namespace vplc::profinet {
namespace {

constexpr U8 kVersion = 4;
constexpr std::size_t kHeaderBytes = 80;
constexpr std::size_t kLengthAt = 74;
constexpr std::size_t kCountsBytes = 20;
constexpr std::size_t kFragmentBytes = 1384;
constexpr U32 kNoHints = 0xFFFF'FFFF;
constexpr Uuid kStationInterface{0xDE, 0xA0, 0,    1,    0x6C, 0x97, 0x11, 0xD1,
                                 0x82, 0x71, 0x00, 0xA0, 0x24, 0x42, 0xDF, 0x7D};

// Types.
constexpr U8 kRequest = 0;
constexpr U8 kResponse = 2;
constexpr U8 kFault = 3;
constexpr U8 kReject = 6;
constexpr U8 kFragmentAck = 9;

// Flags.
constexpr U8 kLast = 2;
constexpr U8 kFragment = 4;
constexpr U8 kNoAck = 8;
constexpr U8 kIdempotent = 0x20;

struct Packet {
  U8 type = 0;
  U8 flags = 0;
  bool is_low_first = false;
  Bytes activity;
  U32 number = 0;
  U16 operation = 0;
  U16 fragment = 0;
  ByteView body;
};

std::optional<Packet> read_packet(ByteView datagram) {
  constexpr U8 kLowFirst = 0x10;
  Reader reader{datagram};
  if (reader.u8() != kVersion) return std::nullopt;
  Packet packet{reader.u8(), reader.u8()};
  reader.u8();
  packet.is_low_first = reader.is_low_first = (reader.u8() & kLowFirst) != 0;
  reader.take(3 + 2 * sizeof(Uuid));
  // Each has its own statement, since the order of arguments is open.
  put(packet.activity, reader.u32());
  put(packet.activity, reader.u16());
  put(packet.activity, reader.u16());
  put(packet.activity, reader.take(8));
  reader.take(8);
  packet.number = reader.u32();
  packet.operation = reader.u16();
  reader.u32();
  const U16 length = reader.u16();
  packet.fragment = reader.u16();
  reader.u16();
  packet.body = reader.take(length);
  return reader.is_sound ? std::optional(packet) : std::nullopt;
}

/// The first number of the arguments, and their blocks.
std::optional<std::pair<U32, ByteView>> read_arguments(ByteView body, bool is_low_first) {
  Reader reader{body, is_low_first};
  const U32 first = reader.u32();
  const U32 length = reader.u32();
  reader.take(kCountsBytes - 8);
  const ByteView blocks = reader.take(length);
  return reader.is_sound ? std::optional(std::pair(first, blocks)) : std::nullopt;
}

}  // namespace

Uuid object_of(U16 vendor_id, U16 device_id, U16 instance) {
  Uuid object = kStationInterface;
  object[3] = 0;
  std::ranges::copy(joined(instance, device_id, vendor_id), object.end() - 6);
  return object;
}

Call::Call(const Uuid& object, const Uuid& activity, U32 number, Operation operation,
           const Bytes& blocks)
    : object_(object), activity_(activity), number_(number), operation_(operation) {
  const auto size = static_cast<U32>(blocks.size());
  const U32 room = std::max(size, kMostAnswerBytes);
  request_ = joined(room, size, room, U32{0}, size, blocks);
}

Bytes Call::packet(U8 type, U8 flags, U16 fragment, ByteView body) const {
  return joined(kVersion, type, flags, U8{0}, U32{0}, object_, kStationInterface, activity_, U32{0},
                U32{1}, number_, static_cast<U16>(operation_), kNoHints, size_of(body), fragment,
                U16{0}, body);
}

Bytes Call::datagram() const {
  if (request_.size() <= kFragmentBytes) return packet(kRequest, kIdempotent, 0, request_);
  const ByteView rest = ByteView(request_).subspan(fragment_ * kFragmentBytes);
  const U8 flags = kIdempotent | kFragment | (rest.size() <= kFragmentBytes ? kLast | kNoAck : 0);
  return packet(kRequest, flags, fragment_, rest.first(std::min(rest.size(), kFragmentBytes)));
}

Call::Outcome Call::take(ByteView datagram) {
  const std::optional<Packet> got = read_packet(datagram);
  if (!got || got->number != number_ || !std::ranges::equal(got->activity, activity_)) return {};
  if (got->type == kFault || got->type == kReject) {
    throw std::runtime_error(fmt::format("it rejects the call (RPC status {:#010x})",
                                         Reader{got->body, got->is_low_first}.u32()));
  }
  Outcome outcome{.is_taken = true};
  if (got->type == kFragmentAck && got->fragment == fragment_ &&
      (fragment_ + 1U) * kFragmentBytes < request_.size()) {
    ++fragment_;
    outcome.reply = this->datagram();
  }
  if (got->type != kResponse) return outcome;
  const bool is_part = (got->flags & kFragment) != 0;
  const bool is_next = got->fragment == next_received_;
  if (is_next) {
    put(received_, got->body);
    ++next_received_;
  }
  if (is_part && (got->flags & kNoAck) == 0)
    outcome.reply = packet(kFragmentAck, 0, next_received_ - 1, {});
  const bool is_whole = is_next && (!is_part || (got->flags & kLast) != 0);
  if (!is_whole && received_.size() <= std::max<std::size_t>(request_.size(), 2 * kMostAnswerBytes))
    return outcome;
  const auto arguments = read_arguments(received_, got->is_low_first);
  if (!is_whole || !arguments) throw std::runtime_error("its answer is malformed");
  outcome.answer = {arguments->first, Bytes(arguments->second.begin(), arguments->second.end())};
  return outcome;
}

std::optional<ByteView> read_callback(ByteView datagram) {
  const std::optional<Packet> got = read_packet(datagram);
  if (!got || got->type != kRequest || got->operation != static_cast<U16>(Operation::control))
    return std::nullopt;
  const auto arguments = read_arguments(got->body, got->is_low_first);
  return arguments ? std::optional(arguments->second) : std::nullopt;
}

Bytes answer_callback(ByteView datagram, const Bytes& blocks) {
  const Packet asked = read_packet(datagram).value();
  Bytes answer(datagram.begin(), datagram.begin() + kLengthAt);
  answer[1] = kResponse;
  answer[2] = kLast | kNoAck;
  const auto add = [&](std::unsigned_integral auto number) {
    put(answer, number);
    if (asked.is_low_first) std::reverse(answer.end() - sizeof number, answer.end());
  };
  add(static_cast<U16>(kCountsBytes + blocks.size()));
  answer.resize(kHeaderBytes);
  const auto size = static_cast<U32>(blocks.size());
  for (const U32 number : {0U, size, Reader{asked.body, asked.is_low_first}.u32(), 0U, size})
    add(number);
  put(answer, blocks);
  return answer;
}

}  // namespace vplc::profinet
