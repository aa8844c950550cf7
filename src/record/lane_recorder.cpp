#include "record/lane_recorder.hpp"

#include "record/write_batch.hpp"
#include "wire/patch.hpp"

namespace vplc::record {
namespace {

ByteView patch_of(const st::Calendar& calendar, ByteSpan room) {
  wire::Writer writer(room);
  writer(wire::Patch{.offset = st::kCalendar.offset,
                     .bytes = {reinterpret_cast<const std::uint8_t*>(&calendar), sizeof calendar}});
  return writer.written();
}

}  // namespace

void LaneRecorder::started(std::uint32_t controller, wire::ScanId from, std::uint64_t edition,
                           ByteView image, const IoMap& io) {
  std::array<Region, kMaxCouplersPerController> places{};
  std::ranges::transform(io.couplers, places.begin(), &CouplerMap::outputs);
  const ByteView outputs(reinterpret_cast<const std::uint8_t*>(places.data()),
                         io.couplers.size() * sizeof(Region));
  write_batch(sink_, controller, image.size() + outputs.size(), [&](wire::Writer& writer) {
    writer(Started::kKind, Started{from, image, {edition}, outputs});
  });
}

void LaneRecorder::scanned(const replica::ScanInput& input) {
  const ByteView sampled(reinterpret_cast<const std::uint8_t*>(input.sampled.data()),
                         input.sampled.size_bytes());
  const Scanned event{input, sampled, {}, {input.edition}};
  std::size_t write_bytes = 0;
  for (const ByteView write : input.writes) write_bytes += sizeof(std::uint32_t) + write.size();
  std::array<std::uint8_t, 2 * sizeof(st::Calendar)> room{};
  const ByteView calendar = input.calendar ? patch_of(*input.calendar, room) : ByteView();
  const std::size_t linked_bytes = input.linked.size() + calendar.size();

  const std::size_t content =
      sampled.size() + input.inputs.size() + input.forces.size() + write_bytes + linked_bytes;
  write_batch(sink_, input.controller, content, [&](wire::Writer& writer) {
    writer(Scanned::kKind);
    Scanned::leading_fields(event, writer);
    writer(write_bytes);
    for (const ByteView write : input.writes) {
      writer(static_cast<std::uint32_t>(write.size()));
      writer.raw(write);
    }
    if (linked_bytes == 0 && !input.is_kept) return;
    writer(linked_bytes);
    writer.raw(input.linked);
    writer.raw(calendar);
    if (input.is_kept) writer(input.is_kept);
  });
}

void LaneRecorder::at_device(std::uint32_t controller, const replica::DeviceEvent& event,
                             ByteView outputs) {
  write_batch(sink_, controller, outputs.size(), [&](wire::Writer& writer) {
    writer(AtDevice::kKind, AtDevice{event, outputs});
  });
}

void LaneRecorder::reached(std::uint32_t controller, replica::Milestone milestone,
                           wire::Epoch epoch, wire::Cycle cycle, Instant time,
                           const replica::Standbys& standbys) {
  write_batch(sink_, controller, 0, [&](wire::Writer& writer) {
    writer(Reached::kKind, Reached{static_cast<std::uint8_t>(milestone), epoch, cycle, time});
    if (standbys[0].port != 0) writer(standbys[0], standbys[1]);
  });
}

}  // namespace vplc::record
