#include "mqtt/command.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "base/number.hpp"

namespace vplc::mqtt {
namespace {

constexpr std::string_view kTrue = "TRUE";
constexpr std::string_view kFalse = "FALSE";

bool is_bool(const std::string& value) {
  return value == kTrue || value == kFalse;
}

/// The values of one tag, none of which equals the one before it.
struct Series {
  const plant::Exposed* tag = nullptr;
  std::string elementary;
  std::vector<std::string> values;

  [[nodiscard]] bool is_flag() const { return is_bool(values.back()); }
  /// The value that it presses the tag to.
  [[nodiscard]] std::optional<std::string> press() const {
    if (tag->momentary) {
      if (values.size() > 1 || values.back() == kTrue) return std::string(kTrue);
    } else if (values.size() > 1 && is_flag()) {
      return values[values.size() - 2];
    }
    return std::nullopt;
  }
  /// That is neither a stop nor a start.
  [[nodiscard]] bool is_release() const { return tag->momentary && !press(); }
  [[nodiscard]] bool is_stop(const std::string& value) const {
    if (!tag->stop_value || (tag->momentary && value == kFalse)) return false;
    if (is_flag()) return (value == kTrue ? 1 : 0) == *tag->stop_value;
    const std::int64_t stop = *tag->stop_value;
    // A bit string has the bits of a signed number of its size.
    const int bits = elementary == "BYTE"    ? 8
                     : elementary == "WORD"  ? 16
                     : elementary == "DWORD" ? 32
                                             : 64;
    if (stop < 0 && (elementary == "BYTE" || elementary.ends_with("WORD")))
      return value == std::to_string(static_cast<std::uint64_t>(stop) & UINT64_MAX >> (64 - bits));
    return value == stream::literal_of(stop, elementary) || parse_number<double>(value) == stop;
  }
  [[nodiscard]] bool has_other_press() const {
    const std::optional<std::string> pressed = press();
    return pressed && !is_stop(*pressed);
  }

  void add_to(stream::ExposedWrite& write, bool with_any_press) const {
    const std::optional<std::string> pressed =
        with_any_press || !has_other_press() ? press() : std::nullopt;
    if (pressed) {
      write.assignments.push_back({tag->name.tag, *pressed});
      if (!tag->momentary) write.pulse_ends.push_back({tag->name.tag, values.back()});
    } else {
      write.assignments.push_back(
          {tag->name.tag, tag->momentary ? std::string(kFalse) : values.back()});
    }
  }
};

std::vector<Series> series_in(std::span<const Metric> metrics) {
  std::vector<Series> all;
  std::map<const plant::Exposed*, std::size_t> places;
  for (const auto& [tag, value, elementary] : metrics) {
    const auto [place, is_new] = places.try_emplace(tag, all.size());
    if (is_new) all.push_back({tag, elementary});
    std::vector<std::string>& values = all[place->second].values;
    if (is_new || values.back() != value) values.push_back(value);
  }
  return all;
}

/// A pulse has both its values in the part in which it begins. A number's stop value is never left
/// out: if the next part is not made, the machine only stays stopped. A slow task may miss it, so
/// such a tag is left in `brief`.
std::vector<std::vector<Metric>> parts_of(std::span<const Metric> metrics,
                                          const plant::Exposed*& brief) {
  struct Flag {
    std::string rest;
    bool is_pressed = false;
    std::optional<std::size_t> rests_in;
    /// Of a number: the part in which it last got its stop value.
    std::optional<std::size_t> stops_in;
  };
  std::map<const plant::Exposed*, Flag> flags;
  for (const Metric& each : metrics)
    flags[each.tag].rest = each.tag->momentary ? kFalse : each.value;
  std::vector<std::vector<Metric>> parts(1);
  bool has_pulse_ended = false;
  for (const Metric& metric : metrics) {
    Flag& flag = flags[metric.tag];
    const bool presses = is_bool(metric.value) && metric.value != flag.rest;
    if (std::exchange(flag.is_pressed, presses)) {
      has_pulse_ended |= !presses;
      continue;
    }
    const bool stops = !is_bool(metric.value) &&
                       Series{metric.tag, metric.elementary, {metric.value}}.is_stop(metric.value);
    const bool ends_a_stop = !stops && flag.stops_in == parts.size();
    if (ends_a_stop) brief = metric.tag;
    if (std::exchange(has_pulse_ended, false) || (presses && flag.rests_in == parts.size()) ||
        ends_a_stop)
      parts.emplace_back();
    if (stops) flag.stops_in = parts.size();
    parts.back().push_back(metric);
    if (presses) {
      parts.back().push_back({metric.tag, flag.rest});
    } else {
      flag.rests_in = parts.size();
    }
  }
  return parts;
}

Errand errand_for(const stream::ExposedWrite& blank, std::span<const Metric> metrics) {
  const std::vector<Series> all = series_in(metrics);
  // A press could go with a value that is left out, as when it loads a recipe's number.
  const bool may_press = std::ranges::all_of(
      all, [](const Series& each) { return each.is_flag() || each.values.size() == 1; });
  Errand errand{.write = blank, .remainder = blank, .stops_alone = blank, .stops = true};
  errand.only_sets = std::ranges::all_of(
      all, [](const Series& each) { return each.tag->is_setpoint && !each.press(); });
  for (const Series& each : all) {
    each.add_to(errand.write, may_press);
    each.add_to(errand.remainder, false);
    errand.presses |= may_press && each.has_other_press();
    const bool stops = each.is_stop(each.press().value_or(each.values.back()));
    if (stops) each.add_to(errand.stops_alone, false);
    errand.stops &= stops || each.is_release();
    if (each.values.size() > 1 && !each.is_flag()) errand.cut_short = each.tag;
  }
  return errand;
}

}  // namespace

std::vector<Errand> errands_for(const stream::ExposedWrite& blank,
                                std::span<const Metric> metrics) {
  std::vector<Errand> errands;
  const plant::Exposed* brief = nullptr;
  for (const std::vector<Metric>& part : parts_of(metrics, brief))
    errands.push_back(errand_for(blank, part));
  if (errands.front().cut_short == nullptr) errands.front().cut_short = brief;
  const auto has_stop = [](const Errand& each) { return !each.stops_alone.assignments.empty(); };
  const bool stops =
      std::ranges::all_of(errands, &Errand::stops) && std::ranges::any_of(errands, has_stop);
  Errand& first = errands.front();
  for (Errand& each : errands) {
    each.stops = stops;
    each.only_sets &= errands.size() == 1;
    each.follows = &each != &first;
    // A start must not be made without the stop that follows it.
    each.write.needs_no_standby = each.remainder.needs_no_standby = stops || each.follows;
    each.stops_alone.needs_no_standby = true;
    for (const client::Assignment& value : each.write.assignments) {
      if (each.follows && !is_bool(value.value)) first.write.later_values.push_back(value);
    }
  }
  first.remainder.later_values = first.write.later_values;
  return errands;
}

}  // namespace vplc::mqtt
