// The rigs that a field took up at one time, and the threads that serve them.
#pragma once

#include <list>
#include <thread>

#include "field/device_thread.hpp"
#include "field/lock_marks.hpp"
#include "field/worker.hpp"
#include "net/xdp/device.hpp"
#include "plant/host_keys.hpp"
#include "record/ring.hpp"

namespace vplc::field {

struct Options {
  /// Where the couplers' events go. Empty: nowhere.
  std::filesystem::path record_folder;
  /// A thread runs on each. Empty: as many threads as the load needs, on any CPU.
  os::CpuList cpus;
  /// Threads spin, which saves sleeping and waking. It is off because each then takes a whole CPU.
  /// Turn it on where hosts spin too (journal/cpu-plan.md).
  bool poll = false;
  /// For the LockMarks.
  std::filesystem::path data_folder;
  /// See host::Options::xdp. It covers the segments that the field starts with.
  bool xdp = false;
};

/// For one thread at a time. A coupler is *in service* if it has a socket, and a thread for its
/// device if it has one. Any other is off.
class Bank {
 public:
  /// Opens a socket for each segment, and starts serving.
  Bank(const plant::Plant& plant, std::uint32_t index, const Options& options);
  /// Sends the real devices safe, all at once.
  ~Bank();

  /// Bit `i` of `couplers` is the controller's coupler `i`. False if this field has no coupler of
  /// that controller.
  bool operate(std::uint32_t controller_id, CouplerSet couplers, Switch position);

  /// Switches that controller's couplers off for good, and frees their addresses and devices.
  void retire(std::uint32_t controller_id);

  /// Gives a controller a map that extends its own. Its couplers and its machine carry on.
  void rewire(const plant::Controller& controller);
  /// `keys` is by the controller's name. See Draft::rekey.
  void rekey(const std::map<std::string, plant::CouplerKeys>& keys);
  /// Puts the couplers into service that `rewire` has added. Their segments, if new, get threads
  /// that do not spin. If this throws, it may be called again.
  void serve_added();
  /// Takes the removed couplers out of service that their controllers have left behind.
  void sweep();
  /// Whether a removed coupler that is still in service has this device's address and unit.
  [[nodiscard]] bool is_leaving(const ModbusDevice& device) const;

  [[nodiscard]] Counters counters() const;
  /// The real-time rights that were not granted.
  [[nodiscard]] const os::Shortfalls& shortfalls() const { return shortfalls_; }

 private:
  /// The sockets that were opened at one time, and their threads.
  struct Crew {
    std::deque<Port> ports;
    /// Has a channel for each worker. May be null.
    std::unique_ptr<net::xdp::Device> xdp;
    std::deque<Worker> workers;
    std::vector<std::jthread> threads;
    std::size_t open_ports = 0;
  };
  struct Device {
    std::unique_ptr<DeviceThread> work;
    std::jthread thread;
  };
  /// What one rig has in service.
  struct Service {
    CouplerSet couplers = 0;
    bool retired = false;
    /// By post.
    std::map<std::size_t, std::pair<Crew*, const Port*>> ports;
    /// By coupler.
    std::map<std::size_t, Device> devices;
  };

  [[nodiscard]] const IoMap& io_of(std::size_t rig) const { return rigs_.spec(rig).controller.io; }
  [[nodiscard]] std::optional<std::size_t> rig_of(std::uint32_t controller_id) const;
  /// The couplers in use that are not in service.
  [[nodiscard]] CouplerSet unserved(std::size_t rig) const;
  /// Null ones if nothing is recorded. It may borrow `cpus` to make them.
  std::vector<record::Sink*> add_rings(std::size_t count, double bytes_per_second,
                                       os::CpuList cpus);
  record::Sink* add_small_ring() { return add_rings(1, 0, {}).front(); }
  void serve(const Options& options);
  void open_ports(Crew& crew);
  void start_workers(Crew& crew, const Options& options);
  void start_device(std::size_t rig, const ModbusDevice& device);
  std::jthread start(const os::ThreadSetup& setup,
                     std::function<void(const std::stop_token&)> body);
  void set_switches(std::size_t rig, CouplerSet couplers, Switch position);
  /// Marks the couplers that are set to stay safe and come into service, and locks those that must.
  void mark_arrivals(std::size_t rig);
  /// For a rig that takes no more frames: unmarks the couplers that are neither driven nor locked.
  void unmark_halted(std::size_t rig);
  void take_out_of_service(std::size_t rig, CouplerSet couplers);

  /// Each bank has its own life, since a controller that comes back counts its batches from 1
  /// again.
  record::Source source_;
  std::filesystem::path record_folder_;
  LockMarks marks_;
  Rigs rigs_;
  std::vector<std::unique_ptr<record::RingWriter>> rings_;
  Draft operator_draft_;
  os::Shortfalls shortfalls_;
  std::list<Crew> crews_;
  /// By rig.
  std::vector<Service> services_;
};

}  // namespace vplc::field
