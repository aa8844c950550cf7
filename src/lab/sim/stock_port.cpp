#include "lab/sim/stock_port.hpp"

#include "replica/devices/steward.hpp"

namespace vplc::sim {
namespace {

using namespace std::chrono_literals;
using device::Writing;

constexpr Duration kTimeout = 1s;
constexpr Duration kLookWhileFrozen = 100us;
constexpr int kExchangesToReturn = 3;
constexpr int kRequestsPerExchange = 3;
/// As in modbus::Line: when it looks for a lost answer, in 24ths of the `watchdog`.
constexpr std::array kSearches{3, 4, 6, 8, 12, 16};
/// Failing that, the device sends it again in its own time. This is Linux's.
constexpr Duration kResendAfter = 200ms;

/// One host's way to one device.
struct Cable {
  [[nodiscard]] bool works() const { return !has_bit(device.cut_from, host); }
  [[nodiscard]] bool loses() const {
    return has_bit(device.lossy_from, host) && device.dice.chance(device.loss);
  }

  const Surroundings& around;
  StockDevice& device;
  std::uint32_t host;
};

class Driver final : public device::Driver {
 public:
  Driver(const Cable& cable, CouplerMap map, Duration poll, device::Listener& listener)
      : cable_(cable), map_(std::move(map)), poll_(poll), listener_(listener) {}

  /// It is an adapter whose connection moves with the primary.
  void go_on_from(const device::Memory& inherited) {
    memory_.back() = 1;
    is_connected_ = inherited == memory_;
  }
  [[nodiscard]] device::Memory memory() const override {
    return is_connected_ ? memory_ : device::Memory{};
  }

  void lease(Instant until) override { lease_ = last_lease_ = until; }
  void order(const device::Orders& orders) override { orders_ = orders; }
  void hurry() override { exchange_at_ = Instant::min(); }
  void leave() override { has_left_ = true; }
  [[nodiscard]] bool has_left() const override { return has_left_; }
  [[nodiscard]] Instant silent_since() const override { return silent_since_; }
  [[nodiscard]] Instant unheard_since() const override { return unheard_since_; }
  [[nodiscard]] std::uint64_t dropped() const override { return 0; }

  void await(device::Waits& waits) const override {
    if (ends_at_ != kNever || last_lease_ != Instant::min())
      waits.until(ends_at_ != kNever ? ends_at_ : exchange_at_);
  }

  void step(device::Waits& /*waits*/, Instant now) override {
    if (now >= ends_at_) end_exchange();
    if (now >= lease_) lease_ = Instant::min();
    const bool reads_on = is_connected_ && orders_.writing == Writing::outputs;
    if (now >= last_lease_ + (reads_on ? orders_.reads_on : 0s)) last_lease_ = Instant::min();
    if (ends_at_ == kNever && now >= exchange_at_ && now < last_lease_ + orders_.reads_on)
      begin_exchange(now);
  }

 private:
  /// As modbus::Line.
  [[nodiscard]] Duration time_to_connect() const {
    Duration time = 2 * cable_.around.setup.latency;
    while (cable_.loses()) time += map_.watchdog / 24;
    return time;
  }
  /// Each look prompts the device, and the next finds the loss unless that word is lost too.
  [[nodiscard]] Duration time_to_notice_a_loss() const {
    for (const int search : std::span(kSearches).subspan(1)) {
      if (!cable_.loses()) return map_.watchdog / 24 * search;
    }
    return kResendAfter;
  }
  /// After a loss the whole exchange begins anew, on another connection.
  [[nodiscard]] Duration time_for_repeats() const {
    Duration time{};
    for (int answers = 0; answers < kRequestsPerExchange && time < kTimeout;) {
      const bool is_lost = cable_.loses();
      if (is_lost) time += time_to_notice_a_loss() + time_to_connect();
      answers = is_lost ? 0 : answers + 1;
    }
    return time;
  }

  void begin_exchange(Instant now) {
    const bool drives = orders_.writing == Writing::outputs;
    exchange_at_ = now + poll_;
    silent_since_ = std::min(silent_since_, now);
    reading_.reset();
    if (!cable_.works()) {
      ends_at_ = std::min(now + kTimeout, drives && is_connected_ ? orders_.until : kNever);
      return;
    }
    const Duration latency = cable_.around.setup.latency;
    const Duration way = latency + (std::exchange(is_connected_, true) ? 0s : time_to_connect());
    const Duration repeats = time_for_repeats();
    StockDevice& device = cable_.device;
    ends_at_ = now + way + device.exchange_time + latency + repeats;
    if (way > 3 * latency && now + way >= lease_) {
      // The request waits for the next lease.
      exchange_at_ = now + way;
      ends_at_ = kNever;
      return;
    }
    if (device.refusals > 0) {
      --device.refusals;
      return;
    }
    const bool is_late = now >= lease_ || (drives && now >= orders_.until);
    reading_ = {now,     device.inputs,  is_late ? Writing::nothing : orders_.writing,
                false,   orders_.number, orders_.outputs,
                ends_at_};
    reading_->inputs.resize(map_.inputs.size);
    reading_->is_refused = reading_->is_unconfirmed = device.takes_no_outputs;
    if (reading_->written == Writing::nothing || device.takes_no_outputs) return;
    Timeline& timeline = cable_.around.timeline;
    reading_->ended = ends_at_ += device.hold_up;
    const Duration trip = way + std::exchange(device.hold_up, {});
    // A successor's sequence numbers are above all that earlier scans allowed. See spec/fence.
    const std::uint64_t sequence = memory_.back() != 0 ? orders_.number : 0;
    const StockDevice::Write write{timeline.now() + trip, cable_.host,
                                   drives ? orders_.outputs : map_.safe_outputs, sequence};
    timeline.after(trip, [&device, write] {
      if (device.log.empty() || write.sequence >= device.log.back().sequence)
        device.log.push_back(write);
    });
  }

