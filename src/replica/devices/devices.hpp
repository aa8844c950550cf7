// One seat's part in driving its controller's stock devices. It keeps these invariants:
//  - What a device is to do is decided in a scan, and is ordered only once that scan is secure. So
//    a successor knows of every trip and lock that a device has seen.
//  - The port has no lease but that of lease.hpp, and writes nothing before that allows.
//  - Outputs expire a `watchdog` after the device last took any, whichever copy sent those.
//  - A device has one driver, whatever numbers it has had.
//  - Only a scan gives a lease. So whatever would end the leases first halts the program, and scans
//    go on until no device is owed its safe values.
#pragma once

#include "replica/devices/handover.hpp"
#include "replica/devices/late_edges.hpp"
#include "replica/devices/lease.hpp"
#include "replica/devices/parting.hpp"
#include "replica/devices/paths.hpp"
#include "replica/io/samples.hpp"

namespace vplc::replica {

class Devices {
 public:
  explicit Devices(Context& context);

  /// Makes room for every device of the seat.
  void reserve();
  /// The context has other settings in force.
  void follow_settings();
  /// Ledger::valid_for counts parts of a period, so the scan that changes that counts them again.
  void recount(Image& image, Instant began) const;

  // The steps of a scan, in order. `take` may be repeated once the image has been undone.

  /// `joining` are those that a waiting change of program adds. They are only read.
  void begin_scan(const Image& image, const ScanFacts& scan, const CouplerSet& joining);
  /// Whether this term has a reading for `widen_inputs`.
  [[nodiscard]] bool has_inputs_of(std::size_t number);
  /// Gives a new program the inputs past the `old_size` of %I, from the last readings.
  void widen_inputs(Image& image, std::uint32_t old_size) const;
  /// As Samples::take.
  Samples::Taken take(Image& image, const ScanFacts& scan) const;
  /// It does not count for a silent device, or while the program waits, since the machine would
  /// start whenever that ends.
  void reset(Image& image, LockReset& reset) const;
  void end_scan(Image& image, const ScanFacts& scan);

  /// The copy now holds this scan.
  void on_held(ScanId scan, const Ledger& ledger);
  /// This copy has won a claim against another primary, whose last outputs may never have left.
  void note_takeover() { follows_takeover_ = true; }
  [[nodiscard]] bool follows_takeover() const { return follows_takeover_; }
  /// The held scan is secure, and every majority of the seats has one that knows of it.
  void on_secure(Image& image, ScanId scan, Instant next_scan);

  /// `own` is the ledger of this seat's copy if that is the primary, or else null.
  void on(const wire::DeviceWord& word, const Ledger* own);
  void poll(Instant now, bool is_primary);
  [[nodiscard]] Instant deadline() const {
    return std::min({look_at_, handover_.deadline(), paths.deadline(), parting_.deadline()});
  }

  /// For the primary, whenever it could scan: whether it `wants` to end the run, and now may.
  bool may_end_run(bool wants, const Ledger& ledger, Instant now);
  /// For a primary that would offer its role now, and has a choice.
  bool may_hand_over(Instant now);
  [[nodiscard]] const Lease& lease() const { return lease_; }
  /// The leases are about to end, and no scan has been halted for that yet.
  [[nodiscard]] bool must_halt() const { return is_ending() && !has_halted_; }
  /// This host must not exit yet, or devices could stay on.
  [[nodiscard]] bool holds_host() const {
    return !is_final_ && (ending_since_ != kNever || parting_.is_held());
  }
  /// The newest orders have not had their time yet. They hold when the role has changed, too.
  [[nodiscard]] bool is_delivering() const { return look_at_ != kNever; }
  /// Those that are only read so far, and would be valid in a scan that began now.
  [[nodiscard]] CouplerSet ready(const Ledger& ledger, Instant now);
  /// Those that may have been on when this seat ended the run.
  [[nodiscard]] CouplerSet left_on() const { return left_on_; }
  /// As in output_times.hpp, for the held scan.
  [[nodiscard]] bool tells_of_outputs(const Ledger& ledger) const {
    return tells_of_outputs_ && ledger.level >= Level::k0_9 && !ledger.halted();
  }
  [[nodiscard]] CouplerSet locked(const Ledger& ledger) const;
  [[nodiscard]] std::uint64_t dropped_answers() const { return port_->paths().dropped; }
  /// Adds to what the primary has said.
  void describe(const Ledger& ledger, SeatStatus& status) const;

