#include "stream/selection.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/error.hpp"
#include "client/call.hpp"
#include "client/limits.hpp"
#include "host/spec.hpp"
#include "os/clock.hpp"
#include "replica/calls/shown_forces.hpp"
#include "st/image/tags.hpp"
#include "st/links.hpp"
#include "stream/values.hpp"

namespace vplc::stream {
namespace {

/// Tags that are no further apart are copied in one piece, so many tags cost a lane few copies.
constexpr std::uint32_t kBridgedBytes = st::kLineBytes;
/// As in "false,".
constexpr std::size_t kMostTextPerByte = 6;
/// Each takes a search through all variables.
constexpr std::size_t kMostSuggestions = 3;

bool overlap(Region one, Region other) {
  return std::max(one.offset, other.offset) < std::min(one.end(), other.end());
}

}  // namespace

Selection::Selection(plant::Loaded loaded, const IoMap& io, std::span<const std::string> names,
                     Share& share)
    : loaded_(std::move(loaded)),
      edition_(host::edition_of(loaded_).id),
      names_(names),
      inputs_(inputs_of(io)),
      share_(share) {
  chosen_.reserve(names.size());
}

Selection::Inputs Selection::inputs_of(const IoMap& io) const {
  Inputs inputs;
  for (const std::size_t number : Bits(io.driven_by(loaded_.rewired))) {
    const Region own = io.couplers[number].inputs;
    const Region all = loaded_.program->inputs();
    if (own.offset >= all.size) continue;
    inputs.emplace_back(number,
                        Region{all.offset + own.offset, std::min(own.size, all.size - own.offset)});
  }
  return inputs;
}

bool Selection::look_up(Instant until) {
  while (chosen_.size() < names_.size()) {
    if (os::now() > until) return false;
    choose(names_[chosen_.size()]);
    if (chosen_.size() == names_.size()) lay_out();
  }
  return true;
}

void Selection::choose(const std::string& name) {
  const st::Program& program = *loaded_.program;
  Chosen& chosen = chosen_.emplace_back();
  bool exists = false;
  try {
    chosen.tag =
        problems_ < kMostSuggestions ? program.find_tag(name) : program.find_tag_quickly(name);
    st::require_own_value(chosen.tag);
    exists = true;
    client::check_tag_bytes(tag_bytes_ + chosen.tag.region.size);
    const std::size_t per_byte = kMostTextPerByte * (st::is_packed(*chosen.tag.type) ? 8 : 1);
    const std::size_t weight = Share::weight_of_text(per_byte * chosen.tag.region.size);
    if (!share_.resize(share_.size() + weight)) {
      lacks_ = std::min(weight, lacks_.value_or(weight));
      throw InputError(kNoRoomForValue);
    }
    weight_ += weight;
  } catch (const InputError& error) {
    chosen = {.problem = error.what(), .lacks_room = exists};
    ++problems_;
    return;
  }
  tag_bytes_ += chosen.tag.region.size;
  chosen.places = places_of(chosen.tag);
  for (const Place& place : chosen.places) {
    for (const auto& [number, region] : inputs_) {
      if (overlap(place.region, region)) chosen.couplers |= only(number);
    }
  }
  sampling_.silent_couplers |= chosen.couplers;
  const auto is_wired = [&](const Place& place) {
    return overlap(place.region, program.inputs()) || overlap(place.region, program.outputs());
  };
  // A retained BOOL may well say that a machine runs.
  chosen.is_stored = chosen.tag.retained && !elementary_of(chosen.tag).empty() &&
                     elementary_of(chosen.tag) != "BOOL" &&
                     std::ranges::none_of(chosen.places, is_wired) &&
                     st::feed_of(program, chosen.tag) == nullptr;
}

std::vector<Selection::Place> Selection::places_of(const st::Tag& tag) {
  const st::Tag wired = st::at_address(tag);
  std::vector<Place> places{{wired.region, st::bit_mask(wired.bit)}};
  if (wired.region.offset != tag.region.offset) return places;
  for (const st::Twin& twin : tag.twins) {
    if (!overlap(twin.member, tag.region)) continue;
    if ((st::bit_mask(twin.member_bit) & st::bit_mask(tag.bit)) == 0) continue;
    places.push_back({{twin.address, twin.member.size}, st::bit_mask(twin.bit), false});
  }
  return places;
}

void Selection::lay_out() {
  std::vector<Chosen*> in_order;
  for (Chosen& chosen : chosen_) {
    if (chosen.problem.empty()) in_order.push_back(&chosen);
  }
  std::ranges::sort(in_order, {}, [](const Chosen* chosen) { return chosen->tag.region.offset; });
  std::vector<Region>& regions = sampling_.regions;
  for (Chosen* chosen : in_order) {
    const Region own = chosen->tag.region;
    const std::uint32_t gap = bytes_ < client::kMaxTagBytes ? kBridgedBytes : 0;
    if (regions.empty() || own.offset > regions.back().end() + gap) {
      regions.push_back({own.offset, 0});
    }
    Region& last = regions.back();
    chosen->at = static_cast<std::uint32_t>(bytes_) - last.size + (own.offset - last.offset);
    const std::uint32_t growth = std::max(own.end(), last.end()) - last.end();
    last.size += growth;
    bytes_ += growth;
  }
}

void Selection::prepare(replica::Request& request) const {
  request.edition = edition_;
  request.sampling = sampling_;
  request.bytes.resize(bytes_);
  request.forces.resize(replica::kMaxForces);
}

Quality Selection::quality_of(const Chosen& chosen, const replica::Request& request) {
  const replica::Sampling& sampling = request.sampling.value();
  if (!chosen.problem.empty()) return chosen.lacks_room ? Quality::no_room : Quality::bad_tag;
  if (sampling.waits && chosen.is_stored) return Quality::held;
  if (sampling.halted) return sampling.faulted ? Quality::faulted : Quality::stopped;
  bool partly_forced = false;
  for (const replica::Force& force : request.forces) {
    for (const auto& [region, mask, whole] : chosen.places) {
      if (!overlap({force.offset, force.size}, region) || (force.mask & mask) == 0) continue;
      const bool covers =
          force.offset <= region.offset && force.offset + force.size >= region.end();
      if (whole && covers && (force.mask & mask) == mask) return Quality::forced;
      partly_forced = true;
    }
  }
  if ((chosen.couplers & sampling.silent_couplers) != 0) return Quality::silent_coupler;
  return partly_forced ? Quality::forced : Quality::good;
}

Sample Selection::compare(replica::Request& request) {
  Sample sample{.scan = request.scan, .whole = request.scan.epoch != last_epoch_};
  for (const Chosen& chosen : chosen_) {
    if (!chosen.problem.empty()) continue;
    if (chosen.places.size() > 1 || chosen.places[0].region.offset != chosen.tag.region.offset)
      replica::show_forces(request.forces, chosen.tag, ByteSpan(request.bytes).subspan(chosen.at));
  }
  const auto differs = [&](const Chosen& chosen) {
    if (!chosen.problem.empty()) return false;
    const std::uint8_t* now = request.bytes.data() + chosen.at;
    const std::uint8_t* then = last_.data() + chosen.at;
    if (chosen.tag.bit) return ((*now ^ *then) & st::bit_mask(chosen.tag.bit)) != 0;
    return std::memcmp(now, then, chosen.tag.region.size) != 0;
  };
  if (sample.whole) sample.entries.reserve(chosen_.size());
  for (std::uint32_t index = 0; index < chosen_.size(); ++index) {
    Chosen& chosen = chosen_[index];
    const Quality before = std::exchange(chosen.quality, quality_of(chosen, request));
    if (!sample.whole && before == chosen.quality && !differs(chosen)) continue;
    Sample::Entry& entry = sample.entries.emplace_back(Sample::Entry{index, chosen.quality});
    entry.problem = chosen.problem;
    if (!chosen.problem.empty()) continue;
    entry.value = value_of(chosen.tag, ByteView(request.bytes).subspan(chosen.at));
    entry.is_latin1 = is_latin1(chosen.tag, ByteView(request.bytes).subspan(chosen.at));
    if (!sample.whole) continue;
    entry.type = chosen.tag.type_name;
    entry.elementary = elementary_of(chosen.tag);
  }
  last_ = std::move(request.bytes);
  last_epoch_ = request.scan.epoch;
  return sample;
}

}  // namespace vplc::stream
