// What the parts of a simulated PROFINET station share of the protocol's layout.
#pragma once

#include <array>
#include <utility>

#include "base/address.hpp"
#include "base/profinet_station.hpp"
#include "lab/devices/packing.hpp"

namespace vplc::devices::profinet {

using Mac = std::array<std::uint8_t, 6>;

inline constexpr std::uint16_t kEtherType = 0x8892;
inline constexpr std::uint16_t kRpcPort = 0x8894;

/// As a socket gives it, which is without any VLAN tag.
struct FrameHead {
  Mac to;
  Mac from;
  Big16 type;
  Big16 id;
};

struct Uuid {
  Big32 first;
  Big16 second;
  Big16 third;
  std::array<std::uint8_t, 8> rest;

  bool operator==(const Uuid&) const = default;
  void turn_round() {
    first.turn_round();
    second.turn_round();
    third.turn_round();
  }
};

/// All zero if all is well.
struct Status {
  std::uint8_t code = 0;
  std::uint8_t decode = 0;
  std::uint8_t cause = 0;
  std::uint8_t detail = 0;

  [[nodiscard]] bool is_good() const { return code == 0; }
};

/// Where a submodule is.
struct Place {
  Big32 api;
  Big16 slot;
  Big16 subslot;

  bool operator==(const Place&) const = default;
};

inline Place place_of(const ProfinetSubmodule& submodule) {
  return {submodule.api, submodule.slot, submodule.subslot};
}

struct BlockHead {
  Big16 type;
  /// With the version.
  Big16 length;
  Big16 version;
};

struct Block {
  std::uint16_t type = 0;
  ByteView content;
};

inline std::optional<Block> take_block(ByteView& bytes) {
  const auto head = take<BlockHead>(bytes);
  if (!head || head->length < 2 || head->length - 2U > bytes.size() || head->version >> 8 != 1)
    return std::nullopt;
  const ByteView content = bytes.first(head->length - 2);
  bytes = bytes.subspan(content.size());
  return Block{head->type, content};
}

Bytes block(std::uint16_t type, const auto&... fields) {
  const Bytes content = packed(fields...);
  return packed(BlockHead{type, content.size() + 2, 0x0100}, content);
}

/// All that stations have to send. Its frames keep their room from one round to the next.
class Outbox {
 public:
  struct Frame {
    int port = 0;
    Bytes bytes;
  };
  struct Datagram {
    std::uint32_t from = 0;
    Address to;
    Bytes bytes;
  };

  /// Gives the frame up to its id, to be appended to. A `tag` of 0 is left out.
  Bytes& begin_frame(int port, Mac to, Mac from, std::uint16_t tag, std::uint16_t id) {
    if (used_ == frames_.size()) frames_.emplace_back();
    Frame& frame = frames_[used_++];
    frame.port = port;
    frame.bytes.clear();
    append(frame.bytes, to, from);
    if (tag != 0) append(frame.bytes, Big16(0x8100), Big16(tag));
    append(frame.bytes, Big16(kEtherType), Big16(id));
    return frame.bytes;
  }
  /// They last until the next `begin_frame`.
  std::span<Frame> take_frames() { return std::span(frames_).first(std::exchange(used_, 0)); }

  std::vector<Datagram> datagrams;

 private:
  std::vector<Frame> frames_;
  std::size_t used_ = 0;
};

/// A station's connection to the network.
struct Plug {
  Mac mac{};
  /// The interface's index.
  int port = 0;
  Outbox* outbox = nullptr;

  [[nodiscard]] Bytes& begin_frame(Mac to, std::uint16_t tag, std::uint16_t id) const {
    return outbox->begin_frame(port, to, mac, tag, id);
  }
};

}  // namespace vplc::devices::profinet
