#include "field/bank.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <future>
#include <numeric>
#include <random>

#include "base/bits.hpp"
#include "base/parallel.hpp"
#include "os/memory.hpp"
#include "plant/costs.hpp"
#include "plant/keys.hpp"
#include "record/names.hpp"

namespace vplc::field {
namespace {

/// Above the hosts' lanes, for when they share a CPU: real couplers never wait for a host.
constexpr int kPriority = 70;
constexpr int kDevicePriority = 60;
/// Leaves a thread room to cover for another.
constexpr double kLoadOfAThread = 0.5;
constexpr std::size_t kFewestThreads = 2;
/// On a small machine the checker runs only when the plant leaves it time.
constexpr double kRingSeconds = 10;
constexpr std::size_t kSmallestRingBytes = 1 << 20;
constexpr std::size_t kRecordedBytesPerFrame = 160;

struct Load {
  double cpu = 0;
  double recorded_bytes_per_second = 0;
  Duration shortest_period = plant::kLongestPeriod;
};

Load load_of(const Rigs& rigs, const std::deque<Port>& ports) {
  Load load;
  for (const Port& port : ports) {
    const plant::Controller& controller = rigs.spec(port.rig()).controller;
    std::size_t bytes = kRecordedBytesPerFrame;
    for (const CouplerMap& map : rigs.spec(port.rig()).wirings[port.post()].couplers)
      bytes += map.inputs.size + map.outputs.size;
    const double scans_per_second = 1000 / to_ms(controller.period);
    load.cpu += plant::cpu_of_segment(controller, controller.io.segments[port.post()]);
    load.recorded_bytes_per_second += scans_per_second * static_cast<double>(bytes);
    load.shortest_period = std::min(load.shortest_period, controller.period);
  }
  return load;
}

std::size_t threads_for(const Load& load) {
  const auto wanted = static_cast<std::size_t>(load.cpu / kLoadOfAThread) + 1;
  return std::min(std::max(wanted, kFewestThreads), os::allowed_cpus().size());
}

std::uint64_t fresh_seed() {
  std::random_device device;
  return std::uint64_t{device()} << 32 | device();
}

}  // namespace

Bank::Bank(const plant::Plant& plant, std::uint32_t index, const Options& options)
    : source_{record::Role::field, record::source_id(plant.fields[index].name), record::new_life()},
      record_folder_(options.record_folder),
      marks_(options.data_folder),
      rigs_(plant, index, plant::read_coupler_keys(plant, index), fresh_seed(), os::now()),
      operator_draft_(rigs_, add_small_ring()),
      services_(rigs_.size()) {
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig)
    set_switches(rig, io_of(rig).removed, Switch::off);
  serve(options);
}

Bank::~Bank() {
  for (Crew& crew : crews_) {
    for (std::jthread& thread : crew.threads) thread.request_stop();
  }
  for (Service& service : services_) {
    for (auto& [coupler, device] : service.devices) device.thread.request_stop();
  }
  // No frame may drive a coupler once it is unmarked.
  for (Crew& crew : crews_) crew.threads.clear();
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) unmark_halted(rig);
}

std::optional<std::size_t> Bank::rig_of(std::uint32_t controller_id) const {
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    if (rigs_.spec(rig).controller.id == controller_id) return rig;
  }
  return std::nullopt;
}

CouplerSet Bank::unserved(std::size_t rig) const {
  return services_[rig].retired ? 0 : io_of(rig).in_use() & ~services_[rig].couplers;
}

std::vector<record::Sink*> Bank::add_rings(std::size_t count, double bytes_per_second,
                                           os::CpuList cpus) {
  std::vector<record::Sink*> sinks(count);
  if (record_folder_.empty()) return sinks;
  const auto bytes = std::clamp(static_cast<std::size_t>(bytes_per_second * kRingSeconds),
                                kSmallestRingBytes, record::kFieldRingBytes);
  std::ranges::copy(os::allowed_cpus(), std::back_inserter(cpus));
  const std::size_t first = rings_.size();
  rings_.resize(first + count);
  // A large one takes a third of a second.
  in_parallel(count, [&](std::size_t i) {
    os::set_up_thread({.name = "ring", .cpus = cpus});
    rings_[first + i] = std::make_unique<record::RingWriter>(record_folder_, source_, bytes);
    sinks[i] = rings_[first + i].get();
  });
  return sinks;
}

