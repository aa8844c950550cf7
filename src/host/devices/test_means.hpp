#pragma once

#include <array>

#include "base/io_map.hpp"
#include "base/random.hpp"
#include "os/clock.hpp"

namespace vplc::host {

/// A successor goes on with an adapter's connection, so it needs only the way there and back, which
/// a ping shows for a seventh of a TCP connection's cost. It needs TCP after a trip, so each
/// adapter still gets a connection now and then. This says when, for one controller's adapters.
class TestMeans {
 public:
  /// Whether that adapter is due one, on a thread that has so many `devices` in all.
  bool take_connection(std::size_t adapter, std::size_t devices, Instant now) {
    if (devices <= kFewDevices) return true;
    const Duration interval = kTimePerDevice * static_cast<int>(devices - kFewDevices);
    Instant& last = connected_at_[adapter];
    if (last == Instant()) last = now - Duration(random_.below(interval.count()));
    if (now - last < interval) return false;
    last = now;
    return true;
  }
  /// An adapter has ignored a ping and then taken a connection, as behind a firewall that limits
  /// pings. For a while all get connections. Those have no second try, so a lossy link still fails.
  void distrust_pings(Instant now) { pings_again_at_ = now + kDistrust; }
  [[nodiscard]] bool distrusts_pings(Instant now) const { return now < pings_again_at_; }

 private:
  /// So few get one in every test. More share about one in that time.
  static constexpr std::size_t kFewDevices = 4;
  static constexpr Duration kTimePerDevice = std::chrono::seconds(2);
  static constexpr Duration kDistrust = std::chrono::seconds(30);

  Instant pings_again_at_ = Instant::min();
  std::array<Instant, kMaxDirectDevices> connected_at_{};
  Random random_{static_cast<std::uint64_t>(os::now().time_since_epoch().count())};
};

}  // namespace vplc::host
