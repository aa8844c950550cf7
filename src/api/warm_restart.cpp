#include "api/warm_restart.hpp"

#include <algorithm>

#include "st/carry_plan.hpp"
#include "st/lost_scans.hpp"
#include "st/run_copy.hpp"
#include "wire/patch.hpp"

namespace vplc::api {

Bytes warm_restart_patches(const plant::Loaded& loaded, ByteView image) {
  const st::Program& program = *loaded.program;
  const st::CarryPlan& plan = st::warm_restart(program, program);
  Bytes warm = *loaded.initial_image;
  plan.apply(image, warm, nullptr);

  Bytes masks = plan.bits_set(warm.size());
  for (std::size_t at = 0; at < masks.size(); ++at) masks[at] = ~masks[at] | (warm[at] ^ image[at]);
  for (const Region kept : {program.inputs(), st::kLostScans})
    std::fill_n(masks.begin() + kept.offset, kept.size, 0);
  // The primary knows by a copy's mark that these patches rest on that copy.
  for (const st::RunCopy& copy : st::run_copies_of(program)) {
    std::fill_n(masks.begin() + copy.offset, copy.region().size, 0);
    if (image[copy.offset] == st::RunCopy::usable) masks[copy.offset] = UINT8_MAX;
  }

  Bytes patches;
  for (std::uint32_t start = 0, end = 0; start < masks.size(); start = end) {
    while (end < masks.size() && masks[end] == masks[start]) ++end;
    if (masks[start] == 0) continue;
    wire::append_patch(patches, {start, masks[start], ByteView(warm).subspan(start, end - start)});
  }
  return patches;
}

}  // namespace vplc::api
