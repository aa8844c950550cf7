#include "store/flusher.hpp"

#include <algorithm>
#include <random>

#include "base/random.hpp"
#include "os/clock.hpp"
#include "os/thread.hpp"
#include "replica/start/save_times.hpp"

namespace vplc::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSlow = 1s;
constexpr Duration kHung = 10s;
/// A state waits for a round, for the write before its own, and for that. So it gets a second old
/// if writes keep taking this long.
constexpr Duration kSluggish = (kSlow - replica::kDiskRound) / 2;
constexpr int kSluggishForAlarm = 3;
/// At a start or a deploy, every copy has a whole state to write. The memory of the largest frame
/// stays with the host, so they go in several.
constexpr std::size_t kFullFrameBytes = 512 << 10;
/// Below every lane, but not so low that a busy machine keeps a client's write waiting.
constexpr int kNice = 10;

std::vector<std::uint32_t> controllers_of(const std::vector<Slot*>& slots) {
  std::vector<std::uint32_t> controllers(slots.size());
  std::ranges::transform(slots, controllers.begin(), &Slot::controller);
  return controllers;
}

bool collect(Slot& slot, Log& log) try {
  slot.collect(log);
  return true;
} catch (const std::bad_alloc&) {
  return false;
}

}  // namespace

Flusher::Flusher(Log& log, std::vector<Slot*> slots, std::function<void()> on_confirmed)
    : log_(log), phase_(Random(std::random_device{}()).below(replica::kDiskRound.count())) {
  start(std::move(slots), std::move(on_confirmed));
}

void Flusher::start(std::vector<Slot*> slots, std::function<void()> on_confirmed) {
  slots_ = std::move(slots);
  seated_ = controllers_of(slots_);
  on_confirmed_ = std::move(on_confirmed);
  stopping_ = false;
  has_stopped_ = false;
  thread_.ask();
}

void Flusher::stop() {
  stopping_ = true;
  hurry();
  has_stopped_.wait(false);
}

std::error_code Flusher::await_flush() const {
  const Instant asked = os::now();
  // If it was only the file that had gone, a second try takes everything.
  for (int tries = 0; tries == 0 || (tries == 1 && error()); ++tries) {
    const Instant from = os::now();
    for (hurry(); flushed_from_.load() < from; os::sleep_until(os::now() + 2ms)) {
      if (os::now() > asked + kHung) return std::make_error_code(std::errc::timed_out);
    }
  }
  return error();
}

Alarms Flusher::alarms() const {
  return {.full = error_ != 0,
          .slow = slow_since_.load() != kNever || sluggish_writes_ >= kSluggishForAlarm ||
                  flushing_since_.load() < os::now() - kSlow,
          .damaged = log_.condition() == Condition::damaged,
          .set_aside = log_.has_set_aside(),
          .foreign = log_.was_foreign(),
          .mixed_up = log_.was_of_another_host(),
          .put_back = log_.was_put_back()};
}

bool Flusher::fails(Instant now) const {
  return error_ != 0 || std::min(slow_since_.load(), flushing_since_.load()) < now - kHung;
}

void Flusher::run() {
  os::set_up_thread({.name = "store", .nice = kNice});
  while (!stopping_) {
    const Instant next = replica::next_step(os::now(), replica::kDiskBeat, phase_);
    flush();
    // Each retry writes the whole log, so nobody may hurry it.
    if (error_ != 0) os::sleep_until(os::now() + replica::kDiskBeat);
    wakeup_.wait(next);
  }
  flush();
  // If it was only the file that had gone, a new one takes everything.
  if (error_ != 0) flush();
  has_stopped_ = true;
  has_stopped_.notify_all();
}

void Flusher::flush() {
  const Instant began = os::now();
  flushing_since_ = began;
  std::error_code error;
  bool writes = false;
  bool has_all = true;
  auto next = slots_.begin();
  do {
    while (next != slots_.end() && log_.unflushed_bytes() < kFullFrameBytes)
      has_all = collect(**next++, log_) && has_all;
    log_.note_recovery(seated_);
    writes = writes || log_.unflushed_bytes() > kFrameHeaderBytes;
    error = log_.flush();
  } while (!error && next != slots_.end());
  // To the lanes, a state that there is no memory for is one that the disk refuses.
  error_ = error || has_all ? error.value() : ENOMEM;
  const Duration took = os::now() - began;
  slow_since_ = took > kSlow ? std::min(slow_since_.load(), began) : kNever;
  if (writes) wrote_at_ = began + took;
  if (writes || began > wrote_at_ + kSlow)
    sluggish_writes_ = took > kSluggish ? sluggish_writes_ + 1 : 0;
  flushed_from_ = began;
  flushing_since_ = kNever;
  if (error) return;
  bool news = false;
  for (Slot* slot : slots_) news = slot->confirm() || news;
  if (news) on_confirmed_();
}

}  // namespace vplc::store
