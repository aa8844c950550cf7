#pragma once

#include "base/io_map.hpp"
#include "device/driver.hpp"
#include "device/enip/queue_watch.hpp"
#include "device/profinet/cyclic.hpp"
#include "device/profinet/reports.hpp"
#include "device/profinet/search.hpp"
#include "device/profinet/start_up.hpp"

namespace vplc::profinet {

/// The IO controller of one station. A successor goes on with its connection, from the same MAC
/// address. The station cannot tell the two apart, so only the lease keeps them apart. Nothing
/// acknowledges a frame. But a station that outlives its timeout has had some frame meanwhile,
/// which confirms `safe` if all of them had that. See journal/profinet.md.
class Driver final : public device::Driver, device::Row {
 public:
  Driver(Ports& ports, const DeviceMap& device, const CouplerMap& coupler,
         device::Listener& listener, const device::Memory& inherited);
  ~Driver() override { ports_.outbox.withdraw(*this); }

  void lease(Instant until) override { lease_ = until; }
  void order(const device::Orders& orders) override;
  bool pace() override { return is_paced_ = true; }
  void hurry() override { is_hurried_ = true; }
  void leave() override;
  void await(device::Waits& waits) const override;
  void step(device::Waits& waits, Instant now) override;

  [[nodiscard]] bool has_left() const override { return is_leaving_ && !link_; }
  [[nodiscard]] Instant silent_since() const override { return silent_since_; }
  [[nodiscard]] Instant unheard_since() const override;
  [[nodiscard]] std::uint64_t dropped() const override { return dropped_; }
  [[nodiscard]] device::Memory memory() const override;

 private:
  /// All that it takes to go on with a connection.
  struct Legacy {
    /// These would name a multicast group.
    U32 zeros = 0;
    U16 input_id = 0;
    U16 output_id = 0;
    /// Its MAC address. 0 if there is no connection.
    std::uint64_t station = 0;
    /// The Orders::number when this was noted.
    std::uint64_t scan = 0;
    /// That of the last frame sent, and what each frame adds to it.
    U16 counter = 0;
    U16 counter_step = 0;
    U16 alarm_end = 0;
    U16 may_have_diagnoses = 0;
    std::uint64_t spare = 0;
  };

  /// An open connection.
  struct Link : Legacy {
    Reports reports;
    enip::QueueWatch lag;
    Bytes frame;
    /// Its newest inputs came after this.
    Instant heard_after;
    Instant fails_at;
    /// The next frame's turn. New values may take it early.
    Instant send_at;
    /// Until then, another host may still draw the address away.
    Instant contested_until;
    Instant announce_at = kNever;
    /// The Orders::number of its last frame.
    std::uint64_t sent_in = 0;
    std::optional<U16> input_counter{};
    /// The station is the one described, and has its parameters.
    bool is_ready = false;
    /// It may have had outputs, which a frame without any would drop.
    bool has_run = false;
    /// It may be in service, so a bad status trips it.
    bool may_serve = false;
    /// From then on a bad status is no longer part of the start.
    Instant inputs_owed_from = kNever;
    Instant receipts_owed_from = kNever;
    int good_readings = 0;
    int safe_frames = 0;
    /// Inputs that come after this show that the station has none of the program's outputs.
    Instant clear_from = kNever;
    /// What is bad, and whether the listener has yet to hear of that or of the diagnoses.
    std::string fault{};
    bool has_news = true;
  };

  [[nodiscard]] bool writes() const { return orders_.writing != device::Writing::nothing; }
  /// Each scan's first frame leaves at once, and the rest keep time with that one.
  [[nodiscard]] bool follows_scans() const { return station_.cycle < orders_.lease_length; }
  /// Under one scan's lease it sends no more.
  [[nodiscard]] std::uint64_t frames_per_scan() const;
  [[nodiscard]] Instant next_frame_at() const;
  [[nodiscard]] AlarmPath alarm_path() const;
  void work(device::Waits& waits, Instant now);
  void begin(Instant now);
  void inherit(Instant now);
  void follow_start_up(device::Waits& waits, Instant now);
  void take_grant(Instant now);
  /// Its inputs count as `delay` late until a round trip is quicker.
  void link_up(const Legacy& legacy, Duration patience, Duration delay, Instant now);
  void tend_link(device::Waits& waits, Instant now);
  void link_down();
  bool on_frame(const device::Frame& frame, Instant after, Instant now) override;
  bool take_alarm(const Envelope& frame, Instant now);
  /// The answer to a question that times the way from the station.
  bool take_identity(ByteView frame, Instant after, Instant now);
  void take(const Inputs& inputs, Instant now);
  [[nodiscard]] std::string fault_in(const Inputs& inputs, Instant now) const;
  void tell_of_service();
  void send(Instant now);
  void on_sent(Instant ended) override;
  void fail(const std::string& cause, Instant now);

  Ports& ports_;
  const std::uint32_t ip_;
  const std::size_t coupler_;
  const ProfinetStation station_;
  const Layout inputs_{station_, true};
  const Layout outputs_{station_, false};
  const Bytes safe_;
  Duration watchdog_;
  device::Listener& listener_;
  device::Orders orders_;
  Instant lease_ = Instant::min();
  Legacy inherited_;
  std::shared_ptr<const std::string> lapse_ = ports_.filters.lapse(ip_);

  std::optional<Port::User> user_;
  /// A search comes first. The start-up follows, and a link comes about during that.
  std::optional<Search> search_;
  std::optional<StartUp> start_up_;
  std::optional<Link> link_;
  /// As of the last search and the last grant.
  std::uint64_t mac_;
  bool is_legacy_ = false;
  Instant paused_until_ = Instant::min();
  /// Until then the station may still have the last connection, and is asked more often.
  Instant eager_until_ = Instant::min();
  /// Until then an earlier driver may have left it in service, and any reading would keep it so.
  bool has_judged_ = false;
  bool is_paced_ = false;
  bool is_hurried_ = false;
  bool is_leaving_ = false;
  /// Between readings, it has what was last sent.
  device::Reading reading_;
  Instant sent_at_;
  /// What it has last posted.
  struct {
    Bytes outputs;
    device::Writing writing = device::Writing::nothing;
    std::uint64_t number = 0;
    Instant at;
  } posted_;
  Instant silent_since_ = kNever;
  std::uint64_t dropped_ = 0;
};

}  // namespace vplc::profinet
