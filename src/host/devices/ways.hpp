#pragma once

#include "device/connection.hpp"
#include "device/enip/ping.hpp"
#include "device/waits.hpp"
#include "plant/description/awaited_address.hpp"

namespace vplc::host {

/// A device's one or two addresses, which of them is in use, and the test of each.
class Ways {
 public:
  /// What a test sends. With `both`, the connection decides, and the ping shows whether a later
  /// test can do without one.
  enum class Means : std::uint8_t { connection, ping, both };

  /// A host at a `loopback` address uses no other.
  Ways(const std::vector<NamedAddress>& addresses, bool loopback, Duration most_patience);

  /// Nothing if there is an `obstacle`.
  std::optional<Address> in_use(Instant now) { return address_of(ways_[in_use_], now); }
  plant::AwaitedAddress& name_in_use() { return ways_[in_use_].address; }
  [[nodiscard]] std::uint16_t number_in_use() const { return in_use_; }
  void pin(std::size_t way, std::uint32_t ip) {
    ways_[std::min(way, ways_.size() - 1)].address.pin(ip);
  }
  void unpin() {
    for (Way& way : ways_) way.address.pin(0);
  }
  /// Whether the one in use has got another address since the last call.
  bool take_move();
  /// Why an address could last not be used, if the network was not to blame. It is said once.
  std::string take_obstacle() { return std::exchange(obstacle_, ""); }

  /// Tests each address, or only the `spare`. A connection sends nothing.
  void begin_test(device::Filters& filters, Means means, Instant now, bool spare = false);
  /// These are of the address in use. Nothing if it has not been pinged yet.
  [[nodiscard]] std::optional<bool> answered_last_ping() const { return ways_[in_use_].has_echoed; }
  /// It has refused or ignored its last connection, though it answered the ping beside that.
  [[nodiscard]] bool takes_only_pings() const { return ways_[in_use_].takes_only_pings; }
  /// Until then, the answer to a connection that it has begun is likely to be on its way.
  [[nodiscard]] Instant answered_by() const {
    const Way& way = ways_[in_use_];
    return way.test ? tested_at_ + 2 * way.usual : Instant::min();
  }
  void end_test(Instant now);
  /// Otherwise `await` and `follow_test` have nothing to do.
  [[nodiscard]] bool is_testing() const;
  void await(device::Waits& waits) const;
  /// Whether any has taken its connection so far.
  bool follow_test(device::Waits& waits, Instant now);
  /// The one in use has, or has had twice as long as the other took, and its `patience`.
  [[nodiscard]] bool is_decided() const { return decided_at_ == Instant::min(); }
  /// Takes up the other address, if only that one has.
  bool change_over();
  /// The address in use has been out of reach for as long as a reboot takes, since then.
  [[nodiscard]] bool was_dark_since(Instant time) const { return time <= ways_[in_use_].dark_from; }
  /// A test of the address in use that has had less than this means nothing.
  [[nodiscard]] Duration patience() const {
    return std::min(2 * ways_[in_use_].usual, most_patience_);
  }
  /// Counts as a failed test of the address in use.
  void fail(Instant now) { ways_[in_use_].doubt(now); }
  /// The address in use has failed its tests for some seconds.
  [[nodiscard]] bool has_failed(Instant now) const { return ways_[in_use_].has_failed(now); }
  /// The other, if that has.
  [[nodiscard]] std::optional<std::size_t> failed_spare(Instant now) const;

 private:
  struct Way {
    plant::AwaitedAddress address;
    std::uint32_t last_ip = address.get().ip;
    std::optional<device::Connection> test;
    std::optional<enip::Ping> ping;
    bool is_reached = false;
    std::optional<bool> has_echoed;
    bool takes_only_pings = false;
    Means means = Means::connection;
    Instant unreached_since = kNever;
    Instant dark_from = Instant::min();
    /// About the longest that its recent tests took.
    Duration usual{};

    /// Whether the answer to its ping has just come.
    bool take_echo(Instant now);
    /// Whether its `test` has been accepted.
    bool take_connection();
    void doubt(Instant now) { unreached_since = std::min(unreached_since, now); }
    [[nodiscard]] bool has_failed(Instant now) const;
  };

  std::optional<Address> address_of(Way& way, Instant now);
  /// Whether its test has just ended.
  bool take_result(Way& way, device::Waits& waits, Instant now);

  std::vector<Way> ways_;
  std::size_t in_use_ = 0;
  Instant tested_at_;
  Instant decided_at_ = kNever;
  bool loopback_;
  Duration most_patience_;
  std::string obstacle_;
};

}  // namespace vplc::host
