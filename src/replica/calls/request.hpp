// A client's call on one controller. The lane calls `finish` exactly once, soon after the deadline
// at the latest, and does not touch the request afterwards.
#pragma once

#include "replica/calls/force.hpp"
#include "replica/calls/stop_order.hpp"
#include "replica/calls/watched_values.hpp"
#include "replica/calls/write_order.hpp"
#include "replica/devices/record.hpp"
#include "replica/edition.hpp"
#include "replica/spec.hpp"
#include "st/presses.hpp"
#include "wire/membership.hpp"

namespace vplc::replica {

/// How many of its latest writes a controller remembers, to recognise a retry.
inline constexpr std::size_t kRememberedWrites = 480;

/// How many writes that `may_queue` a controller takes at once. They fill four scans, so that the
/// anchor of the last is still in the ring when its turn comes.
inline constexpr std::size_t kMostQueuedWrites = 256;

/// These bits of a Request::id come from the client's id, and the others from what it asks for.
inline constexpr std::uint64_t kClientIdMask = (std::uint64_t{1} << 44) - 1;

enum class Outcome : std::uint8_t {
  done,
  /// Ask another host, or again shortly. A write may or may not have taken effect, so repeat it
  /// with the same id.
  not_primary,
  /// Too many requests are waiting. Nothing was done.
  busy,
  /// As for `not_primary`, a write may or may not have taken effect.
  timed_out,
  /// The write took effect, but a disk did not confirm it in time.
  not_saved,
  /// The write did not enter a scan by `enter_by`. Nothing was done.
  expired,
  /// A write with a later Ticket has got ahead of this attempt, which did nothing.
  passed,
  /// The write's anchor is gone, so an earlier attempt may have taken effect. Nothing was done.
  forgotten,
  /// Another change has been made with the client's id. Nothing was done.
  id_in_use,
  /// It could undo a stop that its sender has not seen. Nothing was done, and no repeat will be.
  overtaken,
  /// For RunCommand::start: the program is faulted. Nothing was done.
  faulted,
  /// The change of program would remove a step that is active. Nothing was done.
  step_active,
  /// Only one disk could have had the write, since there is no standby. Nothing was done.
  no_standby,
  /// It presses a button, and an earlier press is not over. Or it changes no value, and waits for a
  /// panel's repeat. Nothing was done, so repeat it soon.
  not_yet,
  /// It presses a button, and the program does not run. Nothing was done.
  not_running,
  /// It presses a button that is forced. Nothing was done.
  forced,
  /// Its values were written, but a halt or a stop ended its press before all tasks had seen that.
  press_cut_short,
  /// For `restart`: the controller is running.
  running,
  /// For `restart`: the host in `seat` has a newer state, so ask there.
  newer_elsewhere,
  /// For `restart`: no majority of the controller's hosts answered.
  too_few_hosts,
  /// For `restart`: the disk of a seat in `silent_seats` may have a confirmed write. See `force`.
  state_on_silent_host,
  /// For `restart`: so may the disks in `bad_disks` have had. See `force`.
  state_on_lost_disks,
  /// For `restart`: a silent seat may still drive the segments in `silent_posts`. See `off_posts`.
  silent_couplers,
  /// For `restart`: too few disks took a test write in time. Nothing was done.
  too_few_disks,
  /// For `restart`: the states at `seat` and at `displaced_seats` descend from different first
  /// runs, and nothing shows which is this plant's.
  two_births,
  /// For `restart`: it is the first since a move. See `former_hosts_let_go`.
  former_hosts,
  /// For `restart`: see StartLeave.
  needs_consent,
  /// For `restart`: see Platform::is_behind.
  behind,
};

/// Only `start` ends an operator's stop. `run` clears a fault.
enum class RunCommand : std::uint8_t { none, run, stop, start };

/// Why the disks that a resume has seen may lack an operator's stop.
enum class StopDoubt : std::uint8_t {
  none,
  /// One is silent or bad.
  missing_disk,
  /// The run ended on one disk, which may since have been put back to an older copy.
  one_disk,
  /// Couplers have seen the run go on for long after the newest state.
  old_state,
};

/// Makes a read one of a subscription's, which takes no other call's place.
struct Sampling {
  /// In place of `Request::region`. They are copied one after another.
  std::vector<Region> regions;
  /// The couplers to look at. Result: those of them whose inputs are not valid.
  CouplerSet silent_couplers = 0;
  /// Results: the program did not run in that scan, and it is because of a fault.
  bool halted = false;
  bool faulted = false;
  /// Result: as Ledger::awaits_inputs.
  bool waits = false;
  /// Result: no later scan is due before this.
  Instant next_due;
};

/// What a write of values means to the machine, whichever way it has come. See stop_order.hpp.
struct Intent {
  bool stops = false;
  bool starts = false;
  /// It has nothing but stops and releases of buttons.
  bool only_stops = false;
  /// Those of the program that it is for. May be null.
  std::shared_ptr<const WatchedValues> watched;
  /// In order, the indexes of those to which it gives their stop value, other than by a press.
  std::vector<std::uint32_t> stop_values;
};

class Request {
 public:
  enum class Kind : std::uint8_t {
    read,
    write,
    /// Starts a lost controller from the newest state that survives.
    restart,
    /// Gives this seat another program, which changes nothing that runs.
    offer,
    /// Takes `edition` from this seat. Ends as `running` if its copy may still need that.
    withdraw,
    /// After `withdraw`, takes it from the seat's store too, unless the stored state belongs to it.
    forget,
    /// Gives the seat `id` as a Hold. Ends as `running` if it has a live copy or is starting one,
    /// as `busy` if its copy may yet take over, and as `not_saved` until the disk has the hold.
    hold,
  };