void Bank::serve(const Options& options) {
  std::list<Crew> added(1);
  Crew& crew = added.front();
  open_ports(crew);
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) mark_arrivals(rig);
  if (!crew.ports.empty()) {
    start_workers(crew, options);
    for (const Port& port : crew.ports) services_[port.rig()].ports[port.post()] = {&crew, &port};
    crew.open_ports = crew.ports.size();
    crews_.splice(crews_.end(), added);
  }
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    for (const std::size_t coupler : Bits(unserved(rig))) {
      if (const ModbusDevice* device = io_of(rig).device_of(coupler)) start_device(rig, *device);
      services_[rig].couplers |= only(coupler);
    }
  }
}

void Bank::open_ports(Crew& crew) {
  // Rigs whose frames come together are to go to different workers.
  std::vector<std::size_t> order(rigs_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t rig) {
    const plant::Controller& controller = rigs_.spec(rig).controller;
    return std::pair(controller.period, controller.phase);
  });
  for (const std::size_t rig : order) {
    for (const coupler::Wiring& wiring : rigs_.spec(rig).wirings) {
      const bool wanted = (io_of(rig).segments[wiring.post].couplers & unserved(rig)) != 0;
      if (!wanted || services_[rig].ports.contains(wiring.post)) continue;
      os::merge(shortfalls_,
                crew.ports.emplace_back(wiring.address, rig, wiring.post).socket().shortfalls());
    }
  }
}

void Bank::start_workers(Crew& crew, const Options& options) {
  const Load load = load_of(rigs_, crew.ports);
  const std::size_t threads = options.cpus.empty() ? threads_for(load) : options.cpus.size();
  const double bytes_per_second = load.recorded_bytes_per_second / static_cast<double>(threads);
  const std::uint32_t ip = crew.ports.front().socket().address().ip;
  // Before the rings, since locking their pages afterwards would take one thread as long again.
  os::merge(shortfalls_, os::lock_memory());
  const std::vector<record::Sink*> rings = add_rings(threads, bytes_per_second, options.cpus);
  if (options.xdp) crew.xdp = net::xdp::Device::open({ip, threads, crew.ports.size()}, shortfalls_);
  for (std::size_t i = 0; i < threads; ++i) {
    crew.workers.emplace_back(
        rigs_, rings[i], Pace(load.shortest_period, i, threads, !options.cpus.empty()), ip,
        crew.xdp ? std::make_unique<Inlet>(crew.xdp->channel(i), crew.ports) : nullptr);
  }
  std::vector<std::size_t> sockets(threads);
  for (auto port = crew.ports.begin(); port != crew.ports.end();) {
    const std::size_t rig = port->rig();
    const auto fewest = std::ranges::min_element(sockets);
    std::vector<Port*> ports;
    for (; port != crew.ports.end() && port->rig() == rig; ++port) {
      ports.push_back(&*port);
      if (!crew.xdp) continue;
      crew.xdp->steering().steer(port->socket().address(), fewest - sockets.begin(),
                                 port - crew.ports.begin());
    }
    *fewest += ports.size();
    crew.workers[fewest - sockets.begin()].adopt(rig, ports);
  }
  for (std::size_t i = 0; i < threads; ++i) {
    os::ThreadSetup setup{fmt::format("field-{}", i), {}, options.poll ? 0 : kPriority};
    if (!options.cpus.empty()) {
      setup.cpus = {options.cpus[i]};
      if (options.poll) setup = os::spinning_thread(setup.name, options.cpus[i]);
    }
    crew.threads.push_back(
        start(setup, [&crew, i, spin = options.poll](const std::stop_token& stop) {
          crew.workers[i].run(stop, crew.workers, spin);
        }));
  }
}

