#include "lab/drill/part/desk.hpp"

#include <fmt/core.h>

#include "base/parallel.hpp"
#include "deploy/archive/watch.hpp"
#include "lab/drill/supervisor.hpp"

namespace vplc::drill {
namespace {

constexpr Duration kLookEvery = std::chrono::milliseconds(500);
/// A primary that moves between two hosts' answers is missed once.
constexpr std::size_t kLooksToBeSure = 2;
constexpr std::size_t kResumesAtOnce = 64;

}  // namespace

Desk::Desk(const plant::Plant& plant, const client::Client& client,
           std::function<void()> on_running)
    : plant_(plant),
      client_(client),
      on_running_(std::move(on_running)),
      was_protected_(plant.controllers.size()),
      looks_without_(plant.controllers.size()),
      thread_(deploy::repeat(kLookEvery, [this] { look(); })) {}

void Desk::look() {
  client::PlantStatus status = client_.status();
  std::vector<std::uint32_t> lost;
  std::unique_lock lock(mutex_);
  for (std::uint32_t index = 0; index < plant_.controllers.size(); ++index) {
    const client::ControllerStatus& seen = status.controllers[index];
    const std::vector<std::uint32_t>& seats = plant_.controllers[index].seats;
    looks_without_[index] = seen.primary ? 0 : looks_without_[index] + 1;
    if (seen.primary && seen.standbys.size() >= seen.standbys_wanted) was_protected_[index] = true;
    if (seen.state == client::State::lost && looks_without_[index] >= kLooksToBeSure &&
        std::ranges::all_of(seats,
                            [&](std::uint32_t host) { return status.hosts[host].has_value(); }))
      lost.push_back(index);
  }
  status_ = std::move(status);
  const bool running = std::ranges::max(looks_without_) == 0;
  lock.unlock();
  if (!std::exchange(running_, running) && running) on_running_();
  if (lost.empty()) return;
  say(fmt::format("Resuming {} lost controllers. The state is not read again until that ends",
                  lost.size()));
  std::atomic<std::size_t> resumed = 0;
  in_parallel(
      lost.size(),
      [&](std::size_t at) {
        resumed += client_.resume(lost[at], client::kCallTimeout, {.starts = true}).done() ? 1 : 0;
      },
      kResumesAtOnce);
  say(fmt::format("Resumed {} of {} lost controllers", resumed.load(), lost.size()));
}

client::PlantStatus Desk::status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

bool Desk::was_protected() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::count(was_protected_, false) == 0;
}

std::size_t Desk::not_running() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::count_if(looks_without_,
                               [](std::size_t looks) { return looks >= kLooksToBeSure; });
}

}  // namespace vplc::drill
