#include "field/device_keeper.hpp"

#include <fmt/core.h>

#include "device/modbus/debt.hpp"
#include "os/clock.hpp"
#include "os/log.hpp"
#include "plant/description/awaited_address.hpp"

namespace vplc::field {
namespace {

constexpr Duration kLookEvery = std::chrono::milliseconds(250);
constexpr Duration kTimeForSafe = std::chrono::seconds(2);

}  // namespace

void Bell::ring() {
  has_rung_ = true;
  if (const device::Loop* const loop = loop_) loop->ring();
}

class DeviceKeeper::Task final : public device::Loop::Task, device::Listener {
 public:
  Task(Rigs& rigs, record::Sink* sink, std::size_t rig, std::size_t number)
      : bell(rigs.spec(rig).bells.at(number)),
        draft(std::make_unique<Draft>(rigs, sink)),
        rig_(rig),
        number_(number),
        controller_(rigs.spec(rig).controller),
        address_(device::address_of(controller_.io, number)) {}

  void await(device::Waits& waits) const override {
    waits.until(tend_at_);
    waits.until(judge_at_);
    if (driver_) driver_->await(waits);
  }

  bool step(device::Drivers& drivers, device::Waits& waits, Instant now) override {
    const bool stops = is_stopping;
    address_.pin(now < stays_until_ ? ip_ : 0);
    if (driver_ && !is_steady_ && address_.is_known(now) && address_.get().ip != ip_) {
      driver_.reset();
      on_failure(true);
    }
    if (!driver_ && has_address(now)) {
      ip_ = address_.get().ip;
      driver_ = drivers.make(controller_.io, number_, address_.get(), *this);
      driver_->lease(kNever);
      tend_at_ = now;
    }
    if (driver_) {
      const bool has_frame = bell->take();
      if (has_frame) driver_->hurry();
      if (has_frame || stops || now >= tend_at_) tend(std::nullopt);
      if (stops) driver_->leave();
      driver_->step(waits, now);
    }
    const bool owes = stops && driver_ && driver_->owes_safe_values(now);
    const Instant limit = gives_up_at;
    judge_at_ = now < limit ? limit : kNever;
    if (driver_ ? !driver_->has_left() && !(owes && now >= limit) : !stops) return true;
    if (owes) {
      left_on = controller_.name + '/' + controller_.io.couplers[number_].name;
      on_state("in ALARM: it took no safe values, and is left alone now. Its outputs may be on");
    }
    driver_.reset();
    has_ended = true;
    has_ended.notify_all();
    return false;
  }

  const std::shared_ptr<Bell> bell;
  /// The loop's thread uses it until the task has ended.
  std::unique_ptr<Draft> draft;
  std::atomic<bool> may_write = false;
  std::atomic<bool> is_stopping = false;
  std::atomic<Instant> gives_up_at = kNever;
  std::atomic<Duration> own_watchdog{};
  std::atomic<bool> has_ended = false;
  std::string left_on;
  /// Since its last reading.
  bool has_failed = false;

 private:
  bool has_address(Instant now) {
    if (address_.is_known(now)) return true;
    if (now < tend_at_) return false;
    tend(Reading{});
    tend_at_ = now + kLookEvery;
    on_state(plant::NameCheck::kFailed);
    return false;
  }

  void tend(const std::optional<Reading>& reading) {
    const CouplerMap& coupler = controller_.io.couplers[number_];
    if (reading) has_failed = reading->stale_at == Instant();
    const Duty duty = draft->tend(rig_, number_, reading, os::now());
    // No bell tells of a notice.
    tend_at_ =
        duty.is_claimed ? duty.watchdog_due : std::min(duty.watchdog_due, os::now() + kLookEvery);
    if (!duty.absent) stays_until_ = duty.absent_at + kTimeForSafe;
    if (reading && reading->safe && duty.absent) stays_until_ = Instant::min();
    orders_.may_have_rival = !duty.is_claimed;
    orders_.outputs.assign(duty.outputs.begin(), duty.outputs.begin() + coupler.outputs.size);
    orders_.writing = !may_write        ? device::Writing::nothing
                      : !duty.is_driven ? device::Writing::safe
                                        : device::Writing::outputs;
    orders_.until = duty.absent_at;
    orders_.watchdog = duty.watchdog;
    orders_.poll = duty.poll;
    orders_.own_watchdog = own_watchdog;
    if (driver_) driver_->order(orders_);
  }

