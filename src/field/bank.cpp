#include "field/bank.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <future>
#include <numeric>
#include <random>

#include "base/bits.hpp"
#include "plant/keys.hpp"
#include "record/names.hpp"

namespace vplc::field {
namespace {

/// Above the hosts' lanes, for when they share a CPU: real couplers never wait for a host.
constexpr int kPriority = 70;
constexpr int kDevicePriority = 60;
/// Leaves a thread room to cover for another.
constexpr double kFramesPerThread = 40'000;
constexpr std::size_t kFewestThreads = 2;
/// On a small machine the checker runs only when the plant leaves it time.
constexpr double kRingSeconds = 10;
constexpr std::size_t kSmallestRingBytes = 1 << 20;
constexpr std::size_t kRecordedBytesPerFrame = 160;

struct Load {
  double frames_per_second = 0;
  double recorded_bytes_per_second = 0;
  Duration shortest_period = plant::kLongestPeriod;
};

Load load_of(const Rigs& rigs) {
  Load load;
  for (std::size_t rig = 0; rig < rigs.size(); ++rig) {
    const plant::Controller& controller = *rigs.spec(rig).controller;
    const std::size_t segments = controller.io.segments.size();
    std::size_t bytes = segments * kRecordedBytesPerFrame;
    for (const CouplerMap& map : controller.io.couplers)
      bytes += map.inputs.size + map.outputs.size;
    const double scans_per_second = 1000 / to_ms(controller.period);
    load.frames_per_second += scans_per_second * static_cast<double>(segments);
    load.recorded_bytes_per_second += scans_per_second * static_cast<double>(bytes);
    load.shortest_period = std::min(load.shortest_period, controller.period);
  }
  return load;
}

std::size_t threads_for(const Load& load) {
  const auto wanted = static_cast<std::size_t>(load.frames_per_second / kFramesPerThread) + 1;
  return std::min(std::max(wanted, kFewestThreads), os::allowed_cpus().size());
}

std::uint64_t fresh_seed() {
  std::random_device device;
  return std::uint64_t{device()} << 32 | device();
}

}  // namespace

Bank::Bank(plant::Plant plant, std::uint32_t index, const Options& options)
    : plant_(std::move(plant)),
      index_(index),
      rigs_(plant_, index, plant::read_coupler_keys(plant_, index), fresh_seed(), os::now()),
      operator_draft_(rigs_, add_ring(options, 0)) {
  const Load load = load_of(rigs_);
  const std::size_t threads = options.cpus.empty() ? threads_for(load) : options.cpus.size();
  const double bytes_per_second = load.recorded_bytes_per_second / static_cast<double>(threads);
  const std::uint32_t ip = rigs_.size() > 0 ? rigs_.spec(0).wirings[0].address.ip : INADDR_LOOPBACK;
  for (std::size_t i = 0; i < threads; ++i) {
    workers_.emplace_back(rigs_, add_ring(options, bytes_per_second),
                          Pace(load.shortest_period, i, threads, !options.cpus.empty()), ip);
  }
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    const plant::Controller& controller = *rigs_.spec(rig).controller;
    for (const ModbusDevice& device : controller.io.devices) {
      devices_[controller.id].emplace_back(rigs_, add_ring(options, 0), rig, device);
    }
  }
  open_ports();
  os::merge(shortfalls_, os::lock_memory());
  start_threads(options);
}

Bank::~Bank() {
  for (std::jthread& thread : threads_) thread.request_stop();
  for (auto& [id, thread] : device_threads_) thread.request_stop();
}

record::Sink* Bank::add_ring(const Options& options, double bytes_per_second) {
  if (options.record_folder.empty()) return nullptr;
  const auto bytes = static_cast<std::size_t>(bytes_per_second * kRingSeconds);
  return &rings_.emplace_back(
      options.record_folder,
      record::Source{record::Role::field, record::source_id(plant_.fields[index_].name), life_},
      std::clamp(bytes, kSmallestRingBytes, record::kFieldRingBytes));
}

void Bank::open_ports() {
  // Rigs whose frames come together go to different workers.
  std::vector<std::size_t> order(rigs_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t rig) {
    const plant::Controller& controller = *rigs_.spec(rig).controller;
    return std::pair(controller.period, controller.phase);
  });
  std::vector<std::size_t> sockets(workers_.size());
  for (const std::size_t rig : order) {
    std::vector<Port*> ports;
    for (const coupler::Wiring& wiring : rigs_.spec(rig).wirings) {
      ports.push_back(&ports_.emplace_back(wiring.address, rig, wiring.post));
      os::merge(shortfalls_, ports.back()->socket().shortfalls());
    }
    const auto fewest = std::ranges::min_element(sockets);
    *fewest += ports.size();
    workers_[fewest - sockets.begin()].adopt(rig, ports);
  }
}

void Bank::start_threads(const Options& options) {
  for (std::size_t i = 0; i < workers_.size(); ++i) {
    os::ThreadSetup setup{fmt::format("field-{}", i), {}, options.poll ? 0 : kPriority};
    if (!options.cpus.empty()) {
      setup.cpus = {options.cpus[i]};
      if (options.poll) setup = os::spinning_thread(setup.name, options.cpus[i]);
    }
    threads_.push_back(start(setup, [this, i, spin = options.poll](const std::stop_token& stop) {
      workers_[i].run(stop, workers_, spin);
    }));
  }
  for (auto& [id, devices] : devices_) {
    for (DeviceThread& device : devices) {
      device_threads_.emplace(id, start({"device", {}, kDevicePriority},
                                        [&](const std::stop_token& stop) { device.run(stop); }));
    }
  }
}

std::jthread Bank::start(const os::ThreadSetup& setup,
                         std::function<void(const std::stop_token&)> body) {
  std::promise<os::Shortfalls> refused;
  std::future<os::Shortfalls> outcome = refused.get_future();
  std::jthread thread([setup, body = std::move(body),
                       refused = std::move(refused)](const std::stop_token& stop) mutable {
    refused.set_value(os::set_up_thread(setup));
    body(stop);
  });
  os::merge(shortfalls_, outcome.get());
  return thread;
}

bool Bank::operate(std::uint32_t controller_id, std::uint64_t couplers, Switch position) {
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    const plant::Controller& controller = *rigs_.spec(rig).controller;
    if (controller.id != controller_id) continue;
    for (std::size_t post = 0; post < controller.io.segments.size(); ++post) {
      const SegmentMap& segment = controller.io.segments[post];
      const std::uint64_t here = pack_bits(couplers, segment.couplers);
      if (here == 0) continue;
      operator_draft_.operate(rig, post, static_cast<wire::CouplerMask>(here), position, os::now());
    }
    return true;
  }
  return false;
}

void Bank::retire(std::uint32_t controller_id) {
  operate(controller_id, kAllCouplers, Switch::off);
  device_threads_.erase(controller_id);
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    if (rigs_.spec(rig).controller->id == controller_id) operator_draft_.retire(rig, os::now());
  }
  for (const Port& port : ports_) {
    if (rigs_.spec(port.rig()).controller->id != controller_id) continue;
    // Workers hold the descriptor's number, so it is made to stand for a socket that hears nothing.
    const os::Descriptor deaf(
        os::checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
    os::checked(dup3(deaf.get(), port.socket().descriptor(), O_CLOEXEC), "dup3");
  }
}

Counters Bank::counters() const {
  Counters total;
  for (const Worker& worker : workers_) total.add(worker.counters());
  return total;
}

}  // namespace vplc::field