  void end_exchange() {
    ends_at_ = kNever;
    if (!reading_) {
      exchanges_ = 0;
      return listener_.on_failure(std::exchange(is_connected_, false));
    }
    if (has_bit(cable_.device.unheard_by, cable_.host)) {
      unheard_since_ = std::min({unheard_since_, heard_at_, silent_since_});
      return;
    }
    heard_at_ = reading_->ended;
    silent_since_ = unheard_since_ = kNever;
    exchanges_ = std::min(exchanges_ + 1, kExchangesToReturn);
    reading_->steady = exchanges_ == kExchangesToReturn;
    listener_.on_reading(*reading_);
  }

  Cable cable_;
  CouplerMap map_;
  Duration poll_;
  device::Listener& listener_;
  device::Orders orders_;
  device::Memory memory_{};
  Instant lease_ = Instant::min();
  /// The same, but it stays for as long as the device is still read.
  Instant last_lease_ = Instant::min();
  Instant exchange_at_ = Instant::min();
  Instant silent_since_ = kNever;
  Instant heard_at_ = kNever;
  Instant unheard_since_ = kNever;
  /// Of the exchange that is under way. It has no reading if it is going to fail.
  Instant ends_at_ = kNever;
  std::optional<device::Reading> reading_;
  bool is_connected_ = false;
  bool has_left_ = false;
  int exchanges_ = 0;
};

class Port final : public replica::DevicePort, replica::Steward::Outside {
 public:
  Port(const Surroundings& around, const Host& host, std::uint32_t host_index,
       std::uint32_t controller, Affect affect)
      : around_(around),
        host_(host),
        host_index_(host_index),
        controller_(controller),
        affect_(std::move(affect)) {}

  void order(const replica::PortOrders& orders) override {
    std::function<void()> take = while_open([this, orders] {
      orders_ = orders;
      step();
    });
    if (const Duration delay = cable_to(0).device.orders_late_by; delay != Duration())
      take = while_open([this, delay, take] { around_.timeline.after(delay, take); });
    affect_(take);
  }
  const replica::DeviceReport& report(std::size_t device) override {
    return taken_[device] = published_[device];
  }
  const replica::PathReport& paths() override { return paths_; }

 private:
  std::function<void()> while_open(std::function<void()> action) {
    return [is_open = std::weak_ptr(life_), action = std::move(action)] {
      if (!is_open.expired()) action();
    };
  }
  Cable cable_to(std::size_t device) {
    return {around_, around_.stock[{controller_, device}], host_index_};
  }

  void step() {
    if (!host_.responsive() || has_bit(cable_to(0).device.stalled_at, host_index_))
      return step_at(around_.timeline.now() + kLookWhileFrozen);
    const Instant now = host_.clock().read(around_.timeline.now());
    if (const auto orders = std::exchange(orders_, std::nullopt)) {
      steward_.take(*orders, now);
      if (orders->test != paths_.test) test(*orders);
    }
    device::Waits waits;
    steward_.step(waits, now);
    steward_.describe(paths_);
    steward_.await(waits);
    step_at(host_.clock().when(std::max(waits.due(), now + 1us)));
  }

  void step_at(Duration time) {
    if (std::exchange(next_step_, time) == time || time == kForever) return;
    around_.timeline.at(time, while_open([this, time] {
                          if (time == next_step_) step();
                        }));
  }

  void test(const replica::PortOrders& orders) {
    paths_.test = orders.test;
    paths_.reached = 0;
    paths_.has_waited = false;
    around_.timeline.after(orders.least_test(), while_open([this, test = orders.test] {
                             if (test == paths_.test) paths_.has_waited = true;
                           }));
    for (const std::size_t device : Bits(orders.tested)) {
      if (!cable_to(device).works() || cable_to(device).loses()) continue;
      around_.timeline.after(2 * around_.setup.latency,
                             while_open([this, device, test = orders.test] {
                               if (test == paths_.test) paths_.reached |= only(device);
                             }));
    }
  }

  std::unique_ptr<device::Driver> make_driver(const IoMap& io, std::size_t device,
                                              device::Listener& listener,
                                              const device::Memory& inherited) override {
    const DeviceMap& map = *io.device_of(device);
    auto driver =
        std::make_unique<Driver>(cable_to(device), io.couplers[device], map.poll, listener);
    if (map.enip && map.enip->originator != 0) driver->go_on_from(inherited);
    return driver;
  }
  void publish(std::size_t device, const replica::DeviceReport& report) override {
    published_[device] = report;
  }
  void tell(const IoMap& /*io*/, std::size_t /*device*/, const std::string& /*state*/) override {}

  const Surroundings& around_;
  const Host& host_;
  std::uint32_t host_index_;
  std::uint32_t controller_;
  Affect affect_;
  std::shared_ptr<bool> life_ = std::make_shared<bool>();
  /// The newest, until the steward has them.
  std::optional<replica::PortOrders> orders_;
  std::map<std::size_t, replica::DeviceReport> published_;
  std::map<std::size_t, replica::DeviceReport> taken_;
  replica::PathReport paths_;
  replica::Steward steward_{*this};
  Duration next_step_ = kForever;
};

}  // namespace

std::unique_ptr<replica::DevicePort> open_stock(const Surroundings& around, const Host& host,
                                                std::uint32_t host_index, std::uint32_t controller,
                                                Affect affect) {
  return std::make_unique<Port>(around, host, host_index, controller, std::move(affect));
}

}  // namespace vplc::sim