  void on_reading(const device::Reading& taken) override {
    const bool was_held = taken.steady && !is_steady_ && reported_ == plant::NameCheck::kFailed;
    is_steady_ = name_check_.passes(taken.steady, address_, os::now());
    if (taken.steady && !is_steady_ && address_.is_in_doubt()) on_state(plant::NameCheck::kFailed);
    if (was_held && is_steady_) on_state("in service");
    Reading reading{.stale_at = taken.began + orders_.watchdog,
                    .steady = is_steady_,
                    .safe = taken.is_safe(),
                    .only_reads = orders_.writing == device::Writing::nothing};
    copy_bytes(taken.inputs, reading.inputs.data());
    tend(reading);
  }

  void on_failure(bool /*was_connected*/) override {
    is_steady_ = name_check_.passes(false, address_, os::now());
    tend(Reading{});
  }

  void on_state(const std::string& state) override {
    if (std::exchange(reported_, state) == state) return;
    os::log(fmt::format("{}/{} at {} is {}", controller_.name,
                        controller_.io.couplers[number_].name, format_address(address_.get()),
                        state));
  }

  std::size_t rig_;
  std::size_t number_;
  const plant::Controller& controller_;
  plant::AwaitedAddress address_;
  plant::NameCheck name_check_;
  bool is_steady_ = false;
  std::unique_ptr<device::Driver> driver_;
  /// The driver's.
  std::uint32_t ip_ = 0;
  /// It follows its name only once what is at that address has had time to go safe.
  Instant stays_until_ = Instant::min();
  device::Orders orders_;
  /// The coupler's watchdog may expire then.
  Instant tend_at_ = Instant::min();
  Instant judge_at_ = kNever;
  std::string reported_;
};

DeviceKeeper::DeviceKeeper(Rigs& rigs, record::Sink* sink, std::size_t rig, std::size_t coupler,
                           bool may_write, os::Shortfalls& shortfalls)
    : place_(*rigs.spec(rig).controller.io.device_of(coupler), rigs.spec(rig).controller.period,
             shortfalls),
      task_(std::make_shared<Task>(rigs, sink, rig, coupler)) {
  task_->may_write = may_write;
  task_->bell->wire_to(place_.loop());
  place_.loop().add(task_);
}

DeviceKeeper::~DeviceKeeper() {
  request_prompt_stop();
  task_->has_ended.wait(false);
  task_->draft.reset();
}

void DeviceKeeper::let_write() {
  task_->may_write = true;
  task_->bell->ring();
}

bool DeviceKeeper::may_write() const {
  return task_->may_write;
}

void DeviceKeeper::set_own_watchdog(Duration time) {
  task_->own_watchdog = time;
}

void DeviceKeeper::request_prompt_stop() {
  task_->gives_up_at = std::min(task_->gives_up_at.load(), os::now() + modbus::Debt::kLeastEffort);
  request_stop();
}

void DeviceKeeper::request_stop() {
  task_->is_stopping = true;
  place_.loop().ring();
}

bool DeviceKeeper::leaves_it_safe() const {
  task_->has_ended.wait(false);
  return task_->may_write && !task_->has_failed;
}

std::string DeviceKeeper::left_on() const {
  task_->has_ended.wait(false);
  return task_->left_on;
}

bool DeviceKeeper::has_ended() const {
  return task_->has_ended;
}

}  // namespace vplc::field
