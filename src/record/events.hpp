// The events of a recording. Each is a Kind, then its fields as wire/codec.hpp writes them.
// A batch from a host is one event. A batch about a controller's couplers is a sequence number,
// then events.
#pragma once

#include <variant>

#include "coupler/segment.hpp"
#include "record/sink.hpp"
#include "replica/observer.hpp"
#include "wire/codec.hpp"

namespace vplc::record {

enum class Kind : std::uint8_t {
  started,
  scanned,
  reached,
  applied,
  went_safe,
  powered,
  sampled,
  tallied,
  stalled,
  dropped,
  reshaped,
  retired,
  at_device,
  device_took,
  device_sent,
  last = device_sent,
};

/// See replica::Observer::started.
struct Started {
  static constexpr Kind kKind = Kind::started;
  wire::ScanId from;
  ByteView image;
  /// 0 in older recordings, whose event ends after the image.
  wire::Digest edition;
  /// For each coupler, its Region of %Q, as that lies in memory. The event may end before it.
  ByteView outputs;

  static void fields(auto& m, auto& io) {
    io(m.from, m.image);
    if constexpr (requires { io.more(); }) {
      if (!io.more()) return;
    }
    io(m.edition);
    if constexpr (requires { io.more(); }) {
      if (!io.more()) return;
    }
    io(m.outputs);
  }
};

/// A replica::ScanInput, with its lists as bytes.
struct Scanned : replica::ScanFacts {
  static constexpr Kind kKind = Kind::scanned;
  /// An Instant for each segment, as it lies in memory.
  ByteView sampled;
  /// Each write with its 32-bit length before it.
  ByteView writes;
  /// 0 if it is not known.
  wire::Digest edition;
  /// A run of wire::Patch: what links changed, and the time of day. The event may end before it.
  ByteView linked;

  /// Calls `use` with the patches of each write.
  void for_each_write(auto&& use) const {
    for (wire::Reader reader(writes); reader.more();) {
      std::uint32_t size = 0;
      reader(size);
      use(reader.raw(size));
    }
  }

  /// The fields before `writes`, which a lane holds in pieces.
  static void leading_fields(auto& m, auto& io) {
    io(m.scan, m.previous, m.time, m.ran, m.refreshed, m.valid, m.missed, m.due, m.began, m.ended,
       m.sampled, m.inputs, m.forces, m.edition);
  }
  static void fields(auto& m, auto& io) {
    leading_fields(m, io);
    io(m.writes);
    if constexpr (requires { io.more(); }) {
      if (!io.more()) return;
    }
    io(m.linked);
    if constexpr (requires { io.more(); }) {
      if (!io.more()) return;
    }
    io(m.is_kept);
  }
};

/// See replica::Observer::reached.
struct Reached {
  static constexpr Kind kKind = Kind::reached;
  /// A replica::Milestone.
  std::uint8_t milestone = 0;
  wire::Epoch epoch{};
  wire::Cycle cycle = 0;
  Instant time;
  /// Only where they have changed, and not in a recording of release 0.4.0 or earlier.
  replica::Standbys standbys{};

  [[nodiscard]] bool is(replica::Milestone other) const {
    return milestone == static_cast<std::uint8_t>(other);
  }
  static void fields(auto& m, auto& io) {
    io(m.milestone, m.epoch, m.cycle, m.time);
    if constexpr (requires { io.more(); }) {
      if (io.more()) io(m.standbys[0], m.standbys[1]);
    }
  }
};

/// Some couplers applied one frame.
struct Applied {
  static constexpr Kind kKind = Kind::applied;
  wire::Epoch epoch{};
  wire::ScanId scan;
  Address primary;
  bool degraded = false;
  Instant sampled;
  /// When the kernel received the frame.
  Instant time;
  /// Bit `i` stands for the controller's coupler `i`.
  CouplerSet couplers = 0;
  /// Their outputs, in order.
  ByteView outputs;

  static void fields(auto& m, auto& io) {
    io(m.epoch, m.scan, m.primary, m.degraded, m.sampled, m.time, m.couplers, m.outputs);
  }
};

struct WentSafe {
  static constexpr Kind kKind = Kind::went_safe;
  std::uint8_t coupler = 0;
  /// A coupler::SafeCause.
  std::uint8_t cause = 0;
  Instant time;

  [[nodiscard]] bool is(coupler::SafeCause other) const {
    return cause == static_cast<std::uint8_t>(other);
  }
  static void fields(auto& m, auto& io) { io(m.coupler, m.cause, m.time); }
};

struct Powered {
  static constexpr Kind kKind = Kind::powered;
  std::uint8_t coupler = 0;
  bool on = false;
  Instant time;

