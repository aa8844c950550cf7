#include "lab/sim/disk.hpp"

#include <utility>

#include "base/error.hpp"

namespace vplc::sim {

std::error_code Disk::Medium::append(ByteView bytes) {
  if (file) appended_at = file->size();
  return MemoryDisk::append(bytes);
}

std::error_code Disk::Medium::replace(const Pieces& pieces) {
  replaced = file;
  return MemoryDisk::replace(pieces);
}

const replica::OnDisk& Disk::open(std::uint32_t controller, const plant::Loaded& loaded) {
  VPLC_INVARIANT(log_);
  return slots_
      .try_emplace(controller, controller, loaded.program, loaded.initial_image, *log_,
                   loaded.rewired, loaded.settings)
      .first->second.on_disk();
}

void Disk::take_seat(std::uint32_t controller, const Past& past, std::size_t seat) {
  VPLC_INVARIANT(log_);
  log_->take_seat(controller, past, seat);
}

void Disk::close(std::uint32_t controller) {
  write();
  slots_.erase(controller);
  flush_soon();
}

void Disk::after_delay(std::function<void()> action) {
  timeline_.after(between(random_, delay_ / 20, delay_ / 2),
                  [this, losses = power_losses_, action = std::move(action)] {
                    if (losses == power_losses_) action();
                  });
}

std::error_code Disk::write() {
  VPLC_INVARIANT(log_);
  wanted_ = false;
  std::vector<std::uint32_t> seated;
  for (auto& [controller, slot] : slots_) {
    slot.collect(*log_);
    seated.push_back(controller);
  }
  log_->note_recovery(seated);
  log_->doubt_all_but([&](std::uint32_t controller) {
    return slots_.contains(controller) || !is_in_plant_(controller);
  });
  return log_->flush();
}

void Disk::flush_soon() {
  wanted_ = true;
  if (std::exchange(busy_, true)) return;
  after_delay([this] {
    fails_ = static_cast<bool>(write());
    after_delay([this] {
      medium_.appended_at.reset();
      medium_.replaced.reset();
      busy_ = false;
      if (fails_ || wanted_) flush_soon();
      if (fails_) return;
      for (auto& [controller, slot] : slots_) slot.confirm();
      on_confirmed_();
    });
  });
}

void Disk::flush_now() {
  write();
  medium_.appended_at.reset();
  medium_.replaced.reset();
}

void Disk::lose_power() {
  ++power_losses_;
  busy_ = fails_ = false;
  slots_.clear();
  log_.reset();
  const auto appended_at = std::exchange(medium_.appended_at, std::nullopt);
  auto replaced = std::exchange(medium_.replaced, std::nullopt);
  if (replaced && random_.chance(0.5)) medium_.file = std::move(*replaced);
  if (!appended_at || !medium_.file || *appended_at >= medium_.file->size()) return;
  Bytes& file = *medium_.file;
  const std::size_t place = *appended_at + random_.below(file.size() - *appended_at);
  switch (random_.below(4)) {
    case 0:
      return file.resize(*appended_at);
    case 1:
      return file.resize(place);
    case 2:
      file[place] ^= 0xff;
      return;
    default:
      return;
  }
}

void Disk::mend() {
  medium_.capacity = SIZE_MAX;
  delay_ = kUsualDelay;
}

void Disk::flip_a_bit() {
  if (!medium_.file || medium_.file->empty()) return;
  (*medium_.file)[random_.below(medium_.file->size())] ^= 1;
}

}  // namespace vplc::sim
