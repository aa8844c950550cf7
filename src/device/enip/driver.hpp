#pragma once

#include "base/io_map.hpp"
#include "device/driver.hpp"
#include "device/enip/proof.hpp"
#include "device/enip/queue_watch.hpp"
#include "device/enip/roll_call.hpp"
#include "device/enip/station.hpp"

namespace vplc::enip {

/// The owner of one class 1 connection. A successor at the same address goes on with it. Nothing
/// acknowledges outputs. But an adapter that outlives its timeout has had some packet meanwhile,
/// which confirms `safe` if all of them had that.
class Driver final : public device::Driver, device::Row {
 public:
  Driver(device::Filters& filters, Stations& stations, Address adapter,
         const EnipConnection& connection, const CouplerMap& coupler, device::Listener& listener,
         const device::Memory& inherited);
  ~Driver() override { stations_.outbox.withdraw(*this); }

  void lease(Instant until) override { lease_ = until; }
  void give_last_chance(Instant until) override { last_chance_ = until; }
  void order(const device::Orders& orders) override;
  bool pace() override { return is_paced_ = true; }
  void hurry() override { is_hurried_ = true; }
  void leave() override;
  void await(device::Waits& waits) const override;
  void step(device::Waits& waits, Instant now) override;

  [[nodiscard]] bool has_left() const override { return is_leaving_ && !session_ && !link_; }
  [[nodiscard]] Instant silent_since() const override { return silent_since_; }
  [[nodiscard]] Instant unheard_since() const override;
  [[nodiscard]] std::uint64_t dropped() const override { return dropped_; }
  [[nodiscard]] device::Memory memory() const override;

 private:
  /// All that it takes to go on with a connection.
  struct Legacy {
    /// Where its inputs go: this end's address, or a multicast group. 0 if there is none.
    std::uint32_t consumer = 0;
    std::uint32_t output_id = 0;
    std::uint32_t input_id = 0;
    std::uint32_t input_interval_us = 0;
    std::uint32_t output_interval_us = 0;
    std::uint16_t output_port = 0;
    /// The adapter may hold an earlier connection's outputs, and have had no packet of this one.
    std::uint8_t may_hold = 0;
    /// Release 0.7.0 takes this for `may_hold`, which errs on the safe side.
    std::uint8_t is_unproven = 0;
    /// Of the last packet each way.
    std::uint32_t output_number = 0;
    std::uint32_t input_number = 0;
    /// The Orders::number when this was noted.
    std::uint64_t scan = 0;
  };

  /// An open connection.
  struct Link : Legacy {
    /// Its newest inputs came after this.
    Instant heard_after;
    Instant fails_at;
    Instant announce_at;
    /// The next packet's turn. New values may take it early.
    Instant send_at;
    QueueWatch lag;
    /// Until then, another host may still draw the address away.
    Instant contested_until{};
    /// The Orders::number of its last packet.
    std::uint64_t sent_in = 0;
    /// If its inputs go to a group. It has had the packets up to that one.
    std::shared_ptr<Ear> ear{};
    std::uint64_t heard = 0;
    bool knows_input_number = false;
    /// It may have had outputs, which an idle packet would drop.
    bool has_run = false;
    /// On whichever host.
    bool has_had_inputs = false;
    int readings = 0;
    /// All is well, and the listener has been told so.
    bool is_settled = false;
    int safe_packets = 0;
    /// If it is still open then, the adapter has none of the program's outputs.
    Instant clear_from = Instant::min();
    /// If it is still silent then, the adapter is asked whether it has ended the connection.
    Instant probe_at = kNever;
  };

  [[nodiscard]] bool writes() const { return orders_.writing != device::Writing::nothing; }
  /// Each scan's first packet leaves at once, and the rest keep time with that one. So all adapters
  /// of a controller are sent to together.
  [[nodiscard]] bool follows_scans() const { return terms_.rpi < orders_.lease_length; }
  [[nodiscard]] Instant next_packet_at() const;
  /// It counts the intervals that the adapter has granted.
  [[nodiscard]] Duration granted_timeout() const;
  [[nodiscard]] Duration first_timeout() const;
  /// The link is known to have been open at that time.
  [[nodiscard]] Instant open_at() const {
    return roll_call_ ? roll_call_->open_at() : link_->heard_after;
  }
  /// A trial ends the connection on purpose.
  [[nodiscard]] bool calls_roll() const { return roll_call_ && !proof_.is_on_trial(); }
  [[nodiscard]] bool may_be_on() const {
    return link_->may_hold != 0 || open_at() < link_->clear_from;
  }
  void work(device::Waits& waits, Instant now);
  /// All that it may do without a lease. It opens nothing, and draws no address here.
  void take_last_chance(device::Waits& waits, Instant now);
  void begin(device::Waits& waits, Instant now);
  void follow_session(device::Waits& waits, Instant now);
  void take_grant(const Grant& grant, Duration delay, Instant now);
  /// False if the link has ended.
  bool call_roll(device::Waits& waits, Instant now);
  /// False if the link has ended.
  bool probe(device::Waits& waits, Instant now);
  /// Its inputs are known to have that `delay`.
  void link_up(const Legacy& legacy, Duration patience, Duration delay, Instant now);
  void link_down();
  void overhear(Instant now);
  bool on_frame(const device::Frame& frame, Instant after, Instant now) override;
  void take(const Inputs& inputs, Instant came_at, Instant now);
  void tell_of_service(Instant now);
  void send(Instant now);
  void on_sent(Instant ended) override;
  void fail(const std::string& cause, Instant now);

  device::Filters& filters_;
  Stations& stations_;
  const Address adapter_;
  const Terms terms_;
  const Bytes safe_;
  Duration watchdog_;
  device::Listener& listener_;
  device::Orders orders_;
  Instant lease_ = Instant::min();
  Instant last_chance_ = Instant::min();
  Legacy inherited_;

  std::optional<Station::User> station_;
  bool is_filtered_ = false;
  std::shared_ptr<const std::string> lapse_ = filters_.lapse(adapter_.ip);
  /// It has at most one of these two.
  std::optional<Session> session_;
  std::optional<Link> link_;
  /// For a link that has outputs, and whose inputs go to a group.
  std::optional<RollCall> roll_call_;
  /// It repeats the Forward_Open of a silent link, which an adapter refuses while that is open.
  std::optional<Session> probe_;
  Instant paused_until_ = Instant::min();
  /// Until then it tries to open a connection every RPI.
  Instant eager_until_ = Instant::min();
  /// When its last link began, and how many in a row have soon ended.
  Instant linked_at_;
  int short_links_ = 0;
  /// Of its next try to open one, which is pressing just after a trip.
  device::Haste haste_ = device::Haste::patient;
  /// A connection has ended while the adapter may have had outputs, and its fault action may be to
  /// hold.
  bool may_hold_ = false;
  Proof proof_{filters_, adapter_};
  bool is_paced_ = false;
  bool is_hurried_ = false;
  bool is_leaving_ = false;
  /// Between readings, it has what was last sent.
  device::Reading reading_;
  Instant sent_at_;
  /// What it has last posted.
  struct {
    Bytes bytes;
    device::Writing writing = device::Writing::nothing;
    std::uint64_t number = 0;
    Instant at;
  } packet_;
  Instant silent_since_ = kNever;
  std::uint64_t dropped_ = 0;
};

}  // namespace vplc::enip
