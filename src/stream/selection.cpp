#include "stream/selection.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/error.hpp"
#include "client/call.hpp"
#include "client/limits.hpp"
#include "host/spec.hpp"
#include "stream/values.hpp"

namespace vplc::stream {
namespace {

/// Tags that are no further apart are copied in one piece, so many tags cost a lane few copies.
constexpr std::uint32_t kBridgedBytes = st::kLineBytes;

bool overlap(Region one, Region other) {
  return std::max(one.offset, other.offset) < std::min(one.end(), other.end());
}

std::uint8_t mask_of(const st::Tag& tag) {
  return tag.bit ? static_cast<std::uint8_t>(1U << *tag.bit) : 0xff;
}

}  // namespace

Selection::Selection(plant::Loaded loaded, const IoMap& io, const std::vector<std::string>& names)
    : loaded_(std::move(loaded)), edition_(host::edition_of(loaded_).id) {
  const Region inputs = loaded_.program->inputs();
  std::size_t total = 0;
  for (const std::string& name : names) {
    Chosen& chosen = chosen_.emplace_back();
    try {
      chosen.tag = loaded_.program->find_tag(name);
      total += chosen.tag.region.size;
      client::check_tag_bytes(total);
    } catch (const InputError& error) {
      total -= chosen.tag.region.size;
      chosen = {.problem = error.what()};
    }
    if (!overlap(chosen.tag.region, inputs)) continue;
    for (const std::size_t number : Bits(io.driven_by(loaded_.rewired))) {
      const Region own = io.couplers[number].inputs;
      if (overlap(chosen.tag.region, {inputs.offset + own.offset, own.size})) {
        chosen.couplers |= only(number);
      }
    }
    sampling_.silent_couplers |= chosen.couplers;
  }
  lay_out();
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
  if (!chosen.problem.empty()) return Quality::bad_tag;
  if (sampling.halted) return sampling.faulted ? Quality::faulted : Quality::stopped;
  const Region region = chosen.tag.region;
  const std::uint8_t mask = mask_of(chosen.tag);
  bool partly_forced = false;
  for (const replica::Force& force : request.forces) {
    if (!overlap({force.offset, force.size}, region) || (force.mask & mask) == 0) continue;
    const bool covers = force.offset <= region.offset && force.offset + force.size >= region.end();
    if (covers && (force.mask & mask) == mask) return Quality::forced;
    partly_forced = true;
  }
  if ((chosen.couplers & sampling.silent_couplers) != 0) return Quality::silent_coupler;
  return partly_forced ? Quality::forced : Quality::good;
}

Sample Selection::compare(replica::Request& request) {
  Sample sample{.scan = request.scan, .whole = request.scan.epoch != last_epoch_};
  const auto differs = [&](const Chosen& chosen) {
    if (!chosen.problem.empty()) return false;
    const std::uint8_t* now = request.bytes.data() + chosen.at;
    const std::uint8_t* then = last_.data() + chosen.at;
    if (chosen.tag.bit) return ((*now ^ *then) & mask_of(chosen.tag)) != 0;
    return std::memcmp(now, then, chosen.tag.region.size) != 0;
  };
  for (std::uint32_t index = 0; index < chosen_.size(); ++index) {
    Chosen& chosen = chosen_[index];
    const Quality before = std::exchange(chosen.quality, quality_of(chosen, request));
    if (!sample.whole && before == chosen.quality && !differs(chosen)) continue;
    Sample::Entry& entry = sample.entries.emplace_back(Sample::Entry{index, chosen.quality});
    entry.problem = chosen.problem;
    if (!chosen.problem.empty()) continue;
    entry.value = value_of(chosen.tag, ByteView(request.bytes).subspan(chosen.at));
    if (!sample.whole) continue;
    entry.type = chosen.tag.type_name;
    entry.elementary = elementary_of(chosen.tag);
  }
  last_ = std::move(request.bytes);
  last_epoch_ = request.scan.epoch;
  return sample;
}

}  // namespace vplc::stream
