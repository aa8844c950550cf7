#include "replica/devices/late_edges.hpp"

#include <utility>

namespace vplc::replica {

void LateEdges::write(wire::Writer& writer, std::size_t device, const EdgeCounts& edges,
                      Duration age) const {
  if (has_bit(open_, device) || std::ranges::max(edges) > UINT8_MAX) return;
  writer(static_cast<std::uint8_t>(device), age);
  for (const std::uint32_t count : edges) writer(static_cast<std::uint8_t>(count));
}

void LateEdges::expect(const CouplerSet& devices, const CouplerSet& overheard,
                       wire::ScanId inherited, Instant now) {
  open_ = devices;
  overheard_ = overheard;
  inherited_ = inherited;
  began_ = now;
  entries_.fill({});
}

void LateEdges::on(const wire::DeviceWord& word) {
  if (word.cycle != inherited_.cycle || word.seat != wire::seat_of(inherited_.epoch)) return;
  for (wire::Reader reader(word.late_edges); reader.more();) {
    std::uint8_t device = 0;
    Duration age{};
    Entry entry;
    reader(device, age);
    for (std::uint8_t& count : entry.edges) reader(count);
    if (!reader.ok() || device >= entries_.size() || age < Duration()) return;
    // Its sender had this copy's first scan by then.
    entry.read_at = began_ - age;
    if (entries_[device].read_at == kNever) entries_[device] = entry;
  }
}

LateEdges::Share LateEdges::take(std::size_t device, const DeviceReport& report, Duration usual,
                                 Instant now) {
  Share share;
  if (!has_bit(open_, device)) return share;
  const bool is_read = report.readings > 0;
  if (has_bit(overheard_, device)) {
    share.may_have_lost = is_read && !report.reading.is_seamless;
  } else {
    Entry& entry = entries_[device];
    std::ranges::copy(std::exchange(entry.edges, {}), share.edges.begin());
    share.may_have_lost =
        entry.read_at == kNever || (is_read ? report.first_read_at : now) - usual > entry.read_at;
  }
  if (is_read || share.may_have_lost) open_ &= ~only(device);
  return share;
}

}  // namespace vplc::replica
