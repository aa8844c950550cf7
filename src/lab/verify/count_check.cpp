#include "lab/verify/count_check.hpp"

#include <algorithm>
#include <utility>

#include "base/bits.hpp"
#include "model/catalog.hpp"
#include "replica/calls/force.hpp"

namespace vplc::verify {
namespace {

template <typename Number>
Number number_at(ByteView image, std::size_t offset) {
  Number value{};
  std::memcpy(&value, &image[offset], sizeof value);
  return value;
}

}  // namespace

CountCheck::CountCheck(Case& which)
    : case_(which), counts_units_(model::counts_units(which.controller.model.kind)) {}

std::int64_t CountCheck::produced_in(ByteView image) const {
  const std::optional<Region>& place = case_.edition->produced;
  return place ? number_at<std::int32_t>(image, place->offset) : 0;
}

void CountCheck::began(ByteView image, bool initial) {
  const std::int64_t before = std::exchange(produced_, produced_in(image));
  counted_.reset();
  if (initial) {
    offset_ = produced_;
  } else if (produced_ != before) {
    offset_.reset();
  }
}

void CountCheck::written(Region part, ByteView image) {
  const std::optional<Region>& place = case_.edition->produced;
  if (!place || part.end() <= place->offset || place->end() <= part.offset) return;
  produced_ = produced_in(image);
  // A restore also sets back whatever the program remembers of the machine's counter.
  offset_.reset();
}

/// A force may hold the count, the machine's counter, or whatever the program remembers of that.
bool CountCheck::may_be_forced(ByteView forces) const {
  if (forces.empty()) return false;
  const Edition& edition = *case_.edition;
  const auto holds = [](Region outer, Region part) {
    return outer.offset <= part.offset && part.end() <= outer.end();
  };
  const Region inputs = edition.program().inputs();
  const std::uint32_t counter =
      inputs.offset + (case_.controller.io.couplers.empty() ? 0 : case_.coupler(0).inputs.offset);
  const auto is_harmless = [&](Region part) {
    if (edition.produced && part.end() > edition.produced->offset &&
        part.offset < edition.produced->end())
      return false;
    if (holds(inputs, part))
      return part.end() <= counter || part.offset >= counter + sizeof(std::uint32_t);
    return holds(edition.program().outputs(), part) ||
           std::ranges::any_of(edition.watched, [&](Region tag) { return holds(tag, part); });
  };
  for (; forces.size() >= sizeof(replica::Force); forces = forces.subspan(sizeof(replica::Force))) {
    const auto force = number_at<replica::Force>(forces, 0);
    if (!is_harmless({force.offset, force.size})) return true;
  }
  return false;
}

void CountCheck::scanned(const record::Scanned& scan, ByteView image, const InputCheck& inputs) {
  const std::int64_t before = std::exchange(produced_, produced_in(image));
  if (may_be_forced(scan.forces)) {
    offset_.reset();
    return;
  }
  if (counts_units_ && produced_ < before) {
    case_.found(Violation::lost_count, "Produced fell from {} to {} in {}", before, produced_,
                describe(scan.scan));
    offset_.reset();
  }
  if (!counts_units_ || !case_.edition->produced || !scan.ran || !has_bit(scan.refreshed, 0))
    return;
  const Region area = case_.edition->program().inputs();
  const std::uint32_t place = case_.coupler(0).inputs.offset;
  if (place + sizeof(std::uint32_t) > area.size || inputs.used()[0] == kNever) return;

  const std::int64_t counter = number_at<std::uint32_t>(image, area.offset + place);
  const bool same_machine = offset_life_.value_or(inputs.field_life()) == inputs.field_life();
  if (offset_ && same_machine && produced_ != *offset_ + counter) {
    case_.found(Violation::lost_count,
                "Produced is {} after {}, but the machine's counter makes it {}", produced_,
                describe(scan.scan), *offset_ + counter);
  }
  offset_ = produced_ - counter;
  offset_life_ = inputs.field_life();
  counted_ = inputs.used()[0];
}

void CountCheck::tallied(const record::Tallied& tally, std::uint64_t field_life) {
  if (std::exchange(tally_life_, field_life) != field_life) former_damage_ += damage_;
  damage_ = tally.damage;
  if (damage_ != 0 || !offset_ || !counted_ || offset_life_ != field_life) return;
  // Later than this, the machine may be more than one unit on.
  if (tally.time < *counted_ ||
      tally.time - *counted_ >= model::kPeriodsPerUnit * case_.controller.first_period()) {
    return;
  }
  ++case_.counts.tallies_checked;
  const auto counted = static_cast<std::uint64_t>(produced_ - *offset_);
  if (tally.produced != counted && tally.produced != counted + 1) {
    case_.found(Violation::lost_count, "the machine made {} units, and the controller counted {}",
                tally.produced, counted);
  }
}

void CountCheck::finish() {
  case_.counts.produced += std::max<std::int64_t>(produced_, 0);
  case_.counts.model_damage += former_damage_ + damage_;
}

}  // namespace vplc::verify
