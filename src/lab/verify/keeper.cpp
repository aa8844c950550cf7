#include "lab/verify/keeper.hpp"

#include <fmt/core.h>

#include <utility>

#include "record/recording.hpp"

namespace vplc::verify {
namespace {

/// On either side of a notable moment.
constexpr Duration kWindow = std::chrono::milliseconds(250);

/// Hosts may share the disk, and confirm no write once it is full.
bool is_nearly_full(const std::filesystem::path& folder) {
  constexpr std::uintmax_t kMostReserve = std::uintmax_t{512} << 20;
  std::error_code unknown;  // The sizes are then the largest possible.
  const std::filesystem::space_info space = std::filesystem::space(folder, unknown);
  return space.available < std::min(space.capacity / 20, kMostReserve);
}

}  // namespace

bool Allowance::take(std::uint64_t bytes, const MonitorOptions& options) {
  if ((taken_ += bytes) > options.keep_bytes) {
    end({fmt::format("it reached its limit of {} MB, which --record-limit sets",
                     options.keep_bytes >> 20)},
        options);
  }
  if (is_nearly_full(options.keep_folder)) end({"its disk is nearly full", true}, options);
  return !ended_;
}

void Allowance::end(Cut cut, const MonitorOptions& options) {
  if (ended_.exchange(true)) return;
  record::mark_cut_short(options.keep_folder, cut.reason);
  const std::scoped_lock lock(mutex_);
  cut_ = std::move(cut);
}

std::optional<Cut> Allowance::cut() const {
  const std::scoped_lock lock(mutex_);
  return cut_;
}

Keeper::Keeper(const MonitorOptions& options, Allowance& allowance)
    : options_(options), allowance_(allowance) {
  if (options.keep == Keep::nothing) return;
  file_.emplace(options.keep_folder, options.keep == Keep::everything);
}

void Keeper::add(Instant now, ByteView blocks, bool notable) {
  if (!is_active()) return;
  if (notable) window_ends_ = now + kWindow;
  if (options_.keep == Keep::everything || now <= window_ends_) {
    for (; !recent_.empty(); recent_.pop_front()) write(recent_.front().blocks);
    write(blocks);
  } else {
    recent_.push_back({now, {blocks.begin(), blocks.end()}});
    while (recent_.front().ended < now - kWindow) recent_.pop_front();
  }
}

void Keeper::write(ByteView blocks) {
  if (!allowance_.take(blocks.size(), options_)) return;
  use_file([&](record::EventFile& file) { file.write(blocks); });
  kept_bytes_ += blocks.size();
}

void Keeper::finish(Instant end) {
  if (is_active()) use_file([&](record::EventFile& file) { file.finish(end); });
}

void Keeper::write_back() {
  use_file(&record::EventFile::write_back);
}

void Keeper::use_file(const std::function<void(record::EventFile&)>& use) {
  try {
    if (file_) use(*file_);
  } catch (const std::system_error& error) {
    allowance_.end({error.what(), true}, options_);
  }
}

}  // namespace vplc::verify
