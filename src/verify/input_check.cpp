#include "verify/input_check.hpp"

#include <algorithm>

#include "base/bits.hpp"

namespace vplc::verify {
namespace {

/// A new owner may have missed the newest samples.
constexpr int kKeptPeriods = 8;

}  // namespace

InputCheck::InputCheck(Case& which)
    : case_(which), samples_(which.controller.io.segments.size()), used_(samples_.size(), kNever) {}

void InputCheck::sent(const record::Sampled& sample, std::uint64_t field_life) {
  Sample* kept = samples_[sample.segment].add(sample.time);
  if (kept == nullptr) return;
  kept->field_life = field_life;
  kept->present = sample.present;
  kept->entries.assign(sample.entries.begin(), sample.entries.end());
}

void InputCheck::restart(ByteView inputs) {
  expected_.assign(inputs.begin(), inputs.end());
  reported_ = expected_;
  std::ranges::fill(used_, kNever);
}

ByteView InputCheck::take(const record::Scanned& scan) {
  const ByteView given = scan.inputs.first(std::min(scan.inputs.size(), reported_.size()));
  std::fill(std::copy(given.begin(), given.end(), reported_.begin()), reported_.end(), 0);
  if (!scan.ran && reported_ == expected_) return reported_;

  for (std::size_t segment = 0; segment < samples_.size(); ++segment) {
    expect_refreshed(scan, segment);
  }
  const std::uint64_t all = bit(case_.controller.io.couplers.size()) - 1;
  for (const std::size_t coupler : Bits(all & ~scan.refreshed)) expect_silent(scan, coupler);

  if (reported_ != expected_) {
    const auto [reported, expected] = std::ranges::mismatch(reported_, expected_);
    case_.found(Violation::forged_input,
                "{} used {:#04x} at %IB{}, where the couplers gave {:#04x}", describe(scan.scan),
                *reported, reported - reported_.begin(), *expected);
    expected_ = reported_;
  }
  return reported_;
}

void InputCheck::expect_refreshed(const record::Scanned& scan, std::size_t segment) {
  const SegmentMap& map = case_.controller.io.segments[segment];
  const std::uint64_t all = bit(map.coupler_count) - 1;
  const std::uint64_t refreshed = scan.refreshed >> map.first_coupler & all;
  if (refreshed == 0) return;

  Instant time;
  std::memcpy(static_cast<void*>(&time), &scan.sampled[segment * sizeof time], sizeof time);
  const Sample* sample = samples_[segment].find(time);
  if (sample == nullptr || (refreshed & ~std::uint64_t{sample->present}) != 0) {
    case_.found(Violation::forged_input, "{} used a sample that the segment of {} did not send",
                describe(scan.scan), case_.coupler(map.first_coupler).name);
    expected_ = reported_;
    return;
  }
  wire::Reader entries(sample->entries);
  for (const std::size_t i : Bits(sample->present & all)) {
    const CouplerMap& coupler = case_.coupler(map.first_coupler + i);
    entries.raw(sizeof(wire::Life));
    const ByteView status = entries.raw(1);
    const ByteView inputs = entries.raw(coupler.inputs.size);
    if (!has_bit(refreshed, i)) continue;
    expect(coupler.inputs.offset, inputs);
    if (coupler.status_offset) expect(*coupler.status_offset, status);
  }
  used_[segment] = time;
  if (segment == 0) field_life_ = sample->field_life;
  samples_[segment].remove_below(time - kKeptPeriods * case_.period);
}

void InputCheck::expect_silent(const record::Scanned& scan, std::size_t coupler) {
  const CouplerMap& map = case_.coupler(coupler);
  const bool valid = has_bit(scan.valid, coupler);
  if (!valid) expect(map.inputs.offset, map.substitute);
  if (!map.status_offset || *map.status_offset >= expected_.size()) return;
  // The other bits may stay or clear, but only a sample can set them.
  std::uint8_t& status = expected_[*map.status_offset];
  status = (status & reported_[*map.status_offset] & ~kStatusValid) | (valid ? kStatusValid : 0);
}

void InputCheck::expect(std::uint32_t offset, ByteView bytes) {
  if (offset >= expected_.size()) return;
  std::copy_n(bytes.data(), std::min(bytes.size(), expected_.size() - offset), &expected_[offset]);
}

}  // namespace vplc::verify
