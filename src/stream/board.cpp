#include "stream/board.hpp"

#include <algorithm>
#include <bit>
#include <unordered_map>
#include <utility>

namespace vplc::stream {
namespace {

/// A standby that takes over keeps the old primary's beat to well within this.
constexpr Duration kBeatError = std::chrono::milliseconds(100);

bool update(auto& field, auto& value) {
  if (field == value) return false;
  field = std::move(value);
  return true;
}

/// Reals count by their bits, so that 0.0 follows -0.0, and a NaN is no news after itself.
bool update(Value& field, Value& value) {
  const double* const before = std::get_if<double>(&field);
  const double* const now = std::get_if<double>(&value);
  const bool is_same =
      before != nullptr && now != nullptr
          ? std::bit_cast<std::uint64_t>(*before) == std::bit_cast<std::uint64_t>(*now)
          : field == value;
  if (!is_same) field = std::move(value);
  return !is_same;
}

std::size_t weight_of(const Value& value) {
  const auto* compound = std::get_if<Compound>(&value);
  const auto* text = compound != nullptr ? &compound->json : std::get_if<std::string>(&value);
  return text != nullptr ? Share::weight_of_text(text->size()) : 0;
}

}  // namespace

Board::Board(const TagList& tags, Instant now, Share* share) : share_(share), cells_(tags.size()) {
  std::unordered_map<std::string_view, std::uint32_t> places;
  for (std::uint32_t tag = 0; tag < tags.size(); ++tag) {
    const auto [place, fresh] = places.try_emplace(tags[tag].controller, groups_.size());
    if (fresh)
      groups_.push_back({.controller = tags[tag].controller, .before_scan = now, .came = now});
    groups_[place->second].tags.push_back(tag);
    cells_[tag].group = place->second;
  }
}

bool Board::take(std::uint32_t index, Source source, Sample sample, Instant asked, Instant now) {
  Group& group = groups_[index];
  // A plant that starts afresh counts from 1 again, so only the times can tell that it is newer.
  if (sample.scan <= group.scan && asked <= group.came) {
    if (group.source == source) group.source = 0;
    return true;
  }
  if (!sample.whole && source != group.source) return false;
  if (!sample.whole && group.lacks && share_ != nullptr && share_->could_grow_by(*group.lacks))
    return false;
  const auto is_foreign = [&](const Sample::Entry& each) { return each.tag >= group.tags.size(); };
  if (std::ranges::any_of(sample.entries, is_foreign)) return false;

  group.source = source;
  if (sample.whole) group.lacks.reset();
  group.scan = sample.scan;
  // A read is asked for up to a period before its scan, and that wait is no part of its life.
  const Instant next = asked + (sample.next - sample.asked);
  const Instant due = sample.period > Duration() ? std::min(next - sample.period, now) : asked;
  group.before_scan = std::max({group.before_scan, asked, due});
  group.came = now;
  // Before its first sample, it had only this host's calendar.
  if (!group.sampled_at && group.time > sample.time + (now - asked)) group.time = {};
  group.sampled_at = sample.time;
  group.newest_until = std::max(group.before_scan, next - kBeatError);
  const bool stale = now >= group.before_scan + group.life;
  for (Sample::Entry& entry : sample.entries) {
    const std::uint32_t tag = group.tags[entry.tag];
    Reading& reading = cells_[tag].reading;
    if (share_ != nullptr) make_room(group, reading, entry);
    cells_[tag].sampled = entry.quality;
    if (stale) entry.quality = Quality::stale;
    bool changed = update(reading.quality, entry.quality);
    changed |= update(reading.value, entry.value);
    changed |= update(reading.is_latin1, entry.is_latin1);
    if (sample.whole) {
      changed |= update(reading.type, entry.type);
      changed |= update(reading.elementary, entry.elementary);
      changed |= update(reading.problem, entry.problem);
    }
    if (changed) note_change(tag, sample.time);
  }
  set_stale(group, stale, sample.time);
  return true;
}

void Board::make_room(Group& group, Reading& reading, Sample::Entry& entry) {
  const std::size_t others = share_->size() - weight_of(reading.value);
  const std::size_t wanted = others + weight_of(entry.value);
  if (wanted == share_->size() || share_->resize(wanted)) {
    if (entry.quality != Quality::bad_tag && entry.quality != Quality::no_room)
      reading.problem.clear();
    return;
  }
  share_->resize(others);
  group.lacks = std::min(wanted - others, group.lacks.value_or(SIZE_MAX));
  entry.value = {};
  entry.quality = Quality::no_room;
  reading.problem = entry.problem = kNoRoomForValue;
}

void Board::set_stale(Group& group, bool stale, Duration time) {
  if (group.announced && group.stale == stale) return;
  for (const std::uint32_t tag : group.tags) {
    Quality quality = stale ? Quality::stale : cells_[tag].sampled;
    if (update(cells_[tag].reading.quality, quality) || !group.announced) note_change(tag, time);
  }
  group.stale = stale;
  group.announced = true;
}

void Board::note_change(std::uint32_t tag, Duration time) {
  Cell& cell = cells_[tag];
  Group& group = groups_[cell.group];
  // Hosts' calendars differ, and may be set back.
  cell.reading.time = group.time = std::max(group.time, time);
  cell.reading.scan = group.scan;
  if (!std::exchange(cell.changed, true)) changed_.push_back(tag);
}

std::vector<std::uint32_t> Board::settle(Instant now, Duration calendar) {
  for (Group& group : groups_) {
    if (now < group.before_scan + group.life) continue;
    // Times never go back, so one by a calendar that is ahead would hold all later ones still.
    set_stale(
        group, true,
        group.sampled_at ? std::min(calendar, *group.sampled_at + (now - group.came)) : calendar);
  }
  for (const std::uint32_t tag : changed_) cells_[tag].changed = false;
  return std::exchange(changed_, {});
}

bool Board::complete() const {
  return std::ranges::all_of(groups_, &Group::announced);
}

}  // namespace vplc::stream
