#include "device/loop.hpp"

#include <sys/eventfd.h>

#include "os/clock.hpp"

namespace vplc::device {

Loop::Loop() : bell_(os::checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {}

void Loop::add(std::shared_ptr<Task> task) {
  const std::scoped_lock lock(mutex_);
  added_.push_back(std::move(task));
  has_added_ = true;
  ring();
}

void Loop::ring() const {
  eventfd_write(bell_.get(), 1);
}

void Loop::run(const std::stop_token& stop) {
  const std::stop_callback wake(stop, [this] { ring(); });
  Drivers drivers;
  Waits waits;
  for (std::vector<std::shared_ptr<Task>> tasks;;) {
    const bool is_stopping = stop.stop_requested();
    if (has_added_.exchange(false)) {
      const std::scoped_lock lock(mutex_);
      std::ranges::move(std::exchange(added_, {}), std::back_inserter(tasks));
    }
    std::erase_if(tasks, [&](const auto& task) { return !task->step(drivers, waits, os::now()); });
    drivers.flush();
    if (is_stopping && tasks.empty()) return;
    // Only now, since one task's step can make another due.
    for (const auto& task : tasks) task->await(waits);
    waits.until(drivers.filters().renew(waits.woke_at()));
    waits.add(bell_.get(), POLLIN);
    waits.wait();
    eventfd_t rings = 0;
    if (waits.take(bell_.get())) eventfd_read(bell_.get(), &rings);
  }
}

}  // namespace vplc::device