  virtual ~Request() = default;
  virtual void finish(Outcome outcome) noexcept = 0;

  Kind kind = Kind::read;
  Instant deadline;

  /// The Edition that its offsets are for. Under another it ends as `not_primary`. 0: any.
  std::uint64_t edition = 0;

  /// Read: the part of the program's image to copy into `bytes`, which must be that large.
  Region region;
  /// Read: further parts, copied after it in turn.
  std::vector<Region> more_regions;
  std::optional<Sampling> sampling;
  /// Write: a run of wire::Patch. Restart: the same, made if the stored state had forces.
  Bytes bytes;
  /// Write and restart: the same in each attempt at one change, and not 0.
  std::uint64_t id = 0;
  /// Write and restart: a SeatStatus::anchor from before the first attempt with this id.
  std::optional<std::uint64_t> anchor;
  /// Write and restart: it is not made unless it has entered a scan, or been begun, by then.
  Instant enter_by = kNever;
  /// Write: with a ticket, it keeps its order among those that change any of its `place`.
  std::optional<Ticket> ticket;
  Region place;
  /// Write: it takes no other call's place, and waits for a later scan if the next is full.
  bool may_queue = false;
  /// Read and write: it waits until no sliced task is in the middle of a run, as a `change` does.
  bool between_runs = false;
  /// Result: it has had to wait for that.
  bool has_met_a_run = false;
  RunCommand command = RunCommand::none;
  Intent intent;
  /// Of a start: the Ledger::stop_mark that its sender saw.
  std::optional<std::uint32_t> stop_mark;
  /// Write: it is a panel's start or stop.
  std::optional<PanelCommand> panel;
  /// Write: it stops something, or ends a pulse, so it is made even if only one disk will have it.
  bool needs_no_standby = false;
  /// Write: the buttons that it presses. It ends only once the tasks have seen them.
  std::vector<st::Button> presses;
  /// Write: it releases locks of couplers or devices.
  std::optional<LockReset> reset;
  /// Write: what to do with `force_entry`.
  ForceCommand force_command = ForceCommand::none;
  Force force_entry;
  /// Read: gets as many of the forces as it has room for, and shrinks to their number. A `change`
  /// is made only while these are the forces, and replaces each by that in `carried_forces`.
  std::vector<Force> forces;
  std::vector<Force> carried_forces;

