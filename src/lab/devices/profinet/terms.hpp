// What a controller asks for in a Connect, and whether the station agrees.
#pragma once

#include <variant>

#include "lab/devices/profinet/alarms.hpp"

namespace vplc::devices::profinet {

struct RelationTerms {
  Big16 type;
  Uuid uuid;
  Big16 session;
  Mac controller;
  Uuid object;
  Big32 properties;
  /// In tenths of a second.
  Big16 timeout;
  Big16 port;
  Big16 name_length;

  [[nodiscard]] Duration patience() const { return std::chrono::milliseconds(100 * timeout); }
};

/// For the frames of one direction.
struct FrameTerms {
  static constexpr Duration kTick{31'250};

  Big16 type;
  Big16 reference;
  Big16 ether_type;
  Big32 properties;
  Big16 length;
  Big16 id;
  Big16 clock;
  Big16 reduction;
  Big16 phase;
  Big16 sequence;
  Big32 send_offset;
  Big16 watchdog_factor;
  Big16 hold_factor;
  Big16 tag;
  Mac group;

  [[nodiscard]] Duration cycle() const { return kTick * (std::int64_t{clock} * reduction); }
  [[nodiscard]] Duration hold_time() const { return cycle() * int{hold_factor}; }
};

/// A submodule that the controller expects.
struct Expected {
  /// Offsets in one direction's frame.
  struct Offsets {
    /// The provider's status follows the data.
    std::optional<std::size_t> data;
    /// The consumer's status, for the data of the other direction.
    std::optional<std::size_t> receipt;
  };

  ProfinetSubmodule asked;
  /// Among the station's own, if it has one there with those identities.
  std::optional<std::size_t> own;
  Offsets in_inputs;
  Offsets in_outputs;
};

struct Terms {
  RelationTerms relation{};
  FrameTerms inputs{};
  FrameTerms outputs{};
  AlarmTerms alarms{};
  std::vector<Expected> submodules;
};

/// The terms, or the refusal of them.
std::variant<Terms, Status> read_terms(ByteView blocks, std::span<const ProfinetSubmodule> own);

/// A ModuleDiffBlock, or nothing if all is as expected. `pulled` is one of `own`, or null.
Bytes differences(const Terms& terms, std::span<const ProfinetSubmodule> own,
                  const ProfinetSubmodule* pulled);

}  // namespace vplc::devices::profinet