 private:
  /// What this copy has made of one device's reports, in this term.
  struct Seen {
    /// For the present scan. It is empty if the port's is of another term.
    const DeviceReport* report = nullptr;
    std::uint32_t readings = 0;
    std::uint32_t failures = 0;
    std::uint32_t pauses = 0;
    EdgeCounts edges{};
    /// It leaves service then, unless it is heard again.
    Instant stale_at = Instant::min();
    /// Since when it has been ordered nothing but its safe values.
    Instant safe_from = kNever;
    Instant tripped_at = Instant::min();
    /// The readings that a recorder has been told of.
    std::uint32_t recorded = 0;
    /// Before the present scan.
    bool was_valid = false;
    /// For the present scan.
    LateEdges::Share late{};

    /// Those that no scan has taken.
    [[nodiscard]] EdgeCounts new_edges() const;
  };

  /// Gives the newest report to `seen_`, and to any recorder.
  void fetch(std::size_t number);
  /// Decides whether the device is in service.
  void judge(Image& image, std::size_t number, DeviceRecord& record, const ScanFacts& scan) const;
  void take_inputs(Image& image, std::size_t number, DeviceRecord& record, bool is_new,
                   Instant now) const;
  /// Those in service that have a `latch`.
  [[nodiscard]] CouplerSet latching() const;
  [[nodiscard]] bool is_safe(std::size_t number) const;
  [[nodiscard]] bool was_sent_safe(std::size_t number) const;
  /// Whether it is in service in a scan that begins `now`.
  [[nodiscard]] bool is_valid(std::size_t number, const DeviceRecord& record, bool was_valid,
                              Instant now) const;
  /// Those that may be on, and have not been sent their safe values.
  [[nodiscard]] CouplerSet unsafe(const Ledger& ledger) const;
  /// Those of them that are worth waiting for.
  [[nodiscard]] CouplerSet owed(const Ledger& ledger, Instant now) const;
  /// Whether a removed device that may be on is still to be sent its safe values.
  [[nodiscard]] bool stays_owed(const Image& image, std::size_t removed, Instant now) const;
  [[nodiscard]] bool is_ending() const {
    return ending_since_ != kNever || lease_ends_at_ != kNever;
  }
  void end_term();
  /// A standby joins the groups of its copy at once, since it may have to take over at once.
  void learn_groups(const Ledger& ledger);
  void watch_for_reboots(const Ledger& ledger);
  void inherit(const Image& image, const ScanFacts& scan);
  /// Tells the other seats of failures that no scan knows of, in case one of them makes the next.
  void tell_of_failures(ByteView late_edges = {});
  void note_trip(std::uint8_t number, const ScanFacts& scan);
  /// For Ledger::device_permit.
  [[nodiscard]] std::uint64_t permit() const;

  Context& context_;
  std::unique_ptr<DevicePort> port_;
  PortOrders orders_{.period = context_.spec.period, .term = 1};
  Lease lease_;
  /// Ledger::run_from of the held scan.
  wire::Cycle run_from_ = 0;
  /// The scans of the last few orders, by their cycles.
  std::array<ScanId, 4> ordered_{};
  std::vector<Seen> seen_;
  LateEdges late_edges_;
  /// It has scanned in this term.
  bool has_scanned_ = false;
  bool follows_takeover_ = false;
  bool tells_of_outputs_ = false;
  /// The newest that it began, and whether the program stood still before that.
  ScanId scan_;
  bool was_halted_ = false;
  /// When it last ran, unless it has been stopped since.
  Instant ran_at_ = Instant::min();
  /// The held scan ends the run.
  bool is_final_ = false;
  /// The adapters with `multicast`.
  CouplerSet multicast_ = 0;
  CouplerSet in_use_ = 0;
  CouplerSet joining_ = 0;
  Instant joining_until_ = Instant::min();
  CouplerSet valid_ = 0;
  /// Those that trip in this scan for what an earlier primary saw.
  CouplerSet suspected_ = 0;
  /// What another seat has last said of failures.
  wire::DeviceWord failed_;
  /// Silent units that it has inherited. They would hold up their gateway, so they are left alone
  /// until their `neighbours_` there have been fed.
  CouplerSet deferred_ = 0;
  CouplerSet neighbours_ = 0;
  /// Since when this primary has wanted to end the run.
  Instant ending_since_ = kNever;
  /// A seat has said that it exits. A lease from a scan after this time shows that another is back.
  Instant lease_ends_at_ = kNever;
  bool has_halted_ = false;
  CouplerSet left_on_ = 0;
  /// Scans in a row that took too long to leave a lease of any use, and when the last did.
  int overruns_ = 0;
  Instant overran_at_ = Instant::min();
  /// Since when every scan's lease has ended before that scan was secure.
  Instant late_since_ = kNever;
  /// The present scan runs no program, so that the devices get their safe values.
  bool halts_ = false;
  Parting parting_{context_};
  Handover handover_;
  /// When the newest outputs should have been answered.
  Instant look_at_ = kNever;

 public:
  DevicePaths paths{context_, *port_, orders_};
};

}  // namespace vplc::replica
