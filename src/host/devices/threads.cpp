#include "host/devices/threads.hpp"

#include <fmt/core.h>

#include <thread>

#include "base/device_load.hpp"
#include "base/footprint.hpp"
#include "host/devices/task.hpp"
#include "os/clock.hpp"
#include "os/memory.hpp"

namespace vplc::host {
namespace {

constexpr Duration kBetweenTries = std::chrono::seconds(1);
/// For the drivers of its first takeover, which would otherwise wait for the kernel to map them.
constexpr std::size_t kHeapBytes = 1 << 20;

/// What a seat books of a thread. Cyclic devices go on with their connections, so a takeover costs
/// little more than a scan, and their thread may be twice as full. One death moves only some of the
/// controllers that a host stands by for, nearly all of them as their first standby.
double share_of(const replica::Spec& spec) {
  constexpr std::array kCyclicShareByRank{0.3, 0.25, 0.03};
  const std::size_t rank = spec.seats.empty() ? 0 : spec.seats[spec.seat].rank;
  const double cyclic_share = kCyclicShareByRank[std::min(rank, kCyclicShareByRank.size() - 1)];
  double share = 0;
  for (const DeviceMap& device : spec.io.devices) {
    if (has_bit(spec.io.in_use(), device.coupler))
      share += cpu_of_device(device, spec.period) * (device.is_cyclic() ? cyclic_share : 1);
  }
  return share;
}

}  // namespace

struct DeviceThreads::Thread {
  explicit Thread(const os::ThreadSetup& setup)
      : thread([this, &setup](const std::stop_token& stop) {
          os::set_up_thread(setup);
          os::prefault(kHeapBytes);
          loop.run(stop);
        }) {}

  device::Loop loop;
  double load = 0;
  std::jthread thread;
};

/// While it has no thread it reaches no device, so the controller runs on another host.
class DeviceThreads::Port final : public replica::DevicePort {
 public:
  Port(DeviceThreads& threads, const replica::Spec& spec)
      : threads_(threads),
        controller_(spec.name),
        task_(std::make_shared<DeviceTask>(spec.name, threads.loopback_)),
        share_(share_of(spec)) {
    seek_thread();
  }
  ~Port() override {
    if (thread_ == nullptr) return;
    thread_->load -= share_;
    task_->is_closed = true;
    ring();
  }
  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;

  void order(const replica::PortOrders& orders) override {
    task_->orders.store(orders);
    const Routine last = std::exchange(routine_, {orders.term, orders.cycle + 1, orders.served,
                                                  orders.test, orders.next_due(), orders.lease});
    if (thread_ == nullptr) return seek_thread();
    const bool is_routine = last.term == orders.term && last.cycle == orders.cycle &&
                            last.served == orders.served && last.test == orders.test;
    if (!is_routine || orders.due < last.due || os::now() >= std::min(last.due, last.lease)) ring();
  }
  const replica::DeviceReport& report(std::size_t device) override {
    task_->reports[device].refresh();
    return task_->reports[device].value();
  }
  /// Another CPU has written them. Each pass asks for memory that the next needs, so that the waits
  /// for all devices overlap.
  void gather_reports(const CouplerSet& devices) override {
    auto& reports = task_->reports;
    for (const std::size_t each : Bits(devices)) reports[each].prepare();
    for (const std::size_t each : Bits(devices)) {
      if (reports[each].refresh()) prefetch(&reports[each].value(), sizeof(replica::DeviceReport));
    }
    for (const std::size_t each : Bits(devices))
      prefetch(reports[each].value().reading.inputs.data(), 1);
  }
  const replica::PathReport& paths() override {
    task_->paths.refresh();
    return task_->paths.value();
  }

 private:
  /// The orders that the task will find by itself, if they come before its lease ends and are due.
  struct Routine {
    std::uint32_t term = 0;
    std::uint64_t cycle = 0;
    CouplerSet served = 0;
    std::uint32_t test = 0;
    Instant due = Instant::min();
    Instant lease;
  };

  void ring() {
    task_->is_rung = true;
    thread_->loop.ring();
  }
  void seek_thread() try {
    if (os::now() < seek_at_) return;
    thread_ = &threads_.thread_for(share_);
    thread_->load += share_;
    thread_->loop.add(task_);
    trouble_.reset();
  } catch (const std::system_error& error) {
    seek_at_ = os::now() + kBetweenTries;
    trouble_.emplace().set(
        0, fmt::format("it gets no thread for the devices of {}: {}", controller_, error.what()));
    trouble_->publish();
  }

  DeviceThreads& threads_;
  std::string controller_;
  std::shared_ptr<DeviceTask> task_;
  double share_;
  Thread* thread_ = nullptr;
  Routine routine_;
  Instant seek_at_ = Instant::min();
  std::optional<DeviceTroubles> trouble_;
};

DeviceThreads::DeviceThreads(os::ThreadSetup setup, bool loopback)
    : setup_(std::move(setup)), loopback_(loopback) {}

DeviceThreads::~DeviceThreads() = default;

DeviceThreads::Thread& DeviceThreads::thread_for(double share) {
  const auto idlest = std::ranges::min_element(threads_, {}, &Thread::load);
  if (idlest != threads_.end() && thread_has_room(idlest->load, share)) return *idlest;
  try {
    return threads_.emplace_back(setup_);
  } catch (const std::system_error&) {
    if (threads_.empty()) throw;
    return *idlest;
  }
}

std::unique_ptr<replica::DevicePort> DeviceThreads::open(const replica::Spec& spec) {
  return std::make_unique<Port>(*this, spec);
}

}  // namespace vplc::host
