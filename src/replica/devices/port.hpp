// How a seat reaches the devices that its controller drives. Each side only ever sees the newest
// that the other has said, so neither waits.
#pragma once

#include <memory>

#include "base/io_map.hpp"
#include "device/orders.hpp"

namespace vplc::replica {

struct DeviceOrder {
  device::Orders orders;
  /// Outputs are void if the device has failed more often than this.
  std::uint32_t failures = 0;
  device::Memory inherited{};
  /// As in DeviceRecord.
  std::uint16_t way = 0;
  std::uint32_t ip = 0;
  /// Unless 0, a seat that does not drive the device listens to it in this multicast group.
  std::uint32_t group = 0;
  /// The other numbers of the same device. It gets no driver while any of those has one.
  CouplerSet twins = 0;
};

struct PortOrders {
  /// Well within the time for which a test is followed.
  static constexpr Duration kMostLeastTest = std::chrono::milliseconds(150);

  std::shared_ptr<const IoMap> io;
  bool has_only_adapters = false;
  Duration period{};
  /// No connection, order or count outlasts a term, since another copy may write between two.
  std::uint32_t term = 0;
  Instant lease = Instant::min();

  /// The scan whose orders these are. Until `due`, those of the one before hold, or else the
  /// devices are only read.
  std::uint64_t cycle = 0;
  Instant due = kNever;
  /// The same for an adapter whose connection it goes on with. It may be earlier.
  Instant fenced_due = kNever;
  /// Such an adapter is sent them once even after the lease, for up to four periods or half of its
  /// `watchdog` from when their scan began. Its sequence numbers keep the order, however late that
  /// is: see spec/fence.
  bool may_be_late = false;
  Instant next_scan = kNever;
  /// A handover is to follow. Each Modbus device gets these orders once, and is then only read.
  bool is_last = false;
  /// It talks to these and no others.
  CouplerSet served = 0;
  /// By number.
  std::vector<DeviceOrder> devices;

  /// A new number has it connect to the `tested` devices, and send them nothing.
  std::uint32_t test = 0;
  CouplerSet tested = 0;
  /// The test's first connection waits so long, and all but its first few are so far apart.
  Duration before_connections{};
  Duration between_connections{};
  /// Another host is the primary, and would answer the knocks of device/enip/knock.hpp. It has
  /// answered some for these adapters, so they are out of reach if this host's get no answer.
  bool knocks = false;
  CouplerSet knocks_answered = 0;
  /// Silent devices that another seat has reached, in a test that began at that time.
  CouplerSet vouched = 0;
  Instant vouched_from = Instant::min();
  /// Devices that another copy drove when this one last took its scan. One that may have rebooted
  /// since has failed, if it comes to be `served`.
  CouplerSet watched = 0;
  Instant watched_from = Instant::min();

  /// It changes when a standby has learnt of a DeviceOrder::group from its copy.
  std::uint32_t groups_learnt = 0;

  /// The longest pause in reading that loses no more pulses than polling does.
  [[nodiscard]] Duration usual_pause(std::size_t device) const {
    return std::min(2 * io->device_of(device)->poll, period * 3 / 2);
  }
  /// Having taken these orders, a port may look for the next at that time without being told.
  [[nodiscard]] Instant next_due() const {
    return has_only_adapters && served != 0 ? due + period : Instant::min();
  }
  /// Before this has passed, a connection that is not made yet means nothing.
  [[nodiscard]] Duration least_test() const {
    return std::min<Duration>(period / 20, kMostLeastTest);
  }
  /// The same for an answer.
  [[nodiscard]] Duration least_silence() const { return period / 5; }
};

struct DeviceReport {
  std::uint32_t term = 0;
  /// The newest since the last failure, and how many there have been in all.
  device::Reading reading;
  std::uint32_t readings = 0;
  /// When the first of the term came in, and the newest.
  Instant first_read_at = kNever;
  Instant read_at = Instant::min();
  /// When the newest that had written anything began.
  Instant fed_at = Instant::min();
  /// It has answered every write, and gets no more under the orders of this cycle.
  std::uint64_t rests_in = 0;
  /// Those of a device that was connected.
  std::uint32_t failures = 0;
  /// The pauses in reading that were long enough to lose a latched pulse.
  std::uint32_t pauses = 0;
  /// How often each latched input has changed from one reading to the next.
  std::array<std::uint32_t, kMaxLatchedBits> edges{};
  /// As `readings`, `read_at` and `edges` were at the last reading that began under a lease.
  std::uint32_t leased_readings = 0;
  Instant leased_read_at{};
  std::array<std::uint32_t, kMaxLatchedBits> leased_edges{};
  device::Memory memory{};
  /// If the address in use is a name: which of the two that is, and what it stands for.
  std::uint16_t way = 0;
  std::uint32_t ip = 0;
};

/// How a port's paths to its devices stand.
struct PathReport {
  /// The newest test, and the devices that have taken its connections so far.
  std::uint32_t test = 0;
  CouplerSet reached = 0;
  /// The test has had PortOrders::least_test.
  bool has_waited = false;
  /// The adapters for which it has lately answered other hosts' knocks.
  CouplerSet answers_knocks = 0;
  /// As device::Driver::silent_since. Instant::min() for one that is not served.
  std::array<Instant, kMaxDirectDevices> silent_since{};
  /// Those whose inputs have stopped for so long that only a handover now could still save them.
  CouplerSet unheard = 0;
  /// Those that are heard, and count as silent only because a ping has had no answer.
  CouplerSet mute_to = 0;
  /// Of the newest orders that it has taken.
  std::uint64_t cycle = 0;
  /// As device::Driver::dropped, in all.
  std::uint64_t dropped = 0;
};

class DevicePort {
 public:
  virtual ~DevicePort() = default;

  virtual void order(const PortOrders& orders) = 0;
  /// Each result stays as it is until the same is asked for again.
  virtual const DeviceReport& report(std::size_t device) = 0;
  virtual const PathReport& paths() = 0;
  /// As if the reports of these devices were asked for, which they are about to be.
  virtual void gather_reports(const CouplerSet& /*devices*/) {}
};

}  // namespace vplc::replica
