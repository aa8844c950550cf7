// What the hosts of one controller say to each other. docs/internals/protocol.md has the rules.
#pragma once

#include "base/level.hpp"
#include "wire/membership.hpp"
#include "wire/message.hpp"
#include "wire/pedigree.hpp"

namespace vplc::wire {

/// What the primary has made of the copy that it addresses.
enum class Standing : std::uint8_t {
  /// Being filled. May not take over.
  learner,
  /// The former partner. The primary does not wait for it, but it may rescue the controller.
  heir,
  /// The primary releases nothing that this copy does not hold.
  paired,
  last = paired,
};

/// Who sends a scan's frames first.
enum class Duty : std::uint8_t {
  /// The primary does, and the standby stays out of it.
  none,
  /// The standby does, as soon as it holds the scan.
  release,
  /// The primary does, and the standby steps in if it hears no answer.
  watch,
  /// The standby sends them again, and reports how many couplers it hears.
  probe,
  /// Another copy does. This one sends them if the next record is overdue, and is second to claim.
  reserve,
  last = reserve,
};

/// A standby's place in its primary's group, as it was when the Sync's scan was the newest.
struct Place {
  /// Rises within an epoch whenever a second standby comes or goes.
  std::uint32_t version = 0;
  /// The other standby, on whose word alone the primary may release a scan.
  SeatIndex sibling = kNoSeat;
  Life siblings_life = 0;

  bool operator==(const Place&) const = default;
  static void fields(auto& m, auto& io) { io(m.version, m.sibling, m.siblings_life); }
};

inline constexpr std::size_t kFragmentBytes = 1300;

/// The newest Level that a sender can follow, as a number, since the receiver may not know that
/// one.
using Ability = std::uint8_t;
inline constexpr auto kOwnAbility = static_cast<Ability>(kNewestLevel);

/// Hides Sync::edition, or shows it again. Release 0.7.0 skips Sync::level, but this way it lacks
/// the program, and so takes no copy.
inline Digest masked(Digest edition, Level level) {
  return {edition.value ^ static_cast<std::uint64_t>(level)};
}

/// From the primary: one fragment of the changes that lead from `from` to `scan`, or, with no
/// fragments, just where the primary stands. Either way it asks for an Ack.
struct Sync {
  static constexpr Kind kKind = Kind::sync;
  Epoch epoch{};
  Life primary_life = 0;
  /// `standing` holds only for the copy with this life.
  Life life = 0;
  Standing standing = Standing::learner;
  Duty duty = Duty::none;
  ScanId scan;
  /// The program that `scan` belongs to, `masked`. A seat that lacks it ignores the message.
  Digest edition;
  /// Nothing, if the changes are a whole image.
  ScanId from;
  Digest checksum;
  /// From the sending of this message to the start of the next scan.
  Duration next_scan{};
  /// How long the primary's scans tend to take.
  Duration scan_allowance{};
  /// The primary has stopped, and asks the standby to go on in this epoch.
  Epoch handover{};
  /// The same changes can be written in several ways, whose fragments must not be joined. This is 0
  /// for the scan's own record, and each other encoding within an epoch has a number of its own.
  std::uint64_t encoding = 0;
  std::uint16_t fragment = 0;
  std::uint16_t fragments = 0;
  ByteView bytes;
  /// Sent until it is acknowledged.
  Place place;
  /// The one in force. A seat that cannot follow it ignores the message.
  Level level = Level::k0_7;

  static void fields(auto& m, auto& io) {
    io(m.epoch, m.primary_life, m.life, m.standing, m.duty, m.scan, m.edition, m.from, m.checksum,
       m.next_scan, m.scan_allowance, m.handover, m.fragments, m.bytes);
    if (m.fragments > 1) io(m.encoding, m.fragment);
    io.optional(m.place);
    io.added(m.level);
  }
};

enum class Progress : std::uint8_t {
  /// It holds the scan that the Sync named.
  holds,
  /// Fragments are missing.
  partial,
  /// It needs the changes since `held`, or since `fallback`.
  behind,
  /// It holds the scan, and `couplers_heard` is the result of a probe.
  probed,
  last = probed,
};

struct Ack {
  static constexpr Kind kKind = Kind::ack;
  SeatIndex seat = 0;
  Life life = 0;
  Epoch epoch{};
  Progress progress = Progress::holds;
  /// The cycle of the Sync that this answers.
  Cycle asked = 0;
  ScanId held;
  /// The scan before `held`, if it can go back to it.
  ScanId fallback;
  bool paired = false;
  /// Its host wants to be rid of its copies.
  bool leaving = false;
  /// Its host's disk takes no writes, or lately took none.
  bool disk_fails = false;
  /// How many cycles its disk is behind `held`.
  Cycle unsaved = 0;
  std::uint8_t couplers_heard = 0;
  /// For `partial`: 16-bit numbers of missing fragments.
  ByteView missing;
  /// The version of the copy's Place, if the Sync had one.
  std::uint32_t version = 0;
  Ability ability = kOwnAbility;

