#include "device/profinet/dcp.hpp"

#include <fmt/core.h>

#include "device/profinet/octets.hpp"

namespace vplc::profinet {
namespace {

constexpr Mac kAllStations{0x010E'CF00'0000};
constexpr U16 kSetFrame = 0xFEFD;
constexpr U16 kIdentifyFrame = 0xFEFE;
constexpr U16 kIdentityFrame = 0xFEFF;
constexpr U8 kSet = 4;
constexpr U8 kIdentify = 5;
constexpr U8 kDone = 1;
constexpr U8 kNotSupported = 5;

// An option and its suboption.
constexpr U16 kAddress = 0x0102;
constexpr U16 kKind = 0x0201;
constexpr U16 kName = 0x0202;
constexpr U16 kProduct = 0x0203;
constexpr U16 kResult = 0x0504;
constexpr U16 kAll = 0xFFFF;

Bytes request(Mac to, Mac from, U16 id, U8 service, U32 ticket, U16 spread, U16 option,
              const Bytes& value) {
  const Bytes block = joined(option, size_of(value), value, Bytes(value.size() % 2));
  return padded(
      joined(to, from, kEtherType, id, service, U8{0}, ticket, spread, size_of(block), block));
}

struct Answer {
  U8 kind = 0;
  U32 ticket = 0;
  std::vector<std::pair<U16, ByteView>> blocks;
};

std::optional<Answer> read_answer(ByteView content, U8 service) {
  Reader head{content};
  if (head.u8() != service) return std::nullopt;
  Answer answer{head.u8(), head.u32()};
  head.u16();
  Reader blocks{head.take(head.u16())};
  while (!blocks.rest.empty()) {
    const U16 option = blocks.u16();
    const ByteView value = blocks.take(blocks.u16());
    answer.blocks.emplace_back(option, value);
    if (!blocks.rest.empty()) blocks.take(value.size() % 2);
  }
  return head.is_sound && blocks.is_sound ? std::optional(answer) : std::nullopt;
}

std::string printable(ByteView bytes) {
  std::string text;
  for (const U8 byte : bytes) text += byte >= ' ' && byte <= '~' ? static_cast<char>(byte) : '?';
  return text;
}

std::string refusal_of(U8 error) {
  constexpr U8 kNotOffered = 2;
  constexpr U8 kInOperation = 6;
  if (error == 0) return "";
  if (error <= kNotOffered) return "it takes no such setting";
  return error == kInOperation ? "it is connected to a controller"
                               : fmt::format("DCP error {}", error);
}

}  // namespace

Bytes identify(std::uint64_t from, U32 ticket, std::string_view name, U16 spread) {
  return request(kAllStations, {from}, kIdentifyFrame, kIdentify, ticket, spread,
                 name.empty() ? kAll : kName, Bytes(name.begin(), name.end()));
}

std::optional<Identity> read_identity(ByteView frame) {
  const auto [sender, id, content] = open_frame(frame);
  const auto answer = id == kIdentityFrame ? read_answer(content, kIdentify) : std::nullopt;
  if (!answer || answer->kind != kDone) return std::nullopt;
  Identity identity{answer->ticket, sender};
  for (const auto& [option, bytes] : answer->blocks) {
    Reader value{bytes};
    value.u16();
    if (option == kName) identity.name = printable(value.rest);
    if (option == kKind) identity.kind = printable(value.rest);
    if (option == kProduct) {
      identity.vendor_id = value.u16();
      identity.device_id = value.u16();
    } else if (option == kAddress) {
      identity.ip = value.u32();
      identity.mask = value.u32();
      identity.gateway = value.u32();
    }
  }
  return identity;
}

Bytes set_name(std::uint64_t to, std::uint64_t from, U32 ticket, std::string_view name) {
  return request({to}, {from}, kSetFrame, kSet, ticket, 0, kName,
                 joined(U16{1}, Bytes(name.begin(), name.end())));
}

Bytes set_address(std::uint64_t to, std::uint64_t from, U32 ticket, U32 ip, U32 mask) {
  return request({to}, {from}, kSetFrame, kSet, ticket, 0, kAddress,
                 joined(U16{0}, ip, mask, U32{0}));
}

std::optional<SetAnswer> read_set_answer(ByteView frame) {
  const auto [sender, id, content] = open_frame(frame);
  const auto answer = id == kSetFrame ? read_answer(content, kSet) : std::nullopt;
  if (!answer) return std::nullopt;
  if (answer->kind == kNotSupported) return SetAnswer{answer->ticket, sender, refusal_of(1)};
  for (const auto& [option, bytes] : answer->blocks) {
    if (answer->kind == kDone && option == kResult && bytes.size() == 3)
      return SetAnswer{answer->ticket, sender, refusal_of(bytes[2])};
  }
  return std::nullopt;
}

}  // namespace vplc::profinet
