#include "device/loop.hpp"

#include <sys/eventfd.h>

#include <utility>

#include "device/leisure.hpp"
#include "os/clock.hpp"

namespace vplc::device {
namespace {

struct Turn {
  std::shared_ptr<Loop::Task> task;
  /// As of its last step.
  Waits awaited{};
  Loop::Task::Count count{};
  bool is_taken = true;
  std::optional<Haste> leisure{};
};

/// Gives the next step's leisure to the task that has waited longest, or wakes when there is some.
void deal_leisure(std::vector<Turn>& turns, std::size_t tested, Leisure& leisure, Waits& waits) {
  for (const Haste haste : {Haste::pressing, Haste::patient}) {
    const auto since = [haste](const Turn& turn) { return turn.awaited.leisure_since(haste); };
    const auto first = std::ranges::min_element(turns, {}, since);
    if (first == turns.end() || since(*first) == kNever) continue;
    const Instant now = os::now();
    const Instant next = leisure.next(haste, since(*first), waits.due(), now);
    waits.until(next);
    if (next > now) continue;
    leisure.take(haste, tested, now);
    first->is_taken = true;
    first->leisure = haste;
    return;
  }
}

}  // namespace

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
  Leisure leisure;
  for (std::vector<Turn> turns;;) {
    const bool is_stopping = stop.stop_requested();
    if (has_added_.exchange(false)) {
      const std::scoped_lock lock(mutex_);
      for (std::shared_ptr<Task>& task : std::exchange(added_, {}))
        turns.push_back({std::move(task)});
    }
    for (Turn& turn : turns) {
      turn.is_taken = turn.task->take_turn() || turn.is_taken || waits.has_met(turn.awaited);
      waits.deal(std::exchange(turn.leisure, std::nullopt));
      if (turn.is_taken && !turn.task->step(drivers, waits, os::now())) turn.task.reset();
    }
    drivers.flush();
    std::erase_if(turns, [](const Turn& turn) { return !turn.task; });
    if (is_stopping && turns.empty()) return;
    drivers.devices = 0;
    std::size_t tested = 0;
    // Only now, since one task's step can make another due.
    for (Turn& turn : turns) {
      if (std::exchange(turn.is_taken, false)) {
        turn.awaited.forget();
        turn.task->await(turn.awaited);
        turn.count = turn.task->count();
      }
      waits.add(turn.awaited);
      drivers.devices += turn.count.devices;
      tested += turn.count.tested;
    }
    waits.until(drivers.filters().renew(waits.woke_at()));
    deal_leisure(turns, tested, leisure, waits);
    waits.add(bell_.get(), POLLIN);
    waits.wait();
    leisure.note_rest(waits.rest(), waits.woke_at());
    eventfd_t rings = 0;
    if (waits.take(bell_.get())) eventfd_read(bell_.get(), &rings);
  }
}

}  // namespace vplc::device
