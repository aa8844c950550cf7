// The part of LaneThread that changes its seats while it runs.
#include "host/lane_thread.hpp"

namespace vplc::host {

std::vector<std::uint32_t> LaneThread::reseat(Reseating change) {
  reseating_ = &change;
  notify();
  while (reseating_ != nullptr) os::sleep_until(os::now() + std::chrono::milliseconds(1));
  return std::move(change.removed);
}

void LaneThread::apply(Reseating& change) {
  // Only here can no start come between the look and the removal.
  std::erase_if(change.removed, [&](std::uint32_t controller) {
    const auto slot = std::ranges::find(setup_.slots, controller, &store::Slot::controller);
    return is_needed(lane_->status(slot - setup_.slots.begin()),
                     change.evicted.contains(controller));
  });
  for (const std::uint32_t controller : change.removed) {
    lane_->remove(controller);
    std::erase(setup_.slots, &slot_of(controller));
  }
  for (const auto& [controller, seats] : change.moved) lane_->move_seats(controller, seats);
  for (const auto& [controller, senders] : change.senders) lane_->move_senders(controller, senders);
  for (auto& [controller, past] : change.pasts) lane_->swap_past(controller, past);
  for (auto& [spec, slot] : change.added) {
    lane_->add(std::move(spec), slot->on_disk());
    setup_.slots.push_back(slot);
  }
  if (change.keys != nullptr) lane_->rekey(*change.keys);
  if (seats_.size() != setup_.slots.size()) {
    seats_ = decltype(seats_)(setup_.slots.size());
    news_at_ = decltype(news_at_)(seats_.size());
  }
  stale_at_.clear();
  publish();
  reseating_ = nullptr;
}

}  // namespace vplc::host
