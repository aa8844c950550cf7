#pragma once

#include <array>

#include "base/level.hpp"
#include "replica/activity.hpp"
#include "replica/observer.hpp"
#include "wire/envelope.hpp"

namespace vplc::replica {

enum class Role : std::uint8_t {
  /// No copy here. The controller runs elsewhere, or has stopped.
  vacant,
  /// No copy here, and no run has been seen since this host started.
  starting,
  /// No running copy was found, and no stored state is provably the last.
  lost,
  /// A copy that may not take over, or that has lost touch.
  learner,
  standby,
  candidate,
  primary,
};

enum class RunState : std::uint8_t { starting, protected_, degraded, faulted, stopped };

constexpr bool is_running(RunState state) {
  return state == RunState::protected_ || state == RunState::degraded;
}

/// Why a program does not run. Several may hold at once, and each ends only by its own remedy.
struct Halts {
  bool by_operator = false;
  bool fault = false;
  /// These end by themselves: when a vital coupler answers, a vital link is valid, or a controller
  /// that may not run alone has a standby.
  bool inputs = false;
  bool link = false;
  bool standby = false;

  /// It will not run until an operator says so.
  [[nodiscard]] bool need_operator() const { return by_operator || fault; }
  bool operator==(const Halts&) const = default;
};

/// One host's view of one controller.
struct SeatStatus {
  std::uint32_t controller = 0;
  Role role = Role::vacant;
  Epoch epoch{};
  Cycle cycle = 0;
  /// For a standby or learner, the seat that it follows.
  SeatIndex primary = wire::kNoSeat;
  /// Ledger::level of its live copy, or else Context::level.
  Level level = Level::k0_7;
  Activity activity;
  /// The wire::Birth of its stored state.
  std::uint64_t birth = 0;

  /// The Edition of its copy, or else the newest.
  std::uint64_t edition = 0;
  bool several_editions = false;
  /// It has a live copy, whose program runs or would go on by itself.
  bool in_service = false;

  /// The last run that this seat started, and the stored cycle that it began from. That is 0 if no
  /// seat had a state, so that it began from the initial values.
  Epoch started{};
  Cycle restored = 0;
  /// That run's Ledger::lost_scans, and whether it was a resume with no operator.
  std::uint32_t lost_scans = 0;
  bool unattended = false;
  /// Its log began empty or was damaged, and has not caught up.
  bool has_lost_memory = false;
  /// As in wire::Report::Disk.
  bool ran_since_move = false;
  /// Silent seats that a start has been waiting for, or for a live copy, its disk to catch up.
  std::uint8_t awaited = 0;
  /// The seats that know of a rival of its run. See wire::Pedigree.
  std::uint8_t rivals = 0;
  /// For Role::lost: its copy may go on by itself, once couplers answer that are silent now.
  /// For Role::learner: it is its primary's heir, and claims if that falls silent.
  bool stranded = false;
  /// So it may once it hears the witness at any of these seats, or the copies at all of those. It
  /// cannot tell whether they are out of reach or gone.
  std::uint8_t awaited_witnesses = 0;
  std::uint8_t awaited_copies = 0;
  /// For Role::lost: it has not had every seat's word that nothing runs there.
  bool misses_seats = false;
  /// For Role::lost: no seat that answered has a state, or knows of a start.
  bool finds_no_run = false;
  /// For Role::lost: it is a candidate that is stuck, and has surveyed nobody.
  bool claims = false;

  // The rest is for the primary only.
  RunState state = RunState::starting;
  /// These have an operator's stop at once, and `state` only when no takeover can undo it.
  Halts halts;
  /// It hears no majority of its voters, so a rival may have taken over.
  bool may_be_deposed = false;
  /// The standbys that are in sync, best first.
  SeatIndex standby = wire::kNoSeat;
  SeatIndex second_standby = wire::kNoSeat;
  /// The seats of its members, in sync or not.
  std::uint8_t members = 0;
  /// The seats whose copies cannot reach the couplers, and so count as no standby.
  std::uint8_t cut_off = 0;
  /// The seats that vote as witnesses, and so cannot be a second standby.
  std::uint8_t witnesses = 0;
  /// It has a standby, but its only voter is the witness at one of its copies, and dies with that.
  bool lacks_witness = false;
  st::Fault fault;
  /// Couplers whose inputs are valid.
  CouplerSet valid_couplers = 0;
  /// While it is halted: those that have reported safe outputs.
  CouplerSet safe_couplers = 0;
  /// A bit for each of its program's st::Feed that has a link which is not valid.
  std::uint64_t silent_feeds = 0;
  /// A vital coupler or link is silent, so it is halted whatever an operator has ordered.
  bool lacks_inputs = false;
  /// A Modbus device with outputs is silent, and nothing but its own watchdog may drop them.
  bool outputs_unknown = false;
  /// Its host is stopping, and must wait until the stock devices are safe.
  bool awaits_safe_devices = false;
  /// Those that had not been sent their safe values when this seat ended the run.
  CouplerSet devices_left_on = 0;
  /// It still tries to send them to a device that a deploy has removed.
  bool owes_removed = false;
  std::uint8_t forces = 0;
  /// See calls/anchor.hpp. Any seat but the primary gives that of its stored state, whose scan is
  /// `anchored_in`.
  std::uint64_t anchor = 0;
  ScanId anchored_in;
  /// Ledger::stop_mark, and since when this copy has had it.
  std::uint32_t stop_mark = 0;
  Instant stop_marked_by;
  /// Its own disk may lack a write that was confirmed before it became the primary.
  bool writes_unsaved = false;
  /// The seats that count in majorities, and whether one is coming or going.
  std::uint8_t counted = 0;
  bool seats_changing = false;
  /// Its layout wants others.
  bool seats_to_change = false;
  /// Its program has not run since the run began, when only retained values came along.
  bool unrun = false;

  bool operator==(const SeatStatus&) const = default;
};

/// Whether they differ in more than routine scans and saves change.
inline bool is_news(SeatStatus before, const SeatStatus& after) {
  before.cycle = after.cycle;
  before.anchored_in = after.anchored_in;
  before.activity.gaps = after.activity.gaps;
  before.activity.gap_sum_ns = after.activity.gap_sum_ns;
  before.activity.longest_gap_ns = after.activity.longest_gap_ns;
  before.activity.scan_ns = after.activity.scan_ns;
  return before != after;
}

/// The latest datagram from a host of the plant that speaks another wire::kHostProtocol, or that
/// speaks this one and cannot follow the plant's level.
struct OtherProtocol {
  std::uint8_t version = 0;
  std::optional<Instant> heard_at;
};

/// Totals of one lane since it started.
struct Counters {
  std::uint64_t scans = 0;
  std::uint64_t degraded_scans = 0;
  std::uint64_t missed_periods = 0;
  std::uint64_t datagrams_sent = 0;
  /// Every datagram sent to another host, with its UDP and IP headers.
  std::uint64_t replication_bytes = 0;
  /// Datagrams received, by wire::Receipt.
  std::array<std::uint64_t, wire::kReceiptKinds> received{};
  std::array<std::uint64_t, kMilestones> milestones{};
  OtherProtocol other_protocol;
};

}  // namespace vplc::replica
