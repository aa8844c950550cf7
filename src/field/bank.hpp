// The rigs that a field took up at one time, and which of their couplers are in service.
#pragma once

#include <set>

#include "field/crews.hpp"
#include "field/device_keeper.hpp"
#include "field/permits.hpp"
#include "plant/keys/host_keys.hpp"

namespace vplc::field {

/// Whether something holds for a device.
using DeviceTest = std::function<bool(const DeviceMap&)>;
/// By the controller's id, the removed couplers that its running program still drives.
using StillDriven = std::map<std::uint32_t, CouplerSet>;
/// By the controller's name, why some of its couplers are not in service.
using Troubles = std::map<std::string, std::string>;

/// What says that a device is this field's.
struct Mandate {
  /// When the revisions last confirmed the field's own, or Instant(). A later notice overrides
  /// that.
  Instant confirmed_at = kNever;
  /// The `names_of` the devices that its revision takes away.
  Machines released;

  /// The revisions may have gone back, so with no word from a primary they count only at present.
  [[nodiscard]] bool confirms(const Told& told, std::size_t coupler) const {
    if (told.at == Instant()) return confirmed_at == kNever;
    return told.at > confirmed_at ? has_bit(told.with_devices, coupler) : confirmed_at != Instant();
  }
};

/// What came of an operator's order.
struct Operated {
  /// How many couplers in service it named, and how many of them a reset has left locked.
  std::uint32_t named = 0;
  std::uint32_t still_locked = 0;
};

/// For one thread at a time. A coupler is *in service* if it has a socket, and a thread for any
/// device that the field may use. Any other takes no frame.
class Bank {
 public:
  /// For all controllers of that field in `plant`, by which `keys` goes. Nothing is in service yet.
  Bank(const plant::Plant& plant, std::uint32_t index, const std::vector<Key>& keys,
       const Options& options, Permits& permits, Machines& left_safe, LaterCrew* shared = nullptr);

  /// It takes no more frames, and grants the permits that are due.
  void stop_frames();
  /// Has its devices sent safe, all at once.
  void release_devices();
  /// Notes which of the devices that it has let go of were left safe. It `waits` for the others.
  /// Names those whose outputs may be on.
  std::vector<std::string> drop_released(bool waits);

  /// For the coupler of that name, or for all if it is empty.
  Operated operate(std::uint32_t controller_id, std::string_view coupler, Switch position);

  /// Switches that controller's couplers off for good, and frees their addresses and devices.
  void retire(std::uint32_t controller_id);

  /// Gives a controller a map that extends its own. Its couplers and its machine carry on.
  void rewire(const plant::Controller& controller);
  /// For the couplers that it has in use. Removed ones keep theirs.
  void note_own_watchdogs(const plant::Controller& controller);
  /// `keys` is by the controller's name. See Draft::rekey.
  void rekey(const std::map<std::string, plant::CouplerKeys>& keys);
  /// Puts into service what it can of the couplers in use, and notes why it cannot do more. A
  /// device for which `held` holds has to wait, or is only read.
  void serve(const DeviceTest& held, Troubles& troubles);
  /// Adds the couplers that primaries have lately said they drive.
  void add_driven(StillDriven& driven);
  /// Lets go of the devices that the field may not use, and takes back those that it may, unless
  /// `taken` holds for them. Their couplers stay in service, and are absent meanwhile.
  void follow(const Mandate& mandate, const DeviceTest& taken);
  /// Adds the `names_of` each device that may still get a request.
  void add_devices(Machines& names) const;
  /// The machines in service that would get a permit if they left it now.
  [[nodiscard]] Machines idle_machines();
  /// Those of them need a reset, unless they are being driven.
  void lock(const Machines& machines);
  /// As Draft::set_knowledge, for the rigs with a coupler that is set to stay safe.
  void set_knowledge(Knowledge knowledge);
  [[nodiscard]] Told told(std::uint32_t controller_id) {
    return operator_draft_.told(rig_of(controller_id).value());
  }
  /// The devices of those removed couplers that are to be put back into service.
  [[nodiscard]] std::vector<DeviceMap> devices_due_back(const StillDriven& couplers) const;
  /// Takes it from a coupler that has it but has never followed a frame.
  void give_back(const DeviceMap& device);
  /// Puts those back into service, unless `taken` holds for their device.
  void keep(const StillDriven& couplers, const DeviceTest& taken, Troubles& troubles);
  /// While a controller's primary is unheard, listens for its notices at the segments that were
  /// removed, since it may know no others. It leaves alone the addresses that are `in_use`.
  void listen(const std::set<Address>& in_use);
  /// Takes the removed couplers out of service that their primaries have dismissed. `revision` is
  /// the field's.
  void sweep(std::uint64_t revision);
  /// Whether a coupler that is leaving still has this device's address and unit.
  [[nodiscard]] bool is_leaving(const DeviceMap& device) const;
  /// Whether any coupler writes to it.
  [[nodiscard]] bool has(const DeviceMap& device) const;
  /// Whether a device of a coupler that has left is still being made safe.
  [[nodiscard]] bool is_releasing() const { return !releasing_.empty(); }
  [[nodiscard]] bool serves_any() const;
  [[nodiscard]] bool is_driven() const;
  [[nodiscard]] bool has_driven(std::uint32_t controller_id) const {
    return rigs_.watchdog_due(rig_of(controller_id).value()) != kNever;
  }

