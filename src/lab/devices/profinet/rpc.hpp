// Connectionless DCE RPC, as far as a PROFINET station needs it.
#pragma once

#include <functional>
#include <map>

#include "lab/devices/profinet/wire.hpp"

namespace vplc::devices::profinet {

enum Operation : std::uint8_t { kConnect, kRelease, kRead, kWrite, kControl, kReadImplicit };

/// What a call returns.
struct Result {
  Status status;
  Bytes blocks;
};

class Rpc {
 public:
  using Serve = std::function<Result(Operation, ByteView blocks)>;

  /// `object` is the station's own.
  Rpc(std::uint32_t ip, Uuid object, Outbox& outbox) : ip_(ip), object_(object), outbox_(outbox) {}

  /// Has a request served once it is whole, and only once. Gives the result of the station's own
  /// last call, if that is what has come.
  std::optional<Result> hear(Address from, ByteView datagram, const Serve& serve);
  /// Calls Control at a controller. `number` tells one call from another, and not from its repeats.
  void call(std::uint32_t controller, const Uuid& object, std::uint32_t number, ByteView blocks);
  void lose_power() { callers_.clear(); }

 private:
  struct Head;
  /// One of a controller's activities.
  struct Caller {
    Uuid activity{};
    std::uint32_t number = 0;
    std::map<std::uint16_t, Bytes> fragments;
    std::optional<std::uint16_t> last_fragment;
    Bytes answer;
  };

  /// Null if its call is an old one.
  Caller* caller_of(const Head& head);
  void on_request(Address from, const Head& head, ByteView body, const Serve& serve);
  [[nodiscard]] Uuid own_activity() const;

  std::uint32_t ip_;
  Uuid object_;
  Outbox& outbox_;
  std::vector<Caller> callers_;
  std::uint32_t calls_ = 0;
};

/// Of the station with that identity.
Uuid object_of(std::uint16_t vendor, std::uint16_t device, std::uint16_t instance);

}  // namespace vplc::devices::profinet