  static void fields(auto& m, auto& io) { io(m.coupler, m.on, m.time); }
};

/// A segment sent its inputs. The fields are those of wire::Answer.
struct Sampled {
  static constexpr Kind kKind = Kind::sampled;
  std::uint8_t segment = 0;
  Instant time;
  wire::CouplerMask present = 0;
  ByteView entries;

  static void fields(auto& m, auto& io) { io(m.segment, m.time, m.present, m.entries); }
};

/// The model's model::Tally.
struct Tallied {
  static constexpr Kind kKind = Kind::tallied;
  std::uint64_t produced = 0;
  std::uint64_t damage = 0;
  Instant time;

  static void fields(auto& m, auto& io) { io(m.produced, m.damage, m.time); }
};

/// A deploy has taken the couplers from the field. Nothing more happens to them in this life of it.
struct Retired {
  static constexpr Kind kKind = Kind::retired;
  Instant time;

  static void fields(auto& m, auto& io) { io(m.time); }
};

/// The field did not serve its couplers for a while, or one thread of a host or field stood still.
/// It is a batch alone, with kNoController.
struct Stalled {
  static constexpr Kind kKind = Kind::stalled;
  Instant from;
  Instant until;
  /// The thread's socket. None for the field as a whole, and the event may end before it.
  Address thread;

  static void fields(auto& m, auto& io) {
    io(m.from, m.until);
    if constexpr (requires { io.more(); }) {
      if (!io.more()) return;
    }
    io(m.thread);
  }
};

/// A ring had no room for some batches. It travels as Stalled does, whoever wrote the ring.
struct Dropped {
  static constexpr Kind kKind = Kind::dropped;
  std::uint64_t batches = 0;

  static void fields(auto& m, auto& io) { io(m.batches); }
};

/// A deploy has changed the plant in a way that the recording does not tell. Only older recordings
/// have it. It travels as Dropped does.
struct Reshaped {
  static constexpr Kind kKind = Kind::reshaped;

  static void fields(auto& /*m*/, auto& /*io*/) {}
};

struct AtDevice : replica::DeviceEvent {
  static constexpr Kind kKind = Kind::at_device;
  ByteView outputs;

  static void fields(auto& m, auto& io) {
    io(m.scan, m.device, m.what, m.began, m.ended, m.is_unconfirmed, m.outputs);
  }
};

/// Bytes at a simulated stock device's terminals. Its other events are WentSafe and Tallied.
struct DeviceBytes {
  std::uint8_t device = 0;
  /// From the device's own first byte. Each block of a Modbus device is an event.
  std::uint32_t offset = 0;
  Instant time;
  ByteView bytes;

  static void fields(auto& m, auto& io) { io(m.device, m.offset, m.time, m.bytes); }
};

/// Outputs, and when the kernel received them.
struct DeviceTook : DeviceBytes {
  static constexpr Kind kKind = Kind::device_took;
};

/// Inputs, and when they were sampled.
struct DeviceSent : DeviceBytes {
  static constexpr Kind kKind = Kind::device_sent;
};

using HostEvent = std::variant<Started, Scanned, Reached, AtDevice>;
using FieldEvent =
    std::variant<Applied, WentSafe, Powered, Sampled, Tallied, Retired, DeviceTook, DeviceSent>;
using SourceEvent = std::variant<Stalled, Dropped, Reshaped>;

/// The most bytes of an event, apart from the contents of its byte strings.
inline constexpr std::size_t kEventHeaderBytes = 192;

/// Reads the next event, which points into the reader's bytes. False if it is malformed.
template <typename... Events>
bool read_event(wire::Reader& reader, std::variant<Events...>& event) {
  Kind kind{};
  reader(kind);
  reader.require(
      ((kind == Events::kKind && (reader(event.template emplace<Events>()), true)) || ...));
  return reader.ok();
}

/// A batch from the field about one controller.
class FieldEvents {
 public:
  explicit FieldEvents(ByteView batch) : reader_(batch) { reader_(sequence_); }

  [[nodiscard]] std::uint64_t sequence() const { return sequence_; }
  /// False at the end, or at a malformed event.
  bool next(FieldEvent& event) { return reader_.more() && read_event(reader_, event); }
  [[nodiscard]] bool complete() const { return reader_.complete(); }

 private:
  wire::Reader reader_;
  std::uint64_t sequence_ = 0;
};

/// For a batch with kNoController.
inline bool is_stall(const Batch& batch) {
  return !batch.bytes.empty() && batch.bytes[0] == static_cast<std::uint8_t>(Kind::stalled);
}

inline Instant time_of(const FieldEvent& event) {
  return std::visit([](const auto& which) { return which.time; }, event);
}

}  // namespace vplc::record
