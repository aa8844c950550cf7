#include "replica/io/axis_breaks.hpp"

#include "st/halt_mark.hpp"
#include "st/links.hpp"

namespace vplc::replica {
namespace {

/// Enough for one patch of an axis and one that halts them all.
constexpr std::size_t kSpareBytes = 64;
constexpr std::array<std::uint8_t, 1> kTrue{1};
/// No wiring gives an axis these Addresses, so it takes its drive for another.
constexpr std::array<std::uint8_t, 8> kNoAddresses{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff};

bool gives_position(const CouplerSet& couplers, const st::WiredAxis& axis, const Context& context) {
  for (const std::size_t coupler : Bits(couplers)) {
    const Region inputs = context.wiring_of(coupler).inputs;
    if (inputs.offset <= axis.position && axis.position < inputs.end()) return true;
  }
  return false;
}

}  // namespace

void AxisBreaks::note_roster(const Roster& last, const Roster& next, const Departures& departures) {
  if (next.has_lives_of(last)) [[likely]]
    return;
  for (const std::size_t coupler : Bits(next.members() & kCouplerVoters)) {
    const wire::Life life = next.life_of(coupler);
    if (!last.has(coupler, life) && !departures.has(coupler, life)) rebooted_ |= only(coupler);
  }
}

void AxisBreaks::halt_all(Image& image) {
  if ((image.program()[st::kHaltMarkAt] & st::kHaltMark) == st::kAxesRan)
    put(image, {st::kHaltMarkAt, st::kAxesHalted, {&st::kAxesHalted, 1}});
}

void AxisBreaks::stop_drives(std::span<const st::LeftDrive> drives, Image& image) {
  for (const st::LeftDrive& drive : drives) put_for_axis(image, drive.is_interrupted, kTrue);
}

void AxisBreaks::tell(const Edition& edition, const Context& context, Image& image) {
  // Devices that the controller drives itself are in no roster.
  const CouplerSet cut_off =
      context.devices == nullptr ? edition.couplers & ~image.roster().members() : CouplerSet();
  const bool has_news = (exchanged | rebooted_ | cut_off) != 0;
  if (!has_news && context.exchange == nullptr) [[likely]]
    return;
  const ByteView state = image.program();
  for (const st::WiredAxis& axis : *edition.axes) {
    const auto& at = axis.members;
    const bool is_unlinked =
        axis.link_state &&
        static_cast<st::InletState>(state[*axis.link_state]) != st::InletState::current;
    const bool has_rebooted =
        has_news && state[at.is_heard] != 0 && gives_position(rebooted_, axis, context);
    if (has_news && gives_position(exchanged, axis, context))
      put_for_axis(image, at.addresses, kNoAddresses);
    if (has_news && at.is_cut_off && gives_position(cut_off, axis, context))
      put_for_axis(image, *at.is_cut_off, kTrue);
    if (!is_unlinked && !has_rebooted) continue;
    if (at.is_interrupted) {
      put_for_axis(image, *at.is_interrupted, kTrue);
    } else if (is_unlinked || state[at.absolute_encoder] == 0) {
      // An axis of the rules of 0.8 can be told only that it has another drive.
      put_for_axis(image, at.addresses, kNoAddresses);
    }
  }
}

void AxisBreaks::put_for_axis(Image& image, std::uint32_t offset, ByteView value) {
  if (room_ && room_->used + kSpareBytes > room_->bytes.size()) return halt_all(image);
  put(image, {.offset = offset, .bytes = value});
}

void AxisBreaks::put(Image& image, const wire::Patch& patch) {
  BreakPatches& room = room_ ? *room_ : room_.emplace();
  wire::Writer writer(ByteSpan(room.bytes).subspan(room.used));
  writer(patch);
  room.used += writer.written().size();
  wire::apply_patches(writer.written(), image.program(),
                      [&](Region region) { image.mark(region); });
}

std::span<const ByteView> AxisBreaks::joined(std::span<const ByteView> writes) {
  VPLC_INVARIANT(room_ && writes.size() < room_->writes.size());
  BreakPatches& room = *room_;
  *std::ranges::copy(writes, room.writes.begin()).out = ByteView(room.bytes).first(room.used);
  return std::span(room.writes).first(writes.size() + 1);
}

}  // namespace vplc::replica
