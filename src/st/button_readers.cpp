#include "st/button_readers.hpp"

#include <algorithm>
#include <cstring>

#include "base/bits.hpp"
#include "st/task_runs.hpp"

namespace vplc::st {

namespace {

bool may_use(const ButtonReaders::Reader& reader, std::uint32_t bit, Views views) {
  const auto next = std::ranges::upper_bound(reader.bits, bit, {}, &ButtonReaders::Bits::second);
  return has_bit(views, reader.view) && next != reader.bits.end() && next->first <= bit;
}

}  // namespace

void ButtonReaders::add(Reader reader) {
  std::ranges::sort(reader.bits);
  std::vector<Bits> joined;
  for (const Bits& each : reader.bits) {
    if (joined.empty() || each.first > joined.back().second) joined.push_back(each);
    joined.back().second = std::max(joined.back().second, each.second);
  }
  reader.bits = std::move(joined);
  readers_.push_back(std::move(reader));
}

Views ButtonReaders::views_of(std::uint32_t bit) const {
  Views views = 1;
  for (const Reader& reader : readers_) {
    if (may_use(reader, bit, kAllViews)) views |= 1U << reader.view;
  }
  return views;
}

std::uint32_t ButtonReaders::longest_interval(std::uint32_t bit, Views views) const {
  std::uint32_t longest = 1;
  for (const Reader& reader : readers_) {
    if (reader.every > longest && may_use(reader, bit, views)) longest = reader.every;
  }
  return longest;
}

bool ButtonReaders::is_any_late(std::uint32_t bit, Views views, std::uint32_t scans,
                                ByteView image) const {
  return std::ranges::any_of(readers_, [&](const Reader& reader) {
    if (!reader.record || reader.every > scans || !may_use(reader, bit, views)) return false;
    TaskRecord run;
    std::memcpy(&run, &image[*reader.record], sizeof run);
    const std::uint64_t last = run.slices_of_last_run;
    if (run.slices != 0 && last == 0) return true;  // Its first run has yet to end.
    const std::uint64_t since_last_began =
        run.slices != 0    ? run.slices + std::max<std::uint64_t>(last, reader.every)
        : run.is_owed != 0 ? last + reader.every
                           : last;
    return since_last_began > scans;
  });
}

}  // namespace vplc::st
