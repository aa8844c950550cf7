#include "api/seat/intent.hpp"

#include <fmt/core.h>

#include <map>
#include <utility>

#include "api/seat/controls.hpp"
#include "api/tag_value.hpp"
#include "base/error.hpp"
#include "deploy/agent/installer.hpp"
#include "replica/calls/pressing.hpp"
#include "st/types/type.hpp"

namespace vplc::api {
namespace {

/// Leaves room in a controller's list for the presses that are under way.
constexpr std::size_t kMostStops = replica::PressList::kRoom - 2 * st::Presses::kMost;

/// What a write leaves in one watched value.
struct Written {
  std::array<std::uint8_t, replica::WatchedValue::kMostBytes> bytes{};
  /// The bits of each that it writes.
  std::array<std::uint8_t, replica::WatchedValue::kMostBytes> masks{};

  [[nodiscard]] bool is(ByteView value, std::uint8_t mask) const {
    for (std::size_t at = 0; at < value.size(); ++at) {
      if (masks[at] != mask || bytes[at] != (value[at] & mask)) return false;
    }
    return !value.empty();
  }
  [[nodiscard]] bool stops(const Control& control, std::uint8_t mask) const {
    return is(control.stop_value, mask) || is(control.negative_zero, mask);
  }
};

/// By their indexes.
std::map<std::uint32_t, Written> written_in(const replica::WatchedValues& values,
                                            ByteView patches) {
  std::map<std::uint32_t, Written> all;
  replica::for_each_written(values, patches, [&](std::uint32_t index, const wire::Patch& part) {
    Written& written = all[index];
    for (std::size_t at = part.offset - values[index].region.offset;
         const std::uint8_t byte : part.bytes) {
      written.bytes[at] = (written.bytes[at] & ~part.mask) | (byte & part.mask);
      written.masks[at++] |= part.mask;
    }
  });
  return all;
}

class Sorter {
 public:
  Sorter(const SeatVisit& visit, replica::Request& request)
      : program_(visit.program()),
        controls_(controls_of(visit)),
        request_(request),
        intent_(request.intent),
        given_bytes_(request.bytes.size()) {
    intent_.watched = controls_->values;
    // Any other type's value is one of a later write, and has only been checked.
    for (const client::Assignment& end : visit.call().pulse_ends) {
      const st::Tag tag = program_.find_tag(end.tag);
      if (tag.type->is(st::Kind::boolean))
        pulses_.push_back({tag, bytes_of(program_, tag, end.value)[0] != 0});
    }
  }

  void sort(const std::optional<replica::PanelCommand>& panel) {
    for (const auto& [index, written] : written_in(*controls_->values, given()))
      take_control(index, written);
    for (const Pulse& pulse : pulses_) take_pulse(pulse, false);
    intent_.starts |= has_starting_part();
    const bool is_start = !replica::presses_only_stops(request_);
    if (request_.presses.size() > (is_start ? st::Presses::kMost : kMostStops)) {
      throw InputError(fmt::format("one write may press {} tags, or {} that are all stops",
                                   st::Presses::kMost, kMostStops));
    }
    intent_.starts |= is_start;
    intent_.only_stops = !intent_.starts && !harmless_.empty() && !writes_other_bits();
    request_.panel = panel;
    if (!request_.panel || !releases_) return;
    // A panel's host takes the release of a button for a stop or a start, and it is neither.
    request_.panel->stops &= intent_.stops;
    request_.panel->starts &= intent_.starts;
  }

 private:
  /// A BOOL that an MQTT command names with both values.
  struct Pulse {
    st::Tag tag;
    bool last = false;
  };

  [[nodiscard]] ByteView given() const { return ByteView(request_.bytes).first(given_bytes_); }

  void take_control(std::uint32_t index, const Written& written) {
    const Control& control = controls_->all[index];
    const replica::WatchedValue& place = (*controls_->values)[index];
    if (!control.momentary && control.stop_value.empty()) return;
    const st::Tag tag = program_.find_tag(control.name);
    const bool stops = written.stops(control, place.mask);
    const bool is_release = control.momentary && written.bytes[0] == 0;
    const auto pulse = std::ranges::find_if(pulses_, [&](const Pulse& each) {
      const st::Tag other = st::before_scan(each.tag);
      return replica::WatchedValue{other.region, mask_of(other)} == place;
    });
    if (stops || is_release) {
      const Region all{0, tag.region.size};
      append_pieces(harmless_, st::pieces_of(tag, {Bytes(all.size), {all}}));
    }
    if (is_release) {
      releases_ = true;
    } else if (control.momentary) {
      st::Button button = st::button_for(program_, tag);
      button.momentary = 1;
      press(tag, button, true, stops);
    } else if (pulse == pulses_.end() || !take_pulse(*pulse, stops)) {
      if (stops) intent_.stop_values.push_back(index);
      intent_.stops |= stops;
      const bool is_whole =
          std::cmp_equal(std::ranges::count(written.masks, place.mask), place.region.size);
      if (!stops && !is_whole) parts_.emplace(index, written);
      intent_.starts |= !stops && is_whole;
    }
  }

