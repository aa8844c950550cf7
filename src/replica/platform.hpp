// What a lane needs from the machine that it runs on, real or simulated. No call may block.
#pragma once

#include <optional>

#include "replica/devices/port.hpp"
#include "replica/spec.hpp"
#include "replica/start/start_leave.hpp"
#include "wire/envelope.hpp"
#include "wire/host_messages.hpp"

namespace vplc::replica {

/// Describes a stored state.
struct Checkpoint {
  ScanId scan;
  /// The highest epoch that the copy knew of.
  Epoch epoch{};
  /// The run ended with this scan, and no copy can go on from another.
  bool final = false;
  /// A client or a shutdown is waiting for it. Need not be stored.
  bool urgent = false;
  wire::Birth birth = 0;

  bool operator==(const Checkpoint&) const = default;
};

/// A change to a shorter period. The scans up to `cycle` took as long as `former_period`.
struct Speedup {
  wire::Cycle cycle = 0;
  Duration former_period{};

  bool operator==(const Speedup&) const = default;
};

/// What a seat keeps on disk about the runs of its controller. The fields are as in wire::Report.
struct StartRecord {
  Epoch started{};
  Epoch abandoned{};
  wire::Birth birth = 0;
  wire::Memory memory = wire::Memory::lost;
  std::uint8_t seats = 0;
  wire::Pedigree pedigree;
  wire::Holds holds;
  wire::DiskReceipt receipt;
  wire::Membership membership;
  /// The last that this seat's copy has seen. No report has it.
  Speedup speedup;

  bool operator==(const StartRecord&) const = default;
};

struct Restored {
  /// The ledger as saved, then the image of the present program after a warm restart:
  /// retained variables as saved, and the rest at their initial values.
  Bytes state;
  /// Time since it was saved, by the calendar. Negative if that is behind the state's date.
  Duration age{};
};

/// What a scan does if its program is still running at some time.
class Overrun {
 public:
  virtual ~Overrun() = default;

  [[nodiscard]] virtual Instant due() const = 0;
  /// Sends, and moves `due` on.
  virtual void announce(Instant now) = 0;
};

class Platform {
 public:
  virtual ~Platform() = default;

  virtual Instant now() = 0;
  /// The time since 1970. Hosts agree on it only roughly. Called when a run starts, and for a
  /// program that asks for the time of day.
  virtual Duration calendar() = 0;
  /// How far local time is ahead of that.
  virtual Duration time_zone_offset() { return {}; }
  virtual void send(std::span<const wire::Datagram> datagrams) = 0;
  /// Around each run of a program. In between, the platform interrupts it whenever `overrun` is
  /// due. It need do so only once another lane has knocked.
  virtual void program_begins(Overrun& /*overrun*/) {}
  virtual void program_ended() {}
  virtual void knock(Address /*lane*/) {}
  /// Called once for a seat whose map is direct.
  virtual std::unique_ptr<DevicePort> open_devices(const Spec& /*spec*/) { return nullptr; }

  /// Takes a copy of `state` to store in the background, in place of any earlier one that is
  /// still waiting. Calls Lane::on_saved once it is on disk. False: not now, try again.
  virtual bool save(std::uint32_t controller, const Checkpoint& checkpoint, ByteView state) = 0;
  /// Calls Lane::on_start_saved once it is on disk. A state of another birth is set aside.
  /// Unless it is urgent, it waits for the next routine save.
  virtual void save_start(std::uint32_t controller, const StartRecord& record, bool urgent) = 0;
  /// The state last taken by `save`, in this process or an earlier one. Nothing if there is none,
  /// or not now. Called only when a run starts.
  virtual std::optional<Restored> restore(std::uint32_t controller) = 0;
  /// Of the times at which it writes routine saves. See start/save_times.hpp.
  virtual Duration disk_phase() { return {}; }
  /// The disk refused its last write, or hangs.
  virtual bool disk_fails() { return false; }
  /// The stored state, or another host, has a later revision than this host. So its newest program
  /// may have been withdrawn, and it leaves a start to others.
  virtual bool is_behind(std::uint32_t /*controller*/) { return false; }
  /// Asked of the seat that has the newest state, before any seat records a start.
  virtual StartLeave leave_to_start(std::uint32_t /*controller*/) { return StartLeave::given; }
};

/// What the disk held for a controller when the host started.
struct OnDisk {
  Checkpoint checkpoint;
  StartRecord start;
  wire::LogOrigin origin = wire::LogOrigin::unknown;
  /// Those of the stored ledger. See calls/anchor.hpp.
  std::uint64_t anchor = 0;
  std::uint32_t revision = 0;
  wire::Pedigree pedigree;
  std::uint64_t move = 0;
  Level stored_level = Level::k0_7;
  /// That of the log.
  Level level = Level::k0_7;
};

}  // namespace vplc::replica
