#include "api/seat/presses.hpp"

#include <fmt/core.h>

#include "api/tag_value.hpp"
#include "base/error.hpp"
#include "deploy/agent/installer.hpp"
#include "st/presses.hpp"
#include "st/syntax/source.hpp"
#include "st/types/type.hpp"

namespace vplc::api {
namespace {

/// What the patches leave in its bit, if they write that.
std::optional<bool> written_to(st::Button button, ByteView patches) {
  std::optional<bool> value;
  for (wire::Reader reader(patches); reader.more();) {
    wire::Patch patch;
    reader(patch);
    const std::uint32_t at = button.offset() - patch.offset;
    if (at < patch.bytes.size() && (patch.mask & button.mask()) != 0)
      value = (patch.bytes[at] & button.mask()) != 0;
  }
  return value;
}

/// Nothing if the program and the description are of different revisions, and it lacks the tag.
std::optional<std::pair<st::Tag, st::Button>> find_button(const st::Program& program,
                                                          const std::string& name) try {
  const st::Tag tag = program.find_tag_quickly(name);
  return std::pair(tag, st::button_for(program, tag));
} catch (const InputError&) {
  return std::nullopt;
}

class Finder {
 public:
  Finder(const SeatVisit& visit, const plant::Scada& scada, replica::Request& request)
      : visit_(visit), scada_(scada), request_(request) {}

  void take_momentary(const plant::Exposed& exposed) {
    auto found = find_button(visit_.program(), exposed.name.tag);
    if (!found) return;
    auto& [tag, button] = *found;
    if (written_to(button, request_.bytes) != true) return;
    button.momentary = 1;
    add(tag, button, true, &exposed);
    leave(tag, false);
  }

  void take_pulse(const client::Assignment& end) {
    const st::Tag tag = visit_.program().find_tag(end.tag);
    // Any other type's value is one of a later write, and is only checked.
    const bool last = bytes_of(visit_.program(), tag, end.value)[0] != 0;
    if (!tag.type->is(st::Kind::boolean)) return;
    const st::Button button = st::button_for(visit_.program(), tag);
    const auto is_it = [&](st::Button other) { return other.bit == button.bit; };
    if (std::ranges::any_of(request_.presses, is_it) || written_to(button, request_.bytes) != !last)
      return;
    const auto exposed = std::ranges::find_if(scada_.tags, [&](const plant::Exposed& each) {
      return each.name.controller == visit_.controller().name &&
             st::upper(each.name.tag) == st::upper(end.tag);
    });
    add(tag, button, !last, exposed != scada_.tags.end() ? &*exposed : nullptr);
    leave(tag, last);
  }

 private:
  void add(const st::Tag& tag, st::Button button, bool value, const plant::Exposed* exposed) {
    if (request_.presses.size() == st::Presses::kMost)
      throw InputError(fmt::format("one write may press {} tags", st::Presses::kMost));
    button.value = value ? 1 : 0;
    button.stops = exposed != nullptr && exposed->stop_value == std::int32_t{value} ? 1 : 0;
    request_.presses.push_back(button);
    const std::int64_t limit =
        std::min<std::int64_t>(st::kLongestPress / visit_.period(), INT16_MAX);
    request_.press_scans = std::max<std::int64_t>(request_.press_scans,
                                                  st::scans_to_see(visit_.program(), tag, limit));
  }

  void leave(const st::Tag& tag, bool value) {
    append_value(request_.bytes, tag, value ? "TRUE" : "FALSE");
  }

  const SeatVisit& visit_;
  const plant::Scada& scada_;
  replica::Request& request_;
};

}  // namespace

void find_presses(const SeatVisit& visit, replica::Request& request) {
  const deploy::Installer* const installer = visit.backend().installer();
  const std::shared_ptr<const plant::Plant> newest =
      installer != nullptr ? installer->plant() : nullptr;
  const plant::Scada& scada = newest ? newest->scada : visit.plant().scada;
  Finder finder(visit, scada, request);
  const std::string_view controller = visit.controller().name;
  const auto owner = [&](std::uint32_t place) -> std::string_view {
    return scada.tags[place].name.controller;
  };
  for (auto next = std::ranges::lower_bound(scada.momentary, controller, {}, owner);
       next != scada.momentary.end() && owner(*next) == controller; ++next) {
    finder.take_momentary(scada.tags[*next]);
  }
  for (const client::Assignment& end : visit.call().pulse_ends) finder.take_pulse(end);
}

}  // namespace vplc::api
