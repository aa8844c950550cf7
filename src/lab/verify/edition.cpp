#include "lab/verify/edition.hpp"

#include <strings.h>
#include <xxhash.h>

#include "base/bits.hpp"
#include "host/spec.hpp"
#include "lab/verify/turns.hpp"
#include "st/types/type.hpp"

namespace vplc::verify {

Edition::Edition(plant::Loaded program_and_values, const std::vector<std::string>& watched_tags)
    : loaded(std::move(program_and_values)),
      id(host::edition_of(loaded).id),
      tags(loaded.program->tags()) {
  const st::Tag* count = tag_named("Produced");
  if (count != nullptr && count->retained && count->type_name == "DINT") produced = count->region;
  for (const std::string& name : watched_tags) {
    const st::Tag* tag = tag_named(name);
    watched.push_back(tag != nullptr ? tag->region : Region{});
  }
  for (const st::Tag& tag : tags) {
    if (!tag.retained || tag.type->holds_non_retain) continue;
    if (tag.bit) {
      retained_bits_.emplace_back(tag.region.offset, *tag.bit);
    } else if (!retained_bytes_.empty() && retained_bytes_.back().end() == tag.region.offset) {
      retained_bytes_.back().size += tag.region.size;
    } else {
      retained_bytes_.push_back(tag.region);
    }
  }
}

std::uint64_t Edition::retained_digest(ByteView image) const {
  std::uint64_t digest = 0;
  for (const Region part : retained_bytes_)
    digest = XXH3_64bits_withSeed(&image[part.offset], part.size, digest);
  for (const auto& [offset, bit] : retained_bits_) {
    const bool value = has_bit(image[offset], bit);
    digest = XXH3_64bits_withSeed(&value, sizeof value, digest);
  }
  return digest;
}

const st::Tag* Edition::tag_named(const std::string& name) const {
  const auto found = std::ranges::find_if(
      tags, [&](const st::Tag& tag) { return ::strcasecmp(tag.name.c_str(), name.c_str()) == 0; });
  return found == tags.end() ? nullptr : &*found;
}

const st::Tag* Edition::tag_at(std::uint32_t offset) const {
  const auto found = std::ranges::find_if(tags, [&](const st::Tag& tag) {
    return tag.region.offset <= offset && offset < tag.region.end();
  });
  return found == tags.end() ? nullptr : &*found;
}

const Settings* settings_of(const plant::Controller& controller, const Edition& edition) {
  if (edition.loaded.settings) return edition.loaded.settings.get();
  return controller.io.settings ? &controller.io.settings->first : nullptr;
}

Bytes carry_across(const Edition& from, ByteView image, const Edition& to) {
  Bytes changed = *to.loaded.initial_image;
  step_aside_for(
      [&] { st::plan_online_change(from.program(), to.program()).apply(image, changed, nullptr); });
  return changed;
}

}  // namespace vplc::verify
