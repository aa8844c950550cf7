#pragma once

#include "base/level.hpp"
#include "replica/calls/request.hpp"
#include "replica/platform.hpp"
#include "replica/state/given_up.hpp"
#include "replica/state/holds.hpp"
#include "replica/state/press_list.hpp"
#include "replica/state/roster.hpp"

namespace vplc::replica {

/// How often a seat's host has been late, and when last, by Ledger::clock.
struct Strikes {
  Duration last{};
  std::uint32_t count = 0;
  /// Of the ledger's `members`. Release 0.7.0 has these bytes as the upper half of `count`.
  wire::HostId member = 0;

  bool operator==(const Strikes&) const = default;
};

/// Bits of Ledger::stopped.
inline constexpr std::uint8_t kStoppedByOperator = 1;
inline constexpr std::uint8_t kStoppedForInputs = 2;
inline constexpr std::uint8_t kStoppedForLinks = 4;
inline constexpr std::uint8_t kStoppedForStandby = 8;

/// The runtime's own replicated state. It lies in front of the program's image, so that it is
/// compared, shipped, undone and stored with it. It changes only as part of a scan.
/// Its layout is part of the protocol between hosts, and never changes. Disks keep only the fields
/// that store/ledger_record.cpp lists.
struct Ledger {
  /// What the program's timers see. It stands still while the program does not run.
  Duration time{};
  std::uint64_t write_count = 0;
  std::uint32_t fault_site = 0;
  st::FaultKind fault_kind = st::FaultKind::none;
  std::uint8_t stopped = 0;
  /// This scan ends the run.
  std::uint8_t final = 0;
  std::uint8_t force_count = 0;
  /// For each segment, the newest sample used, and the clock that it was read from.
  std::array<Instant, kMaxSegmentsPerController> sampled{};
  std::array<Life, kMaxSegmentsPerController> clocks{};
  /// For each coupler, how many more scans its last inputs stay valid.
  std::array<std::uint16_t, kMaxCouplersPerController> valid_for{};
  Roster roster;
  std::array<Strikes, kMaxSeats> strikes{};
  /// Ids of the latest writes, as a ring.
  std::array<std::uint64_t, kRememberedWrites> writes{};
  /// The first `force_count` are in effect.
  std::array<Force, kMaxForces> forces{};
  /// The Edition that the image behind the ledger belongs to, and that image's size.
  std::uint64_t edition = 0;
  std::uint64_t program_bytes = 0;
  /// When the run began, by the calendar, and the cycle that it began after. Both are 0 in a state
  /// that was stored before the ledger had them.
  Duration run_began{};
  Cycle run_from = 0;
  /// The couplers that a deploy has added to this run, and that have given no inputs yet.
  CouplerSet unheard;
  /// For how long `time` has stood still in this run.
  Duration paused{};
  /// 1 from the start of a run until its program has run. Only retained values came along.
  std::uint64_t unrun = 0;
  /// Names the first run, from initial values, that this state descends from. 0 if not known.
  std::uint64_t birth = 0;
  /// The newest revision of the plant whose program this state has run. 0 if not known.
  std::uint32_t revision = 0;
  /// Changes with each stop, of the controller or by a stop value, and each run. See
  /// calls/stop_order.hpp.
  std::uint32_t stop_mark = 0;
  PanelStops panel_stops{};
  PressList presses;
  /// That of the run.
  wire::Pedigree pedigree;
  /// Only of a controller that drives its devices itself.
  std::array<DeviceRecord, kMaxDirectDevices> devices{};
  /// If the last run ended stopped and with no device locked: a digest of those devices, until the
  /// first scan of this one.
  std::uint64_t device_permit = 0;
  /// About how many scans were lost just before the first that runs the program in this run.
  std::uint64_t lost_scans = 0;
  /// The id of the restart that began this run, or 0.
  std::uint64_t resumed_by = 0;
  /// The Past::move that this run began after.
  std::uint64_t move = 0;
  ObeyedHolds obeyed;
  GivenUp given_up;
  /// For the flight recorder: the last scans that learned of a trip and of a fault, and 1 unless
  /// the scan before this one was secure.
  Cycle tripped_in = 0;
  Cycle faulted_in = 0;
  std::uint8_t follows_doubt = 0;
  /// The level in force for this controller. It never goes down within a run.
  Level level = Level::k0_7;
  /// Release 0.7.0 has `level` and the next three as the upper bytes of `follows_doubt`, and clears
  /// them. The two are the sets of `members`, and 0 until a primary of this run has stated them.
  std::uint8_t member_seats = 0;
  std::uint8_t former_seats = 0;
  /// Unless 0, the controller has had this longer period so lately that a lease of that length may
  /// still run. See roles/pace.hpp.
  std::uint32_t former_period_us = 0;
  /// A bit of that, from level 0.9 on: no such lease runs any longer. Watchdogs still allow for
  /// one.
  static constexpr std::uint32_t kLongLeasesEnded = 1U << 31;

  [[nodiscard]] wire::Members members() const {
    wire::Members list{.seats = member_seats, .former = former_seats};
    for (const std::size_t place : Bits(std::uint64_t{list.listed()}))
      list.hosts[place] = strikes[place].member;
    return list;
  }
  /// Calls `set` with each field of the ledger that holds them, and its new value.
  static void put_members(auto& ledger, const wire::Members& list, const auto& set) {
    set(ledger.member_seats, list.seats);
    set(ledger.former_seats, list.former);
    for (std::size_t place = 0; place < kMaxSeats; ++place)
      set(ledger.strikes[place].member, list.hosts[place]);
  }
  [[nodiscard]] Duration clock() const { return time + paused; }
  [[nodiscard]] std::span<const Force> active_forces() const {
    return {forces.data(), force_count};
  }
  [[nodiscard]] bool has_obeyed(Hold hold) const {
    return is_revision_number(hold) ? revision >= hold : obeyed.has(hold);
  }
  [[nodiscard]] st::Fault fault() const { return {fault_kind, fault_site}; }
  /// Nothing but a silent coupler, link or standby keeps the program from running.
  [[nodiscard]] bool awaits_inputs() const {
    return stopped != 0 && (stopped & kStoppedByOperator) == 0 && !fault() && final == 0;
  }
  [[nodiscard]] bool halted() const { return fault() || stopped != 0 || final != 0; }
};

/// A state is this many bytes for the ledger, then the program's image.
inline constexpr std::uint32_t kLedgerBytes =
    (sizeof(Ledger) + st::kLineBytes - 1) / st::kLineBytes * st::kLineBytes;

static_assert(std::has_unique_object_representations_v<Ledger>);

}  // namespace vplc::replica