  static void fields(auto& m, auto& io) {
    io(m.seat, m.life, m.epoch, m.progress, m.asked, m.held, m.fallback, m.paired);
    io.flags(m.leaving, m.disk_fails);
    io(m.unsaved, m.couplers_heard);
    if (m.progress == Progress::partial) io(m.missing);
    io.optional(m.version);
    io.added(m.ability);
  }
};

/// From one standby to its sibling, when a record is overdue: how far the sender has got.
struct Word {
  static constexpr Kind kKind = Kind::word;
  SeatIndex seat = 0;
  Life sender_life = 0;
  Life life = 0;
  /// The epoch of their group, and the newest cycle that the sender holds as a standby of it.
  Epoch group{};
  Cycle cycle = 0;
  /// The sender claims this epoch, and asks for a pledge.
  Epoch claim{};
  /// The sender will never take another scan of that epoch.
  bool pledge = false;
  /// That is because its life has given up. So it cannot be the heir.
  bool parted = false;
  /// If not zero, it asks only for this long to finish the claim, whose votes are slow.
  Duration needs{};

  static void fields(auto& m, auto& io) {
    io(m.seat, m.sender_life, m.life, m.group, m.cycle, m.claim, m.pledge, m.parted, m.needs);
  }
};

/// Asks a copy that could take over to give up that right.
struct Dismiss {
  static constexpr Kind kKind = Kind::dismiss;
  Epoch base{};
  Epoch epoch{};
  Life sender_life = 0;
  Life life = 0;
  /// The last epoch that the sender took part in, if it was the primary.
  Epoch owned{};

  static void fields(auto& m, auto& io) { io(m.base, m.epoch, m.sender_life, m.life, m.owned); }
};

struct Dismissed {
  struct Asker {
    SeatIndex seat = 0;
    Life life = 0;
    /// The life that the sender took then.
    Life became = 0;

    bool operator==(const Asker&) const = default;
    static void fields(auto& m, auto& io) { io(m.seat, m.life, m.became); }
  };

  static constexpr Kind kKind = Kind::dismissed;
  Life life = 0;
  /// Unless the addressee obtained it: the copy that did, which may have gone on.
  Asker to;

  [[nodiscard]] bool second_hand() const { return to.life != 0; }
  static void fields(auto& m, auto& io) { io(m.life, m.to); }
};

/// Names a first run, and all that descend from it, by when it began. Epochs of different births
/// cannot be compared. 0 for a seat that knows of no run, and for runs begun before births had
/// names.
using Birth = std::uint64_t;

/// Whether a seat's disk has every start that the seat has agreed to.
enum class Memory : std::uint8_t {
  /// It shows no gap. It may still be an older copy of the log.
  whole,
  /// It was torn, or another host has had the seat.
  partial,
  /// It began empty or was damaged, and has not caught up since.
  lost,
  last = lost,
};

/// Whether a log would know of a controller that ran on its host and has no entry in it.
enum class LogOrigin : std::uint8_t {
  /// It began in an empty folder, or was damaged.
  unknown,
  /// It goes back to a `vplc format`.
  formatted,
  /// It was unknown, and has caught up with every controller that its host then had.
  recovered,
  last = recovered,
};

/// Asks a seat what it has. With `start`, also asks it to record that a run starts in that epoch.
struct Survey {
  struct Descent {
    /// Of `start` and `known_start`.
    Birth birth = 0;
    /// The seat has reported another birth, and is to set that aside.
    bool displaces = false;
    Pedigree pedigree;

    bool operator==(const Descent&) const = default;
    static void fields(auto& m, auto& io) {
      io(m.birth, m.displaces);
      io.optional(m.pedigree);
    }
  };

  static constexpr Kind kKind = Kind::survey;
  SeatIndex seat = 0;
  std::uint32_t ticket = 0;
  Epoch start{};
  /// The newest start that the asker knows of. A seat that knows a newer one refuses.
  Epoch known_start{};
  /// The program that a primary is looking for a standby for.
  Digest edition;
  Descent descent;
  /// The asker's last survey found the controller lost.
  bool found_lost = false;
  /// The asker is about to make its run's first scan with no standby, so the seat is idle no more.
  bool goes_alone = false;
  Ability ability = kOwnAbility;
  Seating seating;

  /// It asks the seat to record a start that this has already, to see whether its disk works.
  [[nodiscard]] bool tests_disk() const { return start != Epoch::none && start == known_start; }