  [[nodiscard]] Counters counters() const { return crews_.counters(); }
  /// The real-time rights that were not granted.
  [[nodiscard]] os::Shortfalls shortfalls() const;

 private:
  struct Device {
    Rings::Ring ring;
    std::unique_ptr<DeviceKeeper> work;
    DeviceMap described;
    /// Of a successor that takes frames: when it falls silent, unless it has its device by then.
    Instant due = kNever;
  };
  /// What one rig has in service.
  struct Service {
    CouplerSet couplers = 0;
    bool retired = false;
    /// Those that only read their device so far, since the coupler that they replace still has it.
    CouplerSet successors = 0;
    /// The hosts' revision when the log last said that permits wait for it.
    std::uint64_t awaited_revision = 0;
    /// All by coupler.
    std::vector<std::string> machines;
    std::map<std::size_t, Duration> own_watchdogs;
    std::map<std::size_t, Device> devices;
  };

  [[nodiscard]] const IoMap& io_of(std::size_t rig) const { return rigs_.spec(rig).controller.io; }
  [[nodiscard]] std::optional<std::size_t> rig_of(std::uint32_t controller_id) const;
  /// The couplers in use that are not in service.
  [[nodiscard]] CouplerSet unserved(std::size_t rig) const;
  [[nodiscard]] CouplerSet staying_safe(std::size_t rig) const;
  /// Those among `couplers` that are set to stay safe, and that are halted and need no reset.
  [[nodiscard]] CouplerSet earning_permits(std::size_t rig, CouplerSet couplers);
  void note_machines(const plant::Controller& controller);
  /// Throws if it has to wait.
  void put_into_service(std::size_t rig, std::size_t number, const DeviceTest& held);
  /// Whether the program needs its inputs before it will let go of a coupler, whose device this one
  /// or another controller's may be waiting for.
  [[nodiscard]] bool must_read_ahead(std::size_t rig, std::size_t number) const;
  /// Lets the successors among `couplers` write to their devices, unless `held` holds for them.
  void hand_over(std::size_t rig, CouplerSet couplers, const DeviceTest& held);
  /// The rig with a removed coupler in service that has this device.
  [[nodiscard]] std::optional<std::size_t> holder_of(const DeviceMap& device) const;
  /// Once no other coupler has its machine.
  void take_permit(std::size_t rig, std::size_t number);
  void start_device(std::size_t rig, const DeviceMap& device, bool may_write);
  void stop_device(std::size_t rig, std::size_t coupler);
  void set_switches(std::size_t rig, CouplerSet couplers, Switch position);
  /// For couplers that take no more frames.
  void grant_permits(std::size_t rig, CouplerSet couplers);
  void take_out_of_service(std::size_t rig, CouplerSet couplers);

  Permits& permits_;
  /// The devices that this field has sent nothing since they took their safe values.
  Machines& left_safe_;
  bool loopback_only_;
  Rigs rigs_;
  Rings rings_;
  Rings::Ring operator_ring_;
  Draft operator_draft_;
  os::Shortfalls shortfalls_;
  /// By rig.
  std::vector<Service> services_;
  std::list<Device> releasing_;
  Crews crews_;
};

}  // namespace vplc::field
