#include "api/restore_draft.hpp"

#include <algorithm>

#include "api/saved_references.hpp"
#include "api/tag_value.hpp"
#include "base/error.hpp"
#include "st/halt_mark.hpp"
#include "st/prescan.hpp"
#include "st/types/value.hpp"

namespace vplc::api {
namespace {

/// Located variables overlap, so a gap in one may be a value of another.
Bytes gaps_within(const std::vector<st::Tag>& tags, std::size_t image_bytes) {
  Bytes gaps(image_bytes);
  Bytes used(image_bytes);
  for (const st::Tag& tag : tags) {
    std::fill_n(&gaps[tag.region.offset], tag.region.size, UINT8_MAX);
    st::fill_values(*tag.type, ByteSpan(used).subspan(tag.region.offset));
  }
  for (std::size_t at = 0; at < gaps.size(); ++at) gaps[at] &= ~used[at];
  return gaps;
}

st::Parts parts_of_references(const st::Program& program, const RestoreDraft::Target& target,
                              std::string_view text) {
  const std::vector<std::uint32_t> offsets = parse_references(program, target.tag, text);
  if (offsets.size() != target.steps.size())
    throw InputError(target.tag.name + ": expected one value for each element");
  const st::Type& type = *target.tag.type;
  const auto size = static_cast<std::uint32_t>(offsets.size() * type.size);
  st::Parts parts{Bytes(size), {{0, size}}};
  for (std::size_t at = 0; at < offsets.size(); ++at)
    st::store(type, {offsets[at]}, ByteSpan(parts.bytes).subspan(at * type.size));
  return parts;
}

std::string instance_of(const std::string& member) {
  return st::upper(member.substr(0, member.rfind('.') + 1));
}

}  // namespace

RestoreDraft::RestoreDraft(const st::Program& program)
    : program_(program),
      columns_(retained_columns(program, Structures::by_member)),
      values_(program.initial_image().size()),
      given_(values_.size()),
      retained_(retained_bits(program)) {}

RestoreDraft::LeftOut RestoreDraft::assign(const Target& target, std::string_view text) {
  const st::Tag& tag = target.tag;
  const std::size_t size = tag.region.size;
  const st::Type list = st::make_array(*tag.type, 1, target.steps.size(), {});
  st::Tag whole = tag;
  if (target.is_list)
    whole = {.name = whole.name, .region = {0, list.size}, .type = &list, .strings = tag.strings};
  const st::Parts parts =
      tag.type->is(st::Kind::pointer)
          ? parts_of_references(program_, target, text)
          : parse_in_turn(
                text, [&] { return st::parse_parts(whole, text, st::OtherConstants::pass_over); });
  Bytes own(size);
  st::fill_values(*tag.type, own);
  Bytes masks(parts.bytes.size());
  for (const Region& part : parts.given) {
    for (std::uint32_t at = part.offset; at < part.end(); ++at)
      masks[at] = mask_of(tag) & parts.mask_at(at) & own[at % size];
  }
  LeftOut left_out;
  for (std::size_t index = 0; index < target.steps.size(); ++index) {
    const std::optional<std::int64_t> step = target.steps[index];
    if (!step) {
      ++left_out.places;
      continue;
    }
    const ByteView bytes = ByteView(parts.bytes).subspan(index * size, size);
    Bytes value(bytes.begin(), bytes.end());
    value[0] <<= tag.bit.value_or(0);
    left_out.has_unretained |= !set(tag, tag.region.offset + *step, std::move(value),
                                    ByteView(masks).subspan(index * size, size));
  }
  return left_out;
}

bool RestoreDraft::set(const st::Tag& tag, std::size_t offset, Bytes value, ByteView masks) {
  // `nan`, TRUE and a string's text each stand for many runs of bits, of which another variable at
  // that address may have given the right one.
  Bytes merged = value;
  for (std::size_t at = 0; at < merged.size(); ++at)
    merged[at] = (merged[at] & ~given_[offset + at]) | (values_[offset + at] & given_[offset + at]);
  if (merged != value && program_.format(tag, merged) == program_.format(tag, value))
    value = merged;
  bool is_retained = true;
  for (std::size_t at = 0; at < value.size(); ++at) {
    const std::uint8_t mask = masks[at] & retained_[offset + at];
    is_retained = is_retained && mask == masks[at];
    given_[offset + at] |= mask;
    values_[offset + at] = (values_[offset + at] & ~mask) | (value[at] & mask);
  }
  return is_retained;
}

std::vector<std::string> RestoreDraft::drop_partial_charts() {
  std::map<std::string, std::vector<Column>> by_instance;
  for (const Column& column : columns_) {
    if (!column.step.empty()) by_instance[instance_of(column.step)].push_back(column);
  }
  const auto is_given = [&](std::uint32_t offset) { return given_[offset] != 0; };
  std::vector<std::string> lacking;
  for (const auto& [instance, columns] : by_instance) {
    bool has_some = false;
    const Column* missing = nullptr;
    for (const Column& column : columns) {
      if (!column.name.ends_with(".X")) continue;
      has_some = has_some || std::ranges::any_of(column.offsets, is_given);
      if (!std::ranges::all_of(column.offsets, is_given)) missing = &column;
    }
    if (!has_some || missing == nullptr) continue;
    lacking.push_back(missing->step);
    drop_chart_of(missing->step);
  }
  return lacking;
}

void RestoreDraft::drop(const Column& column) {
  for (const std::uint32_t offset : column.offsets)
    std::fill_n(&given_[offset], column.type->size, 0);
}

void RestoreDraft::drop_chart_of(const std::string& step) {
  for (const Column& column : columns_) {
    const std::string& part = column.step.empty() ? column.action : column.step;
    if (!part.empty() && instance_of(part) == instance_of(step)) drop(column);
  }
}

bool RestoreDraft::drop_numbered_state() {
  bool had_any = false;
  for (const Column& column : columns_) {
    if (!is_numbered(column)) continue;
    for (const std::uint32_t offset : column.offsets) had_any = had_any || given_[offset] != 0;
    drop(column);
  }
  return had_any;
}

std::vector<std::string> RestoreDraft::drop_misfits(
    const std::function<std::string(const Column&)>& misfit_of) {
  std::vector<std::string> misfits;
  for (const Column& column : columns_) {
    if (std::ranges::none_of(column.offsets, [&](std::uint32_t at) { return given_[at] != 0; }))
      continue;
    std::string misfit = misfit_of(column);
    if (misfit.empty()) continue;
    drop(column);
    if (misfits.empty() || misfits.back() != misfit) misfits.push_back(std::move(misfit));
  }
  return misfits;
}

void RestoreDraft::settle_hidden_state(const Legend& legend) {
  for (const Column& column : columns_) {
    if (column.variable == nullptr || column.unit == nullptr) continue;
    if (legend.meant_another(column)) drop(column);
    const std::string& name = column.variable->name;
    const st::Variable* const text =
        name == "LEN" && column.unit->is_solid ? column.unit->fields->find("DATA") : nullptr;
    for (const std::uint32_t offset : column.offsets) {
      const ByteSpan value = ByteSpan(values_).subspan(offset, column.type->size);
      // An action that stayed stored where nothing resets it would be on for good.
      if (column.is_never_stored && name.starts_with("__") && value.size() == 1) value[0] = 0;
      // A chart must still turn off what it holds now.
      if (name.starts_with("__held_") && value[0] == 0) given_[offset] = 0;
      if (text != nullptr && st::load(*column.type, value).integer > text->type->size)
        st::store(*column.type, {text->type->size}, value);
    }
  }
}

void RestoreDraft::move_moments(std::optional<Duration> saved_at, Duration now) {
  const st::Type& type = st::elementary("LTIME");
  const auto time_at = [&](std::uint32_t offset) {
    return st::load(type, ByteView(values_).subspan(offset)).integer;
  };
  const auto move = [&](std::uint32_t offset, st::Integer clock) {
    st::store(type, {time_at(offset) - clock + now.count()}, ByteSpan(values_).subspan(offset));
  };
  // A backup of an earlier release has no clock. Its blocks count from now, and the actions of a
  // chart go by what the active step saw.
  std::optional<st::Integer> last_seen;
  std::vector<std::uint32_t> others;
  for (const Column& column : columns_) {
    for (const std::uint32_t offset : column.offsets) {
      if (column.moment == Moment::none || given_[offset] == 0) continue;
      if (!saved_at && column.moment == Moment::of_block) {
        move(offset, time_at(offset));
        continue;
      }
      if (column.moment != Moment::start || given_[offset - column.after_elapsed] == 0) {
        others.push_back(offset);
        continue;
      }
      const st::Integer seen = time_at(offset) + time_at(offset - column.after_elapsed);
      last_seen = std::max(last_seen.value_or(0), seen);
      move(offset, seen);
    }
  }
  for (const std::uint32_t offset : others)
    move(offset, saved_at ? saved_at->count() : last_seen.value_or(time_at(offset)));
}

std::vector<std::string> RestoreDraft::untouched() const {
  std::vector<std::string> names;
  for (const Column& column : retained_columns(program_, Structures::whole_if_plain)) {
    Bytes wanted(column.type->size);
    st::fill_values(*column.type, wanted);
    if (column.bit) wanted[0] = 1U << *column.bit;
    bool some = false;
    bool all = true;
    for (const std::uint32_t offset : column.offsets) {
      for (std::size_t at = 0; at < wanted.size(); ++at) {
        some = some || (given_[offset + at] & wanted[at]) != 0;
        all = all && (given_[offset + at] & wanted[at]) == wanted[at];
      }
    }
    if (!all) names.push_back((some ? "the rest of " : "") + column.name);
  }
  return names;
}

/// Gaps between members are passed along, so that an array of structures stays one patch.
Bytes RestoreDraft::patches() const {
  const std::vector<st::Tag> tags = program_.tags();
  const Bytes gaps = gaps_within(tags, given_.size());
  std::vector<st::Piece> pieces;
  for (std::uint32_t at = 0; at < given_.size(); ++at) {
    const std::uint8_t mask = given_[at] | gaps[at];
    if (!pieces.empty() && pieces.back().offset + pieces.back().bytes.size() == at &&
        pieces.back().mask == mask) {
      pieces.back().bytes.push_back(values_[at]);
    } else if (given_[at] != 0) {
      pieces.push_back({at, given_[at], {values_[at]}});
    }
  }
  if (!tags.empty()) st::add_twins(pieces, tags.front().twins);
  // As after any other way back from storage, no sealed-in coil of Logix may start its motor.
  if (const auto flag = std::ranges::find(tags, st::kPrescanned, &st::Tag::name);
      flag != tags.end()) {
    pieces.push_back({.offset = flag->region.offset, .bytes = {0}});
    // The prescan makes each motion instruction forget its order, so the axes stop.
    pieces.push_back({st::kHaltMarkAt, st::kAxesHalted, {st::kAxesHalted}});
  }
  Bytes patches;
  append_pieces(patches, pieces);
  return patches;
}

std::vector<std::uint32_t> RestoreDraft::moments_in(ByteView patches) const {
  std::set<std::size_t> offsets;
  for (const Column& column : columns_) {
    if (column.moment != Moment::none) offsets.insert(column.offsets.begin(), column.offsets.end());
  }
  std::vector<std::uint32_t> places;
  for (wire::Reader reader(patches); reader.more();) {
    wire::Patch patch;
    reader(patch);
    const std::size_t end = patch.offset + patch.bytes.size();
    for (auto at = offsets.lower_bound(patch.offset);
         at != offsets.end() && *at + sizeof(Duration) <= end; ++at)
      places.push_back(&patch.bytes[*at - patch.offset] - patches.data());
  }
  return places;
}

}  // namespace vplc::api
