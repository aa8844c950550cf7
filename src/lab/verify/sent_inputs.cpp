#include "lab/verify/sent_inputs.hpp"

#include <algorithm>

namespace vplc::verify {
namespace {

/// A new primary may have missed the newest samples.
constexpr std::ptrdiff_t kKeptBeforeUsed = 16;
constexpr std::size_t kMostKept = 4096;

}  // namespace

void SentInputs::add(const record::DeviceSent& event) {
  std::deque<Sample>& samples = parts_[event.offset];
  if (samples.size() == kMostKept) samples.pop_front();
  samples.push_back({event.time, {event.bytes.begin(), event.bytes.end()}});
}

Instant SentInputs::take(ByteView inputs, std::span<const std::uint16_t> latched, Instant time) {
  Instant oldest = time;
  std::size_t covered = 0;
  for (auto& [offset, samples] : parts_) {
    if (offset != covered || (offset > 0 && offset >= inputs.size())) break;
    const std::size_t first = offset;
    const std::size_t size = std::min(samples.back().inputs.size(), inputs.size() - first);
    const auto is_it = [&](const Sample& sample) {
      wanted_.assign(inputs.begin(), inputs.end());
      for (const std::size_t bit : latched) {
        if (bit / 8 < first || bit / 8 >= first + std::min(size, sample.inputs.size())) continue;
        wanted_[bit / 8] ^= (wanted_[bit / 8] ^ sample.inputs[bit / 8 - first]) & 1U << bit % 8;
      }
      return sample.inputs.size() >= size &&
             std::equal(sample.inputs.data(), sample.inputs.data() + size, wanted_.data() + first);
    };
    const auto later = std::ranges::upper_bound(samples, time, {}, &Sample::time);
    const auto found = std::find_if(std::reverse_iterator(later), samples.rend(), is_it);
    if (found == samples.rend()) return kNever;
    oldest = std::min(oldest, found->time);
    covered += size;
    if (const std::ptrdiff_t old = samples.rend() - found - kKeptBeforeUsed; old > 0)
      samples.erase(samples.begin(), samples.begin() + old);
  }
  return covered == inputs.size() ? oldest : kNever;
}

}  // namespace vplc::verify
