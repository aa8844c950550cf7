#include "lab/verify/overrides.hpp"

#include "base/bits.hpp"
#include "replica/calls/force.hpp"
#include "st/task_queues.hpp"

namespace vplc::verify {

void empty_overridden_queues(const st::Program& program, const IoMap& io, const CouplerSet& wired,
                             const record::Scanned& scan, ByteSpan image) {
  const std::span<const st::TaskQueue> queues = st::task_queues(program);
  const CouplerSet silent = wired & io.all() & ~scan.valid;
  if (queues.empty() || (silent == 0 && scan.forces.empty())) return;
  // An input is overridden if it comes out the same, whatever the coupler gave.
  const Region inputs = program.inputs();
  const auto overridden = [&](std::uint8_t given) {
    Bytes trial(image.size(), given);
    for (const std::size_t number : Bits(silent)) {
      const CouplerMap& coupler = io.couplers[number];
      for (std::size_t at = coupler.inputs.offset; const std::uint8_t byte : coupler.substitute) {
        if (at < inputs.size) trial[inputs.offset + at++] = byte;
      }
    }
    replica::apply_forces(scan.forces, trial, [](Region) {});
    return trial;
  };
  const Bytes from_off = overridden(0x00);
  const Bytes from_on = overridden(0xff);
  for (const st::TaskQueue& queue : queues) {
    const std::size_t at = inputs.offset + queue.bit / 8;
    if (!has_bit(from_off[at] ^ from_on[at], queue.bit % 8)) image[queue.drop_at] = 1;
  }
}

}  // namespace vplc::verify