  static void fields(auto& m, auto& io) {
    io(m.seat, m.ticket, m.start, m.known_start, m.edition, m.descent, m.found_lost, m.goes_alone);
    io.added(m.ability);
    io.added(m.seating);
  }
};

/// The latest replica::Hold that a seat has had from a revision, and from `vplc stop`.
struct Holds {
  std::uint64_t by_revision = 0;
  std::uint64_t by_operator = 0;

  bool operator==(const Holds&) const = default;
  static void fields(auto& m, auto& io) { io(m.by_revision, m.by_operator); }
};

/// The disks of these seats have had this cycle, or a later one. See spec/receipts.
struct DiskReceipt {
  Cycle cycle = 0;
  std::uint8_t seats = 0;

  bool operator==(const DiskReceipt&) const = default;
  static void fields(auto& m, auto& io) { io(m.cycle, m.seats); }
};

/// From a primary to each seat, which stores the receipt.
struct Saved {
  static constexpr Kind kKind = Kind::saved;
  Survey::Descent descent;
  DiskReceipt receipt;
  /// It is the first to cover some write.
  bool urgent = false;
  /// The set of seats that want a Kept: the sender, or none.
  std::uint8_t askers = 0;

  static void fields(auto& m, auto& io) {
    io(m.descent, m.receipt, m.urgent);
    io.trailer(m.askers);
  }
};

/// The latest receipt on a seat's disk. It is sent when it is asked for, and again once the disk
/// has the one that came with the question. See spec/confirms.
struct Kept {
  static constexpr Kind kKind = Kind::kept;
  SeatIndex seat = 0;
  Survey::Descent descent;
  DiskReceipt receipt;

  static void fields(auto& m, auto& io) { io(m.seat, m.descent, m.receipt); }
};

struct Report {
  struct Disk {
    /// Of all the epochs in the report.
    Birth birth = 0;
    Memory memory = Memory::whole;
    /// How many seats the controller had when this one last took part. 0 if not known.
    std::uint8_t seats = 0;
    /// It is `live` only because it is recording a start of its own.
    bool recording = false;
    /// It has been up ever since it agreed to `started`, and has had no part in any scan since.
    bool idle = false;
    /// The seat has learnt the latest start from the others since its host came up.
    bool current = false;
    LogOrigin origin = LogOrigin::unknown;
    /// The revision that its stored state ran under.
    std::uint32_t revision = 0;
    Holds holds;
    /// Of `started`, and of the stored state.
    Pedigree pedigree;
    Pedigree stored_pedigree;
    /// The seat's Past::move, and whether its stored state is of a run that began after that.
    std::uint64_t move = 0;
    bool ran_since_move = false;
    /// That of the newest state that the disk has confirmed.
    Epoch saved{};
    /// The latest that the seat has had.
    DiskReceipt receipt;

    bool operator==(const Disk&) const = default;
    static void fields(auto& m, auto& io) {
      io(m.birth, m.memory, m.seats, m.recording, m.idle, m.current, m.origin, m.revision);
      io(m.holds, m.move, m.ran_since_move, m.saved);
      io.optional(m.pedigree);
      io.optional(m.stored_pedigree);
    }
  };

  static constexpr Kind kKind = Kind::report;
  SeatIndex seat = 0;
  std::uint32_t ticket = 0;
  /// It has a copy that is part of a running controller.
  bool live = false;
  /// It would start the controller itself, if it could.
  bool starting = false;
  /// It would take a copy of the edition asked for, with the wiring of this fingerprint.
  bool willing = false;
  Digest program;
  /// See Ack::disk_fails.
  bool disk_fails = false;
  /// It has a copy that may still claim the controller.
  bool may_claim = false;
  /// The newest start that it has agreed to, and whether its disk has that yet.
  Epoch started{};
  bool start_saved = false;
  /// A start of its own that never ran. Nor did any of its own since its stored state.
  Epoch abandoned{};
  /// Its stored state, the highest epoch known then, and whether the run ended with it.
  ScanId stored;
  Epoch stored_epoch{};
  bool stored_final = false;
  /// A coupler has obeyed its run since it first saw this ticket. See replica::Tenure.
  bool obeyed = false;
  Disk disk;
  Ability ability = kOwnAbility;
  Seating seating;
  /// Its host is in service and has the edition asked for, so it could become a member.
  bool fit = false;

  static void fields(auto& m, auto& io) {
    io(m.seat, m.ticket, m.live, m.starting);
    io.flags(m.willing, m.disk_fails, m.may_claim);
    io(m.program, m.started, m.start_saved, m.abandoned, m.stored, m.stored_epoch, m.stored_final,
       m.obeyed, m.disk);
    io.added(m.disk.receipt);
    io.added(m.ability);
    io.added(m.seating);
    io.added(m.fit);
  }
};

}  // namespace vplc::wire
