#pragma once

#include <string>

#include "lab/devices/profinet/wire.hpp"

namespace vplc::devices::profinet {

/// A station's name, identity and IP address, which DCP finds, reads and sets.
class Nameplate {
 public:
  static constexpr Mac kGroup{0x01, 0x0E, 0xCF, 0, 0, 0};
  static constexpr std::uint16_t kGetOrSet = 0xFEFD;
  static constexpr std::uint16_t kIdentify = 0xFEFE;

  /// With an `ip` of 0, it has no address yet.
  Nameplate(const std::string& name, std::uint16_t vendor, std::uint16_t device, std::uint32_t ip);

  /// `request` follows the frame's id. A station that `is_busy` keeps its name and address.
  void answer(const FrameHead& head, ByteView request, bool is_busy, const Plug& plug);
  /// Forgets what was not set for good.
  void lose_power() { present_ = stored_; }

  [[nodiscard]] std::uint32_t ip() const { return present_.address.ip; }

 private:
  struct IpSuite {
    Big32 ip;
    Big32 mask;
    Big32 gateway;
  };
  struct Settings {
    Bytes name;
    IpSuite address{};
  };

  /// Nothing for an option that it does not have.
  [[nodiscard]] std::optional<Bytes> value_of(std::uint16_t option) const;
  void append_value(Bytes& blocks, std::uint16_t option) const;
  /// These give the answer's blocks, or nothing if there is no answer.
  [[nodiscard]] std::optional<Bytes> identify(ByteView filters) const;
  [[nodiscard]] Bytes get(ByteView options) const;
  Bytes set(ByteView blocks, bool is_busy);
  /// Gives an error's code, or 0.
  std::uint8_t set_one(std::uint16_t option, ByteView content, bool is_busy);

  std::uint16_t vendor_;
  std::uint16_t device_;
  Settings stored_;
  Settings present_;
};

}  // namespace vplc::devices::profinet
