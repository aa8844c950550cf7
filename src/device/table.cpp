#include "device/table.hpp"

#include <algorithm>
#include <system_error>
#include <utility>

#include "base/bits.hpp"
#include "os/clock.hpp"

namespace vplc::device {
namespace {

/// A flood must leave time for the thread's other devices.
constexpr int kMostBatchesAtOnce = 16;

}  // namespace

void Table::add(std::uint32_t key, Row& row) {
  rows_.insert(std::ranges::upper_bound(rows_, key, {}, &Entry::key), {key, &row});
}

void Table::remove(const Row& row) {
  std::erase_if(rows_, [&](const Entry& each) { return each.row == &row; });
}

std::uint64_t Table::read(Instant now) {
  if (std::exchange(read_at_, now) == now) return 0;
  std::uint64_t dropped = 0;
  for (int count = 0; count < kMostBatchesAtOnce; ++count) {
    const std::span<const Frame> batch = frames_->receive();
    for (const Frame& frame : batch) {
      bool is_taken = false;
      const std::uint32_t key = key_(frame.peer);
      for (auto each = std::ranges::lower_bound(rows_, key, {}, &Entry::key);
           each != rows_.end() && each->key == key; ++each) {
        is_taken = each->row->on_frame(frame, emptied_at_, now) || is_taken;
      }
      if (!is_taken && !strays_(frame, now)) ++dropped;
    }
    if (batch.size() == Frames::kBatch) continue;
    emptied_at_ = now;
    break;
  }
  return dropped;
}

void Table::discard(Instant now) {
  for (int count = 0; count < kMostBatchesAtOnce; ++count) {
    if (!frames_->receive().empty()) continue;
    emptied_at_ = now;
    return;
  }
}

void Outbox::withdraw(const Row& row) {
  for (Post& post : posts_) {
    if (post.row == &row) post = {};
  }
}

void Outbox::flush() {
  for (std::size_t first = 0, end = 0; first < posts_.size(); first = end) {
    const auto [row, frames, deadline] = posts_[first];
    while (end < std::min(posts_.size(), first + Frames::kBatch) && posts_[end].frames == frames &&
           posts_[end].deadline == deadline) {
      ++end;
    }
    if (frames == nullptr) continue;
    try {
      const std::uint64_t sent =
          frames->send(std::span(batch_).subspan(first, end - first), deadline);
      const Instant ended = os::now();
      for (const std::size_t each : Bits(sent)) posts_[first + each].row->on_sent(ended);
    } catch (const std::system_error&) {
      continue;  // A device that is sent nothing leaves service.
    }
  }
  posts_.clear();
  batch_.clear();
}

}  // namespace vplc::device
