#include "replica/calls/run_steering.hpp"

#include "st/presses.hpp"
#include "st/task_runs.hpp"
#include "wire/patch.hpp"

namespace vplc::replica {

ByteView RunSteering::steer(Image& image, bool awaits_rest,
                            std::optional<std::uint32_t> late_mark) {
  const bool is_mid_run = st::has_run_flag(image.program(), st::kMidRun);
  if (!is_mid_run && !late_mark) return {};
  wire::Writer writer(patches_);
  const auto put = [&](std::uint32_t offset, std::uint8_t mask, std::uint8_t bits) {
    const wire::Patch patch{offset, mask, {&bits, 1}};
    writer(patch);
  };
  if (is_mid_run && image.ledger().fault()) {
    // A run that went on after its fault would only meet that again.
    put(st::kRunFlagsAt, st::kMidRun, 0);
  } else if (is_mid_run && awaits_rest && !st::Presses::any_in(image.program())) {
    put(st::kRunFlagsAt, st::kWindDown, st::kWindDown);
  }
  if (late_mark) put(*late_mark, 1, 1);
  wire::apply_patches(writer.written(), image.program(), [&](Region part) { image.mark(part); });
  return writer.written();
}

}  // namespace vplc::replica