void Bank::start_device(std::size_t rig, const ModbusDevice& device) {
  auto work = std::make_unique<DeviceThread>(rigs_, add_small_ring(), rig, device);
  std::jthread thread =
      start({"device", {}, kDevicePriority},
            [work = work.get()](const std::stop_token& stop) { work->run(stop); });
  services_[rig].devices[device.coupler] = {std::move(work), std::move(thread)};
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

void Bank::set_switches(std::size_t rig, CouplerSet couplers, Switch position) {
  const std::vector<SegmentMap>& segments = io_of(rig).segments;
  for (std::size_t post = 0; post < segments.size(); ++post) {
    const auto here = static_cast<wire::CouplerMask>(pack_bits(couplers, segments[post].couplers));
    if (here != 0) operator_draft_.operate(rig, post, here, position, os::now());
  }
}

bool Bank::operate(std::uint32_t controller_id, CouplerSet couplers, Switch position) {
  const std::optional<std::size_t> rig = rig_of(controller_id);
  if (rig) set_switches(*rig, couplers & services_[*rig].couplers, position);
  return rig.has_value();
}

void Bank::mark_arrivals(std::size_t rig) {
  const plant::Controller& controller = rigs_.spec(rig).controller;
  for (const std::size_t number : Bits(unserved(rig))) {
    const CouplerMap& coupler = controller.io.couplers[number];
    if (coupler.stay_safe && marks_.put(controller.name, coupler.name)) {
      set_switches(rig, only(number), Switch::lock);
    }
  }
}

void Bank::unmark_halted(std::size_t rig) {
  const plant::Controller& controller = rigs_.spec(rig).controller;
  const IoMap& io = controller.io;
  for (const std::size_t number : Bits(services_[rig].couplers)) {
    if (!io.couplers[number].stay_safe) continue;
    const std::size_t post = io.segment_of(number);
    const std::size_t place = io.segments[post].place_of(number);
    const coupler::Segment& segment = operator_draft_.look_at(rig, post);
    if (segment.is_safe(place) && !segment.is_locked(place)) {
      marks_.remove(controller.name, io.couplers[number].name);
    }
  }
}

void Bank::take_out_of_service(std::size_t rig, CouplerSet couplers) {
  Service& service = services_[rig];
  set_switches(rig, couplers, Switch::off);
  for (const std::size_t coupler : Bits(couplers)) service.devices.erase(coupler);
  service.couplers &= ~couplers;
  for (const std::size_t coupler : Bits(couplers)) {
    const std::size_t post = io_of(rig).segment_of(coupler);
    if ((io_of(rig).segments[post].couplers & service.couplers) != 0) continue;
    const auto open = service.ports.extract(post);
    if (!open) continue;
    const auto [crew, port] = open.mapped();
    if (crew->xdp) crew->xdp->steering().release(port->socket().address());
    // Workers hold the descriptor's number, so it is made to stand for a socket that hears nothing.
    const os::Descriptor deaf(
        os::checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
    os::checked(dup3(deaf.get(), port->socket().descriptor(), O_CLOEXEC), "dup3");
    if (--crew->open_ports == 0) crew->threads.clear();
  }
}

void Bank::retire(std::uint32_t controller_id) {
  const std::size_t rig = rig_of(controller_id).value();
  services_[rig].retired = true;
  set_switches(rig, services_[rig].couplers, Switch::off);
  unmark_halted(rig);
  take_out_of_service(rig, services_[rig].couplers);
  operator_draft_.retire(rig, os::now());
}

void Bank::rekey(const std::map<std::string, plant::CouplerKeys>& keys) {
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    const auto found = keys.find(rigs_.spec(rig).controller.name);
    if (found == keys.end() || services_[rig].retired) continue;
    operator_draft_.rekey(rig, found->second.key, found->second.spare);
  }
}

void Bank::rewire(const plant::Controller& controller) {
  const std::size_t rig = rig_of(controller.id).value();
  const CouplerSet returning = io_of(rig).removed & controller.io.in_use();
  operator_draft_.rewire(rig, controller);
  set_switches(rig, returning, Switch::reset);  // They tripped as they were removed.
  for (const std::size_t number : Bits(returning & ~services_[rig].couplers)) {
    marks_.remove(controller.name, controller.io.couplers[number].name);
  }
}

void Bank::serve_added() {
  std::vector<CouplerSet> added(rigs_.size());
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) added[rig] = unserved(rig);
  serve({});
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) set_switches(rig, added[rig], Switch::on);
}

void Bank::sweep() {
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    const CouplerSet leaving = services_[rig].couplers & io_of(rig).removed;
    if (leaving != 0) take_out_of_service(rig, operator_draft_.left_behind(rig, leaving));
  }
}

bool Bank::is_leaving(const ModbusDevice& device) const {
  for (std::size_t rig = 0; rig < rigs_.size(); ++rig) {
    for (const std::size_t coupler : Bits(services_[rig].couplers & io_of(rig).removed)) {
      const ModbusDevice* other = io_of(rig).device_of(coupler);
      if (other != nullptr && other->address == device.address && other->unit == device.unit)
        return true;
    }
  }
  return false;
}

Counters Bank::counters() const {
  Counters total;
  for (const Crew& crew : crews_) {
    for (const Worker& worker : crew.workers) total.add(worker.counters());
  }
  return total;
}

}  // namespace vplc::field
