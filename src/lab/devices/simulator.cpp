#include "lab/devices/simulator.hpp"

#include <fmt/core.h>
#include <sched.h>

#include <cmath>
#include <future>
#include <set>

#include "base/error.hpp"
#include "lab/devices/cabinet.hpp"
#include "lab/devices/modbus_unit.hpp"
#include "os/descriptor_table.hpp"
#include "os/log.hpp"
#include "os/stop_signals.hpp"
#include "os/thread.hpp"
#include "plant/description/simulated_devices.hpp"
#include "plant/placement/costs.hpp"
#include "record/names.hpp"
#include "record/ring.hpp"

namespace vplc::devices {
namespace {

using namespace std::chrono_literals;

/// Above the hosts, since real devices share no CPU with them.
constexpr int kPriority = 70;
/// journal/device-simulator.md has the measurements.
constexpr double kSecondsPerAdapterExchange = 6e-6;
constexpr double kSecondsPerModbusRequest = 10e-6;
/// With a virtual switch a thread has three times the work, and it must catch up after a stall.
constexpr double kLoadOfThread = 0.12;
constexpr Duration kLookEvery = 10ms;
/// A thread's ring has room for about two seconds, at this size for each core of its load.
constexpr double kRingBytesPerCore = 128 << 20;
constexpr double kLeastRingBytes = 8 << 20;

struct Share {
  std::vector<const plant::Controller*> controllers;
  double load = 0;
};

std::vector<Share> share_out(const plant::Plant& plant, const os::CpuList& cpus) {
  Share all;
  for (const plant::Controller& controller : plant.controllers) {
    if (plant::has_simulated_devices(controller)) all.controllers.push_back(&controller);
    all.load += cpu_of_playing(controller);
  }
  const auto needed = static_cast<std::size_t>(std::ceil(all.load / kLoadOfThread));
  const std::size_t threads =
      cpus.empty() ? std::min(needed, os::allowed_cpus().size()) : cpus.size();
  std::vector<Share> shares(std::min(threads, all.controllers.size()));
  std::ranges::stable_sort(all.controllers, std::greater{},
                           [](const plant::Controller* each) { return cpu_of_playing(*each); });
  for (const plant::Controller* controller : all.controllers) {
    Share& lightest = *std::ranges::min_element(shares, {}, &Share::load);
    lightest.controllers.push_back(controller);
    lightest.load += cpu_of_playing(*controller);
  }
  return shares;
}

void require_ports(const plant::Plant& plant, const profinet::Ports& ports) {
  for (const plant::Controller& controller : plant.controllers) {
    if (!plant::has_simulated_devices(controller)) continue;
    for (const DeviceMap& device : controller.io.devices) {
      if (!device.profinet || !has_bit(controller.io.in_use(), device.coupler) ||
          ports.index_of(device.address) != 0)
        continue;
      throw InputError(fmt::format(
          "the station {} sends raw Ethernet frames, so it needs a network of its own. `vplc "
          "drill` "
          "makes one, and so does `unshare --net`. Or give `vplc devices` the --port that has {}",
          device.profinet->name, format_ip(device.address.ip)));
    }
  }
}

class Crew {
 public:
  Crew(const Options& options, const Hall& hall) : options_(options), hall_(hall) {}
  Crew(const Crew&) = delete;
  ~Crew() { is_stopping_ = true; }

  void start(const Share& share) {
    threads_.push_back(std::async(
        std::launch::async, [this, share, number = threads_.size()] { work(share, number); }));
  }
  [[nodiscard]] bool is_ready() const { return ready_ == threads_.size(); }
  /// Throws what has ended a thread, if anything has.
  void check() {
    for (std::future<void>& thread : threads_) {
      if (thread.wait_for(0s) == std::future_status::ready) thread.get();
    }
  }

 private:
  void work(const Share& share, std::size_t number) {
    // With a table of descriptors of its own, a thread never waits while another's grows.
    unshare(CLONE_FILES);
    std::optional<record::RingWriter> ring;
    if (!options_.ring_folder.empty()) {
      ring.emplace(options_.ring_folder, source_,
                   static_cast<std::size_t>(kLeastRingBytes + share.load * kRingBytesPerCore));
    }
    Cabinet cabinet(number, share.controllers, ring ? &*ring : nullptr, hall_);
    os::ThreadSetup setup{fmt::format("cabinet-{}", number), {}, kPriority};
    if (!options_.cpus.empty()) setup.cpus = {options_.cpus[number]};
    os::set_up_thread(setup);
    ++ready_;
    while (!is_stopping_) cabinet.step();
    cabinet.finish();
  }

  const Options& options_;
  const Hall& hall_;
  record::Source source_{record::Role::field, record::source_id("simulated devices"),
                         record::new_life()};
  std::atomic<std::size_t> ready_ = 0;
  std::atomic<bool> is_stopping_ = false;
  /// Last, so that they have ended before anything else is destroyed.
  std::vector<std::future<void>> threads_;
};

}  // namespace

void require_playable(const plant::Plant& plant) {
  std::set<Address> taken;
  for (const plant::Controller& controller : plant.controllers) {
    if (!plant::has_simulated_devices(controller)) continue;
    for (const DeviceMap& device : controller.io.devices) {
      if (!has_bit(controller.io.in_use(), device.coupler)) continue;
      std::string_view obstacle = ModbusUnit::unsupported_in(device);
      if (!taken.insert(device.address).second) obstacle = "another unit at its address";
      if (device.address.is_unresolved()) obstacle = "a name with no address";
      if (obstacle.empty()) continue;
      throw InputError(fmt::format(
          "{}:{}: {}/{} cannot be simulated, since it has {}. Leave out the controller's 'model', "
          "and supply its devices yourself",
          plant.file.string(), controller.source_line, controller.name,
          controller.io.couplers[device.coupler].name, obstacle));
    }
  }
}

double cpu_of_playing(const plant::Controller& controller) {
  if (!plant::has_simulated_devices(controller)) return 0;
  return plant::cpu_of_exchanges(controller, kSecondsPerAdapterExchange, kSecondsPerModbusRequest);
}

void play(const plant::Plant& plant, const Options& options, const os::Descriptor& stop) {
  if (!plant::has_simulated_devices(plant)) {
    throw InputError(plant.file.string() +
                     ": no controller has both a 'model' and a [[controller.device]]");
  }
  require_playable(plant);
  os::allow_all_descriptors();
  Hall hall{{}, profinet::Ports(options.ports), profinet::Faults(plant)};
  require_ports(plant, hall.ports);
  if (!options.board_file.empty()) hall.board.emplace(plant, options.board_file);
  Crew crew(options, hall);
  for (const Share& share : share_out(plant, options.cpus)) crew.start(share);
  for (bool is_ready = false; !os::asked_to_stop(stop, kLookEvery); crew.check()) {
    if (!options.fault_file.empty()) hall.faults.read(options.fault_file);
    if (!crew.is_ready() || std::exchange(is_ready, true)) continue;
    os::log("The devices are ready");
    if (hall.board) hall.board->gauges().are_ready = true;
  }
}

}  // namespace vplc::devices
