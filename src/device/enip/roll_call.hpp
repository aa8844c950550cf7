// Multicast inputs go on for as long as any scanner has a connection to them, so they do not show
// that this one's is open. The adapter is asked instead, with the Forward_Open that opened it.
// While the connection is open, it must refuse that as a duplicate. See journal/round-trips.md.
#pragma once

#include <optional>

#include "device/enip/ping.hpp"
#include "device/enip/session.hpp"
#include "device/enip/station.hpp"

namespace vplc::enip {

/// Asks one adapter, about once a second, whether one connection is still open.
class RollCall {
 public:
  RollCall(device::Filters& filters, Address adapter, const Station::User& station,
           const Terms& terms, Instant now)
      : filters_(filters), adapter_(adapter), station_(station), terms_(terms), asked_at_(now) {}

  /// The next call is at that time at the latest, unless there has been one since.
  void want(Instant time) { wanted_at_ = time; }
  void await(device::Waits& waits) const;
  /// Gives the adapter's answer if it has opened a new connection, since the old one had ended.
  /// Throws std::runtime_error if another scanner owns it, or it has long answered neither a call
  /// nor a ping.
  std::optional<Reply> step(device::Waits& waits, Instant lease, Instant now);

  /// The connection was open at that time.
  [[nodiscard]] Instant open_at() const { return open_at_; }
  /// The adapter is there, but the last few calls have not shown whether the connection is open.
  [[nodiscard]] bool is_in_vain() const;
  /// As Session::quickest, of the last call.
  [[nodiscard]] Duration quickest() const { return quickest_; }

 private:
  [[nodiscard]] Instant due() const;
  /// Nothing if no word has come from the adapter.
  std::optional<Reply> ask(device::Waits& waits, Instant lease, Instant now);

  device::Filters& filters_;
  Address adapter_;
  const Station::User& station_;
  const Terms& terms_;
  std::optional<Session> session_;
  /// While calls get no answer. An adapter whose TCP table is full may ignore a further client.
  std::optional<Ping> ping_;
  Instant asked_at_;
  Instant wanted_at_ = kNever;
  Instant open_at_ = Instant::min();
  /// Until then a duplicate may be another connection, opened by a call whose answer was lost.
  Instant doubted_until_ = Instant::min();
  Duration quickest_{};
  /// Calls in a row that got no word from the adapter, and calls in a row that got no "duplicate".
  int unanswered_ = 0;
  int unconfirmed_ = 0;
};

}  // namespace vplc::enip
