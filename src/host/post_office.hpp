// Sends and receives a host's memos. They are rare, and the lanes only drop them off.
#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "base/networks.hpp"
#include "os/semaphore.hpp"
#include "replica/mailbox.hpp"
#include "wire/envelope.hpp"
#include "wire/memo.hpp"

namespace vplc::host {

class PostOffice final : public replica::Mailbox {
 public:
  struct Route {
    Address own;
    Networks networks{};
    Key key{};
    /// The lanes of the controller's other hosts.
    std::vector<Address> lanes;
  };
  using Reader = std::function<void(std::uint32_t controller, const wire::Memo&)>;

  explicit PostOffice(std::function<Route(std::uint32_t controller)> route_of)
      : route_of_(std::move(route_of)) {}

  /// To the controller's other hosts, on each network. False if it has none. Any may be lost.
  bool send(std::uint32_t controller, const wire::Memo& memo) const;
  /// Drops the memo if there is no room, since its sender repeats it.
  void put(std::uint32_t controller, ByteView body) override;
  /// Waits for a memo, or for `wake`, and reads all that have come. For one thread only.
  void collect(const Reader& read);
  void wake() { bell_.post(); }

 private:
  enum class Use : std::uint8_t { free, filling, full };
  struct Slot {
    std::atomic<Use> use = Use::free;
    std::uint32_t controller = 0;
    std::size_t size = 0;
    std::array<std::uint8_t, wire::kMaxPayloadBytes> body{};
  };

  std::function<Route(std::uint32_t)> route_of_;
  std::array<Slot, 64> slots_;
  os::Semaphore bell_;
};

}  // namespace vplc::host
