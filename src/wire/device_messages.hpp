// What the hosts of a controller that drives stock devices say to each other about them.
#pragma once

#include "wire/message.hpp"

namespace vplc::wire {

/// The primary asks a seat to connect to these devices, and the seat says which it has reached.
struct Paths {
  enum class Step : std::uint8_t { question, so_far, result, proven, last = proven };

  static constexpr Kind kKind = Kind::paths;
  SeatIndex seat = 0;
  std::uint32_t ticket = 0;
  Step step = Step::question;
  CouplerSet devices = 0;
  /// Of a question: the seats that may lose packets, the primary's too if a device is silent. Each
  /// stays so until it has reached the devices `to_prove` many times in a row.
  /// Of an answer: the sender, if it has lately left the controller because it heard no inputs.
  std::uint64_t suspects = 0;
  /// Of an answer: the question's devices, if the sender loses a packet to any now and then.
  CouplerSet to_prove = 0;
  /// Of a question, as in replica::PortOrders. The second needs the first.
  bool knocks = false;
  CouplerSet knocks_answered = 0;
  /// Of a question: each device whose inputs go to a multicast group, and that group.
  ByteView groups{};

  static void fields(auto& m, auto& io) {
    io(m.seat, m.ticket, m.step, m.devices, m.suspects, m.to_prove);
    io.added(m.knocks);
    io.added(m.knocks_answered);
    io.trailer(m.groups);
  }
};

/// Word between the seats that keeps a device from being left on, or from missing a lock.
struct DeviceWord {
  enum class What : std::uint8_t {
    /// The sender is about to exit. The next two are the answers.
    leaves,
    stays,
    leaves_too,
    /// The sender's exit will end the lease. The answer is `owes`.
    ends_lease,
    /// These devices have yet to get their safe values.
    owes,
    /// These devices have failed under the lease of that cycle.
    failed,
    /// The primary has outlived the time for that cycle's outputs. Sent only from Level::k0_9.
    served,
    last = served
  };

  static constexpr Kind kKind = Kind::device_word;
  SeatIndex seat = 0;
  What what = What::leaves;
  CouplerSet devices = 0;
  Cycle cycle = 0;
  /// With `failed`, from a primary whose term has ended: see replica/devices/late_edges.hpp.
  ByteView late_edges{};

  static void fields(auto& m, auto& io) {
    io(m.seat, m.what, m.devices, m.cycle);
    io.trailer(m.late_edges);
  }
};

}  // namespace vplc::wire
