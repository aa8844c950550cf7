#include "replica/calls/button_views.hpp"

#include "base/bits.hpp"
#include "wire/patch.hpp"

namespace vplc::replica {
namespace {

using Phase = Press::Phase;

/// Takes each bit once, and as many as fit.
template <std::size_t kRoom>
struct Buttons {
  std::array<st::Button, kRoom> all{};

  void add(st::Button button) {
    const auto fits = [&](st::Button each) { return each.bit == 0 || each.bit == button.bit; };
    auto* const place = std::ranges::find_if(all, fits);
    if (place != all.end() && place->bit == 0) *place = button;
  }
};

using ViewLine = Buttons<st::kLineBytes / sizeof(st::Button)>;

bool is_held_in(const Press& press, std::uint32_t view) {
  return press.phase == Phase::held && has_bit(press.views, view);
}

st::Presses first_line(const PressList& list, const st::ButtonReaders& readers, ByteView image) {
  if (list.count == 0) return {};
  Buttons<st::Presses::kMost> shown;
  const auto show = [&](const auto& is_due) {
    for (Press press : list.all()) {
      press.button.ended = press.phase == Phase::resting ? 1 : 0;
      press.button.elsewhere = has_bit(press.views, 0) ? 0 : 1;
      if (is_due(press)) shown.add(press.button);
    }
  };
  show([](const Press& press) { return is_held_in(press, 0); });
  show([](const Press& press) { return press.phase == Phase::held; });
  show([](const Press& press) { return press.phase == Phase::resting; });
  std::uint32_t scans = 1;
  // A successor of 0.8.0 must not hold a press that is over, since it joins the next stop to that.
  std::uint32_t left = 1;
  for (const Press& press : list.all()) {
    const std::uint32_t interval = std::min<std::uint32_t>(
        readers.longest_interval(press.button.bit, press.views), INT16_MAX - 1);
    scans = std::max(scans, interval);
    if (press.phase == Phase::held && interval > press.age)
      left = std::max<std::uint32_t>(left, interval - press.age);
  }
  return {shown.all, static_cast<std::uint16_t>(scans), image,
          static_cast<std::uint16_t>(scans - left)};
}

/// It has the view's own presses, and hides those that only the code of every scan has.
ViewLine line_of(std::uint32_t view, const PressList& list, const st::Program& program) {
  ViewLine line;
  for (const std::uint32_t source : {view, 0U}) {
    for (const Press& press : list.all()) {
      if (!is_held_in(press, source)) continue;
      const std::uint32_t value = press.button.value ^ (source == view ? 0 : 1);
      const auto add = [&](std::uint32_t bit) { line.add({.bit = bit, .value = value}); };
      add(press.button.bit);
      for_each_member_at(press.button.bit, program, add);
    }
  }
  return line;
}

}  // namespace

ByteView put_views(const PressList& list, const st::Program& program, Image& image,
                   ViewPatches& room) {
  const st::ButtonReaders& readers = st::button_readers_of(program);
  wire::Writer writer(room);
  const auto note = [&](Region place) {
    image.mark(place);
    const wire::Patch patch{.offset = place.offset,
                            .bytes = image.program().subspan(place.offset, place.size)};
    writer(patch);
  };
  first_line(list, readers, image.program()).put(image.program());
  std::ranges::for_each(st::Presses::kPlaces, note);
  for (std::uint32_t view = 1; view < readers.view_count(); ++view) {
    const ViewLine line = line_of(view, list, program);
    const Region place = readers.line_of(view);
    if (std::memcmp(&image.program()[place.offset], &line, place.size) == 0) continue;
    std::memcpy(&image.program()[place.offset], &line, place.size);
    note(place);
  }
  return writer.written();
}

bool is_reset(const Press& press, const st::Program& program, ByteView image) {
  const auto is_ended = [&](st::Button each) {
    return each.bit == press.button.bit && each.ended != 0;
  };
  if (has_bit(press.views, 0) && std::ranges::any_of(st::Presses(image).buttons(), is_ended))
    return true;
  bool any = false;
  for (const std::size_t view : Bits(std::uint64_t{press.views} & ~std::uint64_t{1})) {
    decltype(ViewLine::all) line;
    const Region place = st::button_readers_of(program).line_of(view);
    std::memcpy(line.data(), &image[place.offset], place.size);
    const auto look_at = [&](std::uint32_t bit) {
      any = any || std::ranges::any_of(line, [&](st::Button each) {
              return each.bit == bit && each.value != press.button.value;
            });
    };
    look_at(press.button.bit);
    for_each_member_at(press.button.bit, program, look_at);
  }
  return any;
}

}  // namespace vplc::replica
