#include "lab/verify/input_check.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/bits.hpp"
#include "plant/description/simulated_devices.hpp"
#include "record/same_bytes.hpp"
#include "st/input_differences.hpp"

namespace vplc::verify {
namespace {

/// A new primary may have missed the newest samples.
constexpr int kKeptPeriods = 8;

/// How long a program may run without a vital coupler, unless its watchdog time is longer.
constexpr Duration kLongestSilence = std::chrono::milliseconds(20);
constexpr int kSpareScans = 6;

/// Bytes past the end of the area are dropped.
void put(ByteSpan area, std::uint32_t offset, ByteView bytes) {
  if (offset >= area.size()) return;
  std::copy_n(bytes.data(), std::min(bytes.size(), area.size() - offset), &area[offset]);
}

void put_silent(ByteSpan area, const CouplerMap& coupler, bool valid) {
  if (!valid) put(area, coupler.inputs.offset, coupler.substitute);
  if (!coupler.status_offset || *coupler.status_offset >= area.size()) return;
  area[*coupler.status_offset] = late_status(area[*coupler.status_offset], valid);
}

}  // namespace

bool has_devices_word(const Case& which) {
  return plant::has_simulated_devices(which.controller) && which.run.options.shared_clock;
}

InputCheck::InputCheck(Case& which)
    : case_(which),
      samples_(which.controller.io.segments.size()),
      of_devices_(has_devices_word(which) ? which.controller.io.couplers.size() : 0),
      used_(samples_.empty() ? which.controller.io.couplers.size() : samples_.size(), kNever) {}

void InputCheck::sent(const record::DeviceSent& sample, std::uint64_t field_life) {
  if (of_devices_.empty()) return;
  of_devices_[sample.device].add(sample);
  field_life_ = field_life;
}

void InputCheck::sent(const record::Sampled& sample, std::uint64_t field_life) {
  Sample* kept = samples_[sample.segment].add(sample.time);
  if (kept == nullptr) return;
  kept->field_life = field_life;
  kept->present = sample.present;
  kept->entries.assign(sample.entries.begin(), sample.entries.end());
}

void InputCheck::run_began() {
  std::ranges::fill(used_, kNever);
}

void InputCheck::forget_old_samples() {
  for (auto& samples : samples_)
    samples.remove_below(case_.now - kKeptPeriods * case_.longest_period());
}

void InputCheck::unwire(CouplerSet couplers, ByteSpan area) const {
  for (const std::size_t index : Bits(couplers)) {
    const CouplerMap& coupler = case_.coupler(index);
    put(area, coupler.inputs.offset, Bytes(coupler.inputs.size));
    if (coupler.status_offset) put(area, *coupler.status_offset, Bytes(1));
  }
}

void InputCheck::note_differences(ByteSpan image) const {
  const st::InputDifferences differences(case_.edition->program());
  if (differences.region().size == 0) return;
  for (const std::size_t index : Bits(case_.couplers())) {
    const CouplerMap& coupler = case_.coupler(index);
    differences.note(image, coupler.inputs);
    if (coupler.status_offset) differences.note(image, {*coupler.status_offset, 1});
  }
}

void InputCheck::take(const record::Scanned& scan, ByteSpan area) {
  judge_silence(scan);
  reported_.assign(scan.inputs.begin(), scan.inputs.end());
  reported_.resize(area.size());
  if (!scan.ran && record::same_bytes(reported_, area)) return;

  if (case_.controller.io.is_direct()) {
    // A real stock device does not record what it has sent.
    if (!of_devices_.empty()) judge_devices(scan, area);
    return put(area, 0, reported_);
  }

  bool sent = true;
  for (std::size_t segment = 0; segment < samples_.size(); ++segment) {
    sent = put_refreshed(scan, segment, area) && sent;
  }
  for (const std::size_t coupler : Bits(case_.couplers() & ~scan.refreshed)) {
    put_silent(area, case_.coupler(coupler), has_bit(scan.valid, coupler));
  }
  if (!sent) {
    case_.found(Violation::forged_input, "{} used a sample that no coupler sent",
                describe(scan.scan));
  }
  if (record::same_bytes(reported_, area)) return;
  if (sent) {
    const auto [reported, expected] =
        std::mismatch(reported_.begin(), reported_.end(), area.begin());
    case_.found(Violation::forged_input,
                "{} used {:#04x} at %IB{}, where the couplers gave {:#04x}", describe(scan.scan),
                *reported, reported - reported_.begin(), *expected);
  }
  // Going on from the host's image keeps one wrong input from showing as many wrong outputs.
  put(area, 0, reported_);
}

void InputCheck::judge_devices(const record::Scanned& scan, ByteSpan area) {
  for (const std::size_t index : Bits(case_.couplers())) {
    const CouplerMap& device = case_.coupler(index);
    if (device.inputs.size == 0 || device.inputs.offset >= area.size()) continue;
    const auto part_of = [&](ByteView image) {
      return image.first(std::min<std::size_t>(device.inputs.end(), image.size()))
          .subspan(device.inputs.offset);
    };
    const ByteView used = part_of(reported_);
    const bool is_valid = has_bit(scan.valid, index);
    if (!is_valid) put(area, device.inputs.offset, device.substitute);
    if (!has_bit(scan.refreshed, index) && record::same_bytes(used, part_of(area))) continue;
    // With no new sample, a latched bit may still change, and a new program may see more of it.
    used_[index] =
        is_valid ? of_devices_[index].take(used, device.latched_bits, scan.ended) : kNever;
    if (used_[index] != kNever) continue;
    case_.found(Violation::forged_input, "{} used {:02x}, which {} did not give",
                describe(scan.scan), fmt::join(used, ""), device.name);
  }
}

void InputCheck::judge_silence(const record::Scanned& scan) {
  // A new primary begins to count the silence anew.
  if (scan.scan.epoch != scan.previous.epoch) unrefreshed_.fill(0);
  gone_ |= case_.controller.io.all() & ~case_.couplers();
  heard_ = (heard_ | scan.refreshed) & case_.couplers();
  for (const std::size_t index : Bits(case_.couplers())) {
    const CouplerMap& coupler = case_.coupler(index);
    const bool is_new = has_bit((case_.controller.io.added | gone_) & ~heard_, index);
    if (!coupler.is_vital() || is_new) continue;
    unrefreshed_[index] = has_bit(scan.refreshed, index) ? 0 : unrefreshed_[index] + 1;
    const std::int64_t most =
        std::max(case_.longest_watchdog(index), kLongestSilence) / case_.period + kSpareScans;
    if (!scan.ran || unrefreshed_[index] <= most) continue;
    case_.found(Violation::forged_input, "{} ran on inputs that {} gave {} scans before",
                describe(scan.scan), coupler.name, unrefreshed_[index]);
    unrefreshed_[index] = 0;
  }
}

bool InputCheck::put_refreshed(const record::Scanned& scan, std::size_t segment, ByteSpan area) {
  const SegmentMap& map = case_.controller.io.segments[segment];
  const CouplerSet refreshed = scan.refreshed & map.couplers & case_.couplers();
  if (refreshed == 0) return true;

  Instant time;
  std::memcpy(static_cast<void*>(&time), &scan.sampled[segment * sizeof time], sizeof time);
  const Sample* sample = samples_[segment].find(time);
  const CouplerSet present = sample == nullptr ? 0 : unpack_bits(sample->present, map.couplers);
  if (sample == nullptr || (refreshed & ~present) != 0) return false;
  wire::Reader entries(sample->entries);
  for (const std::size_t i : Bits(present)) {
    const CouplerMap& coupler = case_.coupler(i);
    entries.raw(sizeof(wire::Life));
    std::uint8_t status = 0;
    entries(status);
    status &= ~kStatusForHosts;
    const ByteView inputs = entries.raw(coupler.inputs.size);
    if (!has_bit(refreshed, i)) continue;
    put(area, coupler.inputs.offset, inputs);
    if (coupler.status_offset) put(area, *coupler.status_offset, {&status, 1});
  }
  used_[segment] = time;
  if (segment == 0) field_life_ = sample->field_life;
  samples_[segment].remove_below(time - kKeptPeriods * case_.period);
  return true;
}

}  // namespace vplc::verify