  /// False if the write does not press it, or has done so already.
  bool take_pulse(const Pulse& pulse, bool stops) {
    const st::Button button = st::button_for(program_, pulse.tag);
    st::require_unlinked(program_, button);
    const auto is_it = [&](st::Button other) { return other.bit == button.bit; };
    const auto written =
        written_in({replica::WatchedValue{{button.offset(), 1}, button.mask()}}, given());
    if (std::ranges::any_of(request_.presses, is_it) || written.empty() ||
        (written.at(0).bytes[0] != 0) == pulse.last)
      return false;
    press(pulse.tag, button, !pulse.last, stops);
    return true;
  }

  void press(const st::Tag& tag, st::Button button, bool value, bool stops) {
    button.value = value ? 1 : 0;
    button.stops = stops ? 1 : 0;
    intent_.stops |= stops;
    request_.presses.push_back(button);
    append_value(request_.bytes, tag, value ? "FALSE" : "TRUE");
  }

  /// The stop of one bit starts nothing, though its word has a stop value too.
  [[nodiscard]] bool has_starting_part() const {
    std::map<std::uint32_t, Written> harmless = written_in(*controls_->values, harmless_);
    return std::ranges::any_of(
        parts_, [&](const auto& part) { return part.second.masks != harmless[part.first].masks; });
  }

  [[nodiscard]] bool writes_other_bits() const {
    std::map<std::uint32_t, std::uint8_t> masks;
    const auto any_byte = [](ByteView patches, const auto& matches) {
      for (wire::Reader reader(patches); reader.more();) {
        wire::Patch patch;
        reader(patch);
        for (std::uint32_t at = 0; at < patch.bytes.size(); ++at) {
          if (matches(patch.offset + at, patch.mask)) return true;
        }
      }
      return false;
    };
    any_byte(harmless_,
             [&](std::uint32_t at, std::uint8_t mask) { return (masks[at] |= mask) == 0; });
    return any_byte(given(),
                    [&](std::uint32_t at, std::uint8_t mask) { return (mask & ~masks[at]) != 0; });
  }

  const st::Program& program_;
  const std::shared_ptr<const Controls> controls_;
  replica::Request& request_;
  replica::Intent& intent_;
  const std::size_t given_bytes_;
  std::vector<Pulse> pulses_;
  /// Patches that cover the tags to which it gives a stop value, and the buttons that it releases.
  Bytes harmless_;
  /// The tags with a stop value of which it writes only some bits, by their indexes.
  std::map<std::uint32_t, Written> parts_;
  bool releases_ = false;
};

}  // namespace

void find_intent(const SeatVisit& visit, replica::Request& request) {
  Sorter(visit, request).sort(visit.call().panel);
}

bool gives_a_start(const SeatVisit& visit, ByteView patches) {
  const std::shared_ptr<const Controls> controls = controls_of(visit);
  return std::ranges::any_of(written_in(*controls->values, patches), [&](const auto& each) {
    const Control& control = controls->all[each.first];
    return !control.momentary && !control.stop_value.empty() &&
           !each.second.stops(control, (*controls->values)[each.first].mask);
  });
}

std::optional<client::Reply> refusal_if_behind(const SeatVisit& visit,
                                               const replica::Request& request,
                                               const std::vector<client::Assignment>& assignments) {
  const deploy::Installer* const installer = visit.backend().installer();
  if (installer == nullptr) return std::nullopt;
  const std::uint64_t newest = std::max(installer->missed_revision(), visit.call().revision);
  const bool is_behind = installer->missed_revision() != 0 || newest > installer->number();
  if (!is_behind || request.is_only_stop() || visit.call().needs_no_standby) return std::nullopt;
  const auto may_press = [&](const client::Assignment& each) {
    const st::Tag tag = visit.program().find_tag(each.tag);
    if (!tag.type->is(st::Kind::boolean)) return !tag.type->is_scalar() && !tag.type->is_text();
    return bytes_of(visit.program(), tag, each.value)[0] != 0;
  };
  if (std::ranges::none_of(assignments, may_press)) return std::nullopt;
  return client::Reply{
      .message = fmt::format("the primary of {} lacks revision {}, so it cannot tell whether this "
                             "presses a button. Let its host reach the revisions, or drain it",
                             visit.controller().name, newest)};
}

}  // namespace vplc::api
