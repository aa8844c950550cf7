#include "verify/keeper.hpp"

namespace vplc::verify {
namespace {

/// On either side of a notable moment.
constexpr Duration kWindow = std::chrono::milliseconds(250);

}  // namespace

Keeper::Keeper(const MonitorOptions& options, std::atomic<std::uint64_t>& offered)
    : options_(options), offered_(offered) {
  if (options.keep == Keep::nothing) return;
  file_.emplace(options.keep_folder, options.keep == Keep::everything);
}

void Keeper::add(const record::Batch& batch) {
  if (is_active()) record::append_batch(batches_, batch);
}

void Keeper::end_pass(Instant now, bool notable) {
  if (!is_active()) return;
  if (notable) window_ends_ = now + kWindow;
  if (options_.keep == Keep::everything || now <= window_ends_) {
    for (; !recent_.empty(); recent_.pop_front()) write(recent_.front().batches);
    write(batches_);
  } else {
    recent_.push_back({now, std::move(batches_)});
    for (batches_ = {}; recent_.front().ended < now - kWindow; recent_.pop_front()) {
      batches_ = std::move(recent_.front().batches);
    }
  }
  batches_.clear();
}

void Keeper::write(ByteView batches) {
  if (!file_ || (offered_ += batches.size()) > options_.keep_bytes) return;
  file_->write(batches);
  kept_bytes_ += batches.size();
}

}  // namespace vplc::verify