  /// Write: the scan first changes the program. Such a write has no patches.
  std::optional<ProgramChange> change;

  /// Offer: the program, and whether it is the one that runs should start with or change to.
  /// Result of `withdraw` and `forget`: the one that was taken, so that the lane does not free it.
  Edition offered;
  bool as_newest = true;
  /// Offer: extends the seat's map, if it has more couplers. May be null.
  std::shared_ptr<const IoMap> io;

  /// Restart: take an old state, or none, rather than wait for a silent host.
  bool force = false;
  /// Restart: it runs in spite of a StopDoubt or lost forces. A stop that is on record still
  /// stands.
  bool starts = false;
  /// Restart: the segments that the operator declares to be switched off.
  std::uint64_t off_posts = 0;
  /// Restart: none of Past::former_hosts has a seat from before the move.
  bool former_hosts_let_go = false;

  /// Result: the scan that was read, that holds the write, or that was restored.
  ScanId scan;
  /// Result of a write: an earlier scan had taken it. `first_entered` is that scan, if known.
  bool repeated = false;
  ScanId first_entered;
  /// With `repeated`: that attempt was the restart that began this run.
  bool began_run = false;
  /// Result of a write: it is refused since it may undo another client's, or spoil a panel's turn.
  bool missed_write = false;
  /// Result of a write: the Ledger::stop_mark that this attempt has made, if any.
  std::uint32_t made_mark = kNoStopMark;
  /// With that: the mark before it, and the time by which that stop had been made.
  std::uint32_t replaced_mark = kNoStopMark;
  Instant replaced_by;
  /// Result of a read: the time that the timers saw in that scan. Write: the time that its
  /// `moments` count from.
  Duration time{};
  /// Write: where `bytes` has readings of the timers' clock. They advance for as long as it waits.
  std::vector<std::uint32_t> moments;
  /// Result: how many copies hold that scan.
  std::uint8_t copies = 0;
  /// Result of a write: the controller has a third host, and no third disk knows of the write.
  /// Of a hold: it is safe only once all three disks have it.
  bool lacks_receipt = false;
  /// Result of a hold: the members as the seat counts them, and the latest birth that it knows of.
  wire::Membership membership;
  /// Result of a `force_command`: the table was full, or had no such force to release.
  bool force_refused = false;
  /// Result of `restart`: the highest cycle that any coupler reports as applied.
  Cycle last_applied = 0;
  /// Result of `restart`: time since the restored state was saved.
  Duration age{};
  SeatIndex seat = 0;
  /// Result of `restart`: the seats that have a host, and did not answer.
  std::uint64_t silent_seats = 0;
  /// Result of `restart`: the seats whose states were of another birth, and are set aside.
  std::uint64_t displaced_seats = 0;
  /// Result of `restart`: see Census::bad_disks.
  std::uint64_t bad_disks = 0;
  /// Result of `restart`: the segments that did not answer, and are not in `off_posts`.
  std::uint64_t silent_posts = 0;

  /// Result of `restart`.
  StopDoubt doubt = StopDoubt::none;
  /// Result of `restart`: how many forces the stored state had. No new run has any.
  std::uint8_t lost_forces = 0;

  /// It waits for no other call, and for no standby.
  [[nodiscard]] bool is_only_stop() const {
    return command == RunCommand::stop || intent.only_stops || (panel && panel->only_stops());
  }
  [[nodiscard]] bool begins_stopped() const {
    return (doubt != StopDoubt::none || lost_forces != 0) && !starts;
  }
};

}  // namespace vplc::replica
